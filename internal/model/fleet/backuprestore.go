package fleet

import (
	"cmp"

	"github.com/cellstone/cellstone/internal/model/kv"
)

// Restores says which backup is being restored into the fleet. It is part of the map, so that it outlives the directory as
// the half-filled tables do.
type Restores struct {
	Ended uint64 `json:"ended,omitempty"` // How many restores have ended.

	// Backup is the ID of the one whose restore has begun since, if any, and Era is when it began.
	Backup string `json:"backup,omitempty"`
	Era    Era    `json:"era,omitempty"`

	Loading bool `json:"loading,omitempty"` // It has disowned the tables' earlier request IDs.

	// Run is the number of the latest run of a restore's command. It only rises, and each run overtakes all earlier ones.
	// A run has no number, and is overtaken only by the restore's end, until release.Protocol15 is active.
	Run uint64 `json:"run,omitempty"`
}

// Allows reports whether a run may act: no later one has begun, and its restore has not ended.
func (r Restores) Allows(run uint64) bool { return run == 0 || r.Backup != "" && r.Run == run }

// Present returns the number of the restore that is under way, or comes next. The first has 1.
func (r Restores) Present() uint64 { return r.Ended + 1 }

// Fill returns that of a table, given the number of the last restore that began to load it, or zero. So no table's record has to
// change when a restore ends.
func (r Restores) Fill(filledBy uint64) kv.Fill {
	if filledBy == r.Present() {
		return kv.Fill(2*filledBy - 1)
	}
	return kv.Fill(2 * filledBy)
}

func mergeRestores(a, b Restores) Restores {
	order := cmp.Or(cmp.Compare(a.Ended, b.Ended), cmp.Compare(a.Era, b.Era), cmp.Compare(a.Backup, b.Backup))
	if order < 0 {
		a, b = b, a
	}
	a.Loading, a.Run = a.Loading || order == 0 && b.Loading, max(a.Run, b.Run)
	return a
}
