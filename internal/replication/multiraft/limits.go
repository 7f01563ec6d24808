package multiraft

import (
	"cmp"
	"time"

	"github.com/cellstone/cellstone/internal/replication/replica"
)

// This file has the limits that hold for all of a node's replicas together. Each range has limits of its own too, but
// a node may have hundreds of ranges, and one fault often fills the queues of them all at once. docs/reference/limits.md lists
// every queue and backlog.

// These are the limits of a Host that is given none. They equal those of a node with the default --memory.
const (
	defaultRequestMemory  = 256 << 20
	defaultUnstoredMemory = 256 << 20
)

// reviewBacklogEvery is short enough that a disk gains only tens of megabytes between two reviews.
const reviewBacklogEvery = 250 * time.Millisecond

func newRequestMemory(config Config) *replica.RequestMemory {
	return &replica.RequestMemory{Limit: cmp.Or(config.RequestMemory, defaultRequestMemory)}
}

// RequestMemory returns the bytes that are held for requests which the node has taken and has not yet answered.
func (h *Host) RequestMemory() int { return h.env.Requests.Used() }

// Backlog returns the bytes that the node's replicas keep on its disk for their standbys.
func (h *Host) Backlog() (size uint64) {
	for _, s := range h.roster.seats {
		size += s.Backlog()
	}
	return size
}

// backlogCutWhenFull leaves ranges that refuse writes, by default, 3% of the disk for standbys. To drop less would cost a backfill for little gain.
const backlogCutWhenFull = 8

// reviewBacklog decides what the node's heartbeats say about backlogs.
//
// A backlog is replicated state, so only a range's leader can drop it, and this node leads only some of its ranges.
// While the total is over the limit, the node therefore tells its peers an equal share of the limit, and each leader
// holds its range to the least share that any of the range's nodes has asked for. At least one range is over its share
// then. Until the total is over the limit there is no share, so a few busy ranges may use the room of the idle ones.
func (h *Host) reviewBacklog() {
	limit, total, ranges := h.config.NodeBacklogSize, h.Backlog(), uint64(0)
	for _, s := range h.roster.seats {
		if s.Backlog() > 0 {
			ranges++
		}
	}
	shareOf := func(limit uint64) uint64 {
		if limit == 0 || total <= limit {
			return 0
		}
		return max(1, limit/ranges)
	}
	if h.fitness.backlogShare == 0 && shareOf(limit) != 0 {
		h.config.Logger.Warn("the backlogs for standbys have passed --node-backlog-size; the largest will be dropped",
			"bytes", total, "limit", limit)
	}
	h.fitness.backlogShare, h.env.BacklogShareWhenFull = shareOf(limit), shareOf(limit/backlogCutWhenFull)
}

// measureUnstored sums up, once in each iteration of the event loop, the entries that are waiting for the store.
func (h *Host) measureUnstored() {
	h.unstored = 0
	for _, s := range h.roster.seats {
		h.unstored += s.Unstored()
	}
}

// takesEntries reports whether a replica may add entries to those that are waiting for the store. If not, a follower
// drops the message, and its leader sends the entries again. A leader leaves its requests in their queue.
//
// A replica whose store has every committed entry is always allowed to. What it holds can only commit, or be replaced,
// through a later message, and Raft's own flow control bounds how much of that there is.
func (h *Host) takesEntries(r *replica.Replica) bool {
	return h.unstored < cmp.Or(h.config.UnstoredMemory, defaultUnstoredMemory) || r.Unstored() == 0
}
