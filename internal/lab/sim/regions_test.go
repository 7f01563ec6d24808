package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
)

// withFullDirectory has the directory of a real fleet. Other stories make do with three nodes,
// which cost less to simulate.
func withFullDirectory() fleetSettings {
	s := plainFleet()
	s.directory = fleet.DirectoryVoters
	return s
}

func (sc *scene) expectDirectoryVoters(count int) {
	sc.expect(fmt.Sprintf("the directory had %d voters", count), func() bool {
		group := sc.directory.latest.Group()
		return group.Settled() && len(group.With(cell.Voter)) == count
	})
}

// loseRegionOf cuts the power of a cell, and of the directory's machines in its region. It
// returns once the directory has a leader elsewhere.
func (sc *scene) loseRegionOf(lost *site) {
	lost.each((*machine).cutPower)
	for _, m := range sc.directoryIn(lost.region) {
		m.cutPower()
	}
	sc.expect("the directory had a leader", func() bool { return sc.directory.cellLeader().up() })
}

// directoryFollower returns a machine of the directory that is up and does not lead.
func (sc *scene) directoryFollower() *machine {
	followers := slices.DeleteFunc(sc.directory.besides(sc.directory.cellLeader()), func(m *machine) bool { return !m.up() })
	return pick(sc.dice, followers...)
}

func restart(m *machine) {
	m.kill()
	m.start()
}

// restartAndElect restarts the directory's leader, and has the new process win the next election,
// so that no other leader has had the time to record that process.
func (sc *scene) restartAndElect() {
	leader := sc.directory.cellLeader()
	others := sc.directory.besides(leader)
	cut := sc.directory.network.block(others, others)
	restart(leader)
	sc.expect("the restarted machine led", func() bool {
		return leader.replicas()[cell.GroupRange].Leader == leader.id
	})
	sc.directory.network.unclog(cut)
}

// The watched span's standby is in the lost region, so only the directory can renew its lease.
func TestStoryARegionAndOneMoreMachineAreLost(t *testing.T) {
	for name, strike := range map[string]func(*scene){
		"the directory's leader dies":     func(sc *scene) { sc.directory.cellLeader().cutPower() },
		"the directory's leader restarts": (*scene).restartAndElect,
		"a directory follower restarts":   func(sc *scene) { restart(sc.directoryFollower()) },
		"a directory follower loses its disk": func(sc *scene) {
			m := sc.directoryFollower()
			m.wipe()
			m.start()
		},
		"a surviving cell's leader dies":     func(sc *scene) { sc.home.cellLeader().cutPower() },
		"a surviving cell's leader restarts": func(sc *scene) { restart(sc.home.cellLeader()) },
	} {
		t.Run(name, func(t *testing.T) {
			tellOfFleet(t, withFullDirectory(), func(sc *scene) {
				sc.expectDirectoryVoters(sc.settings.directory)
				sc.loseRegionOf(sc.standby)
				sc.wait(time.Second)
				strike(sc)
				sc.serveAndFailOverStandby()
			})
		})
	}
}

// serveAndFailOverStandby demands that the watched span serve for longer than a lease, and that every
// span serve after its standby's cell has been failed over.
func (sc *scene) serveAndFailOverStandby() {
	for range 5 {
		sc.wait(fleet.LeaseTerm / 4)
		sc.serve(sc.write())
	}
	sc.must(sc.failOver(sc.standby, anyLoss).Spans > 0, "the failover promoted nothing")
	for _, list := range sc.chronicle.Lists {
		sc.serve(sc.shoppers.newShopper(nil).write(list, false))
	}
}

// A directory that has no spare for a dead voter goes down to seven voters. Those must still
// outlive a region, and become nine again when the machines are back.
func TestStoryARegionIsLostLongAfterAnotherMachine(t *testing.T) {
	tellOfFleet(t, withFullDirectory(), func(sc *scene) {
		sc.expectDirectoryVoters(fleet.DirectoryVoters)
		pick(sc.dice, sc.directoryIn(sc.home.region)...).cutPower()
		sc.expectDirectoryVoters(fleet.DirectoryVoters - 2)
		sc.loseRegionOf(sc.standby)
		sc.serveAndFailOverStandby()
		sc.directory.calm()
		sc.expectDirectoryVoters(fleet.DirectoryVoters)
	})
}

// Two restarted machines and a lost region are five disks of nine that may lack a write, so
// the four others are not enough to show that neither disk is old.
func TestStoryTwoRestartsAndALostRegionMustWait(t *testing.T) {
	tellOfFleet(t, withFullDirectory(), func(sc *scene) {
		sc.expectDirectoryVoters(sc.settings.directory)
		sc.loseRegionOf(sc.third)
		first := sc.directory.cellLeader()
		second := sc.directoryFollower()
		restart(first)
		restart(second)
		led := sc.until(5*time.Second, func() bool { return first.replicas()[cell.GroupRange].Leader != 0 })
		sc.must(!led, "the directory has a leader, though its disks may be old")
	})
}
