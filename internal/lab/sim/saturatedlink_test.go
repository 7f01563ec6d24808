package sim

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/jobs/scheduler"
	"github.com/cellstone/cellstone/internal/lab/knownbug"
	"github.com/cellstone/cellstone/internal/lab/sim/jobcheck"
	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/multicell/stream"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// In these stories two cells are joined by a link of 2 Mbit/s with 6 s of queue, which calls share with the streams.
// The simulation has no sockets, so they show what the streams do without package pacing. See journal/bugs/1040-a-saturated-link.md.

const (
	linkRate  = 250_000 // Bytes a second.
	linkQueue = 6 * time.Second
)

// saturateBothWays narrows the link between the home and the standby, and writes a multiple of its rate to a span in
// each direction. Half of the writes go to one key. It returns those spans, and a function that ends the writes.
func (sc *scene) saturateBothWays(multiple, valueSize int) (spans []fleet.Span, stop func()) {
	all := sc.chronicle.Map.Spans
	opposite := slices.IndexFunc(all, func(s fleet.Span) bool {
		return s.Table == plainTable.Name && s.Home.Cell == sc.standby.name && s.Standby.Cell == sc.home.name
	})
	sc.must(opposite >= 0, "no span is copied in the opposite direction")
	spans = []fleet.Span{sc.span(), all[opposite]}
	writing := true
	for _, span := range spans {
		var keys [][]byte
		for i := 0; len(keys) < 16; i++ {
			key := fmt.Appendf(nil, "{flood-%d}", i)
			if p := keyspace.PositionOf(key); span.First <= p && p <= span.Last {
				keys = append(keys, key)
			}
		}
		c := newRangeClient(sc.site(span.Home.Cell), nil)
		var write func()
		write = func() {
			if !writing {
				return
			}
			value := make([]byte, 0, valueSize)
			for len(value) < valueSize { // It must not compress.
				value = codec.AppendWord(value, sc.Uint64())
			}
			put := kv.Op{Kind: kv.Put, Key: pick(sc.dice, keys[0], pick(sc.dice, keys...)), Value: value}
			c.Exec(span.Home.Cell, kv.Command{Table: span.Home.Table, Ops: []kv.Op{put}}, time.Second, func(r kv.Result) {
				sc.must(r.Code == kv.OK || !writing, "a write to %s got %v", span.Home.Cell, r.Code)
			})
			sc.after(time.Second*time.Duration(valueSize)/time.Duration(multiple*linkRate), write)
		}
		write()
	}
	sc.wait(time.Second) // The streams are busy when the link becomes narrow.
	for _, r := range sc.routes.bothWays(sc.home, sc.standby) {
		r.rate = linkRate
		r.queue = linkQueue
	}
	return spans, func() { writing = false }
}

// lagOf asks the receiver of a span's stream.
func (sc *scene) lagOf(span fleet.Span) (lag time.Duration) {
	sc.runActor(sc.site(span.Standby.Cell), func(t *actor.Task) {
		report, err := stream.Report(t, span.Standby.Cell, span.Standby.Stream, 0, stream.Clocks{})
		if err != nil || report.Lag == kv.LagUnknown {
			sc.failf("the receiver gave the report %+v, %v", report, err)
		}
		lag = report.Lag
	})
	return lag
}

func TestStoryStreamsShareASaturatedLinkAndThenDrain(t *testing.T) {
	tellOnAllStreamSettings(t)
	tellOfFleet(t, withManyRanges(), func(sc *scene) {
		const multiple, lasts = 2, 20 * time.Second
		sc.shoppers.running = false
		spans, stop := sc.saturateBothWays(multiple, 8000)
		sc.wait(lasts)
		stop()
		for _, span := range spans {
			advanced := lasts - sc.lagOf(span)
			sc.must(advanced >= lasts/multiple/2, "in %v the stream from %s advanced by %v, where the link allows %v",
				lasts, span.Home.Cell, advanced, lasts/multiple)
		}
		// At half of the link's rate, all that was written takes this long.
		deadline := sc.now + 2*multiple*lasts - lasts
		for _, span := range spans {
			for sc.lagOf(span) > 2*time.Second {
				sc.must(sc.now < deadline, "the backlog of %s did not drain", span.Home.Cell)
				sc.wait(time.Second)
			}
		}
	})
}

// Every range needs pulls of its own, and the stated lag is only as fresh as the rarest of them. A stream has 45 here.
// The disks are quick, so that no node turns sick and no receiver moves.
func TestStoryTheEmptyPullsOfManyRangesLeaveRoomOnASaturatedLink(t *testing.T) {
	leaveToFullRun(t)
	t.Parallel()
	settings := withManyRanges()
	settings.cell.policy.RangesPerNode = 60
	settings.cell.bufferSize = 1 << 20
	settings.cell.diskDelay = 200 * us
	tellSeedsOfFleet(t, 2, 1, settings, func(sc *scene) { sc.mustAdvanceOnASaturatedLink(func() {}) })
}

// A new receiver has none of its predecessor's samples, so its stated lag grows as fast as time passes until the watermark
// reaches the moment of the move. This move comes before the link can have allowed the advance that is asked for.
func TestStoryAStreamAdvancesOnASaturatedLinkThoughItsReceiverMoves(t *testing.T) {
	if knownbug.Expect(t, knownbug.Bug{ID: "review-1045", Symptom: `advanced by`, Soak: true}) {
		return
	}
	tellOfFleet(t, withManyRanges(), func(sc *scene) {
		sc.mustAdvanceOnASaturatedLink(func() {
			sc.wait(9 * time.Second)
			at := stream.Address(sc.standby.name, sc.span().Standby.Stream)
			st := &stage{site: sc.standby, meddler: newMeddler(sc.standby)}
			st.lead(sc.standby.rangeAt(at.Table, at.Position), sc.standby.besides(sc.receiver())[0])
		})
	})
}

// In the first scene the ranges never stop splitting. In the second, nodes turn sick and the receivers move. Seeds differ
// widely, and all must advance.
func TestStoryAStreamOfManyRangesAdvancesOnASaturatedLink(t *testing.T) {
	manyRanges := withManyRanges()
	manyRanges.cell.policy.RangesPerNode = 160
	for name, settings := range map[string]fleetSettings{"that split": plainFleet(), "that do not split": manyRanges} {
		t.Run(name, func(t *testing.T) {
			if name == "that do not split" && os.Getenv("CELLSTONE_SOAK") == "" {
				t.Skip("it is too heavy for CI; set CELLSTONE_SOAK=1 to run it")
			}
			if name == "that split" && knownbug.Expect(t, knownbug.Bug{ID: "review-1045", Symptom: `advanced by`, Soak: true}) {
				return
			}
			tellSeedsOfFleet(t, *firstSeed, seedsToRun(6), settings, func(sc *scene) { sc.mustAdvanceOnASaturatedLink(func() {}) })
		})
	}
}

// mustAdvanceOnASaturatedLink writes at twice the link's rate for 20 s. Each stream must advance at half of what the link allows.
func (sc *scene) mustAdvanceOnASaturatedLink(meanwhile func()) {
	const multiple, lasts = 2, 20 * time.Second
	sc.shoppers.running = false
	spans, stop := sc.saturateBothWays(multiple, 8000)
	end := sc.now + lasts
	meanwhile()
	sc.wait(end - sc.now)
	stop()
	for _, span := range spans {
		advanced := lasts - sc.lagOf(span)
		sc.must(advanced >= lasts/multiple/2, "in %v the stream from %s advanced by %v, where the link allows %v",
			lasts, span.Home.Cell, advanced, lasts/multiple)
	}
}

// Only the standby can renew the home's leases, and every write must be answered at once. The failover is then checked
// against the loss that it states, as every failover is.
func TestStoryAHomeServesBehindASaturatedLinkAndCanBeFailedOver(t *testing.T) {
	settings := withManyRanges()
	settings.cell.policy.RangesPerNode = 8
	tellOfFleet(t, settings, func(sc *scene) {
		sc.home.leaseRefusals = 0 // A new fleet has a few.
		_, stop := sc.saturateBothWays(4, 100_000)
		cut := sc.isolate(sc.directory) // Or the third cell would relay the home's renewals.
		sc.routes.detained = isRelayedRenewRequest
		sc.wait(20 * time.Second)
		sc.must(sc.home.leaseRefusals == 0, "the home refused %d requests for lack of a lease", sc.home.leaseRefusals)
		sc.routes.mend(cut)
		sc.routes.detained = nil
		stop()
		sc.home.destroy()
		sc.failOver(sc.home, 30*time.Second)
	})
}

// The operator accepts a loss of 30 s at most, so the failover is refused unless it can state one.
func TestStoryACellOfSixtyNodesBehindASaturatedLinkCanBeFailedOver(t *testing.T) {
	if os.Getenv("CELLSTONE_SOAK") == "" {
		t.Skip("it is too heavy for CI; set CELLSTONE_SOAK=1 to run it")
	}
	settings := withManyRanges()
	settings.cell.nodes = 60
	tellOfFleet(t, settings, func(sc *scene) {
		sc.home.leaseRefusals = 0
		_, stop := sc.saturateBothWays(2, 8000)
		sc.wait(12 * time.Second)
		sc.must(sc.home.leaseRefusals == 0, "the home refused %d requests for lack of a lease", sc.home.leaseRefusals)
		lag := sc.lagOf(sc.span())
		sc.must(lag > 3*time.Second, "the standby is only %v behind", lag)
		stop()
		sc.home.destroy()
		f := sc.failOver(sc.home, 30*time.Second)
		t.Logf("with a lag of %v, the failover stated a loss of %v", lag, f.Loss.Duration())
	})
}

// The pulls that are on their way when the link becomes narrow must not fill its queue, which the renewals share.
func TestStoryAHomeKeepsItsLeaseWhileABusyLinkBecomesNarrow(t *testing.T) {
	leaveToFullRun(t)
	settings := withManyRanges()
	settings.cell.policy.RangesPerNode = 8
	tellSeedsOfFleet(t, 59, 2, settings, func(sc *scene) {
		sc.home.leaseRefusals = 0
		_, stop := sc.saturateBothWays(4, 100_000)
		defer stop()
		cut := sc.isolate(sc.directory)
		sc.routes.detained = isRelayedRenewRequest
		for end := sc.now + 10*time.Second; sc.now < end; sc.wait(100 * ms) {
			queued := sc.routes.between(sc.home, sc.standby).queueingDelay() + sc.routes.between(sc.standby, sc.home).queueingDelay()
			sc.must(queued < fleet.LeaseTerm/2, "a renewal would wait for %v in the link's queues", queued)
		}
		sc.must(sc.home.leaseRefusals == 0, "the home refused %d requests for lack of a lease", sc.home.leaseRefusals)
		sc.routes.mend(cut)
		sc.routes.detained = nil
	})
}

// A stream that keeps up on a long link always has pulls on their way for a whole round trip of writes. Every write
// must still be answered.
func TestStoryAHomeKeepsItsLeaseWhileABusyLongLinkBecomesNarrow(t *testing.T) {
	leaveToFullRun(t)
	t.Parallel()
	narrowABusyLongLink(t, 59, nil)
}

// No other cell can pass a renewal on, so the narrow link is the home's only route to a lease.
func TestStoryAHomeKeepsItsLeaseWhileItsOnlyRouteBecomesNarrow(t *testing.T) {
	if knownbug.Expect(t, knownbug.Bug{ID: "review-2501", Symptom: `got no_lease`, Soak: true}) {
		return
	}
	narrowABusyLongLink(t, *firstSeed, isRelayedRenewRequest)
}

func narrowABusyLongLink(t *testing.T, seed uint64, detained func(*rangeCall) bool) {
	settings := withManyRanges()
	settings.cell.policy.RangesPerNode = 8
	tellSeedsOfFleet(t, seed, 1, settings, func(sc *scene) {
		const roundTrip = 1200 * ms
		sc.shoppers.running = false
		_, stop := sc.saturateBothWays(8, 100_000)
		defer stop()
		routes := sc.routes.bothWays(sc.home, sc.standby)
		for _, r := range routes {
			r.rate = 0
			r.delay = roundTrip/2 - sc.routes.farDelay
		}
		sc.wait(20 * time.Second)
		for _, r := range routes {
			r.rate = linkRate
		}
		cut := sc.isolate(sc.directory) // Or the third cell would relay the directory's renewals.
		sc.routes.detained = detained
		sc.wait(2 * fleet.LeaseTerm)
		sc.routes.mend(cut)
		sc.routes.detained = nil
		for _, r := range routes {
			r.rate = 0
			r.delay = 0
		}
	})
}

// Probes overlap other pulls, so a probe's answer can overtake the entries that it follows.
func TestStoryAStreamWithLittleMemoryCatchesUpThoughItsAnswersAreReordered(t *testing.T) {
	settings := withManyRanges()
	settings.cell.limits.streamMemory = 32 << 10
	tellOfFleet(t, settings, func(sc *scene) {
		span, c := sc.span(), newRangeClient(sc.home, nil)
		for _, r := range sc.routes.bothWays(sc.home, sc.standby) {
			r.rate = linkRate
			r.delay = 250 * ms
		}
		sc.routes.unruliness = 0.03
		for i, end := 0, sc.now+6*time.Second; sc.now < end; i++ {
			put := kv.Op{Kind: kv.Put, Key: fmt.Appendf(nil, "{flood-%d}", i%100)}
			if p := keyspace.PositionOf(put.Key); p < span.First || p > span.Last {
				continue
			}
			for size := pick(sc.dice, 100, 5000, 50_000); len(put.Value) < size; { // It must not compress.
				put.Value = codec.AppendWord(put.Value, sc.Uint64())
			}
			c.Exec(span.Home.Cell, kv.Command{Table: span.Home.Table, Ops: []kv.Op{put}}, time.Second, func(kv.Result) {})
			sc.wait(60 * ms)
		}
		sc.routes.heal()
		deadline := sc.now + 30*time.Second
		sc.wait(actor.Timeout) // A command that was delayed before the heal may keep the receiver from starting until it times out.
		for ; sc.lagOf(span) > 2*time.Second; sc.wait(time.Second) {
			sc.must(sc.now < deadline, "the backlog did not drain")
		}
	})
}

// Somebody else's traffic can fill the queue too.
func TestStoryLeasesOutlastARoundTripOfFiveSeconds(t *testing.T) {
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		sc.home.leaseRefusals = 0
		sc.part(sc.home, sc.directory)
		for delay := 500 * ms; delay <= 5*time.Second; delay += 500 * ms {
			for _, r := range sc.routes.linking([]*site{sc.home}, sc.cells) {
				r.delay = delay
			}
			sc.wait(time.Second)
		}
		sc.wait(12 * time.Second)
		sc.must(sc.home.leaseRefusals == 0, "the home refused %d requests for lack of a lease", sc.home.leaseRefusals)
	})
}

func TestStoryTheDirectoryGivesTheLagOfAStandbyThatIsSlowToAnswer(t *testing.T) {
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		for _, r := range sc.routes.bothWays(sc.standby, sc.directory) {
			r.delay = time.Second
		}
		sc.wait(5 * time.Second)
		o, err := ask[directory.Overview](sc.directory, directory.MethodOverview, nil)
		sc.must(err == nil && len(o.Streams) > 0, "the overview is %+v, %v", o.Streams, err)
		for _, s := range o.Streams {
			sc.must(s.Lag != nil, "the lag of %s behind %s is unknown", s.Standby, s.Home)
		}
	})
}

// The streams leave a link's queue nearly empty, but somebody else's traffic can fill it.
func TestStoryTheDirectoryGivesTheLagOfAStandbyBehindAFullQueue(t *testing.T) {
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		for _, r := range sc.routes.linking([]*site{sc.standby}, append(sc.sites(), sc.directory)) {
			r.delay = linkQueue / 2
		}
		for range 6 {
			sc.wait(4 * time.Second)
			o, err := ask[directory.Overview](sc.directory, directory.MethodOverview, nil)
			sc.must(err == nil && len(o.Streams) > 0, "the overview is %+v, %v", o.Streams, err)
			for _, s := range o.Streams {
				sc.must(s.Lag != nil, "the lag of %s behind %s is unknown", s.Standby, s.Home)
				// The stream takes about one round trip. The reading of the directory's clock and the report add another.
				sc.must(s.Lag.Duration() < 3*linkQueue, "the lag of %s behind %s is given as %v", s.Standby, s.Home, s.Lag.Duration())
			}
			for _, p := range o.Problems {
				sc.must(p.Code != directory.CodeCellSilent, "the directory says: %s", p.Message)
			}
		}
	})
}

func TestStoryAWriteWaitsForAStandbyThatIsFarBehindABusyRange(t *testing.T) {
	tellOfFleet(t, withManyRanges(), func(sc *scene) {
		const multiple = 2
		sc.shoppers.running = false
		spans, stop := sc.saturateBothWays(multiple, 8000)
		defer stop()
		sc.wait(8 * time.Second)
		lag := sc.lagOf(spans[0])
		sc.must(lag > 3*time.Second, "the standby is only %v behind", lag)

		// The stream has to advance by its lag, and does so at no less than half of what the link allows.
		p := sc.shoppers.newShopper(nil).write(sc.list, true)
		var answer kv.Result
		p.begin(2*multiple*lag, func(result kv.Result) { answer = result })
		for p.then != nil {
			sc.serve(sc.write())
			sc.wait(200 * ms)
		}
		sc.must(answer.Code == kv.OK, "with a lag of %v, the write ended in %v", lag, answer.Code)
	})
}

func TestStoryAJobIsAcceptedWhileItsStandbyIsFarBehind(t *testing.T) {
	tellOfFleetJobs(t, func(sc *scene, service *jobcheck.Order) {
		sc.routes.between(sc.home, sc.standby).delay = 7 * time.Second
		j := sc.owners.place(service)
		sc.must(sc.until(40*time.Second, func() bool { return j.Accepted }), "the job was not accepted in %d attempts", j.sent)
		sc.must(sc.standbyHas(service), "the job was accepted before the standby had it")
	})
}

// The home has no room left, and a third cell has. The tasks may leave only once the home's standby knows of it.
func TestStoryLostTasksRunInAnotherCellWhileTheStandbyIsFarBehind(t *testing.T) {
	tellOfFleetJobs(t, func(sc *scene, service *jobcheck.Order) {
		j := sc.owners.place(service)
		sc.owners.expectReruns(j, sc.now)
		sc.routes.between(sc.home, sc.standby).delay = 5 * time.Second
		lost := sc.home.machines[3:]
		for _, m := range lost {
			m.cutPower()
		}
		sc.owners.expectReruns(j, sc.now, lost...)
	})
}

// Other cells run the tasks. Their job's new count may leave the home only once its standby has it.
func TestStoryANewCountReachesAnotherCellWhileTheStandbyIsFarBehind(t *testing.T) {
	tellOfFleetJobs(t, func(sc *scene, service *jobcheck.Order) {
		j := sc.owners.place(service)
		sc.owners.expectReruns(j, sc.now)
		lost := sc.home.machines[3:]
		for _, m := range lost {
			m.cutPower()
		}
		sc.owners.expectReruns(j, sc.now, lost...)
		sc.routes.between(sc.home, sc.standby).delay = 5 * time.Second
		sc.wait(5 * time.Second)
		sc.owners.command(sc.home, scheduler.MethodScale, adminapi.ScaleRequest{Name: j.Spec.Name, Count: 0})
		sc.must(sc.until(40*time.Second, func() bool { return len(j.Running()) == 0 }), "these still run: %v", j.Running())
	})
}

// Where somebody else's traffic makes a round trip last seconds, a stream still gets 32 KiB for each. The writes here
// need under half of that, so the lag must stay at a few round trips.
func TestStoryALightStreamKeepsUpThoughARoundTripTakesSeconds(t *testing.T) {
	for _, roundTrip := range []time.Duration{1400 * ms, 2 * time.Second, 3 * time.Second} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			tellOfFleet(t, withManyRanges(), func(sc *scene) {
				const every, bytesPerTrip = 100 * ms, 12_000
				sc.shoppers.running = false
				span, c := sc.span(), newRangeClient(sc.home, nil)
				put := kv.Op{Kind: kv.Put, Value: make([]byte, bytesPerTrip*every/roundTrip)}
				for i := 0; put.Key == nil; i++ {
					key := fmt.Appendf(nil, "{trickle-%d}", i)
					if p := keyspace.PositionOf(key); span.First <= p && p <= span.Last {
						put.Key = key
					}
				}
				for _, r := range sc.routes.bothWays(sc.home, sc.standby) {
					r.delay = roundTrip / 2
				}
				for end := sc.now + 80*time.Second; sc.now < end; sc.wait(every) {
					c.Exec(span.Home.Cell, kv.Command{Table: span.Home.Table, Ops: []kv.Op{put}}, time.Second, func(kv.Result) {})
				}
				lag := sc.lagOf(span)
				sc.must(lag < 6*roundTrip, "the standby is %v behind", lag)
			})
		})
	}
}

// Here the writes are many times what such a stream gets, so it must not spend its window on what it cannot apply yet.
func TestStoryAHeavyStreamGetsItsShareThoughARoundTripTakesSeconds(t *testing.T) {
	tellOfFleet(t, withManyRanges(), func(sc *scene) {
		const roundTrip, lasts, bytesPerTrip = 1400 * ms, time.Minute, 32 << 10
		const due = lasts / roundTrip * bytesPerTrip * time.Second / linkRate
		sc.shoppers.running = false
		routes := sc.routes.bothWays(sc.home, sc.standby)
		for _, r := range routes {
			r.delay = roundTrip / 2
		}
		spans, stop := sc.saturateBothWays(1, 8000)
		sc.wait(lasts)
		stop()
		for _, span := range spans {
			advanced := lasts - sc.lagOf(span)
			sc.must(advanced >= due, "in %v the stream from %s advanced by %v, and not by %v", lasts, span.Home.Cell, advanced, due)
		}
		for _, r := range routes {
			r.rate, r.delay = 0, 0
		}
	})
}
