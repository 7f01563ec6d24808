package node

import (
	"context"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"net/http"
	"strings"

	"connectrpc.com/connect"

	"github.com/cellstone/cellstone/internal/admin"
	"github.com/cellstone/cellstone/internal/kv"
	"github.com/cellstone/cellstone/internal/permit"
	"github.com/cellstone/cellstone/internal/replica"
	"github.com/cellstone/cellstone/internal/session"
	"github.com/cellstone/cellstone/internal/wire"
)

const (
	wrongToken = "the token is missing or wrong"
	onlyKeys   = "a task's token is good only for keys, and for looking up services"
)

// identify checks a token, and returns its holder if it is a task's. That is
// fenced even in a fleet that needs no token.
func (d *doors) identify(token string) (task *permit.Holder, ok bool) {
	if permit.IsToken(token) {
		holder, ok := permit.Verify(token, d.cfg.Token)
		return &holder, ok
	}
	return nil, d.cfg.Token == "" || subtle.ConstantTimeCompare([]byte(token), []byte(d.cfg.Token)) == 1
}

// guard checks the token, and passes the request to the handler for its kind.
func (d *doors) guard(fleet http.Handler, tasks *taskGateway) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		token, _ := strings.CutPrefix(r.Header.Get("Authorization"), "Bearer ")
		switch task, ok := d.identify(token); {
		case !ok:
			deny(w, r, connect.CodeUnauthenticated, wire.RejectToken, wrongToken+`; send it as "Authorization: Bearer TOKEN"`)
		case task == nil:
			fleet.ServeHTTP(w, r)
		case strings.HasPrefix(r.URL.Path, gatewayPath):
			tasks.serve(w, r, token)
		case openToTasks(r.URL.Path):
			fleet.ServeHTTP(w, r)
		default:
			deny(w, r, connect.CodePermissionDenied, wire.RejectForbidden, onlyKeys)
		}
	})
}

// openToTasks lists what a task may ask for besides keys.
func openToTasks(path string) bool {
	return path == admin.PathPrefix+admin.MethodLookup ||
		path == "/grpc.reflection.v1.ServerReflection/ServerReflectionInfo" ||
		path == "/grpc.reflection.v1alpha.ServerReflection/ServerReflectionInfo"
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

// doorFor returns the node as the holder of a checked token sees it.
func (d *doors) doorFor(token string) session.Node {
	door := clientDoor{d.plane, d.member}
	if task, _ := d.identify(token); task != nil {
		return &taskDoor{clientDoor: door, holder: *task}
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
