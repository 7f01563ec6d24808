package check

import (
	"encoding/json"
	"slices"
	"time"

	"github.com/cellstone/checker/internal/history"
)

// The times of rightRecord. The home is cut off, goes on acknowledging, and is failed over.
const (
	start    = 1_800_000_000 * history.Second
	backedUp = start + 5*history.Second
	cutOff   = start + 10*history.Second
	promoted = start + 12*history.Second
	end      = start + 16*history.Second
	tick     = history.Second / 100
)

// A model makes the record of a fleet that keeps every promise.
type model struct {
	history.History
	now    history.Time
	cell   string
	epoch  uint64
	ledger history.Ledger
}

func rightRecord() *history.History {
	m := &model{History: history.History{Name: "test", Table: "default", Begin: start, End: end}, now: start, cell: "east-1", epoch: 1}
	m.load(backedUp)
	m.backUp()
	m.load(cutOff)
	m.failOver()
	m.load(end)
	m.write(history.Voucher{})
	m.Ledgers = []history.Ledger{m.ledger}
	m.addSlot()
	m.addCarts()
	m.addJobs()
	m.addTables()
	slices.SortFunc(m.Notes, func(a, b history.Note) int { return int(a.Begin - b.Begin) })
	return &m.History
}

func (m *model) call(c history.Call) history.Call {
	c.Protocol, c.Outcome, c.Cell, c.Epoch, c.Limit = history.Go, history.OK, m.cell, m.epoch, 2*history.Second
	c.Begin, c.End = m.now+1, m.now+tick/2
	m.now += tick
	m.Calls = append(m.Calls, c)
	return c
}

func (m *model) read(kind history.Kind) {
	version := m.ledger.Rows[len(m.ledger.Rows)-1].Version
	m.call(history.Call{Kind: kind, Version: version, Watermark: version, Count: m.ledger.Count, Stock: m.ledger.Stock})
}

func (m *model) write(v history.Voucher) history.Call {
	row := history.Row{ID: int64(len(m.Calls) + 1), Version: int64(m.now + 2)}
	l := &m.ledger
	l.Rows, l.Count, l.Stock = append(l.Rows, row), l.Count+1, l.Stock+2
	return m.call(history.Call{Kind: history.Write, ID: row.ID, Arg: 2, Voucher: v, Lag: -1, Version: row.Version, Count: l.Count, Stock: l.Stock})
}

func (m *model) load(until history.Time) {
	for m.now+6*tick <= until {
		again := m.write(history.Voucher{})
		again.Duplicate = true
		m.call(again)
		m.read(history.Read)
		m.read(history.Remote)
		put := m.call(history.Call{Kind: history.Put, Key: int(m.epoch), ID: int64(len(m.Calls) + 1)})
		m.call(history.Call{Kind: history.Get, Key: put.Key, ID: put.ID + 1, Count: put.ID})
	}
	m.now = until
}

func (m *model) note(begin, end history.Time, command string, output any) {
	text, _ := json.Marshal(output)
	m.Notes = append(m.Notes, history.Note{Begin: begin, End: end, Command: command, Output: string(text)})
}

func (m *model) backUp() {
	m.note(m.now, m.now+1, "cellstone backup create backup-1", map[string]any{"cut_version": m.now})
	restored := m.ledger
	restored.Rows = slices.Clone(restored.Rows)
	for i := range restored.Rows {
		restored.Rows[i].Version += int64(end - start)
	}
	m.Restores = []history.Restore{{Backup: "backup-1", Ledgers: []history.Ledger{restored}, Repeats: []history.Call{m.Calls[1]}}}
}

// failOver drops a second's vouchers, and lists them in a salvage.
func (m *model) failOver() {
	kept := m.ledger
	var writes []map[string]any
	for number := int64(1); m.now < cutOff+history.Second; number++ {
		for _, v := range []history.Voucher{{Number: number}, {Number: number, Delete: true, Found: true}} {
			w := m.write(v)
			writes = append(writes, map[string]any{"key": m.Tag(0) + history.RowKey(w.ID), "version": w.Version},
				map[string]any{"key": m.Tag(0) + v.Key(), "version": w.Version, "value": v.Value(), "deleted": v.Delete})
		}
	}
	loss := int64(2000)
	stream := history.Stream{Home: "east-1", Standby: "west-1", PossibleLoss: &loss, CutOff: time.UnixMicro(int64(cutOff))}
	promotion := map[string]any{"id": "1", "cell": "east-1", "possible_loss_ms": loss, "streams": []history.Stream{stream}}
	m.note(m.now, promoted, "cellstone cell failover east-1 --max-loss 1m", map[string]any{"records": []any{promotion}})
	m.note(end, end+1, "cellstone cell salvage east-1", map[string]any{"writes": writes})
	m.now, m.cell, m.epoch, m.ledger = promoted, "west-1", 2, kept
}

func (m *model) addSlot() {
	m.Slots = []history.Slot{{Numeric: true}}
	m.Steps = []history.Step{
		{Op: "put", Begin: end - 2*tick, End: end - tick, Value: 7, Outcome: history.OK, Expires: -1},
		{Op: "get", From: "home", Begin: end, End: end + tick, Outcome: history.OK, Told: true, Found: true, Got: 7},
	}
}

// addCarts places two orders that wait for the standby, and cancels the second.
func (m *model) addCarts() {
	const lines = "mug=1,pot=1"
	for _, id := range []string{"west-1/kept", "west-1/refunded"} {
		at := start
		answer := func(op, state string) history.CartCall {
			at += history.Second
			return history.CartCall{Op: op, Begin: at, End: at + tick, Outcome: history.OK, State: state, GotLines: lines, GotOrder: "order " + id}
		}
		calls := []history.CartCall{answer("place", "placed")}
		if calls[0].Lines, calls[0].Wait = lines, true; id == "west-1/refunded" {
			calls = append(calls, answer("cancel", "canceled"))
		}
		calls = append(calls, answer("get", calls[len(calls)-1].State))
		calls[len(calls)-1].Final = true
		m.Carts = append(m.Carts, &history.Cart{ID: id, Customer: "81", Made: start, Calls: calls})
	}
	m.Tallies = []*history.Tally{{Customer: "81", Cell: "west-1", Orders: 1}}
	for _, item := range []string{"mug", "pot"} {
		m.Restocks = append(m.Restocks, &history.Restock{Item: item, By: 5, Begin: start, End: start + tick})
		m.Counts = append(m.Counts, &history.Count{Item: item, Available: 4, All: "placed", OneMore: "sold_out"})
	}
}

// addJobs has a job of two tasks, one of which runs twice.
func (m *model) addJobs() {
	m.Jobs = []history.Job{{Name: "report", Tasks: 2, Outcome: history.OK, State: "succeeded"}}
	m.Instances = []history.Instance{
		{Job: "report", Lease: 1, First: start, Last: cutOff, Writes: 1, LastWrite: cutOff},
		{Job: "report", Lease: 2, First: promoted, Last: end, Done: true},
		{Job: "report", Task: 1, Lease: 1, First: start, Last: cutOff, Done: true},
	}
}

// addTables reads a key of a table, and again once that has been dropped and created anew.
func (m *model) addTables() {
	for i, command := range []string{"create coupons", "drop coupons --yes", "create coupons"} {
		at := start + history.Time(i)*history.Second
		m.note(at, at+tick, "cellstone table "+command, nil)
	}
	probe := func(kind history.Kind, at history.Time, found bool) history.Probe {
		return history.Probe{Table: "coupons", Key: "a", Kind: kind, Begin: at, End: at + tick, Outcome: history.OK, Found: found}
	}
	m.Probes = []history.Probe{probe(history.Put, start+10*tick, false), probe(history.Get, start+20*tick, true), probe(history.Get, end, false)}
}
