package spanmanager

import (
	"cmp"
	"slices"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/actor"
)

// overdue is how old the directory's last renewal may be before a detour is tried.
const overdue = 2 * fleet.RenewEvery

// keepDetouring reports by way of another cell while the directory does not
// answer. One dead link can hide both a standby and the directory's leader, when
// they share a region, and that alone must not end a lease.
func (e *Envoy) keepDetouring(t *actor.Task) {
	p := petitioner{grantor: fleet.DirectoryCell}
	for failures := 0; ; {
		t.Sleep(fleet.RenewEvery / 2)
		neighbors := e.neighbors()
		if len(neighbors) == 0 || t.LeaseNow()-max(e.leases.started, e.leases.renewals[fleet.DirectoryCell].askedAt) < overdue {
			failures = 0
			continue
		}
		via := actor.Chief(neighbors[failures%len(neighbors)])
		if e.ask(t, &p, func(petition fleet.Petition) (fleet.Renewal, error) {
			report := e.report(t, petition)
			report.Relayed = true
			report.Streams = nil // Their lags would grow on the way, by nobody knows how much.
			return actor.Call[fleet.Renewal](t, via, fleet.MethodRelay, report, overdue)
		}) != nil {
			failures++
		}
	}
}

// neighbors returns the other cells, those heard from most lately first.
func (e *Envoy) neighbors() (names []string) {
	for _, c := range e.fleet.Cells {
		if c.Name != e.config.Name {
			names = append(names, c.Name)
		}
	}
	slices.SortStableFunc(names, func(a, b string) int {
		return cmp.Compare(e.leases.renewals[b].askedAt, e.leases.renewals[a].askedAt)
	})
	return names
}

// relay passes another cell's report on. A lease counts from when that cell
// asked, so the detour only shortens it.
func (e *Envoy) relay(t *actor.Task, report fleet.Report) (fleet.Renewal, error) {
	return actor.Call[fleet.Renewal](t, actor.Chief(fleet.DirectoryCell), fleet.MethodReport, report, overdue)
}
