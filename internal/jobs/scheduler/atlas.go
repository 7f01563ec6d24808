package scheduler

import (
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/jobs/scheduler/engine"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/actor"
)

// Home returns the cell that answers for the jobs of a name, if the fleet has made
// its table of jobs yet.
func Home(m *fleet.Map, name string) (cellName string, ok bool) {
	span, ok := spanOf(m, engine.DocketOf(name))
	return span.Home.Cell, ok
}

// ReachOf says which job shards are in some cells that have not answered.
func ReachOf(m *fleet.Map, silent []string) engine.Reach {
	return engine.Reach{Silent: silent, Home: func(id engine.DocketID) string {
		span, _ := spanOf(m, id)
		return span.Home.Cell
	}}
}

func spanOf(m *fleet.Map, id engine.DocketID) (fleet.Span, bool) {
	p := id.Position()
	i := slices.IndexFunc(m.Spans, func(s fleet.Span) bool { return s.Table == fleet.JobsTable && s.First <= p && p <= s.Last })
	if i < 0 {
		return fleet.Span{}, false
	}
	return m.Spans[i], true
}

// An atlas says where each docket is. It implements dispatch.Routes.
type atlas struct {
	own    string
	latest func() *fleet.Map // Nil if the cell stands alone.

	fleet      *fleet.Map
	spans      [engine.Dockets + 1]fleet.Span // By docket.
	homed      map[string][]engine.DocketID   // By cell.
	answered   map[string]time.Duration       // When each cell last did.
	roundTrips map[string]time.Duration       // How long that answer took.
	now        time.Duration
}

func newAtlas(config Config) *atlas {
	a := &atlas{
		own: config.Name, latest: config.Fleet, fleet: new(fleet.Map),
		answered: map[string]time.Duration{}, roundTrips: map[string]time.Duration{},
	}
	if a.alone() {
		a.spans[1].Home = fleet.Copy{Cell: a.own, Table: cell.GroupTable}
	}
	return a
}

func (a *atlas) alone() bool { return a.latest == nil }
func (a *atlas) stale() bool { return !a.alone() && a.latest() != a.fleet }

func (a *atlas) update() {
	if !a.stale() {
		return
	}
	a.fleet, a.homed = a.latest(), map[string][]engine.DocketID{}
	for id := engine.DocketID(1); id <= engine.Dockets; id++ {
		a.spans[id], _ = spanOf(a.fleet, id)
		a.homed[a.home(id)] = append(a.homed[a.home(id)], id)
	}
}

func (a *atlas) home(id engine.DocketID) string { return a.spans[id].Home.Cell }

func (a *atlas) headOf(name string) engine.DocketID {
	if a.alone() {
		return 1
	}
	return engine.DocketOf(name)
}

// Into gives each docket one partner in a cell, which keeps parcels few and full.
func (a *atlas) Into(cellName string, from engine.DocketID) engine.DocketID {
	homed := a.homed[cellName]
	if c, _ := a.fleet.Cell(cellName); c.Duty != fleet.Active || !a.Reachable(from) {
		return 0
	}
	for i := range homed {
		if id := homed[(int(from)+i)%len(homed)]; a.Reachable(id) {
			return id
		}
	}
	return 0
}

// Reachable goes by the questions about room, which every cell keeps putting to all.
func (a *atlas) Reachable(id engine.DocketID) bool {
	silent := func(cellName string) bool {
		at, ok := a.answered[cellName]
		return cellName != a.own && (!ok || a.now-at > shareEvery*3/2)
	}
	span := &a.spans[id]
	return !silent(span.Home.Cell) && (span.Standby == nil || !silent(span.Standby.Cell)) && (span.Incoming == nil || !silent(span.Incoming.Cell))
}

// RoundTrip returns how long a cell took over its last answer about room.
func (a *atlas) RoundTrip(cellName string) time.Duration { return a.roundTrips[cellName] }

// timeout returns how long a call to a cell should wait for its answer.
func (a *atlas) timeout(cellName string) time.Duration {
	return max(actor.Timeout, a.RoundTrip(cellName)+actor.Timeout/2)
}

// isGone reports whether a cell has answered no question for longer than a saturated link explains.
func (a *atlas) isGone(cellName string, now time.Duration) bool {
	return now-a.answered[cellName] > 3*shareEvery
}

func (a *atlas) standbyIsGone(id engine.DocketID, now time.Duration) bool {
	standby := a.spans[id].Standby
	return standby != nil && a.isGone(standby.Cell, now)
}

// awaitsStandby reports whether a docket has none, though it could have.
func (a *atlas) awaitsStandby(id engine.DocketID) bool {
	return a.spans[id].Standby == nil &&
		slices.ContainsFunc(a.fleet.Cells, func(c fleet.Cell) bool { return c.Name != a.own && c.Duty == fleet.Active })
}
