package eval

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/changefeed"
	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// This file has both ends of a backfill: a home's range reads pages, and a follower's range writes them. Package
// backfill carries the pages, and explains why the result is a true copy.

// A Cursor is a place in a backfill. The zero Cursor is the start.
type Cursor struct {
	// Everything before From has been copied. If Place is not empty, so has everything from From to Last that
	// Reader.Dump gives before that place.
	From, Last keyspace.Position
	Place      string

	Reached keyspace.Position // The position of the last row, which only measures progress.
	Done    bool              // The other fields are then zero.
}

// maxPlaceSize bounds a place of Reader.Dump.
const maxPlaceSize = kv.MaxStoredKeySize + 64

// Within returns what a cursor says of some bounds. Both halves of a split inherit their range's cursor.
func (c Cursor) Within(bounds keyspace.Bounds) Cursor {
	switch {
	case c.Done || c.From > bounds.Last:
		return Cursor{Done: true}
	case c.Place == "" || c.Last < bounds.First:
		from := max(c.From, bounds.First)
		return Cursor{From: from, Reached: from}
	}
	c.From, c.Last = max(c.From, bounds.First), min(c.Last, bounds.Last)
	c.Reached = min(max(c.Reached, c.From), c.Last)
	return c
}

func (c Cursor) mayHaveReached(p keyspace.Position) bool {
	return c.Done || p < c.From || c.Place != "" && p <= c.Last
}

func (c Cursor) hasPassed(r Reader, p keyspace.Position, key []byte) bool {
	return c.mayHaveReached(p) && (c.Done || p < c.From || r.Precedes(p, key, []byte(c.Place)))
}

func appendCursor(b []byte, c Cursor) []byte {
	if b = codec.AppendUint(b, codec.Flag(c.Done, 1)); c.Done {
		return b
	}
	b = codec.AppendWord(codec.AppendWord(codec.AppendWord(b, c.From), c.Last), c.Reached)
	return codec.AppendBytes(b, []byte(c.Place))
}

func readCursor(r *codec.Reader) (c Cursor) {
	if c.Done = r.UintUpTo(1) == 1; !c.Done {
		c.From, c.Last, c.Reached = keyspace.Position(r.Word()), keyspace.Position(r.Word()), keyspace.Position(r.Word())
		c.Place = string(r.Bytes())
	}
	return c
}

// A PageRequest makes a Pull ask for rows and retry records in place of entries. The page has about Pull.Limit bytes,
// from the part of Pull.Bounds that the range holds.
type PageRequest struct {
	// Reader names a series of requests. The first begins at Start, and each of the others where the last one ended, so
	// that several can be on their way at once.
	Reader uint64
	Start  Cursor

	// Rows with a later version than Streamed are left out, because the follower's stream carries them. Zero is none.
	Streamed kv.Version `json:",omitempty"`
}

func (r *PageRequest) leavesOut(c *Change) bool { return r.Streamed != 0 && c.Row.Version > r.Streamed }

// A PageExtent says what a page covers.
type PageExtent struct{ From, Next Cursor }

// A pageReader is a home's memory of one PageRequest.Reader.
type pageReader struct {
	next   Cursor
	usedAt time.Duration
}

const pageReaderLife = 2 * time.Minute

// pullPage answers a pull that has a PageRequest. With no Limit, it tells only how far the follower has copied.
func (e *Evaluator) pullPage(f *Follower, p Pull, answer *Pulled) (deflated []byte, err error) {
	answer.Ready = !f.Lost && !f.Ahead && !e.awaits(*f) && e.mayBeCopied()
	answer.Copied = f.Copied

	maps.DeleteFunc(e.pageReaders, func(_ uint64, r pageReader) bool { return e.now.Mono-r.usedAt > pageReaderLife })
	from := p.Page.Start
	if reader, known := e.pageReaders[p.Page.Reader]; known {
		from = reader.next
	}
	// The store must hold all that came before the follower's first entry.
	storeIsCurrent := e.view.stored > f.Copied || e.view.lastWrite <= e.view.stored && e.size == 0
	if !answer.Ready || p.Limit <= 0 || !storeIsCurrent || from.Done || !e.bounds.Contains(e.bounds.Table, from.From) {
		return nil, nil
	}

	piece := keyspace.Bounds{Table: e.bounds.Table, First: from.From, Last: max(from.From, min(e.bounds.Last, p.Bounds.Last))}
	if from.Place != "" {
		piece.Last = max(piece.First, min(piece.Last, from.Last))
	}
	page := Effects{Meta: e.batch.Meta.forFollower(e.bounds.Table)}
	place, err := e.view.reader.Dump(piece, []byte(from.Place), min(p.Limit, maxPull), &page)
	if err != nil {
		return nil, err
	}
	if last := len(page.Changes) - 1; last >= 0 && len(place) > 0 && p.Page.leavesOut(&page.Changes[last]) {
		place = e.skipRestOfLog(place, &page.Changes[last])
	}
	next := Cursor{From: piece.First, Last: piece.Last, Place: string(place), Reached: from.Reached}
	rows := page.Changes
	page.Changes = page.Changes[:0]
	for _, c := range rows {
		if next.Reached = c.Position; !p.Page.leavesOut(&c) {
			page.Changes = append(page.Changes, c)
		}
	}
	if len(place) == 0 {
		next = Cursor{From: piece.Last + 1, Done: piece.Last >= p.Bounds.Last}.Within(p.Bounds)
	}
	e.pageReaders[p.Page.Reader] = pageReader{next: next, usedAt: e.now.Mono}
	answer.Page = &PageExtent{From: from, Next: next}
	retries, err := e.withoutStaleRetries(page.Retries)
	if err != nil {
		return nil, err
	}
	page.Retries = retries
	e.conversionFor(p.Now).apply(&page)
	return Deflate(codec.AppendBytes(nil, AppendEffects(make([]byte, 0, contentsSize(&page)+maxHeaderSize), &page))), nil
}

// skipRestOfLog moves a place beyond a log of the change feed, if a row that has been left out is one of its records. The
// later records are newer, so they would be left out too. A busy range can add them faster than a backfill reads them.
func (e *Evaluator) skipRestOfLog(place []byte, leftOut *Change) []byte {
	if key, isRecord := changefeed.KeyAfterLog(leftOut.Position, leftOut.Key); isRecord {
		if beyond := e.view.reader.PlaceOf(e.bounds.Table, leftOut.Position, key); bytes.Compare(beyond, place) > 0 {
			return beyond
		}
	}
	return place
}

// A Backfill is a request to a following range that is being backfilled. Without a Session, it only asks for the answer.
type Backfill struct {
	Epoch  fleet.Epoch
	Stream fleet.StreamID

	// Session is random. Without an Extent, the request begins that session, and ends any other.
	Session uint64 `json:",omitempty"`

	// Extent describes the page that comes with the request, in the form in which Inflate gives it.
	Extent *PageExtent `json:",omitempty"`

	// Mark is from an answer that had come before the page was read. The range leaves out the rows whose keys its
	// stream has changed since then, for the page's may be older.
	Mark uint64 `json:",omitempty"`
}

// Backfilled answers a Backfill.
type Backfilled struct {
	Bounds  keyspace.Bounds
	Follows bool   // The range has the role that the request names.
	Cursor  Cursor // Within Bounds.
	Mark    uint64 `json:",omitempty"`

	InSession bool `json:",omitempty"` // The session goes on. A page that was not Taken can then be sent again.
	Taken     bool `json:",omitempty"`
	Crowded   bool `json:",omitempty"`
}

// streamedKeys are the keys that a stream has lately changed, during one session of a backfill. Only the leader has them,
// so the session ends with its term.
type streamedKeys struct {
	session uint64                 // Zero for none.
	bounds  keyspace.Bounds        // The range's, as the session began.
	changed map[streamedKey]uint64 // The mark of each key's last change, if that is above floor.
	size    int
	mark    uint64
	floor   uint64
}

// A streamedKey names a row, or else the records of an undated ID. Such an ID can be used again, so a page may have a record
// of its earlier use.
type streamedKey struct {
	retryKey
	key string
}

func keyOfChange(c *Change) streamedKey {
	return streamedKey{retryKey{position: c.Position}, string(c.Key)}
}

func keyOfRetry(r *Retry) streamedKey { return streamedKey{retryKey: retryKey{r.Position, r.ID}} }

// maxStreamedKeys bounds the bytes of streamedKeys. They hold about a second of writes, unless the stream is far behind.
// The session then ends, and another begins at the stored cursor.
const (
	maxStreamedKeys     = 32 << 20
	streamedKeyOverhead = 64
)

// note is told of each shipment that the range takes.
func (k *streamedKeys) note(shipment *Effects) {
	if k.session == 0 {
		return
	}
	for i := range shipment.Changes {
		k.add(keyOfChange(&shipment.Changes[i]))
	}
	for i := range shipment.Retries {
		if retry := &shipment.Retries[i]; !retry.ID.Dated() {
			k.add(keyOfRetry(retry))
		}
	}
	if k.size > maxStreamedKeys {
		*k = streamedKeys{}
	}
}

func (k *streamedKeys) add(key streamedKey) {
	k.mark++
	before := len(k.changed)
	if k.changed[key] = k.mark; len(k.changed) > before {
		k.size += len(key.key) + streamedKeyOverhead
	}
}

// removeFrom removes from a page whatever may be older than what the stream has brought.
func (k *streamedKeys) removeFrom(page *Effects) {
	page.Changes = slices.DeleteFunc(page.Changes, func(c Change) bool { return k.changed[keyOfChange(&c)] != 0 })
	page.Retries = slices.DeleteFunc(page.Retries, func(r Retry) bool { return k.changed[keyOfRetry(&r)] != 0 })
}

func (k *streamedKeys) forgetUpTo(mark uint64) {
	if mark <= k.floor {
		return
	}
	k.floor = mark
	for key, changed := range k.changed {
		if changed <= mark {
			delete(k.changed, key)
			k.size -= len(key.key) + streamedKeyOverhead
		}
	}
}

func (e *copyWriter) backfill(b Backfill, encoded []byte, full bool) (answer Backfilled, err error) {
	span, keys := &e.batch.Meta.Span, &e.streamedKeys
	answer = Backfilled{Bounds: e.bounds, Follows: span.Role.Follows(b.Epoch, b.Stream) && !span.Incomplete, Crowded: e.crowded}
	answer.Cursor = span.Backfill.Within(e.bounds)
	switch {
	case !answer.Follows || answer.Cursor.Done || b.Session == 0:
		return answer, nil
	case b.Extent == nil:
		*keys = streamedKeys{session: b.Session, bounds: e.bounds, changed: map[streamedKey]uint64{}}
		answer.InSession = true
		return answer, nil
	case b.Session != keys.session || keys.bounds != e.bounds || b.Mark < keys.floor || b.Extent.From.Within(e.bounds) != answer.Cursor:
		return answer, nil
	}
	answer.InSession, answer.Mark = true, keys.mark

	var page Effects
	if err := page.Parse(codec.NewReader(encoded).Bytes()); err != nil || len(b.Extent.Next.Place) > maxPlaceSize {
		return answer, codec.ErrMalformed
	}
	if size := contentsSize(&page); full && size > 0 || e.thrift == Refusing || !e.hasRoomFor(size) {
		return answer, nil
	}
	keys.forgetUpTo(b.Mark)
	keys.removeFrom(&page)
	e.take(&page)
	span.Backfill, e.stamp = b.Extent.Next.Within(e.bounds), true
	if answer.Taken, answer.Cursor = true, span.Backfill; span.Backfill.Done {
		*keys = streamedKeys{}
	}
	return answer, nil
}
