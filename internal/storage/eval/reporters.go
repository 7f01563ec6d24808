package eval

import (
	"math"
	"slices"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/keyspace"
)

// The directory replaces a silent standby on the strength of a provisional figure of what the home has sent to it, and
// later takes the home's final figure. That must come from the same history, or it could vouch for writes that the
// standby's successor never got. So a range stores the name of each leader that gives a provisional figure, and gives a
// final one only if it has the name that the directory went by.
// See journal/2221-a-final-figure-from-another-history.md.

// Reporters name the latest leaders that have answered an Assign while the range had two followers. The latest comes
// first, and unused places are zero.
type Reporters [8]uint32

// noteReporter stores this leader's name, and returns it. It returns zero unless the standby may be about to be replaced.
func (e *Evaluator) noteReporter() uint32 {
	span := &e.batch.Meta.Span
	if span.Role.Mode == Retired {
		return 0 // It keeps its followers, and works out its final figure again with each revision.
	}
	if span.Outbox.Followers[0].Copy == 0 || span.Outbox.Followers[1].Copy == 0 {
		span.Reporters = Reporters{}
		return 0
	}
	// The nanosecond at which a tenure began is as good as a random number.
	name := uint32((uint64(e.opened)+uint64(e.inheritedClock))%math.MaxUint32) + 1
	if span.Reporters[0] != name {
		copy(span.Reporters[1:], span.Reporters[:])
		span.Reporters[0] = name
		e.stamp = true
	}
	return name
}

// mayGiveFinalFigure reports whether the range is from the history in which a standby was replaced.
func (s *Span) mayGiveFinalFigure(standby keyspace.TableID, a Assign) bool {
	names, awaited := a.Reporters[standby]
	return !awaited || slices.ContainsFunc(s.Reporters.list(), func(own uint32) bool { return slices.Contains(names, own) })
}

func (r *Reporters) list() []uint32 {
	if end := slices.Index(r[:], 0); end >= 0 {
		return r[:end]
	}
	return r[:]
}

func appendReporters(b []byte, r *Reporters) []byte {
	b = codec.AppendUint(b, len(r.list()))
	for _, name := range r.list() {
		b = codec.AppendUint(b, name)
	}
	return b
}

func readReporters(in *codec.Reader) (r Reporters) {
	for i := range in.UintUpTo(uint64(len(r))) {
		r[i] = uint32(in.UintUpTo(math.MaxUint32))
	}
	clear(r[len(r.list()):])
	return r
}
