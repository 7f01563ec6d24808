package directory

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

var cartsTable = fleet.Table{Name: inventory.Carts.Name("shop"), Replicas: 3, Shards: 3}

// createCarts makes that table without the rest of its inventory.
func (w *world) createCarts() {
	w.leader.Go(func(t *actor.Task) {
		if err := w.current.change(t, func(d *draft) error { return d.ensureTable(cartsTable) }); err != nil {
			w.failf("the table was refused: %v", err)
		}
	})
	w.run(time.Second)
}

// spansOfShards returns the span of each of a cell's shards.
func (w *world) spansOfShards(cellName string) (spans []fleet.Span) {
	for n := range cartsTable.Shards {
		p := keyspace.PositionOf([]byte("{" + inventory.Shard{Cell: cellName, Number: n}.String() + "}/open"))
		spans = append(spans, (ledger{Map: w.stored}).spans(func(s fleet.Span) bool { return s.Table == cartsTable.Name && s.First <= p && p <= s.Last })...)
	}
	return spans
}

// mustHaveShardsAtHome lets the fleet settle. Every shard must then have a span to itself, in its own cell, with a standby.
func (w *world) mustHaveShardsAtHome(when string) {
	w.run(5 * time.Second)
	w.mustSettle(30 * time.Minute)
	var seen []fleet.SpanID
	for _, c := range w.cells {
		for _, s := range w.spansOfShards(c.name) {
			if s.Home.Cell != c.name || s.Standby == nil || slices.Contains(seen, s.ID) {
				w.failf("%s, a shard of %s is in %+v", when, c.name, describeSpan(s))
			}
			seen = append(seen, s.ID)
		}
	}
	if len(seen) != len(w.cells)*cartsTable.Shards {
		w.failf("%s, %d shards have a span", when, len(seen))
	}
}

func (w *world) mustAsk(method string, request any) {
	if _, err := perform[json.RawMessage](w, method, request); err != nil {
		w.failf("%s: %v", method, err)
	}
}

func TestEachShardLivesInItsOwnCell(t *testing.T) {
	w := settledWorld(t, 1)
	w.createCarts()
	w.mustHaveShardsAtHome("at first")
	if spans := (ledger{Map: w.stored}).spans(ofTable(cartsTable.Name)); len(spans) != 3*cartsTable.Shards {
		t.Errorf("the table has %d spans", len(spans))
	}

	first := w.cells[0].name
	w.growTo(6)
	w.mustHaveShardsAtHome("after cells were added")
	for _, s := range w.spansOfShards(first) {
		if s.Epoch != 1 {
			t.Errorf("a shard of an old cell has moved: %+v", describeSpan(s))
		}
	}

	w.mustAsk(MethodDrain, adminapi.CellRequest{Cell: first})
	w.mustSettle(30 * time.Minute)
	if slices.ContainsFunc(w.spansOfShards(first), homedIn(first)) {
		t.Error("a shard has stayed in a drained cell")
	}
	w.restore(w.rows)
	w.run(10 * time.Second)
	w.mustAsk(MethodFailback, adminapi.CellRequest{Cell: first})
	w.mustHaveShardsAtHome("after a drain")
	if slices.ContainsFunc(w.spansOfShards(first), func(s fleet.Span) bool { return s.LossEpoch != 0 }) {
		t.Error("a move has closed a shard")
	}

	if _, err := perform[adminapi.Failover](w, MethodFailover, adminapi.FailoverRequest{Cell: first, MaxLoss: time.Hour}); err != nil {
		t.Fatal(err)
	}
	w.mustAsk(MethodFailback, adminapi.CellRequest{Cell: first})
	w.mustHaveShardsAtHome("after a failover")
	for _, c := range w.cells {
		for _, s := range w.spansOfShards(c.name) {
			if closed := s.LossEpoch != 0; closed != (c.name == first) {
				t.Errorf("after the failover of %s, a shard of %s has the loss epoch %d", first, c.name, s.LossEpoch)
			}
		}
		if p, err := perform[adminapi.Progress](w, MethodFailback, adminapi.CellRequest{Cell: c.name, Watch: true}); err != nil || !p.Done() {
			t.Errorf("a failback of %s would wait: %+v, %v", c.name, p, err)
		}
	}
}

func TestTheShardsOfADeadCellBeginElsewhere(t *testing.T) {
	w := settledWorld(t, 1)
	dead := w.cells[2]
	dead.down = true
	w.run(10 * time.Second)
	w.createCarts()
	if spans := w.spansOfShards(dead.name); len(spans) != cartsTable.Shards || slices.ContainsFunc(spans, homedIn(dead.name)) {
		t.Errorf("its shards are in %+v", spans)
	}
	dead.down = false
	w.mustHaveShardsAtHome("once it is back")
}

func TestNoRequestCanCreateAnInventorysTable(t *testing.T) {
	w := settledWorld(t, 1)
	if _, err := perform[adminapi.Progress](w, MethodCreateTable, adminapi.TableSpec{Name: cartsTable.Name, Replicas: 3}); err == nil {
		t.Error("it was created")
	}
}

func TestAFailoverNamesANewHomeThatGetsOnlyStock(t *testing.T) {
	w := settledWorld(t, 1)
	home, d := w.cells[0].name, draft{ledger: w.current.record.Value, view: w.current.view}
	stock := slices.Clone(fleet.OfUsers(d.spans(homedIn(home)))[:1])
	stock[0].Table = inventory.Items.Name("shop")
	a, err := d.assess(home, stock, terms{}, d.cells)
	if err != nil || len(a.Streams) != 1 || a.Streams[0].Standby != stock[0].Standby.Cell || *a.Loss != 0 {
		t.Errorf("got %+v, %v", a.Failover, err)
	}
}
