package stream

import (
	"slices"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// A cold home answers no client until its followers have compared themselves with it. So a comparison must need nothing
// that the receiver can run out of: it takes no memory, no disk space and no share of the link's window.

// keepComparing compares the ranges that are cold, and those that no pull does, because the stream is broken or has no
// room for entries.
func (r *receiver) keepComparing(t *actor.Task) {
	justBroke := func() bool { return r.broken && !r.brokeAt.known }
	for {
		if justBroke() {
			r.brokeAt = moment{at: t.Now(), known: true}
			for _, m := range r.members {
				m.unwatch()
			}
		}
		for _, f := range r.feedsOldestFirst() {
			pulled := len(f.inFlight) > 0 || f.urgent && t.Now()-f.heardAt < 2*restInterval || t.Now()-f.askedAt < 2*restInterval
			if f.comparing == 0 && f.watch == nil && (f.uncompared || r.broken || !pulled && !f.member.Lost) {
				r.startComparison(t, f.member, f.feed)
			}
		}
		r.homeWaits = false
		t.Until(restInterval, func() bool { return r.homeWaits || justBroke() })
	}
}

func (r *receiver) hurryComparison(feeds ...*feed) {
	for _, f := range feeds {
		f.uncompared, r.homeWaits = true, true
	}
}

// AskToCompare tells a follower's stream that its home is cold, and waits for it.
func AskToCompare(t *actor.Task, s fleet.Span, f fleet.Follower) {
	req := request{Stream: f.Stream, Copy: f.Table, Epoch: s.Epoch, Position: s.First}
	actor.Call[struct{}](t, Address(f.Cell, f.Stream), methodReopen, req, restInterval)
}

// reopen does not wait for a comparison that is under way, since that may be pausing between two attempts to reach a
// home that was down.
func (d *ReceiverSet) reopen(t *actor.Task, req request) (struct{}, error) {
	return visit(d, t, req.Stream, func(t *actor.Task, r *receiver) (none struct{}, _ error) {
		if m := r.memberAt(req.Epoch, req.Copy, req.Position); m != nil {
			m.unwatch()
			m.needsReceiver = len(m.partitions) > 0
			for _, f := range m.feeds {
				if f.comparing < maxComparing {
					r.startComparison(m.task, m, f)
				}
			}
			if m.isUnplaced() && m.excusing < maxComparing {
				m.excusing++
				m.task.Go(func(t *actor.Task) {
					r.excuse(t, m)
					m.excusing--
				})
			}
		}
		return none, nil
	})
}

// isUnplaced reports whether the member is an incoming copy that has had nothing, and can take nothing yet. That lasts if
// its cell has no room for it.
func (m *member) isUnplaced() bool { return !m.Standby && !m.joined() && m.ranges() == 0 }

// excuse is the comparison of an unplaced member, which has no feed to make one. It tells each range that it has nothing.
func (r *receiver) excuse(t *actor.Task, m *member) {
	p := eval.Pull{Bounds: m.Bounds, Epoch: m.Epoch, Follower: m.Bounds.Table, CompareOnly: true}
	p.Bounds.Table = m.Home
	for r.record.Confirm(t) == nil && m.isUnplaced() {
		answer, ready := r.sendComparison(t, &p)
		switch {
		case !ready:
			return
		case answer.Uncompared && answer.Leadership != p.Leadership:
			p.Leadership = answer.Leadership
		case answer.Bounds.Last < p.Bounds.Last:
			p.Bounds.First, p.Leadership = answer.Bounds.Last+1, 0
		default:
			return
		}
	}
}

func (r *receiver) sendComparison(t *actor.Task, p *eval.Pull) (answer eval.Pulled, ready bool) {
	_, err := eval.ParseAnswer(t.Exec(r.home, eval.Control{Pull: p}.Command(p.Bounds, nil), pullTimeout), &answer)
	return answer, err == nil && answer.Ready
}

// maxComparing bounds the comparisons with one range that are under way.
const maxComparing = 2

// startComparison sends a second pull if the range is cold, since that must name the leader that answered the first.
func (r *receiver) startComparison(t *actor.Task, m *member, f *feed) {
	f.comparing++
	t.Go(func(t *actor.Task) {
		if uncompared := r.compareOnce(t, m, f); uncompared {
			r.compareOnce(t, m, f)
		}
		f.comparing--
		f.uncompared = false
	})
}

// compareOnce reports whether the range still awaits a comparison.
func (r *receiver) compareOnce(t *actor.Task, m *member, f *feed) (uncompared bool) {
	// A receiver that has been replaced does not know how far the copy has come, and must open no range.
	leadership := f.leadership
	if r.confirm(t) != nil {
		return false
	}
	askedAt := t.Now()
	p := &eval.Pull{Bounds: f.bounds, Epoch: m.Epoch, Follower: m.Bounds.Table, After: f.closed, CompareOnly: true, Leadership: leadership}
	p.Landmarks = r.landmarks.of(m, f.bounds.First)
	p.Harmless = m.Standby && f.ahead && r.homeHasEveryWrite()
	answer, ready := r.sendComparison(t, p)
	if !ready || f.dropped {
		return false
	}
	r.compare(t, m, f, p, &answer, askedAt)
	return answer.Uncompared
}

// comparing reports whether the stream is broken, and some range of its home has not been compared since.
func (r *receiver) comparing() bool {
	return r.broken && slices.ContainsFunc(r.members, func(m *member) bool {
		return m.Standby && (!r.brokeAt.known || !m.comparedSince(r.brokeAt.at))
	})
}

// homeHasEveryWrite reports whether a broken stream has found that its home has lost only entries without writes. It goes
// by the whole stream, so that an operator who chooses a failover finds no span that has moved on meanwhile.
func (r *receiver) homeHasEveryWrite() bool {
	hasMore := func(m *member) bool { return m.Standby && len(r.ahead(m.progress)) > 0 }
	return r.applied.Broken && !r.comparing() && !slices.ContainsFunc(r.members, hasMore)
}
