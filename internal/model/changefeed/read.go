package changefeed

import (
	"cmp"
	"errors"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/model/sharedtable"
)

const (
	// MaxPageSize and maxPageRecords end a page, because the node's other requests wait behind it.
	MaxPageSize    = 256 << 10
	maxPageRecords = 256

	// pageUnit is the unit of a request's kv.Op.Limit.
	pageUnit = 1 << 10
)

// Refusal answers a consumer of a table that has no feed.
func Refusal() kv.Result { return resultOf(&answer{verdict: noFeed}) }

func resultOf(a *answer) kv.Result {
	return kv.Result{Items: []kv.Item{{Found: true, Value: a.encode()}}}
}

// A reader answers one request.
type reader struct {
	place
	answer      answer
	current     *log // The one that covers place.log.
	settings    *Settings
	rangeEpoch  uint64
	sharedTable string // Its stored name.
	room        int
	records     uint64 // The most that the page may have.
	withheld    Withheld
	cartsOnly   bool
}

// Withheld reports whether a change may not be shown yet. The feed then seems to end before its record. Nil withholds nothing.
type Withheld func(key []byte, version kv.Version) (bool, error)

// Read answers a consumer's command, which is a scan with kv.Op.Feed. The feed must be on. An error comes from the Rows.
func (ls *Logs) Read(cmd *kv.Command, withheld Withheld) (kv.Result, error) {
	encoded := codec.NewReader(cmd.Ops[0].After)
	r := reader{
		place: readPlace(encoded), answer: answer{lossEpoch: ls.span.LossEpoch},
		settings: &ls.settings, rangeEpoch: ls.epoch, room: pageSizeOf(&cmd.Ops[0]), withheld: withheld,
		sharedTable: sharedtable.StoredName(cmd.SharedTable, cmd.SharedIncarnation),
	}
	hasCount := encoded.More()
	var all bool
	if r.records, all = recordsAskedFor(encoded); all {
		r.withheld = nil
	}
	r.cartsOnly = ls.settings.CartsOnly && !all
	if encoded.Finish() != nil || r.log != cmd.Position() || r.isFirstRequest() && r.log != r.segment.First {
		return kv.Failure(kv.BadRequest, "the place in the change feed is malformed"), nil
	}
	if !r.isFirstRequest() && r.generation != ls.settings.Generation {
		return resultOf(&answer{verdict: otherGeneration}), nil
	}
	r.current = ls.covering(r.log)
	run := r.run
	if hasCount && !all {
		run = r.readExcerpt
	}
	err := run()
	if errors.Is(err, errMissingRow) {
		return resultOf(&answer{verdict: historyLost}), nil
	}
	return resultOf(&r.answer), err
}

func (r *reader) run() (err error) {
	switch r.step {
	case beginning:
		r.begin()
		return nil
	case reading:
		err = r.verify()
	case entering:
		err = r.enter()
	case searching:
		err = r.search()
	case seeking: // As in beginning, the answer has no changes yet.
		err = r.seek()
		r.answer.places = append(r.answer.places, r.place)
		return err
	}
	switch {
	case err != nil || r.answer.verdict != goesOn:
		return err
	case r.step == reading:
		return r.readPage()
	}
	r.answer.places = append(r.answer.places, r.place)
	return nil
}

func (r *reader) begin() {
	l := r.current
	if l.last < r.segment.Last {
		r.answer.places = append(r.answer.places, place{segment: kv.Segment{First: l.last + 1, Last: r.segment.Last}, log: l.last + 1})
		r.segment.Last = l.last
	}
	r.generation, r.coveredIn = l.generation, l.newest.Epoch
	r.moveTo(l.next, l.newest)
	r.answer.places, r.answer.caughtUp = append(r.answer.places, r.place), true
}

func (r *reader) moveTo(next uint64, after Stamp) {
	r.step, r.log, r.next, r.after = reading, r.current.position, next, after
	r.afterIn = r.log
}

// stampBefore returns the stamp that comes before a record, or before the end of the log.
func (l *log) stampBefore(number uint64) (Stamp, error) {
	if number == l.next {
		return l.newest, nil
	}
	r, err := l.record(number)
	return r.previous, err
}

// verify checks that the log still has the history that the consumer has read.
func (r *reader) verify() error {
	l := r.current
	sameLog := l.position == r.log && !l.born.After(r.after)
	if sameLog && r.next < l.first {
		r.answer.verdict = trimmed
		return nil
	}
	if sameLog && r.next <= l.next {
		if before, err := l.stampBefore(r.next); err != nil || before == r.after {
			return err
		}
	}
	return r.search()
}

func (r *reader) enter() error {
	l := r.current
	if l.position != r.log || l.born.Epoch > r.epoch {
		r.searchLeftOf(r.log)
		return nil
	}
	r.epoch = 0 // It may have been another span's.
	if r.mayHaveDiverged() {
		r.answer.verdict = historyLost
		return nil
	}
	if l.bornLast >= r.segment.Last {
		r.coveredIn, r.successor = l.born.Epoch, 0
	}
	switch before, err := l.stampBefore(l.first); {
	case err != nil:
		return err
	case before == l.born:
		r.moveTo(l.first, l.born)
	case l.bornLast < r.segment.First: // It never covered the segment, and is only on the way.
		r.moveTo(l.next, l.newest)
	default:
		r.answer.verdict = trimmed
	}
	return nil
}

// mayHaveDiverged reports whether the log being entered may stand in for one that a failover dropped, where the segment's
// history passes from one span to another. What the logs have kept of that history may then differ from what the rows have.
func (r *reader) mayHaveDiverged() bool {
	l := r.current
	leavesSpan := l.position >= r.successor && r.segment.Last > l.bornIn.Last
	return l.bornIn.LossEpoch > r.coveredIn && (l.position == l.bornIn.First || leavesSpan)
}

func (r *reader) search() error {
	l := r.current
	if l.born.After(r.after) {
		r.searchLeftOf(l.position)
		return nil
	}
	var kept Stamp
	beyond, err := firstWhere(l.first, l.next+1, func(number uint64) (bool, error) {
		before, err := l.stampBefore(number)
		if !before.After(r.after) {
			kept = before
		}
		return before.After(r.after), err
	})
	switch found := beyond > l.first; {
	case err != nil:
	case found && kept == r.after && l.position == r.afterIn:
		r.moveTo(beyond-1, kept)
	case l.bornLast < r.segment.First:
		r.searchLeftOf(l.position)
	case found && !r.hasHad(beyond-1):
		r.answer.verdict = historyLost
	case found:
		err = r.goBack(beyond - 1)
		r.answer.dropped = new(r.after)
	default:
		r.answer.verdict = trimmed
	}
	return err
}

// hasHad reports whether the consumer, whose last stamp the log lacks, has had the log's records before some number. That is so if a
// failover cut the log short. But disks that are put back can also bring back records which the consumer's history never had, and
// a range cannot tell which of the two has happened to it.
func (r *reader) hasHad(number uint64) bool {
	failedOver := max(r.epoch, r.rangeEpoch) > r.after.Epoch
	return failedOver && (r.step != reading || r.current.position != r.afterIn || r.next > number)
}

// goBack moves to a record, or to the first before it that no longer covers the segment. Later stamps say
// nothing of what the segment has kept, since the log may have been in another span by then.
func (r *reader) goBack(latest uint64) error {
	l := r.current
	uncovered, err := firstWhere(l.first, latest+1, func(number uint64) (bool, error) {
		if number == l.next {
			return l.last < r.segment.First, nil
		}
		record, err := l.record(number)
		return record.last < r.segment.First, err
	})
	if err != nil {
		return err
	}
	next := min(uncovered, latest)
	kept, err := l.stampBefore(next)
	if uncovered == l.first && kept != l.born && l.position != r.afterIn {
		r.answer.verdict = trimmed
		return err
	}
	r.moveTo(next, kept)
	r.coveredIn, r.successor = min(r.coveredIn, kept.Epoch), 0
	return err
}

func (r *reader) searchLeftOf(p keyspace.Position) {
	if p == 0 {
		r.answer.verdict = historyLost
		return
	}
	r.step, r.log, r.next, r.epoch = searching, p-1, 0, max(r.epoch, r.rangeEpoch)
}

func (r *reader) readPage() error {
	l, withheld, first, room := r.current, false, r.next, r.room
	for end := min(l.next, r.next+r.records); r.next < end && r.room > 0; r.next++ {
		record, err := l.record(r.next)
		if err != nil || !r.narrowTo(record.last) {
			return err
		}
		block, err := r.wanted(&record)
		if err != nil {
			return err
		}
		if withheld, err = r.isWithheld(block); err != nil {
			return err
		} else if withheld {
			break
		}
		if len(block) > 0 {
			r.answer.blocks = codec.AppendBytes(codec.AppendUint(r.answer.blocks, record.stamp.Epoch), block)
		}
		r.after, r.coveredIn, r.room = record.stamp, record.stamp.Epoch, r.room-len(record.block)
	}
	if r.next < l.next || r.narrowTo(l.last) {
		r.epoch = 0
		r.answer.places, r.answer.caughtUp = append(r.answer.places, r.place), r.next == l.next || withheld
	}
	if withheld {
		r.answer.withhold(l.next - r.next)
	} else if r.next > first {
		r.answer.left, r.answer.recordSize = l.next-r.next, uint64(room-r.room)/(r.next-first)
	}
	return nil
}

func (r *reader) isWithheld(block []byte) (withheld bool, failure error) {
	if r.withheld == nil {
		return false, nil
	}
	err := visitBlock(block, func(c *Change) {
		if !withheld && failure == nil {
			withheld, failure = r.withheld(c.Key, c.Version)
		}
	})
	return withheld, errors.Join(failure, err)
}

// narrowTo sends the positions beyond last on to the next log, and reports whether any others are left.
func (r *reader) narrowTo(last keyspace.Position) bool {
	if last >= r.segment.Last {
		return true
	}
	rest := r.place
	rest.segment.First = max(rest.segment.First, last+1)
	rest.step, rest.log, rest.next, rest.epoch = entering, r.current.last+1, 0, max(r.epoch, r.rangeEpoch)
	rest.successor = max(r.successor, last+1)
	if s := r.current.severed; s.First <= rest.segment.Last && rest.segment.First <= s.Last {
		r.answer.verdict = historyLost
	}
	if last >= r.segment.First {
		r.coveredIn, r.successor = r.after.Epoch, 0
	}
	r.answer.places, r.segment.Last = append(r.answer.places, rest), last
	return r.segment.First <= last
}

// wanted returns the changes of a record that are the consumer's.
func (r *reader) wanted(record *record) ([]byte, error) {
	whole := r.segment == kv.Segment{First: r.log, Last: record.last}
	if whole && r.sharedTable == "" && !r.cartsOnly {
		return record.block, nil
	}
	var kept block
	err := visitBlock(record.block, func(c *Change) {
		if p := keyspace.PositionOf(c.Key); p < r.segment.First || p > r.segment.Last {
			return
		}
		if r.cartsOnly && (c.Kind != Written || !inventory.DescribesCart(c.Key)) {
			return
		}
		if r.sharedTable != "" {
			key, ours := sharedtable.KeyIn(r.sharedTable, c.Key)
			if !ours {
				return
			}
			c.Key = key
		}
		kept.add(c)
	})
	return kept.encoded, err
}

// Rehearse visits the keys of the records that a consumer's scan is likely to read, so that they can be read ahead. Visit
// returns the size of the record, or false to stop.
func Rehearse(op *kv.Op, visit func(key []byte) (size int, found bool)) {
	encoded := codec.NewReader(op.After)
	p := readPlace(encoded)
	records, _ := recordsAskedFor(encoded)
	for i, room, found := uint64(0), pageSizeOf(op), p.step == reading; found && i < records && room > 0; i++ {
		var size int
		size, found = visit(recordKey(p.log, p.next+i))
		room -= size
	}
}

// recordsAskedFor reads what follows the place in a request. All says that it is from Part.RequestAll.
func recordsAskedFor(rest *codec.Reader) (records uint64, all bool) {
	if !rest.More() {
		return maxPageRecords, false
	}
	records = rest.UintUpTo(maxPageRecords)
	return cmp.Or(records, maxPageRecords), records == 0
}

func pageSizeOf(op *kv.Op) int { return min(op.Limit*pageUnit, MaxPageSize) }
