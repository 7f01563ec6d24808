package controller

import (
	"fmt"
	"slices"

	"github.com/cellstone/cellstone/internal/model/cell"
)

// Unready returns what a node still waits for before it, or any node that shares a
// range with it, can be stopped at no cost to clients; or "" if nothing. It goes
// by reports that have just been made, because a status can be older than a restart.
func Unready(m *cell.Map, node cell.NodeID, reports map[cell.NodeID]Report) string {
	name := func(id cell.NodeID) string {
		n, _ := m.Node(id)
		return n.Name
	}
	if why := absence(reports, node); why != "" {
		return name(node) + " " + why
	}
	for _, p := range m.Ranges {
		if _, holds := p.ReplicaOn(node); !holds {
			continue
		}
		if who, why := unreadyIn(p.Range, node, reports); who != 0 {
			return fmt.Sprintf("range %d: %s %s", p.ID, name(who), why)
		} else if why != "" {
			return fmt.Sprintf("range %d %s", p.ID, why)
		}
		if listener, silent, found := cutBesides(p.Range, node, reports); found {
			return fmt.Sprintf("range %d: %s cannot hear %s", p.ID, name(listener), name(silent))
		}
	}
	return ""
}

// cutBesides finds two of a range's other voters of which one does not hear the other. Both keep up for as long as the
// node that is asked about leads, and they cannot go on without it.
func cutBesides(r cell.Range, asked cell.NodeID, reports map[cell.NodeID]Report) (listener, silent cell.NodeID, found bool) {
	others := slices.DeleteFunc(nodesOf(r.Voters()), func(node cell.NodeID) bool { return node == asked })
	for _, listener := range others {
		for _, peer := range others {
			if slices.Contains(reports[listener].StatusReport.Silent, peer) {
				return listener, peer, true
			}
		}
	}
	return 0, 0, false
}

func absence(reports map[cell.NodeID]Report, node cell.NodeID) string {
	switch r, answered := reports[node]; {
	case !answered:
		return "does not answer"
	case r.Leaving:
		return "is stopping"
	case r.Stuck != "":
		return "is stuck: " + r.Stuck
	}
	return ""
}

// unreadyIn is Unready for one range of the node that is asked about.
func unreadyIn(r cell.Range, asked cell.NodeID, reports map[cell.NodeID]Report) (who cell.NodeID, why string) {
	led := false
	for _, node := range nodesOf(r.Voters()) {
		statusReport := reports[node].StatusReport
		i := slices.IndexFunc(statusReport.Replicas, func(s cell.ReplicaStatusReport) bool { return s.Range.ID == r.ID })
		switch why := absence(reports, node); {
		case why != "":
			return node, why
		case i < 0:
			return node, "has no copy yet"
		case statusReport.Replicas[i].Range.Generation != r.Generation || !r.Settled():
			return 0, "is moving or splitting"
		case len(statusReport.Replicas[i].WaitsFor) > 0:
			return node, "has yet to be shown that its disk is not old"
		case statusReport.Replicas[i].Recovering:
			return node, "is catching up"
		case len(statusReport.Replicas[i].Behind) > 0:
			return statusReport.Replicas[i].Behind[0], "is catching up"
		case statusReport.Unfit:
			return node, "could not take over as leader"
		case statusReport.WarmingUp && node != asked:
			return node, "has restarted, and would be a slow leader until it has warmed up"
		case statusReport.Sick != "" && node != asked: // Restarting the sick node itself costs nothing, and may cure it.
			return node, "is sick, and every write would wait for it"
		}
		led = led || statusReport.Replicas[i].Leader == node
	}
	if !led {
		return 0, "has no leader"
	}
	return 0, ""
}
