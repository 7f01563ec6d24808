package stream

import (
	"bytes"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/actor"
)

// While one segment is applied, a receiver with a backlog stages the next: it stores the entries that it expects to cut, in the
// rows that its head does not name. That decides nothing, and the entries stay in their feeds. If the next cut takes the same
// ones, only the head is left to store. If not, they are stored again. See journal/6520.
//
// Workers with a backlog do the same. Each says how far it could go next, and the receiver names the least with its commitment.

// A stagedSegment is in the spare rows. The zero value is none.
type stagedSegment struct {
	segment   uint64 // Its rows begin with this number.
	shipments []shipment
	through   kv.Timestamp
	limit     int // The segmentLimit that it was cut to.
	parts     int
	took      time.Duration // After the last segment had been applied.
}

// A stager stages at most one segment.
type stager struct {
	task    *actor.Task
	tooLate bool
	staged  stagedSegment
	err     error
}

// startStaging is called once a head has been stored. No other may be until finish has returned.
func (r *receiver) startStaging(t *actor.Task) *stager {
	s := new(stager)
	s.task = t.Go(func(t *actor.Task) {
		for !s.tooLate {
			if expected := r.expectSegment(); len(expected.shipments) > 0 {
				s.staged, s.err = r.stage(t, expected)
				return
			}
			t.Until(r.receiverSet.config.Interval/2, func() bool { return s.tooLate })
		}
	})
	return s
}

func (w *worker) startStaging(p *preparation) {
	s, expected := new(stager), stagedSegment{segment: p.Segment}
	expected.shipments, _ = w.member.preview(p.Through)
	number(expected.shipments, p.Number)
	s.task = w.task.Go(func(t *actor.Task) { s.staged, s.err = w.stage(t, expected) })
	w.staging = s
}

func (r *receiver) stage(t *actor.Task, s stagedSegment) (_ stagedSegment, err error) {
	s.parts, err = r.rows.stage(t, s.segment, encodeSegment(s.shipments), r.pace.burden.partsAtOnce())
	return s, err
}

func (s *stager) finish(t *actor.Task) (stagedSegment, error) {
	s.tooLate = true
	began := t.Now()
	t.Until(actor.Forever, s.task.Ended)
	s.staged.took = t.Now() - began
	return s.staged, s.err
}

// expectSegment returns what a cut would take now, unless that is so little that it could go with its head. A receiver with
// workers cannot number its own entries before they have prepared theirs.
func (r *receiver) expectSegment() stagedSegment {
	least := r.receiverSet.config.StageFrom
	if r.buffered() <= least || slices.ContainsFunc(r.members, func(m *member) bool { return len(m.partitions) > 0 }) {
		return stagedSegment{}
	}
	c := r.planCut(stagedSegment{})
	s := stagedSegment{segment: r.record.Value.Segment + 1, through: c.through, limit: r.segmentLimit()}
	for _, m := range c.members {
		taken, _ := m.preview(c.through)
		s.shipments = append(s.shipments, taken...)
	}
	if entryBytes(s.shipments) <= least {
		return stagedSegment{}
	}
	number(s.shipments, r.record.Value.Number)
	return s
}

// expectAfter returns how far the segment after a prepared one could go, and whether it has so much that it should be staged.
// A small one would only hold the stream to an older watermark.
func (w *worker) expectAfter(through kv.Timestamp) (next kv.Timestamp, backlog bool) {
	closed, ok := w.closed()
	if !ok {
		return 0, false
	}
	_, rest := w.member.preview(through)
	next = fit([]*member{rest}, closed, w.segmentLimit())
	shipments, _ := rest.preview(next)
	return next, entryBytes(shipments) > 3*w.receiverSet.config.StageFrom
}

// expectOfWorkers returns what the workers should stage, once the head that names them has been stored.
func (r *receiver) expectOfWorkers(prepared []*preparedPartition, now time.Duration) (s stagedSegment) {
	backlog := false
	for _, p := range prepared {
		if r.knows(p.news.EpochSum) {
			p.all.closed = max(p.all.closed, p.news.Next)
		}
		if !p.news.Backlog || !p.backlog.known {
			p.backlog = moment{at: now, known: p.news.Backlog}
		}
		backlog = backlog || p.news.Backlog
	}
	if c := r.planCut(s); backlog && c.through > r.record.Value.Watermark {
		s.through, s.limit = c.through, r.segmentLimit()
	}
	return s
}

// is reports whether the staged rows are those of a segment.
func (s *stagedSegment) is(segment []shipment) bool {
	return s.parts > 0 && slices.EqualFunc(s.shipments, segment, func(a, b shipment) bool {
		return a.number == b.number && a.at == b.at && a.bounds == b.bounds && a.epoch == b.epoch &&
			a.page == b.page && a.seals == b.seals && a.spill == b.spill && bytes.Equal(a.effects, b.effects)
	})
}
