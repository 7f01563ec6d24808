package directory

import (
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/admin"
	"github.com/cellstone/cellstone/internal/agent"
	"github.com/cellstone/cellstone/internal/fleet"
)

const (
	// standbyPatience is how long a standby is asked again, which rides out an
	// election in its cell.
	standbyPatience = 2 * time.Second
	askAgainAfter   = 200 * time.Millisecond

	// openPatience is how long an answer waits for the heirs to serve.
	openPatience = 5 * time.Second
)

// failover serves MethodFailover. It only checks and fences: the rest is a
// promotion's work, which goes on without the caller, and under the next leader.
func (d *Directory) failover(t *agent.Task, req admin.FailoverRequest) (admin.Failover, error) {
	if _, err := d.draft(t).cellNamed(req.Cell); err != nil {
		return admin.Failover{}, err
	}
	sightings := d.survey(t, d.record.Value.spans(homedIn(req.Cell)), false)
	if err := d.record.Confirm(t); err != nil {
		return admin.Failover{}, err
	}
	var a assessment
	var p *promotion
	err := d.change(t, func(next *draft) (err error) {
		if a, err = next.beginFailover(req, sightings); err == nil && !req.DryRun && next.failingOver(req.Cell) {
			p = d.promotionOf(req.Cell)
		}
		return err
	})
	if p != nil && err == nil {
		t.Until(agent.Forever, func() bool { return p.ended || d.record.Lost() })
		a, err = p.outcome, p.err
	}
	if a.DryRun = req.DryRun; err == nil && !req.DryRun {
		a.Opening = d.awaitHeirs(t, req.Cell)
	}
	return a.Failover, err
}

// beginFailover fences a cell's spans, unless that would lose too much, or has
// been done.
func (d *draft) beginFailover(req admin.FailoverRequest, sightings map[string]sighting) (assessment, error) {
	t := terms{MaxLoss: req.MaxLoss, Partial: req.Partial, AcceptUnknown: req.AcceptUnknown, Unrenewed: d.now - d.lastRenewed(req.Cell)}
	if d.failingOver(req.Cell) && !req.DryRun {
		return assessment{}, d.checkJoin(req.Cell, t)
	}
	if !d.informed() {
		return assessment{}, errUninformed
	}
	a, err := d.assess(req.Cell, d.spans(homedIn(req.Cell)), t, sightings)
	switch {
	case err != nil || req.DryRun:
	case len(a.promoted) == 0:
		d.writeOff(req.Cell)
	default:
		d.Failovers[req.Cell] = t
		for _, s := range a.promoted {
			s.Phase = fleet.Fenced
			d.put(s, "fenced")
		}
	}
	return a, err
}

// checkJoin lets a caller wait for a failover that is under way, if that one
// cannot lose more, or leave more behind, than this caller allows.
func (d *draft) checkJoin(cellName string, t terms) error {
	if under := d.Failovers[cellName]; under.MaxLoss > t.MaxLoss {
		return admin.Errorf(admin.Refused, "failover_in_progress", "a failover of %s is under way already, with --max-loss=%v", cellName, under.MaxLoss)
	} else if under.Partial && !t.Partial {
		return admin.Errorf(admin.Refused, "failover_in_progress", "a failover of %s is under way already, with --partial", cellName)
	} else if under.AcceptUnknown && !t.AcceptUnknown {
		return admin.Errorf(admin.Refused, "failover_in_progress", "a failover of %s is under way already, with --accept-unknown-loss", cellName)
	}
	return nil
}

// writeOff takes a cell's duties away, and has the standbys in it replaced. Each
// is kept until then, in case it turns out to be the last copy.
func (d *draft) writeOff(cellName string) {
	c, _ := d.Map.Cell(cellName)
	if c.Duty == fleet.Failed && d.live(cellName) {
		return
	}
	d.setDuty(c, fleet.Failed)
	for _, s := range d.Map.Spans {
		if standingByIn(cellName)(s) {
			d.amend(s, func(n *note) { n.Condemned, n.Setbacks = true, 0 })
		}
		if s.Incoming != nil && s.Incoming.Cell == cellName && s.Phase == fleet.Serving && d.mayRevise(s) {
			d.giveUp(s)
		}
	}
}

func fencedIn(cellName string) func(fleet.Span) bool {
	return func(s fleet.Span) bool { return s.Home.Cell == cellName && s.Phase == fleet.Fenced }
}

// endFailover promotes, all at once, the spans whose leases have run out, and
// gives the home back any others.
func (d *draft) endFailover(cellName string, expired []fleet.Span) {
	delete(d.Failovers, cellName)
	// A restored directory may find the spans promoted already, and have forgotten the rest.
	c, _ := d.Map.Cell(cellName)
	if d.changed = true; len(expired) > 0 || c.Duty == fleet.Failed {
		d.writeOff(cellName)
	}
	for _, s := range expired {
		d.Notes[s.ID], s.Began = note{Origin: d.originAfter(s, s.Standby.Cell), Began: d.reading()}, d.wall
		s.Remnants = append(slices.Clone(s.Remnants), fleet.Remnant{Copy: s.Home, Epoch: s.Epoch, Heir: *s.Standby})
		s.Epoch, s.Phase, s.Home, s.Standby, s.Incoming = s.Epoch+1, fleet.Serving, s.Standby.Copy, nil, nil
		d.put(s, "promoted")
	}
	for _, s := range d.spans(fencedIn(cellName)) {
		if d.mayRevise(s) {
			d.resume(s, "failover called off")
		}
	}
}

// survey asks the standbys of some spans about their streams, and leaves out the
// cells that do not answer. With tell, each has first stored the spans' records.
func (d *Directory) survey(t *agent.Task, spans []fleet.Span, tell bool) map[string]sighting {
	sightings, giveUp := map[string]sighting{}, t.Now()+standbyPatience
	agent.Each(t, d.Map().Cells, func(t *agent.Task, c fleet.Cell) {
		own := slices.DeleteFunc(slices.Clone(spans), func(s fleet.Span) bool { return !standingByIn(c.Name)(s) })
		for len(own) > 0 {
			seen, err := d.surveyCell(t, own, tell)
			if err == nil {
				sightings[c.Name] = seen
			}
			if t.Now() >= giveUp || !slices.ContainsFunc(own, func(s fleet.Span) bool { return !seen.standing(s, *s.Standby).heard }) {
				return
			}
			t.Sleep(askAgainAfter)
		}
	})
	return sightings
}

func (d *Directory) surveyCell(t *agent.Task, spans []fleet.Span, tell bool) (sighting, error) {
	standby := spans[0].Standby.Cell
	if tell {
		if _, err := d.ask(t, standby, fleet.MethodTell, d.Map(), agent.Timeout); err != nil {
			return sighting{}, err
		}
	}
	asked := t.Now()
	r, err := d.ask(t, standby, fleet.MethodSurvey, nil, agent.Timeout)
	if err != nil {
		return sighting{}, err
	}
	seen := sight(r, asked)
	if tell && slices.ContainsFunc(spans, func(s fleet.Span) bool { return seen.spans[s.ID].Revision != s.Revision }) {
		return sighting{}, errOutdated
	}
	return seen, nil
}

// awaitHeirs waits a while for a failed cell's spans to open, and returns the
// heirs that have not said so.
func (d *Directory) awaitHeirs(t *agent.Task, cellName string) (opening []string) {
	closed := func(s fleet.Span) bool { return remnantIn(cellName)(s) && awaitsCut(s) }
	t.Until(openPatience, func() bool { return !slices.ContainsFunc(d.Map().Spans, closed) })
	for _, s := range d.record.Value.spans(closed) {
		opening = append(opening, s.Home.Cell)
	}
	slices.Sort(opening)
	return slices.Compact(opening)
}
