package carts

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/lab/workload/checkout"
)

const (
	// maxInFlight bounds the callers. A cart beyond it begins late, and that counts in its latency.
	maxInFlight = 200_000

	stepsAtOnce = 2048 // Of stocking and of reading back.
	retryAfter  = 200 * time.Millisecond
)

// inParallel calls f for 0 to n-1, from so many goroutines, until the context ends.
func inParallel(ctx context.Context, n, goroutines int, f func(i int)) {
	var next atomic.Int64
	var all sync.WaitGroup
	for range min(n, goroutines) {
		all.Go(func() {
			for i := next.Add(1) - 1; i < int64(n) && ctx.Err() == nil; i = next.Add(1) - 1 {
				f(int(i))
			}
		})
	}
	all.Wait()
}

// eachStep repeats each of n steps until it succeeds. It gives up when none has for Patience.
func (s *sale) eachStep(ctx context.Context, n int, step func(ctx context.Context, i int) error) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	began := time.Now()
	var progressAt atomic.Int64
	// A slow sale suggests a small fleet.
	inParallel(ctx, n, min(stepsAtOnce, max(32, int(s.Rate))), func(i int) {
		for err := step(ctx, i); err != nil && ctx.Err() == nil; err = step(ctx, i) {
			if errors.Is(err, client.ErrInvalid) || errors.Is(err, checkout.ErrBadConfig) {
				fail(err)
			} else if time.Since(began)-time.Duration(progressAt.Load()) > s.Patience {
				fail(fmt.Errorf("%w: %v", checkout.ErrNoAnswer, err))
			}
			time.Sleep(retryAfter)
		}
		progressAt.Store(int64(time.Since(began)))
	})
	return context.Cause(ctx)
}

func (s *sale) stockAndSell(ctx context.Context) error {
	items := slices.Collect(maps.Keys(s.stock))
	err := s.eachStep(ctx, len(items), func(ctx context.Context, i int) error {
		id := fmt.Sprint("supply-", s.Copy)
		if items[i] == s.flashItem {
			id = "shared"
		}
		_, err := s.inventories[i%len(s.Cells)].AddStock(ctx, items[i], s.stock[items[i]], client.RequestID(id))
		return err
	})
	if err == nil { // Every caller connects before the clock starts.
		err = s.eachStep(ctx, len(s.Cells), func(ctx context.Context, i int) error {
			_, err := s.inventories[i].NewCartID(ctx)
			return err
		})
	}
	if err == nil && s.Copies > 1 {
		err = s.startTogether(ctx)
	}
	if err != nil {
		return err
	}
	s.Progress("selling")
	s.OnSelling(true)
	defer s.OnSelling(false)
	if s.began = time.Now(); s.Callers == 0 {
		s.sellOnSchedule(ctx)
	} else {
		s.sellAsAnswered(ctx)
	}
	return ctx.Err()
}

func (s *sale) now() time.Duration { return time.Since(s.began) }

// sellAsAnswered gives each cell its own callers, so that a slow cell does not collect those of the others.
func (s *sale) sellAsAnswered(ctx context.Context) {
	cells := len(s.Cells)
	inParallel(ctx, cells, s.Callers, func(cell int) {
		ofCell := func(total int) int { return (total - cell + cells - 1) / cells }
		inParallel(ctx, ofCell(len(s.carts)), max(1, ofCell(s.Callers)), func(i int) { s.shop(ctx, &s.carts[i*cells+cell], s.now()) })
	})
}

func (s *sale) sellOnSchedule(ctx context.Context) {
	var callers sync.WaitGroup
	defer callers.Wait()
	inFlight := make(chan struct{}, maxInFlight)
	for i := range s.carts {
		c, due := &s.carts[i], time.Duration(float64(i)/s.Rate*float64(time.Second))
		if wait := due - s.now(); wait > 0 {
			select {
			case <-time.After(wait):
			case <-s.Stop:
				s.carts = s.carts[:i]
				return
			case <-ctx.Done():
				return
			}
		}
		inFlight <- struct{}{}
		callers.Go(func() {
			s.shop(ctx, c, due)
			<-inFlight
		})
	}
}

// shop is one caller. It makes each call once.
func (s *sale) shop(ctx context.Context, c *cart, due time.Duration) {
	if c.life > 0 {
		var die context.CancelFunc
		ctx, die = context.WithCancel(ctx)
		defer die()
		defer time.AfterFunc(c.life, die).Stop()
	}
	c.began, c.placing = due, due
	err := s.holdAndPlace(ctx, c)
	if c.ended = s.now(); err != nil {
		s.noteFailure(c, err)
		return
	}
	if c.duplicate {
		if answer, err := s.place(ctx, c); err == nil && !answer.Duplicate || err != nil && !mayPass(err) {
			s.failf("order %s was placed again, and that gave %+v, %v", c.id, answer, err)
		}
	}
	if c.cancelSent = c.cancels; c.cancels {
		ctx, cancel := context.WithTimeout(ctx, s.Deadline)
		defer cancel()
		answer, err := s.inventories[c.cell].Cancel(ctx, c.id)
		c.canceled = s.expect(c, client.CartCanceled, answer, err) == nil
	}
}

func (s *sale) holdAndPlace(ctx context.Context, c *cart) (err error) {
	inv := s.inventories[c.cell]
	first, cancel := context.WithTimeout(ctx, s.Deadline)
	defer cancel()
	if c.id, err = inv.NewCartID(first); err != nil {
		return err
	}
	if c.hold {
		answer, err := inv.Hold(first, c.id, c.lines, s.HoldFor)
		if err := s.expect(c, client.CartHeld, answer, err); err != nil {
			return err
		}
		c.held, c.placing = true, s.now()
	}
	answer, err := s.place(ctx, c)
	c.fetched = answer.Fetched
	return err
}

func (s *sale) place(ctx context.Context, c *cart) (client.Cart, error) {
	ctx, cancel := context.WithTimeout(ctx, s.Deadline)
	defer cancel()
	var wait client.Option
	if c.waitRemote {
		wait = client.WaitRemote()
	}
	answer, err := s.inventories[c.cell].Place(ctx, c.id, c.lines, s.orderOf(c), wait)
	return answer, s.expect(c, client.CartPlaced, answer, err)
}

// expect checks the answer of a call that succeeded, and passes an error on.
func (s *sale) expect(c *cart, state client.CartState, answer client.Cart, err error) error {
	wrongOrder := err == nil && state == client.CartPlaced && !bytes.Equal(answer.Order, s.orderOf(c))
	if wrongOrder || err == nil && (answer.State != state || !slices.Equal(answer.Lines, c.lines)) {
		s.failf("cart %s should be %s with %v, and is %s with %v and the order %.20q", c.id, state, c.lines, answer.State, answer.Lines, answer.Order)
	}
	return err
}

func mayPass(err error) bool {
	return errors.Is(err, client.ErrRefused) || errors.Is(err, client.ErrUnknown)
}

func (s *sale) noteFailure(c *cart, err error) {
	if !errors.As(err, &c.failure) {
		c.failure = &client.Error{Outcome: client.ErrUnknown, Code: "unexplained"}
	}
	hasExpired := c.failure.Code == "cart_ended" && s.mayHaveExpired(c, c.ended)
	if !mayPass(err) && !hasExpired && (c.held || !errors.Is(err, client.ErrSoldOut)) {
		s.failf("cart %s failed with %v", c.id, err)
	}
}

// mayHaveExpired allows the fleet's clocks to be a second ahead of the caller's.
func (s *sale) mayHaveExpired(c *cart, by time.Duration) bool {
	return c.hold && by > c.began+s.HoldFor-time.Second
}

const maxFindings = 20

func (s *sale) failf(format string, args ...any) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.findings) < maxFindings {
		s.findings = append(s.findings, fmt.Sprintf(format, args...))
	}
}
