package loan

import (
	"cmp"
	"slices"

	"github.com/cellstone/cellstone/internal/jobs/scheduler"
	"github.com/cellstone/cellstone/internal/jobs/scheduler/engine"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// A machine is a batch node, as its cell sees it now. Its Loan is a loan's ID.
type machine struct {
	engine.NodeStatus
	stores bool // It holds a replica.
	away   bool // Its domain is under maintenance.
	lost   bool // It has not been fit for lostAfter.
}

func (m machine) fit() bool  { return m.Live && m.Problem == "" }
func (m machine) lent() bool { return m.Pool != m.OwnPool }

// sound reports whether a machine that is lent should stay so.
func (m machine) sound() bool { return !m.lost && !m.stores && !m.Draining }

func (m machine) spare() bool { return m.Loan == "" && m.fit() && m.sound() && !m.away }

type machines []machine

func (ms machines) where(match func(machine) bool) machines {
	return slices.DeleteFunc(slices.Clone(ms), func(m machine) bool { return !match(m) })
}

// orders returns what gives each loan as much of a cell's share as can be. A lost
// machine that nothing can replace stays lent, and serves if it comes back.
func (ms machines) orders(loans list, cellName string, wall kv.Timestamp) (orders []scheduler.Lend) {
	order := func(o scheduler.Lend) {
		if len(o.Nodes) > 0 {
			orders = append(orders, o)
		}
	}
	spares := ms.where(machine.spare)
	for _, l := range ms.withForgotten(loans) {
		share := l.Shares[cellName]
		if !l.runs(wall) {
			share = 0
		}
		seated := ms.where(func(m machine) bool { return m.Loan == l.ID && m.lent() })
		if l.runs(wall) { // A return would cut short the stops that a drain has begun.
			seated = seated.where(func(m machine) bool { return !m.Draining || m.Tasks == 0 })
		}
		added := spares.pick(share, seated.where(machine.sound), l.CPU > 0)
		order(scheduler.Lend{Loan: l.ID, Nodes: added.names(), Grace: l.Grace, Pool: cell.PoolCheckout})
		order(scheduler.Lend{Loan: l.ID, Nodes: append(seated, added...).surplus(share).names(), Grace: l.Grace, Return: true})
	}
	return orders
}

// withForgotten adds any loan that has nodes and has dropped out of the list.
func (ms machines) withForgotten(loans list) list {
	for _, m := range ms.where(machine.lent) {
		if _, known := loans.find(m.Loan); !known {
			loans = append(slices.Clip(loans), loan{ID: m.Loan, Stage: returned})
		}
	}
	return loans
}

// pick takes out spares to make some machines up to a share. Those that can run images go first, since they
// can serve any job. Each comes from the domain that has lent the fewest, and displaces as few tasks as it can.
// For a loan of cores, the largest go before that.
func (ms *machines) pick(share int, have machines, largest bool) (picked machines) {
	lent := have.byDomain()
	for range min(share-len(have), len(*ms)) {
		m := ms.take(func(a, b machine) int {
			bySize := 0
			if largest {
				bySize = cmp.Compare(b.Offers.CPU, a.Offers.CPU)
			}
			return cmp.Or(falseFirst(a.NoImages, b.NoImages), bySize, cmp.Compare(lent[a.Domain], lent[b.Domain]), cmp.Compare(a.Tasks, b.Tasks))
		})
		picked = append(picked, m)
		lent[m.Domain]++
	}
	return picked
}

// surplus returns the machines beyond a share: the unsound, and then those of the
// domain that has lent the most.
func (ms machines) surplus(share int) (surplus machines) {
	lent := ms.byDomain()
	for len(ms) > share {
		m := ms.take(func(a, b machine) int {
			return cmp.Or(falseFirst(a.sound(), b.sound()), cmp.Compare(lent[b.Domain], lent[a.Domain]), cmp.Compare(a.Tasks, b.Tasks))
		})
		surplus = append(surplus, m)
		lent[m.Domain]--
	}
	return surplus
}

// take removes the first of the least machines.
func (ms *machines) take(compare func(a, b machine) int) machine {
	least := slices.MinFunc(*ms, compare)
	*ms = slices.DeleteFunc(*ms, func(m machine) bool { return m.Name == least.Name })
	return least
}

func (ms machines) byDomain() map[string]int {
	counts := map[string]int{}
	for _, m := range ms {
		counts[m.Domain]++
	}
	return counts
}

func (ms machines) names() (names []string) {
	for _, m := range ms {
		names = append(names, m.Name)
	}
	return names
}

func falseFirst(a, b bool) int {
	switch {
	case a == b:
		return 0
	case b:
		return -1
	}
	return 1
}

// A poll is a cell's account of its batch nodes.
type poll struct {
	Pool    int      `json:"pool"`  // All of them.
	Spare   int      `json:"spare"` // Those that could be lent now.
	Members []member `json:"members"`

	SpareCPU job.CPU `json:"spare_cpu,omitempty"`
	Largest  job.CPU `json:"largest,omitempty"` // Of the spares.
}

// A member is a node that is in a loan.
type member struct {
	adminapi.LoanMember
	Loan  string `json:"loan"`
	Sound bool   `json:"sound,omitempty"` // It counts towards its cell's share.
}

func (ms machines) poll(cellName string) poll {
	s := poll{Pool: len(ms), Spare: len(ms.where(machine.spare))}
	for _, m := range ms {
		if m.spare() {
			s.SpareCPU, s.Largest = s.SpareCPU+m.Offers.CPU, max(s.Largest, m.Offers.CPU)
		}
		if m.Loan != "" {
			s.Members = append(s.Members, member{m.describe(cellName), m.Loan, m.sound() && m.lent()})
		}
	}
	return s
}

func (m machine) describe(cellName string) adminapi.LoanMember {
	d := adminapi.LoanMember{Node: m.Name, Cell: cellName, Domain: m.Domain, CPU: m.Offers.CPU, Leaving: m.Leaving, Tasks: m.Tasks, Silent: !m.fit()}
	switch {
	case !m.lent():
		d.State, d.Pool = adminapi.Returning, cell.PoolCheckout
	case m.Leaving > 0:
		d.State, d.Pool = adminapi.Lending, cell.PoolBatch
	case !m.fit() || m.Draining:
		d.State, d.Pool = adminapi.Lending, cell.PoolCheckout
	default:
		d.State, d.Pool = adminapi.Active, cell.PoolCheckout
	}
	return d
}
