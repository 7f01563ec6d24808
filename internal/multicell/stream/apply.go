package stream

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// maxApply is the size at which a range's share of a segment is sent in parts. A part is either no larger than this
// or a single shipment, so it fits in a frame and in one of the standby's entries.
const maxApply = eval.BatchSize

// A layout holds where the ranges of the standby's copies are known to start.
// Ranges never merge, so the stretch between two starts holds whole ranges.
type layout map[keyspace.TableID][]keyspace.Position

func (l layout) add(table keyspace.TableID, start keyspace.Position) {
	if i, known := slices.BinarySearch(l[table], start); !known {
		l[table] = slices.Insert(l[table], i, start)
	}
}

// stretch returns the stretch that holds a position.
func (l layout) stretch(table keyspace.TableID, p keyspace.Position) keyspace.Bounds {
	bounds, starts := keyspace.Whole(table), l[table]
	i, exact := slices.BinarySearch(starts, p)
	if exact {
		i++
	}
	if i > 0 {
		bounds.First = starts[i-1]
	}
	if i < len(starts) {
		bounds.Last = starts[i] - 1
	}
	return bounds
}

// A delivery is a segment's shipments for one stretch in one epoch.
type delivery struct {
	bounds    keyspace.Bounds
	epoch     fleet.Epoch
	shipments []*parsed
}

// newest returns the latest of the home's clocks in the delivery.
func (d *delivery) newest() (clock kv.Timestamp) {
	for _, s := range d.shipments {
		clock = max(clock, s.clock)
	}
	return clock
}

// A parsed is a shipment with what its delivery must know of its effects.
type parsed struct {
	*shipment
	clock        kv.Timestamp
	firstVersion kv.Version // Zero if it changes no row.

	// The positions of its rows and retry records are from lowest to highest. If it has none, lowest is the greater.
	lowest, highest keyspace.Position
}

func summarizeEffects(s *shipment, effects *eval.Effects) *parsed {
	p := &parsed{shipment: s, clock: effects.Meta.Clock, lowest: math.MaxUint64}
	if len(effects.Changes) > 0 {
		p.firstVersion = effects.Changes[0].Row.Version
	}
	for i := range effects.Changes {
		p.lowest, p.highest = min(p.lowest, effects.Changes[i].Position), max(p.highest, effects.Changes[i].Position)
	}
	for i := range effects.Retries {
		p.lowest, p.highest = min(p.lowest, effects.Retries[i].Position), max(p.highest, effects.Retries[i].Position)
	}
	return p
}

// apply returns once a stored segment is in the standby's ranges.
func (r *receiver) apply(t *actor.Task, shipments []shipment) {
	all := make([]*parsed, len(shipments))
	for i := range shipments {
		all[i] = r.parse(t, &shipments[i])
		if table := shipments[i].bounds.Table; r.layout[table] == nil {
			r.loadLayout(t, keyspace.Whole(table))
		}
	}
	markComplete(all, r.record.Value.Complete)

	// A range must get its shipments in order, and only one spilled entry may be in memory at a time.
	delivered := 0
	for i, s := range all {
		if !s.spilled() {
			continue
		}
		r.deliverAll(t, all[delivered:i], 0)
		whole := *s.shipment
		if whole.effects = r.readSpilled(t, s.spill); whole.effects != nil {
			r.deliverAll(t, []*parsed{r.parse(t, &whole)}, 0)
		}
		delivered = i + 1
	}
	r.deliverAll(t, all[delivered:], 0)
}

// loadLayout learns where the ranges within some bounds start, and that one starts just beyond them.
func (r *receiver) loadLayout(t *actor.Task, bounds keyspace.Bounds) {
	for _, piece := range t.Pieces(r.cell, bounds) {
		r.layout.add(bounds.Table, piece.First)
	}
	r.layout.add(bounds.Table, bounds.Last+1)
}

// parse decodes a shipment's effects. If they cannot be read, it never returns.
func (r *receiver) parse(t *actor.Task, s *shipment) *parsed {
	if err := r.scratch.Parse(s.effects); err != nil {
		r.log.Error("a shipment cannot be read, so the stream stops here", "error", err)
		t.Sleep(actor.Forever)
	}
	return summarizeEffects(s, &r.scratch)
}

// markComplete lowers each shipment's time to below the versions of all that come
// after it, for a range shows its readers that time as its watermark.
func markComplete(segment []*parsed, complete kv.Timestamp) {
	for _, s := range slices.Backward(segment) {
		if s.at = min(s.at, complete); !s.page && s.firstVersion != 0 {
			complete = min(complete, s.firstVersion-1)
		}
	}
}

// deliverAll delivers what shipments hold from a position on.
func (r *receiver) deliverAll(t *actor.Task, shipments []*parsed, from keyspace.Position) {
	type destination struct {
		bounds keyspace.Bounds
		epoch  fleet.Epoch
	}
	var deliveries []*delivery
	indexes := map[destination]int{}
	for _, s := range shipments {
		for p, more := max(from, s.bounds.First), from <= s.bounds.Last; more; {
			bounds := r.layout.stretch(s.bounds.Table, p)
			i, begun := indexes[destination{bounds, s.epoch}]
			if !begun {
				indexes[destination{bounds, s.epoch}] = len(deliveries)
				i, deliveries = len(deliveries), append(deliveries, &delivery{bounds: bounds, epoch: s.epoch})
			}
			deliveries[i].shipments = append(deliveries[i].shipments, s)
			p, more = bounds.Last+1, bounds.Last < s.bounds.Last
		}
	}
	actor.Each(t, deliveries, r.deliver)
}

// deliver applies a delivery to the first range that it touches, and then to
// any others that turn out to be in its stretch.
func (r *receiver) deliver(t *actor.Task, d *delivery) {
	first := slices.MinFunc(d.shipments, func(a, b *parsed) int { return cmp.Compare(a.bounds.First, b.bounds.First) })
	target, covered := d.bounds, d.bounds
	target.First = max(target.First, first.bounds.First)
	covered.Last = r.sendAll(t, d, target)
	if covered.Last < d.bounds.Last {
		r.layout.add(d.bounds.Table, covered.Last+1)
		var beyond []*parsed
		for _, s := range d.shipments {
			narrowed := *s.shipment
			narrowed.bounds.Last = min(narrowed.bounds.Last, d.bounds.Last)
			beyond = append(beyond, new(*s))
			beyond[len(beyond)-1].shipment = &narrowed
		}
		r.deliverAll(t, beyond, covered.Last+1)
	}
}

// A part is some of a delivery, encoded.
type part struct {
	shipments []byte
	last      uint64 // The number of the last.
}

// An attempt is a part that has been sent once.
type attempt struct {
	part
	sentAt time.Duration
	ended  bool
	answer eval.Applied
	err    error
}

func (a *attempt) hasEnded() bool { return a.ended }

// sendAll is send for a whole delivery, with several parts on their way. Each names the one before, so a range takes none too soon.
func (r *receiver) sendAll(t *actor.Task, d *delivery, target keyspace.Bounds) keyspace.Position {
	covered := d.bounds.Last
	var sent []*attempt
	for rest := d.shipments; len(rest) > 0 || len(sent) > 0; {
		if len(rest) > 0 && len(sent) < r.pace.burden.partsAtOnce() {
			after := r.lastApplied(d, target)
			if len(sent) > 0 {
				after = max(after, sent[len(sent)-1].last)
			}
			var next part
			if next, rest = encodePart(rest, d.bounds); len(next.shipments) > 0 {
				sent = append(sent, r.attempt(t, d, target, next, after))
			}
			continue
		}
		if t.Until(actor.Forever, sent[0].hasEnded); r.takeReceipt(d, sent[0], t.Now()) {
			covered, sent = min(covered, sent[0].answer.Bounds.Last), sent[1:]
			continue
		}
		for _, a := range sent {
			t.Until(actor.Forever, a.hasEnded)
		}
		for ; len(sent) > 0; sent = sent[1:] {
			covered = min(covered, r.send(t, d, target, sent[0].part))
		}
	}
	return covered
}

// lastApplied returns the number that the first range of a target is known to have.
func (r *receiver) lastApplied(d *delivery, target keyspace.Bounds) uint64 {
	return max(eval.Joined, r.receipts.highest(d.epoch, at(target.Table, target.First)).number)
}

// attempt sends a part at once, so that it does not wait for the others to be encoded.
func (r *receiver) attempt(t *actor.Task, d *delivery, target keyspace.Bounds, p part, after uint64) *attempt {
	apply := eval.Apply{Bounds: d.bounds, Epoch: d.epoch, Stream: r.id, After: after, Needed: r.mustFinishSegment()}
	apply.Seals = slices.ContainsFunc(d.shipments, func(s *parsed) bool { return s.seals && s.bounds.Contains(target.Table, target.First) })
	a := &attempt{part: p, sentAt: t.Now()}
	t.World().Exec(r.receiverSet.config.Cell, eval.Control{Apply: &apply}.Command(target, p.shipments), actor.Timeout, func(result kv.Result) {
		_, a.err = eval.ParseAnswer(result, &a.answer)
		a.ended = true
	})
	return a
}

// takeReceipt reports whether an attempt that has ended was applied.
func (r *receiver) takeReceipt(d *delivery, a *attempt, now time.Duration) bool {
	r.pace.burden.crowded = r.pace.burden.crowded || a.answer.Crowded
	if a.err != nil || !a.answer.Done {
		return false
	}
	r.pace.burden.notePart(len(a.shipments), now-a.sentAt, now)
	r.receipts.add(receipt{bounds: a.answer.Bounds, epoch: d.epoch, number: a.answer.Number, newest: d.newest()})
	return true
}

// send tries until a part is applied or its copy has been given up. It returns
// the last position that this has dealt with.
func (r *receiver) send(t *actor.Task, d *delivery, target keyspace.Bounds, p part) keyspace.Position {
	after := r.lastApplied(d, target)
	warnAt := t.Now() + fleet.StallAfter
	for ; ; t.Sleep(retryAfter) {
		a := r.attempt(t, d, target, p, after)
		t.Until(actor.Forever, a.hasEnded)
		answer, err := a.answer, a.err
		if r.takeReceipt(d, a, t.Now()) || err == nil && answer.Role.Epoch > d.epoch {
			return answer.Bounds.Last
		}
		if gone, ok := r.receiverSet.abandoned(target, r.record.Value.Serial); ok {
			if r.worker != nil {
				r.worker.skipped = true
			}
			return min(gone, d.bounds.Last)
		}
		// A follower is retired only after its stream has let go of it, unless it has gone back to before it followed.
		retired := answer.Role.Mode == eval.Retired
		if err == nil && (retired || r.lacks(answer, d.epoch, after)) {
			r.noteLoss(loss{Bounds: answer.Bounds, Epoch: d.epoch, Kind: copyHasGap})
			return answer.Bounds.Last
		}
		// Ranges never merge, so one that reaches across a known start has gone back to before a split. It would refuse
		// this delivery for ever.
		unsplit := err == nil && (answer.Bounds.First < d.bounds.First || answer.Bounds.Last > d.bounds.Last)
		if unsplit && t.Now() >= warnAt {
			r.noteLoss(loss{Bounds: answer.Bounds, Epoch: d.epoch, Kind: copyHasGap})
			return min(answer.Bounds.Last, d.bounds.Last)
		}
		if t.Now() >= warnAt {
			r.log.Warn("the stream is stalled, because a range of the standby does not take its writes",
				"table", target.Table, "position", target.First, "bytes", len(p.shipments), "error", err)
			warnAt = t.Now() + time.Minute
		}
	}
}

// encodePart encodes what the first shipments hold within bounds.
func encodePart(shipments []*parsed, bounds keyspace.Bounds) (p part, rest []*parsed) {
	var share eval.Effects
	var narrowed []byte
	size := 0
	for i := 0; i < len(shipments) && size < maxApply; i++ {
		size += len(shipments[i].effects) + usualHeader
	}
	for ; len(shipments) > 0; shipments = shipments[1:] {
		s := shipments[0]
		within := keyspace.Bounds{Table: bounds.Table, First: max(bounds.First, s.bounds.First), Last: min(bounds.Last, s.bounds.Last)}
		effects := s.effects
		switch {
		case !s.page && (s.lowest > s.highest || s.lowest > within.Last || s.highest < within.First):
			continue
		case s.lowest < within.First || s.highest > within.Last:
			_ = share.Parse(s.effects) // It has been parsed before.
			if share.KeepForFollower(within); !s.page && len(share.Changes)+len(share.Retries) == 0 {
				continue
			}
			narrowed = eval.AppendEffects(narrowed[:0], &share)
			effects = narrowed
		}
		if p.shipments == nil {
			p.shipments = make([]byte, 0, size)
		}
		longer := eval.AppendEncodedShipment(p.shipments, s.number, s.at, effects)
		if len(p.shipments) > 0 && len(longer) > maxApply {
			break
		}
		p = part{shipments: longer, last: s.number}
	}
	return p, shipments
}
