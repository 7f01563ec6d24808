//go:build e2e

package main

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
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
	"github.com/cellstone/cellstone/internal/lab/localfleet/fleettest"
)

// largeRows is more rows of the largest size than a frame holds. They share a tag.
const largeRows = 9

func largeKey(i int) string { return fmt.Sprint("{large}", i) }

func largeValue(i int) []byte {
	value := make([]byte, client.MaxValueSize)
	rand.NewChaCha8([32]byte{byte(i)}).Read(value)
	return value
}

func onLargeRows(first, end int, op func(key string) client.Op) (ops []client.Op) {
	for i := first; i < end; i++ {
		ops = append(ops, op(largeKey(i)))
	}
	return ops
}

func expireInADay(key string) client.Op { return client.Expire(key, client.TTL(24*time.Hour)) }
func deleteKey(key string) client.Op    { return client.Delete(key) }

func (sh shell) expectTooLarge(protocol string, err error, invalid bool) {
	sh.t.Helper()
	if !invalid || !strings.Contains(err.Error(), "the request is too large") {
		sh.t.Errorf("%s answered %v", protocol, err)
	}
}

// expectLargeRows checks that the rows from first on are whole, and that those before it are gone.
func (sh shell) expectLargeRows(first int, expiring bool) {
	sh.t.Helper()
	table := sh.table("default")
	for i := range largeRows {
		got, err := table.Get(sh.t.Context(), largeKey(i))
		sh.must(err)
		whole := bytes.Equal(got.Value, largeValue(i)) && got.Expires.IsZero() != expiring
		if i < first && got.Found || i >= first && !whole {
			sh.t.Errorf("%s has %d bytes, and expires at %v", largeKey(i), len(got.Value), got.Expires)
		}
	}
}

// deleteThroughConnect asks for every large row to be deleted in one transaction, by gRPC or by JSON.
func (sh shell) deleteThroughConnect(addr string, protocol connect.ClientOption) error {
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	defer transport.CloseIdleConnections()
	ctx, call := connect.NewClientContext(sh.t.Context())
	call.RequestHeader().Set("Authorization", "Bearer "+sh.fleet().Token())
	request := new(pb.TxnRequest)
	for i := range largeRows {
		request.Ops = append(request.Ops, &pb.Op{Kind: &pb.Op_Delete{Delete: &pb.DeleteRequest{Key: largeKey(i)}}})
	}
	store := cellstonev1connect.NewStoreServiceClient(&http.Client{Transport: transport}, "http://"+addr, protocol)
	_, err := store.Txn(ctx, request)
	return err
}

// With one replica down, an entry commits only if it reaches the other follower. It must then also reach the standby,
// the backup, and the replica that comes back.
func TestTheLargestRequestsAreCommittedStreamedBackedUpAndRestored(t *testing.T) {
	t.Parallel()
	defer fleettest.Room(t, 15)()
	sh := smallFleet(t, "--cells=2", "--node-flag=--redis-timeout=1m", "--binary="+fleettest.LargeFleetBinary(t))
	dir, ctx := t.TempDir(), t.Context()
	table := sh.table("default")
	for i := range largeRows {
		_, err := table.Put(ctx, largeKey(i), largeValue(i))
		sh.must(err)
	}
	place := sh.ok("locate", largeKey(0)).object()
	home, down := place["home"].(string), ""
	for _, replica := range place["replicas"].([]any) {
		if replica != place["leader"] {
			down = replica.(string)
		}
	}
	addr := sh.node(place["leader"].(string))["addr"].(string)
	redis := goredis.NewClient(&goredis.Options{
		Addr: addr, Password: sh.fleet().Token(), ReadTimeout: -1, MaxRetries: -1,
	})
	defer redis.Close()
	expireAll := func(p goredis.Pipeliner) error {
		for i := range largeRows {
			p.Expire(ctx, largeKey(i), 24*time.Hour)
		}
		return nil
	}

	sh.must(sh.backUpAround(dir, func() {
		sh.ok("dev", "kill", down)
		_, err := table.Txn(ctx, onLargeRows(0, largeRows, expireInADay))
		sh.expectTooLarge("the Go client", err, errors.Is(err, client.ErrInvalid))
		err = sh.deleteThroughConnect(addr, connect.WithGRPC())
		sh.expectTooLarge("gRPC", err, connect.CodeOf(err) == connect.CodeInvalidArgument)
		err = sh.deleteThroughConnect(addr, connect.WithProtoJSON())
		sh.expectTooLarge("JSON", err, connect.CodeOf(err) == connect.CodeInvalidArgument)
		_, err = redis.TxPipelined(ctx, expireAll)
		sh.expectTooLarge("Redis", err, goredis.HasErrorPrefix(err, "the request"))
		sh.expectLargeRows(0, false)

		// Each of these stores four rows of the largest size, counting the old ones that the backup needs.
		_, err = table.Txn(ctx, onLargeRows(0, 2, expireInADay))
		sh.must(err)
		_, err = redis.Pipelined(ctx, expireAll)
		sh.must(err)
		_, err = table.Txn(ctx, onLargeRows(2, 6, expireInADay))
		sh.must(err)
		_, err = table.Txn(ctx, onLargeRows(0, 2, deleteKey))
		sh.must(err)
		sh.ok("dev", "restart", down)
	}))
	sh.ok("put", "{large}last", "x", "--wait-remote")
	sh.awaitSettled()

	sh.ok("dev", "kill", home)
	sh.eventually("status stops calling the dead cell's streams flowing", func() bool {
		streams := sh.ok("status").list("streams")
		return len(streams) > 0 && !slices.ContainsFunc(streams, func(s object) bool { return s["state"] == "flowing" })
	})
	sh.ok("cell", "failover", home, "--max-loss=1h")
	sh.expectLargeRows(2, true)
	sh.ok("dev", "down")

	restored := smallFleet(t)
	restored.ok("backup", "restore", dir)
	restored.expectLargeRows(0, false)
}
