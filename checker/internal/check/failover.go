package check

import (
	"cmp"
	"encoding/json"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/cellstone/checker/internal/history"
)

// A failover is one promotion. It happened after Begin, and before End.
type failover struct {
	history.Promotion
	Begin, End history.Time
	restored   bool // The copy that goes on was restored from old disks, so it may lack writes that it had confirmed.
	withoutLog bool // A new home was adopted without its keeper's log.
	partial    bool // A command allowed it to leave spans behind.
	endsWhole  bool // The last status that had it called it whole.

	asked   history.Time // When a mention of it was asked for.
	inEvent bool         // That was an event, which keeps what was said at the time.
}

// cutOff returns the earliest of its streams' cut-offs.
func (f *failover) cutOff() history.Time {
	first := f.End
	for _, s := range f.Streams {
		first = min(first, history.Time(s.CutOff.UnixMicro()))
	}
	return first
}

// mayDrop reports whether a write that was made at some time from begin to end can lie beyond the cut.
func (f *failover) mayDrop(begin, end history.Time) bool {
	return end > f.cutOff()-history.DateError && begin < f.End
}

// mayDrop does the same for any of several failovers.
func mayDrop(failovers []*failover, begin, end history.Time) bool {
	return slices.ContainsFunc(failovers, func(f *failover) bool { return f.mayDrop(begin, end) })
}

// toldFailovers returns each mention of a promotion by the command, status or the event log, in order.
func (c *checker) toldFailovers() (told []*failover) {
	for _, s := range c.Statuses {
		for _, p := range s.Failovers {
			told = append(told, &failover{Promotion: p, asked: s.Begin, End: s.End})
		}
	}
	for _, n := range c.Notes {
		var out struct {
			Records []history.Promotion
			Loss    *int64 `json:"possible_loss_ms"`
			Events  []struct{ Failover *history.Promotion }
		}
		if !strings.Contains(n.Command, "cell failover") && !strings.Contains(n.Command, " events") || json.Unmarshal([]byte(n.Output), &out) != nil {
			continue
		}
		for _, p := range out.Records {
			told = append(told, &failover{Promotion: p, asked: n.Begin, End: n.End})
			if !c.expect("figures", out.Loss == nil || p.PossibleLoss != nil && *p.PossibleLoss <= *out.Loss) {
				c.fail("figures", "%v %s understates its own record: %s", n.Begin, n.Command, n.Output)
			}
		}
		for _, e := range out.Events {
			if e.Failover != nil {
				told = append(told, &failover{Promotion: *e.Failover, End: n.End, inEvent: true})
			}
		}
	}
	slices.SortStableFunc(told, func(a, b *failover) int { return cmp.Compare(a.End, b.End) })
	return told
}

// failovers returns each promotion once, and compares the figures that were given for it.
func (c *checker) failovers() (all []*failover) {
	told := c.toldFailovers()
	for _, f := range told {
		if i := slices.IndexFunc(all, func(g *failover) bool { return g.ID == f.ID }); i >= 0 {
			same := f.Promotion
			if same.Whole = all[i].Whole; !c.expect("figures", reflect.DeepEqual(same, all[i].Promotion)) {
				a, _ := json.Marshal(all[i].Promotion)
				b, _ := json.Marshal(f.Promotion)
				c.fail("figures", "%s at %v, and %s at %v", a, all[i].End, b, f.End)
			}
			continue
		}
		allowed := c.findCommand(f)
		if f.Begin == 0 && c.ordered(f) {
			all = append(all, f)
			continue
		}
		if !c.expect("figures", f.Begin != 0 && (f.PossibleLoss == nil || *f.PossibleLoss <= allowed.Milliseconds())) {
			text, _ := json.Marshal(f.Promotion)
			c.fail("figures", "no command allowed %s", text)
		}
		f.restored = slices.ContainsFunc(f.Streams, func(s history.Stream) bool { return c.setbackOf(s.Standby, f.cutOff(), f.End) != nil })
		f.withoutLog = slices.ContainsFunc(f.Streams, func(s history.Stream) bool { return c.gaveUpLog(f, s.Standby) })
		all = append(all, f)
	}
	for _, f := range all {
		c.checkWithdrawal(f, slices.DeleteFunc(slices.Clone(told), func(g *failover) bool { return g.ID != f.ID }))
	}
	for _, s := range c.Statuses {
		for _, f := range all {
			if i := slices.IndexFunc(s.Failovers, func(p history.Promotion) bool { return p.ID == f.ID }); i >= 0 {
				f.endsWhole = s.Failovers[i].Whole
			}
		}
	}
	return all
}

// checkWithdrawal demands that a failover ceases to be whole only after a cause, and is never whole again. Its mentions are in order.
func (c *checker) checkWithdrawal(f *failover, mentions []*failover) {
	first := slices.IndexFunc(mentions, func(m *failover) bool { return !m.Whole })
	if first < 0 || !slices.ContainsFunc(mentions, func(m *failover) bool { return m.Whole }) {
		return
	}
	withdrawn := mentions[first].End
	if !c.expect("figures", c.mayCeaseToBeWhole(f, withdrawn)) {
		c.fail("figures", "the failover %s of %s was called whole, and at %v not, with no cause", f.ID, f.Cell, withdrawn)
	}
	for _, m := range mentions {
		if m.Whole && !m.inEvent && !c.expect("figures", m.asked <= withdrawn) {
			c.fail("figures", "the failover %s of %s was not whole at %v, and whole at %v", f.ID, f.Cell, withdrawn, m.End)
		}
	}
}

// mayCeaseToBeWhole reports whether a cell went back, or the operator gave something up, between a failover's beginning and some time.
func (c *checker) mayCeaseToBeWhole(f *failover, by history.Time) bool {
	return slices.ContainsFunc(c.setbacks, func(s *setback) bool { return s.at > f.Begin && s.at < by }) ||
		slices.ContainsFunc(c.Notes, func(n history.Note) bool {
			return n.Begin >= f.Begin && n.Begin < by && (strings.Contains(n.Command, "cell adopt ") || strings.Contains(n.Command, "cell forget "))
		})
}

// findCommand dates a failover by the first command since the fleet was last made whole, and returns the most loss that such a command allowed.
func (c *checker) findCommand(f *failover) (allowed time.Duration) {
	for _, n := range c.Notes {
		if _, rest, ok := strings.Cut(n.Command, "cell failover "+f.Cell+" --max-loss "); ok && n.Begin < f.End {
			if f.Begin == 0 || c.wholeBetween(f.Begin, n.Begin) {
				f.Begin, allowed = n.Begin, 0
			}
			limit, _ := time.ParseDuration(strings.Fields(rest)[0])
			allowed, f.partial = max(allowed, limit), f.partial || strings.Contains(rest, "--partial")
		}
	}
	return allowed
}

func (c *checker) wholeBetween(from, to history.Time) bool {
	return slices.ContainsFunc(c.Notes, func(n history.Note) bool {
		return n.Begin > from && n.End < to && strings.Contains(n.Command, "dev up")
	})
}
