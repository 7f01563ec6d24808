package adminserver

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// fleetViewWithDirectory has a cell in each of three regions, and a directory voter in each of the domains.
func fleetViewWithDirectory(domains string) *fleetView {
	c := healthyFleetView()
	for i, region := range []string{"east", "north", "west"} {
		c.Map.Cells[i].Region = region
	}
	answer := c.cells[fleet.DirectoryCell]
	answer.Nodes = nil
	for i, domain := range strings.Fields(domains) {
		node := adminapi.NodeStatus{Name: fmt.Sprint("d", i+1), Domain: domain, State: adminapi.Live, Replicas: 1}
		answer.Nodes = append(answer.Nodes, node)
	}
	c.cells[fleet.DirectoryCell] = answer
	return c
}

func messageOf(status adminapi.Status, code string) string {
	i := slices.IndexFunc(status.Problems, func(p adminapi.Problem) bool { return p.Code == code })
	if i < 0 {
		return ""
	}
	return status.Problems[i].Message
}

const threeInEachRegion = "east east east west west west north north north"

func TestStatusWarnsOfADirectoryThatCannotLoseARegionAndAMachine(t *testing.T) {
	for domains, fragile := range map[string]bool{
		threeInEachRegion:                                false,
		"east east west west north north south":          false,
		"east west north":                                true,
		"east east west west north":                      true,
		"east east east west west north north":           true,
		"east east east east west west west north north": true,
		"r1 r1 r1 r2 r2 r2 r3 r3 r3":                     true,
	} {
		warning := messageOf(fleetViewWithDirectory(domains).status(), adminapi.CodeFragileDirectory)
		if (warning != "") != fragile {
			t.Errorf("with voters in %s, the warning is %q", domains, warning)
		}
	}
}

func TestStatusAsksForMoreDirectoryNodesOnlyIfSomeAreMissing(t *testing.T) {
	c := fleetViewWithDirectory(threeInEachRegion)
	nodes := c.cells[fleet.DirectoryCell].Nodes
	for i := range nodes {
		if i%3 != 0 {
			nodes[i].Replicas = 0 // As just after the directory is founded.
		}
	}
	if got := messageOf(c.status(), adminapi.CodeFragileDirectory); !strings.Contains(got, "wait for them to become voters") {
		t.Errorf("with nine live nodes, the warning is %q", got)
	}
	nodes[1].State = adminapi.Dead
	if got := messageOf(c.status(), adminapi.CodeFragileDirectory); !strings.Contains(got, "run 3 of its nodes") {
		t.Errorf("with eight live nodes, the warning is %q", got)
	}
}

func TestStatusSaysWhatADirectoryWithoutAMajorityNeeds(t *testing.T) {
	// The east is lost, and two other voters have restarted.
	c := fleetViewWithDirectory(threeInEachRegion)
	c.directed = false
	silence("east-1")(c)
	answer := c.cells[fleet.DirectoryCell]
	for i := range 3 {
		answer.Nodes[i].State = adminapi.Suspect
	}
	answer.Cells[0].CanLose = -1
	answer.Problems = []adminapi.Problem{{Code: adminapi.CodeNoController, Message: "ranges with a majority serve on"}}
	c.cells[fleet.DirectoryCell] = answer

	status := c.status()
	for _, want := range []string{
		"spans of west-1 stop within 8s", "needs 5 of its 9 voters, and has 4",
		"reconnect 1 of d1, d2, d3 if they are still running, or else start all of them",
	} {
		if got := messageOf(status, adminapi.CodeNoDirectory); !strings.Contains(got, want) {
			t.Errorf("got %q, which lacks %q", got, want)
		}
	}
	if status.Verdict != "Some keys are out of reach, in west-1." || messageOf(status, adminapi.CodeNoController) != "" {
		t.Errorf("the status says that the survivors serve: %s %v", status.Verdict, status.Problems)
	}
}

func TestStatusNamesTheWayBackForADirectoryThatHasLostMostOfItsDisks(t *testing.T) {
	c := fleetViewWithDirectory(threeInEachRegion)
	c.directed = false
	answer := c.cells[fleet.DirectoryCell]
	const advice = "accept that with `cellstone node trust d1`"
	answer.Problems = []adminapi.Problem{{Code: adminapi.CodeNoQuorum, Message: advice, DisksLost: true}}
	c.cells[fleet.DirectoryCell] = answer
	if got := messageOf(c.status(), adminapi.CodeNoDirectory); !strings.Contains(got, advice) {
		t.Errorf("status says %q", got)
	}
}

func TestStatusSaysThatASpanInMidMoveWaitsForTheDirectory(t *testing.T) {
	for _, phase := range []fleet.Phase{fleet.Frozen, fleet.Fenced} {
		c := fleetViewWithDirectory(threeInEachRegion)
		c.Map.Spans[0].Phase = phase
		home := c.Map.Spans[0].Home.Cell
		if verdict := c.status().Verdict; strings.Contains(verdict, "out of reach") {
			t.Errorf("with a directory and a span that is %s, the verdict is %q", phase, verdict)
		}
		c.directed = false
		status := c.status()
		message := messageOf(status, adminapi.CodeNoDirectory)
		if status.Verdict != "Some keys are out of reach, in "+home+"." || !strings.Contains(message, "closed until it is back") {
			t.Errorf("with a span that is %s, status says %q and %q", phase, status.Verdict, message)
		}
	}
}
