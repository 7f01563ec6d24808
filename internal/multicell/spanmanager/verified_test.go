package spanmanager

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/actor"
)

// trustedCell has had a `node trust`, and answers nothing else.
type trustedCell struct{ Cell }

func (trustedCell) TrustEpoch() cell.TrustEpoch { return 7 }

func TestAMapIsVerifiedByAllTheOtherCellsOrByThePresentDirectory(t *testing.T) {
	m := mapInEra(2)
	m.Cells = append(m.Cells, fleet.Cell{Name: "lost", Duty: fleet.Failed}, fleet.Cell{Name: "north"}, fleet.Cell{Name: "west"})
	withManager(t, m, func(task *actor.Task, e *Envoy) {
		for _, step := range []struct {
			from   string
			theirs *fleet.Map
			want   fleet.Verification
		}{
			{"west", nil, fleet.Unverified},
			{fleet.DirectoryCell, mapInEra(1), fleet.Unverified},
			{"north", mapInEra(3), fleet.Unverified}, // Only the directory can bring a later era.
			{"north", nil, fleet.VerifiedByCells},
			{fleet.DirectoryCell, nil, fleet.VerifiedByDirectory},
			{"west", nil, fleet.VerifiedByDirectory},
		} {
			e.ask(task, &petitioner{grantor: step.from}, func(fleet.Petition) (fleet.Renewal, error) {
				return fleet.Renewal{Map: step.theirs}, nil
			})
			if got := e.Verification(); got != step.want {
				t.Errorf("after %+v, the verification is %d", step, got)
			}
		}
	})
}

func TestANodeVerifiesOnlyTheSameMapInTheSameTrustEpoch(t *testing.T) {
	withManager(t, mapInEra(1), func(task *actor.Task, e *Envoy) {
		verifies := func(stamp fleet.MapStamp) bool {
			brief, _ := e.brief(task, fleet.BriefRequest{Verified: stamp})
			return brief.Verified.Level != fleet.Unverified
		}
		if verifies(fleet.MapStamp{}) || verifies(fleet.MapStamp{Serial: e.serial + 1, Level: fleet.VerifiedByDirectory}) {
			t.Error("a node that has restarted, or has had a later map, verified the map")
		}
		same := fleet.MapStamp{Serial: e.serial, Level: fleet.VerifiedByDirectory}
		if !verifies(same) {
			t.Error("a node did not pass on the verification of the same map")
		}
		e.config.Cell = trustedCell{}
		if verifies(same) {
			t.Error("a verification outlasted a trust")
		}
	})
}

func TestAMapStaysConfirmedUntilALeaseLapsesWhileTheDirectoryIsSilent(t *testing.T) {
	withManager(t, &fleet.Map{Cells: []fleet.Cell{{Name: "home", CellID: "id"}}, Heard: []string{"home"}}, func(task *actor.Task, e *Envoy) {
		for _, step := range []struct {
			after  time.Duration
			lapsed bool
			from   string
			want   bool
		}{
			{0, false, fleet.DirectoryCell, true},
			{fleet.RenewEvery, true, "west", true},
			{fleet.LeaseTerm, false, "west", true}, // The directory is down, and the standbys renew.
			{0, true, "west", false},
			{0, false, "west", false},
			{0, true, fleet.DirectoryCell, true},
		} {
			task.Sleep(step.after)
			e.leases.held = fleet.Leases{{Until: task.LeaseNow() + fleet.LeaseTerm}}
			if step.lapsed {
				e.leases.held[0].Until = task.LeaseNow()
			}
			e.ask(task, &petitioner{grantor: step.from}, func(fleet.Petition) (fleet.Renewal, error) { return fleet.Renewal{}, nil })
			if got := e.Confirmed(); got != step.want {
				t.Errorf("after %+v, confirmed is %v", step, got)
			}
		}
	})
}
