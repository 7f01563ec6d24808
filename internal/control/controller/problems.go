package controller

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/cellstone/cellstone/internal/control/placement"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/replication/celltime"
)

// The codes of problems, besides placement's Reasons. docs/operations/problems.md says
// what to do about each.
const (
	codeNoQuorum    = adminapi.CodeNoQuorum
	codeBusy        = "controller_busy"
	codeNoLeader    = "no_leader"
	codeUnreachable = "leader_unreachable"
	codeNotStarted  = "not_started"
	codeDistrusted  = "waiting_for_peers"
	codeMissedSplit = "missed_split"
	codeNoTable     = "no_table"
	codeNodeAway    = "node_away"
	codeNodeStuck   = "node_stuck"
	codeNodeSick    = "node_sick"
	codeRestarting  = "node_restarting"
	codeDiskFull    = "disk_full"
	codeClock       = "clock_offset"
	codeTimeInDoubt = "time_in_doubt"
	codeCertificate = "certificate_expired"
	codeRenewal     = "renewal_overdue"
	codeBraked      = "repair_braked"
	codeDraining    = "draining"
	codeMoving      = "moving"
	codeCatchingUp  = "catching_up"
	codeMaintenance = "maintenance"

	codeCheckpointKept = "checkpoint_kept"
	codeNoRoomToKeep   = "no_room_for_checkpoint"
	codeNoRoomToSplit  = "no_room_to_split"
)

// problems collects a status's problems, and only so many of each kind.
type problems struct {
	found     []adminapi.Problem
	count     map[string]int
	unsettled bool

	stoppedRanges int // See adminapi.CellStatus.

	// unreported counts the ranges that have no known leader, and a voter that has yet to report to this controller.
	unreported int

	cutOff int // The ranges whose majority runs, but cannot reach this controller.
}

const mostOfAKind = 16

// note records something that an operator should know.
func (ps *problems) note(code string, rng cell.RangeID, waitsFor []string, format string, args ...any) {
	if ps.count == nil {
		ps.count = map[string]int{}
	}
	stops := code == codeNoQuorum || code == codeNoLeader || code == codeNotStarted
	if stops && rng != cell.GroupRange {
		ps.stoppedRanges++
	}
	if ps.count[code]++; ps.count[code] <= mostOfAKind {
		ps.found = append(ps.found, adminapi.Problem{Code: code, Message: fmt.Sprintf(format, args...), Range: uint64(rng), WaitsFor: waitsFor})
	}
}

// add records something that keeps the cell from being settled.
func (ps *problems) add(code string, rng cell.RangeID, waitsFor []string, format string, args ...any) {
	ps.unsettled = true
	ps.note(code, rng, waitsFor, format, args...)
}

func (ps *problems) list() []adminapi.Problem {
	list, seen := []adminapi.Problem{}, map[string]int{}
	for _, p := range ps.found {
		list = append(list, p)
		if seen[p.Code]++; seen[p.Code] == mostOfAKind && ps.count[p.Code] > mostOfAKind {
			list = append(list, adminapi.Problem{Code: p.Code, Message: fmt.Sprintf("and %d more like this", ps.count[p.Code]-mostOfAKind)})
		}
	}
	return list
}

// findProblems looks for everything that is stuck or at risk, the worst first.
func (s *inspection) findProblems(nodes []adminapi.NodeStatus, quorum bool) {
	if !quorum {
		s.problems.add(adminapi.CodeNoController, 0, s.names(s.absent(s.m.Group().Range)),
			"the metadata range does not answer, so this is one node's view; ranges that have a majority go on serving, "+
				"unless most of their nodes restart together, but the cell runs no jobs, and repairs, splits and moves wait")
	}
	s.adviseOnWaitsForAbsentNodes(quorum)
	// These come first, because a trust that another range's problem advises would make the choice too.
	hasRivals := make([]bool, len(s.troubled))
	for i, r := range s.troubled {
		hasRivals[i] = s.checkRivals(r)
	}
	s.checkLastCopies()
	for i, r := range s.troubled {
		s.checkMissedSplit(r)
		s.checkService(r, hasRivals[i])
	}
	s.countSkippedUnheard()
	s.checkTables()
	named := map[string]cell.Node{}
	for _, n := range s.m.Nodes {
		named[n.Name] = n
	}
	for _, status := range nodes {
		s.checkNode(named[status.Name], status, quorum)
	}
	s.checkRepair()
	s.checkSplits()
	for _, r := range s.troubled {
		s.checkProgress(r)
	}
	if m := s.m.Ledger.Maintenance; m.Active(s.date(s.now)) {
		left := m.Until.Sub(s.date(s.now)).Round(time.Second)
		s.problems.note(codeMaintenance, 0, nil, "domain %s is under maintenance for another %v", m.Domain, left)
	}
}

// adviseOnWaitsForAbsentNodes says how to end the outage that follows a crash beside a dead node, or a power cut from which
// a node has not returned. If that is a voter of the metadata range, every range waits, and it is easily missed among their problems.
func (s *inspection) adviseOnWaitsForAbsentNodes(quorum bool) {
	waiting, awaited := map[cell.NodeID]bool{}, map[cell.NodeID]bool{}
	subject, about := "ranges have restarted, and wait", cell.RangeID(0)
	vouchSuffices := true
	for _, r := range s.troubled {
		for node, peers := range s.waiting[r.ID] {
			absent := slices.DeleteFunc(slices.Clone(peers), s.live)
			isStopped := r.Leader == 0 || r.ID == cell.GroupRange && !quorum
			if len(absent) == 0 || !isStopped || !r.HasQuorum(s.live) && r.ID != cell.GroupRange {
				continue
			}
			waiting[node] = true
			vouchSuffices = vouchSuffices && s.mayTakeVouch(node) && r.HasQuorum(s.mayTakeVouch)
			for _, id := range absent {
				awaited[id] = true
			}
			if r.ID == cell.GroupRange {
				subject, about = "the metadata range has restarted, and waits", r.ID
			}
		}
	}
	if len(waiting) == 0 {
		return
	}
	nodes, absent := s.names(slices.Sorted(maps.Keys(waiting))), s.names(slices.Sorted(maps.Keys(awaited)))
	way := fmt.Sprintf("if you cannot, and no disk was restored, emptied or damaged, run `cellstone node vouch %s --not-restored`", strings.Join(nodes, " "))
	if !vouchSuffices {
		way = "if it is gone for good, see `cellstone node trust --dry-run` for each of " + strings.Join(nodes, ", ")
	}
	s.problems.add(codeDistrusted, about, absent, "%s for %s; start what is missing, even with an empty disk, or %s",
		subject, strings.Join(absent, " and "), way)
}

// mayTakeVouch reports whether a node is live, and has not found that its disk was emptied or damaged.
func (s *inspection) mayTakeVouch(node cell.NodeID) bool {
	report := s.reports[node]
	return s.live(node) && (report == nil || !report.StatusReport.DiskLost)
}

func (s *inspection) absent(r cell.Range) []cell.NodeID {
	return slices.DeleteFunc(nodesOf(r.Voters()), s.live)
}

// yetToReport returns the voters of a range that count as live only because the controller is new.
func (s *inspection) yetToReport(r cell.Range) []cell.NodeID {
	return slices.DeleteFunc(nodesOf(r.Voters()), func(id cell.NodeID) bool { return !s.live(id) || s.reports[id] != nil })
}

// lacks reports whether a node's last status report had no replica of a range.
func (s *inspection) lacks(node cell.NodeID, id cell.RangeID) bool {
	return s.reports[node] != nil && s.reportedReplica(node, id) == nil
}

// lost reports whether a node has neither a replica of a range, nor one from which that has yet to be split.
func (s *inspection) lost(node cell.NodeID, r cell.Range) bool {
	return s.lacks(node, r.ID) && !slices.ContainsFunc(s.reports[node].StatusReport.Replicas, func(replica cell.ReplicaStatusReport) bool {
		return replica.Range.Bounds.Contains(r.Bounds.Table, r.Bounds.First)
	})
}

// hasNoCopy reports whether every voter of a range has reported that it lacks it, and no other live node has its keys.
func (s *inspection) hasNoCopy(r cell.Range) bool {
	if slices.ContainsFunc(nodesOf(r.Voters()), func(id cell.NodeID) bool { return !s.live(id) || !s.lost(id, r) }) {
		return false
	}
	hasKeys := func(replica cell.ReplicaStatusReport) bool { return replica.Range.Bounds.Overlaps(r.Bounds) }
	return !slices.ContainsFunc(s.m.Nodes, func(n cell.Node) bool {
		report := s.reports[n.ID]
		return s.live(n.ID) && (report == nil || report.StatusReport.Replaying ||
			slices.ContainsFunc(report.StatusReport.Replicas, hasKeys) || slices.ContainsFunc(report.StatusReport.FormerVoters, hasKeys))
	})
}

func (s *inspection) roomy(node cell.NodeID) bool {
	r := s.reports[node]
	return r == nil || !r.StatusReport.DiskFull
}

// stranded reports whether a node's replica is behind, and its disk too full for the snapshot that it may need.
func (s *inspection) stranded(node cell.NodeID, r *placement.Range) bool {
	report := s.reports[node]
	if report == nil || !s.ranges.byID[r.ID].behind(node) {
		return false
	}
	room := report.StatusReport.Use.Room()
	return report.StatusReport.DiskFull || room > 0 && room <= r.Bytes || slices.Contains(report.StatusReport.NoRoomFor, r.ID)
}

// stalledFor returns the stranded voters of a range whose leader cannot commit, or nil.
func (s *inspection) stalledFor(r *placement.Range) (voters []cell.NodeID) {
	if r.Leader == 0 || !s.ranges.byID[r.ID].stalled {
		return nil
	}
	for _, id := range nodesOf(r.Voters()) {
		if s.live(id) && s.stranded(id, r) {
			voters = append(voters, id)
		}
	}
	return voters
}

// refusesWrites reports whether a range has no majority with disk space. A node that has space is of no use if it is
// down or cut off from the leader, which only the leader knows.
func (s *inspection) refusesWrites(r *placement.Range) bool {
	someFull := slices.ContainsFunc(nodesOf(r.Voters()), func(id cell.NodeID) bool { return !s.roomy(id) })
	exempt := r.ID == cell.GroupRange || fleet.IsSystem(r.Bounds.Table)
	return !exempt && !r.HasQuorum(s.roomy) || someFull && s.ranges.byID[r.ID].refusesWrites
}

func (s *inspection) checkService(r *placement.Range, hasRivals bool) {
	absent := s.names(s.absent(r.Range))
	switch {
	case !s.ranges.byID[r.ID].started:
		s.problems.add(codeNotStarted, r.ID, absent, "range %d is new, and has yet to start", r.ID)
	case !r.HasQuorum(s.votesIn(r)) && r.HasQuorum(s.cutOff):
		// Those nodes may have elected a leader, and no node that reports would know of it.
		s.problems.cutOff++
		s.problems.add(codeNoQuorum, r.ID, absent,
			"range %d may be serving, but its majority (%s) is cut off from the leader of the metadata range",
			r.ID, strings.Join(absent, ", "))
	case !r.HasQuorum(s.votesIn(r)):
		s.problems.add(codeNoQuorum, r.ID, absent, "range %d has lost its majority, and waits for %d of %s",
			r.ID, max(1, len(absent)-(len(r.Voters())-1)/2), strings.Join(absent, ", "))
	case hasRivals:
	case s.formerVoterToTrust(r) != 0:
		lost := s.names(s.lostVoters(r))
		s.problems.add(codeNoQuorum, r.ID, lost, "range %d is gone from the disks of %s, and the latest copy is on %s, which the range has left, "+
			"so it may lack writes; put a disk back, or accept that with `cellstone node trust %[3]s`, before you trust any other node",
			r.ID, strings.Join(lost, " and "), s.name(s.formerVoterToTrust(r)))
		if s.problems.count[codeNoQuorum] <= mostOfAKind {
			s.problems.found[len(s.problems.found)-1].DisksLost = true
		}
	case r.Leader == 0 && (s.hasNoCopy(r.Range) || s.mapMissedMoves(&r.Range)) && len(s.unaskedNodes(s.now)) > 0:
		unasked := s.names(s.unaskedNodes(s.now))
		s.problems.add(codeNoQuorum, r.ID, unasked, "range %d is gone from disks that the map names, and waits for %s, which may have a copy; "+
			"start what is missing, with an empty disk if its own is gone", r.ID, strings.Join(unasked, " and "))
	case r.Leader == 0 && s.hasNoCopy(r.Range):
		lost := s.names(nodesOf(r.Voters()))
		s.problems.add(codeNoQuorum, r.ID, lost, "range %d is gone from the disks of %s, and no running node has a copy, so no trust can bring it back; "+
			"put a disk back, or fail the cell over, or restore a backup into a new cell", r.ID, strings.Join(lost, " and "))
		if s.problems.count[codeNoQuorum] <= mostOfAKind {
			s.problems.found[len(s.problems.found)-1].NoCopy = true
		}
	case r.Leader == 0 && !r.HasQuorum(func(id cell.NodeID) bool { return !s.lost(id, r.Range) }):
		lost := s.names(s.lostVoters(r))
		var also string
		if latest := s.latestCopy(s.now, &r.Range); latest != nil && latest.Stranded {
			also = ", and trust " + s.name(latest.node) + " too, whose copy may be from before a split or a move"
		}
		s.problems.add(codeNoQuorum, r.ID, lost, "range %d is gone from the disks of %s, and the rest may lack writes; put a disk back, or accept that with `cellstone node trust %s`%s",
			r.ID, strings.Join(lost, " and "), lost[0], also)
		if s.problems.count[codeNoQuorum] <= mostOfAKind {
			s.problems.found[len(s.problems.found)-1].DisksLost = true
		}
	case r.Leader == 0 && len(r.Voters()) == 1:
		founder := s.name(r.Voters()[0].Node())
		s.problems.add(codeDistrusted, r.ID, nil, "%s restarted before its cell had formed, and waits for another node, and for all that it knows of, to show that its disk is not old", founder)
	case r.Leader == 0 && len(s.yetToReport(r.Range)) > 0:
		awaited := s.names(s.yetToReport(r.Range))
		s.problems.unreported++
		s.problems.add(codeNoLeader, r.ID, awaited, "range %d may be serving, but the new controller has no report from %s yet",
			r.ID, strings.Join(awaited, ", "))
	case r.Leader == 0:
		s.problems.add(codeNoLeader, r.ID, absent, "range %d has no leader", r.ID)
	case !s.live(r.Leader):
		s.problems.add(codeUnreachable, r.ID, []string{s.name(r.Leader)}, "range %d cannot be moved or repaired until its leader, %s, reaches the controller", r.ID, s.name(r.Leader))
	case s.hasStrandedLeader(r):
		s.problems.add(codeNoQuorum, r.ID, nil, "range %d has gone back to before a split or a move, and does not serve; "+
			"put a disk back, or accept that with `cellstone node trust %s`", r.ID, s.name(r.Leader))
	case s.stalledFor(r) != nil:
		stranded := s.names(s.stalledFor(r))
		s.problems.add(codeNoQuorum, r.ID, append(stranded, absent...),
			"range %d needs %s for its majority, and that replica is behind on a full disk; free some space there",
			r.ID, strings.Join(stranded, " or "))
	case s.refusesWrites(r):
		full := s.names(slices.DeleteFunc(nodesOf(r.Voters()), s.roomy))
		s.problems.add(adminapi.CodeWritesRefused, r.ID, full, "range %d refuses writes, because the disks of %s are nearly full", r.ID, strings.Join(full, ", "))
	}
	for _, id := range nodesOf(r.Voters()) {
		awaited := s.waiting[r.ID][id]
		if slices.Contains(awaited, id) {
			s.problems.add(codeDistrusted, r.ID, s.names(s.absent(s.m.Group().Range)),
				"range %d: %s %s", r.ID, s.name(id), waitsForMetadata)
		}
		others := slices.DeleteFunc(slices.Clone(awaited), func(peer cell.NodeID) bool {
			return peer == id || slices.Contains(s.waiting[r.ID][peer], peer) // That peer's own wait is shown.
		})
		if peers := s.names(others); peers != nil {
			s.problems.add(codeDistrusted, r.ID, peers, "range %d: %s waits for %s to show that its disk is not old",
				r.ID, s.name(id), strings.Join(peers, " and "))
		}
	}
}

func (s *inspection) checkTables() {
	if _, ok := s.m.Table(cell.DefaultTable); ok || s.policy.InFleet {
		return
	}
	if s.Fits(3, func(n *placement.Node) bool { return n.Stores() && n.Health.Live() }) {
		s.problems.add(codeNoTable, 0, nil, "table %s is created once nodes stop joining and the metadata range has three voters", cell.DefaultTable)
	} else {
		s.problems.add(codeNoTable, 0, nil, "table %s waits for live checkout nodes in three domains", cell.DefaultTable)
	}
}

func (s *inspection) checkNode(n cell.Node, status adminapi.NodeStatus, quorum bool) {
	pulse, self, replicas := s.health.pulses[n.ID], []string{n.Name}, counted(status.Replicas, "replica")
	if !s.roomy(n.ID) && status.State == adminapi.Live {
		s.problems.note(codeDiskFull, 0, self, "the disk of %s is nearly full; free some space, or drain it", n.Name)
	}
	s.checkCheckpoints(n)
	if status.ClockOffset != 0 {
		s.problems.note(codeClock, 0, self, "%s", describeClockOffset(n.Name, status.ClockOffset.Duration()))
	}
	s.checkTime(n.ID, status)
	if r, reported := s.reports[n.ID]; reported && r.StatusReport.CertificateExpired && status.State == adminapi.Live {
		s.problems.add(codeCertificate, 0, self,
			"the certificate of %s has expired, so no client can connect to it; start a signer, and restart %[1]s with a --join-token", n.Name)
	} else if reported && r.StatusReport.RenewalOverdue && status.State == adminapi.Live {
		s.problems.note(codeRenewal, 0, self,
			"no signer has renewed the certificate of %s, and once it expires no client can connect; start a node with --authority", n.Name)
	}
	if status.Sick != "" {
		s.problems.note(codeNodeSick, 0, self,
			"%s is sick: %s; until it has been well for a while, it leads only where no other node can",
			n.Name, describeSickness(status.Sick))
	}
	if s.restarting(n.ID) && status.State != adminapi.Dead {
		s.problems.note(codeRestarting, 0, self,
			"%s keeps restarting, and its log says why; after %v of that, the cell rebuilds its replicas elsewhere", n.Name, s.policy.DeadAfter)
	}
	if pulse.stopped {
		s.problems.note(codeNodeStuck, 0, self, "%s has been told to stop: %s", n.Name, pulse.stuck)
	} else if pulse.stuck != "" && s.now.Sub(pulse.stuckAt) <= freshFor(s.policy) {
		s.problems.note(codeNodeStuck, 0, self, "%s is running, but stuck: %s", n.Name, pulse.stuck)
	}
	switch silence := s.now.Sub(pulse.heard); {
	case status.Replicas == 0:
	case status.State != adminapi.Live && !quorum:
		s.problems.add(codeNodeAway, 0, self, "%s does not answer, and holds %s", n.Name, replicas)
	case status.State == adminapi.Dead:
		s.problems.add(codeNodeAway, 0, self, "%s is dead, with %s still to rebuild", n.Name, replicas)
	case status.State == adminapi.Suspect && s.m.Ledger.Maintenance.Covers(n, s.date(s.now)):
		s.problems.add(codeNodeAway, 0, self, "%s is away for maintenance, with %s", n.Name, replicas)
	case status.State == adminapi.Suspect && s.cutOff(n.ID):
		s.problems.add(codeNodeAway, 0, self,
			"%s is running, and other nodes hear it, but it cannot reach %s, which leads the metadata range",
			n.Name, s.name(s.ranges.byID[cell.GroupRange].leader))
	case status.State == adminapi.Suspect:
		s.problems.add(codeNodeAway, 0, self, "%s is suspect; if nobody hears it for another %v, the cell rebuilds its %s",
			n.Name, (s.policy.DeadAfter - silence).Round(time.Second), replicas)
	case n.Draining:
		s.problems.add(codeDraining, 0, self, "%s is draining, with %s left", n.Name, replicas)
	}
}

// checkRepair sums up, for each node and reason, the replicas that wait to be replaced.
func (s *inspection) checkRepair() {
	if brake := s.plan.Brake; brake.Level == placement.Slowed && len(s.plan.Orders) > 0 {
		s.problems.note(codeBraked, 0, nil, "%d of %d storage nodes are missing, so repair runs at a quarter of its pace", brake.Missing, brake.Storage)
	}
	var kinds []placement.Wait
	count := map[placement.Wait]int{}
	for _, wait := range s.plan.Waits {
		wait.Range = 0
		if count[wait]++; count[wait] == 1 {
			kinds = append(kinds, wait)
		}
	}
	for _, wait := range kinds {
		name := s.name(wait.Node)
		s.problems.add(string(wait.Reason), 0, []string{name}, "%s of %s: %s", counted(count[wait], "replica"), name, s.explain(wait.Reason))
	}
}

func (s *inspection) checkSplits() {
	for _, split := range s.plan.CrampedSplits {
		names := s.names(split.Nodes)
		s.problems.note(codeNoRoomToSplit, split.Range, names,
			"range %d must split before its standby can catch up, and that takes %d MiB more than --min-free-space on %s; free some space there",
			split.Range, split.Bytes>>20, strings.Join(names, " and "))
	}
}

func (s *inspection) explain(reason placement.Reason) string {
	switch reason {
	case placement.NoSpareDomain:
		return "no live node with room is in a spare domain; bring the node back, or add one"
	case placement.Held:
		return fmt.Sprintf("repair is held while %d of %d storage nodes are missing; drain those that are gone for good", s.plan.Brake.Missing, s.plan.Brake.Storage)
	}
	return "queued behind other moves"
}

func (s *inspection) checkProgress(r *placement.Range) {
	behind := slices.DeleteFunc(s.ranges.lagging(s.now, s.ranges.byID[r.ID], s.health, false), func(id cell.NodeID) bool { return !s.live(id) })
	for _, id := range nodesOf(r.Voters()) {
		if r.Leader != 0 && s.live(id) && s.lost(id, r.Range) && !slices.Contains(behind, id) {
			behind = append(behind, id)
		}
	}
	if !r.Settled() {
		arriving := s.names(nodesOf(r.With(cell.Learner, cell.Incoming)))
		s.problems.add(codeMoving, r.ID, arriving, "range %d is moving a replica", r.ID)
	} else if names := s.names(behind); names != nil {
		s.problems.add(codeCatchingUp, r.ID, names, "range %d is bringing %s up to date", r.ID, strings.Join(names, " and "))
	}
}

func describeSickness(sickness cell.Sickness) string {
	switch sickness {
	case cell.ShortOfCPU:
		return "it is short of CPU"
	case cell.SlowDisk:
		return "its disk is slow"
	case cell.SlowNetwork:
		return "its network link is lossy or slow"
	}
	return string(sickness)
}

func describeClockOffset(node string, offset time.Duration) string {
	direction := "ahead of"
	if offset < 0 {
		direction = "behind"
	}
	text := fmt.Sprintf("the wall clock of %s is %v %s the cell's time", node, offset.Abs(), direction)
	if offset.Abs() > celltime.MaxLeaderOffset {
		text += ", so it leads only where no other node can"
	}
	return text + "; fix its time service"
}
