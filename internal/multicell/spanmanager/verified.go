package spanmanager

import (
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/actor"
)

// This file finds out whether the stored map comes from old disks.
//
// A cell cannot tell a restore from a restart by itself. Its map may give a span no standby, or a former one, although
// the span has had another since. Any job that the cell accepted in that span would be dropped when the span moved to
// its real standby. So the scheduler accepts no change to a job until the map is verified, in one of three ways:
//
//   - The directory has answered this span manager, which has merged the directory's map.
//   - Every other cell that has not been failed over has, so that a cell can restart while the directory is down.
//   - A running node was told by an earlier span manager that this very map was verified. So an election, or a restart
//     of some nodes, needs no other cell.
//
// Nothing of this is stored, because a restore would bring it back. An operator's `node trust` can take the metadata
// range back under running nodes, so a verification holds only in its own trust epoch.
// See journal/2380-a-restored-home-accepted-jobs-alone.md.

// A verification is what a span manager has found out in one trust epoch.
type verification struct {
	trustEpoch cell.TrustEpoch
	level      fleet.Verification
	compared   map[string]bool // The other cells whose maps it has merged.

	answered  bool          // The directory has answered this very span manager, and since any lapse. See noteLapse.
	waited    time.Duration // Since then, without a confirmation.
	confirmed bool          // See Envoy.Confirmed.
}

// unheardPatience bounds the wait for a cell that the directory has not heard in its era. That cell may be gone for good,
// and requests pile up in the metadata range meanwhile. See journal/2600-jobs-of-a-restored-home-that-are-not-replayed.md.
const unheardPatience = 5 * time.Minute

// currentVerification starts afresh if the trust epoch has changed.
func (e *Envoy) currentVerification() *verification {
	if epoch := e.config.Cell.TrustEpoch(); e.verified.compared == nil || e.verified.trustEpoch != epoch {
		e.verified = verification{trustEpoch: epoch, compared: map[string]bool{}}
	}
	return &e.verified
}

// Verification returns how well it is known that the stored map does not come from old disks.
func (e *Envoy) Verification() fleet.Verification { return e.currentVerification().level }

// Confirmed reports whether the directory has answered this span manager, and the ranges of jobs have since been seen to have
// the roles that the map gives them. Other cells and running nodes can be as stale as the map, and until then a range may
// still go by a former standby. See journal/2381-a-restored-home-beside-cells-that-are-as-stale.md.
func (e *Envoy) Confirmed() bool {
	v := e.currentVerification()
	// The directory may have been restored too, and then only such a cell knows better.
	unheard := func(c fleet.Cell) bool { return !e.fleet.Hears(c.Name) }
	if v.answered && !v.confirmed && (v.waited >= unheardPatience || !slices.ContainsFunc(e.fleet.Cells, unheard)) {
		v.confirmed = !slices.ContainsFunc(e.homes(), func(s fleet.Span) bool {
			d := e.duties[s.ID]
			return s.System() && !(d.isFor(s) && d.report.Enacted)
		})
	}
	return v.confirmed
}

// noteLapse withdraws the confirmation if the cell may have been failed over without knowing it: a lease has lapsed, and the
// directory has been silent for as long. An heir that was restored would renew that lease, so this comes before any grant is
// taken. See journal/2743-a-failed-home-beside-its-restored-heir-loses-jobs.md.
func (e *Envoy) noteLapse(now time.Duration) {
	silent := now-e.leases.renewals[fleet.DirectoryCell].askedAt >= fleet.LeaseTerm
	if silent && slices.ContainsFunc(e.leases.held, func(l fleet.Lease) bool { return l.Until <= now }) {
		v := e.currentVerification()
		v.answered, v.waited, v.confirmed = false, 0, false
	}
}

// noteComparison takes the answer to a petition, after learn has. Its map is nil if it was the same as this cell's.
func (e *Envoy) noteComparison(from string, theirs *fleet.Map) {
	v := e.currentVerification()
	merged := theirs == nil || e.fleet.Believes(theirs, from)
	switch {
	case from == fleet.DirectoryCell:
		if merged {
			v.level = fleet.VerifiedByDirectory
			v.answered = true
		}
	case merged || e.fleet.Supersedes(theirs):
		v.compared[from] = true
		if v.level == fleet.Unverified && len(e.uncomparedCells()) == 0 {
			v.level = fleet.VerifiedByCells
		}
	}
}

func (e *Envoy) uncomparedCells() (names []string) {
	compared := e.currentVerification().compared
	for _, c := range e.fleet.Cells {
		if c.Name != e.config.Name && c.Duty != fleet.Failed && !compared[c.Name] {
			names = append(names, c.Name)
		}
	}
	return names
}

// keepVerifying petitions the other cells for as long as the map is unverified. Usually the directory answers first.
func (e *Envoy) keepVerifying(t *actor.Task) {
	for {
		t.Sleep(fleet.RenewEvery)
		if v := e.currentVerification(); v.answered && !e.Confirmed() {
			v.waited += fleet.RenewEvery
		}
		if e.Verification() != fleet.Unverified || !slices.ContainsFunc(e.homes(), fleet.Span.System) {
			continue
		}
		actor.Each(t, e.uncomparedCells(), func(t *actor.Task, name string) {
			e.ask(t, &petitioner{grantor: name}, func(petition fleet.Petition) (fleet.Renewal, error) {
				return actor.Call[fleet.Renewal](t, actor.Chief(name), fleet.MethodRenew, petition, fleet.LeaseTerm)
			})
		})
	}
}

// exchangeStamps takes the stamp that a node remembers, and returns the one that it should remember next.
func (e *Envoy) exchangeStamps(theirs fleet.MapStamp) fleet.MapStamp {
	v := e.currentVerification()
	if theirs.Serial == e.serial && theirs.TrustEpoch == v.trustEpoch {
		v.level = max(v.level, theirs.Level)
	}
	if v.level == fleet.Unverified {
		return fleet.MapStamp{}
	}
	return fleet.MapStamp{Serial: e.serial, TrustEpoch: v.trustEpoch, Level: v.level}
}
