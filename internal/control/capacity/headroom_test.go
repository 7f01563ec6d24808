package capacity

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/release"
	"github.com/cellstone/cellstone/internal/model/stats"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

func TestAGaugeFollowsLeadersAndIsStillWhenIdle(t *testing.T) {
	var g Gauge
	read := func(at time.Duration, term, commands, refused, free uint64) cell.Use {
		led := cell.ReplicaStatusReport{Range: cell.Range{ID: 2, Bounds: keyspace.Whole(7)}, Term: term, Commands: commands}
		g.Read(at*Window, &cell.StatusReport{Replicas: []cell.ReplicaStatusReport{led}, Counters: cell.Counters{Refused: refused}}, stats.Histogram{}, 0, 0.01*float64(at), free)
		return g.Last()
	}
	read(1, 1, 1000, 0, 0)
	if use := read(2, 1, 3000, 5, 0); use.Requests[7] != 1000 || use.BusyPercent != 2 || use.Refusing {
		t.Errorf("under load: %+v", use)
	}
	if use := read(3, 2, 400, 500, 0); use.Requests[7] != 200 || !use.Refusing {
		t.Errorf("in a new term: %+v", use)
	}
	if a, b := read(4, 2, 400, 500, 1<<40+1<<20), read(5, 2, 400, 500, 1<<40+1<<30); !reflect.DeepEqual(a, b) || a.Refusing {
		t.Errorf("idle: %+v, and then %+v", a, b)
	}
}

func TestACellsLatencyIsThatOfAllItsNodesInTheLastWindow(t *testing.T) {
	var quick, slow Gauge
	quick.Read(Window, new(cell.StatusReport), stats.Histogram{19: 1000}, 0, 0, 0)
	quick.Read(2*Window, &cell.StatusReport{Counters: cell.Counters{Refused: 60}}, stats.Histogram{3: 98, 19: 1000}, 0, 0, 0)
	slow.Read(Window, new(cell.StatusReport), stats.Histogram{12: 2}, 0, 0, 0)
	load := new(Estimate).Load([]cell.Use{quick.Last(), slow.Last()})
	if load.P50Ms < 1 || load.P50Ms > 2 || load.P99Ms != 75 || load.RefusedPerS != 30 || load.AnsweredPerS != 50 {
		t.Errorf("got %+v", load)
	}
}

func TestAnEstimateErrsLowUntilTheLimitIsReached(t *testing.T) {
	var e Estimate
	now := time.Unix(0, 0)
	for _, step := range []struct {
		story             string
		after             time.Duration
		nodes, each, busy int
		refusing          bool
		capacity          int
		reached           bool
	}{
		{"a trickle is scaled up only so far", 0, 4, 10, 1, false, 800, false},
		{"more load", 0, 4, 1000, 80, false, 5000, false},
		{"one hot range is refused", 0, 4, 500, 90, true, 5000, false},
		{"the cell is full", 0, 4, 3000, 95, true, 12_000, true},
		{"the night is quiet", memory, 4, 10, 50, false, 12_000, true},
		{"a node is lost", 0, 3, 10, 50, false, 9000, true},
		{"nodes are added", 0, 6, 10, 50, false, 12_000, false},
		{"it is long ago", memory, 4, 100, 50, false, 800, false},
	} {
		now = now.Add(step.after)
		uses := slices.Repeat([]cell.Use{{Requests: map[keyspace.TableID]int{7: step.each}, BusyPercent: step.busy, Refusing: step.refusing}}, step.nodes)
		if e.Note(now, uses); e.Load(uses).CapacityPerS != step.capacity || e.Load(uses).Reached != step.reached {
			t.Errorf("%s: got %+v", step.story, e.Load(uses))
		}
	}
}

// fourCells have two spans each, of 300 requests a second, with standbys in the other region.
func fourCells() (*fleet.Map, adminapi.Status) {
	m, status, names := new(fleet.Map), adminapi.Status{}, []string{"east-1", "east-2", "west-1", "west-2"}
	for i, name := range names {
		m.Cells = append(m.Cells, fleet.Cell{Name: name, Region: name[:4]})
		for half := range 2 {
			id := 2*i + half
			m.Spans = append(m.Spans, fleet.Span{
				ID: fleet.SpanID(id), Table: "default", First: keyspace.Position(id) << 61, Last: keyspace.Position(id+1)<<61 - 1,
				Home: fleet.Copy{Cell: name, Table: 7}, Standby: &fleet.Follower{Copy: fleet.Copy{Cell: names[(i/2+1)%2*2+half]}},
			})
		}
		status.Nodes = append(status.Nodes, adminapi.NodeStatus{Cell: name, Bytes: 100})
		status.Cells = append(status.Cells, adminapi.CellStatus{Name: name, Load: &adminapi.Load{
			RequestsPerS: 600, CapacityPerS: 1000, Copies: map[uint32]int{7: 600}, FreeBytes: 100,
			Pools: map[string]adminapi.PoolLoad{"batch": {Used: job.Resources{CPU: job.Core}, Free: job.Resources{CPU: job.Core}}},
		}})
	}
	return m, status
}

func TestForecasts(t *testing.T) {
	const east1, east = "east-1 600 west-1+300 west-2+300 ", "east 1200 west-1+600 west-2+600 "
	for name, c := range map[string]struct {
		change       func(*fleet.Map, []adminapi.CellStatus)
		cell, region string
	}{
		"a cell fits": {func(*fleet.Map, []adminapi.CellStatus) {},
			east1 + "yes", east + "unproven west-1 would be asked for 1200 requests/s, and is known to be good for 1000"},
		"a limit is known": {func(_ *fleet.Map, c []adminapi.CellStatus) { c[3].Load.Reached = true },
			east1 + "yes", east + "no west-2 would be asked for 1200 requests/s, and has had to refuse some"},
		"a new home is refusing": {func(_ *fleet.Map, c []adminapi.CellStatus) { c[2].Load.Refusing = true },
			east1 + "no west-1 would be asked for 900", east + "no west-1"},
		"the lost cell is silent": {func(_ *fleet.Map, c []adminapi.CellStatus) { c[0].Silent, c[1].Load.Copies[7] = true, 1200 },
			"east-1 inferred 800 west-1+400 west-2+400 yes", "east inferred 2000"},
		"a new home is silent": {func(_ *fleet.Map, c []adminapi.CellStatus) { c[2].Silent = true },
			east1 + "unproven west-1", east + "no some tasks of the pool batch"},
		"a standby is a neighbor": {func(m *fleet.Map, _ []adminapi.CellStatus) { m.Spans[0].Standby.Cell = "east-2" },
			"east-1 600 east-2+300 west-2+300 yes", "east 1200 west-1+300 west-2+600 no 1 of its spans"},
		"a span has only its old standby": {func(m *fleet.Map, _ []adminapi.CellStatus) {
			m.Spans[0].Standby, m.Spans[0].RetiredCopies = nil, []fleet.RetiredCopy{{Copy: m.Spans[0].Standby.Copy, Fallback: true}}
		}, east1 + "yes", east + "unproven"},
		"a span has no other copy": {func(m *fleet.Map, _ []adminapi.CellStatus) { m.Spans[0].Standby = nil },
			"east-1 600 west-2+300 no 1 of its spans", "east 1200 west-1+300 west-2+600 no 1 of its spans"},
		"disks are short": {func(_ *fleet.Map, c []adminapi.CellStatus) { c[3].Load.FreeBytes = 99 },
			east1 + "yes", east + "no the disks"},
	} {
		m, status := fourCells()
		c.change(m, status.Cells)
		all := Forecast(m, status)
		if len(all) != 6 || !all[4].Region || !strings.HasPrefix(summary(all[0]), c.cell) || !strings.HasPrefix(summary(all[4]), c.region) {
			t.Errorf("%s: of %d forecasts, got\n%s\n%s", name, len(all), summary(all[0]), summary(all[4]))
		}
	}
}

func TestTheCartsOfASilentCellAreNotCountedTwice(t *testing.T) {
	m, status := fourCells()
	for i := range m.Spans {
		m.Spans[i].Table = "shop:carts"
	}
	status.Cells[0].Silent = true
	for _, c := range status.Cells[1:] { // Each has taken a third of its shoppers.
		c.Load.RequestsPerS, c.Load.Copies[7], c.Load.Reached = 800, 800, true
	}
	if f := Forecast(m, status)[0]; f.Room != adminapi.Fits {
		t.Errorf("the room is %q: %s", f.Room, f.Why)
	}
}

func summary(f adminapi.Forecast) string {
	text := f.Lost
	if f.Inferred {
		text += " inferred"
	}
	text += fmt.Sprint(" ", f.RequestsPerS)
	for _, h := range f.NewHomes {
		text += fmt.Sprintf(" %s+%d", h.Cell, h.Adopts)
	}
	return fmt.Sprint(text, " ", f.Room, " ", f.Why)
}

func TestALoopHasACapacityOnlyAfterTwoBusyWindows(t *testing.T) {
	var g Gauge
	led := cell.ReplicaStatusReport{Range: cell.Range{ID: 2, Bounds: keyspace.Whole(7)}}
	for i, step := range []struct {
		busy float64
		want int
	}{{0.3, 0}, {1, 0}, {0.3, 0}, {0.75, 0}, {1, 4000}, {1, 3000}, {0.5, 0}} {
		led.Commands, led.Streamed = led.Commands+4000, led.Streamed+2000
		g.Read(time.Duration(i+1)*Window, &cell.StatusReport{Replicas: []cell.ReplicaStatusReport{led}}, stats.Histogram{}, 0, step.busy, 0)
		if g.ReadLoop(step.busy); g.Last().LoopCapacity != step.want || g.Last().Requests[7] != 2000 {
			t.Errorf("after window %d, want a capacity of %d, got %+v", i, step.want, g.Last())
		}
	}
}

func TestALoopsBusyTimeIsReportedUnlessItIsNegligible(t *testing.T) {
	release.Advance(release.Stage{Active: release.Protocol15})
	var g Gauge
	for i, step := range []struct {
		busy float64
		want int
	}{{0.3, 30}, {0.01, 0}, {1.2, 100}} {
		g.Read(time.Duration(i+1)*Window, &cell.StatusReport{}, stats.Histogram{}, 0, step.busy, 0)
		if g.ReadLoop(step.busy); g.Last().LoopPercent != step.want {
			t.Errorf("after %+v, got %+v", step, g.Last())
		}
	}
}
