package adminapi

import (
	"time"

	"github.com/cellstone/cellstone/internal/model/keyspace"
)

// The methods that read and delete the checkpoints of the node that is called.
var (
	MethodCheckpoints      = Declare[CheckpointRequest, []Checkpoint]("checkpoints", NeedLook)
	MethodReadCheckpoint   = Declare[CheckpointRequest, CheckpointPage]("read-checkpoint", NeedAdmin)
	MethodForgetCheckpoint = Declare[CheckpointRequest, None]("forget-checkpoint", NeedAdmin).Logged("node salvage --forget")
)

// A RivalCopy is one of the copies from which a range could go on. They may be from different histories, and then none of
// these facts proves which has the writes that matter.
type RivalCopy struct {
	Node       string    `json:"node"`
	Learner    bool      `json:"learner,omitempty"`
	Left       bool      `json:"left,omitempty"` // The range has left the node.
	Generation uint64    `json:"generation"`
	Term       uint64    `json:"term"` // Of the last entry in its log.
	Index      uint64    `json:"index"`
	Applied    uint64    `json:"applied"`
	LastWrite  time.Time `json:"last_write,omitzero"` // That it has applied, by the range's clock.

	// Trust names the nodes to trust, and Commands trust them. All the voters' copies have the same, because a Raft
	// election chooses among those.
	Trust    []string `json:"trust"`
	Commands []string `json:"commands"`
}

// A Checkpoint holds the rows of a replica that a trust has overwritten or discarded.
type Checkpoint struct {
	ID    string `json:"id"`
	Range uint64 `json:"range"`
	Table string `json:"table"`

	// Internal says that the table is Cellstone's own, which clients cannot read.
	Internal bool `json:"internal,omitempty"`

	// TableLost says that the cell's map lacks the table, which was made in writes that were lost.
	TableLost bool `json:"table_lost,omitempty"`

	// Pending says that the replica has yet to be replaced. Its table may have a row one moment, and lack it the next.
	Pending bool `json:"pending,omitempty"`

	Rows      uint64    `json:"rows"`
	Bytes     uint64    `json:"bytes"`
	Saved     time.Time `json:"saved,omitzero"`
	LastWrite time.Time `json:"last_write,omitzero"`
	Damaged   bool      `json:"damaged,omitempty"` // Only its ID and its size are known.
}

// A CheckpointRequest names its node as a TrustRequest does.
type CheckpointRequest struct {
	Node   string `json:"node,omitempty"`
	CellID string `json:"cell_id,omitempty"`
	ID     string `json:"id,omitempty"`
	Cursor []byte `json:"cursor,omitempty"` // The last page's Next.
}

// A CheckpointPage has some of a checkpoint's rows, even those that have expired. They have no epoch.
type CheckpointPage struct {
	Rows []DroppedWrite `json:"rows"`
	Next []byte         `json:"next,omitempty"`

	// The replica's positions.
	First keyspace.Position `json:"first"`
	Last  keyspace.Position `json:"last"`
}
