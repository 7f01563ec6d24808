// Package failoverpolicy carries out an operator's standing order to fail over a cell that has gone silent.
//
// It runs beside the directory, and asks for the same fenced failover as an operator would. So no mistake here can give a
// span two homes, or lose more than the order allows. What it guards against is a failover that nobody would have wanted:
// an Order judges the facts, and an Enforcer is the thin actor that watches them and acts.
package failoverpolicy

import (
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

const (
	// MinSilence is longer than the pause of 4 s that the whole system is built to ride out.
	MinSilence = 5 * time.Second

	MaxTerm = 366 * 24 * time.Hour
)

// The codes of the reasons for which an order does not act. A failover's own refusals are such reasons too.
const (
	CodeExpired        = "expired"
	CodeSuspended      = "suspended"
	CodeStillRenewing  = "still_renewing"
	CodeSeveralRegions = "several_regions"
	CodeOtherRegion    = "other_region"
	CodeFencedBefore   = "fenced_before"
	CodeNoRoom         = "no_room"
	CodeRoomUnknown    = "room_unknown"
	CodeNoStandby      = "no_standby"

	codeNotYet = "not_yet" // It is never shown.
)

// An Order is a standing order as the directory stores it. It is never changed once it is shared.
type Order struct {
	By      string        `json:"by"` // The name of the operator's token.
	Given   kv.Timestamp  `json:"given"`
	Expires kv.Timestamp  `json:"expires"`
	After   time.Duration `json:"after_ns"`
	MaxLoss time.Duration `json:"max_loss_ns"`

	// Era is the directory's when the order was given. A later era may have begun from old disks, and so have forgotten
	// that the order was withdrawn, or what it has done.
	Era fleet.Era `json:"era"`

	Fences []Fence `json:"fences,omitempty"` // The last of each cell, oldest first.
}

// A Fence records that the order began a failover. It is stored in the same write as the fence itself.
type Fence struct {
	Cell         string        `json:"cell"`
	Region       string        `json:"region"`
	Time         kv.Timestamp  `json:"time"`
	PossibleLoss time.Duration `json:"possible_loss_ns"`

	PriorOutage fleet.Revision `json:"prior_outage,omitempty"` // The cell's Outage until then.
}

// failedBack reports whether the fence led to a failover, and an operator has since given the cell its duties back. Only
// that lets the order act again, so it cannot flap.
func (f Fence) failedBack(m *fleet.Map) bool {
	c, known := m.Cell(f.Cell)
	return known && c.Duty != fleet.Failed && c.Outage != f.PriorOutage
}

// Facts are what the directory knows at one moment.
type Facts struct {
	Now kv.Timestamp
	Map *fleet.Map

	// Homes are the cells that are home to some span, and have not been failed over, even in part.
	Homes []Home
}

// A Home says how long a cell has been silent, as far as this leader of the directory can show.
type Home struct {
	Name, Region string
	Unreported   time.Duration // Since the directory last heard from its span manager.
	Unheard      time.Duration // Since anybody last did, or renewed a lease for any of its nodes.
}

// NewOrder checks a request. It refuses limits that no failover could ever meet.
func NewOrder(req adminapi.PolicyRequest, by string, f Facts) (*Order, error) {
	invalid := func(format string, args ...any) (*Order, error) {
		return nil, adminapi.Errorf(adminapi.Invalid, "bad_request", format, args...)
	}
	switch {
	case req.After < MinSilence:
		return invalid("--failover-after is at least %v, because a shorter silence cannot be told from a pause", MinSilence)
	case req.MaxLoss <= fleet.LeaseWait:
		return invalid("a --max-loss of %v could never be met: a silent cell may take writes until its lease ends, "+
			"so the possible loss is about the lag plus %v", req.MaxLoss, fleet.LeaseWait)
	case req.For <= 0 || req.For-fleet.RenewEvery <= req.After:
		return invalid("with --for %v, the order would expire before any cell had been silent for %v", req.For, req.After)
	case req.For > MaxTerm || req.MaxLoss > MaxTerm:
		return invalid("--for and --max-loss are at most %.0fh", MaxTerm.Hours())
	case len(f.Map.Members()) < 2:
		return nil, adminapi.Errorf(adminapi.Refused, CodeNoStandby, "the fleet has one cell, so there is nothing to fail over to")
	}
	return &Order{By: by, Given: f.Now, Expires: f.Now.Add(req.For), After: req.After, MaxLoss: req.MaxLoss, Era: f.Map.Era}, nil
}

func hold(code, format string, args ...any) *adminapi.Error {
	return adminapi.Errorf(adminapi.Refused, code, format, args...)
}

// lapse returns the reason for which the order no longer stands, or nil.
func (o *Order) lapse(f Facts) *adminapi.Error {
	switch {
	case f.Now >= o.Expires:
		return hold(CodeExpired, "the order has expired")
	case f.Map.Era != o.Era:
		return hold(CodeSuspended, "the directory may have lost data since the order was given, so it must be given again")
	}
	return nil
}

// outlasts reports whether a time without word is longer than the order allows. A cell is not silent until its next report is due.
func (o *Order) outlasts(sinceLastWord time.Duration) bool {
	return sinceLastWord-fleet.RenewEvery >= o.After
}

// objection returns the reason for which the facts do not call for the failover of a cell, or nil.
func (o *Order) objection(f Facts, cellName string) *adminapi.Error {
	i := slices.IndexFunc(f.Homes, func(h Home) bool { return h.Name == cellName })
	if i < 0 || !o.outlasts(f.Homes[i].Unreported) {
		return hold(codeNotYet, "%s is not a silent home", cellName)
	}
	home := f.Homes[i]
	fences := slices.DeleteFunc(slices.Clone(o.Fences), func(fence Fence) bool { return fence.failedBack(f.Map) })
	// Cells that fall silent together reach the limit up to a report apart, so the others count from half of it.
	rival := slices.IndexFunc(f.Homes, func(h Home) bool { return h.Region != home.Region && o.outlasts(2*h.Unheard) })
	switch {
	case o.lapse(f) != nil:
		return o.lapse(f)
	case !o.outlasts(home.Unheard):
		return hold(CodeStillRenewing, "it does not report to the directory, but has lately renewed its leases, so it may be serving")
	case !f.Map.Hears(cellName):
		return hold(CodeSuspended, "the directory has not heard from it since it restarted, and only an operator can answer for that")
	case slices.ContainsFunc(fences, func(fence Fence) bool { return fence.Cell == cellName }):
		return hold(CodeFencedBefore, "the order's last failover of it was called off, so the order must be given again")
	case len(fences) > 0 && fences[0].Region != home.Region:
		return hold(CodeOtherRegion, "the order has fenced %s, and acts in no other region until that is failed back, or the order is given again", fences[0].Cell)
	case rival >= 0:
		return hold(CodeSeveralRegions, "%s in another region is silent too, so the fault may be the directory's own", f.Homes[rival].Name)
	}
	return nil
}

// request returns the failover that the order asks for. It never accepts an unknown loss, or gives its word for other cells.
// It is partial only so that a table which wants no standby does not keep all the others down.
func (o *Order) request(m *fleet.Map, cellName string) adminapi.FailoverRequest {
	partial := slices.ContainsFunc(m.Spans, func(s fleet.Span) bool { return s.Home.Cell == cellName && wantsNoStandby(m, s.Table) })
	return adminapi.FailoverRequest{Cell: cellName, MaxLoss: o.MaxLoss, Partial: partial}
}

func wantsNoStandby(m *fleet.Map, name string) bool {
	table, _ := m.Table(name)
	return table.NoStandby
}

// permit is the last check before a fence. It returns the order with that fence on record.
func (o *Order) permit(f Facts, plan adminapi.Failover) (*Order, error) {
	if o == nil || plan.Loss == nil || plan.Loss.Duration() > o.MaxLoss {
		return nil, hold(codeNotYet, "the order has been withdrawn or replaced")
	}
	if objection := o.objection(f, plan.Cell); objection != nil {
		return nil, objection
	}
	for _, s := range plan.LeftBehind {
		if !wantsNoStandby(f.Map, s.Table) {
			return nil, hold(CodeNoStandby, "span %d of table %s has no standby that answers, or a keeper that cannot be read", s.ID, s.Table)
		}
	}
	c, _ := f.Map.Cell(plan.Cell)
	next := *o
	next.Fences = slices.DeleteFunc(slices.Clone(o.Fences), func(fence Fence) bool { return fence.Cell == c.Name })
	next.Fences = append(next.Fences, Fence{Cell: c.Name, Region: c.Region, Time: f.Now, PossibleLoss: plan.Loss.Duration(), PriorOutage: c.Outage})
	return &next, nil
}
