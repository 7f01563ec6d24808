package loan

import (
	"fmt"
	"maps"
	"slices"

	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// A loan of cores is a loan of nodes whose number the broker works out. It counts each as the largest spare of its cell,
// which is the one that the cell picks. If the nodes then turn out to be smaller, it adds more.

func (l loan) size() string {
	if l.CPU > 0 {
		return fmt.Sprint(l.CPU, " cores")
	}
	return count(l.Nodes, "node")
}

func (v view) grantCores(loans list, l loan) (loan, error) {
	free := v.free(loans)
	var spare job.CPU
	for _, c := range v.cells {
		if nodes := free[c.name]; nodes > 0 { // Other loans may have a claim to some, and take the largest.
			spare += max(0, c.SpareCPU-job.CPU(c.Spare-nodes)*c.Largest)
		}
	}
	if spare < l.CPU {
		return l, adminapi.Errorf(adminapi.Refused, "not_enough_nodes", "the loan is of %s, and batch can spare %v", l.size(), spare).
			Advise("`cellstone loan list` and `cellstone status` show where the others are.")
	}
	l.Nodes = v.allotCores(l.Shares, free, l.CPU)
	return l, nil
}

// allotCores is allot for some cores. It returns the number of nodes.
func (v view) allotCores(shares, free map[string]int, cores job.CPU) (found int) {
	for ; cores > 0; found++ {
		before := maps.Clone(shares)
		if v.allot(shares, free, 1) == 0 {
			break
		}
		cores -= v.cells[slices.IndexFunc(v.cells, func(c standing) bool { return shares[c.name] > before[c.name] })].Largest
	}
	return found
}

// coresMissing is zero until the loan has all its nodes, and their sizes are known.
func (v view) coresMissing(l loan) job.CPU {
	missing := l.CPU
	for _, c := range v.cells {
		if c.lacks(l) > 0 || l.Shares[c.name] > 0 && !c.answers {
			return 0
		}
		for _, m := range c.members(l.ID) {
			if m.Sound && m.CPU == 0 {
				return 0
			} else if m.Sound && c.serves() {
				missing -= m.CPU
			}
		}
	}
	return max(missing, 0)
}
