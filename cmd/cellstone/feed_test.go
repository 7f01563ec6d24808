//go:build e2e

package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "github.com/cellstone/cellstone/api/cellstone/v1"
	"github.com/cellstone/cellstone/api/cellstone/v1/cellstonev1connect"
	"github.com/cellstone/cellstone/internal/lab/gocmd"
	"github.com/cellstone/cellstone/internal/lab/localfleet"
)

func (r reply) cursor() string { return r.object()["cursor"].(string) }

// changedKeys returns the keys of a reply's changes, sorted.
func (r reply) changedKeys() (keys []string) {
	for _, change := range r.list("changes") {
		keys = append(keys, change["key"].(string))
	}
	slices.Sort(keys)
	return keys
}

// changesOverGRPC returns a caller of FeedService.Changes.
func changesOverGRPC(t testing.TB, fleet *localfleet.Fleet) func(context.Context, *pb.ChangesRequest) (*pb.ChangesResponse, error) {
	addrs, err := fleet.Addrs()
	if err != nil {
		t.Fatal(err)
	}
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	service := cellstonev1connect.NewFeedServiceClient(&http.Client{Transport: transport}, "http://"+addrs[0], connect.WithGRPC(),
		connect.WithReadMaxBytes(4<<20), connect.WithAcceptCompression("gzip", nil, nil))
	return func(ctx context.Context, req *pb.ChangesRequest) (*pb.ChangesResponse, error) {
		ctx, call := connect.NewClientContext(ctx)
		call.RequestHeader().Set("Authorization", "Bearer "+fleet.Token())
		return service.Changes(ctx, req)
	}
}

// pipeline sends commands to the Redis listener in one write, and waits for their replies.
func (sh shell) pipeline(commands ...string) {
	addrs, err := sh.fleet().Addrs()
	sh.must(err)
	conn, err := net.Dial("tcp", addrs[0])
	sh.must(err)
	defer conn.Close()
	_, err = fmt.Fprintf(conn, "AUTH %s\r\n%s\r\nQUIT\r\n", sh.fleet().Token(), strings.Join(commands, "\r\n"))
	sh.must(err)
	replies, err := io.ReadAll(conn)
	if sh.must(err); strings.Contains("\n"+string(replies), "\n-") {
		sh.t.Fatalf("the pipeline got %q", replies)
	}
}

func TestTheChangeFeedOfACellThatStandsAlone(t *testing.T) {
	sh := newFleet(t, "--nodes=3", "--batch=0")
	sh.run("changes").fails(2, "no_feed")
	sh.ok("put", "before", "1")
	sh.ok("table", "alter", "default", "--feed=1h").has(`{"name": "default", "feed_ms": 3600000}`)
	start := sh.ok("changes").has(`{"changes": [], "dropped": [], "more": false}`).cursor()

	sh.subtest("writes and deletes come in order", func(sh shell) {
		version := sh.ok("put", "k", "1").number("version")
		sh.ok("add", "k", "--by=2")
		sh.ok("delete", "k")
		next := sh.ok("changes", "--after", start).has(`{"changes": [{"key": "k", "value": "1", "deleted": false, "version": %s},
			{"key": "k", "value": "3"}, {"key": "k", "deleted": true}]}`, version).cursor()
		sh.ok("changes", "--after", next).has(`{"changes": []}`)
		sh.text("changes", "--after", start).says("put\tk\t3\ndeleted\tk").says("Go on with --after " + next)
		sh.ok("changes", "--scan-first").has(`{"changes": [{"key": "before", "scanned": true}]}`)
	})
	sh.subtest("bad input", func(sh shell) {
		sh.run("changes", "--after", start[:len(start)-2]).fails(2, "bad_request")
		sh.run("changes", "--share=2/2").fails(2, "bad_request")
		sh.run("changes", "--share=half").fails(2, "bad_usage")
		sh.run("changes", "--table=none").fails(2, "unknown_table")
		sh.run("changes", "--inventory=none").fails(2, "unknown_inventory")
		sh.run("table", "alter", "none", "--feed=1h").fails(2, "unknown_table")
		sh.run("table", "alter", "default", "--feed=5ms").fails(2, "bad_request")
		sh.run("table", "alter", "default", "--feed=-1s").fails(2, "bad_usage")
		sh.run("table", "alter", "default").fails(2, "bad_usage")
		weak := sh.withEnv("CELLSTONE_TOKEN=" + sh.ok("token", "create", "reader", "--role=read:other").object()["token"].(string))
		weak.run("changes", "--after", start).fails(3, "forbidden")
	})
	sh.subtest("each write of a Redis pipeline is a change", func(sh shell) {
		cursor := sh.ok("changes").cursor()
		sh.pipeline("SET p 1", "SET p 2", "INCR p", "INCR p", "DEL p", "SET p a")
		sh.pipeline("APPEND p b", "APPEND p c", "GETDEL p", "APPEND p d", "APPEND p e")
		var values []any
		for _, change := range sh.ok("changes", "--after", cursor).list("changes") {
			values = append(values, change["value"])
		}
		if got, want := fmt.Sprintf("%q", values), `["1" "2" "3" "4" "" "a" "ab" "abc" "" "d" "de"]`; got != want {
			sh.t.Errorf("the feed has %s, want %s", got, want)
		}
	})
	sh.subtest("a listing has one line for each item", func(sh shell) {
		cursor := sh.ok("changes").cursor()
		sh.ok("put", "{note}\t1", "hello\ndeleted\tother")
		const line = `"{note}\t1"` + "\t" + `"hello\ndeleted\tother"` + "\n"
		changes, scan := sh.text("changes", "--after", cursor).exits(0).stdout, sh.text("scan", "{note}").exits(0).stdout
		if changes != "put\t"+line || scan != line {
			sh.t.Errorf("the changes are %q, and the scan is %q", changes, scan)
		}
	})
	sh.subtest("shares divide the changes", func(sh shell) {
		cursor, table := sh.ok("changes").cursor(), sh.table("default")
		for i := range 60 {
			_, err := table.Put(sh.t.Context(), fmt.Sprint("shared-", i), []byte("v"))
			sh.must(err)
		}
		var keys []string
		for i := range 3 {
			share := sh.ok("changes", "--after", cursor, "--share", fmt.Sprint(i, "/3"))
			sh.run("changes", "--after", share.cursor(), "--share", fmt.Sprint((i+1)%3, "/3")).fails(2, "bad_request")
			if keys = append(keys, share.changedKeys()...); len(share.changedKeys()) == 0 {
				sh.t.Errorf("share %d has no change", i)
			}
		}
		if slices.Sort(keys); len(keys) != 60 || len(slices.Compact(keys)) != 60 {
			sh.t.Errorf("the shares have %q", keys)
		}
	})
	sh.subtest("a follower goes on when a node dies, and from its file", func(sh shell) {
		file := filepath.Join(sh.t.TempDir(), "cursor")
		sh.ok("changes", "--cursor-file", file)
		follower := sh.start("changes", "--follow", "--cursor-file", file)
		leader := sh.ok("locate", "watched").object()["leader"].(string)
		sh.dev("kill " + leader)
		sh.ok("put", "watched", "after the kill", "--ttl=100ms")
		follower.awaitOutput("put\twatched\tafter the kill\nexpired\twatched")
		follower.end(syscall.SIGINT).exits(0)
		sh.dev("restart " + leader)
		sh.ok("put", "later", "1")
		sh.ok("changes", "--cursor-file", file).has(`{"changes": [{"key": "later"}]}`)
	})
	sh.subtest("gRPC", func(sh shell) {
		call, ctx := changesOverGRPC(sh.t, sh.fleet()), sh.t.Context()
		first, err := call(ctx, &pb.ChangesRequest{Wait: durationpb.New(50 * time.Millisecond)})
		sh.must(err)
		table := sh.table("default")
		const large = 12
		go func() {
			for i := range large {
				table.Put(ctx, fmt.Sprint("large-", i), []byte(strings.Repeat("\xff", 1<<20)))
			}
		}()
		for got, cursor := 0, first.Cursor; got < large; time.Sleep(200 * time.Millisecond) {
			resp, err := call(ctx, &pb.ChangesRequest{Cursor: cursor, Wait: durationpb.New(30 * time.Second)})
			if sh.must(err); len(resp.Changes) == 0 || len(resp.Changes[0].ValueBytes) != 1<<20 {
				sh.t.Fatalf("after %d changes, a call that waits got %.200v", got, resp.String())
			}
			got, cursor = got+len(resp.Changes), resp.Cursor
		}
		if _, err = call(ctx, &pb.ChangesRequest{Cursor: "nonsense"}); connect.CodeOf(err) != connect.CodeInvalidArgument {
			sh.t.Errorf("a bad cursor got %v", err)
		}
	})
	sh.subtest("a cursor that is too old", func(sh shell) {
		sh.ok("table", "alter", "default", "--feed=1s")
		sh.eventually("the changes are trimmed", func() bool { return sh.run("changes", "--after", start).exit != 0 })
		sh.run("changes", "--after", start).fails(2, "cursor_too_old")
		_, err := changesOverGRPC(sh.t, sh.fleet())(sh.t.Context(), &pb.ChangesRequest{Cursor: start})
		if failure, _ := errors.AsType[*connect.Error](err); failure == nil || failure.Meta().Get("Cellstone-Code") != "cursor_too_old" {
			sh.t.Errorf("gRPC got %v", err)
		}
		sh.ok("table", "alter", "default", "--feed=0")
		sh.run("changes").fails(2, "no_feed")
	})
}

func TestChangeFeedsInAFleet(t *testing.T) {
	sh := newFleet(t, "--cells=2", "--nodes=3", "--batch=0")
	sh.subtest("shared tables", func(sh shell) {
		cursors := map[string]string{}
		for _, table := range []string{"a", "ab"} {
			sh.ok("table", "create", table, "--spans=shared", "--feed=1h")
			cursors[table] = sh.ok("changes", "--table", table).cursor()
			for _, key := range []string{"plain", "{tag}x", "odd}"} {
				sh.ok("put", table+key, "v", "--table", table)
			}
		}
		for table, cursor := range cursors {
			for _, from := range []string{"--scan-first", "--after=" + cursor} {
				if got := sh.ok("changes", "--table", table, from).changedKeys(); !slices.Equal(got, []string{table + "odd}", table + "plain", table + "{tag}x"}) {
					sh.t.Errorf("table %s has the changes %q", table, got)
				}
			}
		}
		sh.run("table", "alter", "a", "--feed=0").fails(3, "shared_table")
	})
	sh.subtest("an inventory", func(sh shell) {
		sh.ok("inventory", "create", "default", "--wait-remote=false")
		sh.run("changes", "--inventory=default").fails(2, "no_feed")
		sh.ok("inventory", "alter", "default", "--feed=1h").has(`{"name": "default", "feed_ms": 3600000}`)
		cursor := sh.ok("changes", "--inventory=default").cursor()
		sh.ok("stock", "add", "mug", "--by=100")
		id := sh.ok("cart", "new").object()["id"].(string)
		sh.ok("cart", "hold", id, "mug=2")
		sh.ok("cart", "place", id, "--order=paid")
		sh.ok("cart", "cancel", id)
		sh.ok("changes", "--inventory=default", "--after", cursor).has(`{"changes": [{"key": %q, "state": "held"},
			{"state": "placed", "value": "paid", "lines": [{"item": "mug", "quantity": 2}]}, {"state": "canceled"}]}`, id)
	})
	sh.subtest("the warehouse follows a failover", func(sh shell) {
		program, database := filepath.Join(sh.t.TempDir(), "warehouse"), filepath.Join(sh.t.TempDir(), "copy.db")
		sh.must(gocmd.Command(sh.t.Context(), "build", "-o", program, "../../examples/warehouse").Run())
		addrs, err := sh.fleet().Addrs()
		sh.must(err)
		expectCopy := func(want string) {
			sh.t.Helper()
			cmd := exec.Command(program, "-once", "-database", database)
			cmd.Env = append(cmd.Environ(), "CELLSTONE_ADDR="+strings.Join(addrs, ","), "CELLSTONE_TOKEN="+sh.fleet().Token())
			said, err := cmd.CombinedOutput()
			got, _ := exec.Command("sqlite3", database, "SELECT value FROM rows WHERE NOT deleted ORDER BY value").CombinedOutput()
			if err != nil || string(got) != want {
				sh.t.Fatalf("the copy has %q, want %q; the program said %s, %v", got, want, said, err)
			}
		}
		var keys []string
		for i := 0; len(keys) < 3; i++ {
			if key := fmt.Sprint("it's ", i); sh.ok("locate", key).object()["home"] == "east-1" {
				keys = append(keys, key)
			}
		}
		sh.ok("table", "alter", "default", "--feed=1h")
		sh.ok("put", keys[0], "kept 0", "--wait-remote")
		sh.ok("put", keys[1], "kept 1", "--wait-remote")
		expectCopy("kept 0\nkept 1\n")
		sh.dev("cut east-1 --from west-1")
		sh.ok("put", keys[0], "dropped 0")
		sh.ok("delete", keys[1])
		sh.ok("put", keys[2], "dropped 2")
		expectCopy("dropped 0\ndropped 2\n")
		cursor := sh.ok("changes").cursor()
		sh.dev("kill east-1")
		live := "live"
		for sh.ok("locate", live).object()["home"] != "west-1" {
			live += "+"
		}
		sh.ok("put", live, "v")
		sh.ok("delete", live)
		sh.run("changes", "--after="+cursor).exits(3).has(`{"more": true, "changes": [{"key": %q}, {"deleted": true}], "error": {}}`, live)
		sh.ok("cell", "failover", "east-1", "--max-loss=10m")
		expectCopy("kept 0\nkept 1\n")
	})
}
