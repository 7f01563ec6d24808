package modeltest

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"slices"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// contents are what a replica must hold after some entry. They are worked out from the entries alone, so a check
// against them finds a wrong read of the store at once, even if no client's answer has yet depended on it.
type contents struct {
	rows    map[string]eval.Row // With those that have expired and have not been swept.
	kept    map[string]eval.Row // For a backup.
	records map[recordName]record
	backlog []kv.Timestamp // The clocks of the entries that are kept for a standby.
	deletes [eval.DeleteSlots][]eval.Change
}

type recordName struct {
	position keyspace.Position
	id       kv.RequestID
}

// A record is what each slot has for a request ID. It stays in the map once they have been cleared, so that its absence
// is checked too. No ID is used twice, so there are two only if one is short, and that is in the later slot.
type record [eval.AllSlots]string

func newContents() contents {
	return contents{rows: map[string]eval.Row{}, kept: map[string]eval.Row{}, records: map[recordName]record{}}
}

func (c contents) clone() contents {
	for slot := range c.deletes {
		c.deletes[slot] = slices.Clone(c.deletes[slot])
	}
	return contents{maps.Clone(c.rows), maps.Clone(c.kept), maps.Clone(c.records), slices.Clone(c.backlog), c.deletes}
}

// after returns the contents once an entry has been applied.
func (c contents) after(e *eval.Effects) contents {
	c = c.clone()
	for _, change := range e.Changes {
		if change.Deleted {
			delete(c.rows, string(change.Key))
		} else {
			c.rows[string(change.Key)] = change.Row
		}
	}
	if e.DropKept {
		clear(c.kept)
	}
	for _, change := range e.Kept {
		c.kept[string(change.Key)] = change.Row
	}
	window := &e.Meta.Window
	for name, old := range c.records {
		if e.ClearSlot {
			old[window.SlotFor(false)] = ""
		}
		if e.ClearOwnIDSlot {
			old[window.SlotFor(true)] = ""
		}
		c.records[name] = old
	}
	for _, retry := range e.Retries {
		name := recordName{retry.Position, retry.ID}
		slots := c.records[name]
		slots[window.SlotFor(retry.Lasting)] = string(retry.Record)
		c.records[name] = slots
	}
	if e.Trim {
		floor := e.Meta.Span.Backlog.Floor
		c.backlog = slices.DeleteFunc(c.backlog, func(clock kv.Timestamp) bool { return clock <= floor })
	}
	if e.Ship {
		c.backlog = append(c.backlog, e.Meta.Clock)
	}
	for slot, cleared := range e.DeleteLog.Clear {
		if cleared {
			c.deletes[slot] = nil
		}
	}
	filling := e.Meta.Span.DeleteLog.Slot
	c.deletes[filling] = slices.AppendSeq(c.deletes[filling], e.LoggedDeletes())
	return c
}

// within returns one side of a split. Both sides keep the whole backlog.
func (c contents) within(b keyspace.Bounds) contents {
	c = c.clone()
	outside := func(key string, _ eval.Row) bool { return !b.Contains(b.Table, positionOf(key)) }
	maps.DeleteFunc(c.rows, outside)
	maps.DeleteFunc(c.kept, outside)
	maps.DeleteFunc(c.records, func(name recordName, _ record) bool { return !b.Contains(b.Table, name.position) })
	for slot := range c.deletes {
		c.deletes[slot] = slices.DeleteFunc(c.deletes[slot], func(d eval.Change) bool { return !b.Contains(b.Table, d.Position) })
	}
	return c
}

func (r *run) checkSomeReplica() {
	n, l := r.anyNode(), pick(r, r.ranges...)
	if n.holds(l) && n.slowRange != l.id() {
		n.check(l)
	}
}

// check reads a replica in every way that the evaluator can.
func (n *node) check(l *rangeLog) {
	r, s := n.run, n.store
	applied := n.entryOf(l)
	want, bounds := applied.contents, applied.State.Range.Bounds
	r.log("%s reads range %d as of entry %d", n.name, l.id(), applied.State.Index)

	expiries := map[string]eval.Row{}
	for key, row := range want.rows {
		if row.Expires != 0 {
			expiries[key] = eval.Row{Expires: row.Expires}
		}
	}
	r.compareRows("rows", s.Within(bounds, nil), want.rows)
	r.compareRows("expiry index", s.Expiring(bounds, nil), expiries)
	r.compareRows("rows kept for a backup", s.Kept(bounds, nil), want.kept)
	for _, tag := range r.tags {
		if bounds.Contains(r.table, positionOf(tag)) {
			n.checkLookups(tag, want)
		}
	}
	for name, slots := range want.records {
		want := cmp.Or(slots[:]...)
		got, found, err := s.Retry(r.table, name.position, name.id)
		r.must(err)
		if found != (want != "") || string(got) != want {
			r.failf("a wrong read: the dedup record of %+v is %q, and not %q", name.id, got, want)
		}
	}
	var backlog []kv.Timestamp
	for encoded, err := range s.Backlog(bounds, 0) {
		r.must(err)
		backlog = append(backlog, eval.ClockOf(encoded))
	}
	if !slices.Equal(backlog, want.backlog) {
		r.failf("a wrong read: the backlog has the entries %v, and not %v", backlog, want.backlog)
	}
	if r.IntN(4) == 0 { // It empties the write buffer.
		n.checkDeleteLog(bounds, want)
	}
}

func (n *node) checkDeleteLog(bounds keyspace.Bounds, want contents) {
	describe := func(c eval.Change) string { return fmt.Sprint(string(c.Key), " ", c.Deleted, " ", describeRow(c.Row)) }
	for slot, changes := range want.deletes {
		var got, wanted []string
		for _, c := range changes {
			wanted = append(wanted, describe(c))
		}
		for c, err := range n.store.LoggedDeletes(bounds, slot, eval.Change{}) {
			n.run.must(err)
			got = append(got, describe(c))
		}
		slices.Sort(got)
		if slices.Sort(wanted); !slices.Equal(got, wanted) {
			n.run.failf("a wrong read of slot %d of the delete log: got %q, and not %q", slot, got, wanted)
		}
	}
}

// checkLookups reads a tag's keys one by one, which goes through the row cache and the Bloom filter.
func (n *node) checkLookups(tag string, want contents) {
	for i := range keysInATag {
		key := keyOf(tag, i)
		got, found, err := n.store.Row(n.run.table, positionOf(tag), key)
		n.run.must(err)
		row, exists := want.rows[string(key)]
		if found != exists || found && describeRow(got) != describeRow(row) {
			n.run.failf("a wrong read: %s is %v %s, and not %v %s",
				key, found, describeRow(got), exists, describeRow(row))
		}
	}
}

func describeRow(row eval.Row) string {
	return fmt.Sprint(describeItem(true, string(row.Value), row.Expires), " at version ", row.Version)
}

// compareRows also checks that the rows come in the store's order, and each only once.
func (r *run) compareRows(what string, rows iter.Seq2[eval.Keyed, error], want map[string]eval.Row) {
	var sorted []eval.Keyed
	for key, row := range want {
		sorted = append(sorted, eval.Keyed{Position: positionOf(key), Key: []byte(key), Row: row})
	}
	slices.SortFunc(sorted, eval.Keyed.Compare)
	var got, wanted []string
	for _, row := range sorted {
		wanted = append(wanted, string(row.Key)+" "+describeRow(row.Row))
	}
	for row, err := range rows {
		r.must(err)
		got = append(got, string(row.Key)+" "+describeRow(row.Row))
	}
	if !slices.Equal(got, wanted) {
		r.failf("a wrong read of the %s: got %q, and not %q", what, got, wanted)
	}
}
