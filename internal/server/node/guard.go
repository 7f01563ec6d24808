package node

import (
	"context"
	"encoding/json"
	"net"
	"net/http"
	"runtime"
	"strings"

	"connectrpc.com/connect"

	"github.com/cellstone/cellstone/internal/auth/access"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/platform/fairshare"
	"github.com/cellstone/cellstone/internal/platform/wire"
	"github.com/cellstone/cellstone/internal/server/console"
	"github.com/cellstone/cellstone/internal/server/gateway"
)

type originKey struct{}

func withOrigin(ctx context.Context, conn net.Conn) context.Context {
	from := conn.(*pacedConn).from
	return fairshare.WithMeter(context.WithValue(ctx, originKey{}, from), from.trackedConn)
}

// A guard lets through the requests that the rules allow, and ends those whose grant is revoked.
type guard struct {
	*listeners
	mux *http.ServeMux
}

func (g guard) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if gateway.Serves(r.URL.Path) {
		if r.ProtoMajor == 2 {
			growStack()
		}
		g.plane.poller.BeginCall()
		defer g.plane.poller.EndCall()
	}
	from := r.Context().Value(originKey{}).(origin)
	requests := &from.trackedConn.connLimiter.requests
	requests.Add(1)
	rule, _ := ruleFor(r)
	grant, err := g.identify(from, bearer(r))
	if err == nil && grant.Node {
		requests.Add(-1)
		g.serve(w, r, rule, from, grant, nil)
		return
	}
	defer requests.Add(-1)
	reply := &boundedReply{ResponseWriter: w, request: r, trackedConn: from.trackedConn}
	defer reply.release()
	limitBodyTime(reply, r, rule.Need)
	if rule.Need == adminapi.NeedAnyone { // No budget covers these.
		reply.chargeRequest()
	}
	g.serve(reply, r, rule, from, grant, err)
	reply.finish()
}

// growStack takes a new goroutine's stack to the 16 KiB that a call needs. One copy of a few frames costs far less than
// two or three copies of many.
//
//go:noinline
func growStack() {
	var frame [8 << 10]byte
	runtime.KeepAlive(&frame)
}

// serve is given what identify returned.
func (g guard) serve(w http.ResponseWriter, r *http.Request, rule adminapi.Rule, from origin, grant access.Grant, err error) {
	callersFleet := r.Header.Get(adminapi.FleetHeader)
	switch {
	case err == access.ErrToken && r.URL.Path == console.Path:
		w.Header().Set("WWW-Authenticate", "Bearer")
		console.SignIn(w)
		return
	case err != errNeedsTLS && g.servesNothingAt(r):
		http.NotFound(w, r) // gRPC's clients read this as UNIMPLEMENTED, which is how they learn that a service is absent.
		return
	case err == errNeedsTLS, err != nil && rule.Need != adminapi.NeedAnyone:
		deny(w, r, codeOf(err), err.Error())
		return
	case !grant.May(rule.Need):
		deny(w, r, wire.RejectForbidden, tooWeak(rule.Need))
		return
	case !speaksOurVersion(r):
		deny(w, r, wire.RejectVersion, g.refuseCall(r, grant))
		return
	case rule.Action != "" && hasHungUp(from.trackedConn.conn):
		// The request may have waited out a pause of this node. Its caller has then repeated it elsewhere, and gone on.
		deny(w, r, wire.RejectNotReady, "the caller had closed its connection before the request was read; nothing was changed")
		return
	case g.isForeign(callersFleet):
		deny(w, r, wire.RejectWrongNode, inAnotherFleet)
		return
	case callersFleet != "" && g.member.FleetID() == "" && g.member.Map() == nil: // The caller may only have this address by mistake.
		deny(w, r, wire.RejectNotReady, "this node does not know its fleet yet")
		return
	case rule.Need != adminapi.NeedAnyone && !from.trackedConn.sit(grant, rule.Need != adminapi.NeedKnown): // A node that is full of clients must still be seen.
		w.Header().Set("Connection", "close")
		deny(w, r, wire.RejectNotReady, "this node has all the connections that it can take; nothing was changed")
		return
	}
	if !grant.Node && rule.Need != adminapi.NeedAnyone && !gateway.Serves(r.URL.Path) {
		share, cost := g.openShare(grant, rule.Need, from), adminCost(r, rule.Need)
		defer share.Close()
		if !share.Take(cost) {
			deny(w, r, adminapi.CodeOverloaded, "this node is answering all the requests that it can; nothing was changed")
			return
		}
		defer share.Charge(-cost)
	}
	// The requests for keys are checked one by one, behind the gateway.
	if grant.Task != nil && strings.HasPrefix(r.URL.Path, adminapi.PathPrefix) {
		if code := g.plane.checkLease(r.Context(), grant.Task.Holder); code != kv.OK {
			deny(w, r, code.String(), "this task's lease has ended, or its scheduler has not confirmed the lease")
			return
		}
	}
	if id := g.member.FleetID(); id != "" && (grant.Node || rule.Need == adminapi.NeedJoin) {
		w.Header().Set(adminapi.FleetHeader, id)
	}
	ctx, cancel := context.WithCancel(access.With(r.Context(), grant))
	defer cancel()
	defer g.credentialManager.Watch(grant, cancel)()
	if r = r.WithContext(ctx); rule.Action != "" && !(grant.Node && rule.Need == adminapi.NeedJoin) { // A renewal is routine.
		g.events.Serve(rule, g.mux, w, r)
	} else if gateway.Serves(r.URL.Path) {
		g.forwarders.ServeHTTP(w, r)
	} else {
		g.mux.ServeHTTP(w, r)
	}
}

// openShare is for a request that is not the gateway's. An admin's and a backup's are outside the ledger, so
// that a restore and a node's clients cannot crowd each other out.
func (g guard) openShare(grant access.Grant, need adminapi.Need, from origin) *fairshare.Share {
	if need == adminapi.NeedAdmin || need == adminapi.NeedBackup {
		return g.operatorMemory.Open(grant.Caller())
	}
	return g.adminMemory.OpenMetered(grant.Caller(), from.trackedConn)
}

// servesNothingAt reports whether neither a rule nor a handler has a request's path.
func (g guard) servesNothingAt(r *http.Request) bool {
	if gateway.Serves(r.URL.Path) { // Nearly all requests are these, and need not pay for two searches.
		return false
	}
	ruleFinder, _ := rules()
	if _, ruled := ruleFinder.Handler(r); ruled != "" {
		return false
	}
	_, handled := g.mux.Handler(r)
	return handled == ""
}

// bearer returns a request's token. HTTP allows the scheme in any case, and any number of spaces after it.
func bearer(r *http.Request) string {
	header := r.Header.Get("Authorization")
	if scheme, token, _ := strings.Cut(header, " "); strings.EqualFold(scheme, "Bearer") {
		return strings.TrimLeft(token, " ")
	}
	return header
}

// denials says how each protocol puts a refusal. None has changed anything.
var denials = map[string]struct {
	grpc connect.Code
	http int
	kind adminapi.ErrorKind
}{
	wire.RejectToken:       {connect.CodeUnauthenticated, http.StatusUnauthorized, adminapi.Invalid},
	wire.RejectForbidden:   {connect.CodePermissionDenied, http.StatusForbidden, adminapi.Refused},
	wire.RejectVersion:     {connect.CodeFailedPrecondition, http.StatusBadRequest, adminapi.Invalid},
	wire.RejectWrongNode:   {connect.CodeAborted, http.StatusConflict, adminapi.Refused},
	wire.RejectNotReady:    {connect.CodeAborted, http.StatusConflict, adminapi.Refused},
	kv.Superseded.String(): {connect.CodeAborted, http.StatusConflict, adminapi.Refused},
	kv.Overloaded.String(): {connect.CodeAborted, http.StatusConflict, adminapi.Refused},
	kv.NoPermit.String():   {connect.CodeAborted, http.StatusConflict, adminapi.Refused},
	adminapi.CodeRemoved:   {connect.CodePermissionDenied, http.StatusForbidden, adminapi.Refused},
}

// deny refuses in the terms of the protocol that asked.
func deny(w http.ResponseWriter, r *http.Request, code, why string) {
	switch {
	case code == adminapi.CodeRemoved:
		w.Header().Set("Connection", "close")
	case code == wire.RejectToken && bearer(r) == "":
		why += `; send one as "Authorization: Bearer TOKEN"`
	}
	if code == wire.RejectToken {
		w.Header().Set("WWW-Authenticate", "Bearer")
	}
	if !strings.HasPrefix(r.URL.Path, adminapi.PathPrefix) {
		gateway.Refuse(w, r, denials[code].grpc, code, why)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(denials[code].http)
	json.NewEncoder(w).Encode(adminapi.Error{Kind: denials[code].kind, Code: code, Message: why})
}
