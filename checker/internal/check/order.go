package check

import (
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/cellstone/checker/internal/history"
)

var (
	orderFlags = regexp.MustCompile(`cell policy --failover-after (\S+) --max-loss (\S+)`)
	cellFault  = regexp.MustCompile(`dev (kill|stop|pause|cut) |^echo fault: frozen`)
)

// ordered reports whether a standing order was in force when a failover came that no command had asked for. If so, it judges the
// failover by the order, and dates it from the last fault of its cell.
func (c *checker) ordered(f *failover) bool {
	var after, limit time.Duration
	var fault history.Note
	for _, n := range c.Notes {
		if n.Begin > f.End {
			break
		}
		if m := orderFlags.FindStringSubmatch(n.Command); m != nil {
			after, _ = time.ParseDuration(m[1])
			limit, _ = time.ParseDuration(m[2])
		} else if strings.Contains(n.Command, "cell policy --off") && n.End < f.End-15*history.Second { // A failover that has begun goes on.
			limit = 0
		} else if cellFault.MatchString(n.Command) && slices.Contains(strings.Fields(n.Command), f.Cell) {
			fault = n
		}
	}
	if limit == 0 {
		return false
	}
	f.Begin = fault.Begin
	if !c.expect("order-limit", f.PossibleLoss != nil && *f.PossibleLoss <= limit.Milliseconds()) {
		c.fail("order-limit", "the failover of %s by %v may lose more than the order's %v", f.Cell, f.End, limit)
	}
	if !c.expect("order-pause", fault.Begin > 0 && f.End-fault.Begin >= history.FromDuration(after)) {
		c.fail("order-pause", "%s was failed over by %v, and its last fault was at %v", f.Cell, f.End, fault.Begin)
	}
	return true
}

// checkUnfenced demands that no named cell is failed over or fenced, and that no ledger gets another epoch.
func (c *checker) checkUnfenced(n history.Note, rule string, named func(string) bool) {
	fail := c.fail
	if rule == "order-pause" { // On a starved machine, a pause of 4 s may be longer.
		fail = func(rule, format string, args ...any) { c.late(rule, n.Begin, n.End, format, args...) }
	}
	for _, s := range c.Statuses {
		fencing := slices.ContainsFunc(s.Problems, func(p history.Problem) bool { return p.Code == "failover_in_progress" })
		if s.Begin > n.Begin && s.End < n.End && !c.expect(rule, !fencing) {
			fail(rule, "status at %v has %v", s.Begin, s.Problems)
		}
	}
	last := map[int]*history.Call{}
	for i := range c.Calls {
		call := &c.Calls[i]
		if call.Kind != history.Write || !call.Answered() || call.Duplicate || call.End > n.End {
			continue
		}
		if was := last[call.Key]; was != nil && call.End > n.Begin && named(was.Cell) && !c.expect(rule, call.Epoch == was.Epoch) {
			fail(rule, "%v after %v", call, was)
		}
		last[call.Key] = call
	}
}
