package eval

import (
	"math"
	"slices"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// Former lists the followers that a home has dropped in its epoch, the latest first. A restored directory may name one
// of them again. See journal/2080-a-restored-directory-brought-back-a-former-standby.md.
type Former [8]FormerFollower

// A FormerFollower is a copy that a home has dropped, and how far the home had answered it. Its Copy is zero in an
// unused place.
type FormerFollower struct {
	Copy keyspace.TableID
	Sent kv.Timestamp
}

func (f *Former) list() []FormerFollower {
	if end := slices.IndexFunc(f[:], func(one FormerFollower) bool { return one.Copy == 0 }); end >= 0 {
		return f[:end]
	}
	return f[:]
}

// noteDropped lists the followers that are not among the next ones.
func (s *Span) noteDropped(next [2]keyspace.TableID) {
	for _, f := range s.Outbox.Followers {
		if f.Copy != 0 && !slices.Contains(next[:], f.Copy) {
			copy(s.Former[1:], s.Former[:])
			s.Former[0] = FormerFollower{Copy: f.Copy, Sent: f.Sent}
		}
	}
}

// formerStandbyIn reports whether a restored directory names a standby that this home has dropped, and how far the
// home can have answered it. Any other standby that the home does not know is a sign that the home has gone back.
func (e *Evaluator) formerStandbyIn(a Assign) (sent kv.Timestamp, found bool) {
	s, standby := &e.batch.Meta.Span, a.Followers[0]
	own, next := s.Role.Revision, a.Role.Revision
	staysHome := a.Role.Epoch == s.Role.Epoch && (a.Role.Mode == Home || a.Role.Mode == Frozen)
	if !staysHome || standby == 0 || s.Outbox.follower(standby) != nil || next.Era() <= own.Era() {
		return 0, false
	}
	listed := s.Former.list()
	for _, f := range listed {
		if f.Copy == standby {
			return f.Sent, true
		}
	}
	// A full list may have forgotten it. A home that has gone back has missed at least two revisions, which are the start
	// and the end of the standby's backfill.
	return e.inheritedClock, len(listed) == len(s.Former) && next.Count() <= own.Count()+1
}

func appendFormer(b []byte, f *Former) []byte {
	listed := f.list()
	b = codec.AppendUint(b, uint64(len(listed)))
	for _, one := range listed {
		b = codec.AppendInt(codec.AppendUint(b, one.Copy), one.Sent)
	}
	return b
}

func readFormer(r *codec.Reader) (f Former) {
	for i := range min(r.UintUpTo(uint64(len(f))), uint64(len(f))) {
		f[i] = FormerFollower{Copy: keyspace.TableID(r.UintUpTo(math.MaxUint32)), Sent: kv.Timestamp(r.Int())}
	}
	clear(f[len(f.list()):])
	return f
}
