package carts

import (
	"context"
	"errors"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/lab/testcell"
	"github.com/cellstone/cellstone/internal/lab/workload/checkout"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

func TestBadConfigsAreRefused(t *testing.T) {
	for name, change := range map[string]func(*Config){
		"no rate":            func(c *Config) { c.Rate = math.NaN() },
		"too many carts":     func(c *Config) { c.Duration = 100 * time.Hour },
		"a share above 1":    func(c *Config) { c.Holds = 2 },
		"too many lines":     func(c *Config) { c.Lines = client.MaxCartLines + 1 },
		"too few items":      func(c *Config) { c.Items = 10 },
		"a sold-out catalog": func(c *Config) { c.Items = 1000 },
	} {
		cfg := DefaultConfig()
		cfg.Cells = []Cell{{}}
		change(&cfg)
		if _, err := Run(t.Context(), cfg); !errors.Is(err, checkout.ErrBadConfig) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestCopiesBalanceTheItemsThatTheyShare(t *testing.T) {
	cfg := DefaultConfig()
	addrs := testcell.New(t).Addrs
	testcell.CreateInventory(t, addrs[0], cfg.Inventory)
	cfg.Cells = []Cell{{Name: "east-1", Client: client.Config{Addrs: addrs}}}
	cfg.Rate, cfg.Duration, cfg.Deadline, cfg.Items, cfg.Flash, cfg.Copies = 40, time.Second, time.Minute, 1000, 0.2, 2
	stranger, err := client.New(cfg.Cells[0].Client)
	if err != nil {
		t.Fatal(err)
	}
	defer stranger.Close()
	if _, err := stranger.Inventory(cfg.Inventory).AddStock(t.Context(), "spoiled-1", 1); err != nil {
		t.Fatal(err)
	}
	var copies sync.WaitGroup
	defer copies.Wait()
	for i, run := range []string{"true", "true", "spoiled", "spoiled"} {
		cfg := cfg
		cfg.Run, cfg.Copy, cfg.Seed = run, 1+i%2, uint64(1+i)
		copies.Go(func() {
			result, err := Run(t.Context(), cfg)
			if err != nil || result.Correct != (run == "true") || result.Timeline[0].Group != result.All {
				t.Errorf("copy %d of the %s run gave %v, and\n%v", cfg.Copy, run, err, result)
			}
		})
	}
}

func TestAHoldMayBeGoneOnlyFromADurableShardAfterAFailoversCutOff(t *testing.T) {
	held := cart{held: true, failure: &client.Error{Outcome: client.ErrUnknown}}
	s := sale{began: time.Now()}
	if slices.Contains(s.possibleStates(&held, 0), "") {
		t.Error("a plain shard may drop a hold")
	}
	s.Failovers = func(context.Context) ([]adminapi.FailoverRecord, error) {
		return []adminapi.FailoverRecord{{Time: s.began.Add(20 * time.Second), Streams: []adminapi.StreamStatus{{CutOff: s.began.Add(10 * time.Second)}}}}, nil
	}
	if !slices.Contains(s.possibleStates(&held, 0), "") || slices.Contains(s.possibleStates(&cart{held: true}, 0), "") {
		t.Error("a durable shard may drop an order, or may drop no hold")
	}
	for at, findings := range map[time.Duration]int{5 * time.Second: 1, 15 * time.Second: 0, 25 * time.Second: 1} {
		held.began, held.placing = at, at
		s.carts, s.findings = []cart{held}, nil
		if err := s.checkDroppedHolds(t.Context(), 0); err != nil || len(s.findings) != findings {
			t.Errorf("a hold from %v is gone, and the books say %q, %v", at, s.findings, err)
		}
	}
}

// Each case changes the record of a true sale, as if the fleet had given that answer.
func TestTheBooksShowEachKindOfWrongAnswer(t *testing.T) {
	cfg := DefaultConfig()
	addrs := testcell.New(t).Addrs
	testcell.CreateInventory(t, addrs[0], cfg.Inventory)
	cfg.Cells = []Cell{{Name: "east-1", Client: client.Config{Addrs: addrs}}}
	cfg.Rate, cfg.Duration, cfg.Callers, cfg.Deadline, cfg.Seed, cfg.Flash, cfg.Holds = 40, time.Second, 4, time.Minute, 1, 0.5, 0.3
	s, err := planSale(cfg)
	if err := errors.Join(err, s.withClients(false, func() error { return s.stockAndSell(t.Context()) })); err != nil {
		t.Fatal(err)
	}
	placed := &s.carts[slices.IndexFunc(s.carts, func(c cart) bool { return c.failure == nil })]
	soldOut := &s.carts[slices.IndexFunc(s.carts, func(c cart) bool { return c.failure != nil })]
	for finding, falsify := range map[string]func(){
		"":                   func() {},
		`is "", but`:         func() { soldOut.failure = nil },
		`is "placed", but`:   func() { placed.failure = &client.Error{Outcome: client.ErrRefused} },
		"and the order":      func() { placed.number++ },
		"units, of which":    func() { s.stock[s.flashItem]-- },
		"had sold out with ": func() { soldOut.ended = 0 },
	} {
		truePlaced, trueSoldOut, trueStock := *placed, *soldOut, s.stock[s.flashItem]
		falsify()
		result := s.measure()
		if err := s.withClients(true, func() error { return s.checkBooks(t.Context(), result) }); err != nil {
			t.Fatal(err)
		}
		if got := strings.Join(s.findings, "\n"); !strings.Contains(got, finding) || finding == "" && (got != "" || result.FlashSold != trueStock) {
			t.Errorf("want the finding %q, got %q after\n%v", finding, got, result)
		}
		*placed, *soldOut, s.stock[s.flashItem], s.findings = truePlaced, trueSoldOut, trueStock, nil
	}
}
