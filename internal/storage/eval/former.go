package eval

import (
	"cmp"
	"math"
	"slices"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// A role may name a follower that the home does not know, and that has data all the same. There are two causes, and to
// mistake either for the other loses jobs.
//
//   - The home has gone back to before it had that follower. The follower is ahead, and a span of jobs must move to it.
//   - The directory has gone back to before it dropped that follower. The follower is stale, and must be backfilled.
//
// So a range remembers how far it had answered the followers that it has dropped. One that returns gets its mark back,
// and is ahead only if it has more than that. The list is part of each entry, so it is bounded, and a summary stands in
// for the followers that have been evicted from it. The summary never applies to a follower that the directory added
// after the range's last role. See journal/bugs/2100-a-home-that-missed-revisions-took-a-former-standby-to-be-ahead.md.

// Former lists followers that a range has dropped, the latest first.
type Former [8]FormerFollower

// A FormerFollower is a copy that a home has dropped, and how far the home had answered it. Its Copy is zero in an
// unused place.
type FormerFollower struct {
	Copy keyspace.TableID
	Sent kv.Timestamp

	// Unchecked says that it had not been compared with the range, and so may have writes that the range has lost.
	Unchecked bool
}

// Evicted sums up the followers for which Former had no room. Each figure is one more than a FormerFollower.Sent, so
// that zero means none.
type Evicted struct {
	Greatest       kv.Timestamp // Among all of them.
	LeastUnchecked kv.Timestamp // Among those that were Unchecked.
}

func (f *Former) list() []FormerFollower {
	if end := slices.IndexFunc(f[:], func(one FormerFollower) bool { return one.Copy == 0 }); end >= 0 {
		return f[:end]
	}
	return f[:]
}

// addFormer lists a follower. A full list evicts its oldest that is not Unchecked, or else its oldest.
func (s *Span) addFormer(dropped FormerFollower) {
	list := slices.Concat([]FormerFollower{dropped}, s.Former.list())
	if len(list) > len(s.Former) {
		victim := len(list) - 1
		for i, f := range list {
			if !f.Unchecked {
				victim = i
			}
		}
		s.Evicted.add(list[victim])
		list = slices.Delete(list, victim, victim+1)
	}
	copy(s.Former[:], list)
}

func (v *Evicted) add(f FormerFollower) {
	v.Greatest = max(v.Greatest, f.Sent+1)
	if f.Unchecked && (v.LeastUnchecked == 0 || f.Sent < v.LeastUnchecked) {
		v.LeastUnchecked = f.Sent + 1
	}
}

// mark returns the Sent for a follower that may be any of the evicted ones. Where the summary cannot tell whether the
// follower is ahead, it errs on the side that loses nothing. A table's copy that seems to be ahead is only kept for a
// salvage. A copy of jobs would replace its home, and every job that was accepted since it was dropped would be lost.
func (v *Evicted) mark(ofJobs bool) kv.Timestamp {
	if ofJobs || v.LeastUnchecked == 0 {
		return v.Greatest - 1
	}
	return v.LeastUnchecked - 1
}

// noteDropped lists the followers that are not among the next ones.
func (e *Evaluator) noteDropped(next [2]keyspace.TableID) {
	span := &e.batch.Meta.Span
	for _, f := range span.Backlog.Followers {
		if f.Copy != 0 && !slices.Contains(next[:], f.Copy) {
			span.addFormer(FormerFollower{Copy: f.Copy, Sent: f.Sent, Unchecked: !e.hasAllOf(f) || f.returned()})
		}
	}
}

// uncompared returns the former followers that were Unchecked, and the incoming copy if it would be. It adds those of some
// copies that the range has no record of, since it may have gone back to before it had them.
func (e *Evaluator) uncompared(givenUp []keyspace.TableID) (copies []keyspace.TableID) {
	span := &e.batch.Meta.Span
	for _, id := range givenUp {
		if !slices.ContainsFunc(span.Former.list(), func(f FormerFollower) bool { return f.Copy == id }) {
			copies = append(copies, id)
		}
	}
	for _, f := range slices.Backward(span.Former.list()) {
		if f.Unchecked {
			copies = append(copies, f.Copy)
		}
	}
	if incoming := span.Backlog.Followers[1]; incoming.Copy != 0 && !e.hasAllOf(incoming) {
		copies = append(copies, incoming.Copy)
	}
	return copies
}

// returningFollowers returns those of a new role's followers that the range may have dropped, each in its place. They
// lack entries that are gone, so they are Lost. A later epoch than the last role's has none, because it begins with a
// standby that is equal to its home. The exception is an epoch that a restored directory had overruled, and that another
// has brought back. Its followers are from an earlier era than the last role.
func (e *Evaluator) returningFollowers(last Role, a Assign) (returning [2]Follower) {
	span := &e.batch.Meta.Span
	if a.Role.Mode != Home && a.Role.Mode != Frozen {
		return returning
	}
	for i, id := range a.Followers {
		joined := cmp.Or(a.Added[i], a.Handover)
		overruled := joined != 0 && joined.Era() < last.Revision.Era()
		if id == 0 || span.Backlog.follower(id) != nil || a.Role.Epoch > last.Epoch && !overruled {
			continue
		}
		place := slices.IndexFunc(span.Former[:], func(f FormerFollower) bool { return f.Copy == id })
		switch {
		case place >= 0:
			returning[i] = Follower{Copy: id, Lost: true, Sent: span.Former[place].Sent}
		case span.Evicted.Greatest != 0 && a.Added[i] <= last.Revision:
			returning[i] = Follower{Copy: id, Lost: true, Sent: span.Evicted.mark(fleet.IsSystem(e.bounds.Table))}
		}
	}
	return returning
}

// takeBack replaces a follower that has just been added with what returningFollowers knew of it. Its receiver compares
// itself with what this leader has inherited, so the mark goes there too.
func (e *Evaluator) takeBack(place int, f Follower) {
	followers := &e.batch.Meta.Span.Backlog.Followers
	followers[place] = f
	if other := followers[1-place].Copy; other != 0 && e.inherited[place].Copy == other {
		e.inherited[1-place] = e.inherited[place]
	}
	e.inherited[place] = f
}

func appendFormer(b []byte, f *Former, v Evicted) []byte {
	listed := f.list()
	b = codec.AppendUint(b, uint64(len(listed)))
	for _, one := range listed {
		b = codec.AppendInt(codec.AppendUint(b, uint64(one.Copy)<<1|codec.Flag(one.Unchecked, 1)), one.Sent)
	}
	return codec.AppendInt(codec.AppendInt(b, v.Greatest), v.LeastUnchecked)
}

func readFormer(r *codec.Reader) (f Former, v Evicted) {
	for i := range min(r.UintUpTo(uint64(len(f))), uint64(len(f))) {
		bits := r.UintUpTo(math.MaxUint32<<1 | 1)
		f[i] = FormerFollower{Copy: keyspace.TableID(bits >> 1), Sent: kv.Timestamp(r.Int()), Unchecked: bits&1 != 0}
	}
	clear(f[len(f.list()):])
	v.Greatest = kv.Timestamp(r.Int())
	v.LeastUnchecked = kv.Timestamp(r.Int())
	if f[0].Copy == 0 {
		return Former{}, Evicted{}
	}
	return f, v
}
