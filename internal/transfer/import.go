package transfer

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/transfer/rowfile"
)

// An import takes its turn for this share of a second's rows at a time.
const turnsPerSecond = 500

// An importer is one run of Import.
type importer struct {
	Transfer
	ctx       context.Context
	window    *window
	options   []client.Option
	condition client.Option
}

// Import puts each row. If a key occurs twice, the later row stays. So importing the same rows again, after a failure,
// leaves the table as one whole import would. It slows down while the fleet is busy, and returns once no write is under way.
// It fails if the table is dropped meanwhile.
func (t Transfer) Import(ctx context.Context, rows iter.Seq2[rowfile.Row, error]) error {
	t.Table = t.Table.Pinned()
	im := &importer{Transfer: t, ctx: ctx, window: newWindow(slices.Contains(t.Options, client.WaitRemote())), options: t.options()}
	if t.IfAbsent {
		im.condition = client.IfAbsent()
	}
	err := im.send(rows)
	return cmp.Or(im.window.drain(), err)
}

func (im *importer) send(rows iter.Seq2[rowfile.Row, error]) error {
	turn, sent := max(im.Rate/turnsPerSecond, 1), 0
	pace := rate.NewLimiter(rate.Limit(im.Rate), 4*turn)
	for row, err := range rows {
		if err == nil && sent%turn == 0 {
			err = pace.WaitN(im.ctx, turn)
		}
		if err == nil {
			err = im.window.enter(row)
		}
		if err != nil {
			return err
		}
		sent++
		im.put(row)
	}
	if sent == 0 { // Only a request shows that there is such a table.
		_, err := im.Table.Get(im.ctx, "any key")
		return err
	}
	return nil
}

// put writes a row that has entered the window.
func (im *importer) put(row rowfile.Row) {
	began := time.Now()
	ops := []client.Op{client.Put(row.Key, row.Value, client.AllowEmpty(), client.Until(row.Expires), im.condition)}
	if !row.Expires.IsZero() { // A row that has expired must not remove a live key, and only the key's home can tell.
		ops = slices.Insert(ops, 0, client.Check(row.Key, client.IfBefore(row.Expires)))
	}
	im.Table.Start(im.ctx, ops, im.options, func(result client.Result, err error) {
		if !im.IfAbsent || !isDiskFull(err) {
			im.settle(row, began, len(ops), result, err)
			return
		}
		// A write whose condition fails keeps the value that it found, for a retry. A read needs no room for that.
		checks := append(slices.Clip(ops[:len(ops)-1]), client.Check(row.Key, im.condition))
		im.Table.Start(im.ctx, checks, im.options, func(checked client.Result, checkErr error) {
			im.settle(row, began, len(ops), checked, cmp.Or(checkErr, err))
		})
	})
}

// settle takes the outcome of a row's request, which had so many operations.
func (im *importer) settle(row rowfile.Row, began time.Time, ops int, result client.Result, err error) {
	unmet := errors.Is(err, client.ErrConditionFailed)
	if unmet && result.FailedOp < ops-1 {
		im.Counts.Expired.Add(1)
	} else if err == nil {
		im.Counts.Copied.Add(1)
	} else if unmet {
		im.Counts.Kept.Add(1)
	} else if after, ok := retryAfter(err); ok && im.window.mayRetry() {
		time.AfterFunc(after, func() { im.put(row) })
		return
	} else {
		im.window.fail(row, err)
		return
	}
	im.window.finish(row, result.Cell, began, time.Since(began))
}

func isDiskFull(err error) bool {
	failure, ok := errors.AsType[*client.Error](err)
	return ok && failure.Outcome == client.ErrRefused && failure.Code == kv.DiskFull.String()
}

// retryAfter returns when to repeat a write that was refused for load.
func retryAfter(err error) (time.Duration, bool) {
	failure, ok := errors.AsType[*client.Error](err)
	if !ok || failure.Outcome != client.ErrRefused || failure.Code != kv.Overloaded.String() {
		return 0, false
	}
	return min(max(failure.RetryAfter, 50*time.Millisecond), time.Second), true
}
