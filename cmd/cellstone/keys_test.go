//go:build e2e

package main

import (
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/lab/localfleet/fleettest"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

func TestKeys(t *testing.T) {
	t.Parallel()
	sh := newFleet(t, "--nodes=3", "--batch=0")
	sh.subtest("get, put and delete", getPutAndDelete)
	sh.subtest("add", add)
	sh.subtest("request ids", requestIDs)
	sh.subtest("expiry", expiry)
	sh.subtest("scan", scan)
	sh.subtest("txn", txn)
	sh.subtest("tables", tables)
	sh.subtest("export and import", exportAndImport)
	sh.subtest("bad input", badInput)
	sh.subtest("malformed frames", malformedFrames)
	sh.subtest("a folder that is not the node's", foreignFolder)
}

func getPutAndDelete(sh shell) {
	sh.run("get", "k").exits(1).has(`{"found": false, "value": "", "version": 0, "cell": "east-1", "epoch": 1}`)
	first := sh.ok("put", "k", "héllo <b>", "--if-absent").has(`{"applied": true, "cell": "east-1", "epoch": 1}`).number("version")
	sh.ok("get", "k").has(`{"found": true, "value": "héllo <b>", "version": %s, "cell": "east-1", "epoch": 1}`, first)
	if r := sh.text("get", "k", "--timeout=5m").exits(0); r.stdout != "héllo <b>\n" {
		sh.t.Fatalf("want the bare value from %v", r)
	}
	sh.run("put", "k", "no", "--if-absent").exits(1).has(`{"applied": false, "value": "héllo <b>", "version": %s}`, first).says("Nothing was changed")
	sh.ok("put", "k", "two", "--if-version", first, "--cell", "east-1")
	sh.run("put", "k", "no", "--if-version", first).exits(1).has(`{"applied": false}`)
	sh.run("delete", "k", "--if-version", first).exits(1).has(`{"applied": false, "value": "two"}`)
	for range 2 { // The second is answered from the retry record.
		sh.withStdin(`ops: [{op: put, key: k, value: v, if_absent: true}]`).run("txn", "-", "--request-id=failing").exits(1).
			has(`{"applied": false, "results": [{"found": true, "value": "two"}]}`)
	}
	sh.ok("get", "k", "--cell", "east-1").has(`{"value": "two"}`)
	sh.ok("delete", "k").has(`{"applied": true, "found": true}`)
	sh.ok("delete", "k").has(`{"applied": true, "found": false}`)
	sh.run("get", "k").exits(1)

	sh.withStdin("\xff\x00").ok("put", "binary", "--value-file", "-")
	sh.ok("get", "binary").has(`{"value_base64": "/wA="}`)
}

func add(sh shell) {
	sh.run("add", "n", "--by=-1", "--min", "0").exits(1).has(`{"applied": false, "value": 0}`)
	sh.ok("add", "n", "--by", "010").has(`{"applied": true, "value": 10}`)
	sh.ok("add", "n", "--by", "-7", "--min=0").has(`{"applied": true, "value": 3}`)
	sh.run("add", "n", "--by=-4", "--min=0").exits(1).has(`{"applied": false, "value": 3}`)
	sh.run("add", "n", "--by=4", "--max=6").exits(1).has(`{"applied": false, "value": 3}`)
	sh.ok("get", "n").has(`{"value": "3"}`)
}

func requestIDs(sh shell) {
	first := sh.ok("add", "once", "--by=5", "--request-id=order 7")
	sh.ok("add", "once", "--by=1")
	if again := sh.ok("add", "once", "--by=5", "--request-id=order 7"); again.stdout != first.stdout {
		sh.t.Fatalf("first %v\nthen %v", first, again)
	}
	sh.ok("get", "once").has(`{"value": "6"}`)
}

func expiry(sh shell) {
	sh.ok("put", "lasting", "v", "--ttl=1h")
	sh.ok("put", "fleeting", "v", "--ttl=200ms")
	sh.eventually("the key expires", func() bool { return sh.run("get", "fleeting").exit == 1 })
	sh.ok("get", "lasting").says(`"expires"`)
}

func scan(sh shell) {
	const batches, batch = 11, 100 // More than one page.
	for i := range batches {
		file := "ops:\n"
		for j := range batch {
			file += fmt.Sprintf("- {op: put, key: '{s}:%04d', value: v}\n", i*batch+j)
		}
		sh.withStdin(file).ok("txn", "-")
	}
	sh.ok("put", "{s};", "beyond the prefix")
	var keys []string
	for _, item := range sh.ok("scan", "{s}:").has(`{"more": false}`).list("items") {
		keys = append(keys, item["key"].(string))
	}
	if len(slices.Compact(keys)) != batches*batch || !slices.IsSorted(keys) {
		sh.t.Fatalf("the scan found %d keys: %q", len(keys), keys)
	}
	sh.ok("scan", "{s}:", "--limit=2", "--after={s}:0007").
		has(`{"more": true, "items": [{"key": "{s}:0008", "value": "v"}, {"key": "{s}:0009"}]}`)
	sh.ok("scan", "{none}").has(`{"items": [], "more": false}`)
}

func txn(sh shell) {
	reserve := func(order string) shell {
		return sh.withStdin(`{"ops": [
			{"op": "put", "key": "{lamp}:held:` + order + `", "value": "2", "if_absent": true},
			{"op": "add", "key": "{lamp}:stock", "by": -2, "min": 0}]}`)
	}
	release := sh.withStdin("ops:\n- {op: delete, key: '{lamp}:held:a', if_present: true}\n- {op: add, key: '{lamp}:stock', by: 2}")
	sh.ok("put", "{lamp}:stock", "3")
	reserve("a").ok("txn", "-").has(`{"applied": true, "results": [{"key": "{lamp}:held:a"}, {"value": "1"}]}`)
	reserve("a").run("txn", "-").exits(1).has(`{"applied": false, "failed_op": 0}`)
	reserve("b").run("txn", "-").exits(1).has(`{"applied": false, "failed_op": 1, "results": [{"value": "1"}]}`)
	sh.run("get", "{lamp}:held:b").exits(1)
	release.ok("txn", "-")
	release.run("txn", "-").exits(1)
	sh.ok("get", "{lamp}:stock").has(`{"value": "3"}`)
}

func tables(sh shell) {
	sh.ok("table", "create", "orders").has(`{"name": "orders", "replicas": 3}`)
	sh.ok("table", "create", "orders")
	sh.run("table", "create", "wide", "--replicas=5").exits(3)
	sh.run("table", "create", "even", "--replicas=4").exits(2)
	sh.ok("table", "list").has(`{"tables": [{"name": "default", "replicas": 3}, {"name": "orders"}]}`)
	sh.ok("put", "apart", "v", "--table=orders")
	sh.ok("get", "apart", "--table=orders")
	sh.run("get", "apart").exits(1)
	sh.ok("ranges", "--table=orders").says(`"table":"orders"`)
}

func badInput(sh shell) {
	sh.ok("put", "{b}text", "lamp")
	sh.ok("put", "{b}most", "9223372036854775807", "--request-id=taken")
	before := sh.ok("scan", "{b}")

	sh.run("put", "", "v").fails(2, "bad_request")
	sh.run("get", "").fails(2, "bad_request")
	sh.run("put", "{b}text", "").fails(2, "bad_request")
	sh.run("put", "{b}"+strings.Repeat("k", client.MaxKeySize), "v").fails(2, "bad_request")
	sh.withStdin(strings.Repeat("v", client.MaxValueSize+1)).run("put", "{b}text", "--value-file=-").fails(2, "bad_request")
	sh.run("put", "{b}text", "v", "--table=nope").fails(2, "unknown_table")
	sh.run("locate", "{b}text", "--table=nope").fails(2, "unknown_table")
	sh.run("put", "{b}text", "v", "--cell=west-1").fails(2, "unknown_cell")
	sh.run("put", "{b}text", "v", "--ttl=-1s").fails(2, "bad_request")
	sh.run("put", "{b}text", "v", "--if-absent", "--if-version=1").fails(2, "bad_request")
	sh.withStdin("ops: [{op: delete, key: '{b}text'}, {op: delete, key: '{c}'}]").run("txn", "-").fails(2, "bad_request")
	sh.run("scan", "untagged").fails(2, "bad_request")
	sh.run("add", "{b}text", "--by=1").fails(2, "not_a_number")
	sh.run("add", "{b}most", "--by=1").fails(2, "overflow")
	sh.run("put", "{b}most", "0", "--request-id=taken").fails(2, "request_id_reused").says("Nothing was changed")
	sh.run("put", "{b}text", "v", "--token=wrong").fails(3, "unauthenticated")
	sh.run("status", "--token=wrong").fails(3, "unauthenticated")

	sh.ok("scan", "{b}").has("%s", before.stdout)
	sh.expectProcesses(3)
}

func malformedFrames(sh shell) {
	token := sh.ok("endpoints").object()["token"].(string)
	damaged := wire.Frame(wire.KindCommands, []byte("lamp"))
	damaged[len(damaged)-1]++
	for _, node := range sh.ok("status").list("nodes") {
		for _, frame := range [][]byte{damaged, wire.Frame(wire.KindCommands, []byte{0xff}), wire.Frame(99, nil), []byte(strings.Repeat("\xff", 9))} {
			conn, err := wire.Connect(sh.t.Context(), wire.DialTCP, node["addr"].(string), wire.Hello{Purpose: wire.ForClient, Token: token})
			if err != nil {
				sh.t.Fatal(err)
			}
			expectRejection(sh.t, conn, frame)
		}
	}
	sh.ok("put", "still", "serving")
	sh.expectProcesses(3)
}

func expectRejection(t *testing.T, conn net.Conn, frame []byte) {
	t.Helper()
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(fleettest.Patience))
	conn.Write(frame)
	kind, body, err := wire.ReadFrame(conn)
	if err != nil || kind != wire.KindError || !strings.Contains(string(body), wire.RejectMalformed) {
		t.Errorf("the answer to %q is of kind %d: %q, %v", frame, kind, body, err)
	}
}

func foreignFolder(sh shell) {
	dir := sh.node("east-1-n3")["data_dir"].(string)
	runAs := func(name string) reply {
		return sh.run("node", "run", "--name", name, "--cell=east-1", "--region=east", "--domain=rack-3", "--listen=127.0.0.1:0", "--data-dir", dir)
	}
	runAs("east-1-n3").fails(2, "bad_config").says("in use")
	sh.ok("dev", "kill", "east-1-n3")
	runAs("stranger").fails(2, "bad_config").says("east-1-n3")
	sh.ok("dev", "restart", "east-1-n3")
	sh.awaitState("east-1-n3", "live")
	sh.awaitSettled()
}
