package pathdelay

import (
	"testing"
	"time"
)

const ms = time.Millisecond

// A path sends a message every 50 ms, and gives an Estimator their round trips.
type path struct {
	Estimator
	now      time.Duration
	inFlight []message
	highest  time.Duration // Of the estimates.
}

type message struct{ sentAt, trip time.Duration }

func (p *path) run(lasts time.Duration, trip func() time.Duration) {
	for end := p.now + lasts; p.now < end; p.now += 50 * ms {
		var rest []message
		for _, m := range p.inFlight {
			if p.now >= m.sentAt+m.trip {
				p.Note(m.trip, p.now)
			} else {
				rest = append(rest, m)
			}
		}
		p.inFlight = append(rest, message{p.now, trip()})
		p.highest = max(p.highest, p.Estimate())
	}
}

func always(trip time.Duration) func() time.Duration { return func() time.Duration { return trip } }

func TestTheEstimateFollowsAPathThatChanges(t *testing.T) {
	var p path
	for _, step := range []struct{ trip, within, want time.Duration }{
		{80 * ms, time.Second, 0},
		{800 * ms, 5 * time.Second, 800 * ms},
		{600 * ms, time.Second, 600 * ms},
		{1100 * ms, 10 * time.Second, 1100 * ms},
		{2 * time.Second, 20 * time.Second, 0},
		{900 * ms, 6 * time.Second, 900 * ms},
		{80 * ms, time.Second, 0},
	} {
		p.run(step.within, always(step.trip))
		if p.Estimate() != step.want || p.Draining(p.now) {
			t.Errorf("after round trips of %v the estimate is %v, and draining is %v", step.trip, p.Estimate(), p.Draining(p.now))
		}
	}
}

func TestASendersOwnQueueIsNotTakenForALongPathAndIsSeldomDrained(t *testing.T) {
	var p path
	var drained time.Duration
	p.run(time.Minute, func() time.Duration {
		if p.Draining(p.now) {
			drained += 50 * ms
			return 600 * ms
		}
		return time.Second
	})
	if p.highest != 0 || drained > p.now/10 {
		t.Errorf("the estimate reached %v, and the sender drained the link for %v", p.highest, drained)
	}
}

func TestAFewLateAnswersDoNotHideALongPath(t *testing.T) {
	var p path
	sent := 0
	p.run(10*time.Second, func() time.Duration {
		sent++
		if sent%7 == 0 {
			return 1200 * ms
		}
		return 800*ms + time.Duration(sent%3)*30*ms
	})
	if p.Estimate() != 800*ms {
		t.Errorf("the estimate is %v", p.Estimate())
	}
}
