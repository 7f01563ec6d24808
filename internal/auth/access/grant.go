// Package access decides who may do what.
//
// A listener turns a bearer token into a Grant, once for each connection or HTTP
// request, and then asks the Grant. Asking costs no hash and no lock. This package
// reads no clock and does no I/O.
package access

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/cellstone/cellstone/internal/jobs/fence"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// A Grant is what the holder of a checked credential may do. The zero Grant may do nothing.
type Grant struct {
	Name  string // Who it is, for the event log.
	Roles []Role

	Task *fence.Claims // Set for a task, which has no Roles. Its requests are served only while its lease lasts.
	Node bool          // Set for another node, which no token can be.

	// Basis is what the grant rests on, and what may later be revoked.
	Basis Basis
}

// Caller names the holder, for sharing a node's memory and connections. All the tasks that one token has submitted count as one.
func (g Grant) Caller() string {
	switch {
	case g.Task != nil:
		return "tasks of " + g.Basis.Token
	case g.Basis.Token != "":
		return g.Basis.Token
	}
	return g.Name
}

// A Basis is a token of the keyring, or a node's certificate, or neither. A task's has the token that submitted its
// job, the node that it runs on, and the job. The grant ends when any part of its Basis is revoked.
type Basis struct {
	Token string // Its hash.
	Node  Identity
	Cell  Identity // That node's, by its ID, if the certificate names it.
	Job   Identity
}

// An Identity is a node, as its certificate names it, or its cell, or a job.
type Identity struct {
	Name string

	// Generation counts the Removals of that name that came before. It tells old
	// from new without a clock.
	Generation int
}

// May reports whether the grant meets a need.
func (g Grant) May(need adminapi.Need) bool {
	switch {
	case need == adminapi.NeedAnyone || g.Node:
		return true
	case need == adminapi.NeedKnown:
		return g.Task != nil || g.May(adminapi.NeedLook)
	case need == adminapi.NeedLook:
		return slices.ContainsFunc(g.Roles, func(r Role) bool { return r != RoleJoin })
	case need == adminapi.NeedJobs:
		return g.has(RoleJobs) || g.has(RoleAdmin) || len(named(g.Roles, teamPrefix)) > 0
	case need == adminapi.NeedBackup:
		return g.has(RoleBackup) || g.has(RoleAdmin)
	case need == adminapi.NeedAdmin:
		return g.has(RoleAdmin)
	}
	return need == adminapi.NeedJoin && g.has(RoleJoin)
}

// Tables returns the tables that the grant may use.
func (g Grant) Tables() job.TableAccess {
	if g.Task != nil {
		return g.Task.Tables
	}
	if g.May(adminapi.NeedAdmin) {
		return job.TableAccess{Write: []string{AllTables}}
	}
	var tables job.TableAccess
	for _, role := range g.Roles {
		switch verb, table, _ := strings.Cut(string(role), ":"); verb {
		case "read":
			tables.Read = append(tables.Read, table)
		case "write":
			tables.Write = append(tables.Write, table)
		}
	}
	return tables
}

// Scope returns which jobs the grant may run and change, if it meets NeedJobs. A job in the checkout pool goes before
// any priority, so a team may use that pool only if its token names it.
func (g Grant) Scope() job.Scope {
	scope := job.Scope{Pools: g.NamedPools()}
	if !g.has(RoleJobs) && !g.has(RoleAdmin) {
		scope.Teams = named(g.Roles, teamPrefix)
	}
	if len(scope.Teams) > 0 && len(scope.Pools) == 0 {
		scope.Pools = []string{cell.PoolBatch}
	}
	return scope
}

// NamedPools returns the pools that the grant's roles name.
func (g Grant) NamedPools() []string { return named(g.Roles, poolPrefix) }

// MayRead reports whether the grant may read a table.
func (g Grant) MayRead(table string) bool { return g.Tables().MayRead(table) }

// MayWrite reports whether the grant may write a table.
func (g Grant) MayWrite(table string) bool { return g.Tables().MayWrite(table) }

func (g Grant) has(r Role) bool { return slices.Contains(g.Roles, r) }

// Why a token is not accepted.
var (
	ErrToken      = errors.New("the token is missing or wrong, has expired, or was revoked")
	ErrTaskToken  = errors.New("this task's token was revoked, or the token that submitted its job was revoked or has expired")
	ErrUninformed = errors.New("this node has yet to learn the fleet's tokens, or the time") // It passes by itself.
)

// A Gate checks tokens. It is safe for concurrent use, and asks no other node.
type Gate interface {
	Check(token string) (Grant, error)

	// Watch calls revoked, once and on any goroutine, when the grant is revoked or
	// expires, unless stop is called first. A listener then hangs up.
	Watch(g Grant, revoked func()) (stop func())
}

type grantKey struct{}

// With returns a context that carries a grant.
func With(ctx context.Context, g Grant) context.Context {
	return context.WithValue(ctx, grantKey{}, g)
}

// From returns the grant of an HTTP request's context, which ends if that is revoked.
func From(ctx context.Context) Grant {
	g, _ := ctx.Value(grantKey{}).(Grant)
	return g
}
