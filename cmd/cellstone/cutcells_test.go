//go:build e2e

package main

import (
	"context"
	"fmt"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/lab/localfleet/fleettest"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

// clientBeside returns a client that is on a node's side of every cut.
func (sh shell) clientBeside(node string) *client.Client {
	dial, err := sh.fleet().DialFrom(sh.t.Context(), node)
	sh.must(err)
	c, err := client.New(client.Config{Addrs: []string{sh.node(node)["addr"].(string)}, Token: sh.fleet().Token(), Dial: dial, Timeout: fleettest.Patience})
	sh.must(err)
	sh.t.Cleanup(func() { c.Close() })
	return c
}

func TestCallsFetchesAndStreamsGoRoundACutBetweenTwoCells(t *testing.T) {
	sh := newFleet(t, "--cells=3", "--nodes=3", "--batch=0", "--tls", "--binary="+fleettest.LargeFleetBinary(t))
	sh.ok("inventory", "create", "default")
	sh.ok("table", "create", "far", "--home=west-1", "--regions=east,west", "--wait-remote")
	items := make([]client.Line, 12) // Their homes are in every cell.
	for i := range items {
		items[i] = client.Line{Item: fmt.Sprint("item-", i), Quantity: 1}
		sh.ok("stock", "add", items[i].Item, "--by=100")
	}
	beside, ctx := sh.clientBeside("east-1-n1"), t.Context()
	addr, token := sh.listenerIn("east-1")
	forwarded := redis.NewClient(&redis.Options{Addr: addr, Username: "far", Password: token, TLSConfig: wire.PinIn(token).Config()})
	defer forwarded.Close()
	sh.eventually("Redis is served", func() bool { return forwarded.Set(ctx, "redis", "before", 0).Err() == nil })
	_, err := beside.Table("far").Add(ctx, "calls", 1)
	sh.must(err)

	sh.dev("cut east-1 --from west-1")
	if sum, err := beside.Table("far").Add(ctx, "calls", 1); err != nil || string(sum.Value) != "2" {
		t.Errorf("a write across the cut, whose standby is on this side, gave %q, %v", sum.Value, err)
	}
	sh.eventually("Redis is served across the cut", func() bool { return forwarded.Set(ctx, "redis", "during", 0).Err() == nil })
	sh.eventually("a cart fetches stock across the cut", func() bool { return placeNewCart(ctx, beside.Inventory("default"), items) == nil })

	sh.dev("heal")
	sh.ok("get", "redis", "--table=far", "--remote").has(`{"value": "during"}`)
	sh.ok("inventory", "check", "default")
}

func placeNewCart(ctx context.Context, inv *client.Inventory, lines []client.Line) error {
	id, err := inv.NewCartID(ctx)
	if err == nil {
		_, err = inv.Place(ctx, id, lines, nil, client.WaitRemote())
	}
	return err
}
