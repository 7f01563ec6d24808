package controller

import (
	"reflect"

	"github.com/cellstone/cellstone/internal/control/reportdiff"
	"github.com/cellstone/cellstone/internal/model/cell"
)

// A node sends only what has changed since a status report that the controller is known to hold. The controller puts the
// whole together again before it decides anything, or else ignores the report and asks for the whole. So no rule ever
// sees a part of a status report, or a mixture of two. See journal/3551.

// An Abridger shortens the reports of one process. The zero value is ready.
type Abridger struct {
	last   cell.StatusReport
	serial uint64 // Of last.
	has    uint64
}

// Acknowledge takes the Has of a reply, or zero if the next report may go to another controller.
func (a *Abridger) Acknowledge(has uint64) { a.has = has }

// Abridge returns what to send for a report. It keeps the status report, which must not be changed afterwards.
func (a *Abridger) Abridge(r Report) Report {
	if r.Stuck != "" {
		return r
	}
	var base []cell.ReplicaStatusReport
	if a.has == a.serial {
		r.Base, base = a.serial, a.last.Replicas
	}
	if a.serial == 0 || !reflect.DeepEqual(r.StatusReport, a.last) {
		a.last, a.serial = r.StatusReport, a.serial+1
	}
	if r.Serial = a.serial; r.isRepeat() {
		r.StatusReport = cell.StatusReport{}
	} else {
		r.Edits, r.StatusReport.Replicas = reportdiff.Encode(base, r.StatusReport.Replicas), nil
	}
	return r
}

// isRepeat reports whether nothing has changed since the report's base.
func (r *Report) isRepeat() bool { return r.Base != 0 && r.Base == r.Serial }

// complete undoes Abridge. It fails if the Core does not hold the report's base.
func (c *Core) complete(r *Report) bool {
	base := new(Report)
	if r.Base != 0 {
		if base = c.reports[r.Node]; base == nil || base.Boot != r.Boot || base.Serial != r.Base {
			return false
		}
	}
	switch {
	case r.isRepeat():
		r.StatusReport, r.buffer = base.StatusReport, base.buffer
	case r.Base != 0 || len(r.Edits) > 0:
		replicas, err := reportdiff.Apply(c.spareBuffer[:0], base.StatusReport.Replicas, r.Edits)
		if err != nil {
			c.log.Warn("a node's report cannot be read", "node", c.name(r.Node), "error", err)
			return false
		}
		if len(replicas) > 0 {
			r.StatusReport.Replicas, r.buffer = replicas, replicas
		}
		r.Edits, c.spareBuffer = nil, nil
	}
	return true
}

// keep makes a complete report its node's latest.
func (c *Core) keep(r *Report) {
	last := c.reports[r.Node]
	c.holders.replace(r.Node, last, r)
	c.reports[r.Node] = r
	if last != nil {
		r.watches = last.watches
	}
	if last != nil && !r.isRepeat() {
		c.spareBuffer = last.buffer
	}
}
