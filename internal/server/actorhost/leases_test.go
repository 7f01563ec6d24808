package actorhost

import (
	"encoding/json"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/multicell/mapsync"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/actor/actortest"
)

const (
	homeCopy keyspace.TableID = fleet.FirstCopy + iota
	westCopy
	northCopy
)

// mapWithStandby returns a map of one span, whose home is east.
func mapWithStandby(revision fleet.Revision, standby fleet.Copy) *fleet.Map {
	span := fleet.Span{
		ID: 1, Last: 99, Epoch: 1, Revision: revision, Phase: fleet.Serving,
		Home: fleet.Copy{Cell: "east", Table: homeCopy}, Standby: &fleet.Follower{Copy: standby},
	}
	return &fleet.Map{Spans: []fleet.Span{span}, Heard: []string{"east", "north", "west"}}
}

var (
	westMap  = mapWithStandby(5, fleet.Copy{Cell: "west", Table: westCopy})
	northMap = mapWithStandby(7, fleet.Copy{Cell: "north", Table: northCopy})
)

// A grantor answers from its map, and counts the requests.
type grantor struct {
	*actortest.Cell
	name     string
	fleet    *fleet.Map
	history  mapsync.History
	requests int
}

func (g *grantor) renew(_ *actor.Task, req fleet.DirectRenewRequest) (fleet.DirectRenewal, error) {
	g.requests++
	grants := g.fleet.Grants(req.Cell, func(fleet.Span) bool { return true })
	return fleet.DirectRenewal{Leases: g.fleet.DirectLeases(g.name, grants), Digest: g.fleet.Digest(), Era: g.fleet.Era}, nil
}

func (g *grantor) fetch(t *actor.Task, body json.RawMessage) (any, error) {
	g.history.Add(g.fleet)
	return g.history.FetchMethod(func() uint64 { return 0 })(t, body)
}

// A rig is a node of east with one replica, whose standby is west, and a fresh lease from the span manager.
type rig struct {
	*actortest.World
	t      *testing.T
	keeper *leaseKeeper

	directory, west, north *grantor

	ranges []fleet.LeasedRange
	leases fleet.Leases
	routes *fleet.Map
}

func newRig(t *testing.T) *rig {
	r := &rig{World: actortest.New(), t: t}
	t.Cleanup(r.Close)
	r.directory = r.addGrantor(fleet.DirectoryCell)
	r.west = r.addGrantor("west")
	r.north = r.addGrantor("north")
	r.giveRole(westMap)
	r.keeper = newLeaseKeeper("east", "id", r, slog.New(slog.DiscardHandler))
	r.keeper.setCellMap(mapsync.VersionOf(westMap))
	r.keeper.add(fleet.Leases{{Bounds: r.ranges[0].Bounds, Epoch: 1, Until: fleet.LeaseTerm}}, 0, 0)
	r.Root.Go(r.keeper.run)
	return r
}

func (r *rig) addGrantor(name string) *grantor {
	g := &grantor{name: name, fleet: westMap}
	g.Cell = &actortest.Cell{Methods: actor.Methods{fleet.MethodRenewDirect: actor.Typed(g.renew), mapsync.MethodFetch: g.fetch}}
	r.Cells[name] = g.Cell
	return g
}

// giveRole puts a map's record in the range's log.
func (r *rig) giveRole(m *fleet.Map) {
	s := m.Spans[0]
	need := fleet.LeaseNeed{Epoch: s.Epoch, Revision: s.Revision, Secondaries: [2]keyspace.TableID{s.Standby.Table}}
	r.ranges = []fleet.LeasedRange{{Bounds: s.Bounds(s.Home), Need: need}}
}

func (r *rig) SetMap(m *fleet.Map)         { r.routes = m }
func (r *rig) TrustEpoch() cell.TrustEpoch { return 0 }

func (r *rig) SetLeases(leases fleet.Leases)               { r.leases = slices.Clone(leases) }
func (r *rig) LeasedRanges(done func([]fleet.LeasedRange)) { done(r.ranges) }

func (r *rig) covered(at time.Duration) bool {
	return r.leases.Cover(homeCopy, 0, r.ranges[0].Need, at)
}

// mustStayCovered lets time pass, and fails if the range is ever without a lease.
func (r *rig) mustStayCovered(d time.Duration) {
	r.t.Helper()
	for end := r.Now() + d; r.Now() < end; r.Pass(50 * time.Millisecond) {
		if !r.covered(r.Now()) {
			r.t.Fatalf("the range had no lease at %v", r.Now())
		}
	}
}

func (r *rig) mustHaveAsked(g *grantor, least, most int) {
	r.t.Helper()
	if g.requests < least || g.requests > most {
		r.t.Errorf("%s had %d requests, want %d to %d", g.name, g.requests, least, most)
	}
}

func TestANodeAsksNoGrantorWhileItsSpanManagerWorks(t *testing.T) {
	r := newRig(t)
	r.Pass(time.Minute) // The lease runs out, as it does when the whole cell is cut off.
	r.mustHaveAsked(r.west, 0, 0)
	r.mustHaveAsked(r.directory, 0, 0)
}

func TestAnElectionInTheMetadataRangeCausesNoDirectRequest(t *testing.T) {
	r := newRig(t)
	r.keeper.setManagerWorks(false)
	r.Pass(3 * time.Second)
	r.mustHaveAsked(r.west, 0, 0)
	r.mustHaveAsked(r.directory, 0, 0)
}

func TestANodeWithNoLeasedRangeAsksNobody(t *testing.T) {
	r := newRig(t)
	r.ranges = nil
	r.keeper.setManagerWorks(false)
	r.Pass(time.Minute)
	r.mustHaveAsked(r.west, 0, 0)
	r.mustHaveAsked(r.directory, 0, 0)
}

func TestTheDirectoryIsSparedWhileTheStandbyAnswers(t *testing.T) {
	r := newRig(t)
	r.west.Delay = 100 * time.Millisecond
	r.keeper.setManagerWorks(false)
	r.mustStayCovered(time.Minute)
	r.mustHaveAsked(r.west, 13, 15)
	r.mustHaveAsked(r.directory, 0, 0)
}

func TestTheDirectoryRenewsWhenTheStandbyDoesNot(t *testing.T) {
	r := newRig(t)
	r.west.Down = true
	r.keeper.setManagerWorks(false)
	r.mustStayCovered(time.Minute)
	r.mustHaveAsked(r.directory, 10, 12)
}

func TestADirectLeaseCountsFromTheRequest(t *testing.T) {
	r := newRig(t)
	r.west.Delay = time.Second
	r.directory.Down = true
	r.Pass(time.Minute)
	askedAt := r.Now()
	r.keeper.setManagerWorks(false)
	r.Pass(time.Millisecond)
	r.west.Down = true // Only the request that is on its way is answered.
	r.Pass(3 * time.Second)
	if end := askedAt + fleet.LeaseTerm; !r.covered(end-1) || r.covered(end) {
		t.Errorf("a lease that was asked for at %v is %+v", askedAt, r.leases)
	}
}

func TestANodeWithAnOldMapFindsItsStandbyThroughTheDirectory(t *testing.T) {
	r := newRig(t)
	r.giveRole(northMap)
	r.directory.fleet = northMap
	r.north.fleet = northMap
	r.keeper.setManagerWorks(false)
	r.mustStayCovered(fleet.LeaseTerm) // West still grants, and that is worth nothing.
	r.directory.Down = true
	r.mustStayCovered(time.Minute)
	if r.routes.Digest() != northMap.Digest() {
		t.Errorf("the node routes by %+v", r.routes)
	}

	r.keeper.setManagerWorks(true)
	if r.routes != westMap {
		t.Errorf("with its span manager back, the node routes by %+v, which its cell has not stored", r.routes)
	}
}

func TestAReplacedStandbyAndARestoredDirectoryRenewNothing(t *testing.T) {
	r := newRig(t)
	r.giveRole(northMap)
	r.keeper.setManagerWorks(false)
	r.Pass(3 * fleet.LeaseTerm)
	r.mustHaveAsked(r.west, 1, 24)
	r.mustHaveAsked(r.directory, 1, 24)
	if r.covered(r.Now()) {
		t.Errorf("a range whose standby is north serves under %+v", r.leases)
	}
}

func TestANodeTakesNoLeaseFromADirectoryOfAnEarlierEra(t *testing.T) {
	r := newRig(t)
	later := *westMap
	later.Era = later.Era.Next(0)
	r.keeper.setCellMap(mapsync.VersionOf(&later))
	r.west.Down = true
	r.keeper.setManagerWorks(false)
	r.Pass(2 * fleet.LeaseTerm)
	r.mustHaveAsked(r.directory, 1, 16)
	if r.covered(r.Now()) {
		t.Errorf("a directory that has been replaced gave the node %+v", r.leases)
	}
}
