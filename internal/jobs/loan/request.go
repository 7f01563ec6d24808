package loan

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

const (
	maxDuration = 366 * 24 * time.Hour
	maxGrace    = time.Hour
	maxIDSize   = 64
)

// Check finds whatever is wrong with a request that can be seen without a fleet.
// The error is an *adminapi.Error.
func Check(req adminapi.LoanRequest) error {
	bad := func(format string, args ...any) error {
		return adminapi.Errorf(adminapi.Invalid, "bad_request", format, args...)
	}
	for _, pool := range []string{req.From, req.To} {
		if pool != cell.PoolBatch && pool != cell.PoolCheckout {
			return adminapi.Errorf(adminapi.Invalid, "unknown_pool", "there is no pool %q; the pools are %s and %s", pool, cell.PoolBatch, cell.PoolCheckout)
		}
	}
	switch {
	case job.CheckName(req.Name) != nil:
		return bad("a loan's name is 1 to 63 letters, digits, dots, dashes or underscores, and starts with a letter or digit; %q is not", req.Name)
	case req.From == req.To:
		return bad("a pool cannot lend to itself")
	case req.From != cell.PoolBatch:
		return bad("%s nodes hold replicas, so only %s can lend", req.From, cell.PoolBatch)
	case req.CPU < 0 || req.CPU > 0 && req.Nodes != 0:
		return bad("a loan is of some nodes or of some cores, and not of both")
	case req.Nodes < 1 && req.CPU == 0:
		return bad("a loan is of 1 node or more, not %d", req.Nodes)
	case req.For <= 0 || req.For > adminapi.MillisOf(maxDuration):
		return bad("a loan lasts for more than no time, and for at most %d days", maxDuration/(24*time.Hour))
	case req.Grace < 0 || req.Grace > adminapi.MillisOf(maxGrace):
		return bad("the grace period is between 0s and %v", maxGrace)
	case len(req.ID) > maxIDSize:
		return bad("a request's id has at most %d bytes", maxIDSize)
	}
	return nil
}

// answered returns the loan that a request has already made, or the reason why an
// earlier loan stands in its way.
func (ls list) answered(req adminapi.LoanRequest) (l loan, found bool, err error) {
	same := func(l loan) bool {
		return l.Name == req.Name && l.CPU == req.CPU && (l.CPU > 0 || l.Nodes == req.Nodes) && l.For == req.For.Duration() && l.Grace == req.Grace.Duration()
	}
	l, found = ls.last(func(l loan) bool { return l.answers(req.ID) })
	if found && !same(l) {
		return l, false, adminapi.Errorf(adminapi.Invalid, "request_id_reused", "the request id was first used for a different loan")
	} else if found {
		return l, true, nil
	}
	switch l, found = ls.open().named(req.Name); {
	case found && l.Stage == recalled:
		return l, false, adminapi.Errorf(adminapi.Refused, "loan_exists", "an earlier loan named %s is still being returned", l.Name).
			Advise("`cellstone loan return %s --wait` waits for it.", l.Name)
	case found && !same(l):
		return l, false, adminapi.Errorf(adminapi.Refused, "loan_exists", "%s is open on other terms: %s for %v, with a grace of %v", l.Name, l.size(), l.For, l.Grace).
			Advise("Return it first, or make a second loan under another name.")
	case !found && len(ls.open()) >= maxOpen:
		return l, false, adminapi.Errorf(adminapi.Refused, "too_many_loans", "%d loans are open, which is the limit", maxOpen)
	}
	return l, found, nil
}

// grant makes a loan of a valid request that has an ID, whole or not at all.
func (v view) grant(loans list, req adminapi.LoanRequest) (loan, error) {
	l := loan{ID: req.ID, Name: req.Name, Nodes: req.Nodes, For: req.For.Duration(), Grace: req.Grace.Duration(), Began: v.wall, Shares: map[string]int{}}
	l.ReturnsBefore = loans.lastReturnNumber()
	if l.CPU = req.CPU; l.CPU > 0 {
		return v.grantCores(loans, l)
	}
	if found := v.allot(l.Shares, v.free(loans), l.Nodes); found < l.Nodes {
		return l, v.shortage(l.Nodes, found)
	}
	return l, nil
}

func (v view) shortage(asked, free int) error {
	var pool, lent int
	var absent []string
	for _, c := range v.cells {
		if !c.serves() || !c.answers {
			absent = append(absent, c.name)
			continue
		}
		pool, lent = pool+c.Pool, lent+len(c.Members)
	}
	if asked > pool && len(absent) == 0 {
		return adminapi.Errorf(adminapi.Invalid, "loan_too_large", "the loan is of %s, and the batch pool has %d", count(asked, "node"), pool)
	}
	reasons := slices.DeleteFunc([]string{
		when(lent > 0, "%d in other loans", lent),
		when(pool-lent > free, "%d silent, unfit, draining or holding replicas", pool-lent-free),
		when(len(absent) > 0, "none counted in %s, for being silent or out of service", few(absent)),
	}, func(reason string) bool { return reason == "" })
	return adminapi.Errorf(adminapi.Refused, "not_enough_nodes", "the loan is of %s, and batch can spare %d (%s)", count(asked, "node"), free, strings.Join(reasons, "; ")).
		Advise("`cellstone loan list` and `cellstone status` show where the others are.")
}

func when(condition bool, format string, args ...any) string {
	if !condition {
		return ""
	}
	return fmt.Sprintf(format, args...)
}

func count(n int, thing string) string { return fmt.Sprintf("%d %s%s", n, thing, when(n != 1, "s")) }
