package stream

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/model/release"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// A keeper holds one fleet.Keeper's log. It pulls each range of the span's home, and stores the answers without reading
// them. Once every range has been stored up to some clock, it confirms that clock to them all. So whatever the home has
// acknowledged on its word lies in a prefix of the span, which a new home can add to what it had as the standby; see tail.go.
//
// A log is verified and sealed as a standby is; see verified.go. One that has gone back, or whose home's backlog has
// overflowed, simply goes on. Its Start then rises, and no failover can use it until the standby has come that far.
// See journal/6300-the-keepers-log.md.
type keeper struct {
	post   *keeperPost
	set    *ReceiverSet
	log    keyspace.TableID
	record *actor.Record[logHead]
	run    run

	asOf     *fleet.Map // The map that the sections follow.
	lines    []*line    // One for each of the head's parts.
	sections []*section
	arrived  []arrival
	endings  []ending

	pullsLarge bool          // Some line has asked for an entry beyond its share of the memory.
	fastest    time.Duration // The shortest round trip of a pull.
}

// logHead is a log's durable state.
type logHead struct {
	Serial uint64    `json:"serial"` // Of the map that the seals follow.
	Parts  []logPart `json:"parts"`  // In order. They cover every position.
	logRows
}

// A logPart is what a log has of one of the home's ranges.
type logPart struct {
	First keyspace.Position `json:"first"`
	Last  keyspace.Position `json:"last"`
	eval.LogExtent

	VerifiedIn run            `json:"verified_in,omitempty"`
	SealedIn   fleet.Revision `json:"sealed_in,omitempty"`

	Ahead bool `json:"ahead,omitempty"` // See eval.Keeper.

	// Ended says that a new home has asked for it. It never changes again, whatever a stale map may say.
	Ended bool `json:"ended,omitempty"`
}

func (p *logPart) overlaps(b keyspace.Bounds) bool { return p.First <= b.Last && b.First <= p.Last }

// frozen reports whether the part may take no more entries.
func (p *logPart) frozen() bool { return p.SealedIn != 0 || p.Ended }

// pending reports whether the part has entries that the standby may lack.
func (p *logPart) pending() bool { return p.Entry > p.Skipped }

// splitAt makes a part begin at a position.
func (h *logHead) splitAt(at keyspace.Position) {
	i := h.partAt(at)
	if right := h.Parts[i]; right.First < at {
		right.First, h.Parts[i].Last = at, at-1
		h.Parts = slices.Insert(h.Parts, i+1, right)
	}
}

func (h *logHead) partAt(p keyspace.Position) int {
	i, _ := slices.BinarySearchFunc(h.Parts, p, func(part logPart, p keyspace.Position) int {
		if part.Last < p {
			return -1
		}
		return 1
	})
	return i
}

// within returns the parts that overlap some bounds.
func (h *logHead) within(b keyspace.Bounds) []logPart {
	return h.Parts[h.partAt(b.First) : h.partAt(b.Last)+1]
}

// isolate is within, after it has split the parts that reach beyond the bounds.
func (h *logHead) isolate(b keyspace.Bounds) []logPart {
	h.splitAt(b.First)
	h.splitAt(b.Last + 1)
	return h.within(b)
}

// spare returns the clock up to which no entry is needed.
func (h *logHead) spare() kv.Timestamp {
	spare := kv.Timestamp(math.MaxInt64)
	for _, p := range h.Parts {
		if p.pending() {
			spare = min(spare, p.Skipped)
		}
	}
	return spare
}

// throughOf returns the clock up to which the log has every one of some parts.
func throughOf(parts []logPart) kv.Timestamp {
	through := parts[0].Closed
	for _, p := range parts {
		through = min(through, p.Closed)
	}
	return through
}

func (d *ReceiverSet) claimLog(t *actor.Task, log keyspace.TableID) (*actor.Record[logHead], error) {
	return actor.Claim[logHead](t, d.config.Cell, fleet.StreamTable, logTag(log)+"head", logFormat, d.config.Rand.Uint64())
}

func (p *keeperPost) open(t *actor.Task) (k *keeper, err error) {
	k = &keeper{post: p, set: p.set, log: p.log, fastest: greatestKeepTimeout}
	if k.record, err = p.set.claimLog(t, p.log); err != nil {
		return nil, err
	}
	if len(k.record.Value.Parts) == 0 {
		k.record.Value.Parts = []logPart{{Last: math.MaxUint64}}
	}
	k.run, err = awaitWarmth(t, k.record)
	return k, err
}

// fullRetry is how long a log whose disks have refused entries asks for none.
const fullRetry = 2 * time.Second

// Run stores one batch after another.
func (k *keeper) Run(t *actor.Task) error {
	due := func() bool {
		return k.asOf != k.set.fleet || len(k.arrived)+len(k.endings) > 0 || k.record.Value.First < k.record.Value.Needed || k.record.Lost()
	}
	for {
		if t.Until(actor.Forever, due); k.record.Lost() {
			return actor.ErrDeposed
		}
		err := k.step(t)
		if errors.Is(err, actor.ErrDiskFull) {
			k.post.noSpaceTo = t.Now() + fullRetry
		}
		if err != nil {
			return err
		}
	}
}

// step stores what has come since the last one, and only then lets the lines act on it.
func (k *keeper) step(t *actor.Task) error {
	next, m := k.record.Value, k.set.fleet
	next.Parts = slices.Clone(next.Parts)
	taken, puts := k.takeArrivals(&next)
	if verified := k.verify(&next); verified || m != k.asOf {
		k.follow(&next)
	}
	for _, e := range k.endings {
		k.end(&next, e)
	}
	k.endings = nil
	deletes := next.trim(k.log, next.spare())
	if len(puts)+len(deletes) > 0 || !slices.Equal(next.Parts, k.record.Value.Parts) {
		last := max(0, len(puts)-1)
		if err := tryEach(t, puts[:last], func(t *actor.Task, put kv.Op) error { return k.record.Beside(t, put) }); err != nil {
			return err
		}
		if err := k.record.Save(t, next, append(puts[last:], deletes...)...); err != nil {
			return err
		}
	}
	for _, a := range taken {
		a.line.awaitsStore = false
	}
	k.arrange(t, m)
	return nil
}

func keeps(s fleet.Span, log keyspace.TableID) bool {
	return s.Keeper != nil && s.Keeper.Table == log || s.OldKeeper != nil && s.OldKeeper.Table == log
}

// follow fits the parts to the spans of the newest map. A map that the node has only saved changes no seal.
func (k *keeper) follow(next *logHead) {
	isNews, isLog := k.set.serial >= max(1, next.Serial), func(other fleet.Keeper) bool { return other.Table == k.log }
	var listed []keyspace.Bounds
	for _, s := range k.set.fleet.Spans {
		if !slices.ContainsFunc(s.Logs(), isLog) {
			continue
		}
		listed = append(listed, s.Bounds(s.Home))
		parts := next.isolate(s.Bounds(s.Home))
		if !isNews {
			continue
		}
		if keeps(s, k.log) && s.Phase == fleet.Fenced {
			k.seal(parts, s.Revision)
		} else if keeps(s, k.log) {
			k.seal(parts, 0)
		}
		for _, r := range s.RetiredCopies {
			if slices.ContainsFunc(r.Keepers, isLog) && r.Fence != 0 {
				k.seal(parts, r.Fence)
			}
		}
	}
	if !isNews {
		return
	}
	next.Serial = k.set.serial
	for i, p := range next.Parts {
		// One half of a span has left the log, and would keep the other from being trimmed.
		if len(listed) > 0 && !slices.ContainsFunc(listed, p.overlaps) {
			next.Parts[i] = logPart{First: p.First, Last: p.Last}
		}
	}
}

// seal is receiver.sealFor for the parts of one span.
func (k *keeper) seal(parts []logPart, fence fleet.Revision) {
	for i := range parts {
		switch p := &parts[i]; {
		case p.Ended:
		case p.SealedIn == fence || p.VerifiedIn == k.run:
			p.SealedIn = fence
		default:
			p.SealedIn = 0
		}
	}
}

// An ending is a new home's request for a span's tail.
type ending struct {
	bounds keyspace.Bounds
	fence  fleet.Revision
}

func (k *keeper) end(next *logHead, e ending) {
	parts := next.isolate(e.bounds)
	k.seal(parts, e.fence)
	for i := range parts {
		parts[i].Ended = true
	}
}

// takeArrivals makes a batch of the answers that have come.
func (k *keeper) takeArrivals(next *logHead) (taken []arrival, puts []kv.Op) {
	var batch []byte
	var entry kv.Timestamp
	for ; len(k.arrived) > 0 && len(batch) < batchSize; k.arrived = k.arrived[1:] {
		a := k.arrived[0]
		taken, k.arrived[0] = append(taken, a), arrival{}
		if next.Parts[next.partAt(a.part.First)] != a.part {
			continue // It has been split or sealed since the pull was sent.
		}
		for _, at := range a.splits {
			next.splitAt(at)
		}
		p := &next.Parts[next.partAt(a.part.First)]
		if p.LogExtent, p.Ahead = a.has, p.Ahead || a.ahead; len(a.entries) > 0 {
			batch, entry = appendAnswer(batch, keyspace.Bounds{First: p.First, Last: p.Last}, a.entries), max(entry, a.has.Entry)
		}
	}
	return taken, next.add(k.log, batch, entry)
}

// verify marks the spans of which the log has all that it can ever have confirmed. It reports whether there is a new one.
func (k *keeper) verify(next *logHead) (found bool) {
	for _, s := range k.sections {
		parts := next.within(s.bounds)
		through := throughOf(parts)
		unmet := func(l *line) bool { return !l.claim.made || l.claim.sent > through }
		if s.verified || len(parts) != len(s.lines) || slices.ContainsFunc(s.lines, unmet) {
			continue
		}
		for i := range parts {
			if !parts[i].Ended {
				parts[i].VerifiedIn = k.run
			}
		}
		found = true
	}
	return found
}

// isFull spares a log with less than an even share of the node's room, so that one span's trouble stops no other's keeper.
func (k *keeper) isFull(t *actor.Task) bool {
	room := uint64(k.set.config.LogSize)
	return k.sizeIfAllAlike() >= room && k.set.keepers.size() >= room || t.Now() < k.post.noSpaceTo
}

func (k *keeper) sizeIfAllAlike() uint64 {
	return k.record.Value.size() * uint64(len(k.set.keepers.posts))
}

// fill returns how close the log is to being full, in percent.
func (k *keeper) fill() int {
	return int(100 * min(k.sizeIfAllAlike(), k.set.keepers.size()) / uint64(k.set.config.LogSize))
}

// report describes what is stored of some bounds.
func (k *keeper) report(t *actor.Task, bounds keyspace.Bounds) fleet.LogReport {
	parts := k.record.Value.within(bounds)
	report := fleet.LogReport{Log: k.log, Through: throughOf(parts), Bytes: k.record.Value.size(), Fill: k.fill(), Full: k.isFull(t)}
	report.Stalled = release.IsActive(release.Protocol15) && slices.ContainsFunc(k.lines, func(l *line) bool {
		return l.section != nil && l.part.overlaps(bounds) && t.Now()-l.openAt > fleet.StallAfter
	})
	report.Verification = fleet.Verification{Verified: true, SealedIn: parts[0].SealedIn}
	for _, p := range parts {
		report.Start, report.Missed, report.Ahead = max(report.Start, p.Start()), max(report.Missed, p.Missed), report.Ahead || p.Ahead
		if report.Verified = report.Verified && p.VerifiedIn == k.run; p.SealedIn != report.SealedIn {
			report.SealedIn = 0
		}
	}
	return report
}
