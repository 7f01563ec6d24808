package controller_test

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/control/controller"
	"github.com/cellstone/cellstone/internal/control/placement"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

var replacedCopies = flag.Int("replaced-copies", 50, "how often the copy is replaced in TestANewControllerReadsNoMoreAsCopiesComeAndGo")

// groupRows is the metadata range's table, in memory. It counts the bytes that scans return.
type groupRows struct {
	values  map[string][]byte
	sorted  []string // Nil after a write.
	scanned int
}

func (g *groupRows) exec(_ context.Context, cmd kv.Command) (res kv.Result) {
	for _, op := range cmd.Ops {
		switch key := string(op.Key); op.Kind {
		case kv.Put:
			g.values[key], g.sorted = op.Value, nil
		case kv.Delete:
			delete(g.values, key)
			g.sorted = nil
		case kv.Get:
			res.Items = append(res.Items, kv.Item{Key: op.Key, Value: g.values[key], Found: true})
		case kv.Scan:
			if op.After == nil { // A node answers so when a scan begins with thousands of deleted keys.
				return kv.Result{Items: []kv.Item{{Key: op.Key}}, More: true}
			}
			if g.sorted == nil {
				g.sorted = slices.Sorted(maps.Keys(g.values))
			}
			from, _ := slices.BinarySearch(g.sorted, max(key, string(op.After)+"\x00"))
			for _, found := range g.sorted[from:] {
				if res.More = strings.HasPrefix(found, key); !res.More || len(res.Items) == op.Limit {
					return res
				}
				res.Items = append(res.Items, kv.Item{Key: []byte(found), Value: g.values[found], Found: true})
				g.scanned += len(g.values[found])
			}
			res.More = false
		}
	}
	return res
}

// A copy is replaced whenever a standby is backfilled again, and after each failover. The cell holds one copy all along, so
// what a new controller must read, within membership's 10 s, should stay the same.
func TestANewControllerReadsNoMoreAsCopiesComeAndGo(t *testing.T) {
	if testing.Short() {
		t.Skip("this test takes seconds")
	}
	const nodes = 768
	ctx, rows := t.Context(), &groupRows{values: map[string][]byte{}}
	m := cell.Founding("id", "east-1", "east", cell.Node{})
	m.Nodes, m.Version, m.Ledger.LastNode = nil, 2, nodes
	for id := cell.NodeID(1); id <= nodes; id++ {
		m.Nodes = append(m.Nodes, cell.Node{ID: id, Name: fmt.Sprint("n", id), Domain: fmt.Sprint("rack-", id%3), Pool: cell.PoolCheckout, Changed: 1})
	}
	m.Ranges[0].Range = cell.NewRange(cell.GroupRange, keyspace.Whole(cell.GroupTable), []cell.NodeID{1, 2, 3})
	if err := controller.Save(ctx, rows.exec, new(cell.Map), m.Since(0)); err != nil {
		t.Fatal(err)
	}
	now := time.Unix(1_800_000_000, 0)
	core := controller.NewCore(now, m, placement.Policy{RangesPerNode: 2, InFleet: true}, slog.New(slog.DiscardHandler))
	for now = now.Add(time.Second); len(core.Map().Tables) == 0 && now.Unix() < 1_800_000_003; now = now.Add(time.Second) {
		for _, n := range m.Nodes {
			core.Report(now, controller.Report{Node: n.ID, Version: m.Version, StatusReport: groupStatusReport(m, n.ID)})
		}
	}

	hold := func(serial uint64) {
		holdings := []fleet.Holding{{Bounds: keyspace.Whole(fleet.FirstCopy + keyspace.TableID(serial*1000)), Name: "orders", Replicas: 3}}
		for {
			d, err := core.Hold(now, serial, holdings)
			if err == nil && d != nil {
				err = controller.Save(ctx, rows.exec, core.Map(), d)
			}
			if err != nil {
				t.Fatal(err)
			}
			if d == nil {
				return
			}
			core.Commit(now, d)
		}
	}
	load := func() (bytes int, took time.Duration) {
		rows.scanned = 0
		began := time.Now()
		loaded, err := controller.Load(ctx, rows.exec)
		if err != nil || len(loaded.Ranges) != len(core.Map().Ranges) {
			t.Fatalf("the map was not read back: %v", err)
		}
		return rows.scanned, time.Since(began).Round(time.Millisecond)
	}

	hold(1)
	first, firstTook := load()
	for i := range *replacedCopies {
		hold(uint64(i + 2))
	}
	if last, took := load(); last > 2*first {
		t.Errorf("the cell has %d ranges, as it had at first, and has given up %d. A new controller read %d kB in %v then, and reads %d kB in %v now",
			len(core.Map().Ranges), int(core.Map().Ledger.LastRange)-len(core.Map().Ranges), first/1000, firstTook, last/1000, took)
	}
}
