package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/multicell/stream"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/replication/multiraft"
)

// These stories are about the limits that hold for a whole node, and about what status says of a stream that is stuck.

// streamState returns what status says of the watched span's stream.
func (sc *scene) streamState() string {
	overview, err := ask[directory.Overview](sc.directory, directory.MethodOverview, nil)
	sc.must(err == nil, "the directory gave no overview: %v", err)
	i := slices.IndexFunc(overview.Streams, func(s adminapi.StreamStatus) bool {
		return s.Home == sc.home.name && s.Standby == sc.standby.name
	})
	sc.must(i >= 0, "status does not list the stream")
	return overview.Streams[i].State
}

func (sc *scene) expectStreamState(want string) {
	sc.expect("the stream was "+want, func() bool {
		sc.wait(500 * ms)
		return sc.streamState() == want
	})
}

// detainAt holds back the commands of actors for the range of a copy that has the watched list.
func (sc *scene) detainAt(c fleet.Copy) {
	held := sc.site(c.Cell).rangeAt(c.Table, sc.list.Position)
	sc.routes.detained = func(p *rangeCall) bool { return p.to.name == c.Cell && p.within == held }
}

func TestStoryAStreamThatCannotAdvanceIsNotCalledFlowing(t *testing.T) {
	for name, block := range map[string]func(*scene){
		"a range of the standby takes nothing": func(sc *scene) { sc.detainAt(sc.span().Standby.Copy) },
		"a range of the home sends nothing":    func(sc *scene) { sc.detainAt(sc.span().Home) },
	} {
		t.Run(name, func(t *testing.T) {
			tellOfFleet(t, plainFleet(), func(sc *scene) {
				sc.must(sc.streamState() == adminapi.StreamFlowing, "a healthy stream is not flowing")
				block(sc)
				sc.serve(sc.write())
				sc.wait(fleet.StallAfter + time.Second)
				state := sc.streamState()
				sc.must(state == adminapi.StreamStalled, "a stream that is stuck is called %s", state)

				// A new receiver has not been stuck for long, but it has not advanced either.
				sc.receiver().kill()
				for range 10 {
					sc.wait(500 * ms)
					sc.must(sc.streamState() != adminapi.StreamFlowing, "a new receiver made the stream look healthy")
				}
				sc.routes.heal()
				sc.expectStreamState(adminapi.StreamFlowing)
			})
		})
	}
}

func TestStoryAStreamAtRestIsCalledFlowing(t *testing.T) {
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		sc.shoppers.running = false
		sc.wait(4 * fleet.StallAfter)
		sc.must(sc.streamState() == adminapi.StreamFlowing, "a stream with nothing to copy is not flowing")
	})
}

// writeAcrossSpan puts values under many tags of the watched span, without recording them.
func (sc *scene) writeAcrossSpan(values, size int) {
	span, c := sc.span(), newRangeClient(sc.home, nil)
	for i := 0; values > 0; i++ {
		key := fmt.Appendf(nil, "filler-%d", i)
		if p := keyspace.PositionOf(key); p < span.First || p > span.Last {
			continue
		}
		put := kv.Op{Kind: kv.Put, Key: key, Value: make([]byte, size)}
		c.Exec(sc.home.name, kv.Command{Table: span.Home.Table, Ops: []kv.Op{put}}, time.Second, func(kv.Result) {})
		sc.wait(10 * ms)
		values--
	}
}

func withManyRanges() fleetSettings {
	s := plainFleet()
	s.cell.policy.RangesPerNode = 3
	s.cell.policy.SplitSize = 1 << 30
	return s
}

// buffered returns the bytes that the watched span's receiver has in memory.
func (sc *scene) buffered() int {
	id := sc.span().Standby.Stream
	var report fleet.StreamReport
	sc.runActor(sc.standby, func(t *actor.Task) {
		var err error
		report, err = stream.Report(t, sc.standby.name, id, 0, stream.Clocks{})
		if err != nil {
			sc.failf("the receiver gave no report: %v", err)
		}
	})
	return report.Buffered
}

// runActor runs f to its end, as an actor that stands beside a cell.
func (sc *scene) runActor(s *site, f func(*actor.Task)) {
	scheduler := actor.NewScheduler(newRangeClient(s, nil))
	defer scheduler.Close()
	for task := scheduler.Go(f); !task.Ended(); sc.wait(10 * ms) {
		scheduler.Run(sc.now, kv.TimestampOf(epoch.Add(sc.now)))
	}
}

// While one range is silent, nothing that the others send can be applied.
func TestStoryAReceiversMemoryIsBoundedAcrossRanges(t *testing.T) {
	const limit = 256 << 10
	for name, size := range map[string]int{"small entries": 8 << 10, "entries larger than the limit": limit + 1} {
		t.Run(name, func(t *testing.T) {
			settings := withManyRanges()
			settings.cell.limits.streamMemory = limit
			tellOfFleet(t, settings, func(sc *scene) {
				standby := *sc.span().Standby
				sc.detainAt(sc.span().Home)
				sc.wait(time.Second)
				sc.writeAcrossSpan(12*limit/size, size)
				sc.wait(3 * time.Second)
				buffered := sc.buffered()
				sc.must(0 < buffered && buffered <= limit, "the receiver holds %d bytes of %d", buffered, limit)

				sc.routes.heal()
				sc.expect("the standby caught up", func() bool {
					sc.wait(time.Second)
					return sc.serve(sc.read(true)).Lag < time.Second
				})
				sc.must(*sc.span().Standby == standby, "the standby was replaced")
			})
		})
	}
}

// backlogOnDisk reads the backlogs of all the replicas that a machine has of the watched span.
func (sc *scene) backlogOnDisk(m *machine) (size int) {
	states, _, err := m.process.store.Replicas()
	sc.must(err == nil, "%v cannot list its replicas: %v", m, err)
	for _, state := range states {
		for entry, err := range m.process.store.Backlog(state.Range.Bounds, 0) {
			sc.must(err == nil, "%v cannot read a backlog: %v", m, err)
			size += len(entry)
		}
	}
	return size
}

// No range comes near its own limit, and the ranges are led by different nodes.
func TestStoryBacklogsAreBoundedAcrossRanges(t *testing.T) {
	const limit, size = 1 << 20, 8 << 10
	settings := withManyRanges()
	settings.cell.limits.backlog = limit
	tellOfFleet(t, settings, func(sc *scene) {
		sc.shoppers.running = false
		cut := sc.part(sc.home, sc.standby)
		sc.writeAcrossSpan(limit/2/size, size)
		sc.wait(3 * time.Second)
		for _, m := range sc.home.machines {
			sc.must(sc.backlogOnDisk(m) >= limit/2, "%v dropped a backlog while it was within its limit", m)
		}
		for range 4 {
			sc.writeAcrossSpan(limit/size, size)
			sc.wait(3 * time.Second)
			for _, m := range sc.home.machines {
				kept := sc.backlogOnDisk(m)
				sc.must(kept <= limit, "%v keeps %d bytes for standbys; its limit is %d", m, kept, limit)
			}
		}
		sc.routes.mend(cut)
		sc.expectMore(streamBackfilledAgain)
	})
}

// Only a range that is refusing writes gains by that, and a home with no lease may already owe a salvage all that it keeps.
func TestStoryOnlyAServingHomeWithFullDisksGivesUpWhatItKeepsForADeadStandby(t *testing.T) {
	const limit, size = 1 << 20, 8 << 10
	settings := plainFleet()
	settings.cell.limits.backlog = limit
	tellSeedsOfFleet(t, *firstSeed, seedsToRun(2), settings, func(sc *scene) {
		sc.shoppers.running = false
		mustKeep := func(all bool, when string) {
			sc.wait(10 * time.Second)
			sc.home.each(func(m *machine) {
				kept := sc.backlogOnDisk(m)
				sc.must(all && kept >= limit/2 || !all && kept <= limit/8, "%s, %v keeps %d bytes for standbys", when, m, kept)
			})
		}
		sc.part(sc.home, sc.standby)
		sc.writeAcrossSpan(limit/2/size, size)
		pick(sc.dice, sc.home.machines...).setSpace(multiraft.Low)
		mustKeep(true, "with one full disk")
		cut := sc.isolate(sc.home)
		sc.wait(15 * time.Second)
		sc.home.each(func(m *machine) { m.setSpace(multiraft.Low) })
		mustKeep(true, "with no lease")
		sc.routes.mend(cut)
		sc.part(sc.home, sc.standby)
		sc.wait(5 * time.Second)
		mustKeep(false, "with full disks")
		sc.home.giveSpaceBack()
		sc.heal()
	})
}

func TestStoryABacklogPassesItsLimitByOnlyOneEntry(t *testing.T) {
	settings := plainFleet()
	settings.backlog = shortBacklog
	tellOfOrders(t, settings, func(l *orderLog, home, standby *site) {
		l.routes.cut(l.routes.bothWays(home, standby))
		for range 3 {
			l.mustRun(l.watched().Home, "large", kv.Op{Kind: kv.Put, Value: make([]byte, 5*shortBacklog)})
			l.checkBacklogs(home)
		}
	})
}

// The limit is smaller than a page may be, and each range is written to several times in each round trip.
func TestStoryABackfillFinishesUnderSteadyWritesWithLittleMemory(t *testing.T) {
	const backlog = 1 << 20
	settings := withManyRanges()
	settings.farDelay = 100 * ms
	settings.cell.limits.backlog = backlog
	settings.cell.limits.streamMemory = 32 << 10
	tellOfFleet(t, settings, func(sc *scene) {
		broken := sc.span().Standby.Stream
		cut := sc.part(sc.home, sc.standby)
		sc.writeAcrossSpan(256, 2*backlog/256)
		sc.wait(3 * time.Second)
		sc.routes.mend(cut)
		sc.expect("the span had a new standby", func() bool {
			sc.writeAcrossSpan(3, 10)
			standby := sc.span().Standby
			return standby != nil && standby.Stream != broken
		})
	})
}

// Each range has room for all of its requests, and none can commit any.
func TestStoryRequestsAreBoundedAcrossRanges(t *testing.T) {
	const limit, size = 256 << 10, 4 << 10
	settings := threeNodes()
	settings.policy.RangesPerNode = 4
	settings.limits.requestMemory = limit
	tell(t, settings, func(st *stage) {
		leader := st.leader()
		cut := st.network.isolate(leader)
		waiting := 0
		for i := range 8 * limit / size {
			put := kv.Op{Kind: kv.Put, Key: fmt.Append(nil, "filler-", i), Value: make([]byte, size)}
			cmd := kv.Command{Table: st.family.Table, Ops: []kv.Op{put}}
			leader.process.submit(cmd, cmd.Position(), func() caller {
				waiting += size
				return func(*kv.Result) { waiting -= size }
			})
		}
		st.wait(50 * ms)
		st.must(0 < waiting && waiting <= limit,
			"%v holds %d bytes of requests; its limit is %d", leader, waiting, limit)
		st.network.unclog(cut)
		st.write()
	})
}

// The leaders need only the other follower, so they go on while this one's store is stuck.
func TestStoryEntriesForAStuckStoreAreBoundedAcrossRanges(t *testing.T) {
	const limit, size = 256 << 10, 16 << 10
	settings := withNoBuffer(threeNodes())
	settings.policy.RangesPerNode = 2
	settings.policy.SplitSize = 1 << 30
	settings.logSize = 64 << 20
	settings.limits.unstoredMemory = limit
	tell(t, settings, func(st *stage) {
		_, stuck, other := st.cast()
		st.network.unclog(st.hangStore(stuck, other))
		st.wait(3 * time.Second) // It hands over the ranges that it leads.
		taken := func() (entries uint64) {
			for _, replica := range stuck.replicas() {
				if replica.Range.Bounds.Table == st.family.Table {
					entries += replica.Applied
				}
			}
			return entries
		}
		before := taken()
		for i := range 8 * limit / size {
			put := kv.Op{Kind: kv.Put, Key: fmt.Append(nil, "filler-", i), Value: make([]byte, size)}
			cmd := kv.Command{Table: st.family.Table, Ops: []kv.Op{put}}
			leader := st.leaderOf(st.ranges.at(cmd.Table, cmd.Position()))
			leader.process.submit(cmd, cmd.Position(), func() caller { return func(*kv.Result) {} })
			st.wait(10 * ms)
		}
		// A range whose store has all that has committed may still take its next entry.
		held, allowed := int(taken()-before)*size, limit+len(st.ranges.all)*size
		st.must(0 < held && held <= allowed, "%v holds %d bytes of entries; its limit is %d", stuck, held, limit)
	})
}

// A node that is cut off takes no entries, so what it last said about its disk no longer matters.
func TestStoryASilentNodesShareOfBacklogIsForgotten(t *testing.T) {
	const limit, size = 1 << 20, 32 << 10
	settings := withManyRanges()
	settings.cell.limits.backlog = limit
	tellOfFleet(t, settings, func(sc *scene) {
		sc.shoppers.running = false
		sc.part(sc.home, sc.standby)
		sc.writeAcrossSpan(40, 1) // Many ranges have a backlog, so an equal share is small.
		span, c := sc.span(), newRangeClient(sc.home, nil)
		key := []byte("hot")
		for p := keyspace.PositionOf(key); p < span.First || p > span.Last; p = keyspace.PositionOf(key) {
			key = append(key, '+')
		}
		writeToOneRange := func() {
			put := kv.Op{Kind: kv.Put, Key: key, Value: make([]byte, size)}
			cmd := kv.Command{Table: span.Home.Table, Ops: []kv.Op{put}}
			c.Exec(sc.home.name, cmd, time.Second, func(kv.Result) {})
			sc.wait(20 * ms)
		}
		leader := sc.home.leaderOf(sc.home.rangeAt(span.Home.Table, keyspace.PositionOf(key)))
		silent := sc.home.those(func(m *machine) bool { return m != leader })[0]
		for silent.process.host.Backlog() <= limit {
			writeToOneRange()
		}
		sc.wait(300 * ms) // It notices, and tells its peers.
		sc.must(silent.process.host.Backlog() > limit, "the backlog was dropped before the story could cut a node off")
		sc.home.network.isolate(silent)
		sc.wait(5 * time.Second)

		const within = limit * 3 / 4
		for range within / size {
			writeToOneRange()
		}
		sc.wait(3 * time.Second)
		kept := sc.backlogOnDisk(leader)
		sc.must(kept >= within, "%v was within its limit, but kept only %d of %d bytes", leader, kept, within)
	})
}

// The followers' stores keep up, so their limits do not stop the leader. It all happens within the second after which
// the leader would hand its ranges over.
func TestStoryEntriesForALeadersStuckStoreAreBoundedAcrossRanges(t *testing.T) {
	const limit, size = 256 << 10, 16 << 10
	settings := withNoBuffer(threeNodes())
	settings.policy.RangesPerNode = 4
	settings.policy.SplitSize = 1 << 30
	settings.logSize = 64 << 20
	settings.limits.unstoredMemory = limit
	tell(t, settings, func(st *stage) {
		leader := st.leader()
		leader.sickness.flushDelay = 2 * time.Second
		held := 0
		for i := range 12 * limit / size {
			put := kv.Op{Kind: kv.Put, Key: fmt.Append(nil, "filler-", i), Value: make([]byte, size)}
			cmd := kv.Command{Table: st.family.Table, Ops: []kv.Op{put}}
			leader.process.submit(cmd, cmd.Position(), func() caller {
				return func(result *kv.Result) {
					if result.Code == kv.OK {
						held += size
					}
				}
			})
			st.wait(4 * ms)
		}
		// A range whose store has all that has committed may still take its next entry.
		allowed := limit + len(st.ranges.all)*size
		st.must(0 < held && held <= allowed, "%v holds %d bytes of entries; its limit is %d", leader, held, limit)
	})
}

// No single flush is slow enough to count as hung, and the log keeps up, but the store falls ever further behind.
// A stream reads the leader's store, so it would be as far behind, and every write that waits for it would time out.
func TestStoryALeaderWhoseStoreCannotKeepUpHandsOver(t *testing.T) {
	tell(t, withNoBuffer(threeNodes()), func(st *stage) {
		slow := st.leader()
		slow.sickness.flushDelay = 200 * ms
		for range 100 {
			st.ask(st.leader(), count(st.family))
			st.wait(50 * ms)
		}
		st.must(st.leader() != slow, "%v still leads, though its store is seconds behind", slow)
	})
}
