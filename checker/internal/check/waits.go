package check

import (
	"slices"
	"strings"

	"github.com/cellstone/checker/internal/history"
)

// checkLagAcrossEpochs holds a remote read's lag to the writes of the other epochs, which the rule lag leaves out.
func (c *checker) checkLagAcrossEpochs(all []*ledger) {
	for _, l := range all {
		first := make([]*history.Call, len(l.Rows)+1) // The first to be acknowledged, of the rows from each on.
		for i, row := range slices.Backward(l.Rows) {
			if first[i] = l.acks[row.Version]; first[i] == nil || first[i+1] != nil && first[i+1].End < first[i].End {
				first[i] = first[i+1]
			}
		}
		for _, r := range l.calls {
			pos, kept := l.pos[r.Version]
			if r.Kind != history.Remote || r.Outcome != history.OK || r.Lag < 0 || !kept || len(l.homes) < 2 {
				continue
			}
			if a := first[pos]; !c.expect("lag-moved", a == nil || a.Epoch == r.Epoch || a.End >= r.Begin-r.Lag) {
				c.fail("lag-moved", "%v was %.3fs behind: it lacks %v", r, (r.Begin - a.End).Seconds(), a)
			}
		}
	}
}

// checkAlone looks at each time from a scene's `alone`, when all cells but one are dead, to the next heal.
func (c *checker) checkAlone(all []*ledger) {
	for i, n := range c.Notes {
		if n.Command != "echo one cell is alone" {
			continue
		}
		end := c.End
		if j := slices.IndexFunc(c.Notes[i:], func(n history.Note) bool { return strings.Contains(n.Command, "dev up") }); j >= 0 {
			end = c.Notes[i+j].Begin
		}
		for _, l := range all {
			for _, w := range l.calls {
				if w.Kind == history.Write && w.Wait && l.sent[w.ID].Begin > n.End && w.End < end &&
					!c.expect("wait-alone", w.Outcome != history.OK) {
					c.fail("wait-alone", "%v was confirmed, though no second cell has run since it was first sent, as %v", w, l.sent[w.ID])
				}
			}
		}
	}
}

// checkWaitsServe fails if over a twentieth of the writes that waited for the standby, with all of -wait-for, got no answer.
// It demands nothing if status gave a lag of over half that time.
func (c *checker) checkWaitsServe(n history.Note) {
	lag := history.Time(0)
	for _, s := range c.Statuses {
		for _, st := range s.Streams {
			if s.End > n.Begin && s.Begin < n.End && st.Lag != nil {
				lag = max(lag, history.Millis(*st.Lag))
			}
		}
	}
	all, failed, longest, code := 0, 0, history.Time(0), ""
	for i := range c.Calls {
		call := &c.Calls[i]
		if !call.Wait || call.Limit <= max(2*lag, history.FromDuration(history.Timeout)) || call.Begin < n.Begin || call.Begin+call.Limit > n.End {
			continue
		}
		if all++; call.Answered() {
			longest = max(longest, call.End-call.Begin)
		} else {
			failed, code = failed+1, call.Code
		}
	}
	c.fact("from %v, %d of %d patient writes were confirmed at their standby, the slowest in %.1fs; the lag was up to %.1fs",
		n.Begin, all-failed, all, longest.Seconds(), lag.Seconds())
	if all > 0 && !c.expect("wait-served", failed*20 <= all) {
		c.late("wait-served", n.Begin, n.End, "from %v to %v, %d of %d writes that waited for the standby failed (%s)",
			n.Begin, n.End, failed, all, code)
	}
}
