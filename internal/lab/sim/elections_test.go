package sim

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
)

// ledBy returns the ranges of the watched table that a machine leads.
func (st *stage) ledBy(m *machine) (led []*history) {
	for _, replica := range m.process.host.StatusReport().Replicas {
		if replica.Leader == m.id && replica.Range.Bounds.Table == st.family.Table {
			led = append(led, st.ranges.at(st.family.Table, replica.Range.Bounds.First))
		}
	}
	return led
}

// One follower is slow to take its turns, which once split the vote. Whether it or the other follower notices the
// failure first, each range must need one election, and the two must share the ranges equally.
func TestStoryALostNodesLeadershipsAreSharedWithoutASplitVote(t *testing.T) {
	settings := threeNodes()
	settings.policy.RangesPerNode = 4
	tell(t, settings, func(st *stage) {
		a, b, c := st.cast()
		st.wait(time.Second)
		orphans := st.ledBy(a)
		st.must(len(orphans) >= 2, "%v leads only %d ranges", a, len(orphans))
		terms := map[cell.RangeID]uint64{}
		for id, replica := range a.replicas() {
			terms[id] = replica.Term
		}

		slow := []*machine{b, c}[st.telling%2]
		slow.pause()
		a.kill()
		st.wait(st.between(0, 40*ms))
		slow.resume()
		st.wait(time.Second)

		won := map[cell.NodeID]int{}
		for _, h := range orphans {
			won[h.leader]++
			term := b.replicas()[h.ID].Term
			st.must(term == terms[h.ID]+1, "r%d went from term %d to %d", h.ID, terms[h.ID], term)
		}
		st.must(min(won[b.id], won[c.id]) == len(orphans)/2, "of %d ranges, the survivors won %v", len(orphans), won)
	})
}

// keepWriting sends the leader a write in every interval, without waiting for answers.
func (st *stage) keepWriting(interval, length time.Duration) {
	for end := st.now + length; st.now < end; st.wait(interval) {
		st.ask(st.leader(), count(st.family))
	}
}

func TestStoryABusyLeaderThatFallsSilentIsReplacedQuickly(t *testing.T) {
	tell(t, threeNodes(), func(st *stage) {
		a := st.leader()
		st.keepWriting(20*ms, 3*time.Second)
		st.must(st.leader() == a, "a healthy leader was replaced")
		a.pause()
		st.must(st.until(100*ms, func() bool { return st.leader() != a }), "no other leader was elected in 100 ms")
	})
}
