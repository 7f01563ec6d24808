package directory

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/multicell/mapsync"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

const backfillTime = 2 * time.Second

// A modelCell keeps a span manager's rules for maps and leases. Its ranges take up their
// roles at once, and its data is only the time up to which each stream has flowed.
type modelCell struct {
	w                *world
	name, id, region string
	nodes            int
	run              uint64
	refusal          error // The directory's last.

	down, cutFromDirectory, cutFromCells bool
	neverDrains                          bool
	restless                             bool          // It has a new span manager between any two requests.
	rangesCutOff                         bool          // The span manager reports, but can give its ranges no role.
	behind                               time.Duration // Added to the lag of every stream that ends here.

	slowness time.Duration // Added to the way back of its answers.

	uncounted bool // No home has said that it counts this cell's incoming copies.

	closed *closure // Set once it has restarted, and some standbys keep its homes closed.

	known   *fleet.Map
	digest  fleet.Digest
	history mapsync.History
	homes   []fleet.Span
	news    bool

	leases   fleet.Leases
	lastAck  time.Duration            // When it last served a span that another cell has since been given.
	renewed  map[string]time.Duration // By home.
	flowed   map[fleet.StreamID]time.Duration
	broken   map[fleet.StreamID]bool
	progress map[keyspace.TableID]time.Duration // Of backfills.

	replicaLimit int

	modelLogs
}

// addCell starts a cell whose name is its region, a dash and anything. One of the
// same name is destroyed.
func (w *world) addCell(name string, nodes int) *modelCell {
	w.cell(name).down = true
	region, _, _ := strings.Cut(name, "-")
	c := &modelCell{
		w: w, name: name, id: fmt.Sprint(w.rand.Uint32()), region: region, nodes: nodes, digest: mapsync.Empty.Digest, known: new(fleet.Map),
		renewed: map[string]time.Duration{}, flowed: map[fleet.StreamID]time.Duration{},
		broken: map[fleet.StreamID]bool{}, progress: map[keyspace.TableID]time.Duration{},
		modelLogs: newModelLogs(),
	}
	w.cells = append(slices.DeleteFunc(w.cells, func(old *modelCell) bool { return old.name == name }), c)
	w.scheduler.Go(c.keepReporting)
	w.scheduler.Go(c.keepPetitioning)
	return c
}

func (c *modelCell) learn(m *fleet.Map, from string) {
	if m == nil || m == c.known || !c.known.Believes(m, from) {
		return
	}
	merged := c.known.Merge(m)
	if c.history.Add(merged) {
		c.known, c.digest, c.news, c.homes = merged, c.history.Present().Digest, true, nil
	}
	if c.registered() {
		c.homes = ledger{Map: c.known}.spans(homedIn(c.name))
	}
}

func (c *modelCell) registered() bool {
	self, _ := c.known.Cell(c.name)
	return self.CellID == c.id
}

// addressed reports whether the directory's node has been told where the cell is.
func (c *modelCell) addressed() bool {
	self, _ := c.w.stored.Cell(c.name)
	return self.CellID == c.id
}

func (c *modelCell) reaches(other *modelCell) bool {
	return !c.down && !other.down && !c.cutFromCells && !other.cutFromCells && c.registered() && other.registered()
}

func (c *modelCell) serves(s fleet.Span) bool {
	return !c.down && s.Phase != fleet.Frozen && c.leases.Cover(s.Home.Table, s.First, fleet.LeaseNeed{Epoch: s.Epoch}, c.w.now)
}

func (c *modelCell) hold(s fleet.Span, asked time.Duration) {
	c.leases = slices.DeleteFunc(c.leases, func(l fleet.Lease) bool {
		return l.Until <= c.w.now || l.Bounds == s.Bounds(s.Home) && l.Until <= asked+fleet.LeaseTerm
	})
	if s.Phase != fleet.Fenced {
		c.leases = append(c.leases, fleet.Lease{Bounds: s.Bounds(s.Home), Epoch: s.Epoch, Until: asked + fleet.LeaseTerm})
	}
}

func grants(granted []fleet.Grant, s fleet.Span, atLeast fleet.Revision) bool {
	return slices.ContainsFunc(granted, func(g fleet.Grant) bool { return g.Span == s.ID && g.Epoch == s.Epoch && g.Revision >= atLeast })
}

func (c *modelCell) keepReporting(t *actor.Task) {
	for ahead := false; ; t.Until(fleet.RenewEvery, func() bool { return c.news }) {
		if c.news = false; c.down || c.cutFromDirectory {
			continue
		}
		report, asked := c.report(), t.Now()
		if ahead {
			report.Map = c.known
		}
		renewal, err := actor.Call[fleet.Renewal](t, actor.CellLeader(fleet.DirectoryCell), fleet.MethodReport, report, actor.Timeout)
		if c.refusal = err; err != nil || c.down {
			continue
		}
		if renewal.Delta != nil {
			answered, _ := c.history.Expand(renewal.Delta)
			renewal.Map = answered.Map
		}
		c.learn(renewal.Map, fleet.DirectoryCell)
		ahead = renewal.Digest != c.digest
		if c.known.Supersedes(renewal.Map) {
			continue
		}
		for _, s := range c.homes {
			if grants(renewal.Grants, s, s.Revision) {
				c.hold(s, asked)
			}
		}
	}
}

func (c *modelCell) keepPetitioning(t *actor.Task) {
	for ; ; t.Sleep(fleet.RenewEvery) {
		for _, s := range c.homes {
			renewed := map[string]bool{}
			for _, f := range s.Followers() {
				renewed[f.Cell] = c.w.cell(f.Cell).renews(c, s)
			}
			if !c.down && !slices.ContainsFunc(s.Grantors(), func(f fleet.Follower) bool { return !renewed[f.Cell] }) {
				c.hold(s, t.Now())
			}
		}
	}
}

func (c *modelCell) renews(home *modelCell, s fleet.Span) bool {
	if !c.reaches(home) {
		return false
	}
	if c.digest != home.digest {
		c.learn(home.known, home.name)
		home.learn(c.known, c.name)
	}
	granted := c.known.Grants(home.name, func(s fleet.Span) bool {
		return slices.ContainsFunc(s.Followers(), func(f fleet.Follower) bool { return f.Cell == c.name })
	})
	if len(granted) > 0 {
		c.renewed[home.name] = c.w.now
	}
	return grants(granted, s, 0)
}

// copyData moves this home's streams and backfills on by one hop.
func (c *modelCell) copyData() {
	for _, s := range c.homes {
		for _, f := range s.Followers() {
			if to := c.w.cell(f.Cell); c.reaches(to) && !to.broken[f.Stream] {
				to.flowed[f.Stream] = c.w.now
				to.progress[f.Table] += hop
			}
		}
		c.copyLogs(s)
		if c.serves(s) && s.Standby != nil {
			c.lastAck = c.w.now
		}
	}
}

// backfilled takes longer for some copies than for others.
func (c *modelCell) backfilled(table keyspace.TableID) bool {
	return c.progress[table] >= backfillTime+time.Duration(table%3)*time.Second
}

func (c *modelCell) methods() actor.Methods {
	return actor.Methods{
		fleet.MethodProbe:  actor.Typed(func(*actor.Task, []keyspace.Bounds) (struct{}, error) { return struct{}{}, nil }),
		fleet.MethodAttest: actor.Typed(func(*actor.Task, []fleet.Span) (struct{}, error) { return struct{}{}, nil }),
		fleet.MethodPoll:   actor.Typed(func(*actor.Task, struct{}) (fleet.Report, error) { return c.report(), nil }),
		fleet.MethodTell:   actor.Typed(c.tell),
		fleet.MethodTellDelta: actor.Typed(func(t *actor.Task, delta *fleet.Delta) (fleet.Report, error) {
			if told, ok := c.history.Expand(delta); ok {
				return c.tell(t, told.Map)
			}
			return fleet.Report{}, adminapi.Errorf(adminapi.Refused, fleet.CodeUnknownBase, "no such map")
		}),
	}
}

func (c *modelCell) tell(_ *actor.Task, m *fleet.Map) (fleet.Report, error) {
	if c.restless {
		c.run++
	}
	c.learn(m, fleet.DirectoryCell)
	return c.report(), nil
}

func (c *modelCell) report() fleet.Report {
	r := fleet.Report{RenewRequest: fleet.RenewRequest{Cell: c.name, CellID: c.id, Digest: c.digest, Era: c.known.Era}, Region: c.region, Addrs: []string{c.name}, Nodes: c.nodes, Run: c.run}
	r.ReplicaLimit = c.replicaLimit
	for _, s := range c.known.Spans {
		if !c.registered() || !slices.ContainsFunc(s.Copies(), func(held fleet.Copy) bool { return held.Cell == c.name }) && !s.HasLogIn(c.name) {
			continue
		}
		account := fleet.SpanReport{Span: s.ID, Revision: s.Revision, Enacted: !c.rangesCutOff, Drained: c.drained(s), Cuts: map[fleet.Epoch]fleet.Cut{}}
		account.Purged, account.Ranges = true, c.w.ranges[s.Table]
		for _, retiredCopy := range s.RetiredCopies {
			if retiredCopy.NewHome.Cell == c.name {
				account.Cuts[retiredCopy.Epoch] = fleet.Cut{At: wallStart.Add(c.flowed[retiredCopy.NewHome.Stream])}
			}
			if home, successor := s.FormerHome(retiredCopy); retiredCopy.Provisional && home.Cell == c.name {
				account.Figures = append(account.Figures, fleet.FinalFigure{Copy: retiredCopy.Table, AwaitsSuccessor: successor == 0})
			}
		}
		if c.closed != nil && s.Home.Cell == c.name && s.Standby != nil && c.closed.standbys[s.Standby.Table] {
			account.WaitsFor, account.Behind, account.Waited = s.Standby.Table, c.closed.hasLost(*s.Standby), c.w.now-c.closed.since
		}
		c.reportLogs(s, &account)
		r.Spans = append(r.Spans, account)
		for _, f := range s.Followers() {
			if f.Cell == c.name {
				r.Streams = c.addMember(r.Streams, s, f)
			}
		}
	}
	return r
}

func (c *modelCell) drained(s fleet.Span) bool {
	return s.Phase == fleet.Frozen && s.Home.Cell == c.name && !c.neverDrains && !slices.ContainsFunc(s.Followers(), func(f fleet.Follower) bool {
		return !c.reaches(c.w.cell(f.Cell)) || c.w.cell(f.Cell).broken[f.Stream]
	})
}

func (c *modelCell) addMember(streams []fleet.StreamReport, s fleet.Span, f fleet.Follower) []fleet.StreamReport {
	i := slices.IndexFunc(streams, func(r fleet.StreamReport) bool { return r.Stream == f.Stream })
	if i < 0 {
		i, streams = len(streams), append(streams, fleet.StreamReport{
			Stream: f.Stream, Home: s.Home.Cell, Broken: c.broken[f.Stream], RenewedAgo: c.w.now - c.renewed[s.Home.Cell],
			WentBack: c.w.cell(s.Home.Cell).closed.hasLost(f),
			Lag:      c.w.now - c.flowed[f.Stream] + c.behind, Watermark: wallStart.Add(c.flowed[f.Stream]),
		})
	}
	ready := c.flowed[f.Stream] > 0 && (!f.Backfill || c.backfilled(f.Table))
	member := fleet.MemberReport{Span: s.ID, Epoch: s.Epoch, Copy: f.Table, Ready: ready, Audited: s.Revision}
	member.Verified = true // Its disks are never put back.
	if ready && !c.uncounted && !s.HasCandidate() {
		member.CountedIn = s.Revision
	}
	if c.w.cell(s.Home.Cell).closed.hasLost(f) {
		member.Ahead = []fleet.BoundaryEntry{{First: s.First, Last: s.Last, From: wallStart}}
	}
	streams[i].Members = append(streams[i].Members, member)
	return streams
}

// breakStreams drops what this home's present streams to a cell still need.
func (c *modelCell) breakStreams(to string) {
	for _, s := range c.homes {
		for _, f := range s.Followers() {
			if f.Cell == to {
				c.w.cell(to).broken[f.Stream] = true
			}
		}
	}
}
