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
	span, ok := spanOf(m, engine.ShardOf(name))
	return span.Home.Cell, ok
}

// ReachOf says which job shards are in some cells that have not answered.
func ReachOf(m *fleet.Map, silent []string) engine.Reach {
	return engine.Reach{Silent: silent, Home: func(id engine.ShardID) string {
		span, _ := spanOf(m, id)
		return span.Home.Cell
	}}
}

func spanOf(m *fleet.Map, id engine.ShardID) (fleet.Span, bool) {
	p := id.Position()
	i := slices.IndexFunc(m.Spans, func(s fleet.Span) bool { return s.Table == fleet.JobsTable && s.First <= p && p <= s.Last })
	if i < 0 {
		return fleet.Span{}, false
	}
	return m.Spans[i], true
}

// shardRoutes says where each shard is. It implements engine.Routes.
type shardRoutes struct {
	own    string
	latest func() *fleet.Map // Nil if the cell stands alone.

	fleet      *fleet.Map
	spans      [engine.Shards + 1]fleet.Span // By shard.
	homed      map[string][]engine.ShardID   // By cell.
	answered   map[string]time.Duration      // When each cell last did.
	roundTrips map[string]time.Duration      // How long that answer took.
	now        time.Duration
}

func newShardRoutes(config Config) *shardRoutes {
	a := &shardRoutes{
		own: config.Name, latest: config.Fleet, fleet: new(fleet.Map),
		answered: map[string]time.Duration{}, roundTrips: map[string]time.Duration{},
	}
	if a.alone() {
		a.spans[1].Home = fleet.Copy{Cell: a.own, Table: cell.GroupTable}
	}
	return a
}

func (a *shardRoutes) alone() bool { return a.latest == nil }
func (a *shardRoutes) stale() bool { return !a.alone() && a.latest() != a.fleet }

func (a *shardRoutes) update() {
	if !a.stale() {
		return
	}
	a.fleet, a.homed = a.latest(), map[string][]engine.ShardID{}
	for id := engine.ShardID(1); id <= engine.Shards; id++ {
		a.spans[id], _ = spanOf(a.fleet, id)
		a.homed[a.home(id)] = append(a.homed[a.home(id)], id)
	}
}

func (a *shardRoutes) home(id engine.ShardID) string { return a.spans[id].Home.Cell }

func (a *shardRoutes) headOf(name string) engine.ShardID {
	if a.alone() {
		return 1
	}
	return engine.ShardOf(name)
}

// Into gives each shard one partner in a cell, which keeps handoffs few and full.
func (a *shardRoutes) Into(cellName string, from engine.ShardID) engine.ShardID {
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
func (a *shardRoutes) Reachable(id engine.ShardID) bool {
	silent := func(cellName string) bool {
		at, ok := a.answered[cellName]
		return cellName != a.own && (!ok || a.now-at > shareEvery*3/2)
	}
	span := &a.spans[id]
	return !silent(span.Home.Cell) && (span.Standby == nil || !silent(span.Standby.Cell)) && (span.Incoming == nil || !silent(span.Incoming.Cell))
}

// RoundTrip returns how long a cell took over its last answer about room.
func (a *shardRoutes) RoundTrip(cellName string) time.Duration { return a.roundTrips[cellName] }

// timeout returns how long a call to a cell should wait for its answer.
func (a *shardRoutes) timeout(cellName string) time.Duration {
	return max(actor.Timeout, a.RoundTrip(cellName)+actor.Timeout/2)
}

// isGone reports whether a cell has answered no question for longer than a saturated link explains.
func (a *shardRoutes) isGone(cellName string, now time.Duration) bool {
	return now-a.answered[cellName] > 3*shareEvery
}

func (a *shardRoutes) standbyIsGone(id engine.ShardID, now time.Duration) bool {
	standby := a.spans[id].Standby
	return standby != nil && a.isGone(standby.Cell, now)
}

// awaitsStandby reports whether a shard has none, though it could have.
func (a *shardRoutes) awaitsStandby(id engine.ShardID) bool {
	return a.spans[id].Standby == nil &&
		slices.ContainsFunc(a.fleet.Cells, func(c fleet.Cell) bool { return c.Name != a.own && c.Duty == fleet.Active })
}
