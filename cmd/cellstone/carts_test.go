//go:build e2e

package main

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	pb "github.com/cellstone/cellstone/api/cellstone/v1"
	"github.com/cellstone/cellstone/api/cellstone/v1/cellstonev1connect"
	"github.com/cellstone/cellstone/internal/lab/localfleet/fleettest"
)

func TestCartsInEveryProtocol(t *testing.T) {
	t.Parallel()
	sh := newFleet(t, "--cells=3", "--nodes=3", "--batch=0")
	sh.run("cart", "new").fails(2, "unknown_inventory")
	sh.ok("inventory", "create", "default", "--wait-remote=false")
	sh.subtest("the command line", testCartCommands)
	sh.subtest("a customer's keys", testCustomersKeys)
	sh.subtest("orders are listed and changed", func(sh shell) {
		testOrdersAreListed(sh)
		testAnOrderChanges(sh)
	})
	sh.subtest("a catalogue", testACatalogueIsImported)
	sh.subtest("stock is imported", testStockIsImported)
	sh.subtest("JSON", testCartsInJSON)
	sh.subtest("gRPC", testCartsInGRPC)
	sh.subtest("Redis", testCartsInRedis)
	sh.subtest("roles", testRolesForAnInventory)
	sh.subtest("a dead cell", testCartsWithADeadCell)
}

func (sh shell) newCart() string { return sh.ok("cart", "new").object()["id"].(string) }

// listenerIn returns the address of a node in a cell, and the fleet's token.
func (sh shell) listenerIn(cell string) (addr, token string) {
	return sh.node(cell + "-n1")["addr"].(string), sh.ok("endpoints").object()["token"].(string)
}

func testCartCommands(sh shell) {
	sh.ok("stock", "add", "mug", "--by=3", "--request-id=first").has(`{"applied": true, "duplicate": false}`)
	sh.ok("stock", "add", "mug", "--by=3", "--request-id=first").has(`{"applied": true, "duplicate": true}`)
	sh.ok("stock", "add", "size=XL", "--by=1000")
	id := sh.newCart()
	sh.run("cart", "get", id).exits(1).has(`{"applied": false, "reason": "cart_not_found"}`)
	for line, code := range map[string]string{
		"mug": "bad_usage", "mug=two": "bad_usage", "mug=99999999999999999999": "bad_usage", "mug=0": "bad_request", "=1": "bad_request",
		"size=XL=1": "bad_request", "mug=9999999999999": "overflow", "pot=1": "unknown_item",
	} {
		sh.run("cart", "place", id, "size=XL=1", line).fails(2, code)
	}
	sh.run("cart", "place", "no"+id, "mug=1").fails(2, "unknown_cell")
	sh.run("put", "{mug}/free", "9", "--table=default:items").fails(2, "bad_request").says("belongs to the inventory")
	sh.run("import", sh.fileOf("rows.csv", "key,value", "{mug}/free,9"), "--table=default:items").fails(2, "bad_request").says("belongs to the inventory")
	sh.run("cart", "place", id, "size=XL=1", "mug=4").exits(1).has(`{"applied": false, "reason": "sold_out", "item": "mug", "available": 3}`)

	sh.ok("cart", "hold", id, "mug=2", "size=XL=1", "--for=1h").has(`{"state": "held"}`).says("expires")
	sh.ok("cart", "place", id, "--order=invoice 1", "--wait-remote").has(`{"applied": true, "state": "placed"}`)
	sh.ok("cart", "get", id).has(`{"id": %q, "order": "invoice 1", "lines": [{"item": "mug", "quantity": 2}, {"item": "size=XL"}]}`, id)
	sh.ok("stock", "get", "size=XL").has(`{"available": 999, "unreachable": []}`)
	sh.run("stock", "add", "mug", "--by=-2").exits(1).has(`{"reason": "sold_out", "available": 1}`)
	sh.ok("cart", "cancel", id).has(`{"state": "canceled"}`)
	sh.run("cart", "place", id).exits(1).has(`{"reason": "cart_ended"}`)
	sh.ok("stock", "add", "mug", "--by=-3")
	sh.ok("stock", "get", "mug").has(`{"available": 0, "exact": true}`)
}

// testAnOrderChanges takes the inventory that testOrdersAreListed leaves, which has ten free mugs.
func testAnOrderChanges(sh shell) {
	in := func(args ...string) []string { return append(args, "--inventory=listed") }
	id := sh.ok(in("cart", "new")...).object()["id"].(string)
	placed := sh.insist(in("cart", "place", id, "mug=3", "--order=new")...).says("placed").object()
	cursor := sh.ok(in("changes")...).object()["cursor"].(string)
	tagged := strings.IndexByte(id, '/') + 10
	sh.insist("get", "{"+id[:tagged]+"}"+id[tagged:], "--table=listed:archive")

	ifPlaced := fmt.Sprintf("--if-version=%.0f", placed["version"])
	sh.ok(in("cart", "update", id, "--order=shipped", "--final", ifPlaced)...).has(`{"order": "shipped", "final": true}`)
	sh.run(in("cart", "update", id, "--order=void", ifPlaced)...).exits(1).has(`{"reason": "version_changed"}`)
	sh.run(in("cart", "cancel", id)...).exits(1).has(`{"reason": "order_final"}`)
	sh.run(in("cart", "update", id)...).fails(2, "bad_request")
	sh.run(in("cart", "return", id, "mug=1")...).fails(2, "bad_usage")
	sh.run(in("cart", "return", id, "mug=4", "--request-id=a")...).fails(2, "bad_request").says("3 were ordered")
	sh.run(in("cart", "return", id, "mug=1", "--request-id=a", "--customer=82")...).fails(2, "wrong_customer")
	sh.ok(in("cart", "return", id, "mug=1", "--request-id=a")...)
	sh.ok(in("cart", "return", id, "mug=1", "--request-id=a")...).has(`{"duplicate": true}`)
	sh.ok(in("cart", "return", id, "mug=1", "--request-id=b", "--no-restock")...).has(`{"returned": [{"quantity": 2}], "scrapped": [{"quantity": 1}]}`)
	sh.ok(in("stock", "get", "mug")...).has(`{"available": 8}`)
	sh.ok(in("changes", "--after="+cursor)...).
		has(`{"changes": [{"value": "shipped"}, {"status": {"returned": [{"quantity": 1}]}}, {"status": {"scrapped": [{"quantity": 1}]}}]}`)
}

func testACatalogueIsImported(sh shell) {
	file := sh.fileOf("catalogue.csv", "name,sku,price", "Mug,m-1,4.50")
	sh.run("import", file, "--key-column=id").fails(2, "bad_file").says("no column is called")
	sh.ok("import", file, "--key-column=sku").has(`{"rows": 1}`)
	sh.ok("get", "m-1").has(`{"value": %q}`, `{"name":"Mug","price":"4.50"}`)
}

func testStockIsImported(sh shell) {
	importOf := func(lines ...string) reply {
		return sh.run("stock", "import", sh.fileOf("stock.csv", lines...), "--request-id=truck")
	}
	importOf("item,units,price", "jar,1,2").fails(2, "bad_file").says("price")
	importOf("item,units", "jar,1", "lid,1.5").fails(2, "bad_file").says("line 3")
	importOf("item,units", "jar,1", "a/b,1").fails(2, "bad_file").says("line 3")
	importOf("item,units", "jar,1", "jar,2").fails(2, "bad_request").says("twice")
	sh.run("stock", "get", "jar").fails(2, "unknown_item")
	importOf("units,item", "30,jar", "0,lid").exits(0).has(`{"items": 2, "duplicate": false}`)
	importOf("item,units", "lid,0", "jar,30").exits(0).has(`{"duplicate": true}`)
	importOf("item,units", "jar,30", "tin,1").fails(2, "request_id_reused")
	sh.ok("cart", "place", sh.newCart(), "jar=2")
	sh.ok("stock", "get", "jar").has(`{"available": 28}`)
}

func testOrdersAreListed(sh shell) {
	sh.ok("inventory", "create", "listed", "--keep=1s", "--wait-remote", "--feed=1h")
	in := func(args ...string) []string { return append(args, "--inventory=listed") }
	sh.ok(in("cart", "list")...).has(`{"carts": []}`)
	sh.ok(in("stock", "add", "mug", "--by=11")...)
	archived := sh.ok(in("cart", "new", "--customer=81", "--cell=west-1")...).object()["id"].(string)
	placed := sh.insist(in("cart", "place", archived, "mug=3", "--order==1+1")...).object()["placed"].(string)
	tagged := len("west-1/") + 9
	sh.insist("get", "{"+archived[:tagged]+"}"+archived[tagged:], "--table=listed:archive")
	held := sh.ok(in("cart", "new")...).object()["id"].(string)
	sh.insist(in("cart", "hold", held, "mug=1")...)

	sh.ok(in("cart", "list", "--since=1h")...).has(`{"carts": [{}, {}]}`)
	sh.ok(in("cart", "list", "--state=held")...).has(`{"carts": [{"id": %q, "state": "held"}]}`, held)
	sh.ok(in("cart", "list", "--customer=81", "--since="+placed)...).has(`{"carts": [{"id": %q, "placed": %q}]}`, archived, placed)
	sh.ok(in("cart", "list", "--until="+placed)...).has(`{"carts": []}`)
	sh.run(in("cart", "list", "--state=lost")...).fails(2, "bad_request")
	sh.run(in("cart", "list", "--since=2200-01-01")...).fails(2, "bad_request").says("future")
	file := sh.fileOf("orders.csv")
	sh.ok(in("cart", "export", file, "--state=placed")...).has(`{"carts": 1}`)
	if text, err := os.ReadFile(file); err != nil || !strings.HasSuffix(string(text), ",[],[],'=1+1,yes\n") {
		sh.t.Errorf("the export is %q: %v", text, err)
	}

	cursor := sh.ok(in("changes", "--scan-first")...).has(`{"changes": [{"scanned": true}, {"scanned": true}]}`).says(archived).object()["cursor"].(string)
	sh.ok(in("cart", "cancel", archived)...)
	sh.ok(in("changes", "--scan-first", "--after="+cursor)...).has(`{"changes": [{"key": %q, "state": "canceled", "value": "=1+1"}]}`, archived)
}

func testCustomersKeys(sh shell) {
	sh.ok("inventory", "create", "wide", "--shards=32", "--wait-remote")
	in := func(args ...string) []string { return append(args, "--inventory=wide") }
	newCart := func(customer string) string {
		return sh.ok(in("cart", "new", "--customer="+customer, "--cell=west-1")...).says("west-1/").object()["id"].(string)
	}
	place := func(id string, more ...string) reply {
		return sh.run(in(append([]string{"cart", "place", id, "mug=1", "--customer=81"}, more...)...)...)
	}
	sh.ok(in("stock", "add", "mug", "--by=10")...)
	first, second := newCart("81"), newCart("81")
	place(first, "--put-if-absent=payment/77=auth=9", "--add=mugs=1", "--max=1", "--ttl=24h").exits(0).has(`{"state": "placed"}`)
	place(second, "--put=payment/78=auth", "--add=mugs=1", "--max=1", "--ttl=24h").exits(1).has(`{"reason": "condition_failed", "failed_op": 1}`)
	place(second, "--add=mugs=1").fails(2, "bad_request").says("needs a ttl")
	place(second, "--max=1").fails(2, "bad_usage")
	place(newCart("82"), "--delete=mugs").fails(2, "wrong_customer")
	sh.run(in("cart", "get", first, "--customer=82")...).fails(2, "wrong_customer")
	sh.run(in("cart", "hold", second, "mug=1", "--customer=82")...).fails(2, "wrong_customer")
	sh.run(in("cart", "cancel", first, "--customer=")...).fails(2, "bad_usage")
	sh.run(in("cart", "cancel", first, "--delete=mugs")...).fails(2, "bad_request").says("belong to a customer")
	sh.ok(in("cart", "get", first, "--customer=81")...).has(`{"state": "placed"}`)
	sh.run(in("cart", "new", "--cell=mars-1")...).fails(2, "unknown_cell")
	sh.ok(in("cart", "key", "payment/77", "--customer=81", "--cell=west-1")...).has(`{"value": "auth=9"}`)
	sh.run(in("cart", "key", "payment/78", "--customer=81", "--cell=west-1")...).exits(1)
	sh.ok(in("cart", "cancel", first, "--customer=81", "--if-value=mugs=1", "--delete=mugs")...)
	place(second, "--if-absent=mugs").exits(0)
}

func testCartsInJSON(sh shell) {
	addr, token := sh.listenerIn("west-1")
	post := func(method, format string, args ...any) reply {
		sh.t.Helper()
		body := fmt.Sprintf(format, args...)
		req, _ := http.NewRequest(http.MethodPost, "http://"+addr+"/cellstone.v1."+method, strings.NewReader(body))
		req.Header = http.Header{"Content-Type": {"application/json"}, "Authorization": {"Bearer " + token}, "Connect-Timeout-Ms": {"60000"}}
		resp, err := http.DefaultClient.Do(req)
		if err != nil {
			sh.t.Fatal(err)
		}
		defer resp.Body.Close()
		answer, _ := io.ReadAll(resp.Body)
		return reply{t: sh.t, args: []string{method, body}, exit: resp.StatusCode, stdout: string(answer)}
	}
	post("InventoryService/AddStock", `{"item": "pen", "by": 3}`).exits(200).has(`{"applied": true}`)
	post("InventoryService/ImportStock", `{"lines": [{"item": "nib", "quantity": 3}], "request_id": "van"}`).has(`{"duplicate": false}`)
	id := post("InventoryService/NewCartId", `{}`).says("west-1/").object()["id"]
	const pens = `{"id": %q, "lines": [{"item": "pen", "quantity": %d}]}`
	post("InventoryService/AddStock", `{"item": "pen"}`).exits(400).says("needs by")
	post("InventoryService/Place", `{"id": %q, "lines": null}`, id).exits(400).says("null")
	post("InventoryService/Place", `{"id": %q, "lines": [{"item": "pen"}]}`, id).exits(400).says("quantity")
	post("InventoryService/Hold", `{"id": %q, "lines": [{"item": "pen", "quantity": 1}], "hold_for": "0s"}`, id).exits(400)
	post("InventoryService/GetStock", `{"inventory": "other", "item": "pen"}`).exits(400).says("unknown_inventory")
	post("StoreService/Delete", `{"table": "default:items", "key": "{pen}/free"}`).exits(400).says("belongs to the inventory")
	post("InventoryService/Place", pens, id, 4).exits(200).has(`{"applied": false, "reason": "sold_out", "item": "pen", "available": "3"}`)
	post("InventoryService/GetCart", `{"id": %q}`, id).has(`{"applied": false, "reason": "cart_not_found"}`)
	post("InventoryService/Hold", pens, id, 2).has(`{"applied": true, "state": "held"}`).says("expires")
	post("InventoryService/Place", `{"id": %q, "order_bytes": "/w=="}`, id).has(`{"state": "placed", "order_bytes": "/w==", "lines": [{"quantity": "2"}]}`)
	post("InventoryService/GetStock", `{"item": "pen"}`).has(`{"available": "1"}`)
	post("InventoryService/AddStock", `{"item": "pen", "by": -2}`).has(`{"applied": false, "reason": "sold_out", "available": "1"}`)
	const onePen = `{"id": %q, "lines": [{"item": "pen", "quantity": 1}], "request_id": %q}`
	post("InventoryService/Return", onePen, id, "").exits(400).says("request id")
	post("InventoryService/Return", onePen, id, "r").has(`{"state": "placed", "status": {"returned": [{"quantity": "1"}], "final": false}}`)
	post("InventoryService/Update", `{"id": %q, "order": "x", "if_version": 1}`, id).has(`{"applied": false, "reason": "version_changed"}`)
	post("InventoryService/Update", `{"id": %q, "order": ""}`, id).has(`{"applied": true, "duplicate": false, "order": ""}`)
	post("InventoryService/Cancel", `{"id": %q}`, id).has(`{"state": "canceled"}`)

	id = post("InventoryService/NewCartId", `{"customer": "81", "cell": "east-1"}`).says("east-1/").object()["id"]
	const limited = `{"id": %q, "lines": [{"item": "pen", "quantity": 1}], "customer": "81", "ops": [{"add": {"key": "pens", "by": 1, "max": %d, "ttl": "60s"}}]}`
	post("InventoryService/Place", strings.Replace(limited, `"by": 1, `, "", 1), id, 1).exits(400).says("needs by")
	post("InventoryService/Place", limited, id, 0).exits(200).has(`{"applied": false, "reason": "condition_failed", "failed_op": 0}`)
	post("InventoryService/Place", limited, id, 1).has(`{"state": "placed"}`)
	post("InventoryService/Cancel", `{"id": %q, "customer": "81", "ops": [{"get": {"key": "pens"}}]}`, id).exits(400)
	for _, method := range []string{"GetCart", "Cancel", "Place", "Hold"} {
		post("InventoryService/"+method, `{"id": %q, "customer": "82"}`, id).exits(400).says("not made for")
		post("InventoryService/"+method, `{"id": %q, "customer": ""}`, id).exits(400).says("a customer's name")
	}
	post("InventoryService/ListCarts", `{"customer": "81", "state": "placed"}`).says(id.(string))
	post("InventoryService/ListCarts", `{"customer": ""}`).exits(400)
	post("InventoryService/GetKey", `{"customer": "81", "cell": "east-1", "key": "pens"}`).has(`{"item": {"found": true, "value": "1"}}`)
}

func testCartsInGRPC(sh shell) {
	sh.ok("stock", "add", "ink", "--by=1")
	addr, token := sh.listenerIn("west-1")
	conn, err := grpc.NewClient(addr, grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		sh.t.Fatal(err)
	}
	defer conn.Close()
	ctx := metadata.AppendToOutgoingContext(sh.t.Context(), "authorization", "Bearer "+token)
	req, resp := &pb.PlaceRequest{Id: sh.newCart(), Lines: []*pb.Line{{Item: "ink", Quantity: 1}}, Order: "a"}, new(pb.CartResponse)
	for attempt := range 2 {
		err := conn.Invoke(ctx, cellstonev1connect.InventoryServicePlaceProcedure, req, resp)
		if err != nil || resp.State != "placed" || attempt > 0 && !resp.Duplicate {
			sh.t.Errorf("attempt %d got %v, %v", attempt, resp, err)
		}
	}
	req.Order = "b"
	if err := conn.Invoke(ctx, cellstonev1connect.InventoryServicePlaceProcedure, req, resp); status.Code(err) != codes.InvalidArgument {
		sh.t.Errorf("another order with the same id got %v", err)
	}
}

func testCartsInRedis(sh shell) {
	addr, token := sh.listenerIn("west-1")
	c := redis.NewClient(&redis.Options{Addr: addr, Password: token, ReadTimeout: fleettest.Patience, PoolSize: 1})
	defer c.Close()
	expect := func(want string, args ...any) any {
		sh.t.Helper()
		got, err := c.Do(sh.t.Context(), args...).Result()
		if !strings.Contains(fmt.Sprint(got, err), want) {
			sh.t.Errorf("%v got %v, %v; want %s", args, got, err, want)
		}
		return got
	}
	expect("[added]", "CELLSTONE.ADDSTOCK", "cup", 3, "delivery")
	expect("[added]", "CELLSTONE.ADDSTOCK", "cup", 3, "delivery")
	id := expect("west-1/", "CELLSTONE.NEWCART")
	expect("redis: nil", "CELLSTONE.CART", id)
	expect("ERR each item", "CELLSTONE.PLACE", id, "cup", 1)
	expect("ERR a quantity", "CELLSTONE.PLACE", id, "", "cup", "1.5")
	expect("(overflow)", "CELLSTONE.PLACE", id, "", "cup", int64(1e13))
	expect("ERR a hold lasts", "CELLSTONE.HOLD", id, int64(1e18), "cup", 1)
	expect("ERR the request id", "CELLSTONE.ADDSTOCK", "cup", 3, "")
	expect("[sold_out cup]", "CELLSTONE.HOLD", id, 3600, "cup", 4)
	expect("[held]", "CELLSTONE.HOLD", id, 3600, "cup", 2)
	expect("[placed]", "CELLSTONE.PLACE", id, "invoice")
	expect("[placed invoice cup 2]", "CELLSTONE.CART", id)
	expect("[1 1]", "CELLSTONE.STOCK", "cup")
	expect("OK", "MULTI")
	expect("not allowed inside MULTI", "CELLSTONE.CANCEL", id)
	expect("EXECABORT", "EXEC")
	expect("[canceled]", "CELLSTONE.CANCEL", id)
	expect("[cart_ended]", "CELLSTONE.PLACE", id, "invoice")
	expect("OK", "AUTH", "default:items", token)
	expect("belongs to the inventory", "INCR", "{cup}/free")
	expect("(unknown_inventory)", "CELLSTONE.STOCK", "cup")
}

func testRolesForAnInventory(sh shell) {
	as := func(role string) shell {
		token := sh.ok("token", "create", strings.Replace(role, ":", "-", 1), "--role", role).object()["token"].(string)
		return sh.withEnv("CELLSTONE_TOKEN=" + token)
	}
	writer, reader, stranger := as("write:default"), as("read:default"), as("write:other")
	writer.ok("stock", "add", "hat", "--by=2")
	id := writer.newCart()
	writer.ok("cart", "place", id, "hat=1")
	reader.ok("cart", "get", id).has(`{"state": "placed"}`)
	reader.run("cart", "cancel", id).fails(3, "forbidden")
	reader.run("stock", "add", "hat", "--by=1").fails(3, "forbidden")
	stranger.run("cart", "get", id).fails(3, "forbidden")
	stranger.run("cart", "new").fails(3, "forbidden")
	reader.ok("stock", "get", "hat").has(`{"available": 1}`)
}

func testCartsWithADeadCell(sh shell) {
	east, token := sh.listenerIn("east-1")
	west, _ := sh.listenerIn("west-1")
	caller := sh.withEnv("CELLSTONE_ADDR="+east+","+west, "CELLSTONE_TOKEN="+token)
	caller.ok("stock", "add", "tea", "--by=600")
	var before string
	sh.eventually("ids are made in the first address's cell", func() bool {
		before = caller.newCart()
		return strings.HasPrefix(before, "east-1/")
	})
	caller.ok("cart", "place", before, "tea=1")
	for _, cell := range sh.ok("status").list("cells") { // On a busy machine, a shard can miss its share of a restock.
		id := strings.Replace(before[:len(before)-4]+"0000", "east-1", cell["name"].(string), 1)
		caller.ok("cart", "place", id, "tea=1")
		caller.ok("cart", "cancel", id)
	}

	sh.ok("dev", "kill", "east-1")
	caller.ok("cart", "place", caller.newCart(), "tea=1").has(`{"state": "placed"}`)
	caller.run("cart", "cancel", before, "--timeout=2s").fails(3, "unavailable")
}
