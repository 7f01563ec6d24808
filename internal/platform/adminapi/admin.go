// Package adminapi defines what an operator can ask of a fleet, and a client that
// asks it. The protocol is JSON over HTTP, and any node answers.
package adminapi

import (
	"cmp"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/model/release"
)

// A NodeState is the cell's judgment of a node.
type NodeState string

// A suspect node has lost its leaderships and nothing else. Only a dead node's
// replicas are rebuilt.
const (
	Live    NodeState = "live"
	Suspect NodeState = "suspect"
	Dead    NodeState = "dead"
)

// Status is the state of a fleet. Scripts rely on its JSON names.
type Status struct {
	Verdict     string       `json:"verdict"` // One sentence.
	Settled     bool         `json:"settled"` // Every range is led, whole, and where it should be.
	Cells       []CellStatus `json:"cells"`
	Nodes       []NodeStatus `json:"nodes"`
	RepairBytes uint64       `json:"repair_bytes"` // Cumulative; leaves out balancing.
	Elections   uint64       `json:"elections"`    // Cumulative; leaves out hand-overs.
	Problems    []Problem    `json:"problems"`

	// StandingWords has one for each cell in which no disk may be restored yet.
	StandingWords []WordStatus `json:"standing_words,omitempty"`

	// A cell that stands alone has none of these.
	Directory *DirectoryStatus `json:"directory,omitempty"`
	Streams   []StreamStatus   `json:"streams,omitempty"`
	Backfills []BackfillStatus `json:"backfills,omitempty"`
	Headroom  []Forecast       `json:"headroom,omitempty"`

	// Spans is filled in on request. It comes from the same map as Streams, so it says which spans each stream's lag
	// and cut-off are about. The answer to a separate call does not, because a standby may be replaced in between.
	Spans []SpanStatus `json:"spans,omitempty"`

	// Failovers has those of each cell's latest outage, also after a failback.
	Failovers []FailoverRecord `json:"failovers,omitempty"`

	ClosedShards []ShardStatus `json:"closed_shards,omitempty"`
	Policy       *Policy       `json:"policy,omitempty"` // The standing order, if there is one.
}

// CellStatus sums up one cell.
type CellStatus struct {
	Name   string `json:"name"`
	ID     string `json:"id,omitempty"` // A cell that is founded again under its old name has a new one.
	Region string `json:"region"`
	Ranges int    `json:"ranges"`

	// Quorum is false when the metadata range did not answer, and the status is
	// what one node could find out by itself.
	Quorum bool `json:"quorum"`

	// CanLose is how many more nodes can fail, in the worst case, before a
	// range loses its majority. It is negative once one has.
	CanLose int `json:"can_lose"`

	// TablesWithoutMajority has the cell's own IDs of the tables and copies in which a range has no majority.
	TablesWithoutMajority []uint32 `json:"tables_without_majority,omitempty"`

	// StoppedRanges counts the ranges that have no majority or no leader. It leaves out the
	// metadata range, which holds no keys.
	StoppedRanges int `json:"stopped_ranges,omitempty"`

	// UnseenRanges counts those of StoppedRanges that may be serving, out of the controller's sight.
	UnseenRanges int `json:"unseen_ranges,omitempty"`

	Load *Load `json:"load,omitempty"` // Nil without a quorum.

	// The rest are for a fleet with a directory.
	Silent   bool   `json:"silent,omitempty"` // None of its nodes answered.
	Duty     string `json:"duty,omitempty"`   // Active, draining or failed.
	Homes    int    `json:"homes,omitempty"`  // Spans.
	Standbys int    `json:"standbys,omitempty"`

	LargestLog uint64 `json:"largest_log_bytes,omitempty"` // Among the spans whose keeper it is.
	LogFill    int    `json:"log_fill_percent,omitempty"`  // Of its room, in the fullest of their logs.

	// Unleased says that the cell answers, but that neither the directory nor one of its standbys does, so nobody
	// seems able to renew its leases.
	Unleased bool `json:"unleased,omitempty"`
}

// SilentState is the state of a silent cell's nodes, whom nobody is left to judge.
func (c CellStatus) SilentState() NodeState {
	if c.Duty == "failed" {
		return Dead
	}
	return Suspect
}

// NodeStatus describes one node.
type NodeStatus struct {
	Name     string    `json:"name"`
	Cell     string    `json:"cell"`
	Domain   string    `json:"domain"`
	Pool     string    `json:"pool"` // The one that it works for now.
	Loan     string    `json:"loan,omitempty"`
	Addr     string    `json:"addr"`
	State    NodeState `json:"state"`
	Machine  string    `json:"machine,omitempty"` // The first node of its machine, unless it is that itself.
	Draining bool      `json:"draining,omitempty"`
	Replicas int       `json:"replicas"`
	Leaders  int       `json:"leaders"`
	Bytes    uint64    `json:"bytes"`

	// Version is that of the program which last reported. Both are left out until one has.
	Version   string            `json:"version,omitempty"`
	Protocols release.Protocols `json:"protocols,omitzero"`

	// Sick says why a live node is too slow to lead: "cpu", "disk" or "network". It is left out if the node is well.
	Sick cell.Sickness `json:"sick,omitempty"`

	// ClockOffset is how far its wall clock is ahead of its cell's time. It is left out if they are within 100 ms.
	ClockOffset Millis `json:"clock_offset_ms,omitempty"`

	// TaskExposure says what its tasks can reach that they should not. It is left out if the node keeps them apart, and
	// while the cell's scheduler does not answer or has had no check-in from the node.
	TaskExposure string `json:"task_exposure,omitempty"`

	// Tasks counts those that run on it, and TakesTasks says that it may be given more. Both are left out while the
	// cell's scheduler does not answer.
	Tasks      int  `json:"tasks,omitempty"`
	TakesTasks bool `json:"takes_tasks,omitempty"`

	// Checkpoints are those that it had when it last reported.
	Checkpoints []Checkpoint `json:"checkpoints,omitempty"`

	// The command line fills these in for a local fleet.
	PID     int    `json:"pid,omitempty"`
	DataDir string `json:"data_dir,omitempty"`
}

// FullName returns CELL/NODE. A name alone is unique only within its cell.
func (n NodeStatus) FullName() string { return n.Cell + "/" + n.Name }

// NodesNamed returns every node that has one of some names, in their order. If several have the same, each is given
// its FullName as its Name. One that the status does not list has only a name.
func (s Status) NodesNamed(names []string) (nodes []NodeStatus) {
	listed := map[string][]NodeStatus{}
	for _, n := range s.Nodes {
		listed[n.Name] = append(listed[n.Name], n)
	}
	for _, name := range names {
		if len(listed[name]) == 0 {
			nodes = append(nodes, NodeStatus{Name: name})
		}
		for _, n := range listed[name] {
			if len(listed[name]) > 1 {
				n.Name = n.FullName()
			}
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// A Problem is something that is stuck or at risk.
type Problem struct {
	Code     string   `json:"code"`
	Message  string   `json:"message"`
	Cell     string   `json:"cell,omitempty"` // In a fleet of many, if it lies within one.
	Range    uint64   `json:"range,omitempty"`
	WaitsFor []string `json:"waits_for,omitempty"` // Node names.

	// DisksLost says that nodes are up, but no longer have the range. Trusting one of them would end the wait.
	DisksLost bool `json:"disks_lost,omitempty"`

	// NoCopy says that no running node has the range at all, so no trust would help.
	NoCopy bool `json:"no_copy,omitempty"`

	// Copies are set if an operator must choose between a learner's copy of the range and others.
	Copies []RivalCopy `json:"copies,omitempty"`

	// Adoptable marks, among a node's waits, a learner's copy. Only an adoption ends that wait.
	Adoptable bool `json:"adoptable,omitempty"`
}

// RangeStatus describes one range.
type RangeStatus struct {
	ID       uint64   `json:"id"`
	Cell     string   `json:"cell,omitempty"` // The command line fills it in for a fleet of many.
	Table    string   `json:"table"`          // Empty for the metadata range.
	First    string   `json:"first"`          // Positions, in hexadecimal.
	Last     string   `json:"last"`
	Leader   string   `json:"leader"`
	Replicas []string `json:"replicas"`
	Learners []string `json:"learners,omitempty"`
	Bytes    uint64   `json:"bytes"`
}

// TableSpec describes a table.
type TableSpec struct {
	Name     string `json:"name"`
	Replicas int    `json:"replicas"` // 3 or 5.

	// Feed is how long the table keeps its changes for consumers. Zero for no feed.
	Feed Millis `json:"feed_ms,omitempty"`

	// PerCell asks for a table NAME@CELL for each cell. A list has each of those, under its own name.
	PerCell bool `json:"per_cell,omitempty"`

	// The rest need a fleet with a directory.
	Regions   []string `json:"regions,omitempty"` // All its copies stay in these. Empty for any.
	NoStandby bool     `json:"no_standby,omitempty"`
	LagLimit  Millis   `json:"lag_limit_ms,omitempty"` // Zero for none.

	Home       string `json:"home,omitempty"`        // The region or the cell of its homes. Empty for any.
	WaitRemote bool   `json:"wait_remote,omitempty"` // Every write waits for the standby.
	Keeper     bool   `json:"keeper,omitempty"`      // Only some writes wait, and they may count on a keeper too.

	// Spans is SpansOwn or SpansShared. If it is empty, the directory chooses.
	Spans string `json:"spans,omitempty"`

	// Group is set only in lists, for a shared table. It is the name under which its spans and ranges are shown.
	Group string `json:"group,omitempty"`

	// Drops is set like Group, and counts the earlier shared tables of its name. A restore needs it to read the table's request IDs.
	Drops uint32 `json:"drops,omitempty"`

	// Incarnation is set like Group, and is a part of the table's stored keys. See sharedtable.StoredName.
	Incarnation uint32 `json:"incarnation,omitempty"`

	// Only the table of an inventory's carts has these. See InventorySpec. A restore also asks for the tables of RestoredCells
	// when it creates a per-cell table.
	Shards        int                `json:"shards,omitempty"`
	Keep          Millis             `json:"keep_ms,omitempty"`
	Durable       bool               `json:"durable,omitempty"`
	Owners        bool               `json:"owners,omitempty"`
	RestoredCells inventory.CellList `json:"restored_cells,omitempty"`

	// RestoreRun is set only in a restore's request, which is refused once that run has been overtaken. See fleet.Restores.
	RestoreRun uint64 `json:"restore_run,omitempty"`
}

// ErrRunOvertaken stops a run of a restore that no longer has the claim. It may have made tables and stored keys before that.
var ErrRunOvertaken = Errorf(Refused, CodeRestoreOvertaken, "another run has taken this restore over, or it was abandoned, so this one has stopped").
	Advise("Nothing more is needed once the other run has exited 0. `cellstone events` shows what has happened.")

// CodeRestoreOvertaken says that another restore, or another run of the same one, has come between.
const CodeRestoreOvertaken = "restore_overtaken"

// A table has spans and ranges of its own, or shares them with the other shared tables of its policy.
const (
	SpansOwn    = "own"
	SpansShared = "shared"
)

// StoredIn returns the name that a listed table's spans and ranges have.
func (t TableSpec) StoredIn() string { return cmp.Or(t.Group, t.Name) }

// MethodCheckTables fails as creating the tables would, and changes nothing.
var MethodCheckTables = Declare[CheckTablesRequest, None]("check-tables", NeedAdmin)

// A CheckTablesRequest lists tables that the caller means to create.
type CheckTablesRequest struct {
	Inventories []InventorySpec `json:"inventories,omitempty"`
	Tables      []TableSpec     `json:"tables"`
}

// Usage is what one node's process has consumed since it started.
type Usage struct {
	Node       string  `json:"node"`
	PID        int     `json:"pid"`
	CPUSeconds float64 `json:"cpu_seconds"`
	RSSBytes   uint64  `json:"rss_bytes"`

	// StolenSeconds is how long the host of the node's virtual machine has withheld an average one of its processors.
	StolenSeconds float64 `json:"stolen_seconds"`
}
