package check

import (
	"maps"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/cellstone/checker/internal/history"
)

// A register's state is the ID of the write that it holds, or 0. Input is the call; output, its outcome.
var registerModel = porcupine.Model{
	Init: func() any { return int64(0) },
	Step: func(state, input, output any) (bool, any) {
		value, call := state.(int64), input.(*history.Call)
		switch {
		case call.Kind == history.Get:
			return call.Count == value, value
		case call.Kind == history.Delete:
			return true, int64(0)
		case call.Kind == history.Swap && call.Arg != value:
			return output != history.OK, value
		}
		return output != history.Failed, call.ID
	},
}

func (c *checker) checkRegisters(byKey map[int][]*history.Call, failovers []*failover) {
	skipped, undecided := 0, 0
	for _, key := range slices.Sorted(maps.Keys(byKey)) {
		calls := byKey[key]
		// A failover may drop writes, so a register that was in use at its cell around then is left to the ledgers.
		if slices.ContainsFunc(failovers, func(f *failover) bool {
			old := slices.IndexFunc(calls, func(c *history.Call) bool { return c.Cell == f.Cell && c.Begin < f.End })
			return old >= 0 && calls[len(calls)-1].End > f.Begin &&
				slices.ContainsFunc(calls, func(c *history.Call) bool { return c.Epoch > calls[old].Epoch })
		}) {
			skipped++
			continue
		}
		requests := map[int64]*porcupine.Operation{} // From the first call of each to its answer.
		for _, call := range calls {
			op := entry(requests, call.ID)
			if op.Input == nil {
				*op = porcupine.Operation{Input: call, Call: int64(call.Begin)}
			}
			if call.Answered() {
				op.Output, op.Return = call.Outcome, int64(call.End)
			} else if call.Outcome == history.Unknown && call.Kind != history.Get {
				op.Output, op.Return = history.Unknown, int64(history.Never)
			}
		}
		var ops []porcupine.Operation
		for _, op := range requests {
			if op.Output != nil {
				ops = append(ops, *op)
			}
		}
		switch porcupine.CheckOperationsTimeout(registerModel, ops, time.Second) {
		case porcupine.Illegal:
			c.fail("linearizable", "register %d has no order that includes the last of these:%s", key, lastCalls(ops, calls))
		case porcupine.Unknown:
			undecided++
			continue
		}
		c.checked["linearizable"] += len(ops)
	}
	c.fact("%d registers; %d skipped for a failover, and %d that Porcupine could not decide", len(byKey), skipped, undecided)
}

// lastCalls returns the calls that lead up to the first one that fits no order.
func lastCalls(ops []porcupine.Operation, calls []*history.Call) (text string) {
	_, info := porcupine.CheckOperationsVerbose(registerModel, ops, 10*time.Second)
	var longest []int
	for _, order := range info.PartialLinearizations()[0] {
		if len(order) > len(longest) {
			longest = order
		}
	}
	stuck := history.Never
	for i, op := range ops {
		if !slices.Contains(longest, i) {
			stuck = min(stuck, history.Time(op.Return))
		}
	}
	n := slices.IndexFunc(calls, func(c *history.Call) bool { return c.End >= stuck }) + 1
	for _, call := range calls[max(0, n-10):n] {
		text += "\n         " + call.String()
	}
	return text
}
