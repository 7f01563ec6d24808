package eval

import (
	"math"
	"slices"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// A standby that has been replaced is erased only on proof that its successor has all its writes. The proof has two
// parts, and both come from the log of the home's range, so that they are of one history: the range had all that the
// standby had when it dropped it, and the successor has since acknowledged that much.
// See journal/3071-the-proof-that-frees-a-replaced-standby.md.

// Replaced is what a range knew of a standby when it dropped it.
type Replaced struct {
	Copy keyspace.TableID
	fleet.Tail

	// Compared says that the standby had nothing that the range lacked. Otherwise only its own cell can tell, by the Tail.
	Compared bool

	// Earlier is a standby that was dropped before this one, and was Compared. It had been sent no more.
	Earlier keyspace.TableID

	// See fleet.FinalFigure.
	Clock, Named kv.Timestamp
}

// An Outgoing names a standby whose fleet.FinalFigure the directory awaits, and the epoch in which it was one.
type Outgoing struct {
	Copy  keyspace.TableID `json:"Copy"`
	Epoch fleet.Epoch      `json:"Epoch"`
}

// noteReplaced runs before the range takes a new role.
func (e *Evaluator) noteReplaced(a Assign) {
	meta := &e.batch.Meta
	span := &meta.Span
	standby, last := span.Backlog.Followers[0], span.Replaced
	if !slices.ContainsFunc(a.Outgoing, func(o Outgoing) bool { return last.covers(o.Copy) }) {
		span.Replaced, last = Replaced{}, Replaced{}
	}
	isHome := span.Role.Mode == Home || span.Role.Mode == Frozen
	if !isHome || !slices.Contains(a.Outgoing, Outgoing{Copy: standby.Copy, Epoch: span.Role.Epoch}) {
		return
	}
	next := Replaced{Copy: standby.Copy, Tail: span.Backlog.tail(standby), Clock: meta.Clock, Named: meta.Clock}
	next.Compared = e.hasAllOf(standby) && !standby.returned()
	if last.Compared {
		next.Earlier = last.Copy
		next.Sent = max(next.Sent, last.Sent)
	}
	if unnamed := span.Backlog.FirstWrites[MaxFirstWrites-1].Version; unnamed != 0 {
		next.Named = unnamed - 1
	}
	span.Replaced = next
}

func (r *Replaced) covers(standby keyspace.TableID) bool {
	return standby != 0 && (standby == r.Copy || standby == r.Earlier)
}

// finalFigures returns the range's part of the figure for each of Assign.Outgoing.
func (e *Evaluator) finalFigures(a Assign) (figures []fleet.FinalFigure) {
	span := &e.batch.Meta.Span
	replaced := &span.Replaced
	for _, o := range a.Outgoing {
		figure := fleet.FinalFigure{Copy: o.Copy, Unknown: !replaced.covers(o.Copy), AwaitsSuccessor: true}
		if successor := span.Backlog.follower(a.Successor); successor != nil {
			figure.AwaitsSuccessor = !e.isFollowedBy(*successor) || successor.Copied < min(replaced.Sent, span.Backlog.Last)
			figure.SentToSuccessor = successor.Sent
		}
		if o.Copy == replaced.Copy && !replaced.Compared {
			figure.History = fleet.NewHistory(e.bounds.First, e.bounds.Last, &replaced.Tail)
			figure.Clock, figure.Named = replaced.Clock, replaced.Named
		}
		figures = append(figures, figure)
	}
	return figures
}

// isFollowedBy reports whether a follower is known to have this range's history as far as Copied. One that has acknowledged
// nothing may have been backfilled from other disks of the range. A comparison would then have found it Ahead, but a
// retired range becomes warm without one.
func (e *Evaluator) isFollowedBy(f Follower) bool {
	if f.Reported {
		return !f.behind()
	}
	mode := e.batch.Meta.Span.Role.Mode
	return (mode == Home || mode == Frozen) && !f.Ahead && !e.awaits(f)
}

func appendReplaced(b []byte, r *Replaced) []byte {
	b = codec.AppendUint(b, uint64(r.Copy)<<1|codec.Flag(r.Compared, 1))
	b = fleet.AppendTail(codec.AppendUint(b, r.Earlier), &r.Tail)
	return codec.AppendInt(codec.AppendInt(b, r.Clock), r.Clock-r.Named)
}

func readReplaced(in *codec.Reader) (r Replaced) {
	bits := in.UintUpTo(math.MaxUint32<<1 | 1)
	r.Copy, r.Compared = keyspace.TableID(bits>>1), bits&1 != 0
	r.Earlier = keyspace.TableID(in.UintUpTo(math.MaxUint32))
	r.Tail = fleet.ReadTail(in)
	r.Clock = kv.Timestamp(in.Int())
	r.Named = r.Clock - kv.Timestamp(in.Int())
	if r.Copy == 0 {
		return Replaced{}
	}
	return r
}

// skipFormat6Figure reads past what folder format 6 stored of a replaced standby. That is no proof, so a copy that still
// awaits its figure is kept for a salvage.
func skipFormat6Figure(r *codec.Reader) {
	r.Uint()
	fleet.ReadTail(r)
	r.Uint()
	r.Int()
}

// skipFormat6Reporters reads past the names of leaders that folder format 6 stored with such a figure.
func skipFormat6Reporters(r *codec.Reader) {
	for range r.UintUpTo(8) {
		r.Uint()
	}
}
