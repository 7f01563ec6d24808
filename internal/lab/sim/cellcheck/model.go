package cellcheck

import (
	"bytes"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// A Family is a few keys with one prefix, which holds a tag and ends in a
// slash. Each family is checked by itself.
type Family struct {
	Table  keyspace.TableID
	Prefix string
}

// A Member is one key of a family. A command uses each at most once.
type Member byte

const (
	First    Member = 'a' + iota // Any value.
	Second                       // Likewise.
	Counter                      // Only numbers.
	Fleeting                     // The only one that may have a ttl. No condition tests that it is absent.
)

// Key returns a member's key.
func (f Family) Key(m Member) []byte { return append([]byte(f.Prefix), byte(m)) }

func familyOf(c *kv.Command) Family {
	key := c.Ops[0].Key
	return Family{c.Table, string(key[:bytes.LastIndexByte(key, '/')+1])}
}

// A state is a family on a single machine that never fails. It shares no code
// with package eval.
type state [Fleeting - First + 1]row

type row struct {
	present bool
	value   string
	version kv.Version // If not known, the last that was.
	known   bool

	// A row with a ttl expires between these two times. A row without one never does, whatever the clocks say.
	hasTTL           bool
	earliest, latest time.Duration
}

func (s *state) row(key []byte) *row { return &s[Member(key[len(key)-1])-First] }

// step reports whether an entry could have got its answer in this state. The
// fleeting key may be found expired from its earliest time on, must be from its latest, and then stays so.
func (s state) step(e *entry, anyTime bool, clockError time.Duration) (bool, state) {
	fleeting := &s[Fleeting-First]
	if fleeting.hasTTL && !anyTime && e.arrived-clockError > fleeting.latest {
		fleeting.remove()
	}
	if ok, next := s.run(e); ok {
		return true, next
	}
	if !fleeting.hasTTL || !anyTime && e.answered < fleeting.earliest-clockError {
		return false, s
	}
	fleeting.remove()
	return s.run(e)
}

func (s state) run(e *entry) (bool, state) {
	ops, result := e.command.Ops, e.result
	if ops[0].Kind == kv.Scan {
		ok := s.lists(&ops[0], result)
		return ok, s
	}
	if i := slices.IndexFunc(ops, func(op kv.Op) bool { return !s.row(op.Key).allows(&op) }); i >= 0 {
		ok := result == nil || result.Code == kv.ConditionFailed && result.FailedOp == i &&
			len(result.Items) == 1 && s.row(ops[i].Key).shows(&result.Items[0], true)
		return ok, s
	}
	if result != nil && (result.Code != kv.OK || len(result.Items) != len(ops)) {
		return false, s
	}
	for i := range ops {
		r := s.row(ops[i].Key)
		if ops[i].Kind == kv.Expire && result != nil && !r.shows(&result.Items[i], false) {
			return false, s // An Expire shows the row as it found it.
		}
		found := r.apply(&ops[i], e)
		if result != nil && !r.explains(&ops[i], found, &result.Items[i]) {
			return false, s
		}
	}
	return true, s
}

func (s *state) lists(op *kv.Op, result *kv.Result) bool {
	items, more := result.Items, false
	for i := range s {
		key := append(slices.Clip(op.Key), byte(First)+byte(i))
		switch {
		case !s[i].present || bytes.Compare(key, op.After) <= 0:
		case len(result.Items)-len(items) == op.Limit:
			more = true
		case len(items) == 0 || !bytes.Equal(items[0].Key, key) || !s[i].shows(&items[0], true):
			return false
		default:
			items = items[1:]
		}
	}
	return result.Code == kv.OK && len(items) == 0 && result.More == more
}

func (r *row) number() int64 {
	n, _ := strconv.ParseInt(r.value, 10, 64) // A missing key counts as zero.
	return n
}

func (r *row) allows(op *kv.Op) bool {
	if sum := r.number() + op.By; op.Guard.HasMin && sum < op.Guard.Min || op.Guard.HasMax && sum > op.Guard.Max {
		return false
	}
	switch op.If.Test {
	case kv.IfAbsent:
		return !r.present
	case kv.IfPresent:
		return r.present
	case kv.IfVersion:
		return r.present && r.known && r.version == op.If.Version // Nobody has seen one that is not known.
	case kv.IfValue:
		return r.present && r.value == string(op.If.Value)
	}
	return true
}

func (r *row) remove() { *r = row{version: r.version} }

func (r *row) apply(op *kv.Op, e *entry) (found bool) {
	found = r.present
	switch op.Kind {
	case kv.Put:
		*r = row{present: true, value: string(op.Value), version: r.version}
		r.setTTL(op.TTL, e)
	case kv.Expire:
		r.changeTTL(op.TTL, e)
	case kv.Add:
		*r = row{present: true, value: strconv.FormatInt(r.number()+op.By, 10), version: r.version}
	case kv.Delete:
		r.remove()
	}
	return found
}

// setTTL gives the row a ttl that began at some moment while e ran, or none if ttl is zero.
func (r *row) setTTL(ttl time.Duration, e *entry) {
	const slack = time.Millisecond // A range's time is rounded to microseconds by each of its leaders.
	r.hasTTL = ttl != 0
	r.earliest, r.latest = 0, 0
	if !r.hasTTL {
		return
	}
	r.earliest = e.arrived + ttl - slack
	r.latest = e.answered + ttl + slack
	if e.result == nil {
		r.latest = math.MaxInt64
	}
}

// changeTTL is what an Expire does. It makes a new version, unless it leaves the time of expiry as it was.
func (r *row) changeTTL(ttl time.Duration, e *entry) {
	if !r.present || !r.hasTTL && ttl == 0 {
		return
	}
	if r.known && r.hasTTL && ttl != 0 {
		r.version-- // The new ttl may happen to end in the same microsecond, so the old version is allowed too.
	}
	r.known = false
	r.setTTL(ttl, e)
}

// explains reports whether an operation that has left r could have given item.
func (r *row) explains(op *kv.Op, found bool, item *kv.Item) bool {
	if op.Kind == kv.Delete || op.Kind == kv.Expire {
		return item.Found == found
	}
	return r.shows(item, op.Kind == kv.Get || op.Kind == kv.Add)
}

// shows reports whether item is r. The first to show a write's version fixes
// it, and it must be above the one before.
func (r *row) shows(item *kv.Item, withValue bool) bool {
	if !r.present || !item.Found {
		return r.present == item.Found
	}
	if r.hasTTL != (item.Expires != 0) {
		return false
	}
	if !r.known && item.Version > r.version {
		r.version, r.known = item.Version, true
	}
	return r.known && item.Version == r.version && (!withValue || string(item.Value) == r.value)
}
