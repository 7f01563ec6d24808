// Package checkout runs a shop's checkout against a store, measures it, and
// checks every answer. internal/lab/workload/README.md defines the workload and the figures.
//
//	cfg := checkout.DefaultConfig()
//	cfg.Rate, cfg.Duration = 20_000, 10*time.Second
//	cfg.OnProgress = func(p checkout.Progress) { fmt.Println(p) }
//	result, err := checkout.Run(ctx, target, cfg)
//
// Package celltarget makes a Target of a Cellstone fleet. To inject a fault,
// wait for the first Progress whose Stage is Selling. Afterwards the Result has
// the verdict (Correct, Findings, Books), a Timeline in steps of 100 ms, each
// range's longest stall (Ranges), and every notable stall (Stalls), all in wall
// time. Heal the store within Config.Patience of the end of the load.
//
// The load is an open loop: carts arrive on a schedule whatever the store does,
// and a request is timed from when it was due. Config.Clients closes it. Memory
// is bounded by the backlog and the number of items, plus two bits for each cart.
// Config.Mode says how the store's client is driven.
package checkout

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"
)

// ErrNoAnswer means that the store, or another copy, outlasted the patience.
var ErrNoAnswer = errors.New("no answer")

// GCPercent suits a process that does little but Run. Its heap is small and its
// garbage plentiful, so by default it would collect many times a second.
const GCPercent = 400

// Run loads the items, offers the load, and audits the books.
//
// It returns an error if the load could not begin, or if ctx ended. Whatever
// the store does after that is in the Result, which is then not Correct.
func Run(ctx context.Context, target Target, cfg Config) (*Result, error) {
	if err := cfg.Validate(); err != nil {
		return nil, err
	}
	cfg.drawNames()
	cfg.settleDemand()
	cfg.settleIDs()
	s := &shop{cfg: &cfg, target: target, catalog: newCatalog(&cfg), shelves: newShelves(&cfg), found: new(findings)}
	if cfg.Mode == Blocking {
		caller, err := newBlockingCaller(target, &cfg)
		if err != nil {
			return nil, err
		}
		s.caller = caller
	}
	began := time.Now()
	if err := s.open(ctx); err != nil {
		return nil, err
	}
	loading := time.Since(began)
	r, err := s.trade(ctx)
	if r == nil {
		return nil, err
	}
	if err == nil {
		err = s.closeBooks(ctx, r)
	}
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	if err != nil {
		s.found.add(Unverified, "the books could not be checked: %v", err)
	}
	r.Run, r.Seed, r.Copy, r.Copies = cfg.Run, cfg.Seed, cfg.Copy, cfg.Copies
	r.LoadS, r.Clients = loading.Seconds(), cfg.Clients
	r.Mode, r.IDs = cfg.Mode, cfg.IDs
	r.conclude(s.found)
	return r, nil
}

// A shop is what lasts through all the sales of one copy of a run.
type shop struct {
	cfg     *Config
	target  Target
	caller  *blockingCaller // Nil in Async mode.
	catalog catalog
	shelves *shelves
	found   *findings
	sales   []pastSale
}

// A pastSale is what the audit needs to know of a sale.
type pastSale struct {
	flash item
	fates fates
}

func (s *shop) report(p Progress) {
	if p.Run, p.Seed = s.cfg.Run, s.cfg.Seed; s.cfg.OnProgress != nil {
		s.cfg.OnProgress(p)
	}
}

func (s *shop) open(ctx context.Context) error {
	s.report(Progress{Stage: Loading})
	if err := s.mark(ctx, joined); err != nil {
		return err
	}
	if err := s.load(ctx, 0, s.cfg.Items); err != nil {
		return err
	}
	return s.preload(ctx)
}

// load stocks this copy's share of some items. No request ID is needed: the
// keys are this copy's alone, so one that exists was made by an earlier attempt.
func (s *shop) load(ctx context.Context, first item, count int) error {
	return s.sweep(ctx, chore{
		count: int64(count),
		ask: func(i int64, r *Request) bool {
			it := first + item(i)
			r.Op, r.Key, r.Value = Insert, s.catalog.appendItemKey(r.Key, it), strconv.AppendInt(r.Value, s.shelves.loaded(it), 10)
			return s.tends(it)
		},
		hear: func(int64, *Request, *Answer) {},
	})
}

// trade returns a result if there was a sale, even with an error.
func (s *shop) trade(ctx context.Context) (*Result, error) {
	switch {
	case s.cfg.FindMax:
		return s.seek(ctx, &search{rate: s.cfg.Rate})
	case s.cfg.Ramp > 0:
		return s.seek(ctx, &ramp{rate: s.cfg.Rate, step: s.cfg.Ramp})
	case s.cfg.closedLoop():
		return s.sellToClients(ctx)
	}
	return s.sell(ctx, offer{Selling, s.cfg.Rate, s.cfg.Duration})
}

func (s *shop) sell(ctx context.Context, o offer) (*Result, error) {
	flash := s.shelves.addFlashItem(s.flashStock(o))
	if err := s.load(ctx, flash, 1); err != nil {
		return nil, err
	}
	if err := s.meet(ctx, ready); err != nil {
		return nil, err
	}
	sale := newSale(s, o, flash)
	r := sale.run(ctx)
	s.sales = append(s.sales, pastSale{flash, sale.fates.trimmed()})
	if n := sale.unresolved.Load(); n > 0 {
		return r, fmt.Errorf("%w to %d writes, %v after the load ended", ErrNoAnswer, n, s.cfg.Patience)
	}
	return r, ctx.Err()
}

func (s *shop) flashStock(o offer) int64 {
	if s.cfg.FlashStock > 0 {
		return s.cfg.FlashStock
	}
	demand := o.writes() / s.cfg.perCart() * meanLines * s.cfg.FlashShare * float64(s.cfg.Copies)
	return max(int64(demand/2), 1)
}

func (s *shop) closeBooks(ctx context.Context, r *Result) (err error) {
	if err := s.meet(ctx, closed); err != nil {
		return err
	}
	defer func(began time.Time) { r.AuditS = time.Since(began).Seconds() }(time.Now())
	if r.Books, r.Ledger, err = s.audit(ctx); err == nil && s.cfg.Copies == 1 {
		r.Ledger.judge(s.found)
	}
	return err
}
