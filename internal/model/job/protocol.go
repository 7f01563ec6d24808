package job

import (
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
)

const (
	// LeaseTerm is how long a task may run, counted from before its node asked. It
	// rides out a 4 s pause of the node and another of its scheduler.
	LeaseTerm    = 12 * time.Second
	CheckInEvery = time.Second

	// LeaseWait is how long a scheduler waits before it grants a lease again. It
	// allows for a clock that runs 10% slow, and a second in which to kill the task.
	LeaseWait = LeaseTerm + LeaseTerm/10 + time.Second
)

// MethodCheckIn is served by a cell's scheduler: CheckIn, Orders.
const MethodCheckIn = "check-in"

// A CheckIn is all that a node has to say. It is sent every CheckInEvery, and at
// once when the node has news or has been nudged.
type CheckIn struct {
	Node    string      `json:"node"`
	NodeID  cell.NodeID `json:"node_id"` // A removed node may have the name of a member.
	Fitness Fitness     `json:"fitness"`
	Reports []Report    `json:"reports,omitempty"`

	// AskedAt is when the node asked, on its runner's clock. It is compared only with others of the same Boot.
	AskedAt time.Duration `json:"asked_at_ns,omitempty"`
}

// Orders answer a CheckIn. A lease that they leave out is neither renewed nor
// ended: the scheduler may not have read its record yet.
type Orders struct {
	Orders []Order `json:"orders,omitempty"`
	More   bool    `json:"more,omitempty"` // The node should ask again at once.
}

// An Order is about one lease.
type Order struct {
	Task  TaskID     `json:"task"`
	Epoch LeaseEpoch `json:"epoch"`

	// Forget says that the lease's end is on record. Nothing else is set.
	Forget bool `json:"forget,omitempty"`

	Left  time.Duration `json:"left_ns,omitempty"` // From when the node asked.
	Meter bool          `json:"meter,omitempty"`
	Stop  bool          `json:"stop,omitempty"`
	Grace time.Duration `json:"grace_ns,omitempty"`

	// These come for as long as the node does not report the lease.
	Spec    *Template `json:"spec,omitempty"`
	Boot    cell.Boot `json:"boot,omitempty"`
	Pool    string    `json:"pool,omitempty"`
	Class   Class     `json:"class,omitempty"`
	Granted GrantTime `json:"granted,omitempty"`
	Cell    string    `json:"cell,omitempty"` // That granted it, unless that is the node's own.

	// Revocations is how often the job's tokens have been revoked. The node may have yet to hear of the last.
	Revocations int `json:"revocations,omitempty"`
}
