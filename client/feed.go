package client

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/cellstone/cellstone/internal/model/changefeed"
	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// MaxFeedShares is the most consumers that can divide one feed between them.
const MaxFeedShares = 1024

const (
	// A part that is caught up is asked again after minFeedPause. That doubles while nothing changes, up to maxFeedPause.
	minFeedPause = 10 * time.Millisecond
	maxFeedPause = 50 * time.Millisecond

	feedRetryPause = 250 * time.Millisecond

	// feedProgressEvery is how long Next goes on with no change, before it returns so that its cursor can be stored.
	feedProgressEvery = time.Second

	// maxFeedRequests bounds those on their way. Half are kept for the parts that answer, so a dead cell holds up no other.
	maxFeedRequests = 512

	// feedBatchSize ends a batch. The pages on their way come to a few times as much, apart from those of readAhead.
	feedBatchSize   = 512 << 10
	minFeedPageSize = 16 << 10
	changeOverhead  = 64
)

// A FeedCursor says how far a consumer has come in a change feed. It is text that may be stored, or passed to another client.
// It stays valid through elections, splits, moves and failovers, while the feed keeps the changes that follow it. Any other
// table refuses it.
type FeedCursor string

var errForeignFeedCursor = fmt.Errorf("%w, which is another table's, or a dropped one's", ErrCursorTooOld)

var errScanAndTime = errors.New("a feed starts with a scan or from a time, not both")

// FeedOptions say where a [Feed] starts. By default that is now, for the whole table.
type FeedOptions struct {
	After FeedCursor

	// ScanFirst lists the table's rows, or the inventory's carts, before their changes, with no gap between the two. It is ignored if there is a cursor.
	ScanFirst bool

	// Since starts the feed at a time in the past, by the fleet's clocks. If the feed does not reach back so far, the error is
	// ErrCursorTooOld. It is ignored if there is a cursor.
	Since time.Time

	// Shares divides the table's tags into so many equal parts, and Share picks one, from 0. A cursor serves any share that
	// lies within its own, so share 1 of 2 can go on as shares 2 and 3 of 4.
	Share, Shares int
}

func (o FeedOptions) cursor() (changefeed.Cursor, error) {
	shares := max(1, o.Shares)
	if o.Shares < 0 || o.Shares > MaxFeedShares || o.Share < 0 || o.Share >= shares {
		return nil, fmt.Errorf("a feed has 1 to %d shares, numbered from 0, so there is no share %d of %d", MaxFeedShares, o.Share, o.Shares)
	}
	startOf := func(share int) keyspace.Position {
		return keyspace.Position(share) << 32 / keyspace.Position(shares) << 32
	}
	segment := kv.Segment{First: startOf(o.Share), Last: math.MaxUint64}
	if o.Share < shares-1 {
		segment.Last = startOf(o.Share+1) - 1
	}
	if o.After == "" {
		return o.start(segment)
	}
	mark, text := cutTableMark(string(o.After))
	if mark == (tableMark{}) {
		return nil, changefeed.ErrBadCursor
	}
	cursor, err := changefeed.ParseCursor(text)
	if err != nil || o.Shares == 0 {
		return cursor, err
	}
	cursor, covers := cursor.Within(segment)
	if !covers {
		return nil, fmt.Errorf("the cursor is from another share than %d of %d", o.Share, o.Shares)
	}
	return cursor, nil
}

func (o FeedOptions) start(segment kv.Segment) (changefeed.Cursor, error) {
	switch {
	case o.Since.IsZero():
		return changefeed.Start(segment, o.ScanFirst), nil
	case o.ScanFirst:
		return nil, errScanAndTime
	case time.Until(o.Since) > kv.TimeTolerance:
		return nil, fmt.Errorf("a feed cannot start at %s, which is in the future", o.Since.Format(time.RFC3339))
	}
	return changefeed.StartAt(segment, max(0, kv.TimestampOf(o.Since))), nil
}

// A Feed delivers every committed change of a table, in order for each key. It is not safe for concurrent use, and needs no
// closing: the nodes keep nothing for it. docs/applications/feed.md is the guide.
type Feed struct {
	table   *Table
	parts   []*feedPart
	answers chan *feedPart
	asking  int
	carts   *cartScan // Nil unless an inventory's first scan has yet to end.

	saidCaughtUp bool
	idleCursor   FeedCursor // As of the last call of hasProgressed that looked.
	err          error      // It ends the feed.
}

// A feedPart waits for at most one request, whose callback sets the feedAnswer.
type feedPart struct {
	changefeed.Part
	asking   bool
	due      time.Time
	pause    time.Duration
	behind   bool  // Its last page was not the end.
	caughtUp bool  // It has reached the end at some time.
	stalled  error // Of its last request.

	withheld withheldRecords

	ahead   readAhead
	excerpt *excerptRequest // The request, unless it is the part's own.
	feedAnswer
}

type feedAnswer struct {
	result Result
	err    error
	took   time.Duration
}

// Changes opens the table's change feed, which `cellstone table create --feed` or `table alter --feed` turns on. With no
// cursor, it asks every range where its feed ends, and the Feed has every write that begins after the call has returned.
func (t *Table) Changes(ctx context.Context, options FeedOptions) (*Feed, error) {
	cursor, err := options.cursor()
	if err == nil && t.isOfInventory() && options.ScanFirst {
		err = errors.New("the first scan is of an inventory, and not of one of its tables")
	}
	if err != nil {
		return nil, invalid(err)
	}
	mark, _ := cutTableMark(string(options.After))
	t = t.Pinned()
	if _, ok := t.pinFor(mark); !ok {
		return nil, feedError(errForeignFeedCursor)
	}
	f := &Feed{table: t, answers: make(chan *feedPart, maxFeedRequests)}
	f.setParts(cursor)
	if options.After == "" {
		if err := f.begin(ctx); err != nil {
			return nil, err
		}
	}
	f.idleCursor = f.Cursor()
	return f, nil
}

// Changes opens the feed of the inventory's carts, which `cellstone inventory create --feed` or `inventory alter --feed`
// turns on. Each [Change] has a Cart. See [Table.Changes].
//
// A first scan has every cart, archived ones included. The changes that follow it begin when the scan did, so a cart may seem
// to go back before it comes to its latest state. The version of an order tells which is later.
func (inv *Inventory) Changes(ctx context.Context, options FeedOptions) (*Feed, error) {
	if _, err := inv.begin(ctx, ""); err != nil {
		return nil, err
	}
	changes, listing, scans := strings.Cut(string(options.After), cartScanMark)
	if scans && changes == "" {
		return nil, invalid(changefeed.ErrBadCursor)
	}
	if options.After == "" && options.ScanFirst && !options.Since.IsZero() {
		return nil, invalid(errScanAndTime)
	}
	scans = scans || options.After == "" && options.ScanFirst
	options.After, options.ScanFirst = FeedCursor(changes), false
	f, err := inv.client.Table(inventory.Carts.Name(inv.name)).Changes(ctx, options)
	if err == nil && scans {
		f.carts = &cartScan{inv, listing}
	}
	return f, err
}

func (f *Feed) setParts(cursor changefeed.Cursor) {
	f.parts = nil
	for _, part := range cursor {
		f.parts = append(f.parts, &feedPart{Part: part})
	}
}

// begin finds the place of every part.
func (f *Feed) begin(ctx context.Context) error {
	for f.ask(false); f.asking > 0; f.ask(false) {
		p := f.await(ctx, time.Time{})
		if p == nil {
			return refusedByContext(ctx.Err())
		}
		page, err := p.page()
		if err != nil {
			return err
		}
		var parts changefeed.Cursor
		for _, part := range page.Parts {
			if part.Begun() {
				parts = append(parts, part)
			} else {
				parts = append(parts, part.Halves()...)
			}
		}
		f.replace(p, parts)
	}
	f.setParts(f.cursor().Joined())
	return nil
}

// Cursor returns the place after the last batch. Store it once that batch has been dealt with, and no change is ever missed.
func (f *Feed) Cursor() FeedCursor {
	text := markOf(f.table.name, f.table.pin.load()).String() + f.cursor().String()
	if f.carts != nil {
		text += cartScanMark + f.carts.cursor
	}
	return FeedCursor(text)
}

func (f *Feed) cursor() (c changefeed.Cursor) {
	for _, p := range f.parts {
		c = append(c, p.Part)
	}
	return c
}

// Next waits for more changes. It also returns, perhaps with none, when the feed has first caught up, when a request of its
// own has failed, and about once a second while its cursor moves past the changes of other tables or shares.
// If the context ends, the error matches the context's, and Next may be called again.
func (f *Feed) Next(ctx context.Context) (batch ChangeBatch, _ error) {
	lookAt := time.Now().Add(feedProgressEvery)
	for f.carts != nil {
		if batch, err := f.scanCarts(ctx); err != nil || batch.Stalled != nil || len(batch.Changes) > 0 || f.hasProgressed(&lookAt) {
			return batch, err
		}
	}
	for news, size := false, 0; f.err == nil && size < feedBatchSize && !(news && len(f.answers) == 0); {
		var due time.Time
		if len(f.answers) == 0 {
			due = f.ask(true)
		}
		p := f.await(ctx, due)
		if p == nil && ctx.Err() != nil {
			return batch, refusedByContext(ctx.Err())
		} else if p == nil {
			continue
		}
		page, err := p.page()
		if f.take(p, &page, err, &batch); len(p.ahead.excerpts) > 0 && f.err == nil {
			f.send(p, changefeed.MaxPageSize) // Its next page may have come already.
		}
		for i := range page.Changes {
			size += len(page.Changes[i].Key) + len(page.Changes[i].Value) + changeOverhead
		}
		news = news || err != nil || p.stalled != nil || len(batch.Changes)+len(batch.Dropped) > 0 || !f.saidCaughtUp && f.caughtUp()
		news = news || f.hasProgressed(&lookAt)
	}
	if f.err != nil && len(batch.Changes)+len(batch.Dropped) == 0 {
		return batch, f.err
	}
	for _, p := range f.parts {
		if p.stalled != nil {
			batch.Stalled = p.stalled
		}
	}
	f.saidCaughtUp = f.saidCaughtUp || f.caughtUp()
	batch.CaughtUp = f.saidCaughtUp
	f.ask(true) // The next pages arrive while the caller deals with these.
	return batch, nil
}

// hasProgressed reports whether the cursor has moved since it last looked. It looks only from a time on, which it then puts off.
func (f *Feed) hasProgressed(lookAt *time.Time) bool {
	if time.Now().Before(*lookAt) {
		return false
	}
	before := f.idleCursor
	f.idleCursor, *lookAt = f.Cursor(), time.Now().Add(feedProgressEvery)
	return f.idleCursor != before
}

func (f *Feed) caughtUp() bool {
	return !slices.ContainsFunc(f.parts, func(p *feedPart) bool { return !p.caughtUp })
}

// ask sends the requests that are due, of the parts that have begun or else of those that have not. It returns when the
// next is due, or zero.
func (f *Feed) ask(begun bool) (next time.Time) {
	now := time.Now()
	pageSize := max(minFeedPageSize, 4*feedBatchSize/len(f.parts))
	if len(f.parts) > maxFeedRequests/2 {
		slices.SortFunc(f.parts, func(a, b *feedPart) int { return a.due.Compare(b.due) })
	}
	for _, p := range f.parts {
		switch {
		case p.asking || p.Begun() && !begun || f.err != nil:
		case f.asking >= maxFeedRequests || p.stalled != nil && f.asking >= maxFeedRequests/2:
		case !p.due.After(now):
			f.send(p, pageSize)
		case next.IsZero() || p.due.Before(next):
			next = p.due
		}
	}
	return next
}

func (f *Feed) send(p *feedPart, pageSize int) {
	var class Option
	if p.behind {
		class = Batch()
	}
	p.asking = true
	f.asking++
	if f.awaitExcerpt(p) {
		return
	}
	sent := time.Now()
	f.table.Start(context.Background(), []Op{{op: p.Request(pageSize)}}, []Option{class}, func(result Result, err error) {
		p.feedAnswer = feedAnswer{result, err, time.Since(sent)}
		f.answers <- p
	})
}

// await returns a part whose request has ended. It returns nil at a time, unless that is zero, and when the context ends.
func (f *Feed) await(ctx context.Context, until time.Time) (p *feedPart) {
	if len(f.answers) > 0 {
		return <-f.answers
	}
	var due <-chan time.Time
	if !until.IsZero() {
		due = time.After(time.Until(until))
	}
	select {
	case p = <-f.answers:
	case <-due:
	case <-ctx.Done():
	}
	return p
}

// page returns what the part's last request has brought.
func (p *feedPart) page() (changefeed.Page, error) {
	if errors.Is(p.err, errReplaced) {
		return changefeed.Page{}, feedError(errForeignFeedCursor)
	} else if p.err != nil {
		return changefeed.Page{}, p.err
	}
	result := kv.Result{Epoch: p.result.Epoch}
	for _, item := range p.result.Items {
		result.Items = append(result.Items, storedItem(item))
	}
	result.Items = p.result.Cursor.appendTo(result.Items)
	if p.excerpt != nil {
		page, ok := p.AdvanceBy(p.excerpt.Excerpt, &result)
		if !ok {
			page.Parts = []changefeed.Part{p.Part}
		}
		return page, nil
	}
	page, err := p.Advance(&result)
	if err != nil {
		return changefeed.Page{}, feedError(err)
	}
	return page, nil
}

// take adds a page to a batch, and moves its part on.
func (f *Feed) take(p *feedPart, page *changefeed.Page, err error, batch *ChangeBatch) {
	if failure, ok := errors.AsType[*Error](err); ok && failure.Outcome != ErrInvalid && !endsForGood(failure) {
		p.stalled, p.due = err, time.Now().Add(max(feedRetryPause, failure.RetryAfter))
		p.ahead = readAhead{}
		f.replace(p, changefeed.Cursor{p.Part})
		return
	}
	var next ChangeBatch
	if err == nil {
		err = next.add(page, f.table.isOfInventory())
	}
	if f.err = err; err != nil {
		return
	}
	batch.Append(next)
	switch {
	case !page.CaughtUp:
		p.pause = 0
	case len(page.Changes) > 0:
		p.pause = minFeedPause
	default:
		p.pause = min(max(minFeedPause, 2*p.pause), maxFeedPause)
	}
	p.stalled, p.due, p.behind = nil, time.Now().Add(p.pause), !page.CaughtUp && len(page.Changes) > 0
	caughtUp := p.ahead.note(page, &p.feedAnswer) || page.CaughtUp && page.Withheld == 0
	f.replace(p, page.Parts)
	if p.caughtUp = p.caughtUp || caughtUp; !p.caughtUp && page.CaughtUp {
		p.awaitWithheld(page.Withheld)
	}
}

// withheldRecords are those of a durable shard that a part first found to be waiting for a second cell. Some may have been
// acknowledged, so the part has not caught up until it has passed them. It need not wait for later ones, of which there are always some.
type withheldRecords struct {
	log   keyspace.Position
	end   uint64
	since time.Time // Zero if it has found none.
}

// withheldPatience is far longer than a second cell needs.
const withheldPatience = 3 * time.Second

var reasonWithheld = reason{code: kv.NoStandby.String(), message: "some changes cannot be shown until a second cell has them"}

// awaitWithheld is for a part that has had all that its log may show.
func (p *feedPart) awaitWithheld(count uint64) {
	w := &p.withheld
	if w.since.IsZero() || w.log != p.Position() {
		*w = withheldRecords{p.Position(), p.NextRecord() + count, time.Now()}
	}
	if p.caughtUp = p.NextRecord() >= w.end; !p.caughtUp && time.Since(w.since) > withheldPatience {
		p.stalled, p.due = reasonWithheld.as(ErrRefused), time.Now().Add(feedRetryPause)
	}
}

func endsForGood(failure *Error) bool {
	code := storeCodeOf(failure)
	return code == kv.Forbidden || code == kv.Superseded
}

// replace ends a part's request. The part becomes the last of its successors.
func (f *Feed) replace(p *feedPart, successors changefeed.Cursor) {
	f.asking--
	last := len(successors) - 1
	p.Part, p.asking, p.excerpt, p.result = successors[last], false, nil, Result{}
	for _, part := range successors[:last] {
		f.parts = append(f.parts, &feedPart{Part: part, caughtUp: p.caughtUp})
	}
}

func (t *Table) isOfInventory() bool {
	_, _, ofInventory := inventory.SplitTableName(t.name)
	return ofInventory
}
