package adminserver

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// This file works out what a status says about the directory itself.

// regionsForResilience is the number of regions from which a fleet is promised to outlive
// the loss of a region and of one more machine.
const regionsForResilience = 3

// directoryVoters returns the directory's nodes that hold its one range.
func (c *fleetView) directoryVoters() []adminapi.NodeStatus {
	nodes := slices.Clone(c.cells[fleet.DirectoryCell].Nodes)
	return slices.DeleteFunc(nodes, func(n adminapi.NodeStatus) bool { return n.Replicas == 0 })
}

// directoryProblems returns the problems of the directory's own cell, which has answered.
func (c *fleetView) directoryProblems() []adminapi.Problem {
	// What a cell says of a missing majority is written for cells that hold data. For the
	// directory, directoryOutage takes its place.
	problems := slices.DeleteFunc(c.problemsIn(fleet.DirectoryCell), func(p adminapi.Problem) bool {
		return !c.directed && (p.Code == adminapi.CodeNoController || p.Code == adminapi.CodeNoQuorum)
	})
	return append(problems, c.directoryFragility()...)
}

// directoryFragility returns a problem if the directory's voters, even with all of them up, would
// have no majority after the loss of a region and of one more machine.
func (c *fleetView) directoryFragility() []adminapi.Problem {
	regions := map[string]bool{}
	for _, member := range c.Map.Cells {
		regions[member.Region] = true
	}
	voters := c.directoryVoters()
	if len(regions) < regionsForResilience || len(voters) == 0 {
		return nil
	}

	// A directory node's domain should name its region. Domains that name no region of the
	// fleet may all be racks in one, so they are counted together.
	votersIn := map[string]int{}
	for _, n := range voters {
		if regions[n.Domain] {
			votersIn["region "+n.Domain]++
		} else {
			votersIn["domains that name no region of the fleet"]++
		}
	}
	largest := slices.MaxFunc(slices.Sorted(maps.Keys(votersIn)), func(a, b string) int {
		return votersIn[a] - votersIn[b]
	})
	if left := len(voters) - votersIn[largest] - 1; left > len(voters)/2 {
		return nil
	}
	advice := fmt.Sprintf("run %d of its nodes in each of three regions, each with its region as its domain",
		fleet.DirectoryVotersPerRegion)
	if c.directoryHasEnoughNodes(regions) {
		advice = "it has enough nodes, so wait for them to become voters"
	}
	message := fmt.Sprintf("the directory would not outlive the loss of a region and of one more machine, "+
		"because it has %d voters, with %d in %s; %s", len(voters), votersIn[largest], largest, advice)
	return []adminapi.Problem{{Code: adminapi.CodeFragileDirectory, Cell: fleet.DirectoryCell, Message: message}}
}

// directoryHasEnoughNodes reports whether three of the regions each have all the live nodes that the directory needs
// there, whether or not those nodes are voters yet.
func (c *fleetView) directoryHasEnoughNodes(regions map[string]bool) bool {
	nodesIn := map[string]int{}
	for _, n := range c.cells[fleet.DirectoryCell].Nodes {
		if regions[n.Domain] && n.State == adminapi.Live && !n.Draining {
			nodesIn[n.Domain]++
		}
	}
	complete := 0
	for _, nodes := range nodesIn {
		if nodes >= fleet.DirectoryVotersPerRegion {
			complete++
		}
	}
	return complete >= regionsForResilience
}

// directoryOutage says what follows from a directory that does not answer, and what would end that.
func (c *fleetView) directoryOutage() adminapi.Problem {
	parts := []string{"the directory does not answer, so no span can move or fail over"}
	if homes := c.unleasedHomes(); len(homes) > 0 {
		parts = append(parts, fmt.Sprintf("spans of %s stop within %v, because their standbys do not answer either",
			strings.Join(homes, ", "), fleet.LeaseTerm))
	}
	if homes := c.closedHomes(); len(homes) > 0 {
		parts = append(parts, fmt.Sprintf("spans of %s were being moved or failed over, and are closed until it is back",
			strings.Join(homes, ", ")))
	}
	problem := adminapi.Problem{Code: adminapi.CodeNoDirectory}
	if c.cells[fleet.DirectoryCell].silent {
		parts = append(parts, "none of its nodes can be reached from here; reconnect them, or start all of them")
	} else {
		remedy, missing := c.directoryRemedy()
		parts = append(parts, remedy)
		problem.WaitsFor = missing
	}
	problem.Message = strings.Join(parts, "; ")
	return problem
}

// directoryRemedy says how a directory of which some nodes answer gets its majority back, and
// names the voters that do not answer.
//
// Starting a few stopped nodes is not enough. A restarted node votes only after a majority that did
// not restart, or else every other voter, has shown it that its disk is not old. See package rejoin.
func (c *fleetView) directoryRemedy() (remedy string, missing []string) {
	for _, p := range c.cells[fleet.DirectoryCell].Problems {
		if p.DisksLost || p.NoCopy {
			return p.Message, p.WaitsFor
		}
	}
	voters := c.directoryVoters()
	for _, n := range voters {
		if n.State != adminapi.Live {
			missing = append(missing, n.Name)
		}
	}
	majority := len(voters)/2 + 1
	// CanLose does not count the restarted voters that still wait for their peers.
	shortfall := -c.cells[fleet.DirectoryCell].Cells[0].CanLose
	switch {
	case len(missing) == 0:
		return "all its voters are up, so it should soon have a leader; if not, check the network between them", nil
	case shortfall <= 0:
		return "a majority of its voters are up, so it should soon have a leader; " +
			"if not, check the network to it", missing
	}
	remedy = fmt.Sprintf("it needs %d of its %d voters, and has %d that may vote; ",
		majority, len(voters), majority-shortfall)
	if shortfall <= len(missing) {
		remedy += fmt.Sprintf("reconnect %d of %s if they are still running, or else start all of them",
			shortfall, strings.Join(missing, ", "))
	} else {
		remedy += "bring back all of " + strings.Join(missing, ", ")
	}
	remedy += ", because a restarted node waits for proof that its disk is not old; " +
		"if some are gone for good, start the rest, and see `cellstone node trust`"
	return remedy, missing
}

// unleasedHomes returns the cells that answer, but are home to a span whose lease nobody can renew:
// neither the directory nor that span's standby answers. A standby answers from its metadata range.
func (c *fleetView) unleasedHomes() (homes []string) {
	if c.directed {
		return nil
	}
	for _, s := range c.Map.Spans {
		unanswered := slices.ContainsFunc(s.Followers(), func(f fleet.Follower) bool {
			return c.cells[f.Cell].silent || c.cells[f.Cell].lacksMetadata()
		})
		if unanswered && !c.cells[s.Home.Cell].silent {
			homes = append(homes, s.Home.Cell)
		}
	}
	slices.Sort(homes)
	return slices.Compact(homes)
}

// closedHomes returns, while the directory does not answer, the homes of the spans that only it can open again.
func (c *fleetView) closedHomes() (homes []string) {
	for _, s := range fleet.OfUsers(c.Map.Spans) {
		if !c.directed && (s.Phase == fleet.Frozen || s.Phase == fleet.Fenced) {
			homes = append(homes, s.Home.Cell)
		}
	}
	slices.Sort(homes)
	return slices.Compact(homes)
}
