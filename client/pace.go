package client

import "time"

const (
	// A range that has answered nothing for doubtAfter may have lost its
	// leader. Nodes elect after 150 ms or more, so the client is already
	// asking by then. A replica holds the question until it has news, and any
	// that has answered is asked again, at first after doubtPause.
	doubtAfter = 60 * time.Millisecond
	doubtPause = 10 * time.Millisecond

	// A request that has waited for stuckAfter, while others are answered, may
	// belong to a range that has split off.
	stuckAfter = 250 * time.Millisecond

	// After widenAfter without an answer, the replicas that the client knows
	// may all be gone. It then also asks another node, at first every widenPause.
	widenAfter    = 250 * time.Millisecond
	widenPause    = 20 * time.Millisecond
	maxWidenPause = 500 * time.Millisecond

	// Then the cell itself may be gone, or no longer the home, so it asks other
	// cells too, less often as the trouble lasts.
	minAbroadPause = 20 * time.Millisecond
	maxAbroadPause = 500 * time.Millisecond

	// A write that waits for a standby is not late until it has had this long.
	standbyWait = 250 * time.Millisecond

	minPause = 2 * time.Millisecond
	maxPause = 100 * time.Millisecond
)

// pauseAfter returns how long to wait between tries at something that has been
// failing for some time. Waiting adds at most a sixteenth to a stall.
func pauseAfter(failing time.Duration) time.Duration {
	return min(max(failing/16, minPause), maxPause)
}

// A pace decides when one range's requests may be sent, and when to ask who
// leads it. Asking is cheaper than sending again, so mere silence only ever
// leads to asking.
type pace struct {
	progress  time.Time // When the range last answered, got a new leader, or ceased to be idle.
	owed      bool      // No answer has come since it ceased to be idle.
	setback   time.Time // The first refusal since the last answer; zero if none.
	resume    time.Time // Nothing is sent until then; zero if not paused.
	probing   bool      // Only one request may be unanswered.
	restarted time.Time // When the range last got a new leader.

	// The last refusal was not for want of a leader: the cell will not serve the span.
	refusedByCell bool

	asked, widened time.Time
}

// restart forgets the troubles of an earlier leader.
func (p *pace) restart(now time.Time) {
	*p = pace{progress: now, restarted: now, asked: p.asked}
}

// begin records that an idle range has a request. The silence counts from now,
// unless earlier callers gave up unanswered: a run of short deadlines must not
// hide a dead leader.
func (p *pace) begin(now time.Time) {
	if !p.owed {
		p.progress, p.owed = now, true
	}
}

// answered records that the leader ran a request.
func (p *pace) answered(now time.Time) {
	p.progress, p.owed = now, false
	p.reached()
}

// reached records that the node believes that it leads. One that refuses everything
// for load may be wrong, so this alone is no progress.
func (p *pace) reached() { p.setback, p.refusedByCell, p.probing = time.Time{}, false, false }

// lost records that the leader is unknown, unreachable or not leading. After a
// pause, a single request will find out whether that has passed.
func (p *pace) lost(now time.Time) {
	p.probing = true
	if p.setback.IsZero() {
		p.setback = now
	}
	if p.resume.IsZero() {
		p.resume = now.Add(pauseAfter(now.Sub(p.setback)))
	}
}

// advance ends a pause whose time is up.
func (p *pace) advance(now time.Time) {
	if !now.Before(p.resume) {
		p.resume = time.Time{}
	}
}

// allows reports whether another request may join those that are unanswered.
func (p *pace) allows(unanswered int) bool {
	return p.resume.IsZero() && (!p.probing || unanswered == 0)
}

// askAt returns when next to ask who leads. oldest is when the oldest
// unanswered request was sent, or zero. An answer is not due before usual.
func (p *pace) askAt(oldest time.Time, usual time.Duration) time.Time {
	if !p.setback.IsZero() {
		return p.asked.Add(pauseAfter(p.asked.Sub(p.setback)))
	}
	at := later(p.progress.Add(usual+doubtAfter), p.asked.Add(max(doubtPause, pauseAfter(p.asked.Sub(p.progress)))))
	if oldest.IsZero() {
		return at
	}
	return earlier(at, later(oldest.Add(usual+stuckAfter), p.asked.Add(maxPause)))
}

// ask records a round of asking, and reports whether it should reach beyond
// the range's replicas.
func (p *pace) ask(now time.Time, usual time.Duration, knowsReplicas bool) (widen bool) {
	p.asked = now
	trouble, pause := now.Sub(p.progress), widenPause
	if knowsReplicas {
		pause = min(max(trouble/4, widenPause), maxWidenPause)
	}
	if knowsReplicas && trouble < usual+widenAfter || now.Sub(p.widened) < pause {
		return false
	}
	p.widened = now
	return true
}

// abroadDue reports whether a round of asking should reach other cells, given
// when one last did.
func (p *pace) abroadDue(last, now time.Time, usual time.Duration) bool {
	trouble := now.Sub(p.progress)
	if p.refusedByCell {
		return now.Sub(last) >= min(max(trouble/16, minAbroadPause), maxAbroadPause)
	}
	// A cell that is slow has not moved, and one that is dead takes seconds to fail over.
	return trouble >= usual+widenAfter && now.Sub(last) >= min(max(trouble/16, widenAfter), maxAbroadPause)
}

// A distance is the round trip to a cell: the quickest of its recent answers.
type distance struct {
	roundTrip time.Duration
	quickest  time.Duration // Since the last review.
	reviewed  time.Time
}

func (d *distance) note(took time.Duration, now time.Time) {
	const farthest, reviewEvery = 300 * time.Millisecond, time.Second
	took = min(took, farthest)
	if d.reviewed.IsZero() {
		*d = distance{took, took, now}
	} else if now.Sub(d.reviewed) > reviewEvery {
		*d = distance{d.quickest, took, now}
	}
	d.roundTrip, d.quickest = min(d.roundTrip, took), min(d.quickest, took)
}

func earlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}

func later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}
