package sim

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
)

func (st *stage) stopInGoodOrder(m *machine) {
	m.stop(func() {})
	st.expect("the node had stopped", func() bool { return !m.up() })
}

func (m *machine) vouchForDisk() {
	p := m.process
	p.post(func() { p.host.VouchForDisk() })
}

// Each of the two that are left stops with a write under way, and its machine is switched off.
func TestStoryNodesAreRestartedInTurnBesideADeadOne(t *testing.T) {
	tell(t, threeNodes(), func(st *stage) {
		st.splitOff()
		dead := st.machines[st.telling%3]
		dead.cutPower()
		st.wait(2 * time.Second)
		for range 2 {
			for _, m := range st.besides(dead) {
				st.ask(st.leader(), count(st.family))
				st.stopInGoodOrder(m)
				m.cutPower()
				m.start()
				st.write()
				st.wait(time.Second)
			}
		}
	})
}

// The copy has a true seal, and its witness is up. In every other telling the leader was down at the time, and is no witness.
func TestStoryACopyFromAPlannedStopAndALaggardMustWait(t *testing.T) {
	tell(t, threeNodes(), func(st *stage) {
		a, b, c := st.cast()
		if st.telling%2 == 1 {
			a.kill()
			st.wait(time.Second)
		}
		st.stopInGoodOrder(b)
		sealed := b.drive.image()
		b.start()
		a.start()
		st.converge()
		st.wait(time.Second)
		cut := st.network.isolate(c)
		st.write()
		a.cutPower()
		b.restore(sealed)
		b.start()
		st.network.reconnect(cut)
		st.mustNotServe(b, c)
	})
}

// Only one of the survivors has the last write. The dead node returns with its disk when the story ends.
func TestStoryAVouchEndsTheWaitForAVoterThatAPowerCutHasKilled(t *testing.T) {
	tell(t, sixNodes(), func(st *stage) {
		voters := st.holders(st.ranges.byID[cell.GroupRange])
		st.move(st.watched(), voters[:3]...)
		dead, _, laggard := st.cast()
		cut := st.network.isolate(laggard)
		st.write()
		st.blackOut()
		st.network.reconnect(cut)
		for _, m := range st.besides(dead) {
			m.start()
		}
		st.mustNotServe(st.besides(dead)...)
		for _, m := range st.besides(dead) {
			m.vouchForDisk()
		}
		st.read()
		st.serveEverywhere()
		st.must(st.latest.LatestTrustEpoch() == 0, "something was given up")
	})
}

func TestStoryAVouchDoesNothingForAnEmptyDisk(t *testing.T) {
	tell(t, threeNodes(), func(st *stage) {
		a, b, c := st.cast()
		c.cutPower()
		b.wipe()
		b.start()
		for range 20 { // The leader sends it a snapshot meanwhile.
			b.vouchForDisk()
			st.ask(a, count(st.family))
			st.wait(100 * ms)
		}
		st.mustNotServe(a, b)
	})
}
