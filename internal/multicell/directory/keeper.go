package directory

import (
	"cmp"
	"slices"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/model/release"
)

// keeperRules choose, replace and drop keepers. They hold to one invariant: each acknowledged write that waited is in the
// standby, or in a log that the record lists. So a keeper that is replaced stays listed until its home says that the standby
// has caught up. See journal/6310-keepers-in-the-directory.md.
type keeperRules struct{ *draft }

func (d *draft) keepers() keeperRules { return keeperRules{d} }

// keeperNote is what the directory remembers of a span's keepers.
type keeperNote struct {
	// Shunned is a cell that was up, and whose log did not work. See keeperRules.shuns.
	Shunned string       `json:"shunned,omitempty"`
	Until   kv.Timestamp `json:"until,omitempty"`

	WrittenOff string `json:"written_off,omitempty"` // A keeper's cell that an operator has failed over.
}

// shunInSilences weighs two harms. No failover is whole while a log that does not work is listed, and writes that wait need
// the standby while there is none.
const shunInSilences = 4

// tend takes a span's keepers one step further. Only an open home can verify a new log, or say that an old one is covered.
func (k keeperRules) tend(s fleet.Span) {
	if s.State() != fleet.Steady || !k.reportsOpen(s) {
		if s.Keeper != nil {
			k.logsWorked[s.Keeper.Table] = k.now // It is not to blame.
		}
		return
	}
	switch {
	case s.OldKeeper != nil && k.mayDrop(s):
		s.OldKeeper, s.EarlierKeepers = nil, nil
		k.put(s, "dropped its old keeper")
	case k.mustGo(s) && (s.OldKeeper == nil || s.Keeper.Candidate || k.mayDisplace(s)):
		if k.ailing(*s.Keeper) && k.live(s.Keeper.Cell) {
			until := k.wall.Add(shunInSilences * k.pace.Silence)
			k.amend(s, func(n *note) { n.Keepers.Shunned, n.Keepers.Until = s.Keeper.Cell, until })
		}
		next := k.successor(s)
		if !s.Keeper.Candidate {
			if s.OldKeeper != nil {
				s.EarlierKeepers = append(slices.Clip(s.EarlierKeepers), *s.OldKeeper)
			}
			s.OldKeeper = s.Keeper
		}
		s.Keeper = nil
		k.put(k.withKeeper(s, next), "changed its keeper")
	case hasCandidate(s) && k.report(s).Verified:
		s.Keeper = &fleet.Keeper{Copy: s.Keeper.Copy, Added: s.Keeper.Added}
		k.put(s, "counts on its keeper")
	case k.due(s):
		k.put(k.withKeeper(s, k.choose(s, "")), "has a keeper")
	}
}

// maxEarlierKeepers bounds a span's record. A keeper is replaced at most once in each Pace.Silence.
const maxEarlierKeepers = 16

// mayDisplace reports whether a span's keeper should be replaced although it still has an old one. Until its standby has caught
// up, no failover is then whole, so that is only for writes that have nothing else to wait for.
func (k keeperRules) mayDisplace(s fleet.Span) bool {
	return k.Map.Protocol >= release.Protocol15 && k.ailing(*s.Keeper) && k.successor(s) != "" && len(s.EarlierKeepers) < maxEarlierKeepers &&
		(s.Standby == nil || !k.standing(s, *s.Standby).ready() || k.outOfTouch(s))
}

func hasCandidate(s fleet.Span) bool { return s.Keeper != nil && s.Keeper.Candidate }

func (k keeperRules) wanted(s fleet.Span) bool { return k.tableOf(s).WantsKeeper() }

// due reports whether a span lacks a keeper that it could have. A new span gets its standby first, which takes a moment.
func (k keeperRules) due(s fleet.Span) bool {
	return s.Keeper == nil && k.wanted(s) && k.maker(s) == "" && k.choose(s, "") != ""
}

// unsettled reports whether tend means to change a span.
func (k keeperRules) unsettled(s fleet.Span) bool {
	return s.OldKeeper != nil || hasCandidate(s) || k.mustGo(s) || k.due(s)
}

// withKeeper returns a span with a new log in a cell, unless the name is "". Only a home can verify a log, and it may die first.
// So beside a standby that a failover could promote, the log begins as a candidate.
func (k keeperRules) withKeeper(s fleet.Span, cellName string) fleet.Span {
	if cellName == "" {
		return s
	}
	s.Keeper = &fleet.Keeper{Copy: k.newCopy(s, cellName), Added: k.nextRevision(s), Candidate: k.standbyMayAnswer(s)}
	if k.Notes[s.ID].Keepers.WrittenOff == cellName {
		k.amend(s, func(n *note) { n.Keepers.WrittenOff = "" })
	}
	return s
}

// standbyMayAnswer goes by silence, because a new leader has yet to hear from cells that are well.
func (k keeperRules) standbyMayAnswer(s fleet.Span) bool {
	return s.Standby != nil && k.silence(s.Standby.Cell) < liveFor
}

// withFirstKeeper is for a span that a failover promotes, so that its writes can wait as soon as it opens. One that moves has a
// standby for that, and gets its keeper once it is open.
func (k keeperRules) withFirstKeeper(s fleet.Span, except string) fleet.Span {
	if !k.wanted(s) {
		return s
	}
	return k.withKeeper(s, k.choose(s, except))
}

// A distance says which faults would take both a span's standby and its keeper.
type distance int

const (
	sameCell distance = iota
	sameRegion
	otherRegion
)

// distance goes by the incoming copy if that will be the span's only working standby.
func (k keeperRules) distance(s fleet.Span, cellName string) distance {
	peer := s.Standby
	if k.exposed(s) {
		peer = s.Incoming
	}
	if peer == nil {
		return otherRegion
	}
	ours, _ := k.Map.Cell(cellName)
	switch theirs, _ := k.Map.Cell(peer.Cell); {
	case ours.Name == theirs.Name:
		return sameCell
	case ours.Region == theirs.Region:
		return sameRegion
	}
	return otherRegion
}

// suitable returns the cells in which a keeper would be of use, live or not. A keeper confirms writes by itself, so it must be
// as far from the home as a standby.
//
// It shares the standby's cell while that copy cannot confirm them, and once a failover has taken the only third cell. One stream
// then carries all of the home's spans, and writes must not wait for its lag. See journal/7000-a-lost-cell-at-the-peak.md.
func (k keeperRules) suitable(s fleet.Span) []string {
	if k.exposed(s) || backfillingAgain(s) {
		return k.protectors(s)
	}
	table := k.tableOf(s)
	names := k.standbys(table, s.Home.Cell)
	lost := func(name string) bool {
		c, _ := k.Map.Cell(name)
		return (c.Duty == fleet.Failed || k.failingOver(name)) && !k.live(name) && k.fits(table, c)
	}
	isStandby := func(name string) bool { return standingByIn(name)(s) }
	if left := slices.DeleteFunc(slices.Clone(names), lost); len(left) == 1 && isStandby(left[0]) &&
		slices.ContainsFunc(k.Map.Cells, func(c fleet.Cell) bool { return c.Name != s.Home.Cell && lost(c.Name) }) {
		return left
	}
	return slices.DeleteFunc(names, isStandby)
}

// candidates returns those that could begin a log now, and of those the furthest from the standby.
func (k keeperRules) candidates(s fleet.Span, except string) []string {
	names := slices.DeleteFunc(k.onlyLive(k.suitable(s)), func(name string) bool {
		return name == except || k.failingOver(name) || k.shuns(s, name)
	})
	best := sameCell
	for _, name := range names {
		best = max(best, k.distance(s, name))
	}
	return slices.DeleteFunc(names, func(name string) bool { return k.distance(s, name) < best })
}

// shuns reports whether a cell's last log did not work, and the span can do without another for now. If no standby
// answers, writes that wait have nothing else, so the cell gets another try.
func (k keeperRules) shuns(s fleet.Span, cellName string) bool {
	n := k.Notes[s.ID].Keepers
	return cellName == n.Shunned && k.wall < n.Until && k.standbyMayAnswer(s)
}

// choose returns the candidate that keeps the least for its size, or "".
func (k keeperRules) choose(s fleet.Span, except string) string {
	names := k.candidates(s, except)
	if len(names) == 0 {
		return ""
	}
	kept := map[string]float64{}
	for _, other := range k.Map.Spans {
		if other.Keeper != nil {
			kept[other.Keeper.Cell] += share(other) / float64(max(k.Sizes[other.Keeper.Cell], 1))
		}
	}
	return slices.MinFunc(names, func(a, b string) int { return cmp.Compare(kept[a], kept[b]) })
}

// successor returns the cell that would take over from a span's keeper, or "".
func (k keeperRules) successor(s fleet.Span) string {
	if !k.wanted(s) {
		return ""
	}
	return k.choose(s, s.Keeper.Cell)
}

// ailing reports whether a log has been silent for too long, or unverified or full while its cell was up.
func (k keeperRules) ailing(log fleet.Keeper) bool {
	unwell := k.now - max(k.started, k.cells[log.Cell].upSince, k.logsWorked[log.Table])
	return max(k.silence(log.Cell), unwell) >= k.pace.Silence
}

// forbidden reports whether a log is nowhere, or where its table allows nothing.
func (k keeperRules) forbidden(s fleet.Span, log fleet.Keeper) bool {
	c, _ := k.Map.Cell(log.Cell)
	table := k.tableOf(s)
	return log.IsLost() || table.NoStandby || !allowsRegion(table, c.Region)
}

// mustGo reports whether a span has a keeper that should be replaced or dismissed.
//
// With no working standby, the old keeper would stay for as long as a backfill takes.
// So such a span keeps one that works, wherever it is, and one that nothing could replace.
func (k keeperRules) mustGo(s fleet.Span) bool {
	if s.Keeper == nil {
		return false
	}
	if !k.wanted(s) || k.forbidden(s, *s.Keeper) {
		return true
	}
	covered := !k.exposed(s) && k.standing(s, *s.Standby).ready()
	if k.ailing(*s.Keeper) || !slices.Contains(k.suitable(s), s.Keeper.Cell) {
		return covered || s.Keeper.Candidate || len(k.candidates(s, s.Keeper.Cell)) > 0
	}
	present := k.distance(s, s.Keeper.Cell)
	further := func(name string) bool { return k.distance(s, name) > present }
	return present < otherRegion && covered && !k.busy(s) && slices.ContainsFunc(k.candidates(s, s.Keeper.Cell), further)
}

// mayDrop reports whether an open span can do without its old keeper. With no follower, any later standby will be backfilled
// with all that the log has. But until then the log has the only second copy, so it goes only if it must.
func (k keeperRules) mayDrop(s fleet.Span) bool {
	allowed := func(log fleet.Keeper) bool { return !k.forbidden(s, log) }
	return k.account(s, s.Home.Cell).OldKeeperCovered || len(s.Followers()) == 0 && !allowed(*s.OldKeeper) && !slices.ContainsFunc(s.EarlierKeepers, allowed)
}

// leaving reports whether a drain must wait for a span's log to leave a cell.
func (k keeperRules) leaving(s fleet.Span, cellName string) bool {
	in := func(log *fleet.Keeper) bool { return log != nil && log.Cell == cellName }
	return slices.ContainsFunc(s.EarlierKeepers, func(log fleet.Keeper) bool { return in(&log) }) || in(s.OldKeeper) || in(s.Keeper) && k.mustGo(s)
}

// writeOff notes that a cell has been failed over, and whether an operator did that.
func (k keeperRules) writeOff(cellName string, byOperator bool) {
	for _, s := range k.spans(keptIn(cellName)) {
		k.amend(s, func(n *note) {
			if n.Keepers.WrittenOff = ""; byOperator {
				n.Keepers.WrittenOff = cellName
			}
		})
	}
}

func keptIn(cellName string) func(fleet.Span) bool {
	return func(s fleet.Span) bool {
		return slices.ContainsFunc(s.Keepers(), func(log fleet.Keeper) bool { return log.Cell == cellName })
	}
}

// withoutLogsIn returns a span whose logs in a cell are gone for good. Its keepers stay listed, but in no cell, so that no
// failover is whole until the standby has caught up.
func withoutLogsIn(s fleet.Span, cellName string) fleet.Span {
	for _, log := range []**fleet.Keeper{&s.Keeper, &s.OldKeeper} {
		if *log != nil && (*log).Cell == cellName {
			*log = new(**log)
			(*log).Cell = ""
		}
	}
	s.EarlierKeepers = slices.Clone(s.EarlierKeepers)
	for i, log := range s.EarlierKeepers {
		if log.Cell == cellName {
			s.EarlierKeepers[i].Cell = ""
		}
	}
	if slices.ContainsFunc(s.Tails(), func(log fleet.Keeper) bool { return log.Cell == cellName }) {
		s = withoutTails(s)
	}
	s.RetiredLogs = slices.DeleteFunc(slices.Clone(s.RetiredLogs), func(r fleet.RetiredLog) bool { return r.Cell == cellName })
	return s
}

// withRetiredLogs returns a span that keeps some logs of an epoch for a salvage.
func withRetiredLogs(s fleet.Span, logs []fleet.Keeper, epoch fleet.Epoch) fleet.Span {
	for _, log := range logs {
		if !log.IsLost() {
			s.RetiredLogs = append(slices.Clip(s.RetiredLogs), fleet.RetiredLog{Keeper: log, Epoch: epoch})
		}
	}
	return s
}

// setAside retires the logs that cells report as strays: the span no longer lists them, and may lack their writes.
func (k keeperRules) setAside(s fleet.Span) {
	if s.LossEpoch == 0 { // It has lost nothing, as is usual.
		return
	}
	before := len(s.RetiredLogs)
	for _, c := range k.Map.Cells {
		for _, stray := range k.account(s, c.Name).StrayLogs {
			if _, listed := logNamed(s.Logs(), stray.Table); !listed {
				s = withRetiredLogs(s, []fleet.Keeper{stray.Keeper}, stray.Epoch)
			}
		}
	}
	if len(s.RetiredLogs) > before && s.Phase == fleet.Serving {
		k.put(s, "may lack writes of a log, which is kept")
	}
}

func logIn(cellName string) func(fleet.Span) bool {
	return func(s fleet.Span) bool { return s.HasLogIn(cellName) }
}

func retiredLogIn(cellName string) func(fleet.Span) bool {
	return func(s fleet.Span) bool {
		return slices.ContainsFunc(s.RetiredLogs, func(r fleet.RetiredLog) bool { return r.Cell == cellName })
	}
}
