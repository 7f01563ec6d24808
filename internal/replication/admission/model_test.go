package admission

import (
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// A model is a node that finishes batches one after another, at a fixed cost for each request.
type model struct {
	gate   *Gate
	now    time.Duration
	busy   time.Duration // Until when the batches that have begun keep it.
	speed  int           // Requests a second.
	sync   time.Duration
	jitter func() time.Duration // If it is set, each batch takes this much longer than sync.
	strain Strain

	pause       func() time.Duration // If it is set, it says in each step how long the event loop now loses its processor.
	pausedUntil time.Duration
	machineBusy float64 // The share of its processors' time.
	ranges      []*modelRange
}

const (
	capacity = 20_000 // Requests a second.
	step     = 500 * time.Microsecond
)

type modelRange struct {
	queue   *Queue[request]
	flows   []*flow
	begun   []begun
	unseen  []arrival // These have passed the shedder, and wait for the event loop.
	stalled bool
	slower  time.Duration // How much longer than the others its rounds take.
}

type request struct {
	flow *flow
	sent time.Duration
}

type arrival struct {
	request
	position keyspace.Position
}

type begun struct {
	requests  []request
	at, until time.Duration
}

// A flow is an open loop of like requests.
type flow struct {
	rate    float64
	cmd     kv.Command
	oneTag  bool
	urgent  bool
	written int

	due        float64
	sent       int
	refused    int
	turnedAway int
	delays     []time.Duration
}

func newModel() *model { return &model{gate: NewGate(), speed: capacity, sync: time.Millisecond} }

func (m *model) add(class Class, flows ...*flow) *modelRange {
	r := &modelRange{flows: flows, queue: NewQueue(m.gate, func(req request) { req.flow.refused++ })}
	r.queue.Class, r.queue.Bounds = class, keyspace.Whole(keyspace.TableID(len(m.ranges)))
	m.ranges = append(m.ranges, r)
	return r
}

// run forgets what the flows have counted, and plays on.
func (m *model) run(d time.Duration) { runTogether(d, m) }

func runTogether(d time.Duration, nodes ...*model) {
	for _, m := range nodes {
		for _, r := range m.ranges {
			for _, f := range r.flows {
				f.refused, f.turnedAway, f.delays = 0, 0, nil
			}
		}
	}
	for ; d > 0; d -= step {
		for _, m := range nodes {
			m.step()
			m.now += step
		}
	}
}

func (m *model) step() {
	if m.pause != nil && m.now >= m.pausedUntil {
		if d := m.pause(); d > 0 {
			m.pausedUntil, m.busy = m.now+d, max(m.busy, m.now)+d
		}
	}
	m.gate.NoteBusy(min(max(m.busy-m.now+step, 0), step))
	for _, r := range m.ranges {
		m.arrive(r)
	}
	if m.now < m.pausedUntil {
		return
	}
	m.gate.SetCellTime(kv.Timestamp(m.now.Microseconds()))
	m.gate.Advance(m.now)
	m.gate.NoteMachineBusy(m.machineBusy)
	for _, r := range m.ranges {
		for _, a := range r.unseen {
			r.queue.Push(a.request, &a.flow.cmd, a.position, a.flow.urgent)
		}
		r.unseen = r.unseen[:0]
		m.finish(r)
		r.queue.Shed()
		m.begin(r)
	}
}

func (m *model) arrive(r *modelRange) {
	for _, f := range r.flows {
		for f.due += f.rate * step.Seconds(); f.due >= 1; f.due-- {
			if !f.oneTag {
				f.sent++
			}
			f.cmd.Table = r.queue.Bounds.Table
			if p := keyspace.Position(f.sent); f.urgent || m.gate.Shedders().Admit(&f.cmd, p) {
				r.unseen = append(r.unseen, arrival{request{f, m.now}, p})
			} else {
				f.refused, f.turnedAway = f.refused+1, f.turnedAway+1
			}
		}
	}
}

func (m *model) finish(r *modelRange) {
	for ; !r.stalled && len(r.begun) > 0 && r.begun[0].until <= m.now; r.begun = r.begun[1:] {
		b := r.begun[0]
		for _, req := range b.requests {
			req.flow.delays = append(req.flow.delays, m.now-req.sent)
		}
		r.queue.Finished(Batch{Requests: len(b.requests), Wrote: true, Waited: b.at - b.requests[0].sent, Took: m.now - b.at})
	}
}

func (m *model) begin(r *modelRange) {
	b, written := begun{at: m.now}, 0
	if !r.queue.HasRoom(len(r.begun)) || m.now < r.queue.RestsUntil() {
		return
	}
	for len(b.requests) < r.queue.Allowance() && written < 512<<10 {
		req, ok := r.queue.Pop()
		if !ok {
			break
		}
		b.requests, written = append(b.requests, req), written+req.flow.written
	}
	if len(b.requests) > 0 {
		r.queue.Spend(len(b.requests), written, m.strain)
		m.busy = max(m.busy, m.now) + time.Duration(len(b.requests))*time.Second/time.Duration(m.speed)
		b.until = m.busy + m.sync + r.slower
		if m.jitter != nil {
			b.until += m.jitter()
		}
		r.begun = append(r.begun, b)
	}
}

func (f *flow) p99() time.Duration {
	slices.Sort(f.delays)
	return f.delays[len(f.delays)*99/100]
}

func wantAllServed(t *testing.T, f *flow, within time.Duration) {
	t.Helper()
	if f.refused > 0 || f.p99() > within {
		t.Errorf("%d were refused, and p99 was %v", f.refused, f.p99())
	}
}
