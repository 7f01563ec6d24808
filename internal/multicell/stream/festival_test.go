package stream

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// These are the festival's machines, as journal/8400 derives them. Rates are in bytes a second.
const (
	festivalNeed   = 32e6
	festivalRanges = 5

	uplinkRate = 135e6 // What a machine can send, less what its other work does.
	applyRate  = 20e6  // What a range's leader can evaluate, with its share of a core.
	agentRate  = 70e6  // What a receiver can inflate, parse and deflate, likewise.

	storedShare = 0.6 // Of a segment, once it is deflated. The model's own entries do not compress.

	festivalValue = 20_000
	festivalRate  = int(festivalNeed) / festivalValue // Writes a second.
)

// modelMachines give a model's standby the limits of real machines. Each of the copy's ranges has its leader on a machine of
// its own, and the rows of receivers and workers are on others. Nil has no limits.
type modelMachines struct {
	round time.Duration // At least, and up to twice that.

	uplinks, loops map[int]time.Duration // When each machine's is next free.
	decided        map[int]time.Duration // When its last command was.
}

func newMachines(round time.Duration) *modelMachines {
	return &modelMachines{round: round, uplinks: map[int]time.Duration{}, loops: map[int]time.Duration{}, decided: map[int]time.Duration{}}
}

// of returns the machine that leads a command's range. The receiver's is zero.
func (ms *modelMachines) of(m *model, cmd kv.Command) int {
	const rowRanges = 10
	if cmd.Table == fleet.StreamTable {
		return int(uint64(cmd.Position()-Address("standby", 1).Position) % rowRanges)
	}
	return rowRanges + int(uint64(cmd.Position())/m.width())
}

// occupy takes a resource from when it is free, and returns when it is free again.
func occupy(free map[int]time.Duration, machine int, from, lasts time.Duration) time.Duration {
	free[machine] = max(free[machine], from) + lasts
	return free[machine]
}

func timeFor(size, rate float64) time.Duration { return time.Duration(size / rate * 1e9) }

// carry sends a command to its leader, which evaluates and replicates it, and has three batches undecided at most.
func (ms *modelMachines) carry(from *modelNode, cell string, cmd kv.Command, serve func()) {
	if ms == nil || cell != "standby" || cmd.Ops[0].Kind == kv.Call {
		serve()
		return
	}
	m, size := from.model, float64(cmd.Size())
	leader, arrived, evaluation := ms.of(m, cmd), m.now, timeFor(size, applyRate)
	if cmd.Table == fleet.StreamTable {
		size, evaluation = size*storedShare, 0
	}
	if leader != from.machine {
		arrived = occupy(ms.uplinks, from.machine, m.now, timeFor(size, uplinkRate))
	}
	round := ms.round + time.Duration(m.dice.Int64N(int64(ms.round)))
	place := time.Duration(min(1, size/maxApply) * float64(round) / 3)
	m.at(occupy(ms.loops, leader, arrived, max(evaluation, place)), func() {
		sent := occupy(ms.uplinks, leader, m.now, timeFor(2*size, uplinkRate))
		m.at(occupy(ms.decided, leader, sent+round, 0), serve)
	})
}

// receive charges a node for all that it will do with some entries.
func (ms *modelMachines) receive(n *modelNode, size int) {
	if ms != nil {
		n.busyUntil = max(n.busyUntil, n.now) + timeFor(float64(size), agentRate)
	}
}

func newFestivalModel(t testing.TB, round time.Duration) *model {
	m := newModel(festivalRanges)
	t.Cleanup(m.close)
	m.machines = newMachines(round)
	m.connecting = 640 * time.Millisecond
	m.run(4*time.Second, 10)
	m.valueSize = festivalValue
	return m
}

// depose has a node lose all that it leads, to one that has no connections yet.
func (m *model) depose(n *modelNode) {
	n.deposed = true
	n.set.Review()
	n.runBy(m.now)
}

func (m *model) moveLeader(standbyRange int) {
	place := modelPlace{"standby", m.bounds(101, standbyRange).First}
	if n := m.others[place]; n != nil {
		delete(m.others, place)
		m.deposed = append(m.deposed, n)
		m.depose(n)
	}
}

// moveReceiver starts another receiver. The old one learns of that only after some time.
func (m *model) moveReceiver(lingers time.Duration) {
	old := m.receiver
	m.deposed = append(m.deposed, old)
	m.at(m.now+lingers, func() { m.depose(old) })
	m.receiver = m.newNode("standby", true)
	m.receiver.set.Follow(old.set.serial, old.set.fleet)
	m.receiver.set.Review()
	m.receiver.runBy(m.now)
}

// stallLink has the home answer no pull for a time.
func (m *model) stallLink(lasts time.Duration, writesPerSecond int) {
	m.refuses = func(cmd kv.Command) bool { return cmd.Table == 100 }
	m.run(lasts, writesPerSecond)
	m.refuses = nil
}

// behind returns the time in which the home took the writes that the standby lacks.
func (m *model) behind(writesPerSecond int) time.Duration {
	return timeFor(float64(m.written-m.applied), float64(writesPerSecond))
}

// sell writes at the festival's rate, and returns the worst time by which the standby was behind.
func (m *model) sell(lasts time.Duration) (worst time.Duration) {
	const step = 50 * time.Millisecond
	for range lasts / step {
		m.run(step, festivalRate)
		worst = max(worst, m.behind(festivalRate))
	}
	return worst
}

// catchUpSpeed returns how many times the festival's need a stream carries, once it has fallen behind.
func (m *model) catchUpSpeed() float64 {
	const timed = 3 * time.Second
	m.stallLink(7*time.Second, festivalRate)
	m.sell(2 * time.Second)
	before := m.applied
	m.sell(timed)
	return float64(m.applied-before) / float64(festivalRate) / timed.Seconds()
}

func TestAStreamHasTwiceTheSpeedThatTheFestivalNeeds(t *testing.T) {
	m := newFestivalModel(t, 20*time.Millisecond)
	if worst := m.sell(4 * time.Second); worst > 1500*time.Millisecond {
		t.Errorf("as the sale began, the standby fell %v behind", worst)
	}
	if speed := m.catchUpSpeed(); speed < 2 {
		t.Errorf("it catches up at %.2f times the rate of the writes", speed)
	}
	m.mustCatchUp(t)
}

func TestWorkersKeepUpThoughRoundsAreSlow(t *testing.T) {
	m := newFestivalModel(t, 50*time.Millisecond)
	m.sell(9 * time.Second)
	if worst := m.sell(time.Second); worst > 2*time.Second {
		t.Errorf("the standby is %v behind", worst)
	}
	m.mustCatchUp(t)
}

func TestTheStatedLagFallsWhileWorkersKeepFailing(t *testing.T) {
	const rate = festivalRate / 2
	m := newFestivalModel(t, 20*time.Millisecond)
	m.connecting, m.crowded = 0, true
	m.run(4*time.Second, rate)
	m.stallLink(5*time.Second, rate)
	for i := range 4 {
		m.run(1500*time.Millisecond, rate)
		m.moveLeader(i % 2)
	}
	if stated, behind := m.run(time.Millisecond, rate)[0], m.behind(rate); stated > behind+2*time.Second {
		t.Errorf("the standby is %v behind, and its stated lag is %v", behind, stated)
	}
}

func TestASpanIsDividedAgainOnceItsCopyHasSplit(t *testing.T) {
	m := newModel(4)
	defer m.close()
	m.run(divideAfter, 10)
	m.valueSize, m.unsplit = festivalValue, 2
	m.run(2*divideAfter, festivalRate/2)
	before := len(m.workers())
	m.unsplit = 0
	if m.run(divideAfter+time.Second, festivalRate/2); before != 2 || len(m.workers()) != 4 {
		t.Errorf("%d workers have become %d", before, len(m.workers()))
	}
	m.mustCatchUp(t)
}

func TestOneSlowNodeOfTheHomeIsNotTakenForANarrowLink(t *testing.T) {
	m := newModel(4)
	defer m.close()
	m.run(divideAfter, 10)
	m.valueSize = festivalValue
	m.run(divideAfter, festivalRate/2)
	before := m.workers()
	m.slowness = maxStrideTrip + 100*time.Millisecond
	m.run(maxStrideTrip+flightTime, festivalRate/2)
	m.slowness = 0
	if m.run(time.Second, festivalRate/2); len(before) != 4 || !slices.Equal(m.workers(), before) {
		t.Errorf("the workers %v have become %v", before, m.workers())
	}
	m.mustCatchUp(t)
}

// BenchmarkFestival needs -benchtime=1x.
func BenchmarkFestival(b *testing.B) {
	for _, round := range []time.Duration{20 * time.Millisecond, 50 * time.Millisecond, 100 * time.Millisecond} {
		for _, crowded := range []bool{false, true} {
			b.Run(fmt.Sprintf("round=%v/crowded=%v", round, crowded), func(b *testing.B) {
				m := newFestivalModel(b, round)
				m.crowded = crowded
				b.ReportMetric(m.sell(12*time.Second).Seconds(), "start-s")
				b.ReportMetric(slices.Max(m.run(3*time.Second, festivalRate)).Seconds(), "steady-lag-s")
				var afterMoves time.Duration
				for i := range festivalRanges {
					m.moveLeader(i)
					afterMoves += m.sell(5 * time.Second)
				}
				b.ReportMetric(afterMoves.Seconds()/festivalRanges, "new-leader-s")
				m.moveReceiver(0)
				b.ReportMetric(m.sell(8*time.Second).Seconds(), "new-receiver-s")
				b.ReportMetric(m.behind(festivalRate).Seconds(), "then-s")
				b.ReportMetric(m.catchUpSpeed(), "x-need")
			})
		}
	}
}
