package clientconn

import (
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/wire"
	"github.com/cellstone/cellstone/internal/replication/replica"
)

// resolveAlias rewrites a client's valid command for a shared table, and leaves any other as it is. It reports false if the
// node's map lacks that table or that copy. See sharedtable.Rewrite for restore.
func (s *session) resolveAlias(cmd *kv.Command) (restore func(kv.Result) kv.Result, found bool) {
	if s.purpose == wire.ForAgent || !fleet.MayBeAlias(cmd.Table) {
		return nil, true
	}
	table, groupCopy, found := s.node.ResolveAlias(cmd.Table, cmd.Position())
	if !found {
		return nil, false
	}
	return table.Rewrite(cmd, groupCopy), true
}

// A restoringCaller gives a shared table's client the keys that it knows.
type restoringCaller struct {
	replica.Caller
	restore func(kv.Result) kv.Result
}

func restoring(caller replica.Caller, restore func(kv.Result) kv.Result) replica.Caller {
	if restore == nil {
		return caller
	}
	return restoringCaller{caller, restore}
}

// Answer implements replica.Caller.
func (c restoringCaller) Answer(call uint64, result *kv.Result) {
	c.Caller.Answer(call, new(c.restore(*result)))
}
