package adminapi

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cellstone/cellstone/internal/platform/wire"
)

const (
	pollInterval = 100 * time.Millisecond
	pollTimeout  = 10 * time.Second
)

// A Goal returns what a status still waits for, or "" once it is reached.
type Goal func(Status) (waitsFor string)

// AllLive is reached when n nodes have joined and are live.
func AllLive(n int) Goal {
	return func(s Status) string {
		if !s.HasQuorum() {
			return "waiting for the metadata range"
		}
		if live := s.Live(); live < n {
			return fmt.Sprintf("waiting for nodes: %d of %d are live", live, n)
		}
		return ""
	}
}

// Settled is reached when n nodes are live and every range is in its place. A
// cell makes its default table by itself, and is not settled until it has.
func Settled(n int) Goal {
	return func(s Status) string {
		if waitsFor := AllLive(n)(s); waitsFor != "" || s.Settled {
			return waitsFor
		}
		if len(s.Problems) > 0 {
			return "waiting for placement to settle: " + s.Problems[0].Message
		}
		return "waiting for placement to settle"
	}
}

// Await asks for the status until it reaches a goal or ctx ends. It tells
// progress each time that it waits for something new.
func (f Finder) Await(ctx context.Context, goal Goal, progress func(string)) (status Status, err error) {
	err = Retry(ctx, progress, func(ctx context.Context) (err error) {
		if _, status, err = f.Find(ctx); err != nil {
			return err
		}
		if waitsFor := goal(status); waitsFor != "" {
			return errors.New(waitsFor)
		}
		return nil
	})
	return status, err
}

// Retry waits for a fleet to change so that a call succeeds, as it does while its nodes start. So it also repeats a refusal that
// is final for now, and ends only if the request itself is wrong, or ctx ends. It tells progress each new reason for trying again.
func Retry(ctx context.Context, progress func(string), call func(context.Context) error) error {
	last := "no node has answered"
	for {
		attempt, cancel := context.WithTimeout(ctx, pollTimeout)
		err := call(attempt)
		cancel()
		if err == nil || isWrongRequest(err) {
			return err
		}
		if ctx.Err() == nil && err.Error() != last {
			last = err.Error()
			progress(last)
		}
		select {
		case <-time.After(pollInterval):
		case <-ctx.Done():
			return fmt.Errorf("%w; last seen: %s", context.Cause(ctx), last)
		}
	}
}

func isWrongRequest(err error) bool {
	failure, ok := errors.AsType[*Error](err)
	return ok && (failure.Kind == Invalid || failure.Kind == NotFound || failure.Code == wire.RejectToken || failure.Code == wire.RejectForbidden)
}
