package adminserver

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cellstone/cellstone/internal/control/capacity"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// A fleetView is what the directory and the cells have answered.
type fleetView struct {
	directory.Overview
	directed bool   // The directory answered.
	own      string // The cell that asked.
	cells    map[string]cellAnswer

	fellSilent   []string // Homes with a short lag, from which no standby has heard since the status began.
	closedShards []adminapi.ShardStatus
}

// A silent cell's status is the last that it gave, if any.
type cellAnswer struct {
	adminapi.Status
	silent bool
}

// status sums a fleet view up.
func (c *fleetView) status() adminapi.Status {
	status := adminapi.Status{Settled: c.Unsettled == "", Streams: c.Streams, Backfills: c.Backfills, Directory: c.directory()}
	namesakes := c.setNamesakesAside()
	status.Failovers = directory.DescribeFailovers(c.Map.Failovers)
	switch {
	case !c.directed:
		status.Problems = []adminapi.Problem{c.directoryOutage()}
	case c.Unsettled != "":
		status.Problems = []adminapi.Problem{{Code: "spans_unsettled", Message: c.Unsettled}}
	}
	status.Problems = append(status.Problems, namesakes...)
	for _, p := range c.Problems {
		status.Problems = append(status.Problems, c.explain(p))
	}
	status.Policy = c.Policy
	noteClosedShards(&status, c.allClosedShards())
	for _, member := range c.members() {
		c.addCell(&status, member)
	}
	if !c.cells[fleet.DirectoryCell].silent {
		status.Problems = append(status.Problems, c.directoryProblems()...)
		status.StandingWords = append(status.StandingWords, c.cells[fleet.DirectoryCell].StandingWords...)
		status.Settled = status.Settled && c.cells[fleet.DirectoryCell].Settled
	}
	status.Verdict = c.verdict(status, slices.Concat(c.unleasedHomes(), c.closedHomes(), c.waitingHomes()))
	status.Headroom = capacity.Forecast(c.Map, status)
	return status
}

// allClosedShards joins the shards that a failover may have closed with those that their cells have found in a repair.
func (c *fleetView) allClosedShards() []adminapi.ShardStatus {
	closed := slices.Clone(c.closedShards)
	for _, member := range c.Map.Cells {
		for _, s := range c.cells[member.Name].ClosedShards {
			same := func(other adminapi.ShardStatus) bool { return other.Inventory == s.Inventory && other.Shard == s.Shard }
			if !c.cells[member.Name].silent && !slices.ContainsFunc(closed, same) {
				closed = append(closed, s)
			}
		}
	}
	return closed
}

// setNamesakesAside counts a cell as silent if the cell that answered to its name is another, and returns a problem for each.
func (c *fleetView) setNamesakesAside() (problems []adminapi.Problem) {
	for _, member := range c.Map.Cells {
		answer := c.cells[member.Name]
		if len(answer.Cells) != 1 || answer.Cells[0].ID == "" || answer.Cells[0].ID == member.CellID {
			continue
		}
		c.cells[member.Name] = cellAnswer{silent: true}
		if answer.silent {
			continue
		}
		advice := "if the old one is lost for good, fail it over and forget it, and the new one is admitted; otherwise "
		if c.heardByOthers(member.Name) {
			advice = "the old one is running, so "
		}
		problems = append(problems, adminapi.Problem{Code: "cell_name_in_use", Cell: member.Name, Message: fmt.Sprintf(
			"a new cell named %s answers, which has none of the old one's data; %s%s", member.Name, advice, directory.RenameAdvice)})
	}
	return problems
}

// explain corrects the directory's advice about a cell that has stopped reporting, if that cell's
// nodes answer and only its metadata range is down. A failover would then lose writes for nothing.
func (c *fleetView) explain(p adminapi.Problem) adminapi.Problem {
	if p.Code == directory.CodeCellSilent && c.cells[p.Cell].lacksMetadata() {
		p.Message = fmt.Sprintf("%s cannot report to the directory until its metadata range answers; its nodes renew "+
			"their own leases meanwhile, so bring that range back if you can, before you fail the cell over", p.Cell)
	}
	return p
}

// members returns the map's cells, and the asking one even if it has yet to register.
func (c *fleetView) members() []fleet.Cell {
	if _, registered := c.Map.Cell(c.own); registered || c.own == fleet.DirectoryCell || c.cells[c.own].silent {
		return c.Map.Cells
	}
	return c.Map.Merge(&fleet.Map{Cells: []fleet.Cell{{Name: c.own, Region: c.cells[c.own].Cells[0].Region}}}).Cells
}

func (c *fleetView) directory() *adminapi.DirectoryStatus {
	answer := c.cells[fleet.DirectoryCell]
	status := &adminapi.DirectoryStatus{Quorum: c.directed, CanLose: -1, Nodes: answer.nodes(adminapi.Suspect)}
	if !answer.silent {
		status.CanLose = answer.Cells[0].CanLose
	}
	return status
}

func (c *fleetView) addCell(status *adminapi.Status, member fleet.Cell) {
	answer, summary := c.cells[member.Name], c.summarize(member)
	status.Cells = append(status.Cells, summary)
	if answer.silent && c.givenUp(member) {
		return
	}
	status.Nodes = append(status.Nodes, answer.nodes(summary.SilentState())...)
	status.StandingWords = append(status.StandingWords, answer.StandingWords...)
	status.RepairBytes += answer.RepairBytes
	status.Elections += answer.Elections
	status.Problems = append(status.Problems, c.completeAdvice(member.Name, c.problemsIn(member.Name))...)
	if !answer.silent || summary.Homes+summary.Standbys > 0 { // A cell that holds nothing may be gone for good.
		status.Settled = status.Settled && answer.Settled && !answer.silent && member.Duty != ""
	}
}

// givenUp reports whether a cell has been failed over and forgotten. Nothing waits for it, and no command can remove it.
func (c *fleetView) givenUp(member fleet.Cell) bool {
	return member.Duty == fleet.Failed && !slices.ContainsFunc(c.Map.Spans, func(s fleet.Span) bool {
		return slices.ContainsFunc(s.Copies(), func(held fleet.Copy) bool { return held.Cell == member.Name })
	})
}

func (c *fleetView) summarize(member fleet.Cell) adminapi.CellStatus {
	summary := adminapi.CellStatus{Name: member.Name, Region: member.Region, Silent: true, CanLose: -1}
	if answer := c.cells[member.Name]; !answer.silent {
		summary = answer.Cells[0]
	}
	summary.Duty, summary.LogFill = string(member.Duty), c.LogFill[member.Name]
	summary.Unleased = slices.Contains(c.unleasedHomes(), member.Name)
	for _, s := range fleet.OfUsers(c.Map.Spans) {
		if s.Home.Cell == member.Name {
			summary.Homes++
		}
		if s.Standby != nil && s.Standby.Cell == member.Name {
			summary.Standbys++
		}
		if s.Keeper != nil && s.Keeper.Cell == member.Name {
			summary.LargestLog = max(summary.LargestLog, c.LogBytes[s.ID])
		}
	}
	return summary
}

// lacksMetadata reports whether a node of the cell has answered, but its metadata range has not.
func (a cellAnswer) lacksMetadata() bool { return !a.silent && len(a.Cells) > 0 && !a.Cells[0].Quorum }

// nodes returns a cell's nodes.
func (a cellAnswer) nodes(ifSilent adminapi.NodeState) []adminapi.NodeStatus {
	nodes := append([]adminapi.NodeStatus{}, a.Nodes...)
	for i := range nodes {
		if a.silent {
			nodes[i].State, nodes[i].Leaders = ifSilent, 0
		}
	}
	return nodes
}

func (c *fleetView) problemsIn(name string) []adminapi.Problem {
	if c.cells[name].silent {
		return []adminapi.Problem{{Code: adminapi.CodeCellUnreachable, Cell: name, Message: c.describeSilence(name)}}
	}
	problems := slices.DeleteFunc(slices.Clone(c.cells[name].Problems), func(p adminapi.Problem) bool { return p.Code == adminapi.CodeShardClosed })
	for i := range problems {
		if problems[i].Cell = name; !isWait(problems[i]) { // That names its cell.
			problems[i].Message = name + ": " + problems[i].Message
		}
	}
	return problems
}

// verdict sums a status up in a sentence. The unleased cells are up, but have spans that stop.
func verdict(status adminapi.Status, stopped []string) string {
	var down, withoutMetadata []string
	for _, c := range status.Cells {
		onlyMetadata := !c.Silent && !c.Quorum && c.StoppedRanges == 0
		switch {
		case slices.Contains(stopped, c.Name):
			down = append(down, c.Name)
		case c.Homes == 0:
		case onlyMetadata:
			withoutMetadata = append(withoutMetadata, c.Name)
		case c.Silent || c.CanLose < 0:
			down = append(down, c.Name)
		}
	}
	full := slices.IndexFunc(status.Problems, func(p adminapi.Problem) bool { return p.Code == adminapi.CodeWritesRefused })
	switch {
	case len(down) > 0:
		return fmt.Sprintf("Some keys are out of reach, in %s.", strings.Join(down, ", "))
	case full >= 0:
		return fmt.Sprintf("Some writes are refused, because disks are nearly full in %s.", status.Problems[full].Cell)
	case closedShardsVerdict(status) != "":
		return closedShardsVerdict(status)
	case len(withoutMetadata) > 0:
		return fmt.Sprintf("The fleet serves its keys, but the metadata range of %s does not answer, so jobs and repairs wait there.",
			strings.Join(withoutMetadata, ", "))
	case !status.Directory.Quorum:
		return "The directory does not answer; cells go on without it."
	case !slices.ContainsFunc(status.Cells, func(c adminapi.CellStatus) bool { return c.Homes > 0 }):
		return "The fleet has no table yet."
	case status.Settled && len(status.Problems) == 0:
		return "The fleet is healthy" + worstLag(status.Streams)
	case status.Settled:
		return "The fleet is serving" + worstLag(status.Streams)
	}
	return "The fleet is serving but not settled" + worstLag(status.Streams)
}

// worstLag ends a sentence.
func worstLag(streams []adminapi.StreamStatus) string {
	var worst time.Duration
	for _, s := range streams {
		if s.Lag == nil {
			return fmt.Sprintf(", and nobody knows how far %s is behind %s.", s.Standby, s.Home)
		}
		worst = max(worst, s.Lag.Duration())
	}
	if len(streams) == 0 {
		return ", and has no standbys."
	}
	return fmt.Sprintf(", and its standbys are at most %v behind.", worst)
}
