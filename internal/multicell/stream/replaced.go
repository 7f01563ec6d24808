package stream

import (
	"slices"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/actor"
)

// A Finding is the result of comparing a replaced standby with its home's fleet.History.
type Finding struct {
	Differs bool       `json:"differs,omitempty"` // The copy has received an entry that its home may lack.
	Unseen  kv.Version `json:"unseen,omitempty"`  // See fleet.BoundaryEntry.Unseen.
}

// CheckHistory compares an Unchecked retired copy with what its home had sent to it. Its stream must have released it.
func CheckHistory(t *actor.Task, s fleet.Span, r fleet.RetiredCopy, serial uint64) (Finding, error) {
	req := request{
		Stream: r.Unchecked, Serial: serial, Copy: r.Table, Epoch: r.Epoch, Position: s.First, Last: s.Last,
		History: r.History, FirstWrites: r.FirstWrites,
	}
	return actor.Call[Finding](t, Address(r.Cell, r.Unchecked), methodCheckHistory, req, actor.Timeout)
}

func (d *ReceiverSet) checkHistory(t *actor.Task, req request) (Finding, error) {
	return visit(d, t, req.Stream, func(_ *actor.Task, r *receiver) (Finding, error) { return r.checkHistory(req), nil })
}

func (r *receiver) checkHistory(req request) Finding {
	found := Finding{Unseen: r.firstWrites.firstUnseen(req.FirstWrites)}
	for _, tail := range req.History.Tails() {
		bounds := keyspace.Bounds{Table: req.Copy, First: max(tail.First, req.Position), Last: min(tail.Last, req.Last)}
		if bounds.First > bounds.Last {
			continue // The span has split since.
		}
		found.Differs = found.Differs || tail.LostEpoch
		for _, known := range r.landmarks.byRange.within(req.Epoch, bounds) {
			found.Differs = found.Differs || !tail.Has(kv.Timestamp(known.number), known.newest)
		}
		found.Unseen = earlier(found.Unseen, r.firstSkipped(req.Epoch, bounds, &tail.Tail))
	}
	return found
}

// awaitsCheck reports whether a part of a copy that has left the stream may have yet to be compared with its home, or
// to be promoted.
func (r *receiver) awaitsCheck(epoch fleet.Epoch, bounds keyspace.Bounds, followed uint64) bool {
	if r.receiverSet.serial < followed {
		return true // The receiver set's map is older than the one that the members follow.
	}
	return slices.ContainsFunc(r.awaitedEnds(), func(end End) bool { return end.Epoch == epoch && end.Bounds.Overlaps(bounds) })
}

// awaitedEnds names the copies that have left the stream, and that the directory has yet to hear about.
func (r *receiver) awaitedEnds() (awaited []End) {
	for _, s := range r.receiverSet.fleet.Spans {
		for _, retired := range s.RetiredCopies {
			if !retired.CutKnown && retired.NewHome.Stream == r.id {
				awaited = append(awaited, End{Bounds: s.Bounds(retired.NewHome.Copy), Epoch: retired.Epoch})
			}
			if retired.Unchecked == r.id {
				awaited = append(awaited, End{Bounds: s.Bounds(retired.Copy), Epoch: retired.Epoch})
			}
		}
	}
	return awaited
}
