package node

import (
	"context"
	"slices"

	"github.com/cellstone/cellstone/internal/auth/access"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/replication/replica"
)

// A roleGuard lets a session at only the tables that its token names. Every request for a
// key passes one, whatever protocol brought it, unless the token may write all tables.
type roleGuard struct {
	sessionNode
	grant  access.Grant
	tables map[keyspace.TableID]rights
}

type rights struct {
	table       string
	read, write bool
}

func (d *roleGuard) Submit(ctx context.Context, requests []replica.Request) {
	d.sessionNode.Submit(ctx, slices.DeleteFunc(requests, func(req replica.Request) bool {
		refusal := d.refusal(&req.Command)
		if refusal != nil {
			caller, call := req.Caller, req.Call
			d.plane.post(func() { caller.Answer(call, refusal) })
		}
		return refusal != nil
	}))
}

func (d *roleGuard) refusal(cmd *kv.Command) *kv.Result {
	switch may, known := d.rightsTo(cmd.Table); {
	case !known: // This node's map is behind the client's.
		return &kv.Result{Code: kv.Moved}
	case cmd.Writes() && !may.write:
		return new(kv.Failure(kv.Forbidden, "the token %s may not write table %s", d.grant.Name, may.table))
	case !may.read:
		return new(kv.Failure(kv.Forbidden, "the token %s may not read table %s", d.grant.Name, may.table))
	}
	return nil
}

// rightsTo can remember its answers, since a table keeps its ID and a token its roles.
func (d *roleGuard) rightsTo(id keyspace.TableID) (may rights, known bool) {
	if may, known = d.tables[id]; known {
		return may, true
	}
	table, known := d.member.Map().TableByID(id)
	if known {
		d.tables[id] = rights{table.Name, d.grant.MayRead(table.Name), d.grant.MayWrite(table.Name)}
	}
	return d.tables[id], known
}
