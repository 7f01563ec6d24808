package stream

import (
	"errors"
	"slices"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// A log's tail is what it has beyond the standby. A failover's new home applies the tails after its stream has released it, and
// before it takes its new role. They come as further shipments of that stream, with numbers that are the same at each attempt.
// So a span manager that takes over simply begins again.

// The numbers of the tails' shipments lie above any that a stream gives out.
const (
	firstTailNumber = 1 << 62
	numbersPerTail  = 1 << 60
	lastTailNumber  = firstTailNumber + 2*numbersPerTail // It says that a range has had them all.
)

// ErrNoPrefix reports that a promoted copy and its keepers' logs together may not be a prefix of the old home's writes.
var ErrNoPrefix = errors.New("a log or a range of the promoted copy has lost writes")

// Tails brings one promoted copy from where its stream left it to the end of its keepers' logs.
type Tails struct {
	span    fleet.Span
	retired fleet.RetiredCopy
	cut     fleet.Cut
	ranges  []tailRange
	applied int // The logs that have been dealt with.
}

// A tailRange is some of the copy's ranges, usually one, and the last shipment that each is known to have.
type tailRange struct {
	bounds keyspace.Bounds
	number uint64
}

// NewTails checks a copy's ranges against what they had been shipped, since the tails' numbers would hide a gap.
func NewTails(t *actor.Task, s fleet.Span, r fleet.RetiredCopy, cut fleet.Cut, shipped []eval.Shipped) (*Tails, error) {
	tails := &Tails{span: s, retired: r, cut: cut}
	for _, piece := range t.Pieces(s.Home.Cell, s.Bounds(s.Home)) {
		tails.ranges = append(tails.ranges, tailRange{bounds: piece})
	}
	if err := tails.deliver(t, nil); err != nil {
		return nil, err
	}
	for _, has := range tails.ranges {
		if slices.ContainsFunc(shipped, func(s eval.Shipped) bool { return s.Bounds.Overlaps(has.bounds) && has.number < s.Number }) {
			return nil, ErrNoPrefix
		}
	}
	return tails, nil
}

// Add applies the next log's tail. It fails with ErrNoPrefix for good, and otherwise may be called again for the same log.
func (ts *Tails) Add(t *actor.Task, k fleet.Keeper) error {
	log, err := EndLog(t, k.Copy, ts.span, ts.retired.Fence)
	switch {
	case err != nil:
		return err
	case ts.doubts(log), log.Through > ts.cut.At && log.Start > ts.cut.At:
		return ErrNoPrefix
	case log.Through <= ts.cut.At:
		ts.applied++
		return nil
	}
	next := fleet.Cut{At: log.Through, Streamed: ts.cut.Streamed}
	if next.Streamed == 0 {
		next.Streamed = max(1, ts.cut.At)
	}
	var batches batchReader
	err = log.eachPage(t, k.Copy, func(rows []logRow) error {
		var due []*parsed
		for _, row := range rows {
			shipments, err := batches.take(row)
			if err == nil {
				due, err = ts.appendDue(due, shipments, &next)
			}
			if err != nil {
				return errors.Join(ErrNoPrefix, err)
			}
		}
		return ts.deliver(t, due)
	})
	if err != nil {
		return err
	}
	// The log may have gone back while it was being read.
	if again, err := EndLog(t, k.Copy, ts.span, ts.retired.Fence); err != nil {
		return err
	} else if ts.doubts(again) || again.Through != log.Through {
		return ErrNoPrefix
	}
	ts.cut = next
	ts.applied++
	return nil
}

// doubts reports whether a log may have gone back. With no fence, an operator has accepted that.
func (ts *Tails) doubts(log EndedLog) bool {
	return ts.retired.Fence != 0 && log.MayHaveGoneBack(ts.retired.Fence)
}

// appendDue appends the shipments that lie between the present cut and the next, and notes the next one's boundary entries.
func (ts *Tails) appendDue(due []*parsed, shipments []shipment, next *fleet.Cut) ([]*parsed, error) {
	var effects eval.Effects
	for i := range shipments {
		s := &shipments[i]
		s.bounds = keyspace.Bounds{Table: ts.span.Home.Table, First: max(s.bounds.First, ts.span.First), Last: min(s.bounds.Last, ts.span.Last)}
		if s.at <= ts.cut.At || s.bounds.First > s.bounds.Last {
			continue
		}
		if err := effects.Parse(s.effects); err != nil {
			return nil, err
		}
		s.number += firstTailNumber + uint64(ts.applied)*numbersPerTail
		if p := summarizeEffects(s, &effects); s.at <= next.At {
			s.at = 0 // A range must not seem to have all up to here before it has had the rest of the log.
			due = append(due, p)
		} else if p.firstVersion != 0 && p.firstVersion <= next.At {
			next.BoundaryEntries = append(next.BoundaryEntries, fleet.BoundaryEntry{First: s.bounds.First, Last: s.bounds.Last, From: p.firstVersion, At: s.at})
		}
	}
	return due, nil
}

// Finish returns the copy's new cut, and what each of its ranges must have to begin its epoch open. It raises their clocks
// to the cut, so that no later write can be taken for one that was kept.
func (ts *Tails) Finish(t *actor.Task) (fleet.Cut, eval.Shipped, error) {
	bounds, at := ts.span.Bounds(ts.span.Home), ts.cut.At
	empty := eval.Effects{Meta: eval.Meta{Clock: at, Time: at}}
	last := shipment{number: lastTailNumber, at: at, bounds: bounds, page: true, effects: eval.AppendEffects(nil, &empty)}
	for _, b := range ts.cut.BoundaryEntries { // As in markComplete.
		last.at = min(last.at, b.From-1)
	}
	err := ts.deliver(t, []*parsed{summarizeEffects(&last, &empty)})
	return ts.cut, eval.Shipped{Bounds: bounds, Number: lastTailNumber}, err
}

// deliver returns once every range has its share of some shipments. With none, it only asks each for its number.
func (ts *Tails) deliver(t *actor.Task, shipments []*parsed) error {
	var next []tailRange
	err := tryEach(t, ts.ranges, func(t *actor.Task, rest tailRange) error {
		for {
			done, err := ts.deliverTo(t, rest, shipments)
			if next = append(next, done); err != nil || done.bounds.Last == rest.bounds.Last {
				return err
			}
			rest.bounds.First = done.bounds.Last + 1
		}
	})
	ts.ranges = next
	return err
}

// deliverTo is deliver for the first range within some bounds, which it returns.
func (ts *Tails) deliverTo(t *actor.Task, to tailRange, shipments []*parsed) (tailRange, error) {
	for first := true; first || len(shipments) > 0; first = false {
		var p part
		if p, shipments = encodePart(shipments, to.bounds); len(p.shipments) == 0 && to.number != 0 {
			break
		}
		for ; ; t.Sleep(retryAfter) {
			apply := eval.Apply{Bounds: to.bounds, Epoch: ts.retired.Epoch, Stream: ts.retired.NewHome.Stream, After: to.number, Needed: true}
			var answer eval.Applied
			if _, err := eval.ParseAnswer(t.Exec(ts.span.Home.Cell, eval.Control{Apply: &apply}.Command(to.bounds, p.shipments), actor.Timeout), &answer); err != nil {
				continue
			}
			reached := tailRange{bounds: to.bounds, number: answer.Number}
			reached.bounds.Last = min(to.bounds.Last, answer.Bounds.Last)
			if answer.Role.Epoch > apply.Epoch { // An earlier span manager has opened it.
				reached.number = lastTailNumber
				return reached, nil
			}
			if !answer.Role.Follows(apply.Epoch, apply.Stream) || answer.Incomplete || answer.Number < max(to.number, eval.Joined) {
				return to, ErrNoPrefix
			}
			if answer.Done {
				to = reached
				break
			}
			if to.number != 0 && (answer.Bounds.First < to.bounds.First || answer.Bounds.Last > to.bounds.Last) {
				return to, ErrNoPrefix // It has gone back to before a split.
			}
		}
	}
	return to, nil
}
