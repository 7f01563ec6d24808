package adminserver

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

func healthyFleetView() *fleetView {
	c := &fleetView{directed: true, own: "east-1", cells: map[string]cellAnswer{}}
	c.Overview = directory.Overview{
		Map: &fleet.Map{
			Cells: []fleet.Cell{{Name: "east-1", Duty: fleet.Active}, {Name: "old-1", Duty: fleet.Failed}, {Name: "west-1", Duty: fleet.Active}},
			Spans: []fleet.Span{{Home: fleet.Copy{Cell: "west-1"}, Standby: &fleet.Follower{Copy: fleet.Copy{Cell: "east-1"}}}},
		},
		Streams: []adminapi.StreamStatus{{Home: "west-1", Standby: "east-1", Lag: new(adminapi.Millis(90))}},
	}
	for _, name := range []string{"east-1", "old-1", "west-1", "new-1", fleet.DirectoryCell} {
		c.cells[name] = cellAnswer{Status: adminapi.Status{
			Settled: true, RepairBytes: 100, Cells: []adminapi.CellStatus{{Name: name, Quorum: true, CanLose: 1}},
			Nodes: []adminapi.NodeStatus{{Name: name, State: adminapi.Live}},
		}}
	}
	return c
}

func silence(name string) func(*fleetView) {
	return func(c *fleetView) {
		c.cells[name] = cellAnswer{Status: c.cells[name].Status, silent: true}
		for i, stream := range c.Streams {
			if stream.Home == name {
				c.Streams[i].Lag = new(adminapi.MillisOf(10 * time.Second))
			}
		}
	}
}

func TestAHomeThatWentBackNamesTheFailoverThatWorks(t *testing.T) {
	const withFlag = "`cellstone cell failover west-1 --accept-unknown-loss` to"
	for unverified, want := range map[string]string{"nobody": "`cellstone cell failover west-1` to", "standby": withFlag, "keeper": withFlag} {
		c := healthyFleetView()
		if c.Streams[0].Unverified = unverified == "standby"; unverified == "keeper" {
			c.UnverifiedLogs = []string{"west-1"}
		}
		home := c.cells["west-1"]
		noteWaits(&home.Status, []fleet.Wait{{Code: fleet.CodeWentBack, Message: "run `cellstone cell failover west-1` to go on from the standby's copy"}})
		c.cells["west-1"] = home
		if problems := c.status().Problems; len(problems) == 0 || !strings.Contains(problems[0].Message, want) {
			t.Errorf("got %+v, want %q", problems, want)
		}
	}
}

func TestACellThatOthersCanReachIsNotCalledOutOfReach(t *testing.T) {
	for name, evidence := range map[string]func(*fleetView){
		"the directory": func(c *fleetView) { c.Answered = []string{"west-1"} },
		"its standby":   func(c *fleetView) { c.Streams[0].Lag = new(adminapi.Millis(90)) },
	} {
		c := healthyFleetView()
		silence("west-1")(c)
		evidence(c)
		status := c.status()
		if status.Verdict != "This node of east-1 cannot reach west-1, but others can, so ask a node in another cell." ||
			status.Settled || !strings.Contains(messageOf(status, adminapi.CodeCellUnreachable), "has just heard from it") {
			t.Errorf("%s hears the cell, and status is %+v", name, status)
		}
	}
}

func TestRangesThatMayBeServingAreNotCalledOutOfReach(t *testing.T) {
	for stopped, want := range map[int]string{2: "Some ranges in west-1 do not report", 3: "Some keys are out of reach, in west-1."} {
		c := healthyFleetView()
		c.cells["west-1"].Cells[0] = adminapi.CellStatus{Name: "west-1", Quorum: true, CanLose: -1, StoppedRanges: stopped, UnseenRanges: 2}
		if got := c.status().Verdict; !strings.HasPrefix(got, want) {
			t.Errorf("with 2 of %d stopped ranges unseen, the verdict is %q", stopped, got)
		}
	}
}

func TestANewStandbyThatHasYetToStartPutsNoKeyOutOfReach(t *testing.T) {
	const home, incoming, unknown = 7, 8, 9
	for _, stopped := range [][]uint32{{incoming}, {incoming, home}, {unknown}} {
		c := healthyFleetView()
		c.Map.Spans[0].Home = fleet.Copy{Cell: "west-1", Table: home}
		c.Map.Spans = append(c.Map.Spans, fleet.Span{
			Table: "orders", Home: fleet.Copy{Cell: "east-1"}, Incoming: &fleet.Follower{Copy: fleet.Copy{Cell: "west-1", Table: incoming}},
		})
		c.cells["west-1"].Cells[0] = adminapi.CellStatus{Name: "west-1", Quorum: true, CanLose: -1, TablesWithoutMajority: stopped}
		if got := c.status().Verdict; strings.Contains(got, "out of reach") == slices.Equal(stopped, []uint32{incoming}) {
			t.Errorf("with no majority in the copies %v, the verdict is %q", stopped, got)
		}
	}
}

func TestANodeThatReachesNobodySaysWhoseViewItGives(t *testing.T) {
	c := healthyFleetView()
	silence("west-1")(c)
	c.directed = false
	if got := c.status().Verdict; !strings.Contains(got, "out of reach, in west-1. That is the view of a node of east-1") {
		t.Errorf("the verdict is %q", got)
	}
}

// loseMetadata takes the majority from a cell's metadata range, and from some of its other ranges.
func loseMetadata(name string, stoppedRanges int) func(*fleetView) {
	return func(c *fleetView) {
		answer := c.cells[name]
		answer.Settled = false
		answer.Cells = []adminapi.CellStatus{{Name: name, CanLose: -1, StoppedRanges: stoppedRanges}}
		c.cells[name] = answer
	}
}

func TestACellThatLacksOnlyItsMetadataRangeIsNotCalledLost(t *testing.T) {
	const advice = "if it is lost, fail it over"
	for _, answers := range []bool{true, false} {
		c := healthyFleetView()
		c.Problems = []adminapi.Problem{{Code: directory.CodeCellSilent, Cell: "west-1", Message: advice}}
		loseMetadata("west-1", 0)(c)
		if !answers {
			silence("west-1")(c)
		}
		if got := c.status().Problems[0].Message; (got == advice) == answers {
			t.Errorf("its nodes answer: %v, and the status says: %s", answers, got)
		}
	}
}

func TestACellThatIsCutOffSaysThatItIsUnleased(t *testing.T) {
	for _, directed := range []bool{true, false} {
		c := healthyFleetView()
		c.own, c.directed = "west-1", directed
		silence("east-1")(c)
		for _, cell := range c.status().Cells {
			if cell.Unleased != (cell.Name == "west-1" && !directed) {
				t.Errorf("the directory answers: %v, and status has %+v", directed, cell)
			}
		}
	}
}

func TestANewCellIsNotTakenForTheOneWhoseNameItHas(t *testing.T) {
	c := healthyFleetView()
	c.Map.Cells[2].CellID = "lost"
	c.cells["west-1"].Cells[0].ID = "new"
	status := c.status()
	if !status.Cells[2].Silent || status.Settled || status.Problems[0].Code != "cell_name_in_use" {
		t.Errorf("status is %+v", status)
	}
}

func TestNobodyIsToldToGiveUpARunningCellForItsNamesake(t *testing.T) {
	for answered, want := range map[string]string{"west-1": "; the old one is running, so start the new", "": "; if the old one is lost for good,"} {
		c := healthyFleetView()
		c.Map.Cells[2].CellID, c.cells["west-1"].Cells[0].ID = "old", "new"
		c.Answered, c.Streams = []string{answered}, nil
		if got := messageOf(c.status(), "cell_name_in_use"); !strings.Contains(got, want) {
			t.Errorf("the directory hears %q, and status says %q", answered, got)
		}
	}
}

func TestAFleetViewAddsUpToAStatus(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*fleetView)
		want   string
	}{
		"all is well": {func(*fleetView) {},
			"settled, east-1 live, old-1 live, west-1 live, 300 repaired: The fleet is healthy, and its standbys are at most 90ms behind."},
		"a home is silent": {silence("west-1"),
			"east-1 live, old-1 live, west-1 suspect, 300 repaired, cell_unreachable: Some keys are out of reach, in west-1."},
		"a home lacks only its metadata range": {loseMetadata("west-1", 0),
			"east-1 live, old-1 live, west-1 live, 300 repaired: The fleet serves its keys, but the metadata range of west-1 does not answer, so jobs and repairs wait there."},
		"a home lacks another range too": {loseMetadata("west-1", 1),
			"east-1 live, old-1 live, west-1 live, 300 repaired: Some keys are out of reach, in west-1."},
		"a standby lacks its metadata range, and the directory is down": {func(c *fleetView) { loseMetadata("east-1", 0)(c); c.directed = false },
			"east-1 live, old-1 live, west-1 live, 300 repaired, no_directory: Some keys are out of reach, in west-1."},
		"a cell that was failed over and forgotten is silent": {silence("old-1"),
			"settled, east-1 live, west-1 live, 200 repaired: The fleet is healthy, and its standbys are at most 90ms behind."},
		"a cell that holds nothing is silent": {func(c *fleetView) { silence("old-1")(c); c.Map.Cells[1].Duty = fleet.Draining },
			"settled, east-1 live, old-1 suspect, west-1 live, 300 repaired, cell_unreachable: The fleet is serving, and its standbys are at most 90ms behind."},
		"a cell that has yet to be salvaged is silent": {func(c *fleetView) {
			silence("old-1")(c)
			c.Map.Spans[0].RetiredCopies = []fleet.RetiredCopy{{Copy: fleet.Copy{Cell: "old-1"}}}
		}, "settled, east-1 live, old-1 dead, west-1 live, 300 repaired, cell_unreachable: The fleet is serving, and its standbys are at most 90ms behind."},
		"a span is moving": {func(c *fleetView) { c.Unsettled, c.Streams[0].Lag = "frozen", nil },
			"east-1 live, old-1 live, west-1 live, 300 repaired, spans_unsettled: The fleet is serving but not settled, and nobody knows how far east-1 is behind west-1."},
		"the directory is down": {func(c *fleetView) { c.directed, c.Unsettled = false, "unknown" },
			"east-1 live, old-1 live, west-1 live, 300 repaired, no_directory: The directory does not answer; cells go on without it."},
		"the asking cell has yet to register": {func(c *fleetView) { c.own = "new-1" },
			"east-1 live, new-1 live, old-1 live, west-1 live, 400 repaired: The fleet is serving but not settled, and its standbys are at most 90ms behind."},
	} {
		fleetView := healthyFleetView()
		c.change(fleetView)
		if got := summary(fleetView.status()); got != c.want {
			t.Errorf("%s:\n got %s\nwant %s", name, got, c.want)
		}
	}
}

func summary(status adminapi.Status) string {
	var parts []string
	if status.Settled {
		parts = append(parts, "settled")
	}
	for _, n := range status.Nodes {
		parts = append(parts, n.Name+" "+string(n.State))
	}
	parts = append(parts, fmt.Sprint(status.RepairBytes, " repaired"))
	for _, p := range status.Problems {
		parts = append(parts, p.Code)
	}
	return strings.Join(parts, ", ") + ": " + status.Verdict
}

func TestASpanIsJudgedByItsOwnCopiesAndNotByItsCellsDuties(t *testing.T) {
	stop := func(name string, table uint32) func(*fleetView) {
		return func(c *fleetView) {
			summary := &c.cells[name].Cells[0]
			summary.CanLose, summary.StoppedRanges, summary.TablesWithoutMajority = -1, 1, []uint32{table}
		}
	}
	for name, test := range map[string]struct {
		change func(*fleetView)
		want   adminapi.SpanService
	}{
		"its keeper's cell has returned": {func(*fleetView) {}, adminapi.SpanService{Home: true, Standby: true, Keeper: true}},
		"another table has stopped":      {stop("west-1", 9), adminapi.SpanService{Home: true, Standby: true, Keeper: true}},
		"its home has stopped":           {stop("west-1", 7), adminapi.SpanService{Standby: true, Keeper: true}},
		"its home is silent":             {silence("west-1"), adminapi.SpanService{Standby: true, Keeper: true}},
		"its standby is silent":          {silence("east-1"), adminapi.SpanService{Home: true, Keeper: true}},
		"its stream is broken":           {func(c *fleetView) { c.Streams[0].State = adminapi.StreamBroken }, adminapi.SpanService{Home: true, Keeper: true}},
		"its stream has stalled":         {func(c *fleetView) { c.Streams[0].State = adminapi.StreamStalled }, adminapi.SpanService{Home: true, Keeper: true}},
		"its keeper is cut off":          {func(c *fleetView) { c.StalledLogs = []fleet.SpanID{c.Map.Spans[0].ID} }, adminapi.SpanService{Home: true, Standby: true}},
		"its keeper is full":             {func(c *fleetView) { c.LogFill = map[string]int{"old-1": 100} }, adminapi.SpanService{Home: true, Standby: true}},
		"its keeper cannot store":        {stop("old-1", uint32(fleet.StreamTable)), adminapi.SpanService{Home: true, Standby: true}},
	} {
		c := healthyFleetView()
		c.Map.Spans[0].Home.Table, c.Map.Spans[0].Keeper = 7, &fleet.Keeper{Copy: fleet.Copy{Cell: "old-1"}}
		test.change(c)
		if got := *c.judgeSpans()[0].Serves; got != test.want {
			t.Errorf("when %s, got %+v", name, got)
		}
	}
}
