package stream

import (
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/model/release"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// A keeper has at most one pull on its way to each range, and sends the next only once the answer is stored. That leaves
// nothing to reorder. The size of an answer follows the link's queue; see keeper.resize.

const (
	// keeperRest is the pause between the pulls of a span with nothing to copy. It bounds what a lost wake costs a write.
	keeperRest = restInterval / 2

	// A pull's timeout starts short, since no other can overtake it. It grows for the sake of a saturated link.
	leastKeepTimeout, greatestKeepTimeout = 2 * time.Second, 16 * time.Second

	// Each line may have an answer of restingLimit. Those that are behind share keeperMemory beyond that.
	restingLimit = 16 << 10
	keeperMemory = 2 * batchSize
)

// A section is the part of a log that one span of the map writes to.
type section struct {
	home   string
	bounds keyspace.Bounds // In the home.
	epoch  fleet.Epoch
	lines  []*line
	counts bool // It is no fleet.Keeper.Candidate.

	through  kv.Timestamp // As stored.
	verified bool
	need     kv.Timestamp // The last entry that any range has told of.

	// These are for a table with a lag limit. The log has all that the span acknowledged before whole, as of wholeAt.
	limited        bool
	whole, wholeAt time.Duration
}

// A line is the pulls of one part.
type line struct {
	part    logPart // As stored.
	section *section
	task    *actor.Task // Nil while it has no section.

	awaitsStore bool
	claim       claim
	nextSize    int
	limit       int
	timeout     time.Duration

	// From the last answer.
	actual     keyspace.Bounds
	leadership time.Duration
	uncompared bool
	last       kv.Timestamp // Unless it was eval.Kept.Spare.

	told kv.Timestamp // The last eval.Keep.Copied that the range has answered.

	// The range had no later entry than sampleLast at its Time sampleTime. Once that is stored, the time becomes fresh.
	sampleLast, sampleTime, fresh kv.Timestamp

	// These are on the keeper's clock: when those two were asked for, and when the last open answer came, which had heardTime.
	sampleAsked, freshAsked, heardAt time.Duration
	heardTime                        kv.Timestamp
}

// An arrival is an answer that has yet to be stored.
type arrival struct {
	line    *line
	part    logPart // As it was when the pull was sent.
	has     eval.LogExtent
	ahead   bool
	entries []byte
	splits  []keyspace.Position // The answer holds only for what lies before the first.
}

// arrange gives each stored part a line, and has those pull that a map still writes to.
func (k *keeper) arrange(t *actor.Task, m *fleet.Map) {
	parts := k.record.Value.Parts
	if m != k.asOf || len(parts) != len(k.lines) {
		k.matchLines(parts)
		k.makeSections(m)
		for _, l := range k.lines {
			if l.task == nil && l.section != nil {
				l.task = t.Go(func(t *actor.Task) { k.keepPulling(t, l) })
			}
		}
	}
	for i, l := range k.lines {
		l.part = parts[i]
	}
	for _, s := range k.sections {
		stored := k.record.Value.within(s.bounds)
		s.through = throughOf(stored)
		s.verified = !slices.ContainsFunc(stored, func(p logPart) bool { return p.VerifiedIn != k.run })
	}
}

// matchLines follows splits. Parts never merge, and the left side of one keeps its line.
func (k *keeper) matchLines(parts []logPart) {
	before := k.lines
	k.lines = nil
	for _, p := range parts {
		l := &line{limit: restingLimit, timeout: leastKeepTimeout}
		if len(before) > 0 && before[0].part.First == p.First {
			l, before = before[0], before[1:]
		}
		l.part, l.section = p, nil
		k.lines = append(k.lines, l)
	}
}

func (k *keeper) makeSections(m *fleet.Map) {
	k.asOf, k.sections = m, nil
	for _, span := range m.Spans {
		if !keeps(span, k.log) {
			continue
		}
		s := &section{home: span.Home.Cell, bounds: span.Bounds(span.Home), epoch: span.Epoch}
		s.counts = keeps(span.WithoutCandidate(), k.log)
		table, _ := m.Table(span.Table)
		_, _, ofInventory := inventory.SplitTableName(span.Table)
		s.limited = table.LagLimit > 0 && !ofInventory
		for _, l := range k.lines {
			if l.part.overlaps(s.bounds) {
				l.section, s.lines, s.need = s, append(s.lines, l), max(s.need, l.last)
			}
		}
		k.sections = append(k.sections, s)
	}
}

// keepPulling ends with the line's section.
func (k *keeper) keepPulling(t *actor.Task, l *line) {
	defer func() { l.task, l.claim = nil, claim{} }()
	interval := k.set.config.Interval
	for l.section != nil && !l.part.Ended {
		began, rests := t.Now(), !k.isBusy(t, l)
		answered := k.pull(t, l, rests)
		t.Until(actor.Forever, func() bool { return !l.awaitsStore })
		t.Sleep(max(0, began+interval/5-t.Now()))
		t.Until(began+interval-t.Now(), func() bool { return answered && l.isAwaited() })
		if rests { // The home wakes a keeper only once a pull has said that it rests.
			t.Until(began+keeperRest-t.Now(), func() bool { return answered && l.isAwaited() || k.isBusy(t, l) })
		}
	}
}

// isAwaited reports whether a write may be waiting for the line's next pull.
func (l *line) isAwaited() bool {
	return l.section != nil && l.section.counts && l.told < l.section.through && l.told < max(1, l.last)
}

func (k *keeper) isBusy(t *actor.Task, l *line) bool {
	s := l.section
	return s == nil || t.Now() < k.post.busyTo || s.through < s.need && !l.part.frozen() && !k.isFull(t)
}

// pull asks a range once, and reports whether it was open.
func (k *keeper) pull(t *actor.Task, l *line, rests bool) bool {
	// A keeper that has been replaced does not know how far the log has come, and must open no range.
	if l.uncompared && k.record.Confirm(t) != nil || l.section == nil {
		return false
	}
	s, part, full := l.section, l.part, k.isFull(t)
	keep := k.newKeep(t, l)
	keep.Resting = rests
	switch {
	case full || part.frozen():
		keep.Room, keep.AtLeast = 1, 0
	case l.nextSize > keep.Room && !k.pullsLarge:
		keep.Room, k.pullsLarge = 0, true
		defer func() { k.pullsLarge = false }()
	}
	var answer eval.Kept
	began := t.Now()
	entries, err := eval.ParseAnswer(t.Exec(s.home, eval.Control{Keep: &keep}.Command(keep.Bounds, nil), l.timeout), &answer)
	l.timeout = min(max(leastKeepTimeout, 2*(t.Now()-began)), greatestKeepTimeout)
	k.resize(l, t.Now()-began, &answer)
	if err != nil || !answer.Known {
		return false
	}
	if answer.Uncompared && !l.uncompared || answer.Open && !s.verified && !l.claim.made {
		k.post.rouse(t)
	}
	l.heardAt, l.heardTime = t.Now(), answer.Time
	l.actual, l.leadership, l.uncompared = answer.Bounds, answer.Leadership, answer.Uncompared
	a := arrival{line: l, part: part, has: part.LogExtent, ahead: answer.Ahead}
	if answer.Open {
		k.note(t, l, &keep, &answer, began)
		// A full log confirms nothing more, so a gap would only spoil what it has.
		if !part.frozen() && !(full && answer.Has.Missed > part.Missed) {
			a.has, a.entries = answer.Has, entries
		}
	}
	if rest := keep.Bounds; answer.Bounds.Last < rest.Last {
		rest.First = answer.Bounds.Last + 1
		for _, piece := range t.Pieces(s.home, rest) {
			a.splits = append(a.splits, piece.First)
		}
	}
	if a.isWorthStoring(s, full) {
		k.arrived, l.awaitsStore = append(k.arrived, a), true
	}
	return answer.Open
}

// resize sets a line's limit after a pull. It halves while answers queue, so that the streams on the same link get their turn.
func (k *keeper) resize(l *line, took time.Duration, answer *eval.Kept) {
	if answer.Known {
		k.fastest = min(k.fastest, took)
	}
	switch {
	case took-k.fastest > congested+min(2*answer.Round, maxExcuse):
		l.limit = max(minLimit, l.limit/2)
	case answer.NextSize == 0:
		l.limit = max(restingLimit, l.limit*7/8)
	default:
		free := keeperMemory
		for _, other := range k.lines {
			free -= max(0, other.limit-restingLimit)
		}
		l.limit = min(max(2*l.limit, answer.NextSize), l.limit+max(0, free), maxLimit)
	}
}

// isWorthStoring keeps a span at rest from making its keeper write.
func (a *arrival) isWorthStoring(s *section, full bool) bool {
	before := &a.part
	advances := a.has.Closed > before.Closed && before.Closed < max(1, s.need) && !full
	return len(a.entries)+len(a.splits) > 0 || advances || before.pending() && a.has.Skipped > before.Skipped ||
		a.ahead && !before.Ahead || !s.verified && a.line.claim.made
}

// ripen makes a line's sample fresh, once the log has stored that much.
func (l *line) ripen() {
	if l.sampleLast <= l.section.through {
		l.fresh, l.sampleTime = max(l.fresh, l.sampleTime), 0
		l.freshAsked = max(l.freshAsked, l.sampleAsked)
	}
}

// wholeAsOf returns section.whole, or zero. It goes through the lines only now and then, since each of them asks.
func (s *section) wholeAsOf(now time.Duration) time.Duration {
	if now-s.wholeAt >= 10*time.Millisecond {
		s.whole, s.wholeAt = now, now
		for _, l := range s.lines {
			l.ripen()
			s.whole = min(s.whole, l.freshAsked)
		}
	}
	return s.whole
}

func (k *keeper) newKeep(t *actor.Task, l *line) eval.Keep {
	s := l.section
	l.ripen()
	keep := eval.Keep{
		Bounds: keyspace.Bounds{Table: s.bounds.Table, First: l.part.First, Last: l.part.Last}, Epoch: s.epoch, Log: k.log,
		Has: l.part.LogExtent, Limit: l.limit, Room: max(l.limit, restingLimit), Now: t.Wall(),
		Covers: s.bounds, Leadership: l.leadership,
	}
	if s.counts {
		keep.Copied, keep.Fresh = s.through, l.fresh
	}
	if s.counts && s.limited && l.heardTime != 0 && release.IsActive(release.Protocol15) {
		if whole := s.wholeAsOf(t.Now()); whole != 0 {
			keep.Whole = l.heardTime.Add(-max(0, t.AgeOf(whole)-(t.Now()-l.heardAt)))
		}
	}
	if l.part.Closed < s.need {
		keep.AtLeast = s.need
	}
	// A range that has gone back to before a split has several lines, and must have checked them all.
	unchecked := func(other *line) bool { return other.part.overlaps(l.actual) && other.leadership != l.leadership }
	if l.uncompared && slices.ContainsFunc(s.lines, unchecked) {
		keep.Leadership = 0
	}
	return keep
}

// note takes what an open range has said of itself.
func (k *keeper) note(t *actor.Task, l *line, keep *eval.Keep, answer *eval.Kept, asked time.Duration) {
	whole := answer.Bounds.Last >= keep.Bounds.Last
	if whole && (!l.claim.made || answer.Last < l.claim.sent) {
		l.claim = claim{made: true, sent: answer.Last}
	}
	l.nextSize, l.told = answer.NextSize, keep.Copied
	if l.sampleTime == 0 {
		l.sampleLast, l.sampleTime = answer.Last, answer.Time
		if whole {
			l.sampleAsked = asked
		}
	}
	if answer.Spare && l.section != nil && l.section.verified {
		return
	}
	if answer.Last > l.last {
		k.post.rouse(t)
	}
	l.last = answer.Last
	if l.section != nil {
		l.section.need = max(l.section.need, answer.Last)
	}
}
