package cli

import (
	"cmp"
	"context"
	"strings"
	"time"
)

// attempts works out the outcome of a call that is made several times. Once an attempt may have changed something, no
// later failure may say that nothing was changed. The earlier attempt may even be the reason for that failure.
type attempts struct {
	changes bool  // The call can change something.
	doubt   error // Of an attempt that may have taken effect.
	last    error // Of an attempt that cannot have.
}

// note records a failure after which the call may be made again. An attempt that ctx cut short says less than an
// earlier one, so it does not replace that.
func (t *attempts) note(ctx context.Context, err error) {
	kept := &t.last
	if t.changes && classify(err).exit == exitUnknown {
		kept = &t.doubt
	}
	if *kept == nil || ctx.Err() == nil {
		*kept = err
	}
}

// mustStop reports whether the time is up. That is so early if another attempt could well be cut short, which would
// turn a plain refusal into an unknown outcome.
func (t *attempts) mustStop(ctx context.Context) bool {
	deadline, bounded := ctx.Deadline()
	nearlyOver := bounded && time.Until(deadline) < defaultTimeout/2
	return ctx.Err() != nil || t.changes && t.doubt == nil && nearlyOver
}

// endWith returns the outcome of a call whose last attempt had a final answer, which may be nil.
func (t *attempts) endWith(err error) error {
	if err == nil || t.doubt == nil {
		return err
	}
	return asUnknown("an attempt got no answer, and the next was refused", err)
}

// giveUp returns the outcome of a call that had no final answer.
func (t *attempts) giveUp() error { return cmp.Or(t.doubt, t.last) }

// afterChange restates the failure of a step that follows a change, such as the wait for a job that was accepted.
// Only that step was refused, so the command must not say that nothing was changed.
func afterChange(change string, err error) error {
	if err == nil {
		return nil
	}
	if exit := classify(err).exit; exit != exitRefused && exit != exitInvalid {
		return err
	}
	return asUnknown(change+", but the next request was refused", err)
}

func asUnknown(why string, err error) error {
	f := *classify(err)
	f.exit = exitUnknown
	f.detail = why + ": " + strings.TrimSuffix(f.detail, "; nothing was changed")
	return &f
}
