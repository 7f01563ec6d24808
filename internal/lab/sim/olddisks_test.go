package sim

import (
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/cellstone/cellstone/internal/lab/sim/cellcheck"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/replication/message"
)

// Each of these stories needs one of package rejoin's finer rules, or one that
// package replica adds to Raft. Random faults seldom do.

func TestStoryOldDiskUnderALeaderThatRemembersItsAcknowledgments(t *testing.T) {
	tell(t, threeNodes(), func(st *stage) {
		_, b, _ := st.cast()
		st.wait(100 * ms)
		old := b.drive.image()
		st.write()
		st.follows(b)
		b.restore(old)
		b.start()
		st.follows(b)
	})
}

func TestStoryOldDiskHasOtherEntriesWhereItAcknowledged(t *testing.T) {
	tell(t, threeNodes(), func(st *stage) {
		a := st.leader()
		cut := st.network.isolate(a)
		for range 3 {
			st.ask(a, count(st.family)) // These will never commit.
			st.wait(10 * ms)
		}
		old := a.drive.image()
		st.expect("another led", func() bool { return st.leader() != a })
		st.network.reconnect(cut)
		st.follows(a)
		st.wait(time.Second)
		a.restore(old)
		a.start()
		st.follows(a)
		st.ranges.compareReplicas()
	})
}

func TestStoryUnheardLeaderHoldsAnAcknowledgmentFromAnEarlierLife(t *testing.T) {
	tell(t, plainSettings(5, 5), func(st *stage) {
		st.createWideTable()
		st.expect("there was a table of five replicas", func() bool { return len(st.latest.Tables) == 2 })
		st.family = st.clients.workload.use(cellcheck.Family{Table: st.latest.Tables[1].ID, Prefix: "{wide}/"})
		st.write()
		st.converge()
		a, b, c := st.cast()
		old, rest := b.drive.image(), st.besides(a, b)
		for _, m := range rest {
			st.network.link(a, m).loses = func(m message.Message) bool { return m.Raft.GetType() == pb.MsgApp }
		}
		st.ask(a, count(st.family))
		st.wait(20 * ms)

		b.restore(old)
		st.network.part([]*machine{a}, []*machine{b})
		b.start()
		st.wait(time.Second) // It asks the other three, which lack the write.
		st.network.link(a, c).loses = nil
		st.wait(200 * ms) // With one of them, the leader could count to three.
		st.network.isolate(a, c)
		st.serving(st.besides(a, c))
		for _, m := range rest {
			st.network.link(a, m).loses = nil
		}
	})
}

// Two bad disks of three are more than is promised, but these can be told.
func TestStoryLaggardDoesNotRefillTwoEmptyDisks(t *testing.T) {
	tell(t, threeNodes(), func(st *stage) {
		a, b, c := st.cast()
		lagging := st.network.isolate(c)
		st.write()
		kept := []*drive{a.drive.image(), b.drive.image()}
		a.wipe()
		b.wipe()
		if st.telling%2 == 0 {
			c.kill()
		}
		st.network.reconnect(lagging)
		st.heal()
		st.mustNotServe(a, b, c)
		a.restore(kept[0])
		b.restore(kept[1])
	})
}

func TestStoryFounderReturnsWithTheDiskThatItHadAlone(t *testing.T) {
	t.Parallel()
	first, count := *firstSeed, seedsToRun(tellings)
	for seed := first; seed < first+count; seed++ {
		var old *drive
		w, moment := newWorld(seed, openTrace(t)), []Happening{termLed, controllerOpened, changeProposed}[seed%3]
		w.ambush = func(what Happening, m *machine) {
			if what == moment && old == nil {
				old = m.drive.image()
			}
		}
		outcome := play(w, threeNodes(), func(s *site) {
			founder := s.machines[0]
			founder.restore(old)
			s.network.isolate(founder)
			founder.start()
			s.wait(5 * time.Second)
			s.must(founder.replicas()[cell.GroupRange].Leader == 0, "%v leads alone", founder)
			s.heal()
		})
		if outcome.Failure != nil {
			t.Fatalf("seed %d failed %v\n%s", seed, outcome.Failure, replay(t, seed))
		}
	}
}

// The node was only cut off. Had it restarted, it could not tell this story from the next.
func TestStoryLeaderDiesBeforeItSendsARangeToANodeThatMissedItsSplit(t *testing.T) {
	tell(t, withShortLog(threeNodes()), func(st *stage) {
		a, _, c := st.cast()
		lagging := st.network.isolate(c)
		st.splitOff()
		st.outrunLog()
		st.outrunLog()
		a.cutPower()
		st.network.reconnect(lagging)
		st.write()
	})
}

func TestStoryOldDiskFromBeforeASplitAndALaggardMustWait(t *testing.T) {
	tell(t, withShortLog(threeNodes()), func(st *stage) {
		a, b, c := st.cast()
		old, parent := c.drive.image(), st.splitOff()
		st.outrunLog()
		st.outrunLog()
		for _, from := range []*machine{a, b} { // The old disk will get the parent, and no more.
			st.network.link(from, c).loses = func(m message.Message) bool {
				return c.forgetful != nil && m.Snapshot != nil && m.Snapshot.State != nil && m.Snapshot.State.Range.ID != parent.ID
			}
		}
		st.network.link(a, b).loses = func(m message.Message) bool { return m.Range == st.watched().ID }
		st.write()
		c.restore(old)
		c.start()
		st.expect("it caught up with the parent", func() bool { return c.replicas()[parent.ID].Range.Generation == parent.Generation })
		a.cutPower()
		st.network.link(a, b).loses, st.network.link(a, c).loses, st.network.link(b, c).loses = nil, nil, nil
		st.expect("it had the new range", func() bool { return c.replicas()[st.watched().ID].Applied > 0 })
		st.mustNotServe(b, c)
	})
}
