package inventorysim

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/platform/actor"
)

// list makes one whole listing, at any pace. No loss is accepted, so it must have each order that was acknowledged before it
// began, once, and in no earlier version than was.
func (s *sale) list(process, t *actor.Task) {
	filter := inventory.Filter{State: pick(s.world, 0, inventory.Placed), Confirmed: s.chance(0.3)}
	var before []cart
	for _, c := range s.checker.carts {
		before = append(before, *c)
	}
	listed, pace, limit := map[inventory.CartID]inventory.Record{}, pick(s.world, ms, 300*ms, 2*time.Second), pick(s.world, 1, 3, 1000)
	for cursor, more := "", true; more; t.Sleep(s.upTo(pace)) {
		page, next, err := s.newHandle().List(s.call(process, t), filter, cursor, limit)
		if s.expect("page", err); err != nil {
			continue
		}
		cursor, more = next, next != ""
		for _, found := range page {
			if _, twice := listed[found.ID]; twice || len(page) > limit {
				s.failf("a page of %d carts has %v, which was listed before: %v", len(page), found.ID, twice)
			}
			listed[found.ID] = found.Record
			s.noteListed(found)
		}
	}
	for i, c := range before {
		record, found := listed[c.id]
		if !found && c.acknowledged && (filter.State == 0 || !s.checker.carts[i].cancelSent) {
			s.failf("a listing with %+v left out order %v", filter, c.id)
		}
		if found && (c.refunded || c.shownEnded) && record.State <= inventory.Placed {
			s.failf("cart %v had ended, and was listed as %+v", c.id, record)
		}
		for _, p := range c.promises {
			if found && record.Version < p.version {
				s.failf("%+v was acknowledged, and order %v was listed as %+v", p, c.id, record)
			}
		}
	}
	s.seen["listing"]++
}

func (s *sale) noteListed(found inventory.ListedCart) {
	for _, c := range s.checker.carts {
		if c.id == found.ID {
			s.noteShown(c, inventory.Cart{Record: found.Record}, nil)
		}
	}
	if found.Sealed {
		s.seen["listed when sealed"]++
	}
}

func TestListingsDuringSalesAndFailovers(t *testing.T) {
	seen := tally{}
	for seed := uint64(1); seed <= 60; seed++ {
		failure := playSeedWith(seed, mistake{}, seen, nil, func(s *sale, t *actor.Task) {
			s.acceptLoss = false
			listing := t.Go(func(process *actor.Task) {
				for ; ; process.Sleep(s.upTo(4 * time.Second)) {
					process.Go(func(t *actor.Task) { s.list(process, t) })
				}
			})
			s.after(saleLength+5*time.Second, listing.Stop)
			if seed%2 == 0 {
				s.sellDurably(t)
			} else {
				s.sellAndRest(t)
			}
		})
		if failure != "" {
			t.Fatalf("seed %d, %s", seed, failure)
		}
	}
	t.Log(seen)
	for _, event := range []string{"listing", "listed when sealed", "page shard_closed"} {
		if seen[event] == 0 {
			t.Errorf("no seed had: %s", event)
		}
	}
}
