package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/control/controller"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/replication/multiraft"
)

// An operator empties a node that the controller has stopped, or has let go. It must not have the last copy of a write then.
// See journal/3180-a-review-of-jobs-and-trusts-after-a-restore.md.

// A node has the only copy of the story's range. It also has a move of another range, which a trust has given up.
func TestStoryANodeThatIsStoppedForOneRangeSavesTheLastCopyOfAnother(t *testing.T) {
	tellSeeds(t, *firstSeed, seedsToRun(2), plainSettings(12, 3), func(st *stage) {
		h, m := st.watched(), &mishap{stage: st}
		moved := st.ranges.all[1+slices.IndexFunc(st.ranges.all[1:], func(other *history) bool { return other != h })]
		byDomain := map[string][]*machine{}
		for _, node := range st.machines {
			byDomain[node.domain] = append(byDomain[node.domain], node)
		}
		layer := func(i int) (nodes []*machine) {
			for _, first := range st.machines[:3] {
				nodes = append(nodes, byDomain[first.domain][i])
			}
			return nodes
		}
		for _, other := range st.ranges.all {
			st.move(other, layer(0)...)
		}
		survivor, wiped, restored, arriving := layer(1)[0], layer(1)[1:], layer(2)[1:], layer(3)[1]
		st.move(h, layer(1)...)
		st.move(moved, survivor, restored[0], restored[1])
		st.write()
		st.wait(2 * time.Second)
		last, old := st.storedCount(survivor), []*drive{restored[0].drive.image(), restored[1].drive.image()}
		st.lead(moved, survivor)
		st.move(moved, survivor, arriving, restored[1])
		st.wait(2 * time.Second)
		survivor.kill()
		for i := range 2 {
			restored[i].restore(old[i])
			wiped[i].wipe()
		}
		arriving.wipe()
		st.forgetHistory()
		st.meetBehindACut(st.besides(survivor)...)
		m.trustUntil("the other range went on", func() bool { return st.hasGoneOn(moved.ID) }, restored...)
		st.wait(3 * time.Second)

		boots := survivor.boots
		st.meetBehindACut(st.machines...)
		st.expect("the node was emptied", func() bool { return survivor.boots > boots+1 })
		st.mustHaveSaved(survivor, last)
		panic(stopped{}) // No copy of the range is left, so the usual ending cannot pass.
	})
}

func TestStoryANodeIsNotRemovedWhileItHasNoRoomForACheckpoint(t *testing.T) {
	tellSeeds(t, *firstSeed, seedsToRun(2), plainSettings(9, 3), func(st *stage) {
		r := st.makeRivals(anyFork(st.dice))
		full := r.learner
		setRoom := func(usual uint64) {
			full.process.post(func() { full.process.host.SetSnapshotRoom(multiraft.SnapshotRoom{Usual: usual, Needed: 1 << 30}) })
		}
		setRoom(1)
		r.trustUntil("the voters went on", func() bool { return st.hasGoneOn(r.h.ID) }, r.voters...)
		st.wait(15 * time.Second)
		st.must(st.storedCount(full) == r.learnersCount && len(st.savedCounts(full)) == 0, "%v has given its copy up", full)
		st.unguided = false
		st.operate(func(core *controller.Core, _ time.Time) (*cell.Delta, error) {
			return core.Drain(adminapi.DrainRequest{Node: full.String()})
		})
		st.wait(30 * time.Second)
		var refusal error
		st.operate(func(core *controller.Core, now time.Time) (*cell.Delta, error) {
			_, refusal = core.Remove(now, adminapi.RemoveRequest{Node: full.String()})
			return nil, nil
		})
		st.wait(500 * ms)
		st.must(refusal != nil && strings.Contains(refusal.Error(), "no checkpoint"), "the removal of %v gives %v", full, refusal)
		setRoom(1 << 30)
		st.wait(15 * time.Second)
		st.operate(func(core *controller.Core, _ time.Time) (*cell.Delta, error) {
			return core.Drain(adminapi.DrainRequest{Node: full.String(), Cancel: true})
		})
		r.settle()
		r.mustHaveKeptTheVoters()
	})
}

// The node starts only to save its checkpoints. Its store is from before a split, so it must first replay the parent's log.
func TestStoryANodeThatStartsOnlyToSaveFindsTheRangesInItsLog(t *testing.T) {
	tellSeeds(t, *firstSeed, seedsToRun(2), threeNodes(), func(st *stage) {
		st.splitOff()
		st.wait(time.Second)
		st.write()
		st.wait(100 * ms)
		_, node, _ := st.cast()
		last, saved := st.storedCount(node), false
		node.kill()
		node.start()
		p := node.process
		p.host.SaveAndStop(func(unsaved []cell.RangeID) { saved = len(unsaved) == 0 })
		st.expect("the node had saved its replicas", func() bool { return saved })
		st.mustHaveSaved(node, last)
		node.kill()
	})
}
