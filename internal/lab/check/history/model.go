package history

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cellstone/cellstone/client"
)

// A tagState is what one machine with no faults would hold of a tag, in order
// of key. It is never changed in place, because the search keeps old ones.
type tagState []row

// A row stays when its key is deleted, since versions must rise across that.
type row struct {
	key, value string
	found      bool
	version    int64 // The latest that is known.
	unseen     bool  // No answer has shown the version of the last write, so it is some higher one.

	expiry interval // The key expires at some time within it. Zero for a key with no ttl.
}

func (s tagState) find(key string) (int, bool) {
	return slices.BinarySearchFunc(s, key, func(r row, key string) int { return strings.Compare(r.key, key) })
}

func (s tagState) row(key string) row {
	if i, ok := s.find(key); ok {
		return s[i]
	}
	return row{key: key}
}

func (s tagState) with(r row) tagState {
	i, ok := s.find(r.key)
	switch {
	case ok && s[i] == r || !ok && r == row{key: r.key}:
		return s
	case ok:
		return slices.Concat(s[:i], []row{r}, s[i+1:])
	}
	return slices.Concat(s[:i], []row{r}, s[i:])
}

// step reports whether the state could give a call's answer, and returns the
// state after it. A call with no answer fits any state.
func (s tagState) step(c *Call) (tagState, bool) {
	switch {
	case c.Ops[0].Kind == Scan:
		return s.scan(c.Ops[0], c.Answer)
	case c.Ops[0].Kind == readBackup:
		return s.backUp(c.Items, c.interval())
	case c.Outcome == Failed:
		return s.fail(c.Ops, c.Answer, c.interval())
	case c.Outcome == OK:
		return s.succeed(c.Ops, c.Items, c.interval())
	}
	if next, ok := s.run(c.Ops, c.interval()); ok {
		return next, true
	}
	return s, true
}

// run takes ops whose items are not known, and reports whether all succeed.
func (s tagState) run(ops []Op, when interval) (_ tagState, ok bool) {
	for _, op := range ops {
		r := s.row(op.Key)
		if r, ok = r.after(op, when); !ok {
			return s, false
		}
		s = s.with(r)
	}
	return s, true
}

func (s tagState) succeed(ops []Op, items []Item, when interval) (tagState, bool) {
	if len(items) != len(ops) {
		return s, false
	}
	for i, op := range ops {
		before := s.row(op.Key)
		r, ok := before.after(op, when)
		switch {
		case !ok:
		case op.Kind == Delete:
			ok = items[i] == Item{Found: before.found}
		case op.Kind == Expire && op.TTL == 0 && items[i].Version == noVersion:
			ok = items[i].Found == before.expires() // Redis's PERSIST says whether there was a ttl to remove.
		case op.Kind == Expire: // Its item is the key as it was before.
			before, ok = before.shows(items[i], false)
			r, _ = before.after(op, when)
		default:
			r, ok = r.shows(items[i], op.Kind == Get || op.Kind == Add)
		}
		if !ok {
			return s, false
		}
		s = s.with(r)
	}
	return s, true
}

func (s tagState) fail(ops []Op, a Answer, when interval) (tagState, bool) {
	if a.FailedOp >= len(ops) || len(a.Items) != 1 {
		return s, false
	}
	op := ops[a.FailedOp]
	staged, reached := s.run(ops[:a.FailedOp], when)
	throughRedis := a.Items[0].Version == noVersion // There, a SET that fails does not tell the value.
	r, shown := staged.row(op.Key).shows(a.Items[0], op.Kind == Add || !throughRedis)
	if op.Kind == Add && throughRedis {
		shown = number(a.Items[0].Value) == number(r.value) // Through Redis, a missing counter looks like 0.
	}
	_, passes := r.after(op, when)
	return s, reached && shown && !passes
}

func (s tagState) scan(op Op, a Answer) (tagState, bool) {
	page := slices.DeleteFunc(slices.Clone(s), func(r row) bool {
		return !r.found || !strings.HasPrefix(r.key, op.Key) || r.key <= op.After
	})
	want := min(len(page), op.Limit)
	if len(a.Items) < want && len(a.Items) > 0 && overflowsPage(page[:len(a.Items)+1]) {
		want = len(a.Items)
	}
	if a.More != (len(page) > want) || len(a.Items) != want {
		return s, false
	}
	for i, item := range a.Items {
		r, ok := page[i].shows(item, true)
		if !ok || item.Key != r.key {
			return s, false
		}
		s = s.with(r)
	}
	return s, true
}

// overflowsPage reports whether some rows are too large for one page of a scan, which then ends early.
func overflowsPage(rows []row) bool {
	size := 0
	for _, r := range rows {
		size += len(r.key) + fullSize(r.value)
	}
	return size > client.MaxRequestSize
}

// backUp reports whether a backup could hold these items of the tag. A backup reads each row some time after its
// cut, and leaves out those that have expired by then.
func (s tagState) backUp(items []Item, when interval) (tagState, bool) {
	for _, r := range s {
		if !r.found {
			continue
		}
		if len(items) == 0 || items[0].Key != r.key {
			if !r.expires() || when.to < r.expiry.from {
				return s, false
			}
			continue
		}
		shown, ok := r.shows(items[0], true)
		if !ok || r.expires() && when.from > r.expiry.to {
			return s, false
		}
		s = s.with(shown)
		items = items[1:]
	}
	return s, len(items) == 0
}

// after returns the row that an operation leaves, unless it fails. The operation runs at some time within when.
func (r row) after(op Op, when interval) (_ row, ok bool) {
	if op.IfVersion != 0 {
		if r, ok = r.shows(Item{Found: true, Version: op.IfVersion}, false); !ok {
			return r, false
		}
	}
	if op.IfAbsent && r.found || op.IfPresent && !r.found || op.IfValue != "" && op.IfValue != r.value {
		return r, false
	}
	switch op.Kind {
	case Put:
		r.value, r.found, r.unseen = op.Value, true, true
		r.expiry = expiryOf(op.TTL, when)
	case Delete:
		r = r.deleted()
	case Expire:
		r = r.withTTL(op.TTL, when)
	case Add:
		sum := number(r.value) + op.By
		r.value, r.found, r.unseen = strconv.FormatInt(sum, 10), true, true
		if op.TTL != 0 {
			r.expiry = expiryOf(op.TTL, when)
		}
		return r, sum >= 0 || !op.Guarded
	}
	return r, true
}

func (r row) deleted() row { return row{key: r.key, version: r.version} }

func (r row) expires() bool { return r.expiry != interval{} }

// withTTL returns the row that an expire leaves. That is a write, with a new version, only if it changes the expiry.
func (r row) withTTL(ttl time.Duration, when interval) row {
	if !r.found || ttl == 0 && !r.expires() {
		return r
	}
	if ttl != 0 && r.expires() && !r.unseen {
		r.version-- // The new expiry may equal the old one by chance, and the version then stays.
	}
	r.unseen = true
	r.expiry = expiryOf(ttl, when)
	return r
}

// shows reports whether an item is a picture of the row, and learns the row's
// version from it if that was not known.
func (r row) shows(item Item, withValue bool) (row, bool) {
	if item.Version == noVersion {
		return r, item.Found == r.found && (!withValue || item.Value == r.value)
	}
	if !r.found {
		return r, item == Item{}
	}
	if r.unseen && item.Version > r.version {
		r.version, r.unseen = item.Version, false
	}
	return r, item.Found && !r.unseen && item.Version == r.version && (!withValue || item.Value == r.value)
}

// number reads a counter. A missing one is 0.
func number(value string) int64 {
	n, _ := strconv.ParseInt(value, 10, 64)
	return n
}
