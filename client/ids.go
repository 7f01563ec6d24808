package client

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
)

const (
	// clockAgreement is how close a cell's time must be to this machine's for the two to count as the same. It allows
	// for the delay of the answer that carried the time, and is far inside what a cell accepts.
	clockAgreement = time.Second

	// welcomeSlack is how far the time in a node's welcome must be from this machine's to correct it. That is half of what
	// a cell accepts, and no less than a connection may take to open.
	welcomeSlack = 30 * time.Second

	// confirmationLife is for how long one cell's acceptance of this machine's clock outweighs another's refusal. It
	// is short because the clock may have stepped since.
	confirmationLife = 10 * time.Second
)

// A clockCorrection is a time that a cell stated, in a welcome or in refusing a request ID for its date. It runs on by the monotonic
// clock, so that it stays right when this machine's wall clock is put right.
type clockCorrection struct {
	cellTime kv.Timestamp
	received time.Time
}

// An idClock dates request IDs by this machine's wall clock, unless a cell has found that clock wrong.
//
// A correction applies only to the cell that made it. Otherwise a cell whose own time is wrong would make healthy cells
// refuse this client's writes.
type idClock struct {
	wall func() time.Time

	// forCallers dates the IDs of NewRequestID, which may go to any cell. It is the latest correction, unless another
	// cell has shown that the wall clock is right.
	forCallers atomic.Pointer[clockCorrection]

	mu          sync.Mutex // It guards the rest, and all changes to corrections.
	confirmedBy *cellState // The last cell that agreed with the wall clock.
	confirmedAt time.Time
	everAgreed  bool             // Some node's welcome has had the time of the wall clock.
	firstWord   *clockCorrection // What forCallers was taken from until then.
}

// date returns the time for a new ID under a correction, which may be nil.
func (c *idClock) date(correction *clockCorrection) kv.Timestamp {
	if correction == nil {
		return kv.TimestampOf(c.wall())
	}
	return correction.cellTime.Add(time.Since(correction.received))
}

// welcomed takes the time in a node's welcome for a refusal, if its cell might refuse the next ID. To wait for the real one
// would be too late: if that were lost, the write would be in doubt, and would have to keep an ID that is never accepted.
func (c *idClock) welcomed(by *cellState, stated clockCorrection, now time.Time) {
	if cellTime := c.date(&stated); by.correction.Load() == nil && cellTime.Sub(c.date(nil)).Abs() > welcomeSlack {
		c.refused(by, cellTime, now)
	}
}

// connected takes the time in a node's welcome for NewRequestID, for as long as no cell has agreed with this machine's clock.
func (c *idClock) connected(stated *clockCorrection) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.date(stated).Sub(c.date(nil)).Abs() <= welcomeSlack {
		c.everAgreed = true
		c.forCallers.CompareAndSwap(c.firstWord, nil)
	} else if !c.everAgreed && c.confirmedBy == nil && c.forCallers.CompareAndSwap(nil, stated) {
		c.firstWord = stated
	}
}

// refused takes the time that a cell stated when it refused an ID for its date.
func (c *idClock) refused(by *cellState, cellTime kv.Timestamp, now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if cellTime.Sub(c.date(nil)).Abs() <= clockAgreement {
		by.correction.Store(nil)
		c.confirm(by, now)
		return
	}
	correction := &clockCorrection{cellTime: cellTime, received: now}
	by.correction.Store(correction)
	contradicted := c.confirmedBy != nil && c.confirmedBy != by && now.Sub(c.confirmedAt) < confirmationLife
	if !contradicted {
		c.forCallers.Store(correction)
	}
}

// accepted notes that a cell has accepted an ID that was dated for it.
func (c *idClock) accepted(by *cellState, now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if by.correction.Load() == nil {
		c.confirm(by, now)
	}
}

// confirm notes that a cell agrees with the wall clock. It needs the lock.
func (c *idClock) confirm(by *cellState, now time.Time) {
	c.confirmedBy = by
	c.confirmedAt = now
	if c.forCallers.Load() != nil {
		c.forCallers.Store(nil)
	}
}

// dateIn returns the time for something that only one cell will judge. If this machine's clock has been corrected, perhaps by a
// cell whose own time is wrong, it goes by the word of that one cell. Where returns the cell, or nil if it is not known.
func (r *router) dateIn(where func() *cellState) kv.Timestamp {
	clock := r.ids.clock
	correction := clock.forCallers.Load()
	if correction == nil || clock.date(correction).Sub(clock.date(nil)).Abs() <= clockAgreement { // It may have been put right since.
		return clock.date(nil)
	}
	if cell := where(); cell != nil {
		correction = cmp.Or(r.latestWordOf(cell), correction)
	}
	return clock.date(correction)
}

// latestWordOf returns the last time that a cell has stated, or nil.
func (r *router) latestWordOf(cell *cellState) *clockCorrection {
	r.mu.Lock()
	defer r.mu.Unlock()
	latest := cell.correction.Load()
	for _, n := range cell.nodes {
		if stated := n.stated.Load(); stated != nil && (latest == nil || stated.received.After(latest.received)) {
			latest = stated
		}
	}
	return latest
}

// An idSource makes the dated request IDs of one session.
type idSource struct {
	clock   *idClock
	session uint64
	seq     atomic.Uint64
}

func newIDSource(clock *idClock) *idSource {
	var session [8]byte
	rand.Read(session[:])
	return &idSource{clock: clock, session: binary.BigEndian.Uint64(session[:])}
}

func (s *idSource) next(created kv.Timestamp) kv.RequestID {
	return kv.RequestID{Born: created, Session: s.session, Seq: s.seq.Add(1)}
}
