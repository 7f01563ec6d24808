package directory

import (
	"cmp"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/multicell/failoverpolicy"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// This file connects package failoverpolicy. The order is part of the ledger, so that a fence and its record are one write,
// and no fence can follow the order's withdrawal.

// These return an adminapi.Policy.
const (
	MethodPolicy     = "policy" // It takes a PolicyRequest.
	MethodShowPolicy = "show-policy"
)

// A PolicyRequest adds the operator's name, which the node that checked the token fills in.
type PolicyRequest struct {
	adminapi.PolicyRequest
	By string `json:"by"`
}

func (d *Directory) newEnforcer() *failoverpolicy.Enforcer {
	return failoverpolicy.New(failoverpolicy.Config{
		Order: func() *failoverpolicy.Order { return d.record.Value.Order },
		Facts: func(t *actor.Task) failoverpolicy.Facts {
			stored := draft{ledger: d.record.Value, view: d.look(t)} // It is only read.
			return stored.facts()
		},
		FailOver: func(t *actor.Task, req adminapi.FailoverRequest, permit failoverpolicy.Permit) error {
			_, err := d.promote(t, req, permit)
			if err == nil {
				d.logRemainingWaits(t, req.Cell)
			}
			return err
		},
		Headroom: d.cfg.Headroom, Logger: d.cfg.Logger,
	})
}

// logRemainingWaits says of an ordered failover what the reply to a command would.
func (d *Directory) logRemainingWaits(t *actor.Task, cellName string) {
	reply := adminapi.Failover{Cell: cellName}
	reply.Opening, _ = d.awaitNewHomes(t, d.Map().FailoversToReport(cellName))
	if d.draft(t).describeRemainingWaits(&reply); len(reply.Opening)+len(reply.WentBack) > 0 {
		d.cfg.Logger.Warn("a standing order has failed a cell over, and some homes are still closed; `cellstone status` says what opens them",
			"cell", cellName, "opening", list(reply.Opening), "went_back", list(reply.WentBack))
	}
}

func (d *Directory) setPolicy(t *actor.Task, req PolicyRequest) (adminapi.Policy, error) {
	_, err := decide(t, d, (*draft).replaceOrder, req)
	return d.describePolicy(t), err
}

func (d *Directory) showPolicy(t *actor.Task, none struct{}) (adminapi.Policy, error) {
	_, err := d.confirmedMap(t, none)
	return d.describePolicy(t), err
}

func (d *Directory) describePolicy(t *actor.Task) adminapi.Policy {
	return *cmp.Or(d.enforcer.Status(t), &adminapi.Policy{State: adminapi.PolicyOff})
}

func (d *draft) replaceOrder(req PolicyRequest) (none struct{}, err error) {
	if req.Off {
		d.Order = nil
		d.tell("the standing order was withdrawn by "+req.By, fleet.Span{})
		return none, nil
	}
	d.Order, err = failoverpolicy.NewOrder(req.PolicyRequest, req.By, d.facts())
	d.tell("a standing order was given by "+req.By, fleet.Span{})
	return none, err
}

func (d *draft) facts() failoverpolicy.Facts {
	isHome := map[string]bool{}
	for _, s := range d.Map.Spans {
		isHome[s.Home.Cell] = true
	}
	facts, heard := failoverpolicy.Facts{Now: d.wall, Map: d.Map}, d.lastRenewalsByStandbys()
	for _, c := range d.Map.Cells {
		if isHome[c.Name] && c.Duty != fleet.Failed && !d.failingOver(c.Name) {
			unheard := min(d.silence(c.Name), d.now-d.lastRenewed(c.Name), d.now-heard[c.Name])
			facts.Homes = append(facts.Homes, failoverpolicy.Home{Name: c.Name, Region: c.Region, Unreported: d.silence(c.Name), Unheard: unheard})
		}
	}
	return facts
}

// lastRenewalsByStandbys returns, by home, the latest renewal that any other cell has reported.
func (v *view) lastRenewalsByStandbys() map[string]time.Duration {
	latest := map[string]time.Duration{}
	for _, seen := range v.cells {
		for _, stream := range seen.lastStreams {
			latest[stream.Home] = max(latest[stream.Home], seen.directAt-stream.RenewedAgo)
		}
	}
	return latest
}

// obtain asks the standing order's permission for a failover that this draft has begun.
func (d *draft) obtain(permit failoverpolicy.Permit, before failoverpolicy.Facts, a assessment) (err error) {
	if d.Order, err = permit(d.Order, before, a.Failover); err != nil {
		return err
	}
	if t, under := d.Failovers[a.Cell]; under {
		t.OrderedBy = d.Order.By
		d.Failovers[a.Cell] = t
	} else {
		d.noteOrdered(a.Cell) // It had nothing to promote.
	}
	return nil
}

// noteOrdered records that no operator has written off the standbys and keepers in a cell.
func (d *draft) noteOrdered(cellName string) {
	d.keepers().writeOff(cellName, false)
	for _, s := range d.spans(standingByIn(cellName)) {
		d.amend(s, func(n *note) { n.ByOrder = n.Condemned })
	}
}

func policyProblems(policy *adminapi.Policy) (problems []adminapi.Problem) {
	if policy == nil {
		return nil
	}
	if policy.State == failoverpolicy.CodeSuspended {
		problems = append(problems, problem(adminapi.CodePolicySuspended,
			"the standing order is suspended, because most of the directory has restarted; give it again with `cellstone cell policy`"))
	}
	for _, hold := range policy.Holds {
		p := problem(adminapi.CodePolicyHolds, "the standing order does not fail %s over: %s", hold.Cell, hold.Reason)
		p.Cell = hold.Cell
		problems = append(problems, p)
	}
	return problems
}
