package checkout

import (
	"context"
	"fmt"
	"time"
)

// A Target is a store under test. Its methods are called from many goroutines.
type Target interface {
	// Client returns the nth way into the store. Each of a run's goroutines
	// asks for a number of its own; a target may give several the same client.
	Client(n int) Client

	// RangeOf names the range that holds a key now. It must be cheap.
	RangeOf(key []byte) uint64

	// Usage asks every server process what it has consumed, and leaves out
	// those that have not answered when ctx ends.
	Usage(ctx context.Context) []Usage
}

// A Sharing target gives many numbers the same Client. A closed loop wants
// clients that share nothing, and asks it for these.
type Sharing interface {
	SeparateClient(n int) Client
}

// A Redrawing target has ranges that can cease to exist, and later be back under
// the same name.
type Redrawing interface {
	HasRange(id uint64) bool
}

// A Client sends requests to a Target.
type Client interface {
	// Send starts a request without waiting for it. The client calls r.Done
	// once, from any goroutine, within a timeout of its own, and does not
	// touch r afterwards.
	Send(ctx context.Context, r *Request)

	// NewID returns a request ID that was never used.
	NewID() string
}

// Usage is the CPU time of one server process since it started.
type Usage struct {
	Node       string
	PID        int
	CPUSeconds float64

	// StolenSeconds is how long the host of its virtual machine has withheld an average one of its processors.
	StolenSeconds float64
}

// An Op is one of the three things that checkout asks of a store.
type Op uint8

// Counters are decimal text, so that Insert can make one and Read can show it.
const (
	Read   Op = iota + 1 // Read Key, linearizably.
	Insert               // Set Key to Value, if it is absent.
	Add                  // Add By to the counter in Key, unless that leaves it below zero.
)

// A Request is one attempt at an operation.
type Request struct {
	Op    Op
	Key   []byte
	Value []byte
	By    int64

	// ID is the same in every attempt at one write, and all that are answered
	// must get the first answer. Reads and the loading of stock have none.
	ID string

	Remote     bool // Read from the standby. Only after an answer has shown a Lag.
	WaitRemote bool // Answer an Insert only once the standby has it.

	Done func(Answer)
}

// An Outcome says how an attempt ended.
type Outcome uint8

// Only OK and Unknown can have changed anything.
const (
	OK       Outcome = iota + 1
	Declined         // Read found no key, Insert found one, or Add would go below zero.
	Refused          // This attempt never takes effect.
	Unknown          // This attempt may take effect, once.
	Invalid          // The store rejected the request itself, which a right store never does here.
)

func (o Outcome) String() string {
	return [...]string{"none", "ok", "declined", "refused", "unknown", "invalid"}[o]
}

// An Answer ends a Request.
type Answer struct {
	Outcome Outcome

	// Value is what Read found, the sum that Add left, or the counter that
	// made Add decline. It need only last until Done returns.
	Value []byte

	Version int64  // Of an applied write; zero if the store has no versions.
	Err     error  // The reason for Refused, Unknown or Invalid.
	Code    string // The store's short name for Err, such as "overloaded", if it has one.
	By      string // Who refused, if the store's client can tell.

	// Lag bounds how far the key's standby is behind. It is zero if there is none.
	Lag time.Duration
}

// LagUnknown is the Lag of a standby that cannot tell. It is as long as a
// Histogram goes, so that no percentile understates.
const LagUnknown = time.Hour

// settled reports whether the store ran the request.
func (a *Answer) settled() bool { return a.Outcome == OK || a.Outcome == Declined }

// keep copies another answer into a's own memory.
func (a *Answer) keep(other Answer) {
	other.Value = append(a.Value[:0], other.Value...)
	*a = other
}

func (a *Answer) String() string {
	if a.Outcome == OK {
		return fmt.Sprintf("ok with %q at version %d", a.Value, a.Version)
	}
	return fmt.Sprintf("not ok with %q", a.Value)
}
