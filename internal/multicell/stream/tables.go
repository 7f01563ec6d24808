package stream

import (
	"fmt"
	"slices"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/actor"
)

// A receiver stores two tables with an item for each range: its landmarks and its receipts. Small ones are in the head.
// Large ones are stored in rows of their own now and then, and each head has only what has changed since.

// A rangeTable is receipts that remember which of them have changed since the rows were stored.
type rangeTable struct{ receipts }

func (t *rangeTable) add(r receipt) {
	r.changed = true
	t.receipts.add(r)
}

func (t *rangeTable) changes() (changed receipts) {
	for _, r := range t.receipts {
		if r.changed {
			changed = append(changed, r)
		}
	}
	return changed
}

// forget may leave items in the stored rows. A successor forgets them again.
func (t *rangeTable) forget(unwanted func(receipt) bool) {
	t.receipts = slices.DeleteFunc(t.receipts, unwanted)
}

func (t *rangeTable) load(inRows, inHead []byte) (err error) {
	if t.receipts, err = decodeReceipts(inRows); err != nil {
		return err
	}
	return t.addEncoded(inHead)
}

// repeat counts as changed all that lies wholly within some bounds.
func (t *rangeTable) repeat(epoch fleet.Epoch, bounds keyspace.Bounds) {
	first, end := t.find(epoch, bounds)
	for i := first; i < end; i++ {
		r := &t.receipts[i]
		r.changed = r.changed || bounds.First <= r.bounds.First && r.bounds.Last <= bounds.Last
	}
}

func (t *rangeTable) takeChanges() (encoded []byte) {
	encoded = t.changes().encode()
	for i := range t.receipts {
		t.receipts[i].changed = false
	}
	return encoded
}

func (t *rangeTable) addEncoded(encoded []byte) error {
	changed, err := decodeReceipts(encoded)
	for _, r := range changed {
		t.add(r)
	}
	return err
}

const (
	// maxInHead keeps the items of both tables within half of the row that holds the head.
	maxInHead = 8000

	// Up to alwaysInHead items are not worth a row.
	alwaysInHead = 256
)

// tableRows is what a head says of the rows. They hold the landmarks, and then the receipts.
type tableRows struct {
	Rows         int `json:"landmark_rows,omitempty"`
	MostRows     int `json:"most_landmark_rows,omitempty"` // Rows has never been more.
	ReceiptBytes int `json:"receipt_bytes,omitempty"`

	// Set tells which of two sets of rows is the head's. The next is stored in the other. If it is nil, the head's own
	// segment tells, as in folder format 6.
	Set *uint64 `json:"row_set,omitempty"`
}

func (h *head) rowSet() uint64 {
	if h.Set == nil {
		return h.Segment % 2
	}
	return *h.Set
}

func tableKey(id fleet.StreamID, set uint64, i int) []byte {
	return fmt.Appendf(nil, "%slandmarks-%d-%d", tag(id), set, i)
}

// storeTables puts the first writes and the tables' changes in a head that is about to be stored. It first stores the whole
// tables if the changes do not fit, or if heads have repeated more items than that takes. A segment without entries avoids it, since
// that must not be refused for lack of space.
func (r *receiver) storeTables(t *actor.Task, next *head, hasEntries bool) error {
	next.FirstWrites, next.ForgottenWrite = receipts(r.firstWrites.latest).encode(), r.firstWrites.forgotten
	landmarks, receipts := &r.landmarks.byRange, &r.receipts
	newLandmarks, newReceipts := landmarks.changes(), receipts.changes()
	changed := len(newLandmarks) + len(newReceipts)
	r.repeated += changed
	if next.Rows > 0 {
		next.Set = new(r.record.Value.rowSet())
	}
	worthIt := hasEntries && changed > alwaysInHead && r.repeated > len(landmarks.receipts)+len(receipts.receipts)
	if changed <= maxInHead && !worthIt {
		next.Landmarks, next.Receipts = newLandmarks.encode(), newReceipts.encode()
		return nil
	}

	last := receipts.encode()
	next.Landmarks, next.Receipts = nil, nil
	next.Set, next.Rows, next.ReceiptBytes = new(1-r.record.Value.rowSet()), 0, len(last)
	landmarks.takeChanges()
	receipts.takeChanges()
	r.repeated = 0
	for row := range slices.Chunk(append(landmarks.encode(), last...), kv.MaxValueSize) {
		if err := r.record.Beside(t, kv.Op{Kind: kv.Put, Key: tableKey(r.id, *next.Set, next.Rows), Value: row}); err != nil {
			return err
		}
		next.Rows++
	}
	next.MostRows = max(next.MostRows, next.Rows)
	return nil
}

// loadTables reads the tables of the stored head.
func (r *receiver) loadTables(t *actor.Task) error {
	stored := r.record.Value
	var rows []byte
	for i := range stored.Rows {
		get := kv.Op{Kind: kv.Get, Key: tableKey(r.id, stored.rowSet(), i)}
		result := t.Exec(r.receiverSet.config.Cell, kv.Command{Table: fleet.StreamTable, Ops: []kv.Op{get}}, actor.Timeout)
		if result.Code != kv.OK {
			return fmt.Errorf("reading the landmarks and receipts: %v", result.Code)
		}
		rows = append(rows, result.Items[0].Value...)
	}
	between := max(0, len(rows)-stored.ReceiptBytes)
	if err := r.landmarks.byRange.load(rows[:between], stored.Landmarks); err != nil {
		return err
	}
	return r.receipts.load(rows[between:], stored.Receipts)
}

// deleteTableRows returns the operations that delete a stream's rows of tables. A segment that was half stored may
// have left one more than the head knows of.
func deleteTableRows(id fleet.StreamID, stored head) (deletes []kv.Op) {
	for i := range stored.MostRows + 1 {
		for set := range uint64(2) {
			deletes = append(deletes, kv.Op{Kind: kv.Delete, Key: tableKey(id, set, i)})
		}
	}
	return deletes
}
