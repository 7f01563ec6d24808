package cell

import (
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/keyspace"
)

// TermsPerTrust is the least by which `cellstone node trust` raises a range's Raft term. It is more elections than a
// range holds in years of ordinary faults, so all that is written afterwards outranks the writes that were given up.
const TermsPerTrust = 1 << 20

// A TrustEpoch names the last time that an operator had given up some of a range's writes when an entry was written. It
// is the entry's term divided by TermsPerTrust, so it is zero in a range that was never trusted.
//
// A node that was given up may return with generations that the range never had. Their numbers are higher than the
// range's own, so they would pass for news, and could drop the replicas that hold every write since. But within one
// history, terms and generations only rise together. So a later generation with a lower TrustEpoch is from a history
// that was given up. See journal/bugs/910.
type TrustEpoch uint64

// maxClockEpoch keeps terms below 2^53, which any reader of JSON can hold, whatever a clock says.
const maxClockEpoch = 1 << 32

// TrustEpochOf returns the epoch of the entries of a Raft term.
func TrustEpochOf(term uint64) TrustEpoch { return TrustEpoch(term / TermsPerTrust) }

// TermAfterTrust returns the term that a replica moves to when an operator trusts it.
//
// The new epoch is the Unix time in seconds, unless the replica's own epoch is that high already. Counting the trusts
// would not do, because the trusted disk may be a copy from before an earlier trust. See journal/bugs/937.
func TermAfterTrust(term uint64, now time.Time) uint64 {
	byClock := TrustEpoch(min(max(now.Unix(), 0), maxClockEpoch))
	epoch := max(TrustEpochOf(term)+1, byClock)
	return uint64(epoch)*TermsPerTrust + term%TermsPerTrust
}

// LatestTrustEpoch returns the latest epoch of any range that the cell has or had.
func (m *Map) LatestTrustEpoch() (latest TrustEpoch) {
	for i := range m.Ranges {
		latest = max(latest, m.Ranges[i].latestEpoch())
	}
	for _, t := range m.Tables {
		latest = max(latest, t.FreedEpoch(keyspace.Whole(t.ID)))
	}
	return latest
}

func (p *Placement) latestEpoch() TrustEpoch {
	if p.Trusted != nil {
		return max(p.TrustEpoch, p.Trusted.TrustEpoch)
	}
	return p.TrustEpoch
}

// A FreedTrust is the epoch in which some ranges were when their cell freed them.
type FreedTrust struct {
	Bounds keyspace.Bounds `json:"bounds"`
	Epoch  TrustEpoch      `json:"epoch"`
}

// FreedEpoch returns the latest epoch of the freed ranges that overlap bounds.
func (t Table) FreedEpoch(bounds keyspace.Bounds) (latest TrustEpoch) {
	for _, freed := range t.FreedTrusts {
		if freed.Bounds.Overlaps(bounds) {
			latest = max(latest, freed.Epoch)
		}
	}
	return latest
}

// KeepingOnly returns the row of a copy that is to keep only some parts, with the trusts of the ranges that this frees.
func (m *Map) KeepingOnly(t Table, parts []keyspace.Bounds) Table {
	t.Parts, t.FreedTrusts = parts, slices.Clone(t.FreedTrusts)
	for _, p := range m.RangesIn(keyspace.Whole(t.ID)) {
		bounds, epoch := p.Bounds, p.latestEpoch()
		if epoch == 0 || slices.ContainsFunc(parts, bounds.Overlaps) {
			continue
		}
		if n := len(t.FreedTrusts); n > 0 && bounds.First > 0 {
			if last := &t.FreedTrusts[n-1]; last.Epoch == epoch && last.Bounds.Last == bounds.First-1 {
				last.Bounds.Last = bounds.Last
				continue
			}
		}
		t.FreedTrusts = append(t.FreedTrusts, FreedTrust{Bounds: bounds, Epoch: epoch})
	}
	return t
}
