// Package history records what clients send to a fleet and get back, and checks
// that record against the promises in docs/promises/README.md.
//
// It sees the fleet only as a client does, and has its own model of what each
// operation means, so that it shares no mistake with the nodes. All times in a
// record come from one monotonic clock, on the recording machine.
package history

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cellstone/cellstone/internal/model/keyspace"
)

// A Record is everything that was seen in one run.
type Record struct {
	Header
	Faults []Fault
	Calls  []Call // In the order in which they returned.

	Backups []Backup

	ClockShifts []ClockShift // In the order of time.

	// What operators asked of a fleet of many cells.
	Polls     []Poll
	Failovers []Failover
	Salvages  []Salvage
}

// A Header says which run a record is of.
type Header struct {
	Version int           `json:"version"`
	Run     string        `json:"run"` // Part of every key.
	Seed    uint64        `json:"seed"`
	Start   time.Time     `json:"start"`      // Every other time counts from here.
	Timeout time.Duration `json:"timeout_ns"` // Of one call.

	LagLimit time.Duration `json:"lag_limit_ns,omitempty"` // The table's.

	// SoleOperator says that every failover that was asked for is in the record.
	SoleOperator bool `json:"sole_operator,omitempty"`

	// Skew bounds how far the nodes' clocks differ, if that is known.
	Skew time.Duration `json:"skew_ns,omitempty"`
}

// A Fault is something that was done to the fleet, from the moment at which it
// began to be done until it began to be undone.
type Fault struct {
	Name  string        `json:"name"`
	Start time.Duration `json:"start_ns"`
	End   time.Duration `json:"end_ns"`

	// Stranded lists the callers that could reach no range's majority.
	Stranded []string `json:"stranded,omitempty"`
}

// A Call is one attempt at a request. No tag is used in two tables.
type Call struct {
	Request  int           `json:"request"` // The same in a write's retries.
	ID       string        `json:"id,omitempty"`
	Caller   string        `json:"caller"`
	Table    string        `json:"table"`
	Ops      []Op          `json:"ops"`
	Sent     time.Duration `json:"sent_ns"`
	Returned time.Duration `json:"returned_ns"`
	Final    bool          `json:"final,omitempty"` // Sent after the last write had ended.
	Size     SizeClass     `json:"size,omitempty"`

	// Hasty says that the call was given at most hastyTimeout, on purpose. Its lack of an answer shows no fault.
	Hasty bool `json:"hasty,omitempty"`

	// MessageSize is the length to which a JSON message is padded with spaces. Zero for no padding.
	MessageSize int `json:"message_size,omitempty"`

	Manner
	Answer

	// The checker sets these, to bound how far the nodes' time was ahead of the recorder's: see Record.wallOffsets.
	leastOffset, greatestOffset time.Duration
}

// An Outcome says how a call ended.
type Outcome string

// OK and Failed are answers. Refused and Unknown are the lack of one.
const (
	OK      Outcome = "ok"
	Failed  Outcome = "failed"  // A condition did not hold.
	Refused Outcome = "refused" // This call never takes effect.
	Unknown Outcome = "unknown" // It may take effect, once, at any later time.
	Invalid Outcome = "invalid"
)

// An Answer is what a call returned.
type Answer struct {
	Outcome  Outcome `json:"outcome"`
	Code     string  `json:"code,omitempty"`
	Items    []Item  `json:"items,omitempty"`
	FailedOp int     `json:"failed_op,omitempty"`
	More     bool    `json:"more,omitempty"`
	Cell     string  `json:"cell,omitempty"`
	Epoch    uint64  `json:"epoch,omitempty"`

	// Via is the protocol that carried the answer. A Redis answer has no cell, no epoch and no versions.
	Via Protocol `json:"via,omitempty"`

	Standby   bool          `json:"standby,omitempty"` // The cell answered as one.
	Lag       time.Duration `json:"lag_ns,omitempty"`  // As client.Result defines it.
	Watermark int64         `json:"watermark,omitempty"`
}

// A Protocol is one of those that a node's listeners speak.
type Protocol string

// The protocols that a recording uses.
const (
	Native Protocol = "" // That of the Go client.
	JSON   Protocol = "json"
	Redis  Protocol = "redis"
)

// A Manner is what a call asks of the cells.
type Manner struct {
	Remote     bool          `json:"remote,omitempty"`
	MaxLag     time.Duration `json:"max_lag_ns,omitempty"`
	WaitRemote bool          `json:"wait_remote,omitempty"`
	InCell     string        `json:"in_cell,omitempty"`
}

func (a Answer) settled() bool { return a.Outcome == OK || a.Outcome == Failed }

func (a Answer) same(b Answer) bool {
	if a.Via == Redis || b.Via == Redis {
		// Only a guarded decrement can be repeated through Redis, and its answer is an outcome and a number.
		sameNumber := func(x, y Item) bool { return number(x.Value) == number(y.Value) }
		return a.Outcome == b.Outcome && slices.EqualFunc(a.Items, b.Items, sameNumber)
	}
	return a.Outcome == b.Outcome && a.FailedOp == b.FailedOp && a.More == b.More && slices.Equal(a.Items, b.Items)
}

// An Item is what one operation found or left, as client.Item defines it.
type Item struct {
	Found   bool   `json:"found,omitempty"`
	Key     string `json:"key,omitempty"`
	Value   string `json:"value,omitempty"`
	Version int64  `json:"version,omitempty"`
}

// noVersion is the Version of an item from the Redis listener, which shows no versions.
const noVersion = -1

// A Kind says what an operation does.
type Kind string

// The kinds are those of the public client.
const (
	Get    Kind = "get"
	Test   Kind = "check"
	Put    Kind = "put"
	Delete Kind = "delete"
	Add    Kind = "add"
	Scan   Kind = "scan"
	Expire Kind = "expire"
)

// An Op is one step of a request. It has at most one condition.
type Op struct {
	Kind  Kind   `json:"kind"`
	Key   string `json:"key"`             // For a scan, the prefix.
	Value string `json:"value,omitempty"` // A large value is in its short form: see largeValue.

	// TTL is for a put, an add or an expire. If it is zero, an add keeps the key's expiry, and the others remove it.
	TTL time.Duration `json:"ttl_ns,omitempty"`

	By      int64 `json:"by,omitempty"`
	Guarded bool  `json:"guarded,omitempty"` // The sum may not be below zero.

	After string `json:"after,omitempty"`
	Limit int    `json:"limit,omitempty"`

	IfAbsent  bool   `json:"if_absent,omitempty"`
	IfPresent bool   `json:"if_present,omitempty"`
	IfVersion int64  `json:"if_version,omitempty"`
	IfValue   string `json:"if_value,omitempty"`
}

func (op Op) writes() bool {
	return op.Kind == Put || op.Kind == Delete || op.Kind == Add || op.Kind == Expire
}

// Writes reports whether the call can change a key.
func (c *Call) Writes() bool { return slices.ContainsFunc(c.Ops, Op.writes) }

func (c *Call) tag() string { return string(keyspace.Tag([]byte(c.Ops[0].Key))) }

// String describes a call well enough to find it in the record.
func (c *Call) String() string {
	var ops []string
	for _, op := range c.Ops {
		text := strings.TrimSpace(fmt.Sprint(op.Kind, " ", op.Key, " ", op.Value))
		if op.TTL != 0 {
			text += fmt.Sprint(" for ", op.TTL)
		}
		ops = append(ops, text)
	}
	return fmt.Sprintf("request %d (%.300s) from %s at %.3f-%.3f s: %s %s%.200s", c.Request, strings.Join(ops, ", "),
		c.Caller, c.Sent.Seconds(), c.Returned.Seconds(), c.Outcome, c.Code, fmt.Sprint(c.Items))
}

// sightings yields each key of which an answer shows the state, with that
// state. The value is left out where the answer leaves it out.
func (c *Call) sightings(yield func(Item) bool) {
	for i, item := range c.Items {
		op := c.Ops[min(i+c.FailedOp, len(c.Ops)-1)]
		if op.Kind != Scan && op.Kind != readBackup {
			item.Key = op.Key
		}
		if c.Outcome == OK && op.Kind == Put {
			item.Value = op.Value
		}
		if deleted := c.Outcome == OK && op.Kind == Delete; !deleted && !yield(item) {
			return
		}
	}
}
