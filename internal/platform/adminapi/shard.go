package adminapi

import (
	"fmt"

	"github.com/cellstone/cellstone/internal/model/fleet"
)

// MethodReopen returns the states of a cell's shards. Closed shards reopen by themselves, so without AcceptLoss it only asks.
var MethodReopen = Declare[ReopenRequest, []ShardStatus]("reopen", NeedAdmin).Logged("inventory reopen").Unless(ReopenRequest.onlyAsks)

// CodeShardClosed is the problem of a shard that takes no carts, and refuses what would delete the carts that it lacks.
const CodeShardClosed = "shard_closed"

// A ReopenRequest names the shards of an inventory that have a cell's name.
type ReopenRequest struct {
	Inventory  string `json:"name"`
	Cell       string `json:"cell"`
	AcceptLoss bool   `json:"accept_loss,omitempty"` // Open them without their dropped carts, if those cannot be had now.
}

func (r ReopenRequest) onlyAsks() bool { return !r.AcceptLoss }

// A ShardState says whether an inventory's shard takes carts.
type ShardState string

// A loss can be accepted only for a shard that is ShardClosed or ShardUnconfirmed, or ShardReplaying between two pages.
const (
	ShardOpen        ShardState = "open"
	ShardClosed      ShardState = "closed"       // It waits for the writes that a failover dropped.
	ShardReplaying   ShardState = "replaying"    // It has some of them, and needs the rest.
	ShardUnconfirmed ShardState = "unconfirmed"  // It has restarted, and only its old standby or keeper can show that its disks are not old.
	ShardNeedsRepair ShardState = "needs_repair" // It may have lost writes on which the count of the stock relied.
	ShardInRepair    ShardState = "in_repair"    // A repair or a restore has closed it, and has not finished.
	ShardUnknown     ShardState = "unknown"      // It has had a failover, and does not answer.
)

// ShardStatus describes one shard.
type ShardStatus struct {
	Inventory string     `json:"inventory"`
	Shard     string     `json:"shard"`
	Home      string     `json:"home"`
	State     ShardState `json:"state"`
	Reason    string     `json:"reason,omitempty"`     // Why it is not open.
	DroppedIn string     `json:"dropped_in,omitempty"` // The cell that holds the writes which it lacks.
	Replayed  uint64     `json:"replayed_writes,omitempty"`
	Repair    uint64     `json:"repair,omitempty,string"` // With ShardInRepair, it tells that repair from any other.

	LossAccepted bool `json:"loss_accepted,omitempty"` // By this request.
}

// NewShardStatus describes a shard that has not answered.
func NewShardStatus(s fleet.PlacedShard) ShardStatus {
	return ShardStatus{Inventory: s.Inventory, Shard: s.Shard.String(), Home: s.Span.Home.Cell, State: ShardUnknown}
}

func (s ShardStatus) String() string {
	subject := fmt.Sprintf("shard %s of inventory %s", s.Shard, s.Inventory)
	switch {
	case s.LossAccepted:
		return subject + " is open, without any carts that it had lost"
	case s.State == ShardOpen:
		return subject + " is open"
	case s.State == ShardUnknown:
		return fmt.Sprintf("%s may be closed, since it has been failed over and does not answer in %s", subject, s.Home)
	case s.State == ShardReplaying:
		return fmt.Sprintf("%s is closed, and has some of its dropped carts back: %s", subject, s.Reason)
	}
	return fmt.Sprintf("%s is closed: %s", subject, s.Reason)
}
