package controller

import (
	"cmp"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/cellstone/cellstone/internal/control/placement"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// Guess returns a Core that is good only for Status and Ranges, for when there
// is no controller: it knows a cached map, and what the nodes that answered said.
func Guess(now time.Time, m *cell.Map, policy placement.Policy, reports []Report) *Core {
	c := NewCore(now, m, policy, slog.New(slog.DiscardHandler))
	for _, p := range c.health.pulses {
		p.due = time.Time{}
	}
	for _, r := range reports {
		c.Report(now, r)
	}
	return c
}

// Status describes the cell. Quorum says whether the metadata range has just
// confirmed the map.
func (c *Core) Status(now time.Time, quorum bool) adminapi.Status {
	c.health.wake(now, c.m)
	c.presence = map[cell.NodeID]bool{}
	defer func() { c.presence = nil }()
	s := c.inspect(now)
	s.confirmed = quorum
	nodes := s.nodes()
	s.findProblems(nodes, quorum)
	status := adminapi.Status{
		Settled:     quorum && s.settled(),
		Cells:       []adminapi.CellStatus{{Name: c.m.Name, ID: c.m.CellID, Region: c.m.Region, Ranges: len(c.m.Ranges), Quorum: quorum, CanLose: s.canLose()}},
		Nodes:       nodes,
		RepairBytes: c.m.Ledger.Totals.RepairBytes,
		Elections:   c.m.Ledger.Totals.Elections,
		Problems:    s.problems.list(),
	}
	status.StandingWords = s.standingWords()
	status.Cells[0].TablesWithoutMajority = s.tablesWithoutMajority()
	status.Cells[0].StoppedRanges = s.problems.stoppedRanges
	status.Cells[0].UnseenRanges = s.problems.unreported + s.problems.cutOff
	if quorum {
		status.Cells[0].Load = c.capacity.Load(c.uses(now))
		status.Cells[0].Load.Hottest = s.hottest()
		status.Cells[0].Load.FailedPerS = c.failedPerS(now)
	}
	status.Verdict = s.verdict(status)
	return status
}

// BusyStatus is Status for a Guess that stands in for a controller which has its majority, but is slow to answer.
func (c *Core) BusyStatus(now time.Time) adminapi.Status {
	status := c.Status(now, true)
	status.Settled = false
	status.Verdict = fmt.Sprintf("Cell %s has its majority, but its controller is too busy to describe it.", c.m.Name)
	status.Problems = slices.Insert(status.Problems, 0, adminapi.Problem{
		Code: codeBusy, Message: "the controller did not answer in time, so this is one node's view; ask again",
	})
	return status
}

// An inspection is the making of one status.
type inspection struct {
	*Core
	placement.View
	now      time.Time
	waiting  map[cell.RangeID]map[cell.NodeID][]cell.NodeID // Whom each restarted replica waits for.
	problems problems

	troubled       []*placement.Range // See findTroubled.
	leastMargin    int                // Of the other ranges.
	skippedUnheard int                // How many of those no node has reported yet.

	// confirmed is set if the metadata range has just confirmed that this node is the controller.
	confirmed bool
}

func (c *Core) inspect(now time.Time) *inspection {
	c.fillView(now, &c.statusView)
	s := &inspection{Core: c, View: c.statusView, now: now, leastMargin: math.MaxInt}
	s.waiting = map[cell.RangeID]map[cell.NodeID][]cell.NodeID{}
	for i, w := range c.ranges.mapped {
		s.View.Ranges[i].Range = w.newest
	}
	s.findTroubled()
	return s
}

func (s *inspection) live(id cell.NodeID) bool { return s.health.of(s.now, id).Live() }

// cutOff reports whether a node runs, but cannot reach the controller. Without a
// controller, status has only one report from each node, which cannot show that.
func (s *inspection) cutOff(id cell.NodeID) bool {
	return s.confirmed && s.health.heardOnlyByPeers(s.now, id)
}

// votesIn returns a test of whether a node counts toward a range's majority. A node that is cut off from the
// controller counts only while the range has a leader, because the same cut may be what divides the range.
func (s *inspection) votesIn(r *placement.Range) func(cell.NodeID) bool {
	return func(id cell.NodeID) bool { return s.live(id) || r.Leader != 0 && s.cutOff(id) }
}

// margin is how many voters a range can lose and keep its majority. It is negative if the range has none.
// A node that is cut off from the controller can make up a majority, but is never counted as a spare.
// The same goes for a node that has reported no replica of a range that has a leader or is new, because
// that report may only be late, and for a stranded replica until the range has stalled for it.
func (s *inspection) margin(r *placement.Range) int {
	holds := func(id cell.NodeID) bool { return !s.lost(id, r.Range) }
	mayBeLate := r.Leader != 0 || !s.ranges.byID[r.ID].started
	votes := s.votesIn(r)
	spare := s.marginAmong(r, func(id cell.NodeID) bool { return s.live(id) && !s.restarting(id) && holds(id) && !s.stranded(id, r) })
	bare := s.marginAmong(r, func(id cell.NodeID) bool { return votes(id) && (mayBeLate || holds(id)) })
	if s.stalledFor(r) != nil {
		bare = min(bare, -1)
		spare = min(spare, -1)
	}
	return max(spare, min(0, bare))
}

// restarting reports whether a node is in a crash loop. It is no spare either.
func (s *inspection) restarting(id cell.NodeID) bool { return s.health.pulses[id].restarts.looping() }

func (s *inspection) marginAmong(r *placement.Range, counts func(cell.NodeID) bool) int {
	margin := math.MaxInt
	for _, voters := range r.Electorates() {
		up := 0
		for _, id := range voters {
			if counts(id.Node()) && s.waiting[r.ID][id.Node()] == nil {
				up++
			}
		}
		margin = min(margin, up-len(voters)/2-1)
	}
	return margin
}

func (s *inspection) canLose() int {
	least := s.leastMargin
	for _, r := range s.troubled {
		least = min(least, s.margin(r))
	}
	return least
}

// tablesWithoutMajority returns nil unless it can name them all.
func (s *inspection) tablesWithoutMajority() (tables []uint32) {
	if s.skippedUnheard > 0 {
		return nil
	}
	for _, r := range s.troubled {
		if s.margin(r) < 0 {
			tables = append(tables, uint32(r.Bounds.Table))
		}
	}
	return slices.Compact(tables)
}

// hottest lists the few ranges of users' tables that run the most commands.
func (s *inspection) hottest() (hot []adminapi.HotRange) {
	const few = 5
	tables := s.tableNames()
	least := 0 // The load that a range must exceed to be listed.
	for i, w := range s.ranges.mapped {
		r := &s.View.Ranges[i]
		table, load := r.Bounds.Table, w.glance.requests
		if load > least && r.Leader != 0 && !isInternal(table) {
			hot = append(hot, adminapi.HotRange{ID: uint64(r.ID), Table: tables[uint32(table)], Leader: s.name(r.Leader), RequestsPerS: load, Bytes: r.Bytes})
			slices.SortStableFunc(hot, func(a, b adminapi.HotRange) int { return cmp.Compare(b.RequestsPerS, a.RequestsPerS) })
			if len(hot) >= few {
				hot, least = hot[:few], hot[few-1].RequestsPerS
			}
		}
	}
	return hot
}

func (s *inspection) settled() bool {
	for i, w := range s.ranges.mapped {
		if w.outdated(&s.m.Ranges[i]) {
			return false
		}
	}
	return !s.problems.unsettled && len(s.ranges.unmapped) == 0 && len(s.plan.Orders) == 0 &&
		s.health.informed(s.now) && s.isEven()
}

func (s *inspection) nodes() []adminapi.NodeStatus {
	nodes := make([]adminapi.NodeStatus, len(s.Nodes))
	byID := map[cell.NodeID]*adminapi.NodeStatus{}
	for i, n := range s.Nodes {
		nodes[i] = adminapi.NodeStatus{Name: n.Name, Cell: s.m.Name, Domain: n.Domain, Pool: n.Pool, Machine: n.Machine, Addr: n.Addr, State: stateOf(n.Health), Draining: n.Draining}
		if r := s.reports[n.ID]; r != nil && n.Health.Live() {
			nodes[i].ClockOffset = adminapi.Millis(r.StatusReport.ClockOffset.Milliseconds())
			nodes[i].Sick = r.StatusReport.Sick
		}
		if r := s.reports[n.ID]; r != nil {
			nodes[i].Version, nodes[i].Protocols = r.StatusReport.Build, r.StatusReport.Protocols
			nodes[i].Checkpoints = DescribeCheckpoints(s.m, r.StatusReport.Checkpoints...)
		}
		byID[n.ID] = &nodes[i]
	}
	for i := range s.View.Ranges {
		r := &s.View.Ranges[i]
		for _, replica := range r.Replicas {
			if n := byID[replica.ID.Node()]; n != nil {
				n.Replicas++
				n.Bytes += r.Bytes
			}
		}
		if n := byID[r.Leader]; n != nil {
			n.Leaders++
		}
	}
	slices.SortFunc(nodes, func(a, b adminapi.NodeStatus) int { return compareNames(a.Name, b.Name) })
	return nodes
}

// compareNames puts n9 before n10.
func compareNames(a, b string) int {
	const digits = "0123456789"
	if len(a) != len(b) && strings.TrimRight(a, digits) == strings.TrimRight(b, digits) {
		return len(a) - len(b)
	}
	return strings.Compare(a, b)
}

func stateOf(h placement.Health) adminapi.NodeState {
	switch h {
	case placement.Dead:
		return adminapi.Dead
	case placement.Suspect:
		return adminapi.Suspect
	}
	return adminapi.Live
}

func (s *inspection) verdict(status adminapi.Status) string {
	summary := status.Cells[0]
	spare := fmt.Sprintf("can lose %s", counted(summary.CanLose, "more node"))
	if summary.CanLose == 0 {
		spare = "cannot lose another node"
	}
	switch stopped := s.problems.count[codeNoQuorum] + s.problems.count[codeNoLeader] + s.problems.count[codeNotStarted]; {
	case !summary.Quorum && summary.StoppedRanges == 0 && len(s.m.Tables) > 0 && s.problems.count[adminapi.CodeWritesRefused] == 0:
		return fmt.Sprintf("Cell %s serves its keys, but its metadata range does not answer, so jobs and repairs wait.", summary.Name)
	case stopped > summary.UnseenRanges:
		return fmt.Sprintf("Cell %s is not serving %d of its %s.",
			summary.Name, stopped-summary.UnseenRanges, counted(summary.Ranges, "range"))
	case s.problems.cutOff > 0:
		return fmt.Sprintf("Cell %s has cut links, so its controller cannot tell whether %d of its %s serve.",
			summary.Name, stopped, counted(summary.Ranges, "range"))
	case stopped > 0:
		return fmt.Sprintf("Cell %s has a new controller, which has yet to hear from the leaders of %d of its %s.",
			summary.Name, stopped, counted(summary.Ranges, "range"))
	case s.problems.count[adminapi.CodeWritesRefused] > 0:
		return fmt.Sprintf("Cell %s refuses writes to %d of its %s, because disks are nearly full.",
			summary.Name, s.problems.count[adminapi.CodeWritesRefused], counted(summary.Ranges, "range"))
	case len(s.m.Tables) == 0 && !s.policy.InFleet:
		return fmt.Sprintf("Cell %s has no table yet.", summary.Name)
	case !summary.Quorum:
		return fmt.Sprintf("Cell %s holds no keys yet, and its metadata range does not answer.", summary.Name)
	case status.Settled:
		return fmt.Sprintf("Cell %s is healthy, and %s.", summary.Name, spare)
	}
	return fmt.Sprintf("Cell %s is serving but not settled, and %s.", summary.Name, spare)
}

func (c *Core) tableNames() map[uint32]string {
	tables := map[uint32]string{}
	for _, t := range c.m.Tables {
		tables[uint32(t.ID)] = t.Name
	}
	return tables
}

// Ranges describes every range.
func (c *Core) Ranges(now time.Time) []adminapi.RangeStatus {
	tables := c.tableNames()
	var ranges []adminapi.RangeStatus
	for i, w := range c.ranges.mapped {
		r := c.ranges.view(now, w, c.m.Ranges[i].Range, c.health)
		status := adminapi.RangeStatus{
			ID: uint64(r.ID), Table: tables[uint32(r.Bounds.Table)], Bytes: r.Bytes,
			First: fmt.Sprintf("%016x", uint64(r.Bounds.First)), Last: fmt.Sprintf("%016x", uint64(r.Bounds.Last)),
			Replicas: c.names(nodesOf(r.Voters())), Learners: c.names(nodesOf(r.With(cell.Learner))),
		}
		if r.Leader != 0 {
			status.Leader = c.name(r.Leader)
		}
		ranges = append(ranges, status)
	}
	return ranges
}

func nodesOf(replicas []cell.ReplicaID) (nodes []cell.NodeID) {
	for _, id := range replicas {
		nodes = append(nodes, id.Node())
	}
	return nodes
}

func (c *Core) name(id cell.NodeID) string {
	if n, ok := c.m.Node(id); ok {
		return n.Name
	}
	return fmt.Sprintf("node #%d", id)
}

func (c *Core) names(ids []cell.NodeID) (names []string) {
	for _, id := range ids {
		names = append(names, c.name(id))
	}
	return names
}
