package sim

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/kv"
)

func TestStoryABusyLeaderPacesItsRoundsAndLosesNoWriteInAPowerCut(t *testing.T) {
	tell(t, threeNodes(), func(st *stage) {
		const writes = 1000
		leader := st.leader()
		applied := func() uint64 { return leader.replicas()[st.watched().ID].Applied }
		st.wait(100 * ms)
		first, _ := strconv.Atoi(st.storedCount(leader))
		before := applied()
		var answers []*answer
		for range writes {
			answers = append(answers, st.ask(leader, count(st.family)))
			st.wait(100 * us)
		}
		unfinished := func(a *answer) bool { return !a.given || a.Code != kv.OK }
		st.must(st.until(time.Second, func() bool { return !slices.ContainsFunc(answers, unfinished) }), "a write was left waiting")
		rounds := applied() - before
		st.must(rounds <= 40, "%d writes in 100 ms took %d rounds", writes, rounds)

		st.each((*machine).cutPower)
		st.each((*machine).start)
		hasAll := func() bool { return st.storedCount(leader) == strconv.Itoa(first+writes) }
		st.must(st.until(5*time.Second, hasAll), "the count is %s", st.storedCount(leader))
	})
}

// The store takes long over a split of a busy range, and the followers hear of the split and of the new side's first
// campaign in one frame. Neither may keep the new side from serving.
func TestStoryTheNewSideOfASplitServesAtOnce(t *testing.T) {
	tell(t, threeNodes(), func(st *stage) {
		leader, parent := st.leader(), st.watched()
		st.wait(time.Second)
		earlier := st.client.request(st.family, count(st.family))
		st.answered(st.send(earlier, leader))
		for _, m := range st.machines {
			m.sickness.flushDelay = 400 * ms
		}
		st.meddler.lastRange++
		split := cell.Order{Split: &cell.Split{At: st.position(), Right: st.meddler.lastRange}}
		st.command(parent, split, func() bool { return st.watched() != parent })

		began, recalled := st.now, st.tally[retryRecalled]
		for _, request := range []*request{earlier, st.client.request(st.family, count(st.family)), st.client.request(st.family, scan(st.family))} {
			for a := new(answer); !a.ok(); st.answered(a) {
				a = st.send(request, leader)
			}
			st.must(st.now-began < 15*ms, "a request waited %v", st.now-began)
			began = st.now
		}
		st.must(st.tally[retryRecalled] > recalled, "the retry did not get its first answer")
	})
}
