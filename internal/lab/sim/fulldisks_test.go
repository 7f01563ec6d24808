package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/sim/cellcheck"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/replication/multiraft"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// A write is under way as the disks fill. It has to commit, because every later answer waits for it.
func TestStoryARangeWhoseDisksAreExhaustedStillAnswers(t *testing.T) {
	tell(t, threeNodes(), func(st *stage) {
		a, b, c := st.cast()
		var full []*machine
		switch st.telling % 4 {
		case 0:
			full = []*machine{b, c}
		case 1:
			full = []*machine{a, b, c}
		case 2:
			full = []*machine{a, b} // The range needs a new leader.
		case 3:
			full = []*machine{b} // The third node is down, so the majority has a full disk in it.
			c.kill()
		}
		for _, m := range full {
			m.setSpace(multiraft.Exhausted)
		}
		st.ask(a, count(st.family))
		st.wait(3 * time.Second)

		remove := kv.Op{Kind: kv.Delete, Key: st.family.Key(cellcheck.Counter)}
		for range 5 {
			leader := st.leader()
			write := st.ask(leader, count(st.family))
			deletion := st.ask(leader, remove)
			read := st.ask(leader, scan(st.family))
			st.answered(write, deletion, read)
			st.must(write.Code == kv.DiskFull && deletion.Code == kv.DiskFull && read.ok(),
				"a write got %v, a delete %v and a read %v", write.Code, deletion.Code, read.Code)
			st.wait(time.Second)
		}
		for _, m := range full {
			m.setSpace(multiraft.Roomy)
		}
		st.write()
	})
}

// The exhausted follower lives on its reserve, so the leader must not go on taking writes that only that follower stores.
func TestStoryARangeThatNeedsAnExhaustedDiskRefusesWritesUntilItsOtherFollowerIsBack(t *testing.T) {
	tell(t, threeNodes(), func(st *stage) {
		a, hung, full := st.cast()
		full.setSpace(multiraft.Exhausted)
		st.wait(time.Second)
		st.write()
		hung.sickness = sickness{share: 1, delay: 30 * time.Second}
		st.ask(a, count(st.family))
		st.wait(3 * time.Second)

		for range 3 {
			write := st.ask(a, count(st.family))
			read := st.ask(a, scan(st.family))
			st.answered(write, read)
			st.must(write.Code == kv.DiskFull && read.ok(), "a write got %v, and a read %v", write.Code, read.Code)
			st.wait(time.Second)
		}
		hung.sickness = sickness{}
		st.wait(30 * time.Second)
		st.write()
	})
}

// The full node is behind the start of the log when the other follower's disk hangs. An entry is under way then, and
// every read waits for it.
func TestStoryAFullDiskTakesASnapshotThatItsRangeNeeds(t *testing.T) {
	tell(t, withShortLog(threeNodes()), func(st *stage) {
		a, other, full := st.cast()
		full.setSpace(multiraft.Exhausted)
		st.wait(time.Second)
		st.outrunLog()
		full.setSnapshotRoom(multiraft.SnapshotRoom{})
		other.sickness = sickness{share: 1}
		st.ask(a, count(st.family))
		st.wait(5 * time.Second)
		st.must(a.replicas()[st.watched().ID].Stalled, "the leader does not report that the range has stopped")
		full.setSnapshotRoom(multiraft.SnapshotRoom{Needed: 1 << 30})
		st.read()
		full.setSnapshotRoom(multiraft.SnapshotRoom{Usual: 1 << 30, Needed: 1 << 30})
	})
}

const fillerSize = 64 << 10

// tellOfADepletedLaggard leaves one follower behind by some bytes, with most of its reserve gone. Then the other disks fill.
func tellOfADepletedLaggard(t *testing.T, lag int, story func(st *stage, other, laggard *machine)) {
	settings := threeNodes()
	settings.logSize, settings.policy.SplitSize = 64<<20, 1<<30
	tell(t, settings, func(st *stage) {
		leader, other, laggard := st.cast()
		laggard.setSpace(multiraft.Depleted)
		st.wait(time.Second)
		put := kv.Op{Kind: kv.Put, Key: []byte(st.family.Prefix + "filler"), Value: make([]byte, fillerSize)}
		for _, op := range append(slices.Repeat([]kv.Op{put}, lag/fillerSize), kv.Op{Kind: kv.Delete, Key: put.Key}) {
			cmd := kv.Command{Table: st.family.Table, Ops: []kv.Op{op}}
			leader.process.submit(cmd, cmd.Position(), func() caller { return func(*kv.Result) {} })
			st.wait(20 * ms)
		}
		st.write()
		leader.setSpace(multiraft.Exhausted)
		other.setSpace(multiraft.Exhausted)
		st.wait(time.Second)
		story(st, other, laggard)
		st.each(func(m *machine) { m.setSpace(multiraft.Roomy) })
		st.write()
	})
}

// A node that had used up its reserve could not answer the restarted one, which would then never rejoin.
func TestStoryADepletedDiskTakesNoLongBacklogWhileAPeerRestarts(t *testing.T) {
	tellOfADepletedLaggard(t, 2<<20, func(st *stage, other, laggard *machine) {
		logged := func() uint64 { return laggard.replicas()[st.watched().ID].Logged }
		before := logged()
		other.kill()
		st.ask(st.leader(), count(st.family))
		st.wait(3 * time.Second)
		other.start()
		st.read()
		st.must(logged() == before, "the depleted node stored %d entries of a long backlog", logged()-before)
	})
}

func TestStoryADepletedDiskTakesAShortBacklogThatItsRangeNeeds(t *testing.T) {
	tellOfADepletedLaggard(t, 768<<10, func(st *stage, other, laggard *machine) {
		other.kill()
		st.expectToCatchUp(laggard)
	})
}

func TestStoryADiskThatIsNoLongerDepletedTakesALongBacklog(t *testing.T) {
	tellOfADepletedLaggard(t, 2<<20, func(st *stage, other, laggard *machine) {
		other.kill()
		st.wait(3 * time.Second)
		laggard.setSpace(multiraft.Exhausted)
		st.expectToCatchUp(laggard)
	})
}

// What arrives during one write goes into the next, which must fit in a file of the reserve.
func TestStoryAnExhaustedDiskTakesABacklogInSmallWrites(t *testing.T) {
	const perMessage = eval.BatchSize / fillerSize
	tellOfADepletedLaggard(t, 5<<20, func(st *stage, other, laggard *machine) {
		logged := func() uint64 { return laggard.replicas()[st.watched().ID].Logged }
		before := logged()
		laggard.setSpace(multiraft.Exhausted)
		other.kill()
		st.expect("the follower took a second message", func() bool { return logged() > before+perMessage })
		laggard.sickness = sickness{share: 1, delay: time.Second}
		st.wait(500 * ms)
		st.must(logged() <= before+4*perMessage, "%d entries were taken in the first few writes", logged()-before)
		laggard.sickness = sickness{}
		st.expectToCatchUp(laggard)
	})
}

// The log's files take 2 MiB each. Even a short backlog may not fill the last one.
func TestStoryABacklogDoesNotFillTheLastFileOfTheReserve(t *testing.T) {
	tellOfADepletedLaggard(t, 2<<20, func(st *stage, other, laggard *machine) {
		logged := func() uint64 { return laggard.replicas()[st.watched().ID].Logged }
		before := logged()
		laggard.setSpace(multiraft.Exhausted)
		other.kill()
		st.expect("the backlog was short", func() bool { return logged() > before+(1<<20)/fillerSize })
		laggard.setSpace(multiraft.Spent)
		st.wait(3 * time.Second)
		st.must(logged() < before+(2<<20)/fillerSize, "the node filled its last file with %d entries", logged()-before)
		other.start()
		st.read()
	})
}

func (st *stage) expectToCatchUp(follower *machine) {
	id := st.watched().ID
	last := st.leader().replicas()[id].Logged
	st.expect("the follower caught up", func() bool { return follower.replicas()[id].Logged >= last })
	st.read()
}

func (m *machine) setSnapshotRoom(room multiraft.SnapshotRoom) {
	p := m.process
	p.post(func() { p.host.SetSnapshotRoom(room) })
}

// The standby has the data, and a failover adds none. It stores only where the stream was cut.
func TestStoryAStandbyWithFullDisksIsPromoted(t *testing.T) {
	for name, space := range map[string]multiraft.Space{"low": multiraft.Low, "exhausted": multiraft.Exhausted, "depleted": multiraft.Depleted} {
		t.Run(name, func(t *testing.T) {
			tellOfFleet(t, plainFleet(), func(sc *scene) {
				sc.standby.each(func(m *machine) { m.setSpace(space) })
				sc.wait(3 * time.Second)
				sc.isolate(sc.home)
				sc.wait(time.Second)
				sc.failOver(sc.home, time.Minute)
				sc.must(sc.span().Home.Cell == sc.standby.name, "the span's home is %s", sc.span().Home.Cell)
				sc.serve(sc.read(false))
			})
		})
	}
}

// The receiver stops pulling while it cannot store entries.
func TestStoryAStreamGoesOnOnceItsStandbyHasSpaceAgain(t *testing.T) {
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		sc.standby.each(func(m *machine) { m.setSpace(multiraft.Low) })
		sc.wait(5 * time.Second)
		sc.standby.each(func(m *machine) { m.setSpace(multiraft.Roomy) })
		sc.wait(2 * time.Second)
		const waitForStandby = true
		sc.serve(sc.shoppers.newShopper(nil).write(sc.list, waitForStandby))
	})
}
