package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
)

// restoreBesides is restore for a cell of which one machine is paused, and keeps its process and its disk.
func (s *site) restoreBesides(sleeper *machine, b backup) {
	for i, m := range s.machines {
		if m != sleeper {
			m.cutPower()
			m.drive, m.forgetful = b.drives[i].image(), nil
			m.boots += 2 // No frame of the lost future gets through.
		}
	}
	s.restores++
	s.globe.cellWentBack = true
	s.latest, s.ranges, s.wiretap = b.latest, newRanges(s), newWiretap(s)
	for _, m := range s.besides(sleeper) {
		m.start()
	}
}

// The span manager is paused while the span has no standby, and the disks are copied then. When it wakes, the restored
// record names it as the owner, and it remembers being warm. The span has been failed over meanwhile.
func TestStoryAPausedSpanManagerDoesNotReopenARestoredHome(t *testing.T) {
	for _, nodes := range []int{3, 9} {
		for _, trusted := range []bool{false, true} {
			t.Run(fmt.Sprintf("%d nodes, trusted %v", nodes, trusted), func(t *testing.T) {
				tellOfGoingBack(t, nodes, func(l *orderLog, home, standby *site) {
					l.victim = home
					l.placeAndWait("early")
					bringBack := l.dropStandby(standby)
					restored := l.watched().Home
					sleeper := home.cellLeader()
					sleeper.detained = true
					sleeper.pause()
					disks := home.backUp()
					l.wait(5 * time.Second)
					bringBack()
					l.loseSpan(home, false)

					home.restoreBesides(sleeper, disks)
					l.wait(3 * time.Second)
					if trusted {
						for _, m := range home.besides(sleeper) {
							m.process.post(m.process.host.Trust)
						}
					}
					l.mustStayClosed(restored)
					sleeper.detained = false
					sleeper.resume()
					l.mustStayClosed(restored)
					l.mustNotBeAWitness(home, standby)
					l.wait(30 * time.Second)
					l.mustStayClosed(restored)
					l.reconnect()
					l.mustBeUntouched()
				})
			})
		}
	}
}

// mustNotBeAWitness fails if a cell's span manager would confirm another cell's map, or renew its leases.
func (l *orderLog) mustNotBeAWitness(s, asker *site) {
	member, _ := l.chronicle.Map.Cell(asker.name)
	l.await("a renewal from "+s.name, func() error {
		renewal, err := ask[fleet.Renewal](s, fleet.MethodRenew, fleet.RenewRequest{Cell: member.Name, CellID: member.CellID})
		l.must(!renewal.Warm && len(renewal.Grants) == 0, "%s says that it is warm, or renews leases", s.name)
		return err
	})
}
