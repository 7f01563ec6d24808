package loan

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// describe says how far a loan has come, and what it waits for.
func (v view) describe(l loan) adminapi.Loan {
	d := adminapi.Loan{
		Name: l.Name, ID: l.ID, State: adminapi.Returned, From: cell.PoolBatch, To: cell.PoolCheckout, Nodes: l.Nodes, CPU: l.CPU,
		Grace: adminapi.MillisOf(l.Grace), Began: time.UnixMicro(int64(l.Began)).UTC(), Ends: time.UnixMicro(int64(l.ends())).UTC(),
	}
	if l.Stage == returned {
		return d
	}
	d.Members = v.members(l)
	if l.runs(v.wall) {
		d.State, d.Lent = adminapi.Active, len(those(d.Members, func(m adminapi.LoanMember) bool { return m.State == adminapi.Active }))
	} else {
		d.State, d.Lent = adminapi.Returning, len(those(d.Members, func(m adminapi.LoanMember) bool { return m.Pool == cell.PoolCheckout }))
		d.WaitsFor = v.returnWaits(l, d.Members)
	}
	for _, m := range d.Members {
		if l.CPU > 0 && m.State == adminapi.Active {
			d.LentCPU += m.CPU
		}
	}
	if d.State == adminapi.Active && (d.Lent < l.Nodes || d.LentCPU < l.CPU) {
		d.State, d.WaitsFor = adminapi.Lending, v.lendingWaits(l, d.Members)
	}
	return d
}

// members counts no node as serving in a cell that does not.
func (v view) members(l loan) (members []adminapi.LoanMember) {
	for _, c := range v.cells {
		for _, m := range c.members(l.ID) {
			if m.Silent = m.Silent || c.dark; m.State == adminapi.Active && !c.serves() {
				m.State = adminapi.Lending
			}
			members = append(members, m.LoanMember)
		}
	}
	return members
}

func (v view) lendingWaits(l loan, members []adminapi.LoanMember) string {
	pending := those(members, func(m adminapi.LoanMember) bool { return m.State == adminapi.Lending })
	silent := those(pending, func(m adminapi.LoanMember) bool { return m.Silent })
	waits := []string{leaving(pending, cell.PoolBatch), when(len(silent) > 0, "word from %s", nodeNames(silent))}
	var unheard []string
	for _, c := range v.cells {
		known, _ := c.knows.find(l.ID)
		switch lacks := c.lacks(l); {
		case lacks == 0:
		case !c.answers || known.Shares[c.name] != l.Shares[c.name]:
			unheard = append(unheard, c.name)
		default:
			waits = append(waits, fmt.Sprintf("%s in place of %s's", count(lacks, "spare node"), c.name))
		}
	}
	missing := v.coresMissing(l)
	waits = append(waits, when(missing > 0, "spare nodes with %v more cores", missing))
	return join(waits, unheard)
}

func (v view) returnWaits(l loan, members []adminapi.LoanMember) string {
	waits := []string{leaving(those(members, func(m adminapi.LoanMember) bool { return m.State == adminapi.Returning }), cell.PoolCheckout)}
	var unheard []string
	for _, c := range v.cells {
		if known, _ := c.knows.find(l.ID); c.owes(l) && (!c.answers || known.Stage == granted) {
			unheard = append(unheard, c.name)
		}
	}
	return join(waits, unheard)
}

func leaving(members []adminapi.LoanMember, pool string) string {
	tasks := 0
	members = those(members, func(m adminapi.LoanMember) bool { return m.Leaving > 0 })
	for _, m := range members {
		tasks += m.Leaving
	}
	return when(tasks > 0, "%s to leave %s", count(tasks, pool+" task"), nodeNames(members))
}

func those(members []adminapi.LoanMember, match func(adminapi.LoanMember) bool) []adminapi.LoanMember {
	return slices.DeleteFunc(slices.Clone(members), func(m adminapi.LoanMember) bool { return !match(m) })
}

func nodeNames(members []adminapi.LoanMember) string {
	var names []string
	for _, m := range members {
		names = append(names, m.Node)
	}
	return few(names)
}

func few(names []string) string {
	const shown = 3
	return strings.Join(names[:min(shown, len(names))], ", ") + when(len(names) > shown, " and %d more", len(names)-shown)
}

func join(waits, unheard []string) string {
	waits = append(waits, when(len(unheard) > 0, "an answer from %s", few(unheard)))
	if waits = slices.DeleteFunc(waits, func(w string) bool { return w == "" }); len(waits) == 0 {
		return "the cells' next reports"
	}
	return strings.Join(waits, "; ")
}
