// Package kv is the vocabulary of the store: the commands that clients send,
// the results that they get, and the encodings of both.
//
// Every request is a Command: a list of operations on one tag that takes
// effect whole or not at all. A plain get or put is a list of one.
package kv

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/keyspace"
)

// Limits on one command. They bound what a single request can cost a node.
const (
	MaxKeySize     = 1 << 10
	MaxValueSize   = 1 << 20
	MaxOps         = 128
	MaxCommandSize = 2 << 20 // Keys and values together; a result has the same limit.
	MaxScanLimit   = 1000
	MaxTTL         = 100 * 365 * 24 * time.Hour

	// MaxInventoryOps takes the place of MaxOps in a command that is OfInventory. One step may replace every line of a cart.
	MaxInventoryOps = 4 * MaxOps

	// MaxStoredKeySize allows for what a node adds to the key of a shared table. See package sharedtable.
	MaxStoredKeySize = MaxKeySize + 80

	// MaxWriteSize bounds all that one command stores: the rows that it writes, the old rows that a running backup
	// still needs, and the answer in its dedup record. Only the range's leader can tell that size, because an Expire
	// writes the whole value again and a Delete may have to keep it. The limit lets the largest request replace rows
	// of the same size during a backup, and the last 64 KiB are for the overhead of MaxOps operations.
	MaxWriteSize = 2*MaxCommandSize + 64<<10
)

// A Timestamp is a reading of a hybrid clock, in microseconds since 1970. It
// stays below 2^53, so JSON carries it exactly.
type Timestamp int64

// TimeTolerance is the most by which a time may be in doubt, and keys still expire by it.
const TimeTolerance = 2 * time.Second

// MaxTimestamp is the latest that a request may have seen.
const MaxTimestamp = 1 << 52

const maxExpiry = 1<<53 - 1

// TimestampOf converts a wall time. One that is beyond the range of a Timestamp becomes the nearest end of that range.
func TimestampOf(t time.Time) Timestamp {
	const mostSeconds = math.MaxInt64 / 1_000_000
	switch seconds := t.Unix(); {
	case seconds >= mostSeconds:
		return math.MaxInt64
	case seconds < -mostSeconds:
		return math.MinInt64
	}
	return Timestamp(t.UnixMicro())
}

// Add returns t moved by d.
func (t Timestamp) Add(d time.Duration) Timestamp { return t + Timestamp(d.Microseconds()) }

// Sub returns the time from earlier to t.
func (t Timestamp) Sub(earlier Timestamp) time.Duration {
	return time.Duration(t-earlier) * time.Microsecond
}

// A Version is the timestamp of the write that made a value. A key's versions
// only rise, even across a delete.
type Version = Timestamp

// A Test is a question about a key's present state.
type Test uint8

// The values are part of the wire format.
const (
	Always Test = iota
	IfAbsent
	IfPresent
	IfVersion
	IfValue
	IfAbsentSince // It has been missing ever since a Watch gave Version. It may fail though that is so.
	IfLossEpoch   // It holds the decimal number of its span's loss epoch; a missing key is 0. See fleet.Span.LossEpoch.
	IfOnlyCopy    // Its range is copied to no other cell, so every future standby will begin with this write.
	IfBelow       // It holds a decimal number that is less than Version; a missing key is 0.
	IfNoFeed      // Its table records no changes.
	IfConfirmed   // It is missing, or no failover to a standby can drop its value.
	IfReached     // Whatever it holds, the cell's time is known to have reached Version. A clock that may be ahead does not count.
	IfBefore      // Whatever it holds, a key that expires at Version would be live. A failure gives only the time, as its item's Version.

	// IfSurelyBefore is IfBefore by the latest time that may prove to be true. A failure gives the time that the cell goes by meanwhile.
	IfSurelyBefore
)

// A Condition must hold for the whole command to take effect.
type Condition struct {
	Test    Test
	Version Version // For IfVersion, IfAbsentSince, IfBelow, IfReached, IfBefore and IfSurelyBefore.
	Value   []byte  // For IfValue.
}

// A Guard bounds the sum that an Add may leave. It fails like a condition.
type Guard struct {
	HasMin, HasMax bool
	Min, Max       int64
	Canonical      bool // Text such as +7 or 007 is not a number.
}

// Allows reports whether n is within the guard.
func (g Guard) Allows(n int64) bool {
	return (!g.HasMin || n >= g.Min) && (!g.HasMax || n <= g.Max)
}

// An Op is one step of a command. It sees the writes of the steps before it.
type Op struct {
	Kind OpKind
	Feed bool // Scan: read the change feed, from the place in After. See package changefeed.

	// Separate begins another part of the command. The change feed has each part's writes, as if it were a command of its own.
	Separate bool

	Key   []byte
	If    Condition
	Value []byte        // Put. For a Scan, see Segment.
	TTL   time.Duration // Put, Add and Expire. Zero is no change for Add, and otherwise forever.
	Until Timestamp     // In place of TTL.
	By    int64         // Add.
	Guard Guard         // Add.
	After []byte        // Scan.
	Limit int           // Scan.
}

// Writes reports whether the operation can change its key.
func (op *Op) Writes() bool { return op.Kind.Properties().Writes }

// A Command is one request.
type Command struct {
	Table keyspace.TableID
	ID    RequestID // Zero if a retry may be applied again. Reads need none.
	Ops   []Op

	// Seen is the highest Result.Clock that the sender has had from this cell. A
	// write is stamped later, so no standby shows it without those before it.
	// It is ignored unless SeenSignature is that result's ClockSignature.
	//
	// With Vouched, it is the cell time up to which the standby is known to have every write.
	Seen          Timestamp
	SeenSignature ClockSignature

	WaitRemote bool          // Answer a write only once the standby has it.
	Remote     bool          // Read from a standby's copy.
	MaxLag     time.Duration // With Remote: refuse if it may be staler. Zero for any.
	Vouched    bool          // With Remote, and only between nodes: the stream has said that the copy may be read.

	Timeout time.Duration // How much longer the sender will wait; after that it is not begun. Zero for no limit.
	Batch   bool          // It is batch work, which gives way to all else.

	// OfInventory marks a step of the inventory protocol. A node refuses a client's other writes to an inventory's tables.
	OfInventory bool

	// Finishes marks a step that places or cancels a cart which has been begun. Under load it goes ahead of its range's new work.
	Finishes bool

	// Lagging is not sent. A range's leader sets it for a write that found its span beyond the table's lag limit.
	Lagging bool

	// SharedTable is not sent. A node sets it to the table's name if Table is a group of shared tables.
	SharedTable string
	PurgesKnown uint32 // With SharedTable: how many of its group's the node knows of. See sharedtable.Purge.

	SharedIncarnation uint32 // With SharedTable. See sharedtable.StoredName.

	SharedFill, GroupFill Fill // With SharedTable: its own and its group's, as the node knows them.
}

// Internal returns a Control or Call command, which names a position outright.
func Internal(kind OpKind, table keyspace.TableID, p keyspace.Position, body []byte) Command {
	return Command{Table: table, Ops: []Op{{Kind: kind, Key: codec.AppendWord(nil, p), Value: body}}}
}

// IsInternal reports whether Internal made the command. Only Cellstone's own
// connections may carry one, and Validate rejects it.
func (c *Command) IsInternal() bool {
	return len(c.Ops) == 1 && c.Ops[0].Kind.Properties().Internal && len(c.Ops[0].Key) == 8
}

// Position returns where a valid command runs.
func (c *Command) Position() keyspace.Position {
	if c.IsInternal() {
		return keyspace.Position(codec.NewReader(c.Ops[0].Key).Word())
	}
	if op := &c.Ops[0]; op.Kind == Scan && len(op.Value) > 0 {
		segment, _ := ParseSegment(op.Value)
		return segment.First
	}
	return keyspace.PositionOf(c.Ops[0].Key)
}

// Writes reports whether any operation can change a key.
func (c *Command) Writes() bool {
	for i := range c.Ops {
		if c.Ops[i].Writes() {
			return true
		}
	}
	return false
}

// Size returns the bytes of keys and values that the command carries.
func (c *Command) Size() (n int) {
	for i := range c.Ops {
		op := &c.Ops[i]
		n += len(op.Key) + len(op.Value) + len(op.If.Value) + len(op.After)
	}
	return n
}

// Validate finds whatever is wrong with a command that can be seen without
// reading a key. The error is fit to show a user.
func (c *Command) Validate() error { return c.validate(MaxKeySize) }

// ValidateStored is Validate for a command from a node, which may have the stored keys of a shared table.
func (c *Command) ValidateStored() error { return c.validate(MaxStoredKeySize) }

func (c *Command) maxOps() int {
	if c.OfInventory {
		return MaxInventoryOps
	}
	return MaxOps
}

func (c *Command) validate(maxKeySize int) error {
	if len(c.Ops) == 0 || len(c.Ops) > c.maxOps() {
		return fmt.Errorf("a request takes 1 to %d operations, not %d", c.maxOps(), len(c.Ops))
	}
	for i := range c.Ops {
		op := &c.Ops[i]
		if err := op.validate(maxKeySize); err != nil {
			return err
		}
		if op.Kind == Scan && len(c.Ops) > 1 {
			return errors.New("a scan cannot be part of a transaction")
		}
		if first := c.Ops[0].Key; i > 0 && !bytes.Equal(keyspace.Tag(first), keyspace.Tag(op.Key)) {
			return fmt.Errorf("a transaction stays within one {tag}, but %q and %q have different tags", first, op.Key)
		}
	}
	if c.Remote && c.Writes() {
		return errors.New("a standby takes no writes")
	}
	if c.Remote && c.Ops[0].Feed {
		return errors.New("only a home serves the change feed")
	}
	if c.MaxLag < 0 || c.Seen > MaxTimestamp {
		return errors.New("the lag limit or the clock is out of range")
	}
	if size := c.Size(); size > MaxCommandSize+len(c.Ops)*(maxKeySize-MaxKeySize) {
		return fmt.Errorf("the request holds %d bytes; the limit is %d", size, MaxCommandSize)
	}
	return nil
}

func (op *Op) validate(maxKeySize int) error {
	switch {
	case !op.Kind.isForUsers() || op.If.Test > IfSurelyBefore:
		return errors.New("unknown operation or condition")
	case len(op.Key) == 0 && op.Kind != Scan:
		return errors.New("the key is empty")
	case max(len(op.Key), len(op.After)) > maxKeySize:
		return fmt.Errorf("the key has %d bytes; the limit is %d", max(len(op.Key), len(op.After)), maxKeySize)
	case op.Feed && op.Kind != Scan:
		return errors.New("only a scan reads the change feed")
	case len(op.Value) > MaxValueSize:
		return fmt.Errorf("the value has %d bytes; the limit is %d", len(op.Value), MaxValueSize)
	case op.TTL < 0 || op.TTL > MaxTTL:
		return fmt.Errorf("a ttl is between 0 and 100 years, not %v", op.TTL)
	case op.Until < 0 || op.Until > maxExpiry || op.Until != 0 && op.TTL != 0:
		return errors.New("a time of expiry is between 1970 and 2255, and takes the place of a ttl")
	case (op.TTL != 0 || op.Until != 0) && !op.Kind.Properties().TakesTTL:
		return errors.New("only put, add and expire take a ttl")
	case op.Guard != Guard{} && op.Kind != Add:
		return errors.New("only add takes a min or a max")
	case op.Guard.HasMin && op.Guard.HasMax && op.Guard.Min > op.Guard.Max:
		return fmt.Errorf("min %d is above max %d", op.Guard.Min, op.Guard.Max)
	case op.Kind == Scan:
		return op.validateScan()
	}
	return nil
}
