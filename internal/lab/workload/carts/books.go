package carts

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// checkBooks waits for every shard to answer and be open.
func (s *sale) checkBooks(ctx context.Context, result *Result) error {
	if err := s.eachStep(ctx, len(s.carts), func(ctx context.Context, i int) error { return s.readBack(ctx, &s.carts[i]) }); err != nil {
		return err
	}
	if err := s.eachStep(ctx, 1, s.checkDroppedHolds); err != nil {
		return err
	}
	sold := map[string]int64{}
	for i := range s.carts {
		if c := &s.carts[i]; c.final == client.CartPlaced {
			for _, line := range c.lines {
				sold[line.Item] += line.Quantity
			}
		}
	}
	result.FlashStock, result.FlashSold = s.stock[s.flashItem], sold[s.flashItem]
	if s.Copies > 1 {
		if err := s.includeOtherCopies(ctx, result, sold); err != nil {
			return err
		}
	}
	s.checkSoldOut()
	items := slices.Collect(maps.Keys(s.stock))
	err := s.eachStep(ctx, len(items), func(ctx context.Context, i int) error {
		return s.checkItem(ctx, s.inventories[i%len(s.Cells)], items[i], sold[items[i]])
	})
	if err != nil || s.Copy > 1 {
		return err
	}
	s.Progress("checking the whole inventory")
	return s.eachStep(ctx, 1, func(ctx context.Context, _ int) error {
		audit, err := s.inventories[0].Check(ctx)
		for _, found := range audit.Imbalances {
			s.failf("item %s does not balance: %s", found.Item, found.Reason)
		}
		return err
	})
}

// dateError bounds how far a cell's time, or the directory's, may be from this machine's.
const dateError = 2 * time.Second

// checkDroppedHolds demands that each hold which is gone was made between some failover's cut-off and its promotion.
func (s *sale) checkDroppedHolds(ctx context.Context, _ int) error {
	isGone := func(c cart) bool { return c.held && c.final == "" }
	if s.Failovers == nil || !slices.ContainsFunc(s.carts, isGone) {
		return nil
	}
	failovers, err := s.Failovers(ctx)
	if err != nil {
		return err
	}
	for _, c := range s.carts {
		from, to := s.began.Add(c.began-dateError), s.began.Add(c.placing+dateError)
		if isGone(c) && !slices.ContainsFunc(failovers, func(f adminapi.FailoverRecord) bool {
			return f.Time.After(from) && slices.ContainsFunc(f.Streams, func(st adminapi.StreamStatus) bool { return st.CutOff.Before(to) })
		}) {
			s.failf("cart %s was held, and is gone, though no failover's cut-off lies before that", c.id)
		}
	}
	return nil
}

func (s *sale) checkItem(ctx context.Context, inv *client.Inventory, item string, sold int64) error {
	stock, err := inv.Stock(ctx, item)
	switch {
	case errors.Is(err, client.ErrInvalid):
		s.failf("item %s cannot be counted: %v", item, err)
	case err != nil || !stock.Exact:
		return cmp.Or(err, fmt.Errorf("the count of %s is not exact: %+v", item, stock))
	case stock.Available+sold != s.stock[item]:
		s.failf("item %s had %d units, of which %d are sold and %d are left", item, s.stock[item], sold, stock.Available)
	}
	return nil
}

// readBack checks a cart against its answers. It cancels a hold, so that none expires during the count.
func (s *sale) readBack(ctx context.Context, c *cart) error {
	if c.id == "" {
		return nil
	}
	inv := s.inventories[c.cell]
	found, err := inv.Cart(ctx, c.id)
	switch {
	case found.ShardClosed:
		return fmt.Errorf("the shard of cart %s is closed", c.id)
	case err != nil && !errors.Is(err, client.ErrCartNotFound):
		return err
	case !slices.Contains(s.possibleStates(c, s.now()), found.State):
		s.failf("cart %s is %q, but after its answers (failure: %v) it must be one of %q", c.id, found.State, c.failure, s.possibleStates(c, s.now()))
	}
	if c.final = found.State; s.expect(c, found.State, found, err) == nil && found.State == client.CartHeld {
		_, err := inv.Cancel(ctx, c.id)
		c.cancelSent = true
		return err
	}
	return nil
}

// possibleStates lists what a cart may be after its answers. The empty state means that there is none.
func (s *sale) possibleStates(c *cart, now time.Duration) (states []client.CartState) {
	inDoubt := c.failure != nil && c.failure.Outcome == client.ErrUnknown
	switch {
	case c.canceled:
	case c.failure == nil:
		states = append(states, client.CartPlaced)
	case c.held && inDoubt:
		states = append(states, client.CartHeld, client.CartPlaced)
	case c.held:
		states = append(states, client.CartHeld)
	case c.hold && (inDoubt || c.failure.Code == "cart_ended"):
		states = append(states, "", client.CartHeld)
	case inDoubt:
		states = append(states, "", client.CartPlaced)
	default:
		states = append(states, "")
	}
	if slices.Contains(states, client.CartHeld) && s.mayHaveExpired(c, now) {
		states = append(states, client.CartExpired)
	}
	if slices.Contains(states, client.CartHeld) && s.Failovers != nil { // See checkDroppedHolds.
		states = append(states, "")
	}
	if c.cancelSent {
		states = append(states, client.CartCanceled)
	}
	return states
}

// checkSoldOut fails an answer of sold_out if the carts that had begun by then, and were ever stored, could not have taken so much.
func (s *sale) checkSoldOut() {
	type taking struct {
		began time.Duration
		units int64 // After the sort, with those of all earlier carts.
	}
	takings := map[string][]taking{}
	var refused []*cart
	for i := range s.carts {
		if c := &s.carts[i]; c.final != "" {
			for _, line := range c.lines {
				takings[line.Item] = append(takings[line.Item], taking{c.began, line.Quantity})
			}
		} else if c.failure != nil && c.failure.Code == "sold_out" {
			refused = append(refused, c)
		}
	}
	for _, all := range takings {
		slices.SortFunc(all, func(a, b taking) int { return cmp.Compare(a.began, b.began) })
		for i := 1; i < len(all); i++ {
			all[i].units += all[i-1].units
		}
	}
	for _, c := range refused {
		item := c.failure.Item
		all, left := takings[item], s.stock[item]
		if n := sort.Search(len(all), func(i int) bool { return all[i].began > c.ended }); n > 0 {
			left -= all[n-1].units
		}
		if c.failure.Available < left || c.failure.Available >= quantityOf(item, c.lines) {
			s.failf("cart %s, with %v, was told that %s had sold out with %d left, and at least %d were", c.id, c.lines, item, c.failure.Available, left)
		}
	}
}
