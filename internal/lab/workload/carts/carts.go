// Package carts is the load of `bench checkout --carts`: callers in every cell place whole carts in an inventory. Afterward
// it reads every cart and counts every item, and checks each answer against those. internal/lab/workload/README.md describes it.
package carts

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/lab/workload/checkout"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// A Cell is where some of the callers are.
type Cell struct {
	Name   string
	Client client.Config // Its first address is in that cell.

	OtherAddrs []string // Of other cells. The books can then be read while this one is lost.
}

// Config shapes a run.
type Config struct {
	Inventory string // It must exist. Each run adds items of its own.
	Cells     []Cell

	// Failovers returns the fleet's records of those. It is nil unless the inventory is durable, so that one may drop its last holds.
	Failovers func(context.Context) ([]adminapi.FailoverRecord, error)

	Rate     float64 // Carts a second, in all.
	Callers  int     // If it is not zero, so many place the same number of carts as fast as they are answered.
	Duration time.Duration
	Deadline time.Duration // Of each call.
	Patience time.Duration // For each step of stocking and of reading back.
	Seed     uint64

	// The copies of a run share its name and its items. Each has the whole Rate, or all the Callers.
	Run          string // Empty for a random name.
	Copy, Copies int    // Copy counts from 1.

	Items      int   // One in 50 has deep stock, and the others 1 to 50 units.
	DeepStock  bool  // Carts have only items with deep stock.
	Lines      int   // In every cart. Zero for 1 to 5.
	FlashStock int64 // Zero for half of the demand.
	OrderSize  int
	HoldFor    time.Duration

	// Each of these is a share of the carts.
	Flash      float64 // It wants one unit of the flash item, and nothing else.
	Holds      float64 // It is held first.
	WaitRemote float64
	Duplicates float64 // It is placed a second time.
	Cancels    float64 // It is canceled after it is placed.
	Deaths     float64 // Its caller stops at a random moment, as if it had died.

	Progress  func(string)
	OnSelling func(selling bool) // It is called when the first cart begins, and when the last has ended.
	Stop      <-chan struct{}    // Closing it ends the sale early.
}

// DefaultConfig lacks only the cells.
func DefaultConfig() Config {
	return Config{
		Inventory: "bench", Rate: 1000, Duration: time.Minute, Deadline: 3 * time.Second, Patience: time.Minute,
		Items: 1_000_000, OrderSize: 300, HoldFor: client.DefaultHold, Duplicates: 0.01, Copy: 1, Copies: 1,
		Progress: func(string) {}, OnSelling: func(bool) {},
	}
}

// maxCarts bounds the record, which is kept in memory.
const maxCarts = 20e6

// Validate returns an error that matches checkout.ErrBadConfig.
func (c *Config) Validate() error {
	bad := func(text string) error { return fmt.Errorf("%w: %s", checkout.ErrBadConfig, text) }
	for _, share := range []float64{c.Flash, c.Holds, c.WaitRemote, c.Duplicates, c.Cancels, c.Deaths} {
		if !(share >= 0 && share <= 1) {
			return bad("a share of the carts is from 0 to 1")
		}
	}
	switch carts := c.Rate * c.Duration.Seconds(); {
	case !(c.Rate > 0 && carts >= 1 && carts <= maxCarts):
		return bad("the rate and the duration must give 1 to 20 million carts")
	case c.Callers < 0 || c.Callers > maxInFlight:
		return bad(fmt.Sprintf("there can be at most %d clients", maxInFlight))
	case c.Deadline <= 0 || c.Patience <= 0:
		return bad("the deadline and the patience must be above zero")
	case c.Items < fewestItems || c.Items > 1<<30:
		return bad(fmt.Sprintf("the catalogue has %d to %d items", fewestItems, 1<<30))
	case c.Lines < 0 || c.Lines > client.MaxCartLines:
		return bad(fmt.Sprintf("a cart has at most %d lines", client.MaxCartLines))
	case c.OrderSize < 0 || c.OrderSize > client.MaxOrderSize:
		return bad(fmt.Sprintf("an order has at most %d bytes", client.MaxOrderSize))
	case c.FlashStock < 0:
		return bad("the flash item's stock cannot be negative")
	case c.Copy < 1 || c.Copy > c.Copies:
		return bad("a copy's number is between 1 and the number of copies")
	case (c.Copies > 1) != (c.Run != ""):
		return bad("copies need a run name to share, and a single run takes none")
	case c.Copies > 1 && c.Flash > 0 && c.Holds+c.Cancels > 0: // One copy cannot tell when another's units were free.
		return bad("copies that sell the flash item cannot hold or cancel carts")
	}
	return nil
}

// Run stocks the items, sells, and checks the books. Wrong answers are in the Result, and are no error.
// If only the check fails, it returns what it measured beside the error.
func Run(ctx context.Context, cfg Config) (*Result, error) {
	if err := cfg.Validate(); err != nil {
		return nil, err
	}
	if cfg.Seed == 0 {
		cfg.Seed = rand.Uint64N(1 << 32)
	}
	s, err := planSale(cfg)
	if err != nil {
		return nil, err
	}
	cfg.Progress(fmt.Sprintf("stocking the %d items that %d carts want", len(s.stock), len(s.carts)))
	if err := s.withClients(false, func() error { return s.stockAndSell(ctx) }); err != nil {
		return nil, err
	}
	result := s.measure()
	cfg.Progress(fmt.Sprintf("reading every cart and item back, after %d orders in %.1f s", result.All.Placed, result.Seconds))
	err = s.withClients(true, func() error { return s.checkBooks(ctx, result) })
	if err != nil {
		s.failf("the books could not be checked: %v", err)
	}
	result.Findings, result.Correct = append(result.Findings, s.findings...), len(s.findings) == 0
	return result, err
}

// withClients gives a phase a new client for each cell, so that no background work of one phase reaches into the next.
func (s *sale) withClients(anyCell bool, phase func() error) error {
	s.clients, s.inventories = nil, nil
	for _, cell := range s.Cells {
		if anyCell {
			cell.Client.Addrs = slices.Concat(cell.Client.Addrs, cell.OtherAddrs)
		}
		c, err := client.New(cell.Client)
		if err != nil {
			return err
		}
		defer c.Close()
		s.clients, s.inventories = append(s.clients, c), append(s.inventories, c.Inventory(s.Inventory))
	}
	return phase()
}
