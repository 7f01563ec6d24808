package client

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

// The outcomes of a call that did not succeed. Test for them with [errors.Is].
var (
	// ErrConditionFailed means that a condition or guard did not hold, so
	// nothing changed. The Result that comes with it says what was found.
	ErrConditionFailed = errors.New("condition failed")

	// ErrInvalid means that the request is wrong. Nothing changed.
	ErrInvalid = errors.New("invalid request")

	// ErrRefused means that this call has changed nothing and never will. It
	// says nothing of earlier calls with the same request ID.
	ErrRefused = errors.New("refused")

	// ErrUnknown means that a write may have taken effect, or may yet.
	ErrUnknown = errors.New("outcome unknown")
)

// Two kinds of ErrConditionFailed, from an [Inventory]. An error that matches one of these matches that too.
var (
	// ErrSoldOut means that the whole fleet had too few units of [Error.Item] that were in no cart.
	ErrSoldOut = errors.New("sold out")

	// ErrCartNotFound means that no cart has the id.
	ErrCartNotFound = errors.New("cart not found")
)

// The codes that the client adds to those of the nodes.
const (
	codeTimeout     = "timeout"
	codeCanceled    = "canceled"
	codeUnreachable = "unreachable"
	codeClientFull  = "client_full"
	codeUnknownCell = "unknown_cell"
	codeClosed      = "client_closed"
	codeApplied     = "already_applied" // The range knows that much of a request, and no longer has its answer.

	codeUnknownInventory = "unknown_inventory"
)

// The limits by which a client refuses a call at once.
const (
	LimitThrottle = "client_throttle" // The range has been refusing calls, or is slow to answer them.
	LimitCPU      = "client_cpu"      // The calling process is short of CPU.
	LimitMemory   = "client_memory"   // The client holds all the pending calls that it may.
)

// An Error says why a call did not succeed, and whether anything changed.
type Error struct {
	Outcome   error  // ErrConditionFailed, ErrInvalid, ErrRefused or ErrUnknown.
	Code      string // For programs, such as "no_quorum". docs/applications/api.md lists them.
	Message   string // For people.
	RequestID string // After ErrUnknown: the ID with which to retry. A cart has none, and is retried by its own id.

	// RetryAfter is set if the call was refused for load. A retry any sooner only adds to it.
	RetryAfter time.Duration

	// ClientLimit is set if the client refused the call for load by itself: [LimitThrottle], [LimitCPU] or [LimitMemory].
	ClientLimit string

	// With ErrSoldOut, Item has only Available units that are in no cart. An unknown item is named here too.
	Item      string
	Available int64

	// FailedOp is which of a cart's operations on a [Customer]'s keys has failed, with the code "condition_failed".
	FailedOp int

	cause error // The context's error, if that ended the call, or else a more exact outcome.
}

func (e *Error) Error() string {
	if e.Code == codeApplied {
		return fmt.Sprintf("%s (%s); do not send it again", e.Message, e.Code)
	}
	if e.Outcome == ErrUnknown && e.RequestID == "" {
		return fmt.Sprintf("%s (%s); the write may take effect, once", e.Message, e.Code)
	}
	if e.Outcome == ErrUnknown {
		return fmt.Sprintf("%s (%s); the write may take effect, once: retry with request id %s", e.Message, e.Code, e.RequestID)
	}
	return fmt.Sprintf("%s (%s); nothing was changed", e.Message, e.Code)
}

// Unwrap returns the outcome, and the context's error if that ended the call.
func (e *Error) Unwrap() []error {
	if e.cause == nil {
		return []error{e.Outcome}
	}
	return []error{e.Outcome, e.cause}
}

func invalid(err error) *Error {
	return &Error{Outcome: ErrInvalid, Code: kv.BadRequest.String(), Message: err.Error()}
}

// A reason is why a call is ending, or is being held up. The outcome is not
// part of it: that depends on all of a request's attempts.
type reason struct {
	code, message string
	cause         error
}

var (
	reasonClosed      = reason{code: codeClosed, message: "the client is closed"}
	reasonFull        = reason{code: codeClientFull, message: "too many requests are pending in this client"}
	reasonSilence     = reason{code: codeTimeout, message: "no answer came"}
	reasonUnconfirmed = reason{code: codeTimeout, message: "no word came that the standby has the write"}
	reasonOverloaded  = reason{code: kv.Overloaded.String(), message: usualDetail[kv.Overloaded]}
	reasonShortOfCPU  = reason{code: kv.Overloaded.String(), message: "the calling process is short of CPU"}
	reasonNoLeader    = reason{code: kv.NoQuorum.String(), message: "the range has no leader"}
)

// A sharedReason is a reason that is safe for concurrent use. Until one is stored, it is reasonSilence.
type sharedReason struct{ latest atomic.Pointer[reason] }

func (s *sharedReason) store(r reason) { s.latest.Store(&r) }

func (s *sharedReason) load() reason {
	if r := s.latest.Load(); r != nil {
		return *r
	}
	return reasonSilence
}

func (r reason) as(outcome error) *Error {
	return &Error{Outcome: outcome, Code: r.code, Message: r.message, cause: r.cause}
}

// until returns the reason for a call that r held up until its context ended.
func (r reason) until(ctxErr error) reason {
	if errors.Is(ctxErr, context.Canceled) {
		return reason{codeCanceled, "the call was canceled", ctxErr}
	}
	return reason{r.code, "timed out: " + r.message, ctxErr}
}

// usualDetail stands in when a node sends a code without an explanation.
var usualDetail = map[kv.Code]string{
	kv.ConditionFailed: "a condition did not hold",
	kv.NotANumber:      "the value is not a decimal integer",
	kv.Overflow:        "the sum does not fit in 64 bits",
	kv.IDReused:        "the request id was first used for a different request",
	kv.NoQuorum:        "the range cannot reach a majority of its replicas",
	kv.Overloaded:      "the range is overloaded",
	kv.DiskFull:        "the range's disks are nearly full",
	kv.ClockSkew:       "the request id was made by a clock that is ahead of the cell's",
	kv.Interrupted:     "the range's leader lost sight of the request",
	kv.TooOld:          "the request id is too old to check",
	kv.NotHome:         "the key is moving to another cell, or has moved, and its new place was not found",
	kv.NoLease:         "the key's home has no lease, so it cannot be sure that it is still the home",
	kv.Lagging:         "the standby is too far behind",
	kv.NoStandby:       "the key has no standby",
	kv.Superseded:      "this task's lease has ended, and the task may be running elsewhere",
	kv.NoPermit:        "the scheduler has not confirmed this task's lease",
}

func reasonOfResult(res *kv.Result) reason {
	if res.Code == kv.Moved { // It is a reason only if no leader was found after it.
		return reasonNoLeader
	}
	message := res.Detail
	if message == "" {
		message = usualDetail[res.Code]
	}
	if res.Code == kv.TooOld && res.Duplicate {
		return reason{code: codeApplied, message: message}
	}
	return reason{code: res.Code.String(), message: message}
}

func reasonOfConnFailure(addr string, err error) reason {
	if rejection, ok := errors.AsType[*wire.Rejection](err); ok {
		return reason{code: rejection.Code, message: fmt.Sprintf("%s said: %s", addr, rejection.Message)}
	}
	return reason{code: codeUnreachable, message: fmt.Sprintf("cannot reach %s: %v", addr, err)}
}
