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
type Watermarks struct {
	mu     sync.Mutex
	tables map[string][]spanWatermarks // Each list covers every position, in order.
}

// A spanWatermarks holds the watermarks of the positions that follow the previous entry's, up to last. They belong to
// the positions and not to a standby, so they outlast its replacement.
type spanWatermarks struct {
	last keyspace.Position
	seen epochWatermarks
}

// epochWatermarks holds the highest watermark of each recent epoch, because those of different epochs cannot be
// compared. It is never changed in place, so a call can keep one.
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
	return spans[findWatermarks(spans, p)].seen
}

// raise notes the watermark of an answer to a read at p. The epoch must be the answer's own, which can be newer than
// the client's record of the span, because a standby outlasts a planned move.
func (w *Watermarks) raise(table string, p keyspace.Position, epoch uint64, watermark kv.Timestamp) {
	w.mu.Lock()
	defer w.mu.Unlock()
	spans := w.tables[table]
	if spans == nil {
		return
	}
	entry := &spans[findWatermarks(spans, p)]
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
	return slices.Insert(spans, i, spanWatermarks{last, spans[i].seen})
}
