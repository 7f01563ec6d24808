package sim

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
)

func TestSlowMachineSeeds(t *testing.T) {
	const seeds = 12
	sweep(t, RunWithSlowMachines, seedsToRun(seeds), seeds, slowMachineHappenings)
}

func probingCPU(s settings) settings {
	s.probesCPU = true
	s.clients = 2
	s.policy.SplitSize = 1 << 30 // A split would start a term, which the stories count.
	return s
}

func runForAQuarter(m *machine) { m.slowdown = slowdown{run: 10 * ms, period: 40 * ms} }

// ailments has a way to give a machine each sickness.
var ailments = map[cell.Sickness]func(*machine){
	cell.ShortOfCPU:  runForAQuarter,
	cell.SlowDisk:    func(m *machine) { m.sickness = sickness{share: 1, delay: 50 * ms} },
	cell.SlowNetwork: func(m *machine) { m.slowdown = slowdown{stallShare: 0.1} },
}

func (m *machine) verdict() cell.Sickness { return m.process.host.StatusReport().Sick }

func (m *machine) leads() bool { return len(m.process.host.Led()) > 0 }

// startSteadyLoad keeps the cell busy, and lets the controller balance leaders.
func (st *stage) startSteadyLoad() {
	st.unguided = false
	st.clients.start()
	st.wait(2 * time.Second)
}

// terms returns the term of every range.
func (st *stage) terms() map[cell.RangeID]uint64 {
	terms := map[cell.RangeID]uint64{}
	for _, m := range st.machines {
		for id, replica := range m.replicas() {
			terms[id] = max(terms[id], replica.Term)
		}
	}
	return terms
}

func (st *stage) mustNotLeadFor(m *machine, length time.Duration) {
	st.must(!st.until(length, m.leads), "%v was given a leadership, though its verdict is %q", m, m.verdict())
}

// The victim leads the metadata range, so the controller has to move too.
func TestStoryASickNodeLosesItsLeadershipsAndGetsThemBackLater(t *testing.T) {
	for want, strike := range ailments {
		t.Run(string(want), func(t *testing.T) {
			tell(t, probingCPU(threeNodes()), func(st *stage) {
				st.startSteadyLoad()
				victim := st.machine(st.ranges.byID[cell.GroupRange].leader)
				snapshots := st.tally[snapshotInstalled]

				strike(victim)
				st.must(st.until(time.Second, func() bool { return !victim.leads() }), "%v still leads", victim)
				st.expect("the verdict named the cause", func() bool { return victim.verdict() == want })
				st.wait(time.Second) // An election that began before the verdict may still be won, and is then undone.
				st.mustNotLeadFor(victim, 10*time.Second)
				for _, peer := range st.besides(victim) {
					st.must(peer.verdict() == "", "the healthy %v is sick of %s", peer, peer.verdict())
				}

				victim.mend()
				st.mustNotLeadFor(victim, 4*time.Second)
				st.expect("the node led again", victim.leads)
				st.must(st.tally[snapshotInstalled] == snapshots, "a replica was copied")
			})
		})
	}
}

// The controller gives no orders here, because it would take up to a second to correct an uneven division.
func TestStoryASickNodeDividesItsLeadershipsEvenly(t *testing.T) {
	settings := probingCPU(threeNodes())
	settings.policy.RangesPerNode = 4
	tell(t, settings, func(st *stage) {
		victim, b, c := st.cast()
		var led []*history
		for _, id := range slices.Sorted(maps.Keys(st.ranges.byID)) {
			if h := st.ranges.byID[id]; h.Bounds.Table == st.family.Table && h.leader == victim.id {
				led = append(led, h)
			}
		}
		st.must(len(led) == 4, "%v leads %d ranges of the table", victim, len(led))

		runForAQuarter(victim)
		st.expect("the node led nothing", func() bool { return !victim.leads() })
		st.wait(time.Second)
		received := map[cell.NodeID]int{}
		for _, h := range led {
			received[h.leader]++
		}
		st.must(received[b.id] == 2 && received[c.id] == 2, "the nodes received %v", received)
	})
}

func TestStoryASickNodeStillVotes(t *testing.T) {
	tell(t, probingCPU(threeNodes()), func(st *stage) {
		_, sick, other := st.cast()
		runForAQuarter(sick)
		st.expect("the node was sick", func() bool { return sick.verdict() != "" })
		st.leader().kill()
		st.write() // This needs the sick node's vote, and its acknowledgment.
		st.expect("the healthy node led", func() bool { return st.leader() == other })
	})
}

func TestStoryANodeThatFlapsWaitsLongerEachTime(t *testing.T) {
	tell(t, probingCPU(threeNodes()), func(st *stage) {
		st.unguided = false
		victim := st.leader()
		for _, probation := range []time.Duration{5 * time.Second, 10 * time.Second, 20 * time.Second} {
			runForAQuarter(victim)
			st.expect("the node led nothing", func() bool { return !victim.leads() })
			victim.mend()
			st.mustNotLeadFor(victim, probation-time.Second)
			st.expect("the node led again", victim.leads)
		}
	})
}

func TestStoryNothingMovesWhenSlownessIsNoSickness(t *testing.T) {
	for name, strike := range map[string]func(*stage){
		"all short of CPU": func(st *stage) { st.each(ailments[cell.ShortOfCPU]) },
		"all disks slow":   func(st *stage) { st.each(ailments[cell.SlowDisk]) },
		"its own load": func(st *stage) {
			runForAQuarter(st.leader())
			st.leader().slowdown.ownLoad = true
		},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, probingCPU(threeNodes()), func(st *stage) {
				st.startSteadyLoad()
				before := st.terms()
				strike(st)
				isSick := func(m *machine) bool { return m.verdict() != "" }
				for range 100 {
					st.wait(100 * ms)
					st.must(!slices.ContainsFunc(st.machines, isSick), "%v fell sick", st.those(isSick))
				}
				st.must(maps.Equal(before, st.terms()), "the terms went from %v to %v", before, st.terms())
			})
		})
	}
}

// Every replica writes the same entries, so heavy load saturates every disk. Their stalls still come at different
// moments, as each store flushes and compacts. The very first stall cannot be told from a fault.
func TestStorySaturatedDisksDoNotMakeTheirNodesSickInTurn(t *testing.T) {
	for name, spell := range map[string]struct {
		sickness      sickness
		length, pause time.Duration
	}{
		"one long sync":   {sickness{share: 1, delay: 400 * ms}, 50 * ms, 500 * ms},
		"many slow syncs": {sickness{share: 1, delay: 60 * ms}, 900 * ms, 600 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, probingCPU(threeNodes()), func(st *stage) {
				st.startSteadyLoad()
				isSick := func(m *machine) bool { return m.verdict() != "" }
				wait := func(length time.Duration) {
					mostAreSick := st.until(length, func() bool { return len(st.those(isSick)) > 1 })
					st.must(!mostAreSick, "%v are sick together", st.those(isSick))
				}
				stallInTurn := func(length time.Duration) {
					for end := st.now + length; st.now < end; {
						for _, m := range st.machines {
							m.sickness = spell.sickness
							wait(spell.length)
							m.sickness = sickness{}
							wait(spell.pause)
						}
					}
				}
				stallInTurn(12 * time.Second)
				before := st.terms()
				stallInTurn(10 * time.Second)
				st.must(maps.Equal(before, st.terms()), "the terms went from %v to %v", before, st.terms())
			})
		})
	}
}

func TestStoryNoNodeIsSickWhenEveryStoreFallsBehind(t *testing.T) {
	tell(t, withNoBuffer(threeNodes()), func(st *stage) {
		before := st.terms()
		st.each(func(m *machine) { m.sickness.flushDelay = 1500 * ms })
		st.ask(st.leader(), count(st.family))
		isSick := func(m *machine) bool { return m.verdict() != "" }
		someAreSick := st.until(3*time.Second, func() bool { return len(st.those(isSick)) > 0 })
		st.must(!someAreSick, "%v fell sick", st.those(isSick))
		st.must(maps.Equal(before, st.terms()), "the terms went from %v to %v", before, st.terms())
	})
}
