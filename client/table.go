package client

import (
	"context"
	"iter"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
)

// A Table is a named set of keys. It is safe for concurrent use.
//
// Reads are linearizable. A write that returns nil is on the disks of a
// majority of its range's replicas. Each method takes the options of the [Op]
// with the same name, and those of a whole request: [InCell] and [Batch]; for a write,
// [RequestID] and [WaitRemote]; for a read, [Remote], [MaxLag] and [MinWatermark].
type Table struct {
	name   string
	router *router
	pin    *pin                       // Nil unless it is Pinned.
	state  atomic.Pointer[tableState] // A cache, which saves most calls the search of the router's tables.
}

// Name returns the table's name.
func (t *Table) Name() string { return t.name }

// Get reads a key. A missing key is no error: the Result is not Found.
func (t *Table) Get(ctx context.Context, key string, opts ...Option) (result Result, err error) {
	c, err := t.prepareOne(ctx, kv.Get, key, nil, 0, opts)
	if err == nil {
		err = t.wait(ctx, c, &result)
	}
	return result, err
}

// Put sets a key, and returns its new version.
func (t *Table) Put(ctx context.Context, key string, value []byte, opts ...Option) (result Result, err error) {
	c, err := t.prepareOne(ctx, kv.Put, key, value, 0, opts)
	if err == nil {
		err = t.wait(ctx, c, &result)
	}
	return result, err
}

// Delete removes a key. The Result is Found if the key was there.
func (t *Table) Delete(ctx context.Context, key string, opts ...Option) (result Result, err error) {
	c, err := t.prepareOne(ctx, kv.Delete, key, nil, 0, opts)
	if err == nil {
		err = t.wait(ctx, c, &result)
	}
	return result, err
}

// Add adds to the number in a key. The Result's [Item.Int] is the sum, or with
// ErrConditionFailed the number that was there.
func (t *Table) Add(ctx context.Context, key string, by int64, opts ...Option) (result Result, err error) {
	c, err := t.prepareOne(ctx, kv.Add, key, nil, by, opts)
	if err == nil {
		err = t.wait(ctx, c, &result)
	}
	return result, err
}

// Scan reads one page of the keys that start with prefix, in order. If the
// Result has More, pass its last key to [After] for the next page. The prefix
// must hold a whole {tag}, unless the scan is [AcrossTags].
func (t *Table) Scan(ctx context.Context, prefix string, opts ...Option) (Result, error) {
	const maxSetbacks = 200                   // A new leader, or a write among the keys that were skipped, makes a scan start over.
	const setbackPause = 5 * time.Millisecond // The range may be keeping its places for other scans, for up to half a second.
	pageOpts, furthest := opts, ""
	for setbacks := 0; setbacks < maxSetbacks; {
		c, err := t.prepareOne(ctx, kv.Scan, prefix, nil, 0, pageOpts)
		var page Result
		if err == nil {
			err = t.wait(ctx, c, &page)
		}
		if err != nil || !page.More || len(page.Items) != 1 || page.Items[0].Found {
			return page, err
		}
		// The node found only expired or deleted keys so far.
		reached := page.Items[0]
		if reached.Version != Version(kv.ScanAgain) {
			pageOpts = append(slices.Clip(opts), After(reached.Key))
		}
		if reached.Key <= furthest {
			setbacks++
			time.Sleep(setbackPause)
		}
		furthest = max(furthest, reached.Key)
	}
	return Result{}, reason{code: reasonOverloaded.code, message: "the scan could not get past expired or deleted keys that keep changing"}.as(ErrRefused)
}

// ScanAll yields every key that starts with prefix, in order, and stops after
// an error. Each page is a read of its own, so the whole is not a snapshot.
// Unless there is a [Limit], every page after the first is as large as it can be.
// It fails if the table is dropped meanwhile.
func (t *Table) ScanAll(ctx context.Context, prefix string, opts ...Option) iter.Seq2[Item, error] {
	return func(yield func(Item, error) bool) {
		t := t.Pinned()
		var after, limit Option
		for ; ; limit = Limit(MaxScanLimit) { // Only the first page is small, for a caller who wants just a few keys.
			page, err := t.Scan(ctx, prefix, slices.Concat([]Option{limit}, opts, []Option{after})...)
			if err != nil {
				yield(Item{}, err)
				return
			}
			for _, item := range page.Items {
				if !yield(item, nil) {
					return
				}
				after = After(item.Key)
			}
			if !page.More {
				return
			}
			if page.Cursor != "" {
				after = AcrossTags(page.Cursor)
			}
		}
	}
}

// Txn runs ops in order, on keys of one tag. If every condition holds they all
// take effect at once, and otherwise none does. It takes only the options of a
// whole request.
func (t *Table) Txn(ctx context.Context, ops []Op, opts ...Option) (result Result, err error) {
	c, err := t.prepareTxn(ctx, ops, opts)
	if err == nil {
		err = t.wait(ctx, c, &result)
	}
	return result, err
}

// Start is Txn without the wait. It never blocks, and requests that share a
// context cost no goroutine, channel or timer of their own. It keeps no
// reference to ops or their values. Requests may take effect in any order.
//
// Start calls done exactly once, perhaps before it returns. Calls of done may
// be concurrent. They hold up other answers, so done must not block; it may
// call Start. The Result's values share memory with the rest of their batch.
func (t *Table) Start(ctx context.Context, ops []Op, opts []Option, done func(Result, error)) {
	c, err := t.prepareTxn(ctx, ops, opts)
	if err != nil {
		done(Result{}, err)
		return
	}
	c.callback = done
	t.router.deadlines.join(ctx, c, t.router.timeout)
	c.queue.Load().submit(c, c.started)
}
