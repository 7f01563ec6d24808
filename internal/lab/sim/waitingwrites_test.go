package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// An answerTally counts the answers to commands by their codes.
type answerTally map[kv.Code]int

// offer hands the leader of the watched range one attempt of a command.
func (sc *scene) offer(cmd kv.Command, answers answerTally) {
	home := sc.span().Home
	cmd.Table = home.Table
	sc.home.leaderOf(sc.watchedRange(home)).process.submit(cmd, cmd.Position(), func() caller {
		return func(result *kv.Result) { answers[result.Code]++ }
	})
}

func (sc *scene) waitingWrite(number, size int) kv.Command {
	put := kv.Op{Kind: kv.Put, Key: fmt.Appendf(nil, "invoice-%d%s", number, sc.list.Prefix), Value: make([]byte, size)}
	return kv.Command{WaitRemote: true, Timeout: time.Minute, Ops: []kv.Op{put}}
}

// cutStandbyOffFromIdleHome leaves the home its lease, which the directory renews.
func (sc *scene) cutStandbyOffFromIdleHome() {
	sc.shoppers.running = false
	sc.expect("the shoppers had finished", func() bool { return sc.shoppers.busy == 0 })
	sc.serve(sc.write())
	sc.part(sc.home, sc.standby)
}

func TestStoryWritesWaitForTheirStandbyInOneAttemptAndHoldUpNoOthers(t *testing.T) {
	const limit = 64 << 10
	settings := plainFleet()
	settings.cell.limits.requestMemory = limit
	tellOfFleet(t, settings, func(sc *scene) {
		sc.cutStandbyOffFromIdleHome()
		large, excess, plain := answerTally{}, answerTally{}, answerTally{}
		for i := range 8 {
			sc.offer(sc.waitingWrite(i, limit/4), large)
			sc.wait(100 * ms)
		}
		for i := range 200 {
			sc.offer(sc.waitingWrite(i, 1), excess)
			sc.wait(2 * ms)
		}
		write := sc.waitingWrite(0, 1)
		write.WaitRemote = false
		sc.offer(write, plain)
		sc.wait(8 * time.Second)
		sc.must(plain[kv.OK] == 1, "a plain write was answered %v", plain)
		sc.must(len(large) == 0, "with no standby in reach, the waiting writes were answered %v", large)
		refused := excess[kv.Overloaded]
		sc.must(refused > 100, "the waiting writes beyond their share of memory were answered %v", excess)

		sc.reconnect()
		sc.expect("the waiting writes had succeeded", func() bool { return large[kv.OK] == 8 })
	})
}

func TestStoryAWriteStopsWaitingForItsStandbyWhenTheLeaseEnds(t *testing.T) {
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		sc.cutStandbyOffFromIdleHome()
		answers := answerTally{}
		sc.offer(sc.waitingWrite(0, 1), answers)
		sc.wait(3 * time.Second)
		sc.isolate(sc.home)
		sc.failOver(sc.home, anyLoss)
		sc.wait(time.Second)
		sc.must(answers[kv.Interrupted] == 1, "after a failover, the old home has answered %v", answers)
	})
}

func TestStoryWritesThatWaitByTheirTablesPolicyKeepToTheirShareOfMemory(t *testing.T) {
	const limit = 64 << 10
	settings := plainFleet()
	settings.cell.limits.requestMemory = limit
	tellOfFleet(t, settings, func(sc *scene) {
		sc.insist(directory.MethodAlterTable, adminapi.TableChange{Name: plainTable.Name, WaitRemote: new(true)})
		sc.settle()
		sc.part(sc.home, sc.site(sc.span().Keeper.Cell))
		sc.cutStandbyOffFromIdleHome()
		writes, reads := answerTally{}, answerTally{}
		for i := range 400 {
			write := sc.waitingWrite(i, 1)
			write.WaitRemote = false
			sc.offer(write, writes)
			sc.wait(2 * ms)
		}
		read := sc.waitingWrite(0, 0)
		read.WaitRemote, read.Ops[0].Kind = false, kv.Get
		sc.offer(read, reads)
		sc.wait(500 * ms)
		sc.must(reads[kv.OK] == 1, "a read was answered %v, beside writes that were answered %v", reads, writes)
		sc.must(writes[kv.OK] == 0 && writes[kv.Overloaded] > 0, "with no other cell in reach, the writes were answered %v", writes)
	})
}
