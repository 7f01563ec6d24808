package inventory

import (
	"sync"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
)

// A hold that is taken while its cell's time is in doubt is dated by the earlier time, and so falls due too soon if the cell then
// leaps to a later one. Its due row therefore has its length. It is expired only by a caller that has seen no leap for that long.
// Any other renews it for the rest. See journal/6820-doubt-is-shared-and-holds-outlast-it.md.

// A term is the time of a hold. The caller's clock dates it, unless the shard finds that date too early.
type term struct {
	from    kv.Timestamp
	length  time.Duration
	doubted bool // The shard's time may prove to be later.
}

// staleAt is when the term has lost more than wrong clocks may take from a ttl. A tighter bound would fail calls that are only slow.
func (t *term) staleAt() kv.Timestamp { return t.from.Add(kv.TimeTolerance + t.length/10) }

// isRecent fails if the term is stale, or if it may be and is not yet doubted.
func (t *term) isRecent(s Shard) kv.Op {
	test := kv.IfSurelyBefore
	if t.doubted {
		test = kv.IfBefore
	}
	return kv.Op{Kind: kv.Check, Key: s.key(rowHorizon), If: kv.Condition{Test: test, Version: t.staleAt()}}
}

// correct takes the time that came with a failure of isRecent.
func (t *term) correct(date kv.Timestamp) {
	t.doubted = t.doubted || date < t.staleAt()
	t.from = max(t.from, date)
}

// dueValue is the value of the hold's due row.
func (t *term) dueValue() []byte {
	if !t.doubted {
		return nil
	}
	return decimal(int64(t.length))
}

// doubtedLengthIn decodes that. It returns zero for a hold whose date was sure.
func doubtedLengthIn(due kv.Item) (time.Duration, error) {
	if len(due.Value) == 0 {
		return 0, nil
	}
	length, err := numberIn(due)
	return time.Duration(length), err
}

// minLeap is well above the ordinary corrections of a clock.
const minLeap = 500 * time.Millisecond

// leaps watches for a wall clock's steps forward. What came before its first reading counts as one.
type leaps struct {
	mu     sync.Mutex
	last   time.Duration // By the monotonic clock.
	origin kv.Timestamp  // The least since then of the wall clock less the monotonic one. It is zero before the first reading.
}

// timeSince takes a reading of both clocks, and returns the time since the last leap.
func (l *leaps) timeSince(wall kv.Timestamp, mono time.Duration) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	origin := wall.Add(-mono)
	if l.origin == 0 || origin.Sub(l.origin) > minLeap {
		l.last, l.origin = mono, origin
	}
	l.origin = min(l.origin, origin)
	return max(0, mono-l.last)
}
