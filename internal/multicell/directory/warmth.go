package directory

import (
	"fmt"
	"slices"
	"strings"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// A directory is cold from the start of an era until it has heard from every cell, because any of them may be acting on a
// decision that it has forgotten. That includes a failed cell, which may have come back since the disks were copied. A cold
// directory grants no lease, confirms no cell's map and changes no span. The wait has no timeout.
//
// Only an operator ends the wait for a silent cell. A vouch or a failover does so for one era, since a restore could
// otherwise bring the excuse back after the cell had returned. To forget a cell, or to say in a failover that it has stopped,
// retires it. That lasts: a retired cell that returns must be admitted again, like a new one.
// See journal/3090-whom-a-cold-directory-waits-for.md.

// CodeUnconfirmed is the problem, and the refusal, of a directory that has yet to hear from some cell.
const CodeUnconfirmed = "unconfirmed"

// warm reports whether the directory cannot have forgotten anything that took effect.
func (l ledger) warm() bool { return len(l.Map.Cells) > 0 && len(l.unheard()) == 0 }

// unheard returns the cells that keep the directory cold.
func (l ledger) unheard() (names []string) {
	for _, c := range l.Map.Cells {
		if !l.Confirmed[c.Name] && !l.Excused[c.Name] && !c.Retired {
			names = append(names, c.Name)
		}
	}
	return names
}

// accountedFor reports whether a cell has been heard in this era, or an operator has said that it is gone. A failover does
// not say that: the cell may only be cut off, and serve a span that it inherited in a forgotten failover.
func (l ledger) accountedFor(cellName string) bool {
	c, _ := l.Map.Cell(cellName)
	return l.Confirmed[cellName] || c.Retired
}

// unconfirmed returns a follower's cell that may know of a promotion which this
// directory has forgotten, or "". Only a follower or a fallback can have been promoted, and the
// home's own record names every follower that it has ever backfilled.
func (l ledger) unconfirmed(s fleet.Span) string {
	for _, f := range s.Followers() {
		if !l.accountedFor(f.Cell) {
			return f.Cell
		}
	}
	if s.Standby == nil && !l.accountedFor(s.Home.Cell) {
		return s.Home.Cell
	}
	if fallsBack(s) && !l.accountedFor(s.NextHome().Cell) {
		return s.NextHome().Cell
	}
	return ""
}

func (l ledger) trusts(s fleet.Span) bool { return l.unconfirmed(s) == "" }

func (l ledger) mayRevise(s fleet.Span) bool { return l.trusts(s) && l.warm() }

// checkHeard refuses a command while the directory waits for any cell but one, whose name may be "".
func (l ledger) checkHeard(except string) error {
	awaited := slices.DeleteFunc(l.unheard(), func(name string) bool { return name == except })
	if len(awaited) == 0 {
		return nil
	}
	return errUnconfirmed(awaited...)
}

func errUnconfirmed(awaited ...string) *adminapi.Error {
	return adminapi.Errorf(adminapi.Refused, CodeUnconfirmed, "the directory was restarted, and has not heard since from %s", strings.Join(awaited, ", ")).
		Advise("Bring %s back, or if it has stopped, run `%s`.", awaited[0], fleet.VouchCommand(awaited[0]))
}

// excuse ends the wait for a cell that is being failed over. It must be the only one that is unheard. Two cells store each
// decision, so the directory has then heard one of them.
func (d *draft) excuse(cellName string) {
	if slices.Equal(d.unheard(), []string{cellName}) {
		d.Excused[cellName] = true
		d.changed = true
	}
}

// vouch serves MethodVouch. It lasts for this era, and does not make the cell a witness of anything.
func (d *draft) vouch(req adminapi.CellRequest) (struct{}, error) {
	_, err := d.cellNamed(req.Cell)
	if err == nil && (!d.Confirmed[req.Cell] || d.mayHaveRival(req.Cell)) {
		d.Confirmed[req.Cell] = true
		d.ruleOutRival(req.Cell)
		d.tell("an operator vouched for cell "+req.Cell, fleet.Span{})
	}
	return struct{}{}, err
}

// unconfirmedProblem says what waits for a silent cell that the directory has not heard in this era, if anything does.
func (d *draft) unconfirmedProblem(c fleet.Cell) (_ adminapi.Problem, waits bool) {
	var what string
	switch followed := d.spans(func(s fleet.Span) bool { return d.unconfirmed(s) == c.Name }); {
	case d.silence(c.Name) < liveFor:
		return adminapi.Problem{}, false
	case slices.Contains(d.unheard(), c.Name):
		what = "renews no lease, confirms no restarted cell and changes no span"
	case len(followed) > 0:
		what = fmt.Sprintf("neither renews nor changes the spans that have a copy there (%d)", len(followed))
	default:
		return adminapi.Problem{}, false
	}
	p := problem(CodeUnconfirmed, "the directory was restarted, and until it hears from %s it %s; if that cell has stopped, run `%s`",
		c.Name, what, fleet.VouchCommand(c.Name))
	if c.Duty == fleet.Failed {
		p.Message += fmt.Sprintf(", or so that no later restart waits either, `%s`, or if it is gone for good, `cellstone cell forget %s --accept-loss`",
			fleet.RetireCommand(c), c.Name)
	}
	return p, true
}
