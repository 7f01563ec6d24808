package store

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
	"github.com/cellstone/cellstone/internal/storage/store/retries"
)

// A model is one table on two nodes, which apply the same log but spill, restart
// and copy from each other at different moments, and maps of what they must hold.
type model struct {
	disks  [2]*vfs.MemFS
	nodes  [2]rig
	states []State
	clock  kv.Timestamp

	rows    map[keyspace.Position]eval.Row
	records map[recordName]int // To its slot.
	reused  map[recordName]int // How often an undated ID has been given another record.
	issued  []recordName
	backlog map[cell.RangeID][]kv.Timestamp
}

type recordName struct {
	position keyspace.Position
	id       kv.RequestID
}

// record returns the latest record of an ID. A few of the larger ones fill a pack.
func (m *model) record(n recordName) []byte {
	return fmt.Appendf(nil, "%*d %d", min(n.id.Seq%3, 1)*3000, n.id.Seq, m.reused[n])
}

// places are in and beside a few stripes.
var places = []keyspace.Position{0, 1, 2, retries.StripeMask, retries.StripeMask + 1, retries.StripeMask + 2, 9 * retries.StripeMask, math.MaxUint64 - 1, math.MaxUint64}

var theKey = []byte("k")

func TestAnyMixOfSpillsSplitsAndCopiesHoldsTheSame(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := &model{
			states: []State{stateOf(1, keyspace.Whole(1))},
			rows:   map[keyspace.Position]eval.Row{}, records: map[recordName]int{}, reused: map[recordName]int{},
			backlog: map[cell.RangeID][]kv.Timestamp{},
		}
		for i := range m.nodes {
			m.disks[i] = vfs.NewMem()
			m.nodes[i] = [...]func(rapid.TB, vfs.FS) rig{open, openInBulk}[i](t, m.disks[i])
			defer func() { m.nodes[i].close() }()
		}
		m.apply(Update{State: m.states[0], Reshaped: true})
		t.Repeat(map[string]func(*rapid.T){
			"write": m.write, "write more": m.write, "and more": m.write, "split": m.split, "spill": m.spill,
			"restart": m.restart, "copy": m.copy, "scan": m.scan, "seed": m.seed, "audit": m.consistencyCheck, "prefetch": m.prefetch, "filter": m.filter,
			"prefetchIDs": m.prefetchIDs,
			"collect":     m.collect, "spill both": m.spillBoth, "": m.read,
		})
	})
}

func (m *model) anyRange(t *rapid.T) *State {
	return &m.states[rapid.IntRange(0, len(m.states)-1).Draw(t, "range")]
}

func anyNode(t *rapid.T) int { return rapid.IntRange(0, 1).Draw(t, "node") }

func seldom(t *rapid.T, what string) bool { return rapid.IntRange(0, 5).Draw(t, what) == 5 }

func (m *model) apply(u Update) {
	for _, n := range m.nodes {
		n.must(n.Apply([]Update{u}))
	}
}

func (m *model) write(t *rapid.T) { m.apply(m.entry(t, m.anyRange(t))) }

func (m *model) entry(t *rapid.T, state *State) Update {
	bounds := state.Range.Bounds
	m.clock++
	e := eval.Effects{Meta: state.Meta, ClearSlot: seldom(t, "clear"), ClearOwnIDSlot: seldom(t, "clear lasting"), Trim: seldom(t, "trim"), Ship: !seldom(t, "keep")}
	window, backlog := &e.Meta.Window, m.backlog[state.Range.ID]
	if e.Meta.Clock = m.clock; e.ClearSlot {
		window.Slot = (window.Slot + 1) % eval.Slots
		maps.DeleteFunc(m.records, func(n recordName, slot int) bool { return slot == window.Slot && bounds.Contains(1, n.position) })
	}
	if window.Extended = true; e.ClearOwnIDSlot {
		window.OwnIDSlot = (window.OwnIDSlot + 1) % eval.Slots
		maps.DeleteFunc(m.records, func(n recordName, slot int) bool {
			return slot == window.SlotFor(true) && bounds.Contains(1, n.position)
		})
	}
	if e.Meta.Span.Role.Mode = eval.Home; e.Trim {
		e.Meta.Span.Backlog.Floor = m.clock - 2
		backlog = slices.DeleteFunc(backlog, func(clock kv.Timestamp) bool { return clock <= m.clock-2 })
	}
	if m.backlog[state.Range.ID] = backlog; e.Ship {
		m.backlog[state.Range.ID] = append(backlog, m.clock)
	}
	for i, p := range rapid.SliceOfN(rapid.SampledFrom(places), 0, 12).Draw(t, "positions") {
		if bounds.Contains(1, p) {
			m.change(t, &e, p)
			m.remember(t, &e, recordName{p, kv.RequestID{Seq: uint64(m.clock)*100 + uint64(i)}})
		}
	}
	return quick(state, e)
}

func (m *model) change(t *rapid.T, e *eval.Effects, p keyspace.Position) {
	c := eval.Change{Position: p, Key: theKey, Deleted: seldom(t, "delete"), WasExpiring: m.rows[p].Expires != 0, Row: eval.Row{Version: m.clock}}
	if delete(m.rows, p); !c.Deleted {
		c.Row.Value = fmt.Appendf(nil, "%*d", rapid.SampledFrom([]int{1, 31, 32, 500}).Draw(t, "size"), m.clock)
		c.Row.Expires = rapid.SampledFrom([]kv.Timestamp{0, 0, 7}).Draw(t, "expires")
		c.Row.Carried = seldom(t, "carried")
		m.rows[p] = c.Row
	}
	e.Changes = append(e.Changes, c)
}

func (m *model) remember(t *rapid.T, e *eval.Effects, name recordName) {
	window := &e.Meta.Window
	if rapid.Bool().Draw(t, "dated") {
		name.id.Born = m.clock + kv.Timestamp(rapid.IntRange(0, 3).Draw(t, "skew"))
	} else {
		name.id.Session = rapid.SampledFrom([]uint64{0, 1, 1 << 40, math.MaxUint64, name.id.Seq * 0x9e3779b97f4a7c15}).Draw(t, "session")
	}
	lasting := !name.id.Dated() && rapid.Bool().Draw(t, "lasting")
	reusable := slices.IndexFunc(m.issued, func(old recordName) bool {
		slot, kept := m.records[old]
		return kept && slot == window.SlotFor(lasting) && old.position == name.position && !old.id.Dated()
	})
	if reusable >= 0 && seldom(t, "reuse") { // A standby can get two records for an ID, and must keep the later.
		name = m.issued[reusable]
		m.reused[name]++
	}
	window.Newest[window.Slot], m.records[name] = max(window.Newest[window.Slot], name.id.Born), window.SlotFor(lasting)
	m.issued = append(m.issued, name)
	retry := eval.Retry{Position: name.position, ID: name.id, Record: m.record(name), Lasting: lasting}
	if e.Retries = append(e.Retries, retry); seldom(t, "twice") {
		e.Retries = append(e.Retries, retry)
	}
}

func (m *model) split(t *rapid.T) {
	state, at := m.anyRange(t), rapid.SampledFrom(places).Draw(t, "at")
	if !state.Range.Bounds.CanSplitAt(at) {
		return
	}
	u, right := m.entry(t, state), *state
	state.Range, right.Range = state.Range.SplitBy(cell.Split{At: at, Right: cell.RangeID(len(m.states) + 1)})
	right.Meta, right.Index = state.Meta, 1
	u.State, u.Right, u.Reshaped = *state, &right, true
	m.backlog[right.Range.ID] = slices.Clone(m.backlog[state.Range.ID])
	m.states = append(m.states, right)
	m.apply(u)
}

func (m *model) spill(t *rapid.T) { n := m.nodes[anyNode(t)]; n.must(n.Spill()) }

func (m *model) spillBoth(t *rapid.T) {
	m.write(t)
	for _, n := range m.nodes {
		n.must(n.Spill())
	}
}

func (m *model) collect(t *rapid.T) {
	n := m.nodes[anyNode(t)]
	n.must(n.CollectRetryFiles(context.Background()))
}

func (m *model) restart(t *rapid.T) {
	i := anyNode(t)
	m.nodes[i].must(m.nodes[i].Flush())
	if full := m.nodes[i].Fullness(); full != 0 {
		t.Fatalf("after a flush, the buffers are %v full", full)
	}
	m.nodes[i].close()
	m.nodes[i] = rapid.SampledFrom([]func(rapid.TB, vfs.FS) rig{open, openInBulk}).Draw(t, "mode")(t, m.disks[i])
}

// copy leaves one node behind by an entry, and sends it a snapshot.
func (m *model) copy(t *rapid.T) {
	i, state := anyNode(t), m.anyRange(t)
	from, to := m.nodes[i], m.nodes[1-i]
	from.must(from.Apply([]Update{m.entry(t, state)}))
	if seldom(t, "erase") {
		to.must(to.Apply([]Update{{State: *state, Erase: true}}))
	}
	to.must(to.stage(from, state.Range.ID, 1000).Install(state.Range.Bounds))
}

func (m *model) read(t *rapid.T) {
	for _, n := range m.nodes {
		for _, p := range places {
			row, found, err := n.Row(1, p, theKey)
			if want, exists := m.rows[p]; err != nil || found != exists || found && fmt.Sprint(row) != fmt.Sprint(want) {
				t.Fatalf("at %x got %v, %v, %v; want %v", p, row, found, err, want)
			}
		}
		if len(m.issued) > 0 {
			name := rapid.SampledFrom(m.issued).Draw(t, "record")
			record, found, err := n.Retry(1, name.position, name.id)
			if _, kept := m.records[name]; err != nil || found != kept || found && !slices.Equal(record, m.record(name)) {
				t.Fatalf("%v has %d bytes, %v", name, len(record), err)
			}
		}
		for _, state := range m.states {
			var clocks []kv.Timestamp
			for entry, err := range n.Backlog(state.Range.Bounds, 0) {
				n.must(err)
				clocks = append(clocks, eval.ClockOf(entry))
			}
			if want := m.backlog[state.Range.ID]; !slices.Equal(clocks, want) {
				t.Fatalf("the backlog has %v, not %v", clocks, want)
			}
		}
	}
}

// prefetch lets the tree change between each step of reading ahead and the next.
func (m *model) prefetch(t *rapid.T) {
	n := m.nodes[anyNode(t)]
	misses := n.Misses(func(yield func(Key) bool) {
		for _, p := range places {
			yield(Key{Table: 1, Position: p, Key: theKey})
			yield(Key{Table: 1, Position: p, Scan: &kv.Op{Kind: kv.Scan, Limit: 5}})
		}
		for _, name := range m.issued {
			yield(Key{Table: 1, Position: name.position, ID: name.id})
		}
	})
	m.write(t)
	n.must(n.Fetch(misses))
	m.write(t)
	n.must(n.Spill())
}

// prefetchIDs leaves the records that it has found for the next read, after a write that may have cleared their slots.
func (m *model) prefetchIDs(t *rapid.T) {
	var keys []Key
	for _, name := range m.issued {
		keys = append(keys, Key{Table: 1, Position: name.position, ID: name.id})
	}
	for _, n := range m.nodes {
		n.must(n.Fetch(n.Misses(slices.Values(keys))))
	}
	m.write(t)
}

func (m *model) filter(t *rapid.T) {
	n, loaded := m.nodes[anyNode(t)], make(chan error)
	go func() { loaded <- n.LoadFilters(context.Background()) }()
	defer func() { n.must(<-loaded) }()
	m.write(t)
	n.must(n.Spill())
}

func (m *model) scan(t *rapid.T) {
	n, p := m.nodes[anyNode(t)], rapid.SampledFrom(places).Draw(t, "at")
	var expires kv.Timestamp
	for row, err := range n.Expiring(keyspace.Bounds{Table: 1, First: p, Last: p}, nil) {
		n.must(err)
		expires = row.Expires
	}
	var value []byte
	for row, err := range n.Rows(1, p, nil) {
		n.must(err)
		value = row.Value
	}
	if want := m.rows[p]; !slices.Equal(value, want.Value) || expires != want.Expires {
		t.Fatalf("at %x got %q until %v, want %v", p, value, expires, want)
	}
}

// seed dumps part of a range in pages, each from either node.
func (m *model) seed(t *rapid.T) {
	bounds := m.anyRange(t).Range.Bounds
	if at := rapid.SampledFrom(places).Draw(t, "from"); bounds.CanSplitAt(at) {
		_, bounds = bounds.SplitAt(at)
	}
	var all eval.Effects
	var place []byte
	for first := true; first || place != nil; first = false {
		n := m.nodes[anyNode(t)]
		next, err := n.Dump(bounds, place, rapid.IntRange(0, 10_000).Draw(t, "page"), &all)
		if n.must(err); next != nil && slices.Equal(next, place) {
			t.Fatal("the page made no progress")
		}
		place = next
	}
	got, want := map[recordName]bool{}, map[recordName]bool{}
	for _, r := range all.Retries {
		name := recordName{r.Position, r.ID}
		got[name] = slices.Equal(r.Record, m.record(name)) && r.Lasting == (m.records[name] >= eval.Slots)
	}
	for name := range m.records {
		if bounds.Contains(1, name.position) {
			want[name] = true
		}
	}
	if !maps.Equal(got, want) {
		t.Fatalf("dumped %v, want %v", got, want)
	}
}

// checkPieces checks that the sums of a range's two pieces, each from any node, make that of the whole.
func (m *model) checkPieces(t *rapid.T) {
	state, sum := *m.anyRange(t), uint64(0)
	id := state.Range.ID
	left, right := keyspace.Whole(1).SplitAt(rapid.SampledFrom(places[1:]).Draw(t, "at"))
	for _, piece := range []keyspace.Bounds{left, right} {
		sum += m.nodes[anyNode(t)].sumWithin(state, piece)
	}
	if sum != m.nodes[0].contents(id) {
		t.Fatalf("the pieces of range %d do not add up to it", id)
	}
}

func (m *model) consistencyCheck(t *rapid.T) {
	m.checkPieces(t)
	id := m.anyRange(t).Range.ID
	if m.nodes[0].contents(id) != m.nodes[1].contents(id) {
		t.Fatal("the replicas differ")
	}
}
