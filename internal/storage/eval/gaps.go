package eval

import (
	"slices"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// A Gap is an interval of versions that a home's range may never have had, because it began an epoch by a failover or an
// adoption. The range records it from its own state, so it is true of whichever disks the range has now.
type Gap struct {
	Left  fleet.Epoch  // The epoch that the range was in before.
	After kv.Timestamp // Its last entry from that epoch.
	Until kv.Timestamp // Its clock when the new epoch began.

	Adopted bool // It was the home before too.
}

// Gaps are those of a range since it became the home, oldest first. The unused ones are zero.
type Gaps [2]Gap

func (g *Gaps) list() []Gap {
	if unused := slices.Index(g[:], Gap{}); unused >= 0 {
		return g[:unused]
	}
	return g[:]
}

// add makes room by merging the older gaps. That can only lengthen a salvage's list.
func (g *Gaps) add(gap Gap) {
	if used := len(g.list()); used < len(g) {
		g[used] = gap
		return
	}
	g[0].After, g[0].Until = min(g[0].After, g[1].After), max(g[0].Until, g[1].Until)
	g[0].Adopted = g[0].Adopted || g[1].Adopted
	g[1] = gap
}

// covers reports whether the gaps are all that the range can have had since an epoch. They are not if the span has moved
// since its last failover or adoption, which began lossEpoch.
func (g *Gaps) covers(since, lossEpoch fleet.Epoch) bool {
	return lossEpoch <= since || g[0].Left != 0 && g[0].Left <= since
}

// inherited reports whether the range brought a version into an epoch, or past it, by an adoption. That epoch's followers
// may have been backfilled from other disks, which lacked the version.
func (g *Gaps) inherited(version kv.Version, epoch fleet.Epoch) bool {
	return slices.ContainsFunc(g.list(), func(gap Gap) bool { return gap.Adopted && gap.Left < epoch && version <= gap.Until })
}

// mayLack reports whether a version that a copy of some epoch has lies in a gap. If the copy is from before the gap, its
// versions beyond Until are in it too: the range's clock may have gone back.
func (g *Gaps) mayLack(version kv.Version, epoch fleet.Epoch) bool {
	return slices.ContainsFunc(g.list(), func(gap Gap) bool {
		return gap.After < version && (version <= gap.Until || epoch <= gap.Left)
	})
}

// lastEntry returns how far the range has the writes of its present epoch. It understates that for a home with no follower.
func (s *Span) lastEntry() kv.Timestamp {
	switch {
	case s.Incomplete:
		return 0
	case s.Role.Mode == Following:
		return s.Through
	}
	return max(s.Backlog.Start, s.Backlog.Last)
}

// gapsIn returns the gaps with which the range begins a new epoch. Only a move that it took part in leaves none.
func (s *Span) gapsIn(next Role, moved bool, now kv.Timestamp) Gaps {
	if next.Mode == Following || s.Role.Mode == Unassigned {
		return Gaps{}
	}
	gaps := s.Gaps
	if !moved {
		gaps.add(Gap{Left: s.Role.Epoch, After: s.lastEntry(), Until: now, Adopted: s.Role.Mode != Following})
	}
	return gaps
}

func appendGaps(b []byte, g *Gaps) []byte {
	b = codec.AppendUint(b, len(g.list()))
	for _, gap := range g.list() {
		b = codec.AppendInt(codec.AppendInt(codec.AppendUint(b, gap.Left), gap.After), gap.Until)
		b = codec.AppendUint(b, codec.Flag(gap.Adopted, uint64(1)))
	}
	return b
}

func readGaps(r *codec.Reader) (g Gaps) {
	for i := range r.UintUpTo(uint64(len(g))) {
		g[i] = Gap{Left: fleet.Epoch(r.Uint()), After: kv.Timestamp(r.Int()), Until: kv.Timestamp(r.Int()), Adopted: r.UintUpTo(1) == 1}
	}
	return g
}
