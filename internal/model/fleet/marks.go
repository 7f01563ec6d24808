package fleet

import (
	"cmp"
	"math"
	"slices"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// A Mark says that every range of a home within some bounds had committed a write or a delete of at least some version. The
// directory keeps marks, so that a home can find out that it has gone back even if it has no follower to ask.
//
// A mark can only prove a loss. So it may be stale, lowered or dropped, and a missing one closes nothing.
// See journal/5300-a-restored-home-with-no-follower-to-ask.md.
type Mark struct {
	Bounds  keyspace.Bounds `json:"bounds"`
	Version kv.Version      `json:"version"`

	// An operator accepts a loss by beginning a later one of either.
	Epoch      Epoch           `json:"epoch"`
	TrustEpoch cell.TrustEpoch `json:"trust_epoch,omitempty"`
}

// IsOf reports whether the mark is about a span's present home.
func (m Mark) IsOf(s Span) bool { return m.Epoch == s.Epoch && m.Bounds.Overlaps(s.Bounds(s.Home)) }

// OwnMarks returns the marks that a span's record itself amounts to. No range of an Overtaken home passes its one.
func (s Span) OwnMarks() []Mark {
	if s.Overtaken != s.Epoch {
		return nil
	}
	return []Mark{{Bounds: s.Bounds(s.Home), Version: kv.MaxTimestamp, Epoch: s.Epoch, TrustEpoch: ^cell.TrustEpoch(0)}}
}

// Condense reduces the marks of all of a span's ranges to at most 2*exact+1. The latest stay as they are, because a restore
// loses the latest writes. Neighbors among the others are merged, and take the lower version.
func Condense(marks []Mark, exact int) (condensed []Mark) {
	byPosition := func(a, b Mark) int { return cmp.Compare(a.Bounds.First, b.Bounds.First) }
	marks = slices.SortedFunc(slices.Values(marks), byPosition)
	latest := slices.SortedStableFunc(slices.Values(marks), func(a, b Mark) int { return cmp.Compare(b.Version, a.Version) })
	latest = latest[:min(exact, len(latest))]
	merging := false
	for _, m := range marks {
		isExact := slices.Contains(latest, m)
		if merging && !isExact {
			run := &condensed[len(condensed)-1]
			run.Bounds.Last = max(run.Bounds.Last, m.Bounds.Last)
			run.Version, run.TrustEpoch = min(run.Version, m.Version), min(run.TrustEpoch, m.TrustEpoch)
		} else {
			condensed = append(condensed, m)
		}
		merging = !isExact
	}
	return slices.DeleteFunc(condensed, func(m Mark) bool { return m.Version == 0 })
}

// CellMarks are the marks of all of a cell's homes. The directory stores them as they come, and gives them back to each new
// span manager of the cell.
type CellMarks struct {
	Cell    string `json:"cell"`
	Encoded []byte `json:"encoded,omitempty"`
}

// EncodeMarks returns a CellMarks.Encoded.
func EncodeMarks(marks []Mark) (b []byte) {
	for _, m := range marks {
		b = codec.AppendWord(codec.AppendWord(codec.AppendUint(b, m.Bounds.Table), m.Bounds.First), m.Bounds.Last)
		b = codec.AppendUint(codec.AppendUint(codec.AppendInt(b, m.Version), m.Epoch), m.TrustEpoch)
	}
	return b
}

// Decode undoes EncodeMarks.
func (c CellMarks) Decode() (marks []Mark, _ error) {
	r := codec.NewReader(c.Encoded)
	for r.More() {
		bounds := keyspace.Bounds{Table: keyspace.TableID(r.UintUpTo(math.MaxUint32)), First: keyspace.Position(r.Word()), Last: keyspace.Position(r.Word())}
		marks = append(marks, Mark{Bounds: bounds, Version: kv.Version(r.Int()), Epoch: Epoch(r.Uint()), TrustEpoch: cell.TrustEpoch(r.Uint())})
	}
	if err := r.Finish(); err != nil {
		return nil, err
	}
	return marks, nil
}
