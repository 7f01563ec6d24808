package sim

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/replication/multiraft"
)

// A cleanup deletes the log on every node. The stores lack the last writes, and each node can tell.
func TestStoryReplicasThatHaveAllLostTheirLogsDoNotServe(t *testing.T) {
	tell(t, threeNodes(), func(st *stage) {
		a, b, c := st.cast()
		all := []*machine{a, b, c}
		st.wait(2 * time.Second)
		st.write()
		var kept []*drive
		for _, m := range all {
			m.cutPower()
			kept = append(kept, m.drive.image())
			m.drive.log = newDrive(st.dice, nil).log
			m.forget(bitFlipped)
		}
		for range 2 { // The second start finds a log, which must still tell of the loss.
			for _, m := range all {
				m.start()
			}
			st.wait(2 * time.Second)
			st.mustNotServe(all...)
			for _, m := range all {
				m.cutPower()
			}
		}
		for i, m := range all {
			m.restore(kept[i])
		}
	})
}

// If a node stored its first replica before its log had any record, a power cut in between would look like that cleanup.
func TestStoryANewRangeStartsThoughItsNodesLosePowerBeforeTheirFirstSync(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+seedsToRun(tellings); seed++ {
		outcome := play(newWorld(seed, openTrace(t)), plainSettings(7, 5), func(s *site) {
			for _, m := range s.machines[3:] {
				s.every(ms/20, func() bool {
					if len(m.replicas()) == 0 {
						return true
					}
					m.cutPower()
					return false
				})
			}
			s.wait(3 * time.Second)
			s.heal()
		})
		if outcome.Failure != nil {
			t.Fatalf("seed %d failed %v\n%s", seed, outcome.Failure, replay(t, seed))
		}
	}
}

// A node that is short of space deletes the store that it has set aside, but only while its ranges can do without that.
func TestStoryStoresThatWereSetAsideAreKeptWhileARangeHasNoLeader(t *testing.T) {
	tell(t, threeNodes(), func(st *stage) {
		leader, a, b := st.cast()
		a.loseStore()
		a.setSpace(multiraft.Low)
		a.start()
		st.expect("a knew that its ranges are led", a.process.host.AllRangesAreLed)
		_, holds := a.replicas()[st.watched().ID]
		st.must(!holds, "a had room for a snapshot")

		b.kill()
		if st.telling%2 == 1 { // The leader may have had time to send a snapshot that its range needs.
			st.wait(15 * time.Second)
			_, holds = a.replicas()[st.watched().ID]
			st.must(holds || !a.process.host.AllRangesAreLed(), "a would delete what may be its range's second copy")
		}
		leader.kill()
		st.wait(15 * time.Second)
		st.must(!a.process.host.AllRangesAreLed(), "a would delete what may be its ranges' last copy")
		a.setSpace(multiraft.Roomy)
	})
}
