// Package spanmanager speaks for a cell to the directory and to other cells.
//
// It runs on the leader of the metadata range. It stores the fleet's map, and acts
// on nothing that it has not stored: that is what makes a refusal to renew a
// lease, or the news of a new follower, survive any failure. It keeps the cell's
// leases, renews those of the cells that it stands by for, and gives each range
// of each copy the role that the map says. A node that cannot get leases from it
// asks the grantors itself: see fleet.Leases.Cover.
package spanmanager

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/multicell/mapsync"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// A Cell is the span manager's own, as its node sees it.
type Cell interface {
	// Roster returns a few addresses, and the number of nodes that hold replicas.
	Roster() (addrs []string, nodes int)

	// TrustEpoch returns that of the metadata range, as the node knows it.
	TrustEpoch() cell.TrustEpoch

	// CellMap returns the cell's own map, as the node knows it.
	CellMap() *cell.Map

	// Hold asks the controller to keep these copies and no others, unless it has been
	// asked with a higher serial. Done is called as an actor.World would call it.
	Hold(serial uint64, holdings []fleet.Holding, done func(error))
}

// Config is what a Manager is made from.
type Config struct {
	Name, Region, CellID string

	Cell   Cell
	Rand   *rand.Rand
	Logger *slog.Logger

	// Stored is called with each map, before the span manager tries to reach its cells.
	Stored func(serial uint64, m *fleet.Map)
}

// A Manager lasts for as long as its record is its own.
type Manager struct {
	config   Config
	record   *actor.LoggedRecord[state, stateChanges]
	learning actor.Turnstile
	started  time.Duration
	run      uint64 // See fleet.Report.Run.

	// These follow the record.
	serial  uint64
	fleet   *fleet.Map
	digest  fleet.Digest
	history mapsync.History
	spans   []fleet.Span // Those with a copy here.

	coldJobs map[fleet.SpanID]uint64 // How often each span of jobs has been found with a cold range. See fleet.SpanReport.WarmRun.

	warmth warmth
	marks  marks
	disks  diskSurvey

	attestations uint64 // How many have been asked for.

	leases   leases
	renewed  map[string]time.Duration // When each home was last given a grant.
	grantors map[string]*actor.Task
	duties   map[fleet.SpanID]*duty
	streams  map[fleet.StreamID]streamNews
	clocks   clockReadings // For the streams to mark.
	news     uint64        // Counts what the directory should hear of at once.

	// See logs.go.
	logs      map[fleet.SpanID][]fleet.LogReport
	strayLogs []heldLog
}

// Open claims the cell's record.
func Open(t *actor.Task, config Config) (*Manager, error) {
	run := config.Rand.Uint64()
	record, err := actor.ClaimLogged[state](t, config.Name, cell.GroupTable, "{fleet}map", stateFormat, run)
	if err != nil {
		return nil, err
	}
	e := &Manager{
		config: config, record: record, started: t.Now(),
		leases: newLeases(), renewed: map[string]time.Duration{}, grantors: map[string]*actor.Task{},
		duties: map[fleet.SpanID]*duty{}, streams: map[fleet.StreamID]streamNews{}, coldJobs: map[fleet.SpanID]uint64{},
	}
	if err := e.checkWarmth(t, eval.Warmth{}); err != nil {
		return nil, err
	}
	e.run = run
	e.leases.started = t.LeaseNow()
	e.adopt()
	return e, nil
}

// Methods returns what the span manager serves.
func (e *Manager) Methods() actor.Methods {
	return actor.Methods{
		fleet.MethodRenew:    actor.Typed(e.renew),
		fleet.MethodRelay:    actor.Typed(e.relay),
		fleet.MethodTell:     actor.Typed(e.tell),
		fleet.MethodPoll:     actor.Typed(e.poll),
		fleet.MethodNodeSync: actor.Typed(e.nodeSync),
		fleet.MethodProbe:    actor.Typed(e.probe),
		fleet.MethodAttest:   actor.Typed(e.attest),
		fleet.MethodSalvage:  actor.Typed(e.salvageAll),
		fleet.MethodCompare:  actor.Typed(e.compare),

		fleet.MethodTellDelta:   actor.Typed(e.tellDelta),
		mapsync.MethodFetch:     e.history.FetchMethod(func() uint64 { return e.serial }),
		fleet.MethodRenewDirect: actor.Typed(e.renewDirect),
		fleet.MethodRenewVia:    actor.Typed(e.renewVia),

		fleet.MethodSalvageShard: actor.Typed(e.salvageShard),
		fleet.MethodCheckKept:    actor.Typed(e.checkKept),
		fleet.MethodCompareLog:   actor.Typed(e.compareLog),
	}
}

// Run follows the map until the span manager is deposed.
func (e *Manager) Run(t *actor.Task) error {
	t.Go(e.keepReporting)
	t.Go(e.keepDetouring)
	t.Go(e.keepWatchingStreams)
	t.Go(e.keepGranting)
	if !e.Warm() {
		t.Go(e.warmUp)
		t.Until(actor.Forever, func() bool { return e.Warm() || e.record.Lost() })
	}
	e.beginSurvey(t)
	t.Go(e.keepHolding)
	t.Go(e.keepSweeping)
	t.Go(e.keepFreeingLogs)
	t.Go(e.keepReviewingUnplaced)
	t.Go(e.keepStoringMarks)
	for !e.record.Lost() {
		serial := e.serial
		e.reviewGrantors(t)
		e.dropOutdatedFindings()
		e.reviewDuties(t)
		t.Until(actor.Forever, func() bool { return e.serial != serial || e.record.Lost() })
	}
	return actor.ErrDeposed
}

// learn stores whatever is news in a map from the directory or another cell.
func (e *Manager) learn(t *actor.Task, m *fleet.Map, from string) error {
	if m == nil {
		return nil
	}
	defer e.learning.Enter(t)()
	if !e.fleet.Believes(m, from) {
		return nil
	}
	merged := e.fleet.Merge(m)
	if e.history.Present().Next(merged).Digest == e.digest {
		return nil
	}
	loneHomes, replaced := e.reviewLoneHomes(merged)
	strays := slices.DeleteFunc(slices.Concat(e.record.Value.Strays, e.homes(), replaced, e.lastCopies(merged)), func(old fleet.Span) bool {
		return merged.HasDropped(old.Table, old.Incarnation) || !slices.ContainsFunc(merged.Spans, func(s fleet.Span) bool {
			return s.Strands(old) || s.AwaitsCutFrom(old)
		})
	})
	return e.store(t, state{
		Map: *merged, Strays: strays, LoneHomes: loneHomes, Unplaced: e.unplacedBy(merged),
		Ended: e.endedBy(merged), Logs: e.logsAfter(merged), Freed: e.stillHeldEmpty(),
	})
}

// store saves a record under a new serial, and acts on it.
func (e *Manager) store(t *actor.Task, next state) error {
	// The cell's nodes and receivers ignore a map whose serial is not above the last that they had. The record may have
	// gone back without them, if an operator has trusted an old replica of the metadata range. So a serial is never less
	// than the cell time. See journal/bugs/883-a-span-manager-that-went-back.md.
	next.Serial = max(e.serial+1, uint64(max(0, t.Wall())))
	if err := e.record.Save(t, next); err != nil {
		return err
	}
	e.adopt()
	return nil
}

func (e *Manager) adopt() {
	e.serial, e.fleet = e.record.Value.Serial, new(e.record.Value.Map)
	e.history.Add(e.fleet)
	e.digest, e.spans = e.history.Present().Digest, nil
	for _, s := range e.fleet.Spans {
		s, _ = s.SetAside(e.record.Value.Strays) // At once, or the copy would be deleted, or overwritten.
		if e.is(e.config.Name, e.config.CellID) && !s.Disowns(e.config.Name, e.config.CellID) && len(e.copiesHere(s)) > 0 {
			e.spans = append(e.spans, s)
		}
	}
	e.config.Stored(e.serial, e.fleet)
}

// is reports whether the map means that very cell by its name.
func (e *Manager) is(name, cellID string) bool {
	c, ok := e.fleet.Cell(name)
	return ok && c.CellID == cellID
}

func (e *Manager) renewRequest() fleet.RenewRequest {
	return fleet.RenewRequest{
		Cell: e.config.Name, CellID: e.config.CellID, Digest: e.digest, Era: e.fleet.Era,
		TrustEpoch: e.config.Cell.TrustEpoch(),
	}
}

func (e *Manager) copiesHere(s fleet.Span) (copies []fleet.Copy) {
	for _, c := range s.Copies() {
		if c.Cell == e.config.Name {
			copies = append(copies, c)
		}
	}
	return copies
}

// waitForMap waits for a map later than serial, for at most a renewal's interval since a time on the lease clock.
func (e *Manager) waitForMap(t *actor.Task, serial uint64, since time.Duration) {
	due := max(t.LeaseNow()+retryAfter, since+fleet.RenewEvery)
	waitUntil(t, due, func() bool { return e.serial != serial })
}

// waitUntil waits for a condition, or for a time on the lease clock, so that a jump of that clock brings a renewal at once.
func waitUntil(t *actor.Task, due time.Duration, condition func() bool) {
	t.Until(due-t.LeaseNow(), func() bool { return condition() || t.LeaseNow() > due })
}

const retryAfter = 20 * time.Millisecond
