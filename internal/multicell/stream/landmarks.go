package stream

import (
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// landmarks hold the eval.Landmarks of each of the home's ranges. They go by position, so both halves of a split inherit
// them. Each is kept in the form of a receipt, with Entry as its number and FirstWrite as its newest clock.
type landmarks struct{ byRange rangeTable }

// of returns the landmarks of the range of a member's home that holds a position.
func (l *landmarks) of(m *member, p keyspace.Position) eval.Landmarks {
	known := l.byRange.highest(m.Epoch, at(m.Bounds.Table, p))
	return eval.Landmarks{FirstWrite: known.newest, Entry: kv.Timestamp(known.number)}
}

// set covers the whole feed. Its parts may have had different landmarks, if several workers have shared its range.
func (l *landmarks) set(m *member, f *feed, to eval.Landmarks) {
	bounds := keyspace.Bounds{Table: m.Bounds.Table, First: f.bounds.First, Last: f.bounds.Last}
	next := receipt{bounds: bounds, epoch: m.Epoch, number: uint64(to.Entry), newest: to.FirstWrite}
	if first, end := l.byRange.find(m.Epoch, bounds); end == first+1 {
		if next.changed = l.byRange.receipts[first].changed; next == l.byRange.receipts[first] {
			return
		}
	}
	l.byRange.add(next)
}
