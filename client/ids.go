package client

import (
	"crypto/rand"
	"encoding/binary"
	"sync/atomic"
	"time"

	"github.com/cellstone/cellstone/internal/kv"
)

// A cellClock is this machine's wall clock, corrected by what nodes have said
// when they found it wrong.
type cellClock struct{ offset atomic.Int64 }

func (c *cellClock) read(wall time.Time) kv.Timestamp {
	return kv.TimestampOf(wall) + kv.Timestamp(c.offset.Load())
}

func (c *cellClock) set(wall time.Time, cell kv.Timestamp) {
	c.offset.Store(int64(cell - kv.TimestampOf(wall)))
}

// An idSource makes the dated request IDs of one session.
type idSource struct {
	clock   *cellClock
	session uint64
	seq     atomic.Uint64
}

func newIDSource(clock *cellClock) *idSource {
	var session [8]byte
	rand.Read(session[:])
	return &idSource{clock: clock, session: binary.BigEndian.Uint64(session[:])}
}

func (s *idSource) next(now time.Time) kv.RequestID {
	return kv.RequestID{Born: s.clock.read(now), Session: s.session, Seq: s.seq.Add(1)}
}
