package controller

import (
	"context"
	"time"

	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// Status is Core.Status, once a majority has confirmed the map.
func (s *Runner) Status(ctx context.Context) (adminapi.Status, error) {
	return s.status.get(ctx, s, func(c *Core, now time.Time) adminapi.Status { return c.Status(now, true) })
}

// Ranges is Core.Ranges, once a majority has confirmed the map.
func (s *Runner) Ranges(ctx context.Context) ([]adminapi.RangeStatus, error) {
	return s.ranges.get(ctx, s, (*Core).Ranges)
}

// A description reads the whole cell, which keeps reports and steps waiting. So only one is made at a time, it is
// followed by a rest as long as it took, and it answers every caller that was waiting. Callers must not change it.
type description[T any] struct {
	latest T
	begun  uint64 // Runner.callers when it was begun.
}

// get returns a description that was begun after the call.
func (d *description[T]) get(ctx context.Context, s *Runner, describe func(*Core, time.Time) T) (none T, _ error) {
	caller := s.callers.Add(1)
	select {
	case s.describing <- struct{}{}:
		defer func() { <-s.describing }()
	case <-ctx.Done():
		return none, ctx.Err()
	}
	if d.begun >= caller {
		return d.latest, nil
	}
	select {
	case <-time.After(time.Until(s.restUntil)):
	case <-ctx.Done():
		return none, ctx.Err()
	}
	begun := s.callers.Load()
	err := s.Inspect(ctx, func(c *Core, now time.Time) {
		d.latest, d.begun = describe(c, now), begun
		s.restUntil = time.Now().Add(time.Since(now))
	})
	if err != nil {
		return none, err
	}
	return d.latest, nil
}
