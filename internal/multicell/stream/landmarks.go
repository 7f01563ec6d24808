package stream

import (
	"fmt"
	"slices"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// landmarks hold the eval.Landmarks of each of the home's ranges. They go by position, so both halves of a split inherit
// them. Each is kept in the form of a receipt, with Entry as its number and FirstWrite as its newest clock.
type landmarks struct{ byRange receipts }

// maxLandmarksInHead keeps the landmarks within a ninth of the row that holds the head. Those of different ranges cannot
// be merged, so a stream with more stores them in rows of their own.
const maxLandmarksInHead = maxStoredReceipts / 3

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

// landmarkKey names a row of a segment's landmarks. Segments use two sets of rows in turn, so that the set of the stored
// head is whole while the next is being written.
func landmarkKey(id fleet.StreamID, segment uint64, i int) []byte {
	return fmt.Appendf(nil, "%slandmarks-%d-%d", tag(id), segment%2, i)
}

// storeLandmarks puts the landmarks in a head that is about to be stored, or else stores them and has it name their rows.
func (r *receiver) storeLandmarks(t *actor.Task, next *head) error {
	encoded := r.landmarks.byRange.encodeAll()
	next.Landmarks = nil
	next.LandmarkRows = 0
	if len(r.landmarks.byRange) <= maxLandmarksInHead {
		next.Landmarks = encoded
		return nil
	}
	for row := range slices.Chunk(encoded, kv.MaxValueSize) {
		put := kv.Op{Kind: kv.Put, Key: landmarkKey(r.id, next.Segment, next.LandmarkRows), Value: row}
		if err := r.record.Beside(t, put); err != nil {
			return err
		}
		next.LandmarkRows++
	}
	next.MostLandmarkRows = max(next.MostLandmarkRows, next.LandmarkRows)
	return nil
}

// loadLandmarks reads the landmarks of the stored head.
func (r *receiver) loadLandmarks(t *actor.Task) (err error) {
	stored := r.record.Value
	encoded := stored.Landmarks
	for i := range stored.LandmarkRows {
		get := kv.Op{Kind: kv.Get, Key: landmarkKey(r.id, stored.Segment, i)}
		result := t.Exec(r.receiverSet.config.Cell, kv.Command{Table: fleet.StreamTable, Ops: []kv.Op{get}}, actor.Timeout)
		if result.Code != kv.OK {
			return fmt.Errorf("reading the landmarks: %v", result.Code)
		}
		encoded = append(encoded, result.Items[0].Value...)
	}
	r.landmarks.byRange, err = decodeReceipts(encoded)
	return err
}

// deleteLandmarkRows returns the operations that delete a stream's rows of landmarks. A segment that was half stored may
// have left one more than the head knows of.
func deleteLandmarkRows(id fleet.StreamID, stored head) (deletes []kv.Op) {
	for i := range stored.MostLandmarkRows + 1 {
		for set := range uint64(2) {
			deletes = append(deletes, kv.Op{Kind: kv.Delete, Key: landmarkKey(id, set, i)})
		}
	}
	return deletes
}
