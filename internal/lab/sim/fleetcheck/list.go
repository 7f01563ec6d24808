package fleetcheck

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// A List is the keys of one tag. Each write adds a key of its own and counts
// itself, and also sets or deletes a key that all share.
type List struct {
	Table, Prefix string
	Position      keyspace.Position
	Writes        int

	Shared string // The table that clients name, if Table is a group of shared tables.

	answers []*answer // In order of time.
	final   *answer   // The last to a read at home.
}

// The keys of a list, by the byte after its prefix.
const (
	counterKey  = 'n'
	fleetingKey = 't' // Its ttl is set, changed and removed. See expiry.go.
	itemKey     = 'w'
	sharedKey   = 'x'
)

// NewList starts a list. The shared tables of a group all use the same keys.
func (c *Chronicle) NewList(table string) *List {
	l := &List{Table: table, Prefix: fmt.Sprintf("{%s.%d}/", table, len(c.Lists))}
	if shared, ok := c.Map.SharedTable(table); ok {
		earlier := slices.DeleteFunc(slices.Clone(c.Lists), func(other *List) bool { return other.Shared != table })
		l = &List{Table: shared.Group, Shared: table, Prefix: fmt.Sprintf("{shared.%d}/", len(earlier))}
	}
	l.Position = keyspace.PositionOf([]byte(l.Prefix))
	c.Lists = append(c.Lists, l)
	return l
}

// TableName returns the table that clients name.
func (l *List) TableName() string { return cmp.Or(l.Shared, l.Table) }

// In reports whether a span holds the list.
func (l *List) In(s fleet.Span) bool {
	return s.First <= l.Position && l.Position <= s.Last && s.Table == l.Table
}

func (l *List) key(kind byte) []byte { return append([]byte(l.Prefix), kind) }

// Read returns the operations that read the list.
func (l *List) Read() []kv.Op {
	return []kv.Op{{Kind: kv.Scan, Key: []byte(l.Prefix), Limit: kv.MaxScanLimit}}
}

// A Write is one request to append, in all its attempts.
type Write struct {
	List       *List
	Writer     uint64 // One sends its writes one by one, with what it has Seen.
	WaitRemote bool

	number    int
	arrived   time.Duration
	undecided int       // Attempts that were not refused.
	runs      []*answer // To the attempts that said that they were the one.
	heard     *answer   // One of those, if it reached the writer.
	repeats   []*answer // To the retries that were given the first answer again.
	copies    []keyspace.TableID
	logged    bool // A keeper has received it.
}

// NewWrite starts a write.
func (c *Chronicle) NewWrite(l *List, writer uint64, waitRemote bool) *Write {
	w := &Write{List: l, Writer: writer, WaitRemote: waitRemote, number: len(c.writes)}
	c.writes, l.Writes = append(c.writes, w), l.Writes+1
	return w
}

func (w *Write) String() string { return fmt.Sprintf("write %d to %s", w.number, w.List.Prefix) }

// Heard notes the answer that a writer has taken, before it sends another write.
func (w *Write) Heard(result *kv.Result) {
	if i := slices.IndexFunc(w.runs, func(a *answer) bool { return uint64(a.span.Epoch) == result.Epoch }); i >= 0 {
		w.heard = w.runs[i]
	}
}

const markStart, markEnd = "<write ", '>'

func (w *Write) deletes() bool { return w.number%3 == 0 }

// Ops returns the write's operations, with padding in its value.
func (w *Write) Ops(padding int) []kv.Op {
	l, mark := w.List, fmt.Appendf(nil, "%s%d%c", markStart, w.number, markEnd)
	ops := []kv.Op{
		{Kind: kv.Add, Key: l.key(counterKey), By: 1},
		{Kind: kv.Put, Key: fmt.Append(l.key(itemKey), w.number), Value: append(mark, noise(w.number, padding)...)},
		{Kind: kv.Put, Key: l.key(sharedKey), Value: fmt.Append(nil, w.number)},
	}
	if w.deletes() {
		ops[2] = kv.Op{Kind: kv.Delete, Key: l.key(sharedKey)}
	}
	if op, ok := w.ttlOp(); ok {
		ops = append(ops, op)
	}
	return ops
}

// noise returns letters that do not compress, so that they weigh on a narrow link.
func noise(seed, size int) []byte {
	b := make([]byte, size)
	for i, x := 0, uint32(seed); i < size; i++ {
		x = x*1664525 + 1013904223
		b[i] = 'A' + byte(x>>26)
	}
	return b
}

// marked returns the writes whose values are in data.
func (c *Chronicle) marked(data []byte) (writes []*Write) {
	for _, rest := range bytes.Split(data, []byte(markStart))[1:] {
		digits, _, _ := bytes.Cut(rest, []byte{markEnd})
		if number, err := strconv.Atoi(string(digits)); err == nil && number < len(c.writes) {
			writes = append(writes, c.writes[number])
		}
	}
	return writes
}

// An item is one application of a write. One that a failover has dropped may be
// retried, and is then another item.
type item struct {
	write   *Write
	version kv.Version
}

func (it item) String() string { return fmt.Sprintf("%v, version %d", it.write, it.version) }

// parse returns the items that a write's or a read's result shows.
func (c *Chronicle) parse(w *Write, found []kv.Item) (skipped int, items []item, err error) {
	if w != nil {
		count, err := strconv.Atoi(string(found[0].Value))
		return count - 1, []item{{w, found[1].Version}}, err
	}
	count, shared, want := "0", "", ""
	for _, row := range found {
		switch row.Key[bytes.IndexByte(row.Key, '/')+1] {
		case counterKey:
			count = string(row.Value)
		case sharedKey:
			shared = string(row.Value)
		case itemKey:
			items = append(items, item{c.marked(row.Value)[0], row.Version})
		}
	}
	slices.SortFunc(items, func(a, b item) int { return cmp.Compare(a.version, b.version) })
	if n := len(items); n > 0 && !items[n-1].write.deletes() {
		want = strconv.Itoa(items[n-1].write.number)
	}
	if count != strconv.Itoa(len(items)) || shared != want {
		return 0, nil, fmt.Errorf("a write was torn or ran twice: the list has %d items, counts %s, and shares %q, not %q", len(items), count, shared, want)
	}
	return 0, items, nil
}

// kept reports whether an item is in its place when the run ends.
func (l *List) kept(place int, it item) bool {
	return place < len(l.final.items) && l.final.items[place] == it
}

// checkOrder is P3 and P4: each epoch has one order, which answers show no less of
// as time goes by, and an epoch begins with all that is ever kept from earlier ones.
func (l *List) checkOrder() error {
	if l.final == nil {
		return errors.New(l.Prefix + " was not read back")
	}
	type slot struct {
		epoch fleet.Epoch
		place int
	}
	holders, epochs := map[slot]*answer{}, map[item]fleet.Epoch{}
	for i, a := range l.answers {
		for j, it := range a.items {
			at := slot{a.span.Epoch, a.skipped + j}
			if first := holders[at]; first != nil && first.items[at.place-first.skipped] != it {
				return fmt.Errorf("two orders: %v, and %v, differ at place %d", first, a, at.place)
			}
			if it.write.undecided == 0 {
				return fmt.Errorf("%v shows %v, which was only ever refused", a, it)
			}
			if earlier, seen := epochs[it]; seen && earlier != at.epoch && !l.kept(at.place, it) {
				return fmt.Errorf("%v was in the epochs %d and %d, and was lost all the same", it, earlier, at.epoch)
			}
			holders[at], epochs[it] = a, at.epoch
		}
		for _, before := range l.answers[:i] {
			if err := l.checkFollows(before, a); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkFollows compares an answer with one that was given earlier.
func (l *List) checkFollows(before, a *answer) error {
	sent, reach := a.Arrived, a.length()
	if a.Write != nil {
		sent, reach = a.Write.arrived, a.skipped
	}
	switch last := before.length() - 1; {
	case last < reach || before.at >= sent:
	case before.span.Epoch < a.span.Epoch && l.kept(last, before.items[len(before.items)-1]):
		return fmt.Errorf("a dropped write came back: %v lacks what %v had, and the end has", a, before)
	case before.span.Epoch != a.span.Epoch:
	case !a.Remote:
		return fmt.Errorf("a stale answer: %v, after %v", a, before)
	case before.Remote && (before.Copy == a.Copy || before.clock <= a.clock):
		// Between two standbys, a client goes by their clocks.
		return fmt.Errorf("a standby went backward: %v, after %v", a, before)
	}
	return nil
}

// RanBefore reports whether the write was acknowledged in an earlier epoch.
func (w *Write) RanBefore(epoch fleet.Epoch) bool {
	return len(w.runs) > 0 && w.runs[0].span.Epoch < epoch
}
