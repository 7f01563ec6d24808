package carts

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/lab/workload/checkout"
	"github.com/cellstone/cellstone/internal/model/cell"
)

// One process cannot offer a large sale, so a run may have several copies. They share the flash item's stock, and each adds
// its own supply to the other items. They exchange reports through the default table.

// A copyReport is what one copy tells the others. Before the sale it has only the stock.
type copyReport struct {
	Stock, Sold int64
	Findings    int

	Pages int              // How many more reports it needs for Left.
	Left  map[string]int64 `json:",omitempty"` // What it supplied of some ordinary items, less what it sold.

	Began, LastOrderBegan, LastOrderEnded time.Time
	FirstSoldOut                          time.Time // When such an answer first arrived. Zero if none did.
}

const (
	clockSlack   = 100 * time.Millisecond // How far the copies' clocks may differ.
	itemsPerPage = 5000                   // So that a report fits in a value.
)

// exchange publishes this copy's report for a step, and returns once it has those of all copies.
func (s *sale) exchange(ctx context.Context, step string, own copyReport) ([]copyReport, error) {
	table, reports := s.clients[0].Table(cell.DefaultTable), make([]copyReport, s.Copies)
	key := func(copy int) string { return fmt.Sprintf("carts/%s/%s/%d", s.Run, step, copy) }
	text, _ := json.Marshal(own)
	requestID := client.RequestID(s.clients[0].NewRequestID())
	err := s.eachStep(ctx, 1, func(ctx context.Context, _ int) error {
		_, err := table.Put(ctx, key(s.Copy), text, client.IfAbsent(), requestID)
		if errors.Is(err, client.ErrConditionFailed) {
			return fmt.Errorf("%w: copy %d of run %q has run before, and every run needs a new name", checkout.ErrBadConfig, s.Copy, s.Run)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return reports, s.eachStep(ctx, s.Copies, func(ctx context.Context, i int) error {
		found, err := table.Get(ctx, key(i+1))
		if err != nil || json.Unmarshal(found.Value, &reports[i]) != nil {
			return errors.Join(fmt.Errorf("copy %d is not %s", i+1, step), err)
		}
		if reports[i].Stock != own.Stock {
			return fmt.Errorf("%w: copy %d has a stock of %d, but this one has %d", checkout.ErrBadConfig, i+1, reports[i].Stock, own.Stock)
		}
		return nil
	})
}

// startTogether returns at the same moment in every copy.
func (s *sale) startTogether(ctx context.Context) error {
	reports, err := s.exchange(ctx, "ready", copyReport{Stock: s.stock[s.flashItem], Began: time.Now().Add(time.Second)})
	if err != nil {
		return err
	}
	for _, r := range reports {
		time.Sleep(min(time.Until(r.Began), time.Second))
	}
	return nil
}

// includeOtherCopies makes a result's figures for the flash item those of the whole run. It takes the other copies' units
// out of the stock, so that this copy's books must balance by themselves.
func (s *sale) includeOtherCopies(ctx context.Context, result *Result, sold map[string]int64) error {
	pages := s.pagesOfLeft(sold)
	own := copyReport{Pages: len(pages), Stock: result.FlashStock, Sold: result.FlashSold, Findings: len(s.findings), Began: s.began}
	var lastBegan, lastEnded time.Duration
	for i := range s.carts {
		switch c, ended := &s.carts[i], s.began.Add(s.carts[i].ended); {
		case c.lines[0].Item != s.flashItem:
		case c.final == client.CartPlaced:
			lastBegan, lastEnded = max(lastBegan, c.began), max(lastEnded, c.ended)
		case c.failure != nil && c.failure.Code == "sold_out" && (own.FirstSoldOut.IsZero() || ended.Before(own.FirstSoldOut)):
			own.FirstSoldOut = ended
		}
	}
	own.LastOrderBegan, own.LastOrderEnded = s.began.Add(lastBegan), s.began.Add(lastEnded)
	reports, err := s.exchange(ctx, "done", own)
	if err != nil {
		return err
	}
	result.FlashSold = 0
	for i, r := range reports {
		result.FlashSold += r.Sold
		pages = append(pages, make([]map[string]int64, max(r.Pages-len(pages), 0))...)
		for _, other := range reports {
			result.FlashSeconds = max(result.FlashSeconds, r.LastOrderEnded.Sub(other.Began).Seconds())
		}
		if r.Findings > 0 && i+1 != s.Copy {
			s.failf("copy %d had a wrong answer", i+1)
		}
		if late := r.LastOrderBegan.Sub(own.FirstSoldOut); !own.FirstSoldOut.IsZero() && late > clockSlack {
			s.failf("copy %d placed a cart that began %v after this copy was told that the item had sold out", i+1, late)
		}
	}
	s.adjustStock(map[string]int64{s.flashItem: own.Sold - result.FlashSold})
	return s.includeOthersSupplies(ctx, own.Stock, pages)
}

func (s *sale) pagesOfLeft(sold map[string]int64) (pages []map[string]int64) {
	ordinary := slices.DeleteFunc(slices.Collect(maps.Keys(s.stock)), func(item string) bool { return item == s.flashItem })
	for items := range slices.Chunk(ordinary, itemsPerPage) {
		page := map[string]int64{}
		for _, item := range items {
			page[item] = s.stock[item] - sold[item]
		}
		pages = append(pages, page)
	}
	return pages
}

// includeOthersSupplies needs as many pages from every copy.
func (s *sale) includeOthersSupplies(ctx context.Context, flashStock int64, pages []map[string]int64) error {
	for number, page := range pages {
		reports, err := s.exchange(ctx, fmt.Sprint("at-page-", number), copyReport{Stock: flashStock, Left: page})
		if err != nil {
			return err
		}
		for _, other := range slices.Delete(reports, s.Copy-1, s.Copy) {
			s.adjustStock(other.Left)
		}
	}
	return nil
}

// adjustStock passes over the items that only other copies know, since those count them.
func (s *sale) adjustStock(by map[string]int64) {
	for item, units := range by {
		if _, known := s.stock[item]; known {
			s.stock[item] += units
		}
	}
}
