package drill

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/lab/check/history"
	"github.com/cellstone/cellstone/internal/lab/localfleet"
	"github.com/cellstone/cellstone/internal/lab/workload/overload"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// This file sets the stage for the drills of overload, in which a crowd offers
// shares of a capacity that was measured first.

const (
	leastServers  = 4
	firstTry      = 2000 // Writes a second for each of a cell's cores.
	reactsWithin  = 300 * time.Millisecond
	mostCoresEach = 6 // A larger cell would be bound by its disk, or outrun the generator.
)

// crowded fills in the defaults of a drill with a crowd. The other two loads are
// then only witnesses. With the usual --dead-after, a scene would be over before
// any node could be called dead.
func crowded(o Options) Options {
	return o.or(Options{Nodes: 3, Rate: 100, RecordRate: 200, NodeFlags: []string{"--dead-after=6s", "--steady-after=2s"}})
}

// shareCores gives each cell cores of its own, and leaves the rest to the loads and
// the directory. It returns no sets if there are too few.
func shareCores(all localfleet.Cores, cells, each int) (sets []localfleet.Cores, rest localfleet.Cores) {
	if each == 0 && cells == 1 {
		each = min(max(len(all)/4, 1), mostCoresEach) // The generator must offer five times as much.
	} else if each == 0 {
		each = min(max(len(all)*2/3/cells, 1), mostCoresEach)
	}
	if each < 0 || cells*each >= len(all) {
		return nil, all
	}
	return slices.Collect(slices.Chunk(all[:cells*each], each)), all[cells*each:]
}

// fixCores moves this process out of the cells' way, until it is undone.
func fixCores(o *Options) (undo func() error, err error) {
	all, err := localfleet.OwnCores()
	if err != nil {
		return nil, err
	}
	o.cellCores, o.ownCores = shareCores(all, o.Cells, o.Cores)
	if o.cellCores == nil && o.Cores > 0 {
		return nil, fmt.Errorf("%w: %d cores are too few for %d cells of %d, and their load", ErrBadOptions, len(all), o.Cells, o.Cores)
	} else if o.cellCores == nil {
		return func() error { return nil }, nil
	}
	return all.Confine, o.ownCores.Confine()
}

// A surge is a crowd, with two groups for each cell: the shoppers whose keys it was
// home to when the drill began, through polite clients and through rude ones.
type surge struct {
	*overload.Crowd
	polite, rude map[string]*overload.Group
	spans        []adminapi.RangeStatus // As they were when the drill began.
	lost         []string               // Cells that were failed over.
	promoted     []adminapi.RangeStatus // The spans that those failovers took from them.

	capacityGiven bool    // It was not searched for.
	peakScale     float64 // What a stampede's shares of the capacity had to be multiplied by, for its peak to fit.
	itemCapacity  float64 // Decrements a second of one hot item. Zero until it has been measured.
}

// gather makes the crowd, and finds the capacity of a cell unless it was given.
func (s *stage) gather() {
	place, err := s.clientAt(outside)
	s.must(err)
	c, err := overload.New(overload.Config{
		Client: place, Servers: max(len(s.ownCores)*2/3, leastServers), Seed: s.Seed, Blocking: s.drill.blockingCrowd,
	})
	s.must(err)
	s.open, s.surge = append(s.open, c), &surge{Crowd: c, polite: map[string]*overload.Group{}, rude: map[string]*overload.Group{}}
	s.surge.spans = s.ranges()
	for _, home := range s.cells() {
		kind := overload.Kind{Name: home, Table: s.table, Where: s.keysOf(home)}
		s.surge.polite[home] = c.Add(kind)
		kind.Rude = true
		s.surge.rude[home] = c.Add(kind)
	}
	if s.cellCores == nil {
		s.say("the cells share their cores with each other and with the load, so their capacity is not fixed")
	} else {
		s.say("each cell has cores of its own, %v, and the load has %v", s.cellCores, s.ownCores)
	}
	if s.surge.capacityGiven = s.Capacity != 0; !s.surge.capacityGiven {
		s.findCapacity()
	} else {
		s.surge.itemCapacity = s.Capacity // A capacity that was given spares every search.
	}
	s.measure("writes a second: the capacity of a cell", s.Capacity, nil)
}

func (s *stage) keysOf(home string) func(key string) bool {
	if s.Cells == 1 {
		return nil
	}
	spans := slices.DeleteFunc(slices.Clone(s.surge.spans), func(r adminapi.RangeStatus) bool { return r.Cell != home })
	if len(spans) == 0 {
		s.must(fmt.Errorf("%s is home to no key", home))
	}
	return func(key string) bool {
		return slices.ContainsFunc(spans, func(r adminapi.RangeStatus) bool { return contains(r, key) })
	}
}

// findCapacity loads every cell alike, so that each also bears its share of the streams.
func (s *stage) findCapacity() {
	defer s.recorder.Fault("find the capacity")()
	cells, cores := float64(s.Cells), float64(len(s.ownCores))/float64(s.Cells)
	if s.cellCores != nil {
		cores = float64(len(s.cellCores[0]))
	}
	found := overload.FindCapacity(firstTry*cores*cells, func(rate float64, d time.Duration) *overload.Tally {
		for _, g := range s.surge.polite {
			g.Offer(rate / cells)
		}
		s.hold(reactsWithin)
		p := s.observe(d)
		t, busy := p.of(s.surge.Groups()), p.cores/cores/cells
		s.say("  offered each cell %.0f writes/s: it completed %.0f, with p99 %.1f ms and its cores %.0f%% busy", rate/cells, t.Completed()/cells, t.Answers.P99Ms(), 100*busy)
		if t.Served() < overload.InFull || t.Answers.P99Ms() > overload.AdmittedP99Ms {
			s.disperse()
		}
		return t
	})
	if s.disperse(); found.Prompt == 0 {
		s.must(errors.New("the fleet completed no rate with p99 within the limit, so it has no capacity to go by"))
	}
	s.Capacity = found.Prompt / cells
	s.measureAtLeast("the capacity, as % of the most that was completed however late", 100*found.Prompt/found.Late, 75)
	s.settle()
}

// offer gives some cells' own shoppers a share of a cell's capacity. Of that, a
// part comes through rude clients.
func (s *stage) offer(share, rudePart float64, homes ...string) {
	for _, home := range homes {
		s.surge.polite[home].Offer(s.Capacity * share * (1 - rudePart))
		s.surge.rude[home].Offer(s.Capacity * share * rudePart)
	}
}

// disperse ends the crowd's load, and waits for its last requests.
func (s *stage) disperse() {
	for _, g := range s.surge.Groups() {
		g.Offer(0)
	}
	ctx, cancel := s.patiently()
	defer cancel()
	for s.hold(overload.Tick); s.surge.Pending() > 0; s.hold(overload.Tick) {
		if ctx.Err() != nil {
			s.must(fmt.Errorf("%d of the crowd's requests were never answered: %w", s.surge.Pending(), context.Cause(ctx)))
		}
	}
}

// shoppersOf returns the groups whose keys some cells were first home to.
func (s *stage) shoppersOf(homes ...string) (groups overload.Groups) {
	for _, home := range homes {
		groups = append(groups, s.surge.polite[home], s.surge.rude[home])
	}
	return groups
}

// auditCrowd reads back all that the crowd wrote, or was refused.
func (s *stage) auditCrowd(ctx context.Context) {
	var found history.Findings
	place, err := s.clientAt(everywhere)
	err = errors.Join(err, s.surge.Close())
	if err == nil {
		err = s.surge.audit(ctx, place, &found)
	}
	if err != nil {
		found.Add(history.Unverified, "the crowd's books could not be checked: %v", err)
	}
	for _, f := range found {
		f.Check = "crowd_" + f.Check
		s.findings = append(s.findings, f)
	}
}

func (u *surge) audit(ctx context.Context, place client.Config, found *history.Findings) error {
	c, err := client.New(place)
	if err != nil {
		return err
	}
	defer c.Close()
	for _, g := range u.Groups() {
		mayDrop := func(key string) bool { return u.mayHaveDropped(g.Name, key) }
		if err := g.Audit(ctx, c, mayDrop, found); err != nil {
			return err
		}
	}
	return nil
}

// notePromoted remembers the spans that have left a retired copy in a lost cell.
func (u *surge) notePromoted(spans []adminapi.SpanStatus) {
	for _, span := range spans {
		if len(among(span.RetiredCopies, u.lost)) > 0 {
			u.promoted = append(u.promoted, adminapi.RangeStatus{First: span.First, Last: span.Last})
		}
	}
}

// mayHaveDropped reports whether a failover excuses a missing write. The key's first home does not settle that, because
// the directory may have moved its span to a cell that was lost later.
func (u *surge) mayHaveDropped(firstHome, key string) bool {
	holdsKey := func(r adminapi.RangeStatus) bool { return contains(r, key) }
	return slices.Contains(u.lost, firstHome) || slices.ContainsFunc(u.promoted, holdsKey)
}
