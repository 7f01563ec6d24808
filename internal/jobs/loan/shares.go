package loan

import (
	"cmp"
	"maps"
	"slices"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// A view is what the broker knows at one moment.
type view struct {
	wall  kv.Timestamp
	cells []standing // In order of name.
}

// A standing is what the broker knows of one cell.
type standing struct {
	name string
	duty fleet.Duty

	// The poll is the cell's last, and knows is the list that it had then.
	poll
	knows list

	answers bool // It answered the last question.
	dark    bool // It has answered none for darkAfter.
}

// serves reports whether checkout can get any use out of the cell's nodes.
func (c standing) serves() bool { return c.duty == fleet.Active && !c.dark }

func (c standing) members(id string) []member {
	return slices.DeleteFunc(slices.Clone(c.Members), func(m member) bool { return m.Loan != id })
}

// lacks returns how many nodes of its share the cell has yet to find.
func (c standing) lacks(l loan) int {
	lacks := l.Shares[c.name]
	for _, m := range c.Members {
		if m.Loan == l.ID && m.Sound && c.serves() {
			lacks--
		}
	}
	return max(lacks, 0)
}

// free returns each cell's spares, less those that loans have a claim to. It is
// negative for a cell that cannot find its shares.
func (v view) free(loans list) map[string]int {
	free := map[string]int{}
	for _, c := range v.cells {
		if c.serves() && !c.answers {
			continue // Until it answers or is dark, it neither gains nor loses.
		}
		if c.serves() {
			free[c.name] = c.Spare
		}
		for _, l := range loans {
			if l.runs(v.wall) {
				free[c.name] -= c.lacks(l)
			}
		}
	}
	return free
}

// allot adds up to n nodes to a loan's shares, out of those that are free, and
// returns how many. Cells give in proportion to their batch pools.
func (v view) allot(shares, free map[string]int, n int) (found int) {
	for ; found < n; found++ {
		able := slices.DeleteFunc(slices.Clone(v.cells), func(c standing) bool { return free[c.name] <= 0 })
		if len(able) == 0 {
			break
		}
		c := slices.MinFunc(able, func(a, b standing) int {
			return cmp.Compare((2*shares[a.name]+1)*b.Pool, (2*shares[b.name]+1)*a.Pool)
		})
		shares[c.name]++
		free[c.name]--
	}
	return found
}

// plan takes each open loan as far as the view allows. The newest gives way first.
func (v view) plan(loans list) list {
	free := v.free(loans)
	for _, l := range slices.Backward(loans.open()) {
		switch {
		case l.runs(v.wall):
			shares := v.reshare(l, free)
			if added := v.allotCores(shares, free, v.coresMissing(l)); !maps.Equal(shares, l.Shares) {
				l.Shares, l.Nodes = shares, l.Nodes+added
				loans = loans.revise(l)
			}
		case l.Stage == granted:
			l.Stage = recalled
			loans = loans.revise(l)
		case !slices.ContainsFunc(v.cells, func(c standing) bool { return c.owes(l) }):
			l.Stage, l.Closed = returned, v.wall
			l.ReturnNumber = loans.lastReturnNumber() + 1
			loans = loans.revise(l)
		}
	}
	return loans
}

// reshare moves whatever a cell cannot find to cells that can.
func (v view) reshare(l loan, free map[string]int) map[string]int {
	shares := maps.Clone(l.Shares)
	for _, c := range v.cells {
		if moved := v.allot(shares, free, min(-free[c.name], c.lacks(l))); moved > 0 {
			shares[c.name] -= moved
			free[c.name] += moved
		}
	}
	return shares
}

// owes reports whether a cell may still have nodes in a recalled loan. One that is
// silent and has been failed over starts no task, and will hear of the end if it returns.
func (c standing) owes(l loan) bool {
	if c.duty == fleet.Failed && !c.answers {
		return false
	}
	_, hadShare := l.Shares[c.name]
	known, _ := c.knows.find(l.ID)
	return hadShare && known.Stage == granted || len(c.members(l.ID)) > 0
}
