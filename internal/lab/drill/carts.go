package drill

import (
	"context"
	"sync"
	"time"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/lab/check/history"
	"github.com/cellstone/cellstone/internal/lab/workload/carts"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// CartsWrong is the check that an inventory's answers and books keep P24 to P27.
const CartsWrong history.Check = "carts_wrong"

var cartsDrill = Drill{
	Name: "carts", Summary: "Kill, cut, drain and fail over cells in mid cart; no unit may be made or lost, and no order",
	Defaults: manyCells(Options{Rate: 200, RecordRate: 100, LightRecord: true}), hurried: true, carts: true,
	Scenes: []Scene{
		{Name: "dead-cell", play: func(s *stage) {
			dead := s.anyHome()
			s.kill(s.nodesOf(dead)...)
			s.expectCartsFrom(dead)
			s.hold(s.Duration)
		}},
		{Name: "drain", play: killInMidMove(func(span adminapi.SpanStatus) string { return span.Standby })},
		{Name: "failover", play: func(s *stage) {
			home := s.anyHome()
			s.sever(home, s.cellsBut(home)...) // Its own callers go on, and the failover drops their orders.
			s.hold(2 * time.Second)
			s.kill(s.nodesOf(home)...)
			s.failOver(home)
			s.awaitCode(adminapi.CodeShardClosed)
			s.bringBack(home)
		}},
	},
}

// A cartShop is the load of carts, which runs from the first scene to the last.
type cartShop struct {
	stop    chan struct{}
	running sync.WaitGroup
	result  *carts.Result
	err     error
}

const drillInventory, plentifulItem = "drill", "plentiful"

func (s *stage) openCartShop(rounds int) {
	s.insist("create an inventory", s.cells(), func(ctx context.Context, node adminapi.Client) error {
		return node.CreateInventory(ctx, adminapi.InventorySpec{Name: drillInventory, Keep: adminapi.MillisOf(15 * time.Second)})
	})
	s.onInventoryFrom(s.cells()[0], "add stock", func(ctx context.Context, inv *client.Inventory) error {
		_, err := inv.AddStock(ctx, plentifulItem, 1e6, client.RequestID("first"))
		return err
	})
	const longestRound = time.Minute // A sale that has no carts left ends early.
	shop, selling, cfg := &cartShop{stop: make(chan struct{})}, make(chan bool, 3), carts.DefaultConfig()
	cfg.Inventory, cfg.Seed, cfg.Patience, cfg.Stop = drillInventory, s.Seed, s.Patience, shop.stop
	cfg.Rate, cfg.Duration = s.Rate/4, time.Duration(rounds)*longestRound
	cfg.Items, cfg.FlashStock, cfg.HoldFor = max(1000, int(cfg.Rate*cfg.Duration.Seconds()/3)), int64(cfg.Rate*float64(rounds)), 4*time.Second
	cfg.Flash, cfg.Holds, cfg.WaitRemote, cfg.Duplicates, cfg.Cancels, cfg.Deaths = 0.3, 0.3, 0.1, 0.1, 0.1, 0.2
	cfg.OnSelling = func(is bool) { selling <- is }
	for _, name := range s.cells() {
		cfg.Cells = append(cfg.Cells, carts.Cell{Name: name, Client: s.clientFor(name, s.nodesOf(name)[0])})
	}
	shop.running.Go(func() {
		shop.result, shop.err = carts.Run(s.ctx, cfg)
		selling <- false
	})
	if !<-selling {
		s.must(shop.err)
	}
	s.cartShop = shop
}

// clientFor describes a client whose own cell is one, and which is on some place's side of every cut.
func (s *stage) clientFor(cellName, place string) client.Config {
	cfg, err := s.clientAt(place)
	s.must(err)
	cfg.Addrs = nil
	for _, n := range append(s.fleetNodes(cellName), s.fleetNodes(s.cellsBut(cellName)...)...) {
		cfg.Addrs = append(cfg.Addrs, n.Addr)
	}
	return cfg
}

// onInventoryFrom repeats a call of a new client, which belongs to a cell, until it succeeds.
func (s *stage) onInventoryFrom(cellName, what string, call func(context.Context, *client.Inventory) error) {
	c, err := client.New(s.clientFor(cellName, everywhere))
	s.must(err)
	defer c.Close()
	s.insist(what, s.cellsBut(cellName), func(ctx context.Context, _ adminapi.Client) error { return call(ctx, c.Inventory(drillInventory)) })
}

// expectCartsFrom fails unless a caller whose cell is dead places a cart in another.
func (s *stage) expectCartsFrom(dead string) {
	began := time.Now()
	s.onInventoryFrom(dead, "place a cart while "+dead+" is dead", func(ctx context.Context, inv *client.Inventory) error {
		id, err := inv.NewCartID(ctx)
		if err == nil {
			_, err = inv.Place(ctx, id, []client.Line{{Item: plentifulItem, Quantity: 1}}, nil)
		}
		return err
	})
	s.measureIn("seconds until a new caller of the dead cell placed a cart", time.Since(began).Seconds(), new(1.0))
}

func (s *stage) closeCartShop() {
	shop := s.cartShop
	close(shop.stop)
	if shop.running.Wait(); shop.err != nil {
		s.fail(history.NoProgress, "the carts could not be read back: %v", shop.err)
		return
	}
	for _, finding := range shop.result.Findings {
		s.fail(CartsWrong, "%s", finding)
	}
	s.measure("carts placed", float64(shop.result.All.Placed), nil)
	for _, code := range []string{"sold_out", "unavailable", "unknown"} {
		s.measure("carts told "+code, float64(shop.result.Failures[code]), nil)
	}
}
