package kv

import (
	"math"
	"time"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/keyspace"
)

// Each record starts with a varint of flags that says which fields follow. A
// new field takes a new flag, and a decoder rejects flags that it does not
// know. Decoded byte slices alias the input.

const (
	commandHasID = 1 << iota
	commandHasSeen
	commandWaitRemote
	commandRemote
	commandVouched
	commandHasTimeout
	commandBatch
	commandOfInventory
	commandFinishes
	commandFlags = 1<<iota - 1
)

// AppendCommand appends the encoding of c.
func AppendCommand(b []byte, c *Command) []byte { return AppendOps(AppendCommandHead(b, c), c.Ops) }

// AppendCommandHead appends the part of a command that comes before AppendOps.
func AppendCommandHead(b []byte, c *Command) []byte {
	b = codec.AppendUint(b, codec.Flag(!c.ID.IsZero(), commandHasID)|codec.Flag(c.Seen != 0, commandHasSeen)|
		codec.Flag(c.WaitRemote, commandWaitRemote)|codec.Flag(c.Remote, commandRemote)|codec.Flag(c.Vouched, commandVouched)|
		codec.Flag(c.Timeout != 0, commandHasTimeout)|codec.Flag(c.Batch, commandBatch)|codec.Flag(c.OfInventory, commandOfInventory)|
		codec.Flag(c.Finishes, commandFinishes))
	b = codec.AppendUint(b, c.Table)
	if !c.ID.IsZero() {
		b = AppendRequestID(b, c.ID)
	}
	if c.Seen != 0 {
		b = codec.AppendInt(b, c.Seen)
		b = codec.AppendWord(b, c.SeenSignature)
	}
	if c.Remote {
		b = codec.AppendInt(b, c.MaxLag)
	}
	if c.Timeout != 0 {
		b = codec.AppendInt(b, c.Timeout)
	}
	return b
}

// ReadCommand decodes a command. It may still fail Validate.
func ReadCommand(r *codec.Reader) Command { return ReadCommandInto(r, nil) }

// ReadCommandInto is ReadCommand, but puts the operations at the start of spare if they fit.
func ReadCommandInto(r *codec.Reader, spare []Op) Command {
	flags := r.UintUpTo(commandFlags)
	c := Command{
		Table:      keyspace.TableID(r.UintUpTo(math.MaxUint32)),
		WaitRemote: flags&commandWaitRemote != 0, Remote: flags&commandRemote != 0, Vouched: flags&commandVouched != 0,
		Batch: flags&commandBatch != 0, OfInventory: flags&commandOfInventory != 0, Finishes: flags&commandFinishes != 0,
	}
	if flags&commandHasID != 0 {
		c.ID = ReadRequestID(r)
	}
	if flags&commandHasSeen != 0 {
		c.Seen = Timestamp(r.Int())
		c.SeenSignature = ClockSignature(r.Word())
	}
	if c.Remote {
		c.MaxLag = time.Duration(r.Int())
	}
	if flags&commandHasTimeout != 0 {
		c.Timeout = time.Duration(r.Int())
	}
	if n := int(r.UintUpTo(uint64(c.maxOps()))); spare != nil && n <= len(spare) {
		c.Ops = spare[:n:n]
		clear(c.Ops)
	} else {
		c.Ops = make([]Op, n)
	}
	for i := range c.Ops {
		readOp(r, &c.Ops[i])
	}
	return c
}

// AppendRequestID appends the encoding of id.
func AppendRequestID(b []byte, id RequestID) []byte {
	return codec.AppendUint(codec.AppendWord(codec.AppendInt(b, id.Born), id.Session), id.Seq)
}

// ReadRequestID decodes a request ID.
func ReadRequestID(r *codec.Reader) RequestID {
	return RequestID{Born: Timestamp(r.Int()), Session: r.Word(), Seq: r.Uint()}
}

const (
	opHasValue = 1 << iota
	opHasBy
	opHasMin
	opHasCondition
	opHasTTL
	opHasMax
	opHasPage
	opHasUntil
	opCanonical
	opFeed
	opSeparate
	opFlags = 1<<iota - 1
)

// AppendOps appends the encoding of ops. Equal requests encode equally.
func AppendOps(b []byte, ops []Op) []byte {
	b = codec.AppendUint(b, len(ops))
	for i := range ops {
		b = appendOp(b, &ops[i])
	}
	return b
}

func appendOp(b []byte, op *Op) []byte {
	flags := codec.Flag(len(op.Value) > 0, opHasValue) | codec.Flag(op.By != 0, opHasBy) |
		codec.Flag(op.Guard.HasMin, opHasMin) | codec.Flag(op.If.Test != Always, opHasCondition) |
		codec.Flag(op.TTL != 0, opHasTTL) | codec.Flag(op.Guard.HasMax, opHasMax) | codec.Flag(op.Kind == Scan, opHasPage) |
		codec.Flag(op.Until != 0, opHasUntil) | codec.Flag(op.Guard.Canonical, opCanonical) | codec.Flag(op.Feed, opFeed) |
		codec.Flag(op.Separate, opSeparate)
	b = codec.AppendBytes(codec.AppendUint(codec.AppendUint(b, flags), op.Kind), op.Key)
	if flags&opHasValue != 0 {
		b = codec.AppendBytes(b, op.Value)
	}
	if flags&opHasBy != 0 {
		b = codec.AppendInt(b, op.By)
	}
	if flags&opHasMin != 0 {
		b = codec.AppendInt(b, op.Guard.Min)
	}
	if flags&opHasCondition != 0 {
		b = codec.AppendBytes(codec.AppendInt(codec.AppendUint(b, op.If.Test), op.If.Version), op.If.Value)
	}
	if flags&opHasTTL != 0 {
		b = codec.AppendInt(b, op.TTL)
	}
	if flags&opHasMax != 0 {
		b = codec.AppendInt(b, op.Guard.Max)
	}
	if flags&opHasPage != 0 {
		b = codec.AppendUint(codec.AppendBytes(b, op.After), op.Limit)
	}
	if flags&opHasUntil != 0 {
		b = codec.AppendInt(b, op.Until)
	}
	return b
}

func readOp(r *codec.Reader, op *Op) {
	flags := r.UintUpTo(opFlags)
	op.Kind, op.Key = OpKind(r.UintUpTo(math.MaxUint8)), r.Bytes()
	if flags&opHasValue != 0 {
		op.Value = r.Bytes()
	}
	if flags&opHasBy != 0 {
		op.By = r.Int()
	}
	if flags&opHasMin != 0 {
		op.Guard.HasMin, op.Guard.Min = true, r.Int()
	}
	if flags&opHasCondition != 0 {
		op.If = Condition{Test: Test(r.UintUpTo(math.MaxUint8)), Version: Version(r.Int()), Value: r.Bytes()}
	}
	if flags&opHasTTL != 0 {
		op.TTL = time.Duration(r.Int())
	}
	if flags&opHasMax != 0 {
		op.Guard.HasMax, op.Guard.Max = true, r.Int()
	}
	if flags&opHasPage != 0 {
		op.After, op.Limit = r.Bytes(), int(r.UintUpTo(math.MaxInt32))
	}
	if flags&opHasUntil != 0 {
		op.Until = Timestamp(r.Int())
	}
	op.Guard.Canonical = flags&opCanonical != 0
	op.Feed = flags&opFeed != 0
	op.Separate = flags&opSeparate != 0
}

const (
	resultMore = 1 << iota
	resultDuplicate
	resultHasFailedOp
	resultHasNow
	resultHasDetail
	resultHasEpoch
	resultHasRetryAfter
	resultHasClock // Without an epoch.
	resultHasSignature
	resultDisksExhausted
	resultCold
	resultHasReopenings
	resultServing
	resultFlags = 1<<iota - 1
)

// AppendResult appends the encoding of res.
func AppendResult(b []byte, res *Result) []byte {
	flags := codec.Flag(res.More, resultMore) | codec.Flag(res.Duplicate, resultDuplicate) |
		codec.Flag(res.FailedOp != 0, resultHasFailedOp) | codec.Flag(res.Now != 0, resultHasNow) |
		codec.Flag(res.Detail != "", resultHasDetail) | codec.Flag(res.Epoch != 0, resultHasEpoch) |
		codec.Flag(res.RetryAfter != 0, resultHasRetryAfter) | codec.Flag(res.Epoch == 0 && res.Clock != 0, resultHasClock) |
		codec.Flag(res.ClockSignature != 0, resultHasSignature) | codec.Flag(res.DisksExhausted, resultDisksExhausted) |
		codec.Flag(res.Cold, resultCold) | codec.Flag(res.Serving, resultServing) | codec.Flag(res.Reopenings != 0, resultHasReopenings)
	b = codec.AppendUint(codec.AppendUint(b, flags), res.Code)
	if flags&resultHasFailedOp != 0 {
		b = codec.AppendUint(b, res.FailedOp)
	}
	if flags&resultHasNow != 0 {
		b = codec.AppendInt(b, res.Now)
	}
	if flags&resultHasDetail != 0 {
		b = codec.AppendBytes(b, res.Detail)
	}
	if flags&resultHasEpoch != 0 {
		b = codec.AppendInt(codec.AppendInt(codec.AppendUint(b, res.Epoch), res.Clock), res.Lag)
	}
	if flags&resultHasRetryAfter != 0 {
		b = codec.AppendInt(b, res.RetryAfter)
	}
	if flags&resultHasClock != 0 {
		b = codec.AppendInt(b, res.Clock)
	}
	if flags&resultHasSignature != 0 {
		b = codec.AppendWord(b, res.ClockSignature)
	}
	if flags&resultHasReopenings != 0 {
		b = codec.AppendUint(b, res.Reopenings)
	}
	b = codec.AppendUint(b, len(res.Items))
	for i := range res.Items {
		b = appendItem(b, &res.Items[i])
	}
	return b
}

// ReadResult decodes a result.
func ReadResult(r *codec.Reader) Result { return ReadResultInto(r, nil) }

// ReadResultInto is ReadResult, but puts the items at the start of spare if they fit.
func ReadResultInto(r *codec.Reader, spare []Item) Result {
	flags := r.UintUpTo(resultFlags)
	res := Result{
		Code:      Code(r.UintUpTo(uint64(codeCount - 1))),
		More:      flags&resultMore != 0,
		Duplicate: flags&resultDuplicate != 0,

		DisksExhausted: flags&resultDisksExhausted != 0,
		Cold:           flags&resultCold != 0,
		Serving:        flags&resultServing != 0,
	}
	if flags&resultHasFailedOp != 0 {
		res.FailedOp = int(r.UintUpTo(MaxInventoryOps))
	}
	if flags&resultHasNow != 0 {
		res.Now = Timestamp(r.Int())
	}
	if flags&resultHasDetail != 0 {
		res.Detail = string(r.Bytes())
	}
	if flags&resultHasEpoch != 0 {
		if res.Epoch, res.Clock, res.Lag = r.Uint(), Timestamp(r.Int()), time.Duration(r.Int()); res.Epoch == 0 {
			r.Fail()
		}
	}
	if flags&resultHasRetryAfter != 0 {
		res.RetryAfter = time.Duration(r.Int())
	}
	if flags&resultHasClock != 0 {
		res.Clock = Timestamp(r.Int())
	}
	if flags&resultHasSignature != 0 {
		res.ClockSignature = ClockSignature(r.Word())
	}
	if flags&resultHasReopenings != 0 {
		res.Reopenings = uint32(r.UintUpTo(math.MaxUint32))
	}
	if n := int(r.UintUpTo(MaxScanLimit + 1)); n > len(spare) { // See Segment for the last.
		res.Items = make([]Item, n)
	} else if n > 0 {
		res.Items = spare[:n:n]
		clear(res.Items)
	}
	for i := range res.Items {
		readItem(r, &res.Items[i])
	}
	return res
}

const (
	itemFound = 1 << iota
	itemHasKey
	itemHasValue
	itemHasVersion
	itemHasExpiry
	itemFlags = 1<<iota - 1
)

func appendItem(b []byte, it *Item) []byte {
	flags := codec.Flag(it.Found, itemFound) | codec.Flag(len(it.Key) > 0, itemHasKey) | codec.Flag(len(it.Value) > 0, itemHasValue) |
		codec.Flag(it.Version != 0, itemHasVersion) | codec.Flag(it.Expires != 0, itemHasExpiry)
	b = codec.AppendUint(b, flags)
	if flags&itemHasKey != 0 {
		b = codec.AppendBytes(b, it.Key)
	}
	if flags&itemHasValue != 0 {
		b = codec.AppendBytes(b, it.Value)
	}
	if flags&itemHasVersion != 0 {
		b = codec.AppendInt(b, it.Version)
	}
	if flags&itemHasExpiry != 0 {
		b = codec.AppendInt(b, it.Expires)
	}
	return b
}

func readItem(r *codec.Reader, it *Item) {
	flags := r.UintUpTo(itemFlags)
	it.Found = flags&itemFound != 0
	if flags&itemHasKey != 0 {
		it.Key = r.Bytes()
	}
	if flags&itemHasValue != 0 {
		it.Value = r.Bytes()
	}
	if flags&itemHasVersion != 0 {
		it.Version = Version(r.Int())
	}
	if flags&itemHasExpiry != 0 {
		it.Expires = Timestamp(r.Int())
	}
}
