package node_test

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/dynamicpb"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/auth/access"
	"github.com/cellstone/cellstone/internal/auth/ca"
	"github.com/cellstone/cellstone/internal/jobs/fence"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/platform/wire"
	"github.com/cellstone/cellstone/internal/server/monitoring/health"
	"github.com/cellstone/cellstone/internal/server/node"
)

// A caller is somebody at the listener. What it may do is stated here, and not asked of package access.
type caller struct {
	token string
	meets []adminapi.Need // Nil if its token should not even be recognised.
	reads bool            // The table default.
	write bool
}

var (
	aTask  = fence.Claims{Holder: fence.Holder{Cell: "east-1", Task: job.TaskID{Job: "report"}, Epoch: 1}}
	aClaim = aTask.Encode() + ".0" // With the generation of its job.
)

// strangersCredentials are sound, but from another fleet.
func strangersCredentials(t *testing.T) *ca.Credentials {
	authority, err := ca.New(time.Now())
	must(t, err)
	key := ca.NewKey()
	public, _ := x509.MarshalPKIXPublicKey(key.Public())
	chain, err := authority.Sign(ca.Request{Node: "east-1/b", Key: public}, 0, time.Now(), time.Hour)
	must(t, err)
	creds, err := ca.NewCredentials(key, chain)
	must(t, err)
	return creds
}

func (c *secureCell) callers() map[string]caller {
	revoked := c.token("revoked", 0, "admin")
	c.revoke("revoked")
	stranger := strangersCredentials(c.t)
	task := func(name, fields string) string { return startTask(c.t, c.at("a"), name, fields).token }
	known := []adminapi.Need{adminapi.NeedKnown}
	looks := []adminapi.Need{adminapi.NeedKnown, adminapi.NeedLook}
	return map[string]caller{
		"no token":          {},
		"a wrong token":     {token: access.Mint("guess", c.pin)},
		"a token's hash":    {token: c.pin.Seal(access.Hash(c.admin))},
		"a revoked token":   {token: revoked},
		"an expired token":  {token: c.token("expired", time.Nanosecond, "admin")},
		"an unsigned task":  {token: c.pin.Seal(aTask.Token(""))},
		"a stranger's task": {token: c.pin.Seal(strings.TrimSuffix(stranger.Endorse(aClaim), stranger.Pin().Seal("")))},

		"join":            {token: c.join, meets: []adminapi.Need{adminapi.NeedJoin}},
		"a task":          {token: task("writer", ""), meets: known, reads: true, write: true},
		"task that reads": {token: task("reader", "tables: {read: default}"), meets: known, reads: true},
		"task of others":  {token: task("other", "tables: {write: orders}"), meets: known},
		"look":            {token: c.token("look", 0, "look"), meets: looks},
		"other tables":    {token: c.token("others", 0, "write:orders", "read:Default"), meets: looks},
		"read":            {token: c.token("read", 0, "read:default"), meets: looks, reads: true},
		"read all":        {token: c.token("read-all", 0, "read:*"), meets: looks, reads: true},
		"write":           {token: c.token("write", 0, "write:default"), meets: looks, reads: true, write: true},
		"jobs":            {token: c.token("jobs", 0, "jobs"), meets: append(looks, adminapi.NeedJobs)},
		"backup":          {token: c.token("backup", 0, "backup"), meets: append(looks, adminapi.NeedBackup)},
		"admin":           {token: c.admin, meets: append(looks, adminapi.NeedJobs, adminapi.NeedBackup, adminapi.NeedAdmin), reads: true, write: true},
	}
}

func (who caller) verdict(need adminapi.Need) string {
	switch {
	case need == adminapi.NeedAnyone || slices.Contains(who.meets, need):
		return ""
	case who.meets == nil:
		return wire.RejectToken
	}
	return wire.RejectForbidden
}

func (who caller) verdictOnKeys(writes bool) string {
	if who.meets != nil && (!who.reads || writes && !who.write) {
		return wire.RejectForbidden
	}
	return who.verdict(adminapi.NeedKnown)
}

func TestEveryListenerChecks(t *testing.T) {
	c := startSecureCell(t)
	callers := c.callers()
	t.Run("http", func(t *testing.T) { walkPaths(t, c, callers) })
	t.Run("grpc and json", func(t *testing.T) { walkMethods(t, c, callers) })
	t.Run("native", func(t *testing.T) { walkPurposes(t, c, callers) })
	t.Run("redis", func(t *testing.T) { walkRedis(t, c, callers) })
	checkUntouched(t, c.table(c.admin, "default"))
}

// patternsIn finds the patterns of a mux, and of those mounted on it. It has no method for that.
func patternsIn(v reflect.Value, seen map[uintptr]bool, found map[string]bool) {
	switch v.Kind() {
	case reflect.Pointer:
		if v.IsNil() || seen[v.Pointer()] {
			return
		}
		seen[v.Pointer()] = true
		fallthrough
	case reflect.Interface:
		patternsIn(v.Elem(), seen, found)
	case reflect.Slice:
		for i := range v.Len() {
			patternsIn(v.Index(i), seen, found)
		}
	case reflect.Map:
		for entries := v.MapRange(); entries.Next(); {
			patternsIn(entries.Value(), seen, found)
		}
	case reflect.Struct:
		if v.Type().String() == "http.pattern" {
			found[v.FieldByName("str").String()] = true
		}
		for i := 0; i < v.NumField() && v.Type().PkgPath() == "net/http"; i++ {
			patternsIn(v.Field(i), seen, found)
		}
	}
}

// sensitive pins down some of the rules, and shows that the walk finds every mux.
var sensitive = map[string]adminapi.Need{
	"/admin/v1/submit-job": adminapi.NeedJobs, "/admin/v1/task-output": adminapi.NeedJobs, "/admin/v1/job-status": adminapi.NeedJobs,
	"/admin/v1/failover": adminapi.NeedAdmin, "/admin/v1/salvage": adminapi.NeedAdmin, "/admin/v1/trust": adminapi.NeedAdmin,
	"/admin/v1/create-token": adminapi.NeedAdmin, "/debug/pprof/profile": adminapi.NeedAdmin, "/metrics": adminapi.NeedLook,
	"/admin/v1/certify": adminapi.NeedJoin, "/admin/v1/keyring": adminapi.NeedNode, "/admin/v1/keeper/trade": adminapi.NeedNode,
	"/console": adminapi.NeedLook, "/console/v1/fleet": adminapi.NeedLook, "/console/v1/job": adminapi.NeedJobs,
	"/admin/v1/cell/x/controller/remove": adminapi.NeedNode, "/admin/v1/greet": adminapi.NeedNode, "/admin/v1/revoke-node": adminapi.NeedAdmin,
}

func walkPaths(t *testing.T, c *secureCell, callers map[string]caller) {
	patterns, unseen := map[string]bool{}, maps.Clone(sensitive)
	patternsIn(reflect.ValueOf(node.MuxOf(c.server.Load())), map[uintptr]bool{}, patterns)
	for pattern := range patterns {
		req := c.requestFor(pattern)
		need, named := node.NeedOf(req)
		if want, pinned := sensitive[req.URL.Path]; pinned && need != want || !named && pattern != adminapi.PathPrefix {
			t.Errorf("%s needs %s; see rules.go", pattern, need)
		}
		onlyAsks := req.Method == http.MethodGet || req.Method == http.MethodOptions || pattern == health.GRPCPath
		if need == adminapi.NeedAnyone && (!onlyAsks || strings.HasPrefix(req.URL.Path, adminapi.PathPrefix)) {
			t.Errorf("%s is open to anyone, and may do more than serve a page", pattern)
		}
		delete(unseen, req.URL.Path)
		for name, who := range callers {
			if got := verdicts[ask(t, adminapi.HTTPFor(c.admin), c.requestFor(pattern), who.token)]; got != who.verdict(need) {
				t.Errorf("%s with %s: got %q, want %q", pattern, name, got, who.verdict(need))
			}
		}
		req.URL.Scheme = "http"
		if got := verdicts[ask(t, http.DefaultClient, req, c.admin)]; got != wire.RejectToken {
			t.Errorf("%s without TLS: got %q", pattern, got)
		}
	}
	if len(unseen) > 0 {
		t.Errorf("the walk has missed %v", unseen)
	}
}

var wildcard = regexp.MustCompile(`\{\w.*?\}`)

// requestFor returns a request whose body no handler can read, so that none changes anything.
func (c *secureCell) requestFor(pattern string) *http.Request {
	method, path, ok := strings.Cut(strings.TrimSuffix(pattern, "{$}"), " ")
	if !ok {
		method, path = http.MethodPost, method
	}
	req, err := http.NewRequest(method, "https://"+c.nodes["a"].addr+wildcard.ReplaceAllString(path, "x")+"?seconds=1", strings.NewReader("{"))
	must(c.t, err)
	return req
}

var verdicts = map[int]string{http.StatusOK: "", http.StatusUnauthorized: wire.RejectToken, http.StatusForbidden: wire.RejectForbidden}

func ask(t *testing.T, web *http.Client, req *http.Request, token string) (status int) {
	if req.Header.Set("Content-Type", "application/json"); token != "" {
		req.Header.Set("Authorization", "Bearer "+token)
	}
	resp, err := web.Do(req.WithContext(deadline(t)))
	must(t, err)
	defer resp.Body.Close()
	if resp.ContentLength >= 0 { // Which saves the next request a handshake.
		io.Copy(io.Discard, resp.Body)
	}
	return resp.StatusCode
}

// samples has a request for every method of the public API.
var samples = map[protoreflect.Name]struct {
	json   string
	writes bool
}{
	"Get":    {`{"key": "other"}`, false},
	"Scan":   {`{"prefix": "{other}"}`, false},
	"Put":    {`{"key": "other", "value": "1"}`, true},
	"Add":    {`{"key": "other", "by": 1}`, true},
	"Delete": {`{"key": "other"}`, true},
	"Txn":    {`{"ops": [{"get": {"key": "other"}}, {"delete": {"key": "other"}}]}`, true},

	// These are of the inventory default, and ID stands for a new cart's, and ORDER for a new order's.
	"NewCartId":   {`{}`, false},
	"GetCart":     {`{"id": "ID"}`, false},
	"ListCarts":   {`{}`, false},
	"GetStock":    {`{"item": "mug"}`, false},
	"GetKey":      {`{"customer": "81", "cell": "east-1", "key": "k"}`, false},
	"Hold":        {`{"id": "ID", "lines": [{"item": "mug", "quantity": 1}]}`, true},
	"Place":       {`{"id": "ID", "lines": [{"item": "mug", "quantity": 1}]}`, true},
	"Cancel":      {`{"id": "ID"}`, true},
	"Return":      {`{"id": "ORDER", "lines": [{"item": "mug", "quantity": 1}], "request_id": "r"}`, true},
	"Update":      {`{"id": "ORDER", "final": true}`, true},
	"ImportStock": {`{"lines": [{"item": "mug", "quantity": 1}], "request_id": "r"}`, true},
	"AddStock":    {`{"item": "mug", "by": 1}`, true},

	"Changes": {`{"inventory": "default"}`, false},
}

func (c *secureCell) stockedInventory(t *testing.T) *client.Inventory {
	eventually(t, func(ctx context.Context) error {
		return c.at("a").CreateInventory(ctx, adminapi.InventorySpec{Name: "default", Feed: 60_000})
	})
	admin, err := client.New(client.Config{Addrs: []string{c.nodes["a"].addr}, Token: c.admin})
	must(t, err)
	t.Cleanup(func() { admin.Close() })
	inventory := admin.Inventory("default")
	eventually(t, func(ctx context.Context) error {
		_, err := inventory.AddStock(ctx, "mug", 1000)
		return err
	})
	return inventory
}

func publicMethods() (methods []protoreflect.MethodDescriptor) {
	protoregistry.GlobalFiles.RangeFilesByPackage("cellstone.v1", func(file protoreflect.FileDescriptor) bool {
		for s := range file.Services().Len() {
			for m := range file.Services().Get(s).Methods().Len() {
				methods = append(methods, file.Services().Get(s).Methods().Get(m))
			}
		}
		return true
	})
	return methods
}

// walkMethods trusts the node as any gRPC client would: by the authority, and the host's name.
func walkMethods(t *testing.T, c *secureCell, callers map[string]caller) {
	roots := x509.NewCertPool()
	roots.AddCert(c.creds("b").Root)
	conn, err := grpc.NewClient(c.nodes["b"].addr, grpc.WithTransportCredentials(credentials.NewClientTLSFromCert(roots, "")))
	must(t, err)
	defer conn.Close()
	methods := publicMethods()
	if len(methods) != len(samples) {
		t.Fatalf("the API has %d methods, and there are samples of %d", len(methods), len(samples))
	}
	inventory := c.stockedInventory(t)
	for _, method := range methods {
		path, sample := fmt.Sprintf("/%s/%s", method.Parent().FullName(), method.Name()), samples[method.Name()]
		for name, who := range callers {
			cart, err := inventory.NewCartID(deadline(t))
			must(t, err)
			if strings.Contains(sample.json, "ORDER") {
				eventually(t, func(ctx context.Context) error {
					_, err := inventory.Place(ctx, cart, []client.Line{{Item: "mug", Quantity: 1}}, nil)
					return err
				})
			}
			body, request := strings.NewReplacer("ID", cart, "ORDER", cart).Replace(sample.json), dynamicpb.NewMessage(method.Input())
			must(t, protojson.Unmarshal([]byte(body), request))
			inGRPC := settled(t, map[codes.Code]string{codes.OK: "", codes.Unauthenticated: wire.RejectToken, codes.PermissionDenied: wire.RejectForbidden}, func() codes.Code {
				ctx := metadata.AppendToOutgoingContext(deadline(t), "authorization", "Bearer "+who.token)
				return status.Code(conn.Invoke(ctx, path, request, dynamicpb.NewMessage(method.Output())))
			})
			inJSON := settled(t, verdicts, func() int {
				req, _ := http.NewRequest(http.MethodPost, "https://"+c.nodes["c"].addr+path, strings.NewReader(body))
				return ask(t, adminapi.HTTPFor(c.admin), req, who.token)
			})
			if want := who.verdictOnKeys(sample.writes); inGRPC != want || inJSON != want {
				t.Errorf("%s with %s: got %q in gRPC and %q in JSON, want %q", path, name, inGRPC, inJSON, want)
			}
		}
	}
}

// settled repeats a call while it gets neither an answer nor a denial, as a starved cell may give.
func settled[Code comparable](t *testing.T, verdicts map[Code]string, call func() Code) (verdict string) {
	eventually(t, func(context.Context) (err error) {
		code, known := call(), false
		if verdict, known = verdicts[code]; !known {
			err = fmt.Errorf("got %v", code)
		}
		return err
	})
	return verdict
}

// hello returns the code with which a node declines, or "" and the connection.
func hello(t *testing.T, dial wire.DialFunc, addr string, h wire.Hello) (string, net.Conn) {
	h.Version = versionFor(h.Purpose)
	conn, err := dial(deadline(t), addr)
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(patience))
	conn.Write(opening(h))
	kind, body, err := wire.ReadFrame(conn)
	if rejection, ok := errors.AsType[*wire.Rejection](wire.ParseRejection(body)); ok && kind == wire.KindError {
		return rejection.Code, nil
	} else if err != nil {
		return "hung up", nil
	}
	return "", conn
}

func walkPurposes(t *testing.T, c *secureCell, callers map[string]caller) {
	addr, secure := c.nodes["a"].addr, wire.Secured(wire.DialTCP, c.pin.Config())
	for purpose, need := range map[wire.Purpose]adminapi.Need{wire.ForClient: adminapi.NeedKnown, wire.ForAgent: adminapi.NeedNode, wire.ForPeer: adminapi.NeedNode} {
		for name, who := range callers {
			if got, _ := hello(t, secure, addr, wire.Hello{Purpose: purpose, Token: who.token}); got != who.verdict(need) {
				t.Errorf("as %s with %s: got %q, want %q", purpose, name, got, who.verdict(need))
			}
		}
		if got, _ := hello(t, wire.DialTCP, addr, wire.Hello{Purpose: purpose, Token: c.admin}); got != wire.RejectToken {
			t.Errorf("as %s without TLS: got %q", purpose, got)
		}
		if got, _ := hello(t, c.dialAs(strangersCredentials(t)), addr, wire.Hello{Purpose: purpose}); got != "hung up" {
			t.Errorf("as %s with a stranger's certificate: got %q", purpose, got)
		}
	}
	if got, _ := hello(t, c.dialAs(c.creds("b")), addr, wire.Hello{Purpose: wire.ForAgent}); got != "" {
		t.Errorf("as a node: got %q", got)
	}
	walkRelay(t, c, callers)
}

// A relay connects onward with its own authority, so only a node may ask for one, and only for internal commands.
func walkRelay(t *testing.T, c *secureCell, callers map[string]caller) {
	relay := c.nodes["a"].addr
	target := c.nodes["c"].addr
	secure := wire.Secured(wire.DialTCP, c.pin.Config())
	asNode := c.dialAs(c.creds("b"))
	for _, purpose := range []wire.Purpose{wire.ForClient, wire.ForAgent, wire.ForPeer} {
		for name, who := range callers {
			got, _ := hello(t, secure, relay, wire.Hello{Purpose: purpose, Token: who.token, RelayTo: target})
			if got == "" {
				t.Errorf("as %s with %s: the connection was relayed", purpose, name)
			}
		}
		want := wire.RejectForbidden
		if purpose == wire.ForAgent {
			want = ""
		}
		if got, _ := hello(t, asNode, relay, wire.Hello{Purpose: purpose, RelayTo: target}); got != want {
			t.Errorf("a relay for a node as %s: got %q, want %q", purpose, got, want)
		}
	}
	walkTunnels(t, c)
}

// A client's tunnel leads only to a node of the fleet, and gives it no rights there.
func walkTunnels(t *testing.T, c *secureCell) {
	stranger, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(t, err)
	defer stranger.Close()
	status, err := adminapi.Client{Addr: c.nodes["a"].addr, Token: c.admin}.Status(deadline(t))
	must(t, err)
	cellID, target := status.Cells[0].ID, c.nodes["c"].addr
	secure := wire.Secured(wire.DialTCP, c.pin.Config())
	for _, refused := range []wire.Hello{
		{Token: c.admin, CellID: cellID, RelayTo: stranger.Addr().String()}, {Token: c.admin, CellID: "another", RelayTo: target},
		{Token: c.admin, RelayTo: target}, {Token: "wrong", CellID: cellID, RelayTo: target},
	} {
		refused.Purpose, refused.Tunnel = wire.ForClient, true
		if got, _ := hello(t, secure, c.nodes["a"].addr, refused); got == "" {
			t.Errorf("there is a tunnel to %s in the cell %q", refused.RelayTo, refused.CellID)
		}
	}
	stranger.SetDeadline(time.Now().Add(10 * time.Millisecond))
	if _, err := stranger.Accept(); err == nil {
		t.Error("a node dialed an address that is no node's")
	}
	tunnel := wire.Secured(func(ctx context.Context, addr string) (net.Conn, error) {
		return wire.Connect(ctx, wire.DialTCP, c.nodes["a"].addr, wire.Hello{Purpose: wire.ForClient, Token: c.admin, CellID: cellID, RelayTo: addr, Tunnel: true})
	}, c.pin.Config())
	if got, _ := hello(t, tunnel, target, wire.Hello{Purpose: wire.ForClient}); got != wire.RejectToken {
		t.Errorf("through a tunnel, a hello with no token got %q", got)
	}
}
