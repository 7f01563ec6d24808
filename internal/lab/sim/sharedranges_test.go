package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/multicell/stream"
	"github.com/cellstone/cellstone/internal/platform/actor"
)

// Two workers share a range of the home, and one is ahead when the receiver takes the span back. That range has no further
// write, and the span is divided again as soon as the receiver has caught up. The simulation fails if any receiver logs a loss.
func TestStoryWorkersThatShareARangeFindNoLossInASoundHome(t *testing.T) {
	settings := withManyRanges()
	settings.cell.policy.RangesPerNode = 1
	tellSeedsOfFleet(t, *firstSeed, seedsToRun(8), settings, func(sc *scene) {
		sc.shoppers.running, sc.home.unguided, sc.standby.unguided = false, true, true
		span, writer := sc.span(), newRangeClient(sc.home, nil)
		quarter := func(n keyspace.Position) keyspace.Position { return span.First + (span.Last-span.First)/4*n }
		writeFrom := func(first keyspace.Position, lasts time.Duration, held ...keyspace.Position) {
			sc.routes.detained = func(p *rangeCall) bool {
				pull := pullIn(&p.cmd)
				return pull != nil && slices.Contains(held, pull.Bounds.First)
			}
			for end := sc.now + lasts; sc.now < end; {
				put := kv.Op{Kind: kv.Put, Key: fmt.Appendf(nil, "{flood-%d}", sc.Uint64())}
				if p := keyspace.PositionOf(put.Key); first <= p && p <= span.Last {
					writer.Exec(sc.home.name, kv.Command{Table: span.Home.Table, Ops: []kv.Op{put}}, time.Second, func(kv.Result) {})
					sc.wait(50 * ms)
				}
			}
		}
		home, standby := &stage{site: sc.home, meddler: newMeddler(sc.home)}, &stage{site: sc.standby, meddler: newMeddler(sc.standby)}
		home.splitAt(home.rangeAt(span.Home.Table, span.First), quarter(2))
		standby.splitAt(standby.rangeAt(span.Standby.Table, span.First), quarter(1))
		writeFrom(span.First, 5*time.Second)
		writeFrom(span.First, 150*ms, quarter(2))
		writeFrom(span.First, 400*ms, quarter(1), quarter(2))
		writeFrom(quarter(3), 300*ms, quarter(1), quarter(2))
		writeFrom(quarter(3), 400*ms, quarter(1))

		united := false
		sc.routes.detained = func(p *rangeCall) bool {
			if pull := pullIn(&p.cmd); pull != nil {
				united = united || pull.Bounds.First == span.First && pull.Bounds.Last > quarter(1)
				return pull.Bounds.First == quarter(1)
			}
			return united && p.cmd.Table == span.Standby.Table
		}
		// A receiver takes a span back to compare it with its home.
		compare := map[string]any{"stream": span.Standby.Stream, "copy": span.Standby.Table, "epoch": span.Epoch, "position": span.First}
		reopen := actor.CallCommand(stream.Address(sc.standby.name, span.Standby.Stream), "reopen", compare)
		writer.Exec(sc.standby.name, reopen, time.Second, func(kv.Result) {})
		sc.wait(5 * time.Second)
		sc.must(united, "the receiver did not take the span back")
		writeFrom(quarter(3), 2*time.Second)
		sc.home.unguided, sc.standby.unguided = false, false
	})
}
