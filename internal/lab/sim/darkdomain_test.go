package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/control/controller"
	"github.com/cellstone/cellstone/internal/lab/sim/jobcheck"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// darkenADomain cuts the power of one that does not have the controller.
func (st *stage) darkenADomain() (dark []*machine) {
	lit := st.cellLeader().domain
	domain := st.those(func(m *machine) bool { return m.domain != lit })[0].domain
	dark = st.those(func(m *machine) bool { return m.domain == domain })
	for _, m := range dark {
		m.cutPower()
	}
	return dark
}

func (st *stage) askForNewTable(replicas int) {
	st.operate(func(core *controller.Core, now time.Time) (*cell.Delta, error) {
		return core.CreateTable(now, adminapi.TableSpec{Name: "new", Replicas: replicas})
	})
}

// watchNewTable creates a table, and puts the family there. It does not wait for the ranges to start.
func (st *stage) watchNewTable(replicas int) {
	st.askForNewTable(replicas)
	st.expect("the table was made", func() bool { return len(st.latest.Tables) == 2 })
	table, _ := st.latest.Table("new")
	st.family = st.clients.workload.within(keyspace.Whole(table.ID))
}

// In every other telling, the controller has yet to miss the domain.
func TestStoryANewTableServesWhileADomainIsDark(t *testing.T) {
	for name, c := range map[string]struct{ nodes, replicas int }{"three replicas": {3, 3}, "five replicas": {6, 5}} {
		t.Run(name, func(t *testing.T) {
			tell(t, plainSettings(c.nodes, 3), func(st *stage) {
				st.darkenADomain()
				st.wait(time.Duration(st.telling%2) * 5 * time.Second)
				st.watchNewTable(c.replicas)
				st.expect("the table started", func() bool { return st.cellControllers[0].core.Serves("new") })
				st.serveEverywhere()
			})
		})
	}
}

func TestStoryATableThatBeganWithoutADomainOutlivesTheLossOfADisk(t *testing.T) {
	tell(t, threeNodes(), func(st *stage) {
		lit := st.besides(st.darkenADomain()...)
		st.wait(5 * time.Second)
		st.watchNewTable(3)
		st.write()
		wiped := lit[st.telling%2]
		wiped.wipe()
		wiped.start()
		st.mustNotServe(lit...)
	})
}

// The map never hears that the range has started, so the empty disk creates it again, beside a replica that lacks its write.
func TestStoryAnEmptyDiskDoesNotStartANewRangeAgain(t *testing.T) {
	tell(t, sixNodes(), func(st *stage) {
		st.watchNewTable(3)
		placed, _ := st.latest.RangeHolding(st.family.Table, st.position())
		voters := placed.Voters()
		a, b, c := st.machine(voters[0].Node()), st.machine(voters[1].Node()), st.machine(voters[2].Node())
		st.network.part([]*machine{c}, []*machine{a, b})
		for _, m := range []*machine{a, b, c} {
			m.confirmLatestMap()
			m.process.member.reportAt = -1
		}
		st.write()
		a.cutPower()
		b.wipe()
		st.network.reconnect(st.network.all)
		b.start()
		st.expect("the empty disk created the range", func() bool { return b.replicas()[placed.ID].Applied > 0 })
		st.mustNotServe(b, c)
		c.kill() // So that it reports again.
	})
}

// The new standbys then lose a disk, and must be whole once the domain has returned.
func TestStoryACellWithADarkDomainStandsByAfterAFailover(t *testing.T) {
	tellOfFleetJobs(t, func(sc *scene, service *jobcheck.Order) {
		service.Spec.Count = 0
		sc.shoppers.start()
		lost := sc.home
		stores := sc.third.those(func(m *machine) bool { return m.pool == cell.PoolCheckout })
		stores[0].cutPower()
		sc.wait(3 * time.Second)
		sc.isolate(lost)
		sc.writeOff(lost)
		sc.expect("every span had a standby again", func() bool {
			return !slices.ContainsFunc(sc.chronicle.Map.Spans, func(s fleet.Span) bool { return s.Standby == nil || s.Standby.Cell == lost.name })
		})
		sc.acceptJob(service)
		sc.wait(2 * time.Second)
		stores[1].wipe()
		stores[1].start()
		sc.wait(3 * time.Second)
	})
}

// The table is asked for again and again, so it is laid out as soon as the controller hears that the node is back.
// In every other telling the controller has missed the restart, and lays it out for the old process. That takes a vouch.
func TestStoryANewTableServesThoughANodeHasJustRestartedBesideADarkDomain(t *testing.T) {
	tell(t, plainSettings(5, 3), func(st *stage) {
		inDomainOf := func(m *machine) []*machine { return st.those(func(o *machine) bool { return o.domain == m.domain }) }
		alone := st.those(func(m *machine) bool { return len(inDomainOf(m)) == 1 })[0]
		for _, m := range inDomainOf(st.besides(alone)[0]) {
			m.cutPower()
		}
		st.wait(5 * time.Second)
		if st.telling%2 == 1 {
			st.stopInGoodOrder(alone)
			st.wait(5 * time.Second)
			alone.start()
		} else {
			alone.kill()
			alone.start()
			alone.vouchForDisk()
		}
		st.every(10*ms, func() bool {
			st.askForNewTable(3)
			return len(st.latest.Tables) < 2
		})
		st.watchNewTable(3)
		st.expect("the table started", func() bool { return st.cellControllers[0].core.Serves("new") })
	})
}

// The node that was away gets its first replicas as snapshots. In every other telling it has restarted, and needs a vouch.
func TestStoryANodeThatMissedATablesStartStandsInForOneThatDies(t *testing.T) {
	tell(t, threeNodes(), func(st *stage) {
		away := st.besides(st.cellLeader())[0]
		cut := st.network.isolate(away)
		st.wait(5 * time.Second)
		st.watchNewTable(3)
		st.write()
		st.wait(time.Second)
		st.besides(away)[0].cutPower()
		st.wait(time.Second)
		if st.telling%2 == 1 {
			away.cutPower()
			away.start()
			away.vouchForDisk()
		}
		st.network.reconnect(cut)
		st.read()
		st.serveEverywhere()
	})
}
