package node

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"strings"

	"connectrpc.com/connect"

	"github.com/cellstone/cellstone/internal/access"
	"github.com/cellstone/cellstone/internal/admin"
	"github.com/cellstone/cellstone/internal/kv"
	"github.com/cellstone/cellstone/internal/permit"
	"github.com/cellstone/cellstone/internal/replica"
	"github.com/cellstone/cellstone/internal/session"
	"github.com/cellstone/cellstone/internal/wire"
)

// guard lets through the requests that the rules allow, and ends those whose grant is revoked.
func (d *doors) guard(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		rule := ruleFor(r)
		grant, err := d.warden.Check(bearer(r))
		switch {
		case err != nil && rule.need != access.Anyone:
			deny(w, r, connect.CodeUnauthenticated, wire.RejectToken, err.Error()+`; send one as "Authorization: Bearer TOKEN"`)
			return
		case !grant.May(rule.need):
			deny(w, r, connect.CodePermissionDenied, wire.RejectForbidden, tooWeak(rule.need))
			return
		}
		ctx, cancel := context.WithCancel(access.With(r.Context(), grant))
		defer cancel()
		defer d.warden.Watch(grant, cancel)()
		if r = r.WithContext(ctx); rule.action.Name != "" {
			d.events.Serve(rule.action, next, w, r)
		} else {
			next.ServeHTTP(w, r)
		}
	})
}

func bearer(r *http.Request) string {
	return strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer ")
}

func tooWeak(need access.Need) string {
	switch need {
	case access.Node:
		return "there is no such thing, or it is only for nodes"
	case access.Known, access.Look:
		return "this token is not good for that"
	}
	return "that takes a token with the role " + string(need)
}

// deny refuses in the terms of the protocol that asked.
func deny(w http.ResponseWriter, r *http.Request, status connect.Code, code, why string) {
	if !strings.HasPrefix(r.URL.Path, admin.PathPrefix) {
		connect.NewErrorWriter().Write(w, r, connect.NewError(status, errors.New(why)))
		return
	}
	failure := admin.Error{Kind: admin.Invalid, Code: code, Message: why}
	if status == connect.CodeUnauthenticated {
		w.WriteHeader(http.StatusUnauthorized)
	} else {
		failure.Kind = admin.Refused
		w.WriteHeader(http.StatusForbidden)
	}
	json.NewEncoder(w).Encode(failure)
}

// doorFor returns the node as the holder of a grant sees it.
func (d *doors) doorFor(grant access.Grant) session.Node {
	door := clientDoor{d.plane, d.member}
	if grant.Task != nil {
		return &taskDoor{clientDoor: door, holder: *grant.Task}
	}
	return door
}

// A taskDoor puts the fence of one lease on every write of a session.
type taskDoor struct {
	clientDoor
	holder permit.Holder
	fence  func() kv.Code
}

// Submit waits for a permit only so that the writes will find one. The check that
// counts is the leader's, as it runs each.
func (d *taskDoor) Submit(ctx context.Context, requests []replica.Request) {
	var fence func() kv.Code
	for i := range requests {
		cmd := &requests[i].Command
		if cmd.Batch = cmd.Batch || d.holder.Batch; !cmd.Writes() {
			continue
		}
		if fence == nil {
			fence = d.currentFence(ctx)
		}
		requests[i].Fence = fence
	}
	d.clientDoor.Submit(ctx, requests)
}

func (d *taskDoor) currentFence(ctx context.Context) func() kv.Code {
	if d.fence == nil || d.fence() == kv.NoPermit {
		p := d.plane.fleet.permit(ctx, d.holder)
		// The turn's own time will not do: the node may have been paused since it began.
		d.fence = func() kv.Code { return p.Check(d.plane.now().Mono) }
	}
	return d.fence
}
