// Package fairshare bounds the memory that a listener holds for its callers, so that one caller cannot shut out the rest.
//
// Any caller may use a whole Budget, since most fleets have one busy token. Beyond that there is a reserve, of half as
// much again, which is open only to callers that hold less than an eighth of the limit. The first eighth that any caller
// holds counts against the reserve, so it takes four callers to exhaust it. While a Meter says that the node is
// crowded, only the reserve is open.
package fairshare

import (
	"sync"
	"sync/atomic"
)

// A Budget is a number of bytes that callers share. It is safe for concurrent use.
type Budget struct {
	limit int64
	held  atomic.Int64
	small atomic.Int64 // The sum of what each caller holds, counting at most smallShare for each.

	mu     sync.Mutex
	shares map[string]*holding
}

// NewBudget returns a Budget that lets callers take limit bytes, and half as much again from its reserve.
func NewBudget(limit int64) *Budget { return &Budget{limit: limit, shares: map[string]*holding{}} }

// Held returns the bytes that all callers hold.
func (b *Budget) Held() int64 { return b.held.Load() }

func (b *Budget) smallShare() int64 { return b.limit / 8 }
func (b *Budget) reserve() int64    { return b.limit / 2 }

// A Share is one user's access to what its caller holds, over all connections and calls. It is safe for concurrent use.
type Share struct {
	*holding
	meter Meter
}

type holding struct {
	budget *Budget
	caller string
	held   atomic.Int64
	users  int // The budget's lock guards it.
}

// Open returns a caller's Share. Each user must give back what it has taken, and then call Close.
func (b *Budget) Open(caller string) *Share { return b.OpenMetered(caller, Unmetered{}) }

// OpenMetered is Open for a user whose charges also go to a Meter.
func (b *Budget) OpenMetered(caller string, meter Meter) *Share {
	b.mu.Lock()
	defer b.mu.Unlock()
	s := b.shares[caller]
	if s == nil {
		s = &holding{budget: b, caller: caller}
		b.shares[caller] = s
	}
	s.users++
	return &Share{s, meter}
}

// Close undoes one Open.
func (s *Share) Close() {
	b := s.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	s.users--
	if s.users == 0 {
		delete(b.shares, s.caller)
	}
}

// Take charges the share if there is room, and reports whether there was.
func (s *Share) Take(bytes int64) bool {
	s.add(bytes)
	if s.isWithin(4) {
		s.meter.Charge(bytes)
		return true
	}
	s.add(-bytes)
	return false
}

// Charge adds bytes whether or not there is room. A negative number gives them back.
func (s *Share) Charge(bytes int64) {
	s.add(bytes)
	s.meter.Charge(bytes)
}

func (s *Share) add(bytes int64) {
	b := s.budget
	b.held.Add(bytes)
	after := s.held.Add(bytes)
	change := min(after, b.smallShare()) - min(after-bytes, b.smallShare())
	if change != 0 {
		b.small.Add(change)
	}
}

// IsTight reports whether over three quarters of what is open to the caller has been taken.
func (s *Share) IsTight() bool { return !s.isWithin(3) }

// isWithin reports whether the budget, or else the caller's part of the reserve, is at most so many quarters full.
func (s *Share) isWithin(quarters int64) bool {
	b := s.budget
	if b.held.Load() <= b.limit*quarters/4 && !s.meter.IsCrowded() {
		return true
	}
	return s.held.Load() <= b.smallShare()*quarters/4 && b.small.Load() <= b.reserve()*quarters/4
}
