//go:build e2e

package callers

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"hash/maphash"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "github.com/cellstone/cellstone/api/cellstone/v1"
	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// A digest sums up a set of rows, in any order.
type digest struct {
	rows int
	sum  uint64
}

var digestSeed = maphash.MakeSeed()

func (d *digest) add(key, value string) {
	d.rows, d.sum = d.rows+1, d.sum+maphash.Comparable(digestSeed, [2]string{key, value})
}

// A bulkRun is a cell with one table or inventory, and what that should hold.
type bulkRun struct {
	b     *testing.B
	cell  adminapi.Finder
	dir   string
	began time.Time
	want  digest
}

// atTwoSizes gives each size a new cell.
func atTwoSizes(b *testing.B, larger int, run func(r *bulkRun, size int)) {
	for _, size := range []int{larger / 10, larger} {
		b.Run(fmt.Sprint(size), func(b *testing.B) { run(&bulkRun{b: b, cell: startCell(b, 3, false), dir: b.TempDir()}, size) })
	}
}

// time runs a step once, whatever -benchtime says, because most steps cannot be repeated.
func (r *bulkRun) time(name string, rows int, step func(b *testing.B)) {
	r.b.Run(name, func(b *testing.B) {
		if b.N > 1 {
			b.Fatal("this benchmark needs -benchtime 1x")
		}
		before, _ := cpuSeconds(b, r.cell)
		began := time.Now()
		step(b)
		b.ReportMetric(float64(rows)/time.Since(began).Seconds(), "rows/s")
		after, _ := cpuSeconds(b, r.cell)
		b.ReportMetric((after-before)/float64(rows)*1e6, "node-µs/row")
	})
}

func (r *bulkRun) command(name string, rows int, args ...string) (output []byte) {
	r.time(name, rows, func(b *testing.B) { output = mustRun(b.Context(), b, r.cell, args...) })
	return output
}

// read times a step that must list every row.
func (r *bulkRun) read(name string, step func(ctx context.Context, got *digest)) {
	r.time(name, r.want.rows, func(b *testing.B) {
		var got digest
		if step(b.Context(), &got); got != r.want {
			b.Errorf("it listed %+v, want %+v", got, r.want)
		}
	})
}

// list times a command whose output must have a mark once for each row.
func (r *bulkRun) list(name, mark string, args ...string) {
	output := r.command(name, r.want.rows, args...)
	if got := bytes.Count(output, []byte(mark)); output != nil && got != r.want.rows {
		r.b.Errorf("%v listed %d rows, want %d", args, got, r.want.rows)
	}
}

const unlimited = "--rate=100GiB"

// BenchmarkRows times all that writes or reads a whole table, at -rows and at a tenth of it.
func BenchmarkRows(b *testing.B) {
	atTwoSizes(b, *rows, func(r *bulkRun, size int) {
		b := r.b
		mustRun(b.Context(), b, r.cell, "table", "create", "orders", "--feed", "1h")
		r.began = time.Now()
		r.command("import", size, "import", r.writeOrders(0, size), "--table=orders", "--rate=10000000")
		table := dial(b, r.cell).Table("orders")
		r.read("scan-Go", func(ctx context.Context, got *digest) { scanAll(ctx, table, got) })
		r.read("feed-Go", func(ctx context.Context, got *digest) {
			readFeed(ctx, must(table.Changes(ctx, client.FeedOptions{Since: r.began})), got)
		})
		r.read("first-scan-Go", func(ctx context.Context, got *digest) {
			readFeed(ctx, must(table.Changes(ctx, client.FeedOptions{ScanFirst: true})), got)
		})
		for _, api := range apis(b, r.cell) {
			r.read("scan-"+api.name, api.scan)
			r.read("feed-"+api.name, func(ctx context.Context, got *digest) {
				api.readFeed(ctx, &pb.ChangesRequest{Table: "orders", Since: timestamppb.New(r.began)}, got)
			})
		}
		r.list("scan-command", "\n", "scan", "", "--all", "--table=orders")
		r.list("feed-command", "\n", "changes", "--table=orders", "--since", r.began.Format(time.RFC3339Nano))
		r.command("export", size, "export", filepath.Join(r.dir, "out.jsonl"), "--table=orders", "--rate=10000000")

		backups := filepath.Join(r.dir, "backups")
		r.command("backup", size, "backup", "create", backups, "--incremental", unlimited)
		mustRun(b.Context(), b, r.cell, "import", r.writeOrders(size, size/10), "--table=orders")
		r.command("incremental", size/10, "backup", "create", backups, "--incremental", unlimited)
		r.command("restore", r.want.rows, "backup", "restore", backups, "--table=orders", "--as=restored", unlimited)
		r.read("scan-restored", func(ctx context.Context, got *digest) { scanAll(ctx, dial(b, r.cell).Table("restored"), got) })
	})
}

// writeOrders makes a new file each time. Half of its keys belong to customers, of whom a few have very many. Most values
// have 40 to 400 bytes of JSON, and one in a thousand has ten times that.
func (r *bulkRun) writeOrders(first, count int) (path string) {
	file := must(os.CreateTemp(r.dir, "*.jsonl"))
	defer file.Close()
	w, customers := bufio.NewWriter(file), rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), 1.1, 10, 1<<20)
	encoder := json.NewEncoder(w)
	for n := first; n < first+count; n++ {
		key, lines := fmt.Sprint("order:", n), 1+rand.IntN(10)
		if n%2 == 0 {
			key = fmt.Sprintf("{customer-%d}%s", customers.Uint64(), key)
		}
		if rand.IntN(1000) == 0 {
			lines *= 10
		}
		var value []byte
		for range lines {
			value = fmt.Appendf(value, `{"sku":"%016x","units":%d},`, rand.Uint64(), rand.IntN(1000))
		}
		r.want.add(key, string(value))
		must(0, encoder.Encode(struct {
			Key   string `json:"key"`
			Value string `json:"value"`
		}{key, string(value)}))
	}
	must(0, w.Flush())
	return file.Name()
}

func scanAll(ctx context.Context, table *client.Table, got *digest) {
	for item, err := range table.ScanAll(ctx, "", client.AcrossTags("")) {
		got.add(must(item, err).Key, string(item.Value))
	}
}

func readFeed(ctx context.Context, feed *client.Feed, got *digest) {
	for batch := (client.ChangeBatch{}); !batch.CaughtUp; {
		batch = must(feed.Next(ctx))
		for _, c := range batch.Changes {
			got.add(c.Key, string(c.Value))
		}
	}
}

// An api is gRPC or JSON.
type api struct {
	name string
	call func(ctx context.Context, method string, request, reply proto.Message) error
}

func apis(b *testing.B, cell adminapi.Finder) []api {
	conn := must(grpc.NewClient("passthrough:///"+cell.Addrs[0], grpc.WithNoProxy(), grpc.WithTransportCredentials(insecure.NewCredentials())))
	transport := &http.Transport{MaxIdleConnsPerHost: shoppers, DisableCompression: true}
	b.Cleanup(func() {
		conn.Close()
		transport.CloseIdleConnections()
	})
	return []api{{"gRPC", func(ctx context.Context, method string, request, reply proto.Message) error {
		return conn.Invoke(metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+cell.Token), "/cellstone.v1."+method, request, reply)
	}}, {"JSON", func(ctx context.Context, method string, request, reply proto.Message) error {
		post := must(http.NewRequestWithContext(ctx, http.MethodPost, "http://"+cell.Addrs[0]+"/cellstone.v1."+method, bytes.NewReader(must(protojson.Marshal(request)))))
		post.Header = http.Header{"Authorization": {"Bearer " + cell.Token}, "Content-Type": {"application/json"}}
		answer := must(transport.RoundTrip(post))
		defer answer.Body.Close()
		text := must(io.ReadAll(answer.Body))
		if answer.StatusCode != http.StatusOK {
			return fmt.Errorf("%s: %s", method, text)
		}
		return protojson.Unmarshal(text, reply)
	}}}
}

func (a api) scan(ctx context.Context, got *digest) {
	for page := (&pb.ScanResponse{More: true}); page.More; {
		must(0, a.call(ctx, "StoreService/Scan", &pb.ScanRequest{Table: "orders", All: true, Cursor: page.GetCursor(), Limit: 1000}, page))
		for _, item := range page.Items {
			got.add(item.GetKey(), item.GetValue())
		}
	}
}

func (a api) readFeed(ctx context.Context, request *pb.ChangesRequest, got *digest) {
	for page := (&pb.ChangesResponse{More: true}); page.More; request.Cursor = page.Cursor {
		must(0, a.call(ctx, "FeedService/Changes", request, page))
		for _, c := range page.Changes {
			got.add(c.GetKey(), c.GetValue())
		}
	}
}

const shoppers = 256

// A placer places one new cart.
type placer func(ctx context.Context, lines []client.Line, order string) (id string, _ error)

// BenchmarkCarts places a quarter of its carts through each protocol, and then times all that reads or writes a whole
// inventory. It has a cart for every five of -rows, and then a tenth of that.
func BenchmarkCarts(b *testing.B) {
	atTwoSizes(b, *rows/5, func(r *bulkRun, size int) {
		b := r.b
		mustRun(b.Context(), b, r.cell, "inventory", "create", "shop", "--feed", "1h")
		r.began = time.Now()
		stock := []byte("item,units\n")
		for item := range size {
			stock = fmt.Appendf(stock, "item-%d,1000000\n", item)
		}
		must(0, os.WriteFile(filepath.Join(r.dir, "stock.csv"), stock, 0o666))
		r.command("stock-import", size, "stock", "import", filepath.Join(r.dir, "stock.csv"), "--inventory=shop", "--request-id=first")

		shop, apis := dial(b, r.cell).Inventory("shop"), apis(b, r.cell)
		r.placeCarts("Go", size, goPlacer(shop))
		r.placeCarts("Redis", size, redisPlacer(b, r.cell))
		for _, api := range apis {
			r.placeCarts(api.name, size, api.place)
		}
		r.read("list-Go", func(ctx context.Context, got *digest) { listCarts(ctx, shop, got) })
		r.read("feed-Go", func(ctx context.Context, got *digest) {
			readFeed(ctx, must(shop.Changes(ctx, client.FeedOptions{Since: r.began})), got)
		})
		r.read("first-scan-Go", func(ctx context.Context, got *digest) {
			readFeed(ctx, must(shop.Changes(ctx, client.FeedOptions{ScanFirst: true})), got)
		})
		for _, api := range apis {
			r.read("list-"+api.name, api.listCarts)
		}
		r.list("list-command", `"id":`, "cart", "list", "--json", "--inventory=shop")
		r.command("check", size, "inventory", "check", "shop")
		r.command("backup", size, "backup", "create", filepath.Join(r.dir, "backups"), unlimited)
		r.command("restore", size, "backup", "restore", filepath.Join(r.dir, "backups"), "--inventory=shop", "--as=restored", unlimited)
		r.read("list-restored", func(ctx context.Context, got *digest) { listCarts(ctx, dial(b, r.cell).Inventory("restored"), got) })
	})
}

func (r *bulkRun) placeCarts(protocol string, size int, place placer) {
	r.time("place-"+protocol, size/4, func(b *testing.B) {
		var all sync.WaitGroup
		var begun atomic.Int64
		var mu sync.Mutex
		for range shoppers {
			all.Go(func() {
				items := rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), 1.1, 10, uint64(size-4))
				for begun.Add(1) <= int64(size/4) {
					lines, first, order := make([]client.Line, 1+rand.IntN(4)), items.Uint64(), strings.Repeat("order ", 5+rand.IntN(60))
					for i := range lines {
						lines[i] = client.Line{Item: fmt.Sprint("item-", first+uint64(i)), Quantity: 1}
					}
					id, err := place(b.Context(), lines, order)
					if err != nil {
						b.Error(err)
						return
					}
					mu.Lock()
					r.want.add(id, order)
					mu.Unlock()
				}
			})
		}
		all.Wait()
	})
}

func goPlacer(shop *client.Inventory) placer {
	return func(ctx context.Context, lines []client.Line, order string) (string, error) {
		id, err := shop.NewCartID(ctx)
		if err == nil {
			_, err = shop.Place(ctx, id, lines, []byte(order))
		}
		return id, err
	}
}

func redisPlacer(b *testing.B, cell adminapi.Finder) placer {
	c := redis.NewClient(&redis.Options{Addr: cell.Addrs[0], Username: "shop", Password: cell.Token, PoolSize: shoppers})
	b.Cleanup(func() { c.Close() })
	return func(ctx context.Context, lines []client.Line, order string) (string, error) {
		id, err := c.Do(ctx, "CELLSTONE.NEWCART").Text()
		if err != nil {
			return "", err
		}
		command := []any{"CELLSTONE.PLACE", id, order}
		for _, line := range lines {
			command = append(command, line.Item, line.Quantity)
		}
		return id, c.Do(ctx, command...).Err()
	}
}

func (a api) place(ctx context.Context, lines []client.Line, order string) (string, error) {
	var id pb.NewCartIdResponse
	if err := a.call(ctx, "InventoryService/NewCartId", &pb.NewCartIdRequest{Inventory: "shop"}, &id); err != nil {
		return "", err
	}
	request := &pb.PlaceRequest{Inventory: "shop", Id: id.Id, Order: order}
	for _, line := range lines {
		request.Lines = append(request.Lines, &pb.Line{Item: line.Item, Quantity: line.Quantity})
	}
	return id.Id, a.call(ctx, "InventoryService/Place", request, new(pb.CartResponse))
}

func listCarts(ctx context.Context, shop *client.Inventory, got *digest) {
	for cart, err := range shop.Carts(ctx, client.CartFilter{}) {
		got.add(must(cart, err).ID, string(cart.Order))
	}
}

func (a api) listCarts(ctx context.Context, got *digest) {
	for page, more := new(pb.ListCartsResponse), true; more; more = page.Cursor != "" {
		must(0, a.call(ctx, "InventoryService/ListCarts", &pb.ListCartsRequest{Inventory: "shop", Cursor: page.Cursor, Limit: 1000}, page))
		for _, cart := range page.Carts {
			got.add(cart.Id, cart.GetOrder())
		}
	}
}
