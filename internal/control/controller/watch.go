package controller

import (
	"cmp"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/control/capacity"
	"github.com/cellstone/cellstone/internal/control/placement"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
)

// watches piece together the state of each range from its replicas' status reports.
type watches struct {
	policy   placement.Policy
	byID     map[cell.RangeID]*watch
	mapped   []*watch              // One for each of the map's ranges, in the same order.
	unmapped map[cell.RangeID]bool // The right sides of splits, until the map has them.

	// sawTrust is false only if no watch and no range in the map has a trust epoch. No writes can then have been given up.
	sawTrust bool
}

type watch struct {
	newest  cell.Range // Whatever a replica has applied is committed, so the highest generation is true.
	started bool
	dropped bool // It is no longer in byID.

	termEpoch cell.TrustEpoch // Of the highest term that any replica has reported, though it may have left since.

	trusted *cell.Range // See cell.Placement.

	firstEpoch cell.TrustEpoch // Of the generation in which a range that the map lacks was first reported.

	leader    cell.NodeID
	term      uint64
	confirmed time.Time // When a replica last named that leader.

	// As its leader tells it.
	bytes      uint64
	lopsided   bool
	sizeMiddle keyspace.Position
	lags       []lag
	meter      meter
	glance     meter // Over a short window, for people to watch, and to add leaders soon after a surge begins.

	largeBacklog  uint64
	refusesWrites bool
	stalled       bool
	streamed      bool // It outlasts a leader, whose counts begin at zero.
}

// A lag is a time during which every status report showed a replica behind.
type lag struct {
	node     cell.NodeID
	from, to time.Time
	ended    bool
}

func newWatches(m *cell.Map, policy placement.Policy) *watches {
	ws := &watches{policy: policy, byID: map[cell.RangeID]*watch{}, unmapped: map[cell.RangeID]bool{}}
	for _, p := range m.Ranges {
		w := &watch{newest: p.Range, started: p.Started, trusted: p.Trusted}
		ws.notePlacement(&p)
		ws.byID[p.ID], ws.mapped = w, append(ws.mapped, w)
	}
	return ws
}

func (ws *watches) notePlacement(p *cell.Placement) {
	ws.sawTrust = ws.sawTrust || p.TrustEpoch != 0 || p.Trusted != nil
}

func (ws *watches) drop(id cell.RangeID) {
	ws.byID[id].dropped = true
	delete(ws.byID, id)
	delete(ws.unmapped, id)
}

func (ws *watches) commit(d *cell.Delta) {
	for _, p := range d.Rows.Ranges {
		ws.notePlacement(&p)
		delete(ws.unmapped, p.ID)
		if ws.byID[p.ID] == nil {
			ws.byID[p.ID] = &watch{newest: p.Range, started: p.Started}
		}
	}
}

// follow brings mapped up to date with a new map, and drops the ranges that it has abandoned.
func (ws *watches) follow(m *cell.Map) {
	ws.mapped = ws.mapped[:0]
	for i := range m.Ranges {
		ws.mapped = append(ws.mapped, ws.byID[m.Ranges[i].ID])
	}
	if len(ws.byID) == len(ws.mapped) {
		return
	}
	for id, w := range ws.byID {
		if p, mapped := m.RangeAt(w.newest.Bounds); m.Abandons(w.newest.Bounds) && (!mapped || p.ID != id) {
			ws.drop(id)
		}
	}
}

// checkHistory looks for a replica that has moved or split in writes that an operator gave up. See cell.TrustEpoch.
// It returns that replica's range, or zero. The result is certain once a trusted replica has applied an entry. Until then
// the trusted replicas may have the same change in their logs.
func (ws *watches) checkHistory(statusReport *cell.StatusReport, reports map[cell.NodeID]*Report) (id cell.RangeID, certain bool) {
	for i := range statusReport.Replicas {
		s := &statusReport.Replicas[i]
		w := ws.byID[s.Range.ID]
		if w == nil {
			continue
		}
		known := cmp.Or(w.trusted, &w.newest)
		if s.Range.Generation <= known.Generation && s.Range.Bounds.Last >= known.Bounds.Last {
			continue
		}
		isGivenUp := s.AppliedEpoch < known.TrustEpoch
		if isGivenUp && !s.Yields { // One that yields is about to be replaced, and its node can run on.
			return s.Range.ID, true
		}
		if isGivenUp || s.AppliedEpoch < w.termEpoch && hasMemberAfter(known, s, reports) {
			id = s.Range.ID
		}
	}
	return id, false
}

// hasMemberAfter reports whether a member of a range last reported a term from after the epoch of a changed replica, and
// may lack its change. A trusted replica that has been moved away does not count. The range may never reach its epoch,
// and would then be in doubt for ever.
func hasMemberAfter(r *cell.Range, changed *cell.ReplicaStatusReport, reports map[cell.NodeID]*Report) bool {
	return slices.ContainsFunc(r.Replicas, func(member cell.Replica) bool {
		report := reports[member.ID.Node()]
		return report != nil && slices.ContainsFunc(report.StatusReport.Replicas, func(s cell.ReplicaStatusReport) bool {
			hasChange := s.AppliedEpoch == changed.AppliedEpoch && s.Range.Generation >= changed.Range.Generation
			return s.Range.ID == r.ID && cell.TrustEpochOf(s.Term) > changed.AppliedEpoch && !hasChange
		})
	})
}

// observeAll takes in a node's replicas, and says whether they hold news. A node mostly lists the same ranges as before,
// so the report keeps their watches, which saves a search of byID for each.
func (ws *watches) observeAll(now time.Time, m *cell.Map, r *Report) (news bool) {
	if len(r.watches) != len(r.StatusReport.Replicas) {
		r.watches = make([]*watch, len(r.StatusReport.Replicas))
	}
	for i, w := range r.watches {
		s := &r.StatusReport.Replicas[i]
		if !w.isOf(s.Range.ID) {
			w = ws.byID[s.Range.ID]
			r.watches[i] = w
		}
		if w != nil || hasUseFor(m, s.Range.Bounds) {
			news = ws.observe(now, w, r.Node, s) || news
		}
	}
	return news
}

// hasUseFor reports whether a map could take a range that it lacks. It has no place for one that it has freed, or whose
// table it has lost.
func hasUseFor(m *cell.Map, bounds keyspace.Bounds) bool {
	_, known := m.TableByID(bounds.Table)
	return known && !m.Abandons(bounds)
}

// isOf reports whether a watch that a report has kept, which may be nil, is still that of a range.
func (w *watch) isOf(id cell.RangeID) bool { return w != nil && !w.dropped && w.newest.ID == id }

// observe takes in one replica, whose watch is nil if it has none yet.
func (ws *watches) observe(now time.Time, w *watch, from cell.NodeID, s *cell.ReplicaStatusReport) (news bool) {
	ws.sawTrust = ws.sawTrust || s.Range.TrustEpoch != 0 || s.AppliedEpoch != 0 || cell.TrustEpochOf(s.Term) != 0
	if w == nil {
		if s.Range.Generation < 2 {
			return false // No split made it: the replica is still waiting for its copy.
		}
		w = &watch{firstEpoch: s.Range.TrustEpoch}
		ws.byID[s.Range.ID], ws.unmapped[s.Range.ID] = w, true
	}
	if own, other := w.newest.Bounds, s.Range.Bounds; w.newest.Generation > 0 && (own.Table != other.Table || own.First != other.First) {
		return false // It is from writes that were given up, and its ID has been given out again.
	}
	if s.Range.ID != cell.GroupRange && w.newest.Generation > 0 && s.AppliedEpoch > w.newest.TrustEpoch {
		news = w.followTrusted(s)
	} else {
		news = w.advance(s)
	}
	w.termEpoch = max(w.termEpoch, cell.TrustEpochOf(s.Term))
	w.started = w.started || s.Leader != 0 || s.Range.Generation > 1
	leader := ws.leaderOf(now, w)
	w.follow(now, from, s, leader == 0)
	if s.Leader == from && w.leader == from {
		before := w.recentLoad(ws.policy)
		w.measure(now, s, ws.policy)
		news = news || before <= ws.policy.SplitLoad && w.recentLoad(ws.policy) > ws.policy.SplitLoad
	}
	return news || ws.leaderOf(now, w) != leader
}

// advance takes a replica's generation if that is the newest.
//
// It never gives a range more keys. Once the map has taken back some moves, a replica that is catching up with a trusted
// one passes through higher generations than the map's, which lack its splits. See journal/bugs/1416.
func (w *watch) advance(s *cell.ReplicaStatusReport) (changesMap bool) {
	if w.newest.Generation > 0 && s.Range.Bounds.Last > w.newest.Bounds.Last {
		return false
	}
	if s.Range.Generation > w.newest.Generation {
		w.newest, changesMap = s.Range, true
	}
	if s.Range.Generation == w.newest.Generation && s.AppliedEpoch > w.newest.TrustEpoch {
		w.newest.TrustEpoch = s.AppliedEpoch
		changesMap = true
	}
	return changesMap
}

// followTrusted follows a replica that has gone on after a trust which the map lacks. If the map has another generation,
// that was given up, though the metadata range kept it. The map cannot take back a split, so a range that has missed one
// is recorded only once it has repeated it; see repeatSplits. The nodes that have the split can be stopped meanwhile.
func (w *watch) followTrusted(s *cell.ReplicaStatusReport) (changesMap bool) {
	trusted := s.Range
	trusted.TrustEpoch = s.AppliedEpoch
	switch {
	case w.trusted != nil && !isLater(&trusted, w.trusted):
		return false
	case trusted.Bounds.Last > w.newest.Bounds.Last:
		w.trusted = &trusted
	default:
		w.newest, w.trusted = trusted, nil
	}
	return true
}

// isLater compares two generations of a range by trust epoch first.
func isLater(r, other *cell.Range) bool {
	return cmp.Or(cmp.Compare(r.TrustEpoch, other.TrustEpoch), cmp.Compare(r.Generation, other.Generation)) > 0
}

// follow keeps track of who leads.
func (w *watch) follow(now time.Time, from cell.NodeID, s *cell.ReplicaStatusReport, leaderless bool) {
	switch {
	case s.Leader != 0 && (s.Term >= w.term || leaderless):
		w.leader, w.term, w.confirmed = s.Leader, s.Term, now
	case s.Leader == 0 && from == w.leader && s.Term >= w.term:
		w.leader = 0
	}
}

func (w *watch) measure(now time.Time, s *cell.ReplicaStatusReport, policy placement.Policy) {
	w.bytes, w.lopsided, w.sizeMiddle = s.Bytes, s.Lopsided, s.SizeMiddle
	w.largeBacklog = s.LargeBacklog
	w.refusesWrites = s.RefusesWrites
	w.stalled = s.Stalled
	if s.Streamed != s.Commands {
		w.streamed = s.Streamed > s.Commands
	}
	w.meter.read(now, s, policy.SteadyAfter)
	w.glance.read(now, s, capacity.Window)
	for i := range w.lags {
		l := &w.lags[i]
		if l.ended = l.ended || !slices.Contains(s.Behind, l.node); !l.ended {
			l.to = now
		}
	}
	w.lags = slices.DeleteFunc(w.lags, func(l lag) bool {
		return l.ended && (!l.lasted(policy) || now.Sub(l.to) >= policy.SteadyAfter/2)
	})
	for _, id := range s.Behind {
		if !w.behind(id) {
			w.lags = append(w.lags, lag{node: id, from: now, to: now})
		}
	}
}

// behind reports whether the leader's last status report showed a node's replica behind.
func (w *watch) behind(node cell.NodeID) bool {
	return slices.ContainsFunc(w.lags, func(l lag) bool { return l.node == node && !l.ended })
}

// lasted tells a real lag from the moments for which any follower is behind under load.
func (l lag) lasted(policy placement.Policy) bool {
	return l.to.Sub(l.from) >= policy.ReportInterval*3/2
}

// lagging returns the nodes whose replicas are behind, and with recent, those
// that were a moment ago. A node that is not steady gets no benefit of the doubt.
func (ws *watches) lagging(now time.Time, w *watch, h *health, recent bool) (nodes []cell.NodeID) {
	for _, l := range w.lags {
		if (recent || !l.ended) && (l.lasted(ws.policy) || h.of(now, l.node) != placement.Steady) && !slices.Contains(nodes, l.node) {
			nodes = append(nodes, l.node)
		}
	}
	return nodes
}

func (ws *watches) leaderOf(now time.Time, w *watch) cell.NodeID {
	if now.Sub(w.confirmed) > freshFor(ws.policy) {
		return 0
	}
	return w.leader
}

func (ws *watches) view(now time.Time, w *watch, r cell.Range, h *health) placement.Range {
	view := placement.Range{Range: r, Leader: ws.leaderOf(now, w), Lagging: ws.lagging(now, w, h, true), Bytes: w.bytes, Lopsided: w.lopsided}
	view.LargeBacklog, view.Streamed, view.SizeMiddle = w.largeBacklog, w.streamed, w.sizeMiddle
	if w.meter.bounds == r.Bounds && w.meter.term == w.term {
		view.Age, view.Load, view.LoadMiddle, view.TopTag = w.meter.age, w.meter.load, w.meter.middle, w.meter.topTag
		view.RecentLoad = w.recentLoad(ws.policy)
		view.HasRecentLoad = w.glance.age >= capacity.Window || view.RecentLoad > ws.policy.SplitLoad
	}
	return view
}

// recentLoad does not wait for the end of a window that is already sure to be above Policy.SplitLoad.
func (w *watch) recentLoad(policy placement.Policy) int {
	m := &w.glance
	if float64(m.counted) > float64(policy.SplitLoad)*capacity.Window.Seconds() && m.elapsed > 0 {
		return int(float64(m.counted) / m.elapsed.Seconds())
	}
	return m.load
}

// A meter measures a range's load over whole windows, so that the burst after a
// stall is not taken for a trend. It starts afresh with each leader and split.
type meter struct {
	bounds  keyspace.Bounds
	term    uint64
	started time.Time
	age     time.Duration

	opened         time.Time // The present window.
	commands, work uint64    // At that time. Work is the commands, and what is done for streams.

	// The present window so far.
	counted uint64
	elapsed time.Duration

	load, requests int // A second: all the work, and the commands among it.
	middle         keyspace.Position
	topTag         cell.TagShare
}

func (m *meter) read(now time.Time, s *cell.ReplicaStatusReport, window time.Duration) {
	work := s.Commands + s.Streamed
	if m.bounds != s.Range.Bounds || m.term != s.Term || s.Commands < m.commands || work < m.work {
		*m = meter{bounds: s.Range.Bounds, term: s.Term, started: now, opened: now, commands: s.Commands, work: work}
	}
	m.age, m.middle, m.topTag = now.Sub(m.started), s.LoadMiddle, s.TopTag
	if elapsed := now.Sub(m.opened); elapsed >= window {
		m.load, m.requests = int(float64(work-m.work)/elapsed.Seconds()), int(float64(s.Commands-m.commands)/elapsed.Seconds())
		m.opened, m.commands, m.work = now, s.Commands, work
	}
	m.counted, m.elapsed = work-m.work, now.Sub(m.opened)
}
