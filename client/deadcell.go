package client

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// Callers who wait for each answer are all soon stuck in calls to a cell that has died, and then place no cart anywhere until
// their deadlines. So a cart's call stops waiting once no node of a cell that it needs answers. An election, a slow disk or
// an overload never ends a call in this way, since some node still answers a lookup. Nor does a narrow link, on which
// bytes still arrive.

const (
	// deadAfter is how long all of a cell's nodes must leave lookups unanswered, and send nothing else.
	deadAfter = 500 * time.Millisecond

	// slowFetch is more than a grant takes with nothing wrong.
	slowFetch = 400 * time.Millisecond
)

// endIfCellDies cancels a command of a cart's call if that should stop waiting. The caller must stop the timer, unless it is nil.
func (d *inventoryDriver) endIfCellDies(ctx context.Context, cancel func(), table inventory.Table, cmd *kv.Command) *time.Timer {
	s, patience := d.state, slowFetch
	switch {
	case d.cart.Cell == "" || len(s.described.Load().Cells) < 2:
		return nil
	case table == inventory.Carts && d.cartIsNew:
		patience = probeHeadStart
	case table != inventory.Items:
		return nil
	}
	key, waitsForStandby := cmd.Ops[0].Key, cmd.WaitRemote && !s.described.Load().Kept
	return time.AfterFunc(patience, func() {
		for position := keyspace.PositionOf(key); ctx.Err() == nil; d.Wait(ctx.Done(), probeHeadStart) {
			switch q := s.tables[table].queueFor(new(requestOptions), position); {
			case q == nil || !q.span.known():
			case table == inventory.Items && (s.isDead(q.cell) || waitsForStandby && !q.span.hasKeeper && s.isDead(q.span.standby.cell)):
				d.lostHome.Store(true)
				cancel()
			case table == inventory.Carts && q.cell.name == d.cart.Cell && s.isDead(q.cell) && d.canLeave(ctx):
				d.lostShard.Store(true)
				cancel()
			}
		}
	})
}

// whyEnded explains a command that endIfCellDies has canceled, since the caller has canceled nothing.
func (d *inventoryDriver) whyEnded(table inventory.Table) string {
	if table == inventory.Carts {
		return fmt.Sprintf("no node of %s answers", d.cart.Cell)
	}
	return "a cell that holds the item's stock does not answer"
}

// canLeave waits until some cell can take new carts, and reports whether that is another than the cart's, which is dead.
func (d *inventoryDriver) canLeave(ctx context.Context) bool {
	cells, why := &d.state.cells, reason{code: string(inventory.Unavailable), message: d.whyEnded(inventory.Carts)}
	cells.noteFailure(d.cart.Cell, why.as(ErrRefused))
	usable, err := cells.choose(ctx, d.deadline)
	return err == nil && usable[0].Cell != d.cart.Cell && ctx.Err() == nil
}

// isDead asks a cell's nodes in turn, until one is heard from or deadAfter has passed. Its callers share those lookups. cell may be nil.
func (s *inventoryState) isDead(cell *cellState) bool {
	if cell == nil {
		return false
	}
	dead, _, _ := s.cellChecks.Do(cell.id, func() (any, error) {
		q := s.router.newRouteQuery(s.tables[inventory.Carts].name, new(keyspace.Position))
		q.lookup.locate.Fresh = false
		// It counts rounds and not time, so that a pause of this process does not look like a dead cell.
		rounds := (deadAfter + 2*cell.roundTrip.load()) / minWidenInterval
		began := time.Now()
		isHeard := func(n *node) bool { return n.heardSince(began) }
		err := s.router.poll(context.Background(), nil, func(now time.Time) (bool, error) {
			if len(q.answered) > 0 || slices.ContainsFunc(cell.nodes, isHeard) {
				return true, nil
			}
			if rounds--; rounds < 0 {
				return true, nil
			}
			s.router.ask(cell.informant, q.lookup, now) // It probably needs no new connection.
			s.router.ask(cell.nextNode(now), q.lookup, now)
			return false, nil
		})
		return err == nil && rounds < 0, nil
	})
	return dead.(bool)
}
