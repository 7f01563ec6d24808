package stream

import (
	"cmp"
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
		clock = max(clock, s.Meta.Clock)
	}
	return clock
}

type parsed struct {
	*shipment
	eval.Effects
}

// apply returns once a stored segment is in the standby's ranges.
func (r *receiver) apply(t *actor.Task, shipments []shipment) {
	all := make([]*parsed, len(shipments))
	for i := range shipments {
		all[i] = r.parse(t, &shipments[i], shipments[i].effects)
		if table := shipments[i].bounds.Table; r.layout[table] == nil {
			for _, piece := range t.Pieces(r.receiverSet.config.Cell, keyspace.Whole(table)) {
				r.layout.add(table, piece.First)
			}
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
		if effects := r.readSpilled(t, s.spill); effects != nil {
			r.deliverAll(t, []*parsed{r.parse(t, s.shipment, effects)}, 0)
		}
		delivered = i + 1
	}
	r.deliverAll(t, all[delivered:], 0)
}

// parse decodes a shipment's effects. If they cannot be read, it never returns.
func (r *receiver) parse(t *actor.Task, s *shipment, effects []byte) *parsed {
	p := &parsed{shipment: s}
	if err := p.Parse(effects); err != nil {
		r.log.Error("a shipment cannot be read, so the stream stops here", "error", err)
		t.Sleep(actor.Forever)
	}
	return p
}

// markComplete lowers each shipment's time to below the versions of all that come
// after it, for a range shows its readers that time as its watermark.
func markComplete(segment []*parsed, complete kv.Timestamp) {
	for _, s := range slices.Backward(segment) {
		if s.at = min(s.at, complete); !s.page && len(s.Changes) > 0 {
			complete = min(complete, s.Changes[0].Row.Version-1)
		}
	}
}

// deliverAll delivers what shipments hold from a position on.
func (r *receiver) deliverAll(t *actor.Task, shipments []*parsed, from keyspace.Position) {
	var deliveries []*delivery
	for _, s := range shipments {
		for p, more := max(from, s.bounds.First), from <= s.bounds.Last; more; {
			bounds := r.layout.stretch(s.bounds.Table, p)
			i := slices.IndexFunc(deliveries, func(d *delivery) bool { return d.bounds == bounds && d.epoch == s.epoch })
			if i < 0 {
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
	for rest := d.shipments; len(rest) > 0; {
		var part []byte
		if part, rest = encodePart(rest, d.bounds); len(part) > 0 {
			covered.Last = min(covered.Last, r.send(t, d, target, part))
		}
	}
	if covered.Last < d.bounds.Last {
		r.layout.add(d.bounds.Table, covered.Last+1)
		var beyond []*parsed
		for _, s := range d.shipments {
			narrowed := *s.shipment
			narrowed.bounds.Last = min(narrowed.bounds.Last, d.bounds.Last)
			beyond = append(beyond, &parsed{&narrowed, s.Effects})
		}
		r.deliverAll(t, beyond, covered.Last+1)
	}
}

// send tries until a part is applied or its copy has been given up. It returns
// the last position that this has dealt with.
func (r *receiver) send(t *actor.Task, d *delivery, target keyspace.Bounds, part []byte) keyspace.Position {
	after := r.receipts.highest(d.epoch, at(target.Table, target.First)).number
	apply := eval.Apply{Bounds: d.bounds, Epoch: d.epoch, Stream: r.id, After: max(after, eval.Joined)}
	warnAt := t.Now() + fleet.StallAfter
	for ; ; t.Sleep(retryAfter) {
		apply.Needed = r.mustFinishSegment()
		cmd := eval.Control{Apply: &apply}.Command(target, part)
		var answer eval.Applied
		_, err := eval.ParseAnswer(t.Exec(r.receiverSet.config.Cell, cmd, actor.Timeout), &answer)
		r.pace.crowded = r.pace.crowded || answer.Crowded
		r.pace.burden.crowded = r.pace.burden.crowded || answer.Crowded
		if err == nil && answer.Done {
			r.receipts.add(receipt{bounds: answer.Bounds, epoch: d.epoch, number: answer.Number, newest: d.newest()})
		}
		if err == nil && (answer.Done || answer.Role.Epoch > d.epoch) {
			return answer.Bounds.Last
		}
		if gone, ok := r.receiverSet.abandoned(target, r.record.Value.Serial); ok {
			return min(gone, d.bounds.Last)
		}
		// A follower is retired only after its stream has let go of it, unless it has gone back to before it followed.
		retired := answer.Role.Mode == eval.Retired
		if err == nil && (retired || r.lacks(answer, d.epoch, max(after, eval.Joined))) {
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
				"table", target.Table, "position", target.First, "bytes", len(part), "error", err)
			warnAt = t.Now() + time.Minute
		}
	}
}

// encodePart encodes what the first shipments hold within bounds.
func encodePart(shipments []*parsed, bounds keyspace.Bounds) (part []byte, rest []*parsed) {
	var share eval.Effects
	for ; len(shipments) > 0; shipments = shipments[1:] {
		s := shipments[0]
		within := keyspace.Bounds{Table: bounds.Table, First: max(bounds.First, s.bounds.First), Last: min(bounds.Last, s.bounds.Last)}
		share.Meta = eval.Meta{Clock: s.Meta.Clock, Time: s.Meta.Clock, Window: eval.Window{Forgotten: s.Meta.Window.Forgotten}}
		share.Meta.Span.LastWrite = s.Meta.LastJobChange(bounds.Table)
		share.Changes, share.Retries = share.Changes[:0], share.Retries[:0]
		for _, c := range s.Changes {
			if !c.Superseded && within.Contains(within.Table, c.Position) {
				share.Changes = append(share.Changes, c)
			}
		}
		for _, retry := range s.Retries {
			if within.Contains(within.Table, retry.Position) {
				share.Retries = append(share.Retries, retry)
			}
		}
		// Even an empty page says which request IDs its home has forgotten.
		if !s.page && len(share.Changes)+len(share.Retries) == 0 {
			continue
		}
		longer := eval.AppendShipment(part, s.number, s.at, &share)
		if len(part) > 0 && len(longer) > maxApply {
			break
		}
		part = longer
	}
	return part, shipments
}
