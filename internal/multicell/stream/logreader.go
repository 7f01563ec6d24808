package stream

import (
	"fmt"
	"strconv"
	"time"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// A log that has been ended is read straight from its range, with no help from its keeper.

// An EndedLog is what a log has of a span for good. That is within the rows from First up to Next.
type EndedLog struct {
	fleet.LogReport
	First uint64 `json:"first"`
	Next  uint64 `json:"next"`
}

type logRow struct {
	number uint64
	value  []byte
}

// A logPage is the rows that a log has before next, from where it was read. Some may have been trimmed.
type logPage struct {
	rows []logRow
	next uint64
}

// readLog reads a page of the rows in [from, end).
func readLog(t *actor.Task, k fleet.Copy, from, end uint64, timeout time.Duration) (page logPage, _ error) {
	prefix := []byte(logTag(k.Table) + "row-")
	scan := kv.Op{Kind: kv.Scan, Key: prefix, Limit: int(min(end-from, kv.MaxScanLimit))}
	if from > 0 {
		scan.After = logRowKey(k.Table, from-1)
	}
	result := t.Exec(k.Cell, kv.Command{Table: fleet.StreamTable, Ops: []kv.Op{scan}}, timeout)
	if result.Code != kv.OK {
		return page, fmt.Errorf("reading a keeper's log: %v", result.Code)
	}
	for _, item := range result.Items {
		number, err := strconv.ParseUint(string(item.Key[len(prefix):]), 16, 64)
		if err != nil {
			return page, err
		}
		if page.next = min(number+1, end); item.Found && number < end {
			page.rows = append(page.rows, logRow{number, item.Value})
		}
	}
	if !result.More {
		page.next = end
	}
	return page, nil
}

// pagesAhead is how many pages of a log are on their way at once. A span is closed until they have all come.
const pagesAhead = 4

// eachPage gives use all of a log's rows, in order. It waits for as long as the log's cell does not answer.
func (log EndedLog) eachPage(t *actor.Task, k fleet.Copy, use func([]logRow) error) error {
	type fetch struct {
		task *actor.Task
		page logPage
		end  uint64
	}
	start := func(from, end uint64) *fetch {
		f := &fetch{end: end}
		f.task = t.Go(func(t *actor.Task) {
			for timeout := leastKeepTimeout; ; timeout = min(2*timeout, pullTimeout) {
				var err error
				if f.page, err = readLog(t, k, from, end, timeout); err == nil {
					return
				}
				t.Sleep(retryAfter)
			}
		})
		return f
	}
	var ahead []*fetch
	defer func() {
		for _, f := range ahead {
			f.task.Stop()
		}
	}()
	rowsInPage := min(max(1, partSize*(log.Next-log.First)/max(1, log.Bytes)), kv.MaxScanLimit)
	for next := log.First; next < log.Next || len(ahead) > 0; {
		for ; next < log.Next && len(ahead) < pagesAhead; next += rowsInPage {
			ahead = append(ahead, start(next, min(next+rowsInPage, log.Next)))
		}
		f := ahead[0]
		if t.Until(actor.Forever, f.task.Ended); f.page.next < f.end {
			ahead[0] = start(f.page.next, f.end)
		} else {
			ahead = ahead[1:]
		}
		if err := use(f.page.rows); err != nil {
			return err
		}
	}
	return nil
}

// A batchReader puts a log's rows together again.
type batchReader struct {
	first, next uint64 // The rows of partial.
	partial     []byte
}

// entriesPerBatch bounds the entries in a batch, however well they were compressed.
const entriesPerBatch = 1 << 26

// take returns the entries of the batch that a row ends, if it ends one. Their bounds have no table. Their numbers rise along
// the log, and are the same at each reading.
func (b *batchReader) take(row logRow) (shipments []shipment, _ error) {
	switch flags := row.value[0]; {
	case flags&beginsBatch != 0:
		b.first, b.partial = row.number, nil
	case b.partial == nil || row.number != b.next: // Its beginning has been trimmed.
		b.partial = nil
		return nil, nil
	}
	if b.partial, b.next = append(b.partial, row.value[1:]...), row.number+1; row.value[0]&endsBatch == 0 {
		return nil, nil
	}
	answers := codec.NewReader(b.partial)
	for b.partial = nil; answers.More(); {
		bounds := keyspace.Bounds{First: keyspace.Position(answers.Word()), Last: keyspace.Position(answers.Word())}
		entries, err := eval.Inflate(answers.Bytes())
		if err != nil {
			return nil, err
		}
		for r := codec.NewReader(entries); r.More(); {
			s := shipment{number: b.first*entriesPerBatch + uint64(len(shipments)), bounds: bounds, effects: r.Bytes()}
			s.at = eval.ClockOf(s.effects)
			shipments = append(shipments, s)
		}
	}
	return shipments, answers.Err()
}
