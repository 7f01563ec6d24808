package stream

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/actor"
)

// receiverWith returns a receiver that is alone on its node, with one member.
func receiverWith(memory int, feeds ...*feed) *receiver {
	return &receiver{receiverSet: &ReceiverSet{config: Config{Memory: memory}}, members: []*member{memberAt(1, feeds...)}}
}

// The watermark moves at the pace of the slowest range, so it is no use to give one range all the memory.
func TestRangesThatAreBehindShareThePool(t *testing.T) {
	const memory, busy, idle, entrySize = 32 << 10, 4, 28, 400
	var feeds []*feed
	for i := range busy + idle {
		feeds = append(feeds, fed(10, 0))
		if i < busy {
			feeds[i].nextSize = entrySize
		}
	}
	r := receiverWith(memory, feeds...)
	plan := r.planMemory(r.feedsOldestFirst())
	for i, f := range feeds[:busy] {
		room, _ := plan.roomForEntries(f, 1<<20)
		r.reserve(&plan, f, room)
		if share := memory / 2 / busy; room < share {
			t.Errorf("range %d may ask for %d bytes, and an equal share of the pool is %d", i, room, share)
		}
	}
}

func TestAStalledReceiverGivesBackWhatItTookWhenItWasAlone(t *testing.T) {
	const memory = 32 << 10
	scheduler := actor.NewScheduler(nil)
	scheduler.Go(func(task *actor.Task) {
		r := receiverWith(memory, fed(90, memory*3/4, 90), fed(10, 0))
		r.planMemory(r.feedsOldestFirst())
		if r.hoards(task) {
			t.Error("a receiver that is alone on its node must start again")
		}
		r.receiverSet.posts = map[fleet.StreamID]*post{1: nil, 2: nil}
		if !r.hoards(task) {
			t.Error("a stalled receiver may keep more than its part")
		}
		r.advanced = moment{at: task.Now(), known: true}
		if r.hoards(task) {
			t.Error("a receiver that is using its memory must start again")
		}
	})
	scheduler.Run(time.Minute, 1)
}
