package sim

import (
	"slices"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// resolveAlias does for a shared table what a client and its session do. The shopper names a copy by the alias that its own
// map gives, and the node resolves that by another map. It reports false if either map lacks the table, or the node's the copy.
func (p *purchase) resolveAlias(cmd *kv.Command, m *machine) (restore func(kv.Result) kv.Result, found bool) {
	if p.list.Shared == "" {
		return nil, true
	}
	shared, known := p.fleet.SharedTable(p.list.Shared)
	if !known {
		return nil, false
	}
	if restore, found = resolveAlias(shared, cmd, m.process); !found {
		p.tally[aliasUnknown]++
	}
	return restore, found
}

// resolveAlias is the node's part. The command names a copy of the table's group.
func resolveAlias(shared fleet.SharedTable, cmd *kv.Command, at *process) (restore func(kv.Result) kv.Result, found bool) {
	table, groupCopy, found := at.actorLoop.aliases.Resolve(shared.Alias(cmd.Table), cmd.Position())
	if !found {
		return nil, false
	}
	cmd.Ops = slices.Clone(cmd.Ops)
	return table.Rewrite(cmd, groupCopy), true
}

// What happens only in a fleet with shared tables.
const (
	aliasUnknown          Happening = "alias that the node did not know"
	sharedHomeAnswered    Happening = "shared table answered at its home"
	sharedStandbyAnswered Happening = "shared table answered at its standby"
)
