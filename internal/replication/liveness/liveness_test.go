package liveness

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/replication/admission"
)

const (
	silence = 150 * time.Millisecond
	tick    = time.Millisecond // And the time that a heartbeat takes to arrive.
)

// A pair is nodes 1 and 2. Like a host, each takes a turn only when a heartbeat
// arrives, when it has a use for the other, or when it has asked to.
type pair struct {
	now  time.Duration
	a, b *testNode
}

type testNode struct {
	*Monitor
	other *testNode
	inbox []*Heartbeat // Nil stands for a frame with no heartbeat.
	wake  time.Duration

	busy, paused, cutOff bool // Nothing that it sends while cut off arrives.
	heartbeats, changes  int

	writeEvery time.Duration // If set, it sends entries this often.
}

func newPair() *pair {
	p := &pair{a: &testNode{Monitor: NewMonitor(1, silence)}, b: &testNode{Monitor: NewMonitor(2, silence)}}
	p.a.other, p.b.other = p.b, p.a
	return p
}

// sharing returns a pair that has shared a range for some time.
func sharing(busy bool) *pair {
	p := newPair()
	p.a.busy, p.b.busy = busy, busy
	p.a.share()
	p.b.share()
	p.run(5 * time.Second)
	p.a.heartbeats, p.a.changes, p.b.heartbeats, p.b.changes = 0, 0, 0, 0
	return p
}

func (n *testNode) share(claims ...Claim) {
	n.Share(map[cell.NodeID][]Claim{n.other.self: claims})
	n.wake = n.now
}

func (n *testNode) up() bool { return n.Up(n.other.self) }

func (p *pair) run(d time.Duration) { p.timeUntil(d, func() bool { return false }) }

// timeUntil returns how long something took to become true, or limit.
func (p *pair) timeUntil(limit time.Duration, done func() bool) time.Duration {
	start := p.now
	for p.now-start < limit && !done() {
		p.now += tick
		toA, toB := len(p.a.inbox), len(p.b.inbox)
		p.a.turn(p.now, toA)
		p.b.turn(p.now, toB)
	}
	return p.now - start
}

func (n *testNode) turn(now time.Duration, arrived int) {
	if n.paused || arrived == 0 && !n.busy && now < n.wake {
		return
	}
	n.Advance(now, max(0, now-max(n.wake, n.now)-tick))
	for _, heartbeat := range n.inbox[:arrived] {
		n.Heard(n.other.self)
		if heartbeat != nil {
			n.Observe(n.other.self, *heartbeat)
		}
	}
	if n.inbox = n.inbox[arrived:]; n.busy {
		n.Reach(n.other.self)
	}
	if n.writeEvery != 0 && now%n.writeEvery == 0 {
		n.Sent(n.other.self, true)
		if !n.cutOff {
			n.other.inbox = append(n.other.inbox, nil)
		}
	}
	n.changes += len(n.Judge())
	n.wake = n.Heartbeat(func(_ cell.NodeID, heartbeat Heartbeat) {
		if n.heartbeats++; !n.cutOff {
			n.other.inbox = append(n.other.inbox, &heartbeat)
		}
	})
}

func within(t *testing.T, what string, got, least, most time.Duration) {
	t.Helper()
	if got < least || got > most {
		t.Errorf("%s took %v, and not from %v to %v", what, got, least, most)
	}
}

// Use may start and stop at any point between heartbeats.
func TestHealthyPeersNeverDoubtEachOther(t *testing.T) {
	p := sharing(false)
	for i := range 200 {
		p.a.busy, p.b.busy = i%2 == 0, i%6 == 0
		p.run(time.Duration(i*37%3000) * time.Millisecond)
	}
	if !p.a.up() || !p.b.up() || p.a.changes+p.b.changes > 0 {
		t.Errorf("the verdicts changed %d and %d times", p.a.changes, p.b.changes)
	}
}

func TestALinkAtRestHeartbeatsSlowly(t *testing.T) {
	for busy, want := range map[bool]int{true: 160, false: 20} {
		p := sharing(busy)
		if p.run(8 * time.Second); p.a.heartbeats < want-1 || p.a.heartbeats > want+1 {
			t.Errorf("busy: %v; %d heartbeats, not about %d", busy, p.a.heartbeats, want)
		}
	}
}

func TestSilenceIsNoticed(t *testing.T) {
	for busy, limit := range map[bool]time.Duration{true: silence, false: slowPace * silence} {
		p := sharing(busy)
		p.b.paused = true
		within(t, "noticing", p.timeUntil(time.Minute, func() bool { return !p.a.up() }), limit*2/3, limit+2*tick)
		if !slices.Equal(p.a.Silent(), []cell.NodeID{2}) || p.a.Reach(2) {
			t.Errorf("the silent nodes are %v", p.a.Silent())
		}
		p.b.paused = false
		within(t, "forgiving", p.timeUntil(time.Minute, p.a.up), 0, 4*tick)
	}
}

func TestAUseForAPeerAtRestBringsAQuickVerdict(t *testing.T) {
	p := sharing(false)
	p.b.paused, p.a.busy = true, true
	within(t, "noticing", p.timeUntil(time.Minute, func() bool { return !p.a.up() }), silence, silence+2*tick)
}

func TestBothEndsLearnOfAOneWayCut(t *testing.T) {
	p := sharing(true)
	p.a.cutOff = true
	within(t, "noticing", p.timeUntil(time.Minute, func() bool { return !p.a.up() && !p.b.up() }), silence/2, silence+4*tick)
}

func TestAnEndedConnectionIsBelievedAtOnce(t *testing.T) {
	p := sharing(true)
	p.b.share(Claim{Range: 7, Term: 3})
	p.run(2 * tick)
	claimed := p.a.Claim(2, 7) == Claim{Range: 7, Term: 3}
	if p.a.Lost(2); !claimed || p.a.up() || p.a.Claim(2, 7) != (Claim{}) || !slices.Equal(p.a.Judge(), []cell.NodeID{2}) {
		t.Errorf("claimed before: %v; up after: %v", claimed, p.a.up())
	}
}

func TestNewsDoesNotWaitForTheNextHeartbeat(t *testing.T) {
	p := sharing(false)
	p.b.share(Claim{Range: 7, Term: 3})
	if p.run(2 * tick); p.a.Claim(2, 7) != (Claim{Range: 7, Term: 3}) || p.a.Claim(2, 8) != (Claim{}) || p.a.changes != 1 {
		t.Errorf("a claim made %d changes", p.a.changes)
	}
	p.b.SetFitness(Fitness{Unfit: true})
	p.b.wake = p.now
	if p.run(2 * tick); !p.a.Peer(2).Unfit || !p.b.Peer(2).Unfit || p.a.changes != 2 {
		t.Errorf("the verdict on an unfit peer is %+v", p.a.Peer(2))
	}
}

func TestAJudgeThatWasPausedWaitsAgain(t *testing.T) {
	p := sharing(true)
	p.a.paused, p.b.paused = true, true
	p.run(4 * time.Second)
	p.a.paused = false
	within(t, "noticing", p.timeUntil(time.Minute, func() bool { return !p.a.up() }), silence/3, silence+2*tick)
}

// delay keeps the first node waiting, once for each time given.
func (p *pair) delay(delays ...time.Duration) {
	for _, delay := range delays {
		p.a.paused = true
		p.run(delay)
		p.a.paused = false
		p.run(10 * tick)
	}
}

func TestAPatientNodeSecondsAPeerOnlyAfterAPlainSilence(t *testing.T) {
	p := sharing(true)
	p.delay(500*time.Millisecond, 500*time.Millisecond)
	p.run(200 * time.Millisecond)
	p.b.paused = true
	seconded := func() bool { p.a.Second(2); return !p.a.up() }
	within(t, "seconding", p.timeUntil(time.Minute, seconded), silence*2/3, silence*4/3+2*tick)
}

func TestANodeThatIsKeptWaitingIsPatientForAWhile(t *testing.T) {
	p := sharing(true)
	p.delay(200 * time.Millisecond)
	within(t, "giving up on a peer", p.a.Silence(), 450*time.Millisecond, 650*time.Millisecond)
	p.run(4 * time.Second)
	within(t, "giving up on a peer later", p.a.Silence(), silence, silence)
}

func TestOnlyANodeThatIsOftenVeryLateIsCrowded(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		delays      []time.Duration
		least, most time.Duration
	}{
		{[]time.Duration{100 * ms, 100 * ms}, 0, 0},
		{[]time.Duration{4000 * ms, 4000 * ms}, 0, 0},
		{[]time.Duration{400 * ms}, 200 * ms, 250 * ms},
		{[]time.Duration{400 * ms, 4000 * ms}, 800 * ms, 850 * ms},
	} {
		p := sharing(true)
		p.delay(c.delays...)
		within(t, fmt.Sprint("the crowding after ", c.delays), p.a.Crowding(), c.least, c.most)
	}
}

func TestLeewayIsOnlyForANodeThatIsKeptWaiting(t *testing.T) {
	for delay, want := range map[time.Duration]time.Duration{silence / 4: 0, silence: 2 * silence} {
		p := sharing(true)
		p.delay(delay)
		within(t, fmt.Sprint("the leeway after ", delay), p.a.Leeway(), want/2, want)
	}
}

func TestAPeersLoadLevelCountsWhileItIsHeard(t *testing.T) {
	p := sharing(true)
	p.b.SetLoadLevel(admission.Hurt)
	p.run(silence)
	heard, changes := p.a.LoadLevel(2), p.a.changes
	p.b.paused = true
	if p.run(2 * silence); heard != admission.Hurt || changes != 0 || p.a.LoadLevel(2) != admission.Easy {
		t.Errorf("its load level was %d, with %d changes, and is %d", heard, changes, p.a.LoadLevel(2))
	}
}

// Node 2 has lost its disk, and does not know that it shares anything.
func TestHeartbeatsAreAnsweredOnlyWhileTheyAreNeeded(t *testing.T) {
	p := newPair()
	p.a.share()
	if p.run(10 * time.Second); !p.a.up() {
		t.Error("a node that shares nothing is not heard")
	}
	p.a.Share(nil)
	p.run(10 * time.Second)
	if len(p.a.links)+len(p.b.links) > 0 || p.a.Silent() != nil {
		t.Errorf("%d and %d links are left", len(p.a.links), len(p.b.links))
	}
}

func TestDistanceFollowsTheSilence(t *testing.T) {
	wait := Wait{InRoom: 50 * time.Millisecond, RoundTrips: 2}
	for silence, want := range map[time.Duration]time.Duration{
		RoomSilence / 3: wait.InRoom, RoomSilence: wait.InRoom, time.Second: 390 * time.Millisecond,
	} {
		if got := NewMonitor(1, silence).Distance().For(wait); got != want {
			t.Errorf("with a silence of %v the wait is %v, want %v", silence, got, want)
		}
	}
}

func TestAFarPeerWithNoDiskIsStillHeard(t *testing.T) {
	p := &pair{a: &testNode{Monitor: NewMonitor(1, time.Second)}, b: &testNode{Monitor: NewMonitor(2, time.Second)}}
	p.a.other, p.b.other = p.b, p.a
	p.a.share()
	p.run(time.Second)
	if at := p.timeUntil(time.Minute, func() bool { return !p.a.up() }); at < time.Minute {
		t.Fatalf("it was given up after %v", at)
	}
}
