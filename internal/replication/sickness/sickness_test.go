package sickness

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
)

const (
	ms = time.Millisecond

	step           = 10 * ms // Each node takes one sample of its CPU and its disk in each.
	heartbeatEvery = 20 * ms
)

// A machine is a Detector, and the conditions that a script puts it under.
type machine struct {
	Detector
	id cell.NodeID

	cpuDelay   time.Duration
	cpuShare   float64 // Of its processors, that it uses.
	waitPerRun float64 // The time that its threads spend in the run queue, over the time that they run.
	syncTime   time.Duration
	syncBytes  int
	readTime   time.Duration // Of each read. One follows another.
	paused     bool

	wasSick cell.Sickness // At any time.
}

// A connection carries heartbeats in order from one machine to another, as TCP does.
type connection struct {
	from, to    *machine
	delay       time.Duration
	stallChance float64 // For each heartbeat, that it waits for TCP's timer and holds up those behind it.
	inFlight    []heartbeat
}

type heartbeat struct {
	Message
	arrives time.Duration // Unless one before it is later.
}

// A rig is a busy cell in which every node shares a range with every other.
type rig struct {
	t           testing.TB
	now         time.Duration
	usualRTT    time.Duration
	random      *rand.Rand
	machines    []*machine
	connections []*connection
}

func newRig(t testing.TB, nodes int) *rig {
	r := &rig{t: t, random: rand.New(rand.NewPCG(1, 2))}
	for i := range nodes {
		m := &machine{id: cell.NodeID(i + 1)}
		for _, other := range r.machines {
			r.connections = append(r.connections, &connection{from: m, to: other}, &connection{from: other, to: m})
		}
		r.machines = append(r.machines, m)
	}
	r.heal()
	r.run(time.Second)
	return r
}

func (r *rig) heal() {
	for _, m := range r.machines {
		m.cpuDelay = ms / 2
		m.cpuShare = 0.2
		m.waitPerRun = 0.1
		m.syncTime = ms
		m.syncBytes = 4 << 10
	}
	for _, c := range r.connections {
		c.stallChance = 0
	}
}

func (r *rig) run(length time.Duration) {
	for end := r.now + length; r.now < end; {
		r.now += step
		for _, m := range r.machines {
			if !m.paused {
				r.sample(m)
			}
		}
		for _, c := range r.connections {
			r.carry(c)
		}
		for _, m := range r.machines {
			if !m.paused {
				m.Advance(r.now, r.usualRTT)
			}
			if sickness := m.Sickness(r.now); sickness != "" {
				m.wasSick = sickness
			}
		}
	}
}

func (r *rig) sample(m *machine) {
	used := time.Duration(m.cpuShare * float64(step))
	waiting := time.Duration(m.waitPerRun * float64(used))
	m.NoteCPU(CPUSample{TimerDelay: m.cpuDelay, Running: used, Waiting: waiting, Elapsed: step, Used: used})
	if m.readTime > 0 {
		wait := r.now % m.readTime
		m.NoteDiskWaits(r.now, DiskWaits{Store: wait, Read: wait}, 0)
	}
	if m.syncTime > 0 {
		m.NoteSync(m.syncTime+m.cpuDelay, m.syncBytes)
	}
}

func (r *rig) carry(c *connection) {
	if r.now%heartbeatEvery == 0 && !c.from.paused {
		sent := heartbeat{Message: c.from.Heartbeat(c.to.id, r.now), arrives: r.now + c.delay}
		if r.random.Float64() < c.stallChance {
			sent.arrives += 200 * ms
		}
		c.inFlight = append(c.inFlight, sent)
	}
	for len(c.inFlight) > 0 && r.now >= c.inFlight[0].arrives && !c.to.paused {
		c.to.Receive(c.from.id, c.inFlight[0].Message, r.now)
		c.inFlight = c.inFlight[1:]
	}
}

// pause stops a machine once.
func (r *rig) pause(m *machine, length time.Duration) {
	m.paused = true
	r.run(length)
	m.paused = false
	m.NoteCPU(CPUSample{TimerDelay: length, Elapsed: length})
	m.NoteSync(length, 0)
}

// expectEverSick checks which machines have been sick so far, and why. Those beyond the list must never have been.
func (r *rig) expectEverSick(want ...cell.Sickness) {
	r.t.Helper()
	var got []cell.Sickness
	for _, m := range r.machines {
		got = append(got, m.wasSick)
	}
	want = append(want, make([]cell.Sickness, len(got)-len(want))...)
	if !slices.Equal(got, want) {
		r.t.Errorf("by %v the nodes had been sick of %q, want %q", r.now, got, want)
	}
}

// timeUntilWell heals every machine, and returns how long the first stays sick.
func (r *rig) timeUntilWell() time.Duration {
	r.heal()
	began := r.now
	for r.machines[0].Sickness(r.now) != "" {
		r.run(step)
	}
	return (r.now - began).Round(time.Second)
}

func starve(_ *rig, m *machine) { m.cpuDelay = 15 * ms }

// ailments has a way to give a machine each sickness.
var ailments = map[cell.Sickness]func(*rig, *machine){
	cell.ShortOfCPU: starve,
	cell.SlowDisk:   func(_ *rig, m *machine) { m.syncTime = 30 * ms },
	cell.SlowNetwork: func(r *rig, m *machine) {
		for _, c := range r.connections {
			if c.from == m { // Only what it sends is lost, which it can learn only from its peers' echoes.
				c.stallChance = 0.2
			}
		}
	},
}

func TestOneSlowNodeIsSickWithinASecondAndItsPeersAreNot(t *testing.T) {
	for sickness, strike := range ailments {
		for _, nodes := range []int{3, 9} {
			r := newRig(t, nodes)
			strike(r, r.machines[0])
			r.run(800 * ms)
			r.expectEverSick(sickness)
			r.run(time.Minute)
			r.expectEverSick(sickness)
			if got := r.machines[0].Sickness(r.now); got != sickness {
				t.Errorf("after a minute of %s among %d nodes, the verdict is %q", sickness, nodes, got)
			}
			if got := r.timeUntilWell(); got != firstProbation {
				t.Errorf("%s lasted for %v after its cure, want %v", sickness, got, firstProbation)
			}
		}
	}
}

// At half of full load, such a node begins to refuse requests after a little over half a second.
func TestANodeThatHardlyRunsIsSickAfterThreeWindows(t *testing.T) {
	r := newRig(t, 3)
	starve(r, r.machines[0])
	r.run(3*windowLength + step)
	r.expectEverSick(cell.ShortOfCPU)
}

func TestFourBriefPausesAreNoSickness(t *testing.T) {
	r := newRig(t, 3)
	for range 4 {
		r.pause(r.machines[0], 80*ms)
		r.run(220 * ms)
	}
	r.run(time.Second)
	r.expectEverSick()
}

func TestAThirdOfACellCanBeSickTogether(t *testing.T) {
	for sickness, strike := range ailments {
		r := newRig(t, 9)
		for _, m := range r.machines[:3] {
			strike(r, m)
		}
		r.run(time.Second)
		r.expectEverSick(sickness, sickness, sickness)
	}
}

func TestNoNodeIsSickWhenMostOrAllSlowDownTogether(t *testing.T) {
	for _, strike := range ailments {
		for _, slow := range []int{4, 5} {
			r := newRig(t, 5)
			for _, m := range r.machines[:slow] {
				strike(r, m)
			}
			r.run(time.Minute)
			r.heal()
			r.run(time.Second)
			r.expectEverSick()
		}
	}
}

func TestANodeThatIsFarSlowerThanSlowPeersIsSick(t *testing.T) {
	r := newRig(t, 3)
	for _, m := range r.machines {
		m.syncTime = 15 * ms
	}
	r.machines[0].syncTime = 30 * ms
	r.run(10 * time.Second)
	r.expectEverSick()
	r.machines[0].syncTime = 80 * ms
	r.run(time.Second)
	r.expectEverSick(cell.SlowDisk)
}

func TestAHarmlessDelayIsNoSicknessHoweverQuickThePeers(t *testing.T) {
	r := newRig(t, 3)
	r.machines[0].cpuDelay = 3 * ms
	r.machines[1].syncTime = 8 * ms
	r.run(time.Minute)
	r.expectEverSick()
}

func TestANodeThatIsSlowFromItsOwnLoadIsNotSick(t *testing.T) {
	r := newRig(t, 3)
	for _, strike := range ailments {
		strike(r, r.machines[0])
	}
	r.machines[0].cpuShare = 0.95
	r.run(time.Minute)
	r.expectEverSick()
}

func TestANodeWithBusyNeighborsIsSickThoughItsTimersAreOnTime(t *testing.T) {
	r := newRig(t, 3)
	r.machines[0].waitPerRun = 1.5 // It gets 40% of what it asks for.
	r.run(800 * ms)
	r.expectEverSick(cell.ShortOfCPU)
}

func TestTheBusiestNodeOnACrowdedMachineIsNotSick(t *testing.T) {
	r := newRig(t, 5)
	for i, share := range []float64{0.6, 0.1, 0.01, 0.01, 0.01} {
		r.machines[i].cpuShare = share
	}
	r.run(5 * time.Second)
	for _, m := range r.machines {
		m.waitPerRun = 2
	}
	r.machines[0].cpuDelay = 30 * ms // Its goroutines wait for each other.
	r.run(time.Minute)
	r.expectEverSick()
}

// The event loop is one goroutine, so it can be overloaded while most of the node's processors are idle.
func TestHeartbeatsThatWaitForTheNodesOwnEventLoopAreNotASlowNetwork(t *testing.T) {
	r := newRig(t, 3)
	m := r.machines[0]
	for range 100 {
		m.paused = true
		r.run(200 * ms)
		m.paused = false
		m.NoteLateIteration(200 * ms)
		r.run(50 * ms)
	}
	r.expectEverSick()
}

// Every node waits for a processor, and the one with the most to write has its syncs interrupted.
func TestASyncThatWaitsForAProcessorIsNotASlowDisk(t *testing.T) {
	r := newRig(t, 3)
	for _, m := range r.machines {
		m.cpuShare = 0.1
		m.waitPerRun = 4
	}
	r.machines[0].syncTime = 30 * ms
	r.run(time.Minute)
	r.expectEverSick()
}

func TestNoNodeIsSickWhenAllHaveSlowSpellsAtDifferentMoments(t *testing.T) {
	r := newRig(t, 3)
	for spell := range 100 {
		starve(r, r.machines[spell%3])
		r.run(200 * ms)
		r.heal()
	}
	r.expectEverSick()
}

// crowdByTurns gives one machine after another busy neighbors, for two seconds each.
func (r *rig) crowdByTurns(rounds int) {
	for turn := range rounds * len(r.machines) {
		r.machines[turn%len(r.machines)].waitPerRun = 2
		r.run(2 * time.Second)
		r.heal()
	}
}

func TestNodesThatAreShortOfCPUByTurnsStopFallingSickButOneThatLimpsStillDoes(t *testing.T) {
	limps := []func(*machine){func(m *machine) { starve(nil, m) }, func(m *machine) { m.waitPerRun = 7 }}
	for _, nodes := range []int{3, 6, 9} {
		for _, limp := range limps {
			r := newRig(t, nodes)
			r.crowdByTurns(2)
			for _, m := range r.machines {
				m.wasSick = ""
			}
			r.crowdByTurns(10)
			r.expectEverSick()

			limp(r.machines[0])
			r.run(800 * ms)
			r.expectEverSick(cell.ShortOfCPU)
		}
	}
}

func TestANodeThatHardlyRunsIsSickThoughItsPeersHaveLatelyBeenAsSlow(t *testing.T) {
	r := newRig(t, 3)
	for _, m := range r.machines[1:] {
		starve(r, m)
	}
	r.run(3 * time.Second)
	r.heal()
	r.run(time.Second)
	starve(r, r.machines[0])
	r.run(800 * ms)
	r.expectEverSick(cell.ShortOfCPU)
}

func TestThePeersSpellsAreForgotten(t *testing.T) {
	r := newRig(t, 3)
	r.crowdByTurns(2)
	r.run(2*spellMemory + time.Second)
	r.machines[0].waitPerRun = 2
	r.run(800 * ms)
	if got := r.machines[0].Sickness(r.now); got != cell.ShortOfCPU {
		t.Errorf("the verdict is %q", got)
	}
}

func TestLargeWritesAreNotASlowDisk(t *testing.T) {
	r := newRig(t, 3)
	r.machines[0].syncTime = 80 * ms
	r.machines[0].syncBytes = 8 << 20
	r.run(time.Minute)
	r.expectEverSick()
}

func TestADiskIsNotComparedWithIdleOnes(t *testing.T) {
	r := newRig(t, 9)
	for _, m := range r.machines {
		m.syncTime = 0
	}
	r.run(5 * time.Second)
	for _, m := range r.machines[:3] {
		m.syncTime = 30 * ms
	}
	r.run(time.Minute)
	r.expectEverSick()
}

func TestOneLossyLinkMakesNeitherEndSick(t *testing.T) {
	r := newRig(t, 3)
	r.connections[0].stallChance = 0.2
	r.connections[1].stallChance = 0.2
	r.run(time.Minute)
	r.expectEverSick()
}

func TestOneBriefCutIsNoSickness(t *testing.T) {
	r := newRig(t, 5)
	for _, c := range r.connections {
		if c.from.id == 1 || c.to.id == 1 {
			c.inFlight = []heartbeat{{Message: c.from.Heartbeat(c.to.id, r.now), arrives: r.now + 700*ms}}
		}
	}
	r.run(5 * time.Second)
	r.expectEverSick()
}

func TestAFarNodeIsNotSickIfTheCellExpectsItsRoundTrip(t *testing.T) {
	for usualRTT, want := range map[time.Duration]cell.Sickness{0: cell.SlowNetwork, 170 * ms: ""} {
		r := newRig(t, 3)
		r.usualRTT = usualRTT
		for _, c := range r.connections {
			if c.from.id == 1 || c.to.id == 1 {
				c.delay = 80 * ms
			}
		}
		r.run(10 * time.Second)
		r.expectEverSick(want)
	}
}

func TestRarePausesAreNoSicknessButFrequentOnesAre(t *testing.T) {
	r := newRig(t, 3)
	for _, length := range []time.Duration{50 * ms, 300 * ms, 4 * time.Second, 300 * ms, time.Minute} {
		r.pause(r.machines[0], length)
		r.run(5 * time.Second)
	}
	r.expectEverSick()
	for range 5 {
		r.pause(r.machines[0], 200*ms)
		r.run(800 * ms)
	}
	r.expectEverSick(cell.ShortOfCPU)
}

func TestEachRelapseDoublesTheProbationUntilTheNodeHasLongBeenWell(t *testing.T) {
	r := newRig(t, 3)
	var got []time.Duration
	for _, wellFor := range []time.Duration{0, 10, 10, 60, 10, 10, 300} {
		r.run(wellFor * time.Second)
		starve(r, r.machines[0])
		r.run(time.Second)
		got = append(got, r.timeUntilWell()/time.Second)
	}
	if want := []time.Duration{5, 10, 20, 40, 80, 80, 5}; !slices.Equal(got, want) {
		t.Errorf("the probations were %d seconds, want %d", got, want)
	}
}

func TestANodeThatFlapsQuicklyStaysSick(t *testing.T) {
	r := newRig(t, 3)
	for round := range 10 {
		starve(r, r.machines[0])
		r.run(time.Second)
		r.heal()
		r.run(3 * time.Second)
		if r.machines[0].Sickness(r.now) == "" {
			t.Fatalf("the node was well again after round %d", round)
		}
	}
}

func TestAHungDiskIsSickAtOnce(t *testing.T) {
	r := newRig(t, 3)
	r.machines[0].NoteDiskWaits(r.now, DiskWaits{Log: time.Second}, 0)
	r.run(step)
	r.expectEverSick(cell.SlowDisk)
	if got := r.timeUntilWell(); got != firstProbation {
		t.Errorf("the node was sick for %v, want %v", got, firstProbation)
	}
}

// wait has a machine wait for its disk, until its peers have heard of it.
func (r *rig) wait(m *machine, waits DiskWaits) {
	m.NoteDiskWaits(r.now, waits, 0)
	r.run(2 * heartbeatEvery)
}

func TestALongWaitIsExcusedOnlyWhilePeersHaveLatelyHadOneLikeIt(t *testing.T) {
	for name, c := range map[string]struct {
		peers, gap, overdue time.Duration
		want                cell.Sickness
	}{
		"a like wait":         {peers: 200 * ms, gap: 4 * time.Second, overdue: 500 * ms},
		"a far longer wait":   {peers: 200 * ms, overdue: 700 * ms, want: cell.SlowDisk},
		"after it has lapsed": {peers: 200 * ms, gap: 6 * time.Second, overdue: 100 * ms, want: cell.SlowDisk},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 3)
			r.wait(r.machines[1], DiskWaits{Log: c.peers, Store: 900 * ms})
			r.run(c.gap)
			r.machines[0].NoteOverdueEntry(r.now, c.overdue)
			r.run(step)
			r.expectEverSick(c.want)
		})
	}
}

// The node may share a range with two healthy nodes, though most of its peers have hung too.
func TestADiskThatStaysHungIsSickWhateverThePeersReport(t *testing.T) {
	for _, waits := range []DiskWaits{{Log: time.Second}, {Store: 5 * time.Second}} {
		r := newRig(t, 3)
		r.wait(r.machines[1], DiskWaits{Log: time.Minute, Store: time.Minute})
		r.wait(r.machines[0], DiskWaits{Log: waits.Log - step, Store: waits.Store - step})
		r.expectEverSick("", cell.SlowDisk)
		r.wait(r.machines[0], waits)
		r.expectEverSick(cell.SlowDisk, cell.SlowDisk)
	}
}

func TestAMildDelayIsToleratedWhileAPeerIsOverloaded(t *testing.T) {
	for syncTime, want := range map[time.Duration]cell.Sickness{20 * ms: "", 50 * ms: cell.SlowDisk} {
		r := newRig(t, 3)
		r.machines[0].NoteOverloadedPeer(r.now)
		r.machines[0].syncTime = syncTime
		r.run(neededMemory - time.Second)
		r.expectEverSick(want)
		r.run(3 * time.Second)
		r.expectEverSick(cell.SlowDisk)
	}
}

func TestAnOverloadedPeerCutsALongProbationShort(t *testing.T) {
	var d Detector
	var now time.Duration
	for range 5 {
		now = d.probation.end
		d.probation.restart(now, cell.SlowDisk)
	}
	d.NoteOverloadedPeer(now + time.Second)
	if d.Sickness(now+firstProbation-ms) == "" || d.Sickness(now+firstProbation) != "" {
		t.Errorf("the probation lasts for %v", d.probation.end-now)
	}
}
