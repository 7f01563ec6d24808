package directory

import (
	"cmp"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/actor"
)

// liveFor is how long a report shows that its cell is up.
const liveFor = 3 * fleet.RenewEvery

// A view is what one leader of the directory has seen for itself. Its times are
// monotonic, but for wall.
type view struct {
	origin fleet.Reading // See Config.
	boot   cell.Boot

	now     time.Duration
	wall    kv.Timestamp
	freezes actor.Freezes
	started time.Duration // No earlier leader has renewed a lease since.
	grown   time.Duration // When a cell last registered, or changed its size.

	cells   map[string]sighting
	renewed map[string]time.Duration       // By home: no lease from here was asked for later.
	revised map[fleet.SpanID]time.Duration // When each span's record last changed.

	known   map[string]*fleet.Map // By cell: the last map that it reported having while that was the present one.
	written shardWrites

	answered answeredShards

	registered map[string]bool // The IDs of the cells that it has registered in the present era.
	prepared   map[preparation]bool

	logsWorked map[keyspace.TableID]time.Duration // When each keeper's log was new, or was last verified and had room.
}

func newView(now time.Duration, origin fleet.Reading, boot cell.Boot) *view {
	return &view{
		origin: origin, boot: boot, now: now, started: now, grown: now,
		known: map[string]*fleet.Map{}, written: shardWrites{}, answered: answeredShards{}, logsWorked: map[keyspace.TableID]time.Duration{},
		cells: map[string]sighting{}, renewed: map[string]time.Duration{}, revised: map[fleet.SpanID]time.Duration{},
		registered: map[string]bool{}, prepared: map[preparation]bool{},
	}
}

func (v *view) reading() fleet.Reading { return v.origin.Add(v.now).Dated(v.wall) }

// since bounds the time since whichever of some readings is on this machine's clock.
func (v *view) since(earlier ...fleet.Reading) (elapsed time.Duration, known bool) {
	elapsed, known = v.reading().Since(earlier...)
	return elapsed + max(v.freezes.Since(v.now-elapsed), v.reading().Missed(earlier...)), known
}

// A sighting is a cell's report, indexed.
type sighting struct {
	at      time.Duration
	digest  fleet.Digest
	spans   map[fleet.SpanID]fleet.SpanReport
	streams map[fleet.StreamID]fleet.StreamReport
	strays  []fleet.Span
	slow    bool // The cell's calls to the directory are, but a poll can still come back in time.

	upSince  time.Duration // The cell has been live for all the time since.
	directAt time.Duration // Of the last report that was not relayed.

	// lastStreams are that report's, while it is recent. A relayed report has none, and on a slow link both kinds arrive.
	lastStreams map[fleet.StreamID]fleet.StreamReport

	// The last revision of each span that the cell has said was enacted. A new span manager
	// says so of none at first, though the copies are all there.
	enacted map[fleet.SpanID]fleet.Revision
}

func sight(r fleet.Report, at time.Duration) sighting {
	s := sighting{at: at, strays: r.Strays, spans: map[fleet.SpanID]fleet.SpanReport{}, streams: map[fleet.StreamID]fleet.StreamReport{}}
	s.digest = r.Digest
	s.slow = slices.Contains(r.Slow, fleet.DirectoryCell) && r.RoundTrip < SlowPollPatience
	for _, span := range r.Spans {
		s.spans[span.Span] = span
	}
	for _, stream := range r.Streams {
		s.streams[stream.Stream] = stream
	}
	return s
}

// showsOldDisks reports whether any of the cell's homes has found that it has gone back. That holds of all the cell's disks,
// whichever record the home had then.
func (s sighting) showsOldDisks() bool {
	for _, r := range s.spans {
		if r.Behind || r.BelowMark || r.Incomplete {
			return true
		}
	}
	return false
}

// advancingHolds is how long a routine report still shows that a stream is advancing. Across a saturated link a poll
// takes too long for status, while reports still come every second or two.
const advancingHolds = 3 * fleet.RenewEvery

// aged returns what still holds of the streams. Their marks do, and their lags do
// not, because nobody knows how long the report was on its way.
func (s sighting) aged(now time.Duration) sighting {
	aged := sighting{at: now, streams: map[fleet.StreamID]fleet.StreamReport{}}
	for id, r := range s.lastStreams {
		r.Lag, r.RenewedAgo = kv.LagUnknown, 0
		r.Advancing = r.Advancing && now-s.directAt < advancingHolds
		aged.streams[id] = r
	}
	return aged
}

// observe takes in a report. Reports come by two paths and can pass each other,
// so an older one must not undo the word that a frozen span waits for.
func (v *view) observe(r fleet.Report) {
	next := sight(r, v.now)
	if next.upSince = v.now; v.live(r.Cell) {
		next.upSince = v.cells[r.Cell].upSince
	}
	if last := v.cells[r.Cell]; !r.Relayed {
		next.directAt, next.lastStreams = v.now, next.streams
	} else {
		next.directAt = last.directAt
		if v.now-last.directAt < liveFor {
			next.lastStreams = last.lastStreams
		}
	}
	next.enacted = map[fleet.SpanID]fleet.Revision{}
	for _, span := range r.Spans {
		if next.enacted[span.Span] = v.cells[r.Cell].enacted[span.Span]; span.Enacted {
			next.enacted[span.Span] = max(next.enacted[span.Span], span.Revision)
		}
		if last := v.cells[r.Cell].spans[span.Span]; last.Revision > span.Revision || last.Revision == span.Revision && last.Drained {
			next.spans[span.Span] = last
		}
		for _, log := range span.Logs {
			if log.Verified && !log.Full {
				v.logsWorked[log.Log] = v.now
			}
		}
	}
	v.cells[r.Cell] = next
}

// follow takes in a change of the map.
func (v *view) follow(before, after *fleet.Map) {
	old := make(map[fleet.SpanID]fleet.Span, len(before.Spans))
	for _, s := range before.Spans {
		old[s.ID] = s
	}
	worked := map[keyspace.TableID]time.Duration{}
	defer func() { v.logsWorked = worked }()
	for _, s := range after.Spans {
		if s.Keeper != nil {
			worked[s.Keeper.Table] = cmp.Or(v.logsWorked[s.Keeper.Table], v.now)
		}
		if was := old[s.ID]; was.Revision != s.Revision {
			v.revised[s.ID] = v.now
			if s.Standby != nil && (was.Standby == nil || *was.Standby != *s.Standby) {
				v.renewed[s.Home.Cell] = v.now // The new standby knows nothing of the old one's renewals.
			}
		}
		delete(old, s.ID)
	}
	for id := range old {
		delete(v.revised, id)
	}
}

func (v *view) live(cellName string) bool {
	s, heard := v.cells[cellName]
	return heard && v.now-s.at < liveFor
}

// silence returns how long this leader has listened for a cell in vain.
func (v *view) silence(cellName string) time.Duration {
	return v.now - max(v.started, v.cells[cellName].at)
}

// unseen returns how long this leader has had no account of a cell's streams. Without one, no copy there is ever ready.
func (v *view) unseen(cellName string) time.Duration {
	return v.now - max(v.started, v.cells[cellName].directAt)
}

func (v *view) lastRenewed(home string) time.Duration { return max(v.started, v.renewed[home]) }

// age returns how long this leader has known a span's present record.
func (v *view) age(s fleet.Span) time.Duration { return v.now - max(v.started, v.revised[s.ID]) }

// account returns what a live cell says of a span's present record, if anything.
func (v *view) account(s fleet.Span, cellName string) fleet.SpanReport {
	if r := v.cells[cellName].spans[s.ID]; r.Revision == s.Revision && v.live(cellName) {
		return r
	}
	return fleet.SpanReport{}
}

// placed reports whether a cell has, at some time, made its copy as the record says.
func (v *view) placed(s fleet.Span, cellName string) bool {
	return v.cells[cellName].enacted[s.ID] == s.Revision
}

// A standing is what a follower's cell says of it.
type standing struct {
	fleet.MemberReport
	stream fleet.StreamReport
	heard  bool // Of the stream.
}

func (s standing) ready() bool { return s.Ready && s.Verified && !s.stream.Broken }

func (s sighting) standing(span fleet.Span, f fleet.Follower) (st standing) {
	st.stream, st.heard = s.streams[f.Stream]
	if i := slices.IndexFunc(st.stream.Members, func(m fleet.MemberReport) bool {
		return m.Span == span.ID && m.Epoch == span.Epoch && m.Copy == f.Table
	}); i >= 0 {
		st.MemberReport = st.stream.Members[i]
	}
	return st
}

// standing returns the zero standing unless the follower's cell is live.
func (v *view) standing(s fleet.Span, f fleet.Follower) standing {
	if !v.live(f.Cell) {
		return standing{}
	}
	return v.cells[f.Cell].standing(s, f)
}
