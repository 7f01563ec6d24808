package inventory

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/cellstone/cellstone/internal/model/kv"
)

// A Code is the name of an error, which programs match.
type Code string

// Only after Unknown may the call have taken effect.
const (
	SoldOut        Code = "sold_out"       // See Error.Item and Error.Available.
	CartEnded      Code = "cart_ended"     // It was canceled or has expired, or its id is too old for a new cart.
	CartNotFound   Code = "cart_not_found" // From a read, a return or an update.
	OrderFinal     Code = "order_final"    // It cannot be canceled.
	VersionChanged Code = "version_changed"

	ConditionFailed Code = "condition_failed" // On one of a customer's keys. See Error.FailedOp.

	Unavailable Code = "unavailable"  // Units or rows are out of reach, or the deadline has passed.
	ShardClosed Code = "shard_closed" // The shard was failed over, and has not been reopened.
	Replaying   Code = "replaying"    // AcceptLoss came while a replay was half done.

	BadRequest      Code = "bad_request"
	UnknownItem     Code = "unknown_item"
	UnknownCell     Code = "unknown_cell"
	WrongCustomer   Code = "wrong_customer" // The cart's id was made for another, or for none.
	Overflow        Code = "overflow"
	CartIDReused    Code = "cart_id_reused"    // It was placed with other lines, another order or other keys.
	RequestIDReused Code = "request_id_reused" // It was first used for other units.
	Rejected        Code = "rejected"          // The store will not run the command; see Error.Cause.
	Damaged         Code = "damaged"           // The stored rows break an invariant, or cannot be decoded.

	Unknown Code = "unknown"
)

// Outcome classifies a code, as the store's codes are classified.
func (c Code) Outcome() kv.Outcome {
	switch c {
	case SoldOut, CartEnded, CartNotFound, OrderFinal, VersionChanged, ConditionFailed:
		return kv.Answered
	case Unavailable, ShardClosed, Replaying:
		return kv.Refused
	case Unknown:
		return kv.Unknown
	}
	return kv.Invalid
}

// isPermanent reports whether the code comes from a row that also stops every late attempt of the same call. The row would
// show an earlier attempt too, except that of a change which overwrites. An update ends that as Unknown before it comes to such a code.
func (c Code) isPermanent() bool {
	return c == CartEnded || c == OrderFinal || c == CartIDReused || c == RequestIDReused
}

// An Error says why a call did not succeed.
type Error struct {
	Code   Code
	Detail string  // For people.
	Cause  kv.Code // What the store said, if that is the reason.

	Item      string // For SoldOut and UnknownItem.
	Available int64  // For SoldOut.
	FailedOp  int    // For ConditionFailed.

	transient bool // Another attempt within the same call may succeed.
}

func (e *Error) Error() string { return string(e.Code) + ": " + e.Detail }

// CodeOf returns the code of an error from this package, or "" for nil.
func CodeOf(err error) Code {
	if e, ok := errors.AsType[*Error](err); ok {
		return e.Code
	}
	return ""
}

func failf(code Code, format string, args ...any) *Error {
	return &Error{Code: code, Detail: fmt.Sprintf(format, args...)}
}

var (
	errChanged   = &Error{Code: Unavailable, Detail: "the deadline passed while units were being moved; try again", transient: true}
	errRefilled  = &Error{Code: Unavailable, Detail: errChanged.Detail, transient: true}
	errNoStandby = failf(BadRequest, "the inventory has no standby to wait for")
	errDeadline  = &Error{Code: Unavailable, Detail: "the deadline has passed; try again", transient: true}
)

func isTransient(err error) bool {
	e, ok := errors.AsType[*Error](err)
	return ok && e.transient
}

// errClosed leaves the verdict to status, because only the shard's keeper knows it. A durable shard usually opens in a moment.
func (l Layout) errClosed(shard Shard) error {
	next := "says what it waits for"
	if !l.Durable {
		next += fmt.Sprintf(", and whether to open it with `cellstone inventory reopen NAME %s --accept-loss`", shard.Cell)
	}
	return failf(ShardClosed, "shard %v has yet to reopen after a failover; try again, or use another cell for new carts; "+
		"if it stays closed, `cellstone status` %s", shard, next)
}

func errNoCart(id CartID) error { return failf(CartNotFound, "there is no cart %v", id) }

func errOrderTooLong(order []byte) error {
	return failf(BadRequest, "an order has at most %d bytes, not %d", MaxOrderSize, len(order))
}

func errUnknownItem(item string) error {
	e := failf(UnknownItem, "no stock of %q has ever been added", item)
	e.Item = item
	return e
}

// errorOf returns nil if the store has run a command and answered.
func errorOf(result *kv.Result) error {
	e := Error{Code: Rejected, Cause: result.Code}
	switch code := result.Code; {
	case code.Outcome() == kv.Answered:
		return nil
	case code == kv.NotANumber:
		e.Code = Damaged
	case code == kv.Overflow:
		e.Code = Overflow
	case code.Outcome() != kv.Invalid && code != kv.Forbidden && code != kv.Superseded:
		e.Code = Unavailable
		e.transient = code != kv.Overloaded // The driver has retried that as often as the store can bear.
	}
	e.Detail = cmp.Or(result.Detail, result.Code.String())
	return new(e)
}
