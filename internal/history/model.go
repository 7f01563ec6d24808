package history

import (
	"slices"
	"strconv"
	"strings"
)

// A tagState is what one machine with no faults would hold of a tag, in order
// of key. It is never changed in place, because the search keeps old ones.
type tagState []row

// A row stays when its key is deleted, since versions must rise across that.
type row struct {
	key, value string
	found      bool
	version    int64 // The latest that is known.
	unseen     bool  // The value is from a write that got no answer, so its version is some higher one.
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
	case c.Outcome == Failed:
		return s.fail(c.Ops, c.Answer)
	case c.Outcome == OK:
		return s.succeed(c.Ops, c.Items)
	}
	if next, ok := s.run(c.Ops); ok {
		return next, true
	}
	return s, true
}

// run takes ops whose items are not known, and reports whether all succeed.
func (s tagState) run(ops []Op) (_ tagState, ok bool) {
	for _, op := range ops {
		r := s.row(op.Key)
		if r, ok = r.after(op); !ok {
			return s, false
		}
		s = s.with(r)
	}
	return s, true
}

func (s tagState) succeed(ops []Op, items []Item) (tagState, bool) {
	if len(items) != len(ops) {
		return s, false
	}
	for i, op := range ops {
		before := s.row(op.Key)
		r, ok := before.after(op)
		if ok && op.Kind == Delete {
			ok = items[i] == Item{Found: before.found}
		} else if ok {
			r, ok = r.shows(items[i], op.Kind == Get || op.Kind == Add)
		}
		if !ok {
			return s, false
		}
		s = s.with(r)
	}
	return s, true
}

func (s tagState) fail(ops []Op, a Answer) (tagState, bool) {
	if a.FailedOp >= len(ops) || len(a.Items) != 1 {
		return s, false
	}
	op := ops[a.FailedOp]
	staged, reached := s.run(ops[:a.FailedOp])
	r, shown := staged.row(op.Key).shows(a.Items[0], op.Kind == Add)
	_, passes := r.after(op)
	return s, reached && shown && !passes
}

func (s tagState) scan(op Op, a Answer) (tagState, bool) {
	page := slices.DeleteFunc(slices.Clone(s), func(r row) bool {
		return !r.found || !strings.HasPrefix(r.key, op.Key) || r.key <= op.After
	})
	if a.More != (len(page) > op.Limit) || len(a.Items) != min(len(page), op.Limit) {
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

// after returns the row that an operation leaves, unless it fails.
func (r row) after(op Op) (_ row, ok bool) {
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
	case Delete:
		r.value, r.found, r.unseen = "", false, false
	case Add:
		sum := number(r.value) + op.By
		r.value, r.found, r.unseen = strconv.FormatInt(sum, 10), true, true
		return r, sum >= 0 || !op.Guarded
	}
	return r, true
}

// shows reports whether an item is a picture of the row, and learns the row's
// version from it if that was not known.
func (r row) shows(item Item, withValue bool) (row, bool) {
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
