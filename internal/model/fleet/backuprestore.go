package fleet

import "cmp"

// Restores says which backup is being restored into the fleet. It is part of the map, so that it outlives the directory as
// the half-filled tables do.
type Restores struct {
	Ended uint64 `json:"ended,omitempty"` // How many restores have ended.

	// Backup is the ID of the one whose restore has begun since, if any, and Era is when it began.
	Backup string `json:"backup,omitempty"`
	Era    Era    `json:"era,omitempty"`
}

func mergeRestores(a, b Restores) Restores {
	if cmp.Or(cmp.Compare(a.Ended, b.Ended), cmp.Compare(a.Era, b.Era), cmp.Compare(a.Backup, b.Backup)) < 0 {
		return b
	}
	return a
}
