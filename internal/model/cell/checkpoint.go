package cell

import "time"

// A Checkpoint describes the rows that a node saved from a replica before a trust overwrote or discarded it.
type Checkpoint struct {
	ID    string    `json:"id"` // Unique on its node.
	Range Range     `json:"range"`
	Saved time.Time `json:"saved"`
	Rows  uint64    `json:"rows"`
	Bytes uint64    `json:"bytes"` // Of its file.

	// Table is the name that the range's table had, if the node knew it. The cell's map may have lost that table.
	Table string `json:"table,omitempty"`

	// LastWrite is the range's hybrid logical clock at the end of the replica's log.
	LastWrite int64 `json:"last_write"`

	// Damaged says that the file cannot be read. Only ID and Bytes are known then.
	Damaged bool `json:"damaged,omitempty"`

	// Pending says that the replica is still running as it was saved, and may be erased at any moment. It is not stored.
	Pending bool `json:"pending,omitempty"`
}
