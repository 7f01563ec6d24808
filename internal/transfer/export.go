// Package transfer copies a table's rows out of a fleet and into one, in constant memory. It is an ordinary client, and
// all its requests are batch work.
package transfer

import (
	"context"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/transfer/rowfile"
)

// A Transfer is one export or import.
type Transfer struct {
	Table   *client.Table
	Options []client.Option // For each request.
	Rate    int             // The most rows in a second.

	// IfAbsent makes an import leave the keys that exist as they are.
	IfAbsent bool

	Counts *Counts // They rise as it goes.
}

// Counts say what has become of the rows so far.
type Counts struct {
	Copied  atomic.Int64
	Kept    atomic.Int64 // An import left their keys as they were, because of IfAbsent.
	Expired atomic.Int64 // An import found that their time had passed.
}

// segments is how many pages an export asks for at once. That reaches 400,000 rows a second at a distance of 80 ms.
const segments = 32

func (t Transfer) options(more ...client.Option) []client.Option {
	return append(append(more, client.Batch()), t.Options...)
}

// Export writes every key with a prefix that exists throughout, exactly once. It is not a snapshot. It fails if the table is
// dropped meanwhile.
func (t Transfer) Export(ctx context.Context, prefix string, file rowfile.Writer) error {
	t.Table = t.Table.Pinned()

	// Pages are spaced evenly, full or not, so that other requests never wait behind many.
	pageRows := min(t.Rate, client.MaxScanLimit)
	pages := rate.NewLimiter(rate.Limit(t.Rate)/rate.Limit(pageRows), 1)
	var writing sync.Mutex
	write := func(items []client.Item) error {
		writing.Lock()
		defer writing.Unlock()
		for _, item := range items {
			if err := file.Write(rowfile.Row{Key: item.Key, Value: item.Value, Expires: item.Expires}); err != nil {
				return err
			}
		}
		t.Counts.Copied.Add(int64(len(items)))
		return nil
	}
	scans, ctx := errgroup.WithContext(ctx)
	for _, cursor := range client.Segments(segments) {
		scans.Go(func() error {
			for cursor != "" {
				if err := pages.Wait(ctx); err != nil {
					return err
				}
				page, err := t.Table.Scan(ctx, prefix, t.options(client.AcrossTags(cursor), client.Limit(pageRows))...)
				if err != nil {
					return err
				}
				if err := write(page.Items); err != nil {
					return err
				}
				cursor = page.Cursor
			}
			return nil
		})
	}
	if err := scans.Wait(); err != nil {
		return err
	}
	return file.Flush()
}
