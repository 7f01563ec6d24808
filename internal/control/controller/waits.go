package controller

import (
	"fmt"
	"slices"
	"strings"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// WaitsOf lists every wait that `cellstone node trust` would end on one node. It goes by that node's own status report and
// map, as the command does, so it needs no controller. Unlike a status, it leaves none out.
func WaitsOf(m *cell.Map, node cell.NodeID, statusReport cell.StatusReport) []adminapi.Problem {
	c := &Core{m: m}
	waits := []adminapi.Problem{}
	add := func(code string, id cell.RangeID, peers []string, what string) {
		message := fmt.Sprintf("range %d: %s %s", id, c.name(node), what)
		waits = append(waits, adminapi.Problem{Code: code, Message: message, Range: uint64(id), WaitsFor: peers})
	}

	addLearner := func(id cell.RangeID) {
		add(codeDistrusted, id, nil, "is a learner with no leader; only with --adopt would its copy, which may lack writes, replace the voters'")
		waits[len(waits)-1].Adoptable = !statusReport.Replaying
	}

	held := map[cell.RangeID]bool{}
	for _, replica := range statusReport.Replicas {
		id := replica.Range.ID
		held[id] = true
		peers := c.names(slices.DeleteFunc(slices.Clone(replica.WaitsFor), func(n cell.NodeID) bool { return n == node }))
		if _, ok := shrinkingOf(&statusReport, id); ok {
			add(codeMissedSplit, id, nil, "has missed a split, and would bring back any part that is lost, which may then lack writes")
		}
		switch {
		case isAdoptable(&replica, node):
			addLearner(id)
		case slices.Contains(replica.WaitsFor, node):
			add(codeDistrusted, id, peers, waitsForMetadata)
		case len(peers) > 0:
			add(codeDistrusted, id, peers, "waits for "+strings.Join(peers, " and ")+" to show that its disk is not old")
		case replica.Recovering:
			add(codeDistrusted, id, nil, "may lack writes that it once had, and waits for a leader to send them")
		case replica.Stranded:
			add(codeDistrusted, id, nil, "would go on from a copy that may be from before a split or a move, and lack writes")
		}
	}
	for _, replica := range statusReport.FormerVoters {
		held[replica.Range.ID] = true
		if isAdoptable(&replica, node) {
			addLearner(replica.Range.ID)
		} else {
			add(codeDistrusted, replica.Range.ID, nil, "has a copy from before the range left it, and would offer that, though it may lack writes")
		}
	}
	for _, p := range m.Ranges {
		if !held[p.ID] && slices.Contains(nodesOf(p.Voters()), node) {
			add(codeNoQuorum, p.ID, nil, "has no copy, and would take one from any survivor, which may lack writes")
			waits[len(waits)-1].DisksLost = true
		}
	}
	return waits
}

const waitsForMetadata = "has restarted, and waits for the metadata range to confirm that its map is not old"
