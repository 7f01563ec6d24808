package node

import (
	"context"

	"github.com/cellstone/cellstone/internal/auth/access"
	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/replication/replica"
)

// A roleGuard lets a session at only the tables that its token names, and keeps plain writes out of inventories.
// Every request for a key passes one, whatever protocol brought it.
type roleGuard struct {
	sessionNode
	grant     access.Grant
	writesAll bool
	tables    map[keyspace.TableID]rights
}

func newRoleGuard(node sessionNode, grant access.Grant) *roleGuard {
	return &roleGuard{node, grant, grant.MayWrite(access.AllTables), map[keyspace.TableID]rights{}}
}

type rights struct {
	table       string
	read, write bool
	ofInventory bool
}

func (d *roleGuard) Submit(ctx context.Context, requests []replica.Request) {
	d.sessionNode.Submit(ctx, deleteRequests(requests, func(req *replica.Request) bool {
		if req.Agent && d.writesAll {
			return false
		}
		refusal := d.refusal(&req.Command)
		if refusal != nil {
			caller, call := req.Caller, req.Call
			d.plane.post(func() { caller.Answer(call, refusal) })
		}
		return refusal != nil
	}))
}

func (d *roleGuard) refusal(cmd *kv.Command) *kv.Result {
	if d.writesAll && (cmd.SharedTable != "" || !cmd.Writes()) {
		return nil
	}
	switch may, known := d.rightsFor(cmd); {
	case !known: // This node's map is behind the client's.
		return &kv.Result{Code: kv.Moved}
	case cmd.Writes() && !may.write:
		return new(kv.Failure(kv.Forbidden, "the token %s may not write table %s", d.grant.Name, may.table))
	case !may.read:
		return new(kv.Failure(kv.Forbidden, "the token %s may not read table %s", d.grant.Name, may.table))
	case may.ofInventory && cmd.Writes() && !cmd.OfInventory:
		owner, _, _ := inventory.SplitTableName(may.table)
		return new(kv.Failure(kv.BadRequest, "table %q belongs to the inventory %q, and only its cart and stock calls may write it", may.table, owner))
	}
	return nil
}

func (d *roleGuard) rightsFor(cmd *kv.Command) (may rights, known bool) {
	if cmd.SharedTable == "" {
		return d.rightsTo(cmd.Table)
	}
	return rights{cmd.SharedTable, d.grant.MayRead(cmd.SharedTable), d.grant.MayWrite(cmd.SharedTable), false}, true
}

// rightsTo can remember its answers, since a table keeps its ID and a token its roles.
func (d *roleGuard) rightsTo(id keyspace.TableID) (may rights, known bool) {
	if may, known = d.tables[id]; known {
		return may, true
	}
	table, known := d.member.Map().TableByID(id)
	if known {
		_, _, ofInventory := inventory.SplitTableName(table.Name)
		d.tables[id] = rights{table.Name, d.grant.MayRead(table.Name), d.grant.MayWrite(table.Name), ofInventory}
	}
	return d.tables[id], known
}
