package inventory

import (
	"slices"

	"github.com/cellstone/cellstone/internal/model/kv"
)

// A step waits for its standby so that no failover can drop it. A span with one copy, as in a fleet of one cell, has nothing
// to fail over to, and any standby that it gets later begins with all its rows. So there the step need not wait. The range
// itself tests that it is the only copy, because a caller's layout may be older than the fleet's second cell.

// execOnOnlyCopy repeats, without waiting, a write that was refused for lack of a standby.
func (c call) execOnOnlyCopy(table Table, cmd kv.Command) (kv.Result, error) {
	ops := len(cmd.Ops)
	cmd.WaitRemote = false
	cmd.Ops = append(slices.Clip(cmd.Ops), kv.Op{Kind: kv.Check, Key: cmd.Ops[0].Key, If: kv.Condition{Test: kv.IfOnlyCopy}})
	result, err := c.needingStandby(true).exec(table, cmd)
	if result.Code == kv.ConditionFailed && result.FailedOp == ops {
		result = kv.Failure(kv.NoStandby, "the first standby is still being filled")
		return result, errorOf(&result)
	}
	result.Items = result.Items[:min(ops, len(result.Items))]
	return result, err
}

func (c call) needingStandby(needs bool) call {
	c.needsStandby = needs
	return c
}
