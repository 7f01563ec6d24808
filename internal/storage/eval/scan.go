package eval

import (
	"bytes"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/model/sharedtable"
)

const (
	// maxSkipped bounds the rows that one scan steps over, because they have expired or lack its prefix, and so how long
	// it can hold up the node. The reader bounds the deleted ones, with a gap.
	maxSkipped = 2048

	// bulkPageSize ends a page across tags. Such a scan may read a whole table, and other requests wait behind each page.
	bulkPageSize = 256 << 10
)

// scan returns one page of a prefix. See kv.Segment for a scan across tags.
func (e *Evaluator) scan(op *kv.Op, p keyspace.Position, shared bool) (kv.Result, error) {
	segment, acrossTags := kv.ParseSegment(op.Value)
	within := keyspace.Bounds{Table: e.bounds.Table, First: p, Last: p}
	if acrossTags {
		within.Last = min(segment.Last, e.bounds.Last)
	}
	start := startOfScan(op, within)
	resume := start
	if !acrossTags {
		var err error
		if resume, err = e.skipDead(p, start); err != nil {
			return kv.Result{}, err
		}
	}
	page, reached, err := e.readPage(op, within, resume, acrossTags, shared)

	// Each of these items is not Found: it is only the place to go on from.
	switch {
	case !acrossTags && page.More && len(page.Items) == 0:
		page.Items = []kv.Item{{Key: reached.Key, Version: kv.ScanAgain}}
		e.deadStretches.add(p, start, reached.Key, e.now.Mono)
	case acrossTags && page.More:
		segment.First = reached.Position
		page.Items = append(page.Items, kv.Item{Key: reached.Key, Value: segment.Encode()})
	case acrossTags && within.Last < segment.Last:
		segment.First, page.More = within.Last+1, true
		page.Items = append(page.Items, kv.Item{Value: segment.Encode()})
	}
	return page, err
}

// RehearseScan reads the rows that a scan would if none had expired, so that the scan need not wait for a disk. It may run on
// any goroutine.
func RehearseScan(reader Reader, table keyspace.TableID, p keyspace.Position, op *kv.Op) {
	e := Evaluator{bounds: keyspace.Whole(table), view: newView(reader, table, 0)}
	_, _ = e.scan(op, p, false) // The scan itself will meet any error.
}

// startOfScan returns the first key that a scan may list at its first position.
func startOfScan(op *kv.Op, within keyspace.Bounds) (start []byte) {
	if len(op.After) > 0 {
		start = append(bytes.Clone(op.After), 0)
	}
	if within.First == within.Last && bytes.Compare(start, op.Key) < 0 {
		return op.Key
	}
	return start
}

// readPage also returns the last row that it has listed or stepped over.
func (e *Evaluator) readPage(op *kv.Op, within keyspace.Bounds, start []byte, bulk, shared bool) (page kv.Result, reached Keyed, _ error) {
	inKeyOrder := within.First == within.Last
	listedBytes, readBytes, skipped := 0, 0, 0
	for row, err := range e.view.rows(within, start) {
		if err != nil {
			return kv.Result{}, reached, err
		}
		matches, size := bytes.HasPrefix(row.Key, op.Key), len(row.Key)+len(row.Value)
		if !matches && inKeyOrder {
			break
		}
		if page.More = bulk && readBytes >= bulkPageSize; page.More {
			break
		}
		readBytes += size
		if row.Gap || !matches || !e.live(row.Row) {
			reached, skipped = row, skipped+1
			if page.More = row.Gap || skipped == maxSkipped; page.More {
				break
			}
			continue
		}
		listedBytes += size
		if shared { // The limit is on what the client gets.
			_, key, _ := sharedtable.ParseKey(row.Key)
			listedBytes -= len(row.Key) - len(key)
		}
		if page.More = len(page.Items) == op.Limit || listedBytes > kv.MaxCommandSize; page.More {
			break
		}
		item := e.inCellTime(itemOf(row.Row))
		item.Key = row.Key
		page.Items, reached = append(page.Items, item), row
	}
	return page, reached, nil
}
