package fleet

import (
	"slices"

	"github.com/cellstone/cellstone/internal/model/kv"
)

// Doubts reports whether the span's home may lack writes from before a retired copy's Cut. If the record does not say,
// it may unless every later epoch that could have lost writes is known to have begun with a failover that left no gap.
// See journal/bugs/5530-an-older-record-has-no-doubt.md.
func (s Span) Doubts(r RetiredCopy) bool {
	if r.Doubted || r.DoubtKnown || r.Failover == 0 || !r.CutKnown {
		return r.Doubted
	}
	for ended := r.Epoch + 1; ended < s.Epoch; ended++ {
		i := slices.IndexFunc(s.RetiredCopies, func(later RetiredCopy) bool { return later.Failover != 0 && later.Epoch == ended })
		if i < 0 && ended < s.LossEpoch || i >= 0 && s.RetiredCopies[i].Left() == LeftGap {
			return true
		}
	}
	return false
}

// WithDoubtsOf returns the span with what its previous record Doubts written down, so that later epochs are not
// taken for adoptions.
func (s Span) WithDoubtsOf(previous Span) Span {
	s.RetiredCopies = slices.Clone(s.RetiredCopies)
	for i, r := range s.RetiredCopies {
		s.RetiredCopies[i].Doubted, s.RetiredCopies[i].DoubtKnown = previous.Doubts(r), r.Failover != 0
	}
	return s
}

// LossBegan returns the NewHomeBegan of the failover that began the LossEpoch, if the span has moved since and still keeps
// that failover's old home. Otherwise it returns zero. The ranges know only when their present epoch began.
func (s Span) LossBegan() kv.Version {
	for _, r := range s.RetiredCopies {
		if s.Epoch > s.LossEpoch && r.Epoch+1 == s.LossEpoch && r.NewHomeBegan != 0 {
			return r.NewHomeBegan
		}
	}
	return 0
}
