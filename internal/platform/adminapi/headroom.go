package adminapi

import (
	"github.com/cellstone/cellstone/internal/model/job"
)

// Load is what a cell has been doing in the last few seconds, and what it could do.
type Load struct {
	RequestsPerS int     `json:"requests_per_s"` // Clients' reads and writes.
	Busy         float64 `json:"busy"`           // Of its busiest node, from 0 to 1.
	Refusing     bool    `json:"refusing"`       // For load.

	AnsweredPerS int `json:"answered_per_s"` // Leaves out the fleet's own work, such as standbys' pulls.
	RefusedPerS  int `json:"refused_per_s"`  // For load.
	FailedPerS   int `json:"failed_per_s"`   // Refused or unknown for any other reason, such as a cell that is down.

	// From a request's arrival at a node to its answer. Both are zero if there was none.
	P50Ms float64 `json:"p50_ms"`
	P99Ms float64 `json:"p99_ms"`

	Hottest []HotRange `json:"hot_ranges,omitempty"` // The busiest first.

	// The cell has been seen to refuse load at about CapacityPerS if Reached is set.
	// Otherwise that is an estimate, and errs low.
	CapacityPerS int  `json:"capacity_per_s"`
	Reached      bool `json:"capacity_reached"`

	Copies    map[uint32]int      `json:"requests_by_copy,omitempty"` // A second, by the cell's own IDs.
	FreeBytes uint64              `json:"free_bytes"`                 // On the disks of its storage nodes.
	Pools     map[string]PoolLoad `json:"pools,omitempty"`
}

// A HotRange is one of a cell's busiest.
type HotRange struct {
	ID           uint64 `json:"id"`
	Table        string `json:"table"`
	Leader       string `json:"leader"`
	RequestsPerS int    `json:"requests_per_s"`
	Bytes        uint64 `json:"bytes"`
}

// PoolLoad is what a pool's tasks have set aside, and what its live nodes have left.
type PoolLoad struct {
	Used job.Resources `json:"used"`
	Free job.Resources `json:"free"`
}

// Room says whether something would fit.
type Room string

// Unproven is more than is known to fit, and not known to be too much.
const (
	Fits     Room = "yes"
	Unproven Room = "unproven"
	NoRoom   Room = "no"
)

// A Forecast says what would follow the loss of a cell or a region, and its failover.
type Forecast struct {
	Lost   string `json:"lost"`
	Region bool   `json:"region,omitempty"`
	Room   Room   `json:"room"`
	Why    string `json:"why,omitempty"` // Unless there is room.

	// Inferred says that a lost cell does not answer, so its load is taken to be like the others'.
	RequestsPerS int  `json:"requests_per_s"`
	Inferred     bool `json:"inferred,omitempty"`

	NewHomes []NewHome `json:"heirs"`
	Stranded int       `json:"stranded_spans,omitempty"` // They have no standby that would be left.

	// New homes have the data already. These are for new standbys, and for the tasks,
	// which can go to any cell that is left.
	Bytes     uint64              `json:"bytes"`
	FreeBytes uint64              `json:"free_bytes"`
	Pools     map[string]PoolLoad `json:"pools,omitempty"`
}

// A NewHome is a cell on which some of a lost load would land. Its figures are requests a second.
type NewHome struct {
	Cell     string `json:"cell"`
	Spans    int    `json:"spans"`
	Own      int    `json:"own_per_s"`
	Adopts   int    `json:"adopts_per_s"`
	Capacity int    `json:"capacity_per_s"`
	Room     Room   `json:"room"`
}
