package checkout

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/bubble"
)

// A hostedStore serves one request at a time, even those whose callers have left. It shares a machine with the load,
// and that machine stands still once.
type hostedStore struct {
	*callableStore
	freezeAt  time.Time
	freezeFor time.Duration
	busyUntil time.Time
}

func newHostedStore(freezeFor time.Duration) *hostedStore {
	s := &hostedStore{callableStore: &callableStore{store: newStore()}, freezeAt: time.Now().Add(2 * time.Second), freezeFor: freezeFor}
	s.delay = func(*Request) time.Duration {
		s.busyUntil = time.Now().Add(max(time.Until(s.busyUntil), 0) + 10*time.Millisecond)
		return time.Until(s.busyUntil)
	}
	return s
}

// RangeOf runs on the lane's goroutine, so it can hold the lane up.
func (s *hostedStore) RangeOf(key []byte) uint64 {
	if s.freezeFor > 0 && time.Now().After(s.freezeAt) {
		s.mu.Lock()
		s.busyUntil = time.Now().Add(2 * s.freezeFor)
		s.mu.Unlock()
		time.Sleep(s.freezeFor)
		s.freezeFor = 0
	}
	return s.store.RangeOf(key)
}

func runHosted(t *testing.T, freezeFor time.Duration, mayBrake bool) (r *Result) {
	bubble.Test(t, func(t *testing.T) {
		cfg := blockingConfig()
		cfg.Rate, cfg.Items, cfg.Retries, cfg.Duration, cfg.Patience = 20, 10, 9, 30*time.Second, 10*time.Second
		cfg.BrakeAfter, cfg.MayBrake = time.Second, func() bool { return mayBrake }
		r, _ = Run(t.Context(), newHostedStore(freezeFor), cfg)
		time.Sleep(time.Hour) // Calls outlast a run that gave up.
	})
	return r
}

func TestTheBrakeEndsAStormThatAFrozenMachineBegan(t *testing.T) {
	if r := runHosted(t, 2*time.Second, false); r.Correct {
		t.Fatalf("the store recovered with no brake, so this test shows nothing:\n%v", r)
	}
	r := runHosted(t, 2*time.Second, true)
	mustBeCorrect(t, r)
	if r.Counts.Paced == 0 || r.WritesPerS < 15 {
		t.Errorf("%d retries were paced in:\n%v", r.Counts.Paced, r)
	}
}

func TestTheBrakeChangesNothingForALoadThatKeepsTime(t *testing.T) {
	if c := runHosted(t, 800*time.Millisecond, true).Counts; c.Retries == 0 || c.Paced != 0 || c.Dropped != 0 {
		t.Errorf("want retries, none of them paced, and no dropped cart: %+v", c)
	}
}
