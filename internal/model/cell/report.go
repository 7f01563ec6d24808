package cell

import (
	"time"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/release"
	"github.com/cellstone/cellstone/internal/model/stats"
)

// A StatusReport is what a node's replicas look like from inside, right now. All of
// it can be recomputed, so the cell never waits for one.
type StatusReport struct {
	Replicas []ReplicaStatusReport `json:"replicas"`
	Silent   []NodeID              `json:"silent,omitempty"` // Peers that this node cannot hear.
	DiskFull bool                  `json:"disk_full,omitempty"`
	DiskHung bool                  `json:"disk_hung,omitempty"` // A write has not returned, though peers may still hear the node.
	DiskLost bool                  `json:"disk_lost,omitempty"` // The disk is new or was damaged, and has yet to catch up. It takes no vouch.
	Unfit    bool                  `json:"unfit,omitempty"`     // It is stopping, or its disk is full.
	Sick     Sickness              `json:"sick,omitempty"`
	Strain   int                   `json:"strain,omitempty"` // Above zero, writers are being slowed for the store's sake.
	Counters Counters              `json:"counters"`
	Use      Use                   `json:"use,omitzero"`

	Word WordReport `json:"standing_word,omitzero"`

	Build     string            `json:"build,omitempty"` // The program's version.
	Protocols release.Protocols `json:"protocols,omitzero"`

	// NoRoomFor lists the ranges whose snapshots the node has lately declined because they do not fit on its disk.
	NoRoomFor []RangeID `json:"no_room_for,omitempty"`

	// SlowTogether says that the node's disk is slow but works, and that most of its peers' disks are no better.
	SlowTogether bool `json:"slow_together,omitempty"`

	// WarmingUp says that the node has restarted, and would be a slow leader until its store has read its Bloom filters.
	WarmingUp bool `json:"warming_up,omitempty"`

	// CertificateExpired says that nobody can open a new connection to the node, although its old ones still work.
	CertificateExpired bool `json:"certificate_expired,omitempty"`

	// RenewalOverdue says that the node's certificate is in the last third of its life.
	RenewalOverdue bool `json:"renewal_overdue,omitempty"`

	// ClockOffset is how far the node's wall clock is ahead of the cell time. It is zero if the two agree.
	// WrongClock says that the offset is so large that the node would give away any leadership.
	ClockOffset time.Duration `json:"clock_offset_ns,omitempty"`
	WrongClock  bool          `json:"wrong_clock,omitempty"`

	// TimeInDoubt says that the node cannot tell which of two times is right. See package celltime.
	TimeInDoubt bool `json:"time_in_doubt,omitempty"`

	// Replaying is set while a node that has just started applies its log. Until then its replicas are older than its
	// disk, and one may be hidden in the range that it split from.
	Replaying bool `json:"replaying,omitempty"`

	// Left lists the ranges that an operator has told the node to take from any survivor, and that it refuses because it
	// has left them in moves which its map lacks.
	Left []RangeID `json:"left,omitempty"`

	// FormerVoters lists the replicas that their ranges have left, and whose data the node keeps, because no voter has yet shown it a later copy.
	// Some may have been learners. They neither vote nor serve, unless an operator trusts the node.
	FormerVoters []ReplicaStatusReport `json:"former_voters,omitempty"`

	// Orphans lists the replicas that the node has stopped because the cell's map has lost their table.
	Orphans []RangeID `json:"orphans,omitempty"`

	// Shrinking lists the replicas that have missed a split, and have lately been offered a snapshot from after it.
	Shrinking []Shrinking `json:"shrinking,omitempty"`

	Checkpoints []Checkpoint `json:"checkpoints,omitempty"`

	// NoRoomToCheckpoint lists the ranges whose replicas a trust has given up, and that stay because no checkpoint fits.
	NoRoomToCheckpoint []RangeID `json:"no_room_to_checkpoint,omitempty"`
}

// Shrinking says that a snapshot would erase some of a replica's keys. The node takes it only once those are safe; see Shed.
type Shrinking struct {
	Range RangeID           `json:"range"`
	From  keyspace.Position `json:"from"` // The first position that the snapshot lacks.

	// Trusted says that an operator has just trusted the replica.
	Trusted bool `json:"trusted,omitempty"`
}

// A Sickness says why a node is too slow to lead, or was until lately. It is "" for a node that is well.
type Sickness string

// Users see these names in the status and the metrics.
const (
	ShortOfCPU  Sickness = "cpu"
	SlowDisk    Sickness = "disk"
	SlowNetwork Sickness = "network"
)

// Sicknesses lists them all.
var Sicknesses = []Sickness{ShortOfCPU, SlowDisk, SlowNetwork}

// Use is how hard a node has worked for clients in the last few seconds.
type Use struct {
	Requests     map[keyspace.TableID]int `json:"requests,omitempty"` // A second, in the ranges that it leads.
	BusyPercent  int                      `json:"busy_percent,omitempty"`
	Refusing     bool                     `json:"refusing,omitempty"` // More than one in a hundred, for load.
	FreeBytes    uint64                   `json:"free_bytes,omitempty"`
	AnsweredPerS int                      `json:"answered_per_s,omitempty"` // Unlike Requests, only clients' own.
	RefusedPerS  int                      `json:"refused_per_s,omitempty"`
	FailedPerS   int                      `json:"failed_per_s,omitempty"`
	Latency      stats.Histogram          `json:"latency,omitzero"`

	// LoopCapacity is the load, in commands a second, that would fill the node's event loop. It is zero unless that is busy.
	LoopCapacity int `json:"loop_capacity,omitempty"`

	// LoopPercent is the share of the time in which that loop was at work, or waiting for a processor. It is zero if that is negligible.
	LoopPercent int `json:"loop_percent,omitempty"`

	// CompactionBytes is the part of FreeBytes that is kept for the store's compactions.
	CompactionBytes uint64 `json:"compaction_bytes,omitempty"`
}

// Room returns how many more bytes the node's disk can take before it is nearly full. It is zero until it is measured.
func (u *Use) Room() uint64 { return u.FreeBytes - min(u.FreeBytes, u.CompactionBytes) }

// Counters count from the start of a node's process.
type Counters struct {
	Elections    uint64 `json:"elections"`         // Won, other than by a hand-over or for a new range.
	RepairBytes  uint64 `json:"repair_bytes"`      // Snapshots sent to rebuild a lost or lagging replica.
	BalanceBytes uint64 `json:"balance_bytes"`     // Snapshots sent for any other move.
	Refused      uint64 `json:"refused,omitempty"` // Requests, for load.
}

// A ReplicaStatusReport describes one replica.
type ReplicaStatusReport struct {
	Range   Range  `json:"range"`
	Leader  NodeID `json:"leader,omitempty"` // Zero if it knows of none.
	Term    uint64 `json:"term"`
	Applied uint64 `json:"applied"`
	Bytes   uint64 `json:"bytes"` // An estimate of its size on disk.

	// AppliedEpoch is the trust epoch of the last entry that the replica has applied.
	AppliedEpoch TrustEpoch `json:"applied_epoch,omitempty"`

	// Clock is the range's hybrid logical clock as of that entry. Status shows it, and nothing is decided by it.
	Clock int64 `json:"clock,omitempty"`

	// Logged and LoggedTerm are the index and the term of the last entry in its log.
	Logged     uint64 `json:"logged,omitempty"`
	LoggedTerm uint64 `json:"logged_term,omitempty"`

	// LoggedEpoch is the trust epoch of that entry. Only its own node needs it.
	LoggedEpoch TrustEpoch `json:"-"`

	// Stranded says that a voter follows no leader, and may need an operator's trust although it waits for no witness. It
	// has missed a split or a move that the map has, or the peers that it needs have no replica and are asking it for one.
	Stranded bool `json:"stranded,omitempty"`

	// Adopted is set while a learner offers its copy to the voters. It is the epoch that began when an operator adopted its copy.
	Adopted TrustEpoch `json:"adopted,omitempty"`

	// Yields says that a voter is about to replace its copy by such a learner's.
	Yields bool `json:"yields,omitempty"`

	// Lopsided says that nearly all those bytes are one tag's, so that no split can share them out.
	// It is also set while a split would only copy a backlog that the last split has copied.
	Lopsided bool `json:"lopsided,omitempty"`

	// SizeMiddle is where a split would share out a large replica's bytes, if the middle of its positions would not.
	SizeMiddle keyspace.Position `json:"size_middle,omitempty"`

	// WaitsFor names the nodes that a restarted replica must hear from before
	// it can trust its own disk. It includes the replica's own node while that
	// node's map is unconfirmed.
	WaitsFor []NodeID `json:"waits_for,omitempty"`

	// Recovering says that a restarted replica waits for those nodes, or for entries that they have shown it to lack.
	// On a new disk, it also waits until its log has stored that it has rejoined.
	Recovering bool `json:"recovering,omitempty"`

	// Only a leader fills in the rest.
	Commands   uint64            `json:"commands,omitempty"`    // Run since it began to lead.
	Streamed   uint64            `json:"streamed,omitempty"`    // Its work for streams since then, in commands' worth.
	LoadMiddle keyspace.Position `json:"load_middle,omitempty"` // Halves its recent load; zero if no position does.
	TopTag     TagShare          `json:"top_tag,omitzero"`      // Zero unless one tag has much of that load.
	Behind     []NodeID          `json:"behind,omitempty"`      // Replicas that have not caught up.

	// RefusesWrites says that the leader has no majority with disk space.
	RefusesWrites bool `json:"refuses_writes,omitempty"`

	// LargeBacklog is the bytes that the range keeps for its standby, if they are costly for a split to copy, or else zero.
	LargeBacklog uint64 `json:"large_backlog,omitempty"`

	// Stalled says that an entry has been uncommitted for seconds. No request is answered meanwhile.
	Stalled bool `json:"stalled,omitempty"`
}

// A TagShare is one tag's part of the commands that a range is offered.
type TagShare struct {
	Position keyspace.Position `json:"position"`
	Percent  int               `json:"percent"`
}

// An Order asks a range's leader for one change. Orders are not stored: the
// controller repeats an order until a status report shows it done, and a range ignores
// one that was meant for another generation. Exactly one of Voters, Split,
// Lead, Shed and DiscardBefore is set.
type Order struct {
	Range      RangeID    `json:"range"`
	Generation Generation `json:"generation"`

	// Voters are the nodes that the range should end up on. The leader adds
	// them as learners, waits for them to catch up, and swaps them in at once.
	// Naming the present voters calls off a move that is under way.
	Voters []NodeID `json:"voters,omitempty"`
	Repair bool     `json:"repair,omitempty"` // The move replaces a lost replica.

	Split *Split `json:"split,omitempty"`

	Lead NodeID `json:"lead,omitempty"` // Hand leadership to this voter.

	Shed *Shed `json:"shed,omitempty"` // Unlike the others, it is for a follower.

	// DiscardBefore is for a learner. If its log ends before this epoch, it is from writes that were given up, and is erased.
	DiscardBefore TrustEpoch `json:"discard_before,omitempty"`
}

// A Shed tells a replica that has missed a split which of its keys a snapshot may take from it. See journal/bugs/1417.
type Shed struct {
	// Safe are the keys of which another node has a later copy, or that the cell no longer holds.
	Safe []keyspace.Bounds `json:"safe,omitempty"`

	// Revive are lost ranges, in order. The replica has been trusted, and its keys become their first replicas.
	Revive []Range `json:"revive,omitempty"`
}

// A Split gives the positions from At upward to a new range.
type Split struct {
	At    keyspace.Position `json:"at"`
	Right RangeID           `json:"right"`

	// Generation is set if a trusted range repeats a split that it missed. Both sides take it, so that they outrank what
	// the map has. Right is then the map's range at those positions, or zero if they are to be discarded because that
	// range has a later copy of them.
	Generation Generation `json:"generation,omitempty"`
}
