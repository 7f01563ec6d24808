// Package check holds the record of a scene to each of Cellstone's promises.
package check

import (
	"fmt"
	"slices"

	"github.com/cellstone/checker/internal/history"
)

type checker struct {
	*history.History
	checked map[string]int
	broken  map[string][]string
	unsure  map[string]int // Violations that a starved machine may have caused.
	facts   []string

	promotions int
	setbacks   []*setback
}

// expect counts one test of a rule, and returns whether it held. Follow a false with fail.
func (c *checker) expect(rule string, ok bool) bool {
	c.checked[rule]++
	return ok
}

func (c *checker) fail(rule, format string, args ...any) {
	text := ""
	if len(c.broken[rule]) < 200 {
		text = fmt.Sprintf(format, args...)
	}
	c.broken[rule] = append(c.broken[rule], text)
}

func (c *checker) fact(format string, args ...any) {
	c.facts = append(c.facts, fmt.Sprintf(format, args...))
}

func check(h *history.History) *checker {
	c := &checker{History: h, checked: map[string]int{}, broken: map[string][]string{}, unsure: map[string]int{}}
	byLedger, byRegister := c.checkCalls()
	c.findSetbacks()
	failovers := c.failovers()
	c.promotions = len(failovers)
	var all []*ledger
	for k, final := range h.Ledgers {
		if !c.expect("unreadable", final.Unreadable == "") {
			c.fail("unreadable", "ledger %d: %s", k, final.Unreadable)
			continue
		}
		all = append(all, c.checkLedger(k, byLedger[k], failovers))
	}
	c.checkStandbys(all)
	c.checkFailovers(all, failovers)
	c.checkSetbacks(all)
	c.checkLagAcrossEpochs(all)
	c.checkAlone(all)
	c.checkRegisters(byRegister, c.withSetbacks(failovers))
	c.checkBackups(all, c.checkSlots(c.withSetbacks(failovers)), failovers)
	c.checkCarts(failovers)
	c.checkFeeds(all, failovers)
	c.checkTables()
	c.checkJobs()
	c.checkHealth()
	return c
}

// checkCalls judges what each call shows by itself, and divides the calls by what they were on.
func (c *checker) checkCalls() (byLedger [][]*history.Call, byRegister map[int][]*history.Call) {
	byLedger, byRegister = make([][]*history.Call, len(c.Ledgers)), map[int][]*history.Call{}
	wrongFrom := c.firstStartAhead()
	for i := range c.Calls {
		call := &c.Calls[i]
		reads := call.Kind == history.Read || call.Kind == history.Remote || call.Kind == history.Get
		if !c.expect("invalid", call.Outcome != history.Invalid && !(reads && call.Protocol == history.Go && call.Outcome == history.Unknown)) {
			c.fail("invalid", "%v", call)
		}
		excused := c.Skewed && (call.Client == history.Roaming-1 || call.IDFrom == "auto") || call.End > wrongFrom && c.mayMeetWrongTime(call)
		if !c.expect("clock", call.Code != "clock_skew" && call.Code != "request_id_too_old" || excused) {
			c.fail("clock", "%v", call)
		}
		if call.Kind == history.Remote && call.Arg > 0 && call.Answered() && !c.expect("max-lag", call.Lag >= 0 && int64(call.Lag) <= call.Arg) {
			c.fail("max-lag", "%v", call)
		}
		if call.Kind == history.Write || call.Kind == history.Read || call.Kind == history.Remote || call.Protocol == history.Redis {
			byLedger[call.Key] = append(byLedger[call.Key], call)
		} else {
			byRegister[call.Key] = append(byRegister[call.Key], call)
		}
	}
	return byLedger, byRegister
}

// mayMeetWrongTime reports whether docs/concepts/clocks.md lets a cell that has started ahead turn a call away. It may do so to a dated id.
// Until the clocks are right it may say that it cannot tell an own id's age, and a call that times out may give the reason of another.
func (c *checker) mayMeetWrongTime(call *history.Call) bool {
	return call.IDFrom != "own" || call.End < c.End && (call.Code == "request_id_too_old" || call.End-call.Begin >= call.Limit)
}

// firstStartAhead returns when a scene first started a whole cell with its clocks ahead.
func (c *checker) firstStartAhead() history.Time {
	if i := slices.IndexFunc(c.Notes, func(n history.Note) bool { return n.Command == "echo a cell starts ahead" }); i >= 0 {
		return c.Notes[i].Begin
	}
	return history.Never
}
