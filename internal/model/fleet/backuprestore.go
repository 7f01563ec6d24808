package fleet

import "cmp"

// Restores says which backup is being restored into the fleet. It is part of the map, so that it outlives the directory as
// the half-filled tables do.
type Restores struct {
	Ended uint64 `json:"ended,omitempty"` // How many restores have ended.

	// Backup is the ID of the one whose restore has begun since, if any, and Era is when it began.
	Backup string `json:"backup,omitempty"`
	Era    Era    `json:"era,omitempty"`

	Loading bool `json:"loading,omitempty"` // It has disowned the tables' earlier request IDs.
}

func mergeRestores(a, b Restores) Restores {
	order := cmp.Or(cmp.Compare(a.Ended, b.Ended), cmp.Compare(a.Era, b.Era), cmp.Compare(a.Backup, b.Backup))
	if order < 0 || order == 0 && b.Loading {
		return b
	}
	return a
}
