// Package fence fences off the writes of a task whose lease has been superseded.
//
// A frozen machine can kill nothing, so its tasks may wake after their
// successors have started. A task therefore reaches the store with a token that
// names its lease, and a range's leader runs its write only while that node has
// a permit: the word of the lease's scheduler that the task will not be granted
// again for so long. A new grant waits until every permit has run out. From then
// on every range of every cell refuses the old lease, though none was told.
//
// A node serves a task's reads only while it has a permit too, so a task's token is of no use once its lease has ended.
//
// A Keeper asks for a node's permits, and a Ledger holds a scheduler to its word.
package fence

import (
	"sync/atomic"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
)

const (
	// Term is the longest permit, counted from when the node asked. It must outlast
	// a scheduler's election, and it delays the successor of a task that wrote.
	Term = 4 * time.Second

	// Wait is Term as its scheduler counts it. It assumes that no machine's
	// monotonic clock runs over 10% faster than another's.
	Wait = Term + Term/10
)

// Method is served by each cell's scheduler. It takes a list of Holders, and
// returns an Answer for each, once the scheduler has confirmed that it still leads.
const Method = "permit"

// An Answer is a scheduler's word on one lease. The zero Answer promises nothing.
type Answer struct {
	Left       time.Duration `json:"left_ns,omitempty"`
	Superseded bool          `json:"superseded,omitempty"` // The lease has ended for good.
}

// A Permit is one node's right to run the writes of one lease. Its Keeper extends
// it for as long as it is used.
type Permit struct {
	holder Holder

	// Times are on the Keeper's lease clock: see actor.Task.LeaseNow.
	until, used atomic.Int64
	superseded  atomic.Bool

	// Only the Keeper's goroutine touches these.
	askAt   time.Duration
	doubted bool // The last question brought nothing.
}

// Check returns kv.OK if a write may run now, and otherwise why not. Any goroutine
// may call it. The time must be read after all that the write will come behind
// has arrived: an earlier reading could let it in behind its successor's.
func (p *Permit) Check(now time.Duration) kv.Code {
	p.used.Store(int64(now))
	switch {
	case p.superseded.Load():
		return kv.Superseded
	case int64(now) >= p.until.Load():
		return kv.NoPermit
	}
	return kv.OK
}

// learn takes in the answer to a question that left at askedAt. Counting from
// then allows for any delay on the way.
func (p *Permit) learn(answer Answer, askedAt time.Duration) {
	p.askAt, p.doubted = askedAt+renewEvery, answer == Answer{}
	switch {
	case answer.Superseded:
		p.superseded.Store(true)
	case answer.Left > 0:
		p.until.Store(max(p.until.Load(), int64(askedAt+min(answer.Left, Term))))
	default:
		p.askAt = askedAt
	}
}
