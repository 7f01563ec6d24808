package stream

import (
	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

const (
	// listingPage ends a page of List. Each write counts listingOverhead more than its key and value, for its JSON.
	listingPage     = 256 << 10
	listingOverhead = 256
)

// List returns a page of the writes that a log has of a span, in entries after a clock. They lack their table's name and
// epoch. The place is nil for the first page, and so is next after the last.
func (log EndedLog) List(t *actor.Task, k fleet.Copy, s fleet.Span, after kv.Timestamp, place []byte) (writes []fleet.DroppedWrite, next []byte, err error) {
	row, listed := log.First, uint64(0) // The first row of a batch, and how many of its writes earlier pages had.
	if r := codec.NewReader(place); r.More() {
		row, listed = r.Uint(), r.Uint()
	}
	var batches batchReader
	size := 0
	for page := (logPage{next: row}); page.next < log.Next; {
		if page, err = readLog(t, k, page.next, log.Next, actor.Timeout); err != nil {
			return nil, nil, err
		}
		for _, stored := range page.rows {
			shipments, err := batches.take(stored)
			if err != nil {
				return nil, nil, err
			}
			all, err := writesAfter(shipments, after, s.Bounds(k))
			if err != nil {
				return nil, nil, err
			}
			for i, w := range all {
				if batches.first == row && uint64(i) < listed {
					continue
				}
				if size >= listingPage {
					return writes, codec.AppendUint(codec.AppendUint(nil, batches.first), i), nil
				}
				writes, size = append(writes, w), size+len(w.Key)+len(w.Value)+listingOverhead
			}
		}
		if page.next < log.Next && batches.partial == nil { // A long log with little to list must not outlast the caller's patience.
			return writes, codec.AppendUint(codec.AppendUint(nil, page.next), 0), nil
		}
	}
	return writes, nil, nil
}

func writesAfter(shipments []shipment, after kv.Timestamp, bounds keyspace.Bounds) (writes []fleet.DroppedWrite, _ error) {
	var effects eval.Effects
	for _, s := range shipments {
		if s.at <= after {
			continue
		}
		if err := effects.Parse(s.effects); err != nil {
			return nil, err
		}
		writes = append(writes, effects.ClientsWrites(bounds)...)
	}
	return writes, nil
}
