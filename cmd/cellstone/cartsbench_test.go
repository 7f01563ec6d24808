//go:build e2e

package main

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"github.com/redis/go-redis/v9"

	pb "github.com/cellstone/cellstone/api/cellstone/v1"
	"github.com/cellstone/cellstone/api/cellstone/v1/cellstonev1connect"
	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/lab/localfleet"
	"github.com/cellstone/cellstone/internal/lab/localfleet/fleettest"
)

// A checkout makes an id and places a cart. It returns the cart's state.
type checkout func(ctx context.Context, lines []client.Line, order string) (state string, err error)

// BenchmarkCarts times a local cart through each interface, in a fleet of three cells.
func BenchmarkCarts(b *testing.B) {
	const stock, manyCallers = 1_000_000_000, 64
	fleet := fleettest.Up(b, localfleet.Spec{Shape: localfleet.Shape{Cells: 3, Nodes: 3, Domains: 3}})
	nodes, err := fleet.Nodes("east-1")
	if err != nil {
		b.Fatal(err)
	}
	addr, token := nodes[0].Addr, fleet.Token()
	command := func(args ...string) (string, error) {
		out, err := exec.Command(fleettest.Binary(b), append(args, "--addr", addr, "--token", token)...).Output()
		first, _, _ := strings.Cut(string(out), "\n")
		return first, err
	}
	_, createErr := command("inventory", "create", "default")
	c, err := client.New(client.Config{Addrs: []string{addr}, Token: token})
	if err := cmp.Or(createErr, err); err != nil {
		b.Fatal(err)
	}
	defer c.Close()
	inv := c.Inventory("default")
	var lines []client.Line
	for i := range client.MaxCartLines {
		lines = append(lines, client.Line{Item: fmt.Sprint("item-", i), Quantity: 1})
		if _, err := inv.AddStock(b.Context(), lines[i].Item, stock); err != nil {
			b.Fatal(err)
		}
	}

	var sold atomic.Int64
	run := func(name string, place checkout, lines []client.Line, orderSize, callers int) {
		order := strings.Repeat("x", orderSize)
		b.Run(fmt.Sprintf("%s/lines=%d/callers=%d", name, len(lines), callers), func(b *testing.B) {
			var begun atomic.Int64
			var all sync.WaitGroup
			for range callers {
				all.Go(func() {
					for begun.Add(1) <= int64(b.N) {
						if state, err := place(b.Context(), lines, order); err != nil || state != "placed" {
							b.Errorf("a cart is %q: %v", state, err)
							return
						}
						sold.Add(1)
					}
				})
			}
			all.Wait()
		})
	}
	for _, way := range []struct {
		name  string
		place checkout
	}{
		{"Go", checkoutInGo(inv)},
		{"gRPC", checkoutInHTTP(addr, token, true)},
		{"JSON", checkoutInHTTP(addr, token, false)},
		{"Redis", checkoutInRedis(redis.NewClient(&redis.Options{Addr: addr, Password: token, PoolSize: manyCallers}))},
		{"command", checkoutByCommand(command)},
	} {
		run(way.name, way.place, lines[:3], 200, 1)
		run(way.name, way.place, lines[:3], 200, manyCallers)
		run(way.name, way.place, lines, client.MaxOrderSize, 1)
	}
	if left, err := inv.Stock(b.Context(), lines[0].Item); err != nil || left.Available != stock-sold.Load() {
		b.Errorf("after %d sales, the stock is %+v: %v", sold.Load(), left, err)
	}
}

func checkoutInGo(inv *client.Inventory) checkout {
	return func(ctx context.Context, lines []client.Line, order string) (string, error) {
		id, idErr := inv.NewCartID(ctx)
		cart, err := inv.Place(ctx, id, lines, []byte(order))
		return string(cart.State), cmp.Or(idErr, err)
	}
}

func checkoutInHTTP(addr, token string, grpc bool) checkout {
	transport, protocol := &http.Transport{MaxIdleConnsPerHost: 1000, Protocols: new(http.Protocols)}, connect.WithProtoJSON()
	transport.Protocols.SetHTTP1(!grpc)
	if transport.Protocols.SetUnencryptedHTTP2(grpc); grpc {
		protocol = connect.WithGRPC()
	}
	service := cellstonev1connect.NewInventoryServiceClient(&http.Client{Transport: transport}, "http://"+addr, protocol)
	return func(ctx context.Context, lines []client.Line, order string) (string, error) {
		withToken := func() context.Context {
			ctx, call := connect.NewClientContext(ctx)
			call.RequestHeader().Set("Authorization", "Bearer "+token)
			return ctx
		}
		made, idErr := service.NewCartId(withToken(), new(pb.NewCartIdRequest))
		req := &pb.PlaceRequest{Id: made.GetId(), Order: order}
		for _, line := range lines {
			req.Lines = append(req.Lines, &pb.Line{Item: line.Item, Quantity: line.Quantity})
		}
		cart, err := service.Place(withToken(), req)
		return cart.GetState(), cmp.Or(idErr, err)
	}
}

func checkoutInRedis(c *redis.Client) checkout {
	return func(ctx context.Context, lines []client.Line, order string) (string, error) {
		id, idErr := c.Do(ctx, "CELLSTONE.NEWCART").Text()
		args := []any{"CELLSTONE.PLACE", id, order}
		for _, line := range lines {
			args = append(args, line.Item, line.Quantity)
		}
		answer, err := c.Do(ctx, args...).StringSlice()
		return strings.Join(answer, " "), cmp.Or(idErr, err)
	}
}

func checkoutByCommand(command func(args ...string) (firstLine string, err error)) checkout {
	return func(_ context.Context, lines []client.Line, order string) (string, error) {
		id, idErr := command("cart", "new")
		args := []string{"cart", "place", id, "--order", order}
		for _, line := range lines {
			args = append(args, fmt.Sprint(line.Item, "=", line.Quantity))
		}
		state, err := command(args...)
		return state, cmp.Or(idErr, err)
	}
}
