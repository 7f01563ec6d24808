package rounds

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
)

const step = 10 * time.Microsecond

// A model is a node whose rounds take a fixed time, with requests that arrive at random, and callers that block.
type model struct {
	pacer   *Pacer
	rand    *rand.Rand
	round   time.Duration
	delay   time.Duration // What the usual round takes beyond the quickest.
	crowded bool
	offset  time.Duration // Of the cell time from the node's own.
	phase   time.Duration // A round is in phase if its cell time is a multiple of this.
	rate    float64

	now, nextArrival time.Duration
	returning        []time.Duration // When each blocking caller next sends.
	open, blocking   int             // The requests that are waiting.
	oldest           time.Duration
}

type result struct {
	rounds, inPhase, served int
	longestWait             time.Duration
}

func newModel(rate float64, callers int) *model {
	m := &model{rand: rand.New(rand.NewPCG(1, 2)), round: time.Millisecond, phase: MaxTick, rate: rate, returning: make([]time.Duration, callers)}
	m.pacer = NewPacer(m)
	return m
}

func (m *model) Crowded() bool                { return m.crowded }
func (m *model) QuickestRound() time.Duration { return m.round }
func (m *model) UsualRound() time.Duration    { return m.round + m.delay }

func (m *model) run(d time.Duration) (r result) {
	m.nextArrival = m.now
	for end := m.now + d; m.now < end; m.now += step {
		m.arrive()
		waiting := m.open + m.blocking
		if !m.pacer.Due(m.now, waiting) {
			continue
		}
		m.pacer.Took(m.now, kv.Timestamp((m.now + m.offset).Microseconds()), waiting)
		if waiting > 0 {
			r.rounds, r.served, r.longestWait = r.rounds+1, r.served+waiting, max(r.longestWait, m.now-m.oldest)
			if (m.now+m.offset)%m.phase == 0 {
				r.inPhase++
			}
		}
		for m.open = 0; m.blocking > 0; m.blocking-- {
			m.returning = append(m.returning, m.now+m.round)
		}
	}
	return r
}

func (m *model) arrive() {
	if m.open+m.blocking == 0 {
		m.oldest = m.now
	}
	for ; m.rate > 0 && m.nextArrival <= m.now; m.open++ {
		m.nextArrival += time.Duration(m.rand.ExpFloat64() / m.rate * float64(time.Second))
	}
	for ; len(m.returning) > 0 && m.returning[0] <= m.now; m.blocking++ {
		m.returning = m.returning[1:]
	}
}

func TestALoneCallerAndALightLoadNeverWait(t *testing.T) {
	for _, m := range []*model{newModel(0, 1), newModel(300, 0)} {
		m.round = 200 * time.Microsecond
		if r := m.run(5 * time.Second); r.longestWait > 0 || r.served == 0 {
			t.Errorf("at %v a second: %+v", m.rate, r)
		}
	}
}

func TestBlockingCallersKeepTheirRate(t *testing.T) {
	for _, callers := range []int{2, 8, 64, 200} {
		m := newModel(20_000, callers)
		m.run(time.Second) // They must not stay paced once the other load has gone.
		m.rate = 0
		if r, most := m.run(10*time.Second), callers*10_000; r.served < most*95/100 {
			t.Errorf("%d callers made %d calls, and would make %d with no waits", callers, r.served, most)
		}
	}
}

func TestTheTickFollowsTheLoadAndTheLatencyThatIsLeft(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		rate        float64
		round, tick time.Duration
	}{{4000, ms, 10 * ms}, {20_000, ms, 8 * ms}, {100_000, ms, 4 * ms}, {200_000, ms, 2 * ms}, {800_000, ms, 2 * ms}, {20_000, 6 * ms, 4 * ms}} {
		m := newModel(0, 4)
		m.round = c.round
		m.run(5 * time.Second) // Tests that failed must not keep it from pacing later.
		m.rate = c.rate
		m.run(3 * time.Second)
		r, want := m.run(2*time.Second), int(2*time.Second/c.tick)
		if r.rounds < want*9/10 || r.rounds > want*11/10 || r.longestWait > c.tick {
			t.Errorf("%+v: got %+v, and want about %d rounds", c, r, want)
		}
	}
}

func TestSlowRoundsGetLongTicksAtAnyRate(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		rate               float64
		round, delay, tick time.Duration
	}{{150_000, ms, 3 * ms, 4 * ms}, {150_000, ms, 8 * ms, 8 * ms}, {150_000, ms, 25 * ms, MaxTick}, {20_000, 20 * ms, 0, MaxTick}} {
		m := newModel(c.rate, 0)
		m.round, m.delay = c.round, c.delay
		m.run(time.Second)
		if r, want := m.run(time.Second), int(time.Second/c.tick); r.rounds < want*9/10 || r.rounds > want*11/10 {
			t.Errorf("%+v: got %+v, and want about %d rounds", c, r, want)
		}
	}
}

func TestTicksEndAtTheSameCellTimeOnEveryNode(t *testing.T) {
	for _, offset := range []time.Duration{0, 1230 * time.Microsecond, time.Hour + 5*time.Millisecond} {
		for rate, tick := range map[float64]time.Duration{6000: MaxTick, 20_000: 8 * time.Millisecond} {
			m := newModel(rate, 0)
			m.offset, m.phase = offset, tick
			m.run(time.Second)
			if r := m.run(time.Second); r.inPhase != r.rounds {
				t.Errorf("at %v a second, with an offset of %v: %+v", rate, offset, r)
			}
		}
	}
}

func TestACrowdedNodePacesEvenOneCaller(t *testing.T) {
	m := newModel(0, 1)
	m.crowded = true
	if r := m.run(time.Second); r.rounds > 126 || r.longestWait > MaxTick {
		t.Errorf("%+v", r)
	}
	m.returning, m.blocking = nil, 0
	if m.run(2 * MaxTick); !m.pacer.Due(m.now, 1) {
		t.Error("a request waits although the last tick found none")
	}
}

func TestAPacerThatIsOffKeepsNoRequestWaitingUntilTheNodeIsCrowded(t *testing.T) {
	m := newModel(20_000, 0)
	m.pacer.Off = true
	if r := m.run(time.Second); r.longestWait > 0 || r.served == 0 {
		t.Errorf("%+v", r)
	}
	m.crowded = true
	if r := m.run(time.Second); r.longestWait == 0 {
		t.Errorf("crowded: %+v", r)
	}
}

// runOnMachine tells the pacer how busy some nodes like its own keep a machine, at costs that were measured.
func (m *model) runOnMachine(leaders, cores float64, d time.Duration) (last result) {
	const reading, roundCost, requestCost = 250 * time.Millisecond, 2 * time.Millisecond, 12 * time.Microsecond
	for range d / reading {
		last = m.run(reading)
		used := min(time.Duration(last.rounds)*roundCost, reading) + time.Duration(last.served)*requestCost
		m.pacer.NoteBusy(min(leaders*used.Seconds()/reading.Seconds()/cores, 1))
	}
	return last
}

func TestTicksAreOnlyAsLongAsTheMachineNeeds(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		name                 string
		rate, leaders, cores float64
		tick                 time.Duration
	}{
		{"a light load", 6000, 1, 12, 0},
		{"a heavy load on a few nodes", 40_000, 3, 12, spareTick},
		{"a heavy load on a large machine", 40_000, 3, 64, spareTick},
		{"a light load on many nodes", 6000, 10, 20, MaxTick},
		{"a heavy load on many nodes", 30_000, 10, 20, 8 * ms},
	} {
		m := newModel(c.rate, 0)
		m.runOnMachine(c.leaders, c.cores, 2*time.Second)
		if r := m.runOnMachine(c.leaders, c.cores, time.Second); r.longestWait > c.tick || r.longestWait < c.tick-ms {
			t.Errorf("%s: got %+v, and want a tick of %v", c.name, r, c.tick)
		}
	}
}

func TestTicksReturnAsSoonAsTheMachineIsBusy(t *testing.T) {
	m := newModel(6000, 0)
	m.runOnMachine(1, 32, 5*time.Second)
	m.pacer.NoteBusy(1)
	m.run(100 * time.Millisecond) // A tick begins only once two requests have come together.
	if r := m.run(time.Second); r.rounds > 110 {
		t.Errorf("%+v", r)
	}
}
