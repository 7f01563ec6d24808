//go:build e2e

package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	goredis "github.com/redis/go-redis/v9"

	pb "github.com/cellstone/cellstone/api/cellstone/v1"
	"github.com/cellstone/cellstone/api/cellstone/v1/cellstonev1connect"
	"github.com/cellstone/cellstone/client"
)

// awaitProblem returns once status reports a problem of a cell whose message has a phrase, and says that keys are affected.
func (sh shell) awaitProblem(cell, code, phrase string) {
	sh.t.Helper()
	sh.eventually(fmt.Sprintf("status reports %s with %q", code, phrase), func() bool {
		status := sh.ok("status")
		return strings.Contains(status.object()["verdict"].(string), cell) && slices.ContainsFunc(status.list("problems"), func(p object) bool {
			return p["code"] == code && p["cell"] == cell && strings.Contains(p["message"].(string), phrase)
		})
	})
}

// expectRefusals reads a key by every protocol, and each must be refused with a phrase. It also tries a write, whose outcome
// is unknown if its time runs out during an attempt.
func (sh shell) expectRefusals(addr, key, phrase string) {
	sh.t.Helper()
	const patience = 3 * time.Second
	check := func(protocol string, err error, refused bool) {
		sh.t.Helper()
		if !refused || !strings.Contains(err.Error(), phrase) {
			sh.t.Errorf("want a refusal with %q from %s, and got %v", phrase, protocol, err)
		}
	}
	sh.run("put", key, "refused", "--timeout", patience.String()).exits(3, 4).says("no_lease").says(phrase)
	sh.run("get", key, "--timeout", patience.String()).fails(3, "no_lease").says(phrase)

	ctx, cancel := context.WithTimeout(sh.t.Context(), patience)
	defer cancel()
	_, err := sh.table("default").Get(ctx, key)
	check("the Go client", err, errors.Is(err, client.ErrRefused))

	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	defer transport.CloseIdleConnections()
	for name, protocol := range map[string]connect.ClientOption{"gRPC": connect.WithGRPC(), "JSON": connect.WithProtoJSON()} {
		ctx, cancel := context.WithTimeout(sh.t.Context(), 2*patience)
		defer cancel()
		ctx, call := connect.NewClientContext(ctx)
		call.RequestHeader().Set("Authorization", "Bearer "+sh.fleet().Token())
		store := cellstonev1connect.NewStoreServiceClient(&http.Client{Transport: transport}, "http://"+addr, protocol)
		_, err = store.Get(ctx, &pb.GetRequest{Key: key})
		check(name, err, connect.CodeOf(err) == connect.CodeAborted)
	}

	redis := goredis.NewClient(&goredis.Options{Addr: addr, Password: sh.fleet().Token(), ReadTimeout: -1, MaxRetries: -1})
	defer redis.Close()
	err = redis.Get(sh.t.Context(), key).Err()
	check("Redis", err, goredis.HasErrorPrefix(err, "REFUSED"))
}

func TestAColdHomeTellsEveryClientWhomItWaitsFor(t *testing.T) {
	t.Parallel()
	sh := newFleet(t, "--cells=3", "--nodes=3", "--batch=0")
	const home = "east-1"
	key, standby := sh.keyAt(home)
	addr := sh.node(home + "-n1")["addr"].(string)
	sh.ok("put", key, "old", "--wait-remote")
	sh.dev("save-disk " + home)
	sh.ok("put", key, "new", "--wait-remote")

	sh.dev("kill "+standby, "restart "+home)
	advice := fmt.Sprintf("if %s is lost, run `cellstone cell failover %[1]s`", standby)
	sh.awaitProblem(home, "cold", advice)
	sh.expectRefusals(addr, key, advice)
	sh.dev("restart " + standby)
	sh.ok("get", key, "--timeout=1m").has(`{"value": "new", "epoch": 1}`)
	sh.awaitSettled()

	sh.dev("restore-disk " + home)
	advice = fmt.Sprintf("run `cellstone cell failover %s` to go on from the standby's copy, or `cellstone cell adopt %[1]s`", home)
	sh.awaitProblem(home, "went_back", advice)
	sh.expectRefusals(addr, key, advice)
	sh.ok("cell", "failover", home, "--max-loss=1h", "--accept-unknown-loss")
	sh.ok("get", key).has(`{"value": "new", "cell": %q}`, standby)
}
