package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/knownbug"
	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// A steadyLoad is an open loop of writes to one span. It counts those that are acknowledged within a second.
type steadyLoad struct {
	offered, served int
	stopped         bool
}

func (sc *scene) loadSteadily(span fleet.Span, perSecond, valueSize int) *steadyLoad {
	var keys [][]byte
	for i := 0; len(keys) < 16; i++ {
		key := fmt.Appendf(nil, "{load-%d}", i)
		if p := keyspace.PositionOf(key); span.First <= p && p <= span.Last {
			keys = append(keys, key)
		}
	}
	load, c := new(steadyLoad), newRangeClient(sc.site(span.Home.Cell), nil)
	var write func()
	write = func() {
		if load.stopped {
			return
		}
		put := kv.Op{Kind: kv.Put, Key: pick(sc.dice, keys...)}
		for len(put.Value) < valueSize { // It must not compress.
			put.Value = codec.AppendWord(put.Value, sc.Uint64())
		}
		load.offered++
		c.Exec(span.Home.Cell, kv.Command{Table: span.Home.Table, Ops: []kv.Op{put}}, time.Second, func(r kv.Result) {
			if r.Code == kv.OK {
				load.served++
			}
		})
		sc.after(time.Second/time.Duration(perSecond), write)
	}
	write()
	return load
}

// P16. A lost cell's shoppers flood the span's new home, which backfills a new standby in a neighbor with slow disks. The first
// pulls are late, so they find some seconds of the flood. See journal/bugs/1500-an-heirs-streams-starve-its-standby.md.
func TestStoryANeighborKeepsItsTrafficAsABackfillBeginsBehindAFlood(t *testing.T) {
	if knownbug.Expect(t, knownbug.Bug{ID: "review-1500", Symptom: `the neighbor kept only`, Soak: true}) {
		return
	}
	settings := plainFleet()
	settings.cell.policy.SplitSize = 1 << 30
	settings.cell.logSize = 64 << 20
	settings.cell.bufferSize = 1 << 20
	tellOfFleet(t, settings, func(sc *scene) {
		const promisedPercent, watched = 90, 10 * time.Second
		sc.shoppers.running = false
		neighbor := sc.third
		sc.home.destroy()
		sc.beginFailover(sc.home)
		sc.expect("a new standby was being backfilled", func() bool { return sc.span().Epoch == 2 && sc.span().Incoming != nil })
		flooded, spans := sc.span(), sc.chronicle.Map.Spans
		sc.must(flooded.Incoming.Cell == neighbor.name, "the scene is not set: %v", describeSpan(flooded))
		sc.routes.detained = func(p *rangeCall) bool { return p.cmd.Table == flooded.Home.Table && pullIn(&p.cmd) != nil }
		neighbor.each(func(m *machine) { m.sickness.logRate = 2 << 20 })
		flood := sc.loadSteadily(flooded, 100, 8000)
		sc.wait(6 * time.Second)

		i := slices.IndexFunc(spans, func(s fleet.Span) bool {
			return s.Table == plainTable.Name && s.Home.Cell == neighbor.name && s.Epoch == 1
		})
		own := sc.loadSteadily(spans[i], 500, 100)
		sc.wait(3 * time.Second)
		sc.must(100*own.served >= 99*own.offered, "the scene is not set: before the backfill, %+v", *own)
		*own = steadyLoad{}
		sc.routes.detained = nil
		sc.wait(watched)
		own.stopped, flood.stopped = true, true
		sc.wait(time.Second)
		sc.must(100*own.served >= promisedPercent*own.offered, "the neighbor kept only %d%% of its own traffic", 100*own.served/own.offered)
		neighbor.each(func(m *machine) { m.sickness.logRate = 0 })
	})
}
