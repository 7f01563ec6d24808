package client

import "github.com/cellstone/cellstone/internal/model/kv"

// attempts counts the times that one call was sent, and so decides its outcome. A node's answer describes only the
// attempt that the node saw, whereas "refused" must be true of every attempt.
type attempts struct {
	writes bool // The call is a write. A read has no effect that could be in doubt.
	ownID  bool // The client made the request ID, so no other call has used it.
	noID   bool // The write has no request ID, so it must not be sent again while it is in doubt.

	// open counts the attempts that were handed to a connection, and that no node has since said had no effect.
	open int
}

// A step is what to do with a call after one of its attempts has been answered.
type step uint8

const (
	deliver step = iota // End the call with this answer.
	reject              // End the call as invalid.
	retry               // Send the call again, with the same request ID.
	renew               // Send the call again, with a new request ID.
	giveUp              // End the call as refused or unknown.
)

// sent records a new attempt.
func (a *attempts) sent() { a.open++ }

// inDoubt reports whether some attempt may have changed a key, or may yet.
func (a *attempts) inDoubt() bool { return a.writes && a.open > 0 }

// outcome is what to tell the caller if the call ends without an answer.
func (a *attempts) outcome() error {
	if a.inDoubt() {
		return ErrUnknown
	}
	return ErrRefused
}

// answered records how one attempt ended. It must be called at most once for each attempt.
func (a *attempts) answered(code kv.Code) step {
	switch code {
	case kv.OK, kv.ConditionFailed:
		return deliver
	case kv.NotANumber, kv.Overflow, kv.IDReused:
		return reject // The range looked up the request ID, so this answer holds for every attempt.
	case kv.Interrupted:
		return retry
	case kv.TooOld:
		if !a.ownID {
			return giveUp // The attempt stays open, because an earlier call with this ID may have taken effect.
		}
	}
	a.open--
	return a.afterNoEffect(code)
}

func (a *attempts) afterNoEffect(code kv.Code) step {
	switch code {
	case kv.ClockSkew, kv.TooOld:
		if a.ownID && !a.inDoubt() {
			return renew
		}
		if a.ownID && code == kv.ClockSkew {
			return retry // The ID must be kept, and the cell's time will catch up with its date.
		}
		return giveUp
	case kv.DiskFull, kv.Lagging, kv.NoStandby, kv.Superseded, kv.Forbidden:
		return giveUp
	}
	switch {
	case code.Outcome() == kv.Refused:
		return retry
	case a.inDoubt():
		return giveUp // One node finds the call invalid, but another may have run it.
	}
	return reject
}
