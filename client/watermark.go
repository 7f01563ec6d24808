package client

import (
	"math"
	"slices"
	"sort"
	"sync"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// Watermarks records how far remote reads have come, so that later ones do not go backward. See [Config.Watermarks].
// The zero value is ready to use. It is safe for concurrent use, and must not be copied.
//
// A read must reach three marks:
//   - Its span's, which outlasts the replacement of the standby.
//   - Its stream's. A standby that was restored from old disks could otherwise show one span without a write that came
//     before one already seen in another.
//   - If the span has a new standby, the highest that had been seen from its home when the client learned of that. The
//     client cannot always tell which stream the span was in before, or which spans went with it.
//
// See journal/bugs/947-remote-reads-across-the-spans-of-a-stream.md.
//
// It also records each home's clock, after which later writes are ordered.
type Watermarks struct {
	mu      sync.Mutex
	tables  map[string][]spanWatermarks // Each list covers every position, in order.
	streams map[streamKey]kv.Timestamp
	clocks  map[string]*highestClock // By the cell's ID.
}

// clockOf returns the record of a cell's clock, which it adds if that is new.
func (w *Watermarks) clockOf(cellID string) *highestClock {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.clocks == nil {
		w.clocks = map[string]*highestClock{}
	}
	if w.clocks[cellID] == nil {
		w.clocks[cellID] = new(highestClock)
	}
	return w.clocks[cellID]
}

// A streamKey names a stream by the IDs of its cells, which are the same for every client.
type streamKey struct{ home, standby string }

// A source says where a span's remote reads come from.
type source struct {
	stream streamKey
	copy   keyspace.TableID
	epoch  uint64
}

// source returns the zero value for a span that has no standby.
func (s *span) source() source {
	if s.standby.cell == nil {
		return source{}
	}
	return source{streamKey{s.home.cell.id, s.standby.cell.id}, s.standby.copy, s.epoch}
}

// A spanWatermarks holds the watermarks of the positions that follow the previous entry's, up to last. They belong to
// the positions and not to a standby, so they outlast its replacement.
type spanWatermarks struct {
	last keyspace.Position
	seen epochWatermarks

	source  source      // The latest that any client has learned of.
	version spanVersion // Of the record that named the source.
}

// epochWatermarks holds the highest watermark of each recent epoch, because those of different epochs cannot be
// compared. It is never changed in place, so the halves of a span can share one.
type epochWatermarks []epochWatermark

type epochWatermark struct {
	epoch     uint64
	watermark kv.Timestamp
}

// maxWatermarkEpochs bounds the epochs that are remembered for a span. The one that was raised longest ago goes first.
const maxWatermarkEpochs = 8

func (e epochWatermarks) in(epoch uint64) kv.Timestamp {
	for _, seen := range e {
		if seen.epoch == epoch {
			return seen.watermark
		}
	}
	return 0
}

// seenAt returns what reads have seen of the span that holds p. It also notes the span's bounds, so that a client that
// has yet to hear of a split cannot hold one half to the watermarks of the other.
func (w *Watermarks) seenAt(table string, s *span, p keyspace.Position) epochWatermarks {
	w.mu.Lock()
	defer w.mu.Unlock()
	spans := w.divide(table, s)
	return spans[findWatermarks(spans, p)].seen
}

// divide makes a table's entries begin and end where a span does, and returns them.
func (w *Watermarks) divide(table string, s *span) []spanWatermarks {
	if w.tables == nil {
		w.tables = map[string][]spanWatermarks{}
	}
	spans := w.tables[table]
	if spans == nil {
		spans = []spanWatermarks{{last: math.MaxUint64}}
	}
	if s.first > 0 {
		spans = splitWatermarks(spans, s.first-1)
	}
	spans = splitWatermarks(spans, s.last)
	w.tables[table] = spans
	return spans
}

// required returns the watermark that a read at p must reach, if s's standby answers it in s's epoch.
func (w *Watermarks) required(table string, s *span, p keyspace.Position) kv.Timestamp {
	ofSpan := w.seenAt(table, s, p).in(s.epoch)
	w.mu.Lock()
	defer w.mu.Unlock()
	return max(ofSpan, w.streams[s.source().stream])
}

// learn takes in a record of a span. It must be called before a read is sent by that record.
func (w *Watermarks) learn(table string, s *span) {
	next := s.source()
	if next == (source{}) {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	spans := w.divide(table, s)
	for i := findWatermarks(spans, s.first); i < len(spans) && spans[i].last <= s.last; i++ {
		entry := &spans[i]
		if !s.spanVersion.newerThan(entry.version) {
			continue
		}
		replaced := s.standbyReplaced || entry.source.epoch == next.epoch
		if replaced && entry.source != next {
			entry.raise(next.epoch, w.highestFrom(next.stream.home))
		}
		entry.source = next
		entry.version = s.spanVersion
	}
}

func (w *Watermarks) highestFrom(home string) (highest kv.Timestamp) {
	for stream, watermark := range w.streams {
		if stream.home == home {
			highest = max(highest, watermark)
		}
	}
	return highest
}

// raiseStream notes the watermark of an answer that came from a stream.
func (w *Watermarks) raiseStream(stream streamKey, watermark kv.Timestamp) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.streams == nil {
		w.streams = map[streamKey]kv.Timestamp{}
	}
	w.streams[stream] = max(w.streams[stream], watermark)
}

// raise notes the watermark of an answer to a read at p, in its span.
func (w *Watermarks) raise(table string, p keyspace.Position, epoch uint64, watermark kv.Timestamp) {
	w.mu.Lock()
	defer w.mu.Unlock()
	spans := w.tables[table]
	if spans == nil {
		return
	}
	spans[findWatermarks(spans, p)].raise(epoch, watermark)
}

func (entry *spanWatermarks) raise(epoch uint64, watermark kv.Timestamp) {
	if watermark <= entry.seen.in(epoch) {
		return
	}
	raised := epochWatermarks{{epoch, watermark}}
	for _, seen := range entry.seen {
		if seen.epoch != epoch && len(raised) < maxWatermarkEpochs {
			raised = append(raised, seen)
		}
	}
	entry.seen = raised
}

func findWatermarks(spans []spanWatermarks, p keyspace.Position) int {
	return sort.Search(len(spans), func(i int) bool { return spans[i].last >= p })
}

// splitWatermarks makes an entry end at last. Both halves keep what was seen of the whole.
func splitWatermarks(spans []spanWatermarks, last keyspace.Position) []spanWatermarks {
	i := findWatermarks(spans, last)
	if spans[i].last == last {
		return spans
	}
	left := spans[i]
	left.last = last
	return slices.Insert(spans, i, left)
}
