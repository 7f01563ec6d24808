package stream

import (
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// landmarks hold the eval.Landmarks of each of the home's ranges. They go by position, so both halves of a split inherit
// them. Each is kept in the form of a receipt, with Entry as its number and FirstWrite as its newest clock.
type landmarks struct{ byRange receipts }

// maxStoredLandmarks keeps the landmarks within a ninth of the row that holds the head. Those of different ranges cannot
// be merged, so the rest are not stored.
const maxStoredLandmarks = maxStoredReceipts / 3

// of returns the landmarks of the range of a member's home that holds a position.
func (l *landmarks) of(m *member, p keyspace.Position) eval.Landmarks {
	known := l.byRange.highest(m.Epoch, at(m.Bounds.Table, p))
	return eval.Landmarks{FirstWrite: known.newest, Entry: kv.Timestamp(known.number)}
}

// note adds what an answer shows, once the feed has taken its entries.
func (l *landmarks) note(m *member, f *feed, answer *eval.Pulled, lastEntry kv.Timestamp) {
	before := l.of(m, f.bounds.First)
	if after := before.With(answer, lastEntry); after != before {
		bounds := keyspace.Bounds{Table: m.Bounds.Table, First: f.bounds.First, Last: f.bounds.Last}
		l.byRange.add(receipt{bounds: bounds, epoch: m.Epoch, number: uint64(after.Entry), newest: after.FirstWrite})
	}
}

func (l *landmarks) encode() []byte {
	return l.byRange[:min(len(l.byRange), maxStoredLandmarks)].encode()
}
