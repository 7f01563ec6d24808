package client

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
)

// The limits on one request.
const (
	MaxKeySize     = kv.MaxKeySize
	MaxValueSize   = kv.MaxValueSize
	MaxOps         = kv.MaxOps
	MaxRequestSize = kv.MaxCommandSize // Keys and values together.

	// MaxWriteSize bounds all that one request stores. Beside what it puts, that counts each value whose ttl it
	// changes, the values that it reads if it also writes, and, while a backup runs, the values that it replaces.
	MaxWriteSize = kv.MaxWriteSize
	MaxScanLimit = kv.MaxScanLimit
)

const defaultScanLimit = 100

// An Op is one step of a transaction. It sees the writes of the steps before
// it. A mistake in an Op is reported when it is used.
type Op struct {
	op    kv.Op
	table tableMark // Of a scan's cursor.
	err   error
}

// Separate returns an operation that begins another part of its transaction. It is for a program that joins the requests of
// several callers. A [Feed] has only a transaction's last write of each key, but it has that of every part.
func (o Op) Separate() Op {
	o.op.Separate = true
	return o
}

// Get reads a key.
func Get(key string, opts ...Option) Op { return newOp(kv.Op{Kind: kv.Get}, key, opts) }

// Check only tests a condition, such as [IfAbsent], on a key.
func Check(key string, condition Option) Op {
	if condition.kind != optionCondition {
		return Op{err: errors.New("a check needs a condition")}
	}
	return newOp(kv.Op{Kind: kv.Check}, key, []Option{condition})
}

// Watch reads a key's version for [IfUnchanged]. A missing key has one too.
func Watch(key string) Op { return newOp(kv.Op{Kind: kv.Watch}, key, nil) }

// Expire gives a key, if it is there, the expiry of [TTL] or [Until], or without them, none.
func Expire(key string, opts ...Option) Op { return newOp(kv.Op{Kind: kv.Expire}, key, opts) }

// Put sets a key. It takes a condition, [TTL], [Until] and [AllowEmpty].
func Put(key string, value []byte, opts ...Option) Op {
	if err := checkValue(value, opts); err != nil {
		return Op{err: err}
	}
	return newOp(kv.Op{Kind: kv.Put, Value: value}, key, opts)
}

func checkValue(value []byte, opts []Option) error {
	if len(value) == 0 && !slices.Contains(opts, AllowEmpty()) {
		return errors.New("the value is empty")
	}
	return nil
}

// Delete removes a key, if it is there. It takes a condition.
func Delete(key string, opts ...Option) Op { return newOp(kv.Op{Kind: kv.Delete}, key, opts) }

// Add adds to the decimal number in a key; a missing key counts as 0. It takes
// a condition, [Min], [Max], [Canonical], [TTL] and [Until].
func Add(key string, by int64, opts ...Option) Op {
	return newOp(kv.Op{Kind: kv.Add, By: by}, key, opts)
}

// Scan reads one page of the keys that start with prefix, which must hold a
// whole {tag} unless it is [AcrossTags]. It takes [After] and [Limit], and must be a request's only Op.
// After many expired or deleted keys its page is one Item that is not Found, to
// go on from; [Table.Scan] does that by itself.
func Scan(prefix string, opts ...Option) Op {
	return newOp(kv.Op{Kind: kv.Scan, Limit: defaultScanLimit}, prefix, opts)
}

func newOp(op kv.Op, key string, opts []Option) Op {
	op.Key = []byte(key)
	var table tableMark
	for _, opt := range opts {
		if err := opt.applyTo(&op, &table); err != nil {
			return Op{err: err}
		}
	}
	return Op{op: op, table: table}
}

// An Option adjusts an operation or a request. The zero Option does nothing.
type Option struct {
	kind   optionKind
	test   kv.Test
	number int64
	text   string
}

type optionKind uint8

const (
	optionCondition optionKind = iota + 1
	optionTTL
	optionMin
	optionMax
	optionAfter
	optionLimit
	optionUntil
	optionAllowEmpty
	optionCanonical
	optionCursor

	// The rest belong to a whole request.
	optionRequestID
	optionWaitRemote
	optionRemote
	optionCell
	optionBatch
	optionMinWatermark
)

// IfAbsent is the condition that the key does not exist.
func IfAbsent() Option { return Option{kind: optionCondition, test: kv.IfAbsent} }

// IfPresent is the condition that the key exists.
func IfPresent() Option { return Option{kind: optionCondition, test: kv.IfPresent} }

// IfVersion is the condition that the key exists and has a version.
func IfVersion(v Version) Option {
	return Option{kind: optionCondition, test: kv.IfVersion, number: int64(v)}
}

// IfValue is the condition that the key exists and has a value.
func IfValue(value []byte) Option {
	return Option{kind: optionCondition, test: kv.IfValue, text: string(value)}
}

// IfNoFeed holds if the table has no change feed, so that nobody can tell whether several writes were joined into one.
func IfNoFeed() Option { return Option{kind: optionCondition, test: kv.IfNoFeed} }

// IfBefore holds until a time has come at the key's home, whatever the key holds. So a key that is put [Until] then would be live.
func IfBefore(t time.Time) Option {
	return Option{kind: optionCondition, test: kv.IfBefore, number: int64(max(kv.TimestampOf(t), 1))}
}

// IfUnchanged is the condition that a key has not been written or deleted, nor has
// expired, since [Watch] found it so. For a missing key it can fail needlessly: after
// an election, or rarely, when another key of the range is deleted.
func IfUnchanged(watched Item) Option {
	if watched.Found {
		return IfVersion(watched.Version)
	}
	return Option{kind: optionCondition, test: kv.IfAbsentSince, number: int64(watched.Version)}
}

// TTL makes the key expire after d, which must be above zero. Without it, a put
// never expires and an add keeps the expiry that the key had.
func TTL(d time.Duration) Option { return Option{kind: optionTTL, number: int64(d)} }

// Until is [TTL] with a time, by the cell's clock, such as an [Item]'s Expires. The zero time does nothing.
// A time after June 2255 is invalid, so leave the option out for a key that never expires.
func Until(t time.Time) Option {
	if t.IsZero() {
		return Option{}
	}
	return Option{kind: optionUntil, number: int64(max(kv.TimestampOf(t), 1))}
}

// AllowEmpty lets a put store an empty value, which is otherwise taken for a mistake.
func AllowEmpty() Option { return Option{kind: optionAllowEmpty} }

// Canonical makes an add take text such as +7 or 007 for no number.
func Canonical() Option { return Option{kind: optionCanonical} }

// Min makes an add fail, like a condition, if the sum would be below n.
func Min(n int64) Option { return Option{kind: optionMin, number: n} }

// Max makes an add fail, like a condition, if the sum would be above n.
func Max(n int64) Option { return Option{kind: optionMax, number: n} }

// After makes a scan start with the first key that sorts after key.
func After(key string) Option { return Option{kind: optionAfter, text: key} }

// Limit sets the most keys in a page of a scan. The default is 100.
func Limit(n int) Option { return Option{kind: optionLimit, number: int64(n)} }

// RequestID names a write, so that repeating the call gets the first answer and
// changes nothing. Any string protects for at least 12 hours, after which a
// repeat may be applied again. One from [Client.NewRequestID] never is.
//
// An ID belongs to a whole request: give it to a method of [Table], not to an
// [Op]. With an empty ID, or none, the client makes one for the call.
func RequestID(id string) Option { return Option{kind: optionRequestID, text: id} }

// WaitRemote makes a write wait until the key's standby has it, so that it survives
// the loss of its cell. If there is no standby it is refused. If the standby does
// not confirm it in time, its outcome is unknown, though home reads may show it.
func WaitRemote() Option { return Option{kind: optionWaitRemote} }

// Remote sends a read to the key's standby. It sees every write that was
// acknowledged more than [Result.Lag] before it began, and perhaps no later one.
func Remote() Option { return Option{kind: optionRemote} }

// MaxLag is [Remote], but the read is refused if the lag is above d, or unknown.
func MaxLag(d time.Duration) Option { return Option{kind: optionRemote, number: int64(cmp.Or(d, 1))} }

// MinWatermark is [Remote], but the read is refused if the standby has yet to reach w,
// the [Result.Watermark] of an earlier read of the same key. One Client never goes backward
// by itself; this carries that over to another.
func MinWatermark(w Version) Option { return Option{kind: optionMinWatermark, number: int64(w)} }

// InCell sends a request to one cell and follows no redirect. It is refused unless
// that cell is the key's home, or with [Remote], its home or its standby. An
// empty name does nothing.
func InCell(name string) Option { return Option{kind: optionCell, text: name} }

// Batch marks a request as batch work. A busy cell serves it after all else, and
// refuses it first, but does not starve it.
func Batch() Option { return Option{kind: optionBatch} }

func (o Option) ofRequest() bool { return o.kind >= optionRequestID }

func (o Option) applyTo(op *kv.Op, table *tableMark) error {
	switch {
	case o.ofRequest():
		return errors.New("a request id, a cell, a class, and reading from or waiting for a standby belong to a whole request, not to one of its operations")
	case o.kind == optionCondition && op.If.Test != kv.Always:
		return errors.New("an operation takes one condition; add a check for another")
	case o.kind == optionTTL && o.number == 0:
		return errors.New("a ttl must be above zero; leave it out for no expiry")
	case (o.kind == optionAfter || o.kind == optionLimit || o.kind == optionCursor) && op.Kind != kv.Scan:
		return errors.New("only a scan takes a limit or a key to start after")
	case o.kind == optionAfter && op.Value != nil, o.kind == optionCursor && op.Value == nil && len(op.After) > 0:
		return errors.New("a scan across tags goes on from its cursor, and not from a key")
	}
	switch o.kind {
	case optionCondition:
		op.If = kv.Condition{Test: o.test, Version: kv.Version(o.number), Value: []byte(o.text)}
	case optionTTL:
		op.TTL = time.Duration(o.number)
	case optionUntil:
		op.Until = kv.Timestamp(o.number)
	case optionCanonical:
		op.Guard.Canonical = true
	case optionMin:
		op.Guard.HasMin, op.Guard.Min = true, o.number
	case optionMax:
		op.Guard.HasMax, op.Guard.Max = true, o.number
	case optionAfter:
		op.After = []byte(o.text)
	case optionCursor:
		return Cursor(o.text).applyTo(op, table)
	case optionLimit:
		op.Limit = int(o.number)
	}
	return nil
}

// requestOptions are the options of a whole request.
type requestOptions struct {
	id, cell                  string
	waitRemote, remote, batch bool
	maxLag                    time.Duration
	minWatermark              kv.Timestamp

	table tableMark // Of a scan's cursor.

	// ofInventory marks a step of the inventory protocol. It may write an inventory's table, and has no request ID.
	ofInventory bool
	finishes    bool // See kv.Command.Finishes.
}

// parse sets the options of a request. If the request is a single operation, op is that operation and takes its own
// options from the same list. For a transaction, op is nil.
func (r *requestOptions) parse(opts []Option, op *kv.Op) error {
	for i := range opts {
		switch opt := &opts[i]; opt.kind {
		case 0:
		case optionRequestID:
			r.id = opt.text
		case optionWaitRemote:
			r.waitRemote = true
		case optionRemote:
			r.remote = true
			r.maxLag = cmp.Or(time.Duration(opt.number), r.maxLag)
		case optionMinWatermark:
			r.remote = true
			r.minWatermark = kv.Timestamp(opt.number)
		case optionCell:
			r.cell = opt.text
		case optionBatch:
			r.batch = true
		default:
			if op == nil {
				return errors.New("a transaction takes no condition, ttl or limit; those belong to its operations")
			}
			if err := opt.applyTo(op, &r.table); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *requestOptions) kind() requestKind {
	switch {
	case r.remote:
		return remoteRead
	case r.finishes && r.waitRemote:
		return finishingWaitRemoteWrite
	case r.finishes:
		return finishingRequest
	case r.waitRemote:
		return waitRemoteWrite
	}
	return homeRequest
}
