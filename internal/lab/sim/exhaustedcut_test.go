package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/knownbug"
	"github.com/cellstone/cellstone/internal/replication/multiraft"
)

// One follower's disk is exhausted, and the link between the leader and the other follower is cut. The leader and the
// full follower are a majority that can talk, so reads must be answered and writes refused as disk_full. The full
// follower hears both peers, and must not conclude from that that the range can commit without it.
func TestStoryARangeAnswersWithOneExhaustedDiskAndOneCutLink(t *testing.T) {
	if knownbug.Expect(t, knownbug.Bug{ID: "records-K3", Symptom: `no node answered a read in 30 s`, ByChance: true}) {
		return
	}
	tell(t, threeNodes(), func(st *stage) {
		leader, full, other := st.cast()
		full.setSpace(multiraft.Exhausted)
		st.wait(time.Second)
		st.write()

		st.network.part([]*machine{leader}, []*machine{other})
		st.ask(leader, count(st.family)) // This write is under way as the link fails.
		st.wait(5 * time.Second)

		for range 10 {
			var reads []*answer
			for _, m := range st.machines {
				reads = append(reads, st.ask(m, scan(st.family)))
			}
			st.wait(3 * time.Second)
			if slices.ContainsFunc(reads, (*answer).ok) {
				return
			}
		}
		st.failf("no node answered a read in 30 s, with every node up, one disk full and one link cut")
	})
}
