package mass

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	pb "github.com/cellstone/cellstone/api/cellstone/v1"
	"github.com/cellstone/cellstone/client"
)

// A cartQuery chooses carts.
type cartQuery struct {
	client.CartFilter
	customer *string
}

func someQuery() (q cartQuery) {
	q.State = anyOf([]client.CartState{"", "", client.CartPlaced, client.CartCanceled})
	q.customer = anyOf([]*string{nil, nil, new("3")})
	if rand.IntN(3) == 0 {
		q.Since = time.Now().Add(-5*time.Second - rand.N(time.Minute)).Truncate(time.Microsecond)
		q.Until = anyOf([]time.Time{{}, q.Since.Add(20 * time.Second)})
	}
	return q
}

func (q cartQuery) takes(o *order, v view) bool {
	return v.State != "" && (q.State == "" || q.State == v.State) && (q.customer == nil || *q.customer == o.Customer) &&
		!o.Placed.Before(q.Since) && (q.Until.IsZero() || o.Placed.Before(q.Until))
}

func (g gateway) list(ctx context.Context, q cartQuery, cursor string, limit int) (page client.CartPage, _ error) {
	req := &pb.ListCartsRequest{State: string(q.State), Customer: q.customer, Cursor: cursor, Limit: int32(limit)}
	if !q.Since.IsZero() {
		req.Since = timestamppb.New(q.Since)
	}
	if !q.Until.IsZero() {
		req.Until = timestamppb.New(q.Until)
	}
	r, err := g.ListCarts(ctx, req)
	for _, cart := range r.GetCarts() {
		page.Carts = append(page.Carts, cartOf(cart))
	}
	page.Cursor = r.GetCursor()
	return page, err
}

// A listing is all the pages that were read between two times.
type listing struct {
	query    cartQuery
	carts    []client.Cart
	from, to time.Time
}

// list reads each page by any protocol.
func (s *shop) list(q cartQuery, limit int) listing {
	l := listing{query: q, from: time.Now()}
	for cursor := ""; ; {
		var page client.CartPage
		if err := s.persist(func(ctx context.Context) (err error) {
			if len(s.gateways) > 0 && rand.IntN(2) == 0 {
				page, err = anyOf(s.gateways).list(ctx, q, cursor, limit)
			} else {
				page, err = s.inventory.CustomerOrShop(q.customer).ListCarts(ctx, q.CartFilter, cursor, limit)
			}
			return err
		}); err != nil {
			s.violation("a listing failed: %v", err)
		}
		if l.carts, cursor = append(l.carts, page.Carts...), page.Cursor; cursor == "" {
			l.to = time.Now()
			return l
		}
	}
}

// checkListing demands each order once that fitted throughout, and every listed one as it was at some moment.
func (s *shop) checkListing(l listing) {
	s.count("listings")
	what, seen := fmt.Sprintf("the listing of %+v from %v to %v", l.query, l.from, l.to), map[string]bool{}
	for _, cart := range l.carts {
		s.count("listed carts")
		switch o, v := s.Orders[cart.ID], viewOf(cart); {
		case seen[cart.ID]:
			s.violation("%s has %s twice", what, cart.ID)
		case o == nil || !l.query.takes(o, v) || !o.mayHaveBeen(l.from, l.to, v.equal):
			s.violation("%s has %+v, and the order is %+v", what, cart, o)
		}
		seen[cart.ID] = true
	}
	for id, o := range s.Orders {
		if !seen[id] && !o.mayHaveBeen(l.from, l.to, func(v view) bool { return !l.query.takes(o, v) }) {
			s.violation("%s lacks %+v", what, o)
		}
	}
}

// A follower reads the inventory's feed from a first scan, or from a time. It opens the feed anew at each turn.
type follower struct {
	options client.FeedOptions
	from    time.Time // It must get every change that was sent later.
	changes map[string][]client.Cart
	scanned map[string]client.Cart
}

// read takes one turn, of at most so many batches, and reports whether the follower has caught up.
func (s *shop) read(f *follower, batches int, limit time.Duration) bool {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	feed, err := s.inventory.Changes(ctx, f.options)
	for ; err == nil && batches > 0; batches-- {
		var batch client.ChangeBatch
		if batch, err = feed.Next(ctx); err != nil {
			break
		}
		if f.options.After = feed.Cursor(); f.from.IsZero() {
			f.from = time.Now()
		}
		for _, change := range batch.Changes {
			if change.Scanned {
				s.count("scanned carts")
				f.scanned[change.Key] = *change.Cart
			} else {
				s.count("changes of carts")
				f.changes[change.Key] = append(f.changes[change.Key], *change.Cart)
			}
		}
		if batch.CaughtUp {
			return true
		}
	}
	if errors.Is(err, client.ErrInvalid) {
		s.violation("a feed with %+v failed: %v", f.options, err)
	}
	return false
}

// tend gives some followers a turn, and may add one.
func (s *shop) tend(followers []*follower) []*follower {
	const most = 16
	if len(followers) < 2 || len(followers) < most && rand.IntN(2) == 0 {
		f := &follower{changes: map[string][]client.Cart{}, scanned: map[string]client.Cart{}}
		if f.options.ScanFirst = len(followers)%2 == 1; !f.options.ScanFirst {
			f.from = time.Now().Add(-rand.N(30 * time.Second))
			f.options.Since = f.from
		}
		followers = append(followers, f)
	}
	s.read(followers[len(followers)-1], 2, 2*time.Second)
	s.read(anyOf(followers), 1+rand.IntN(20), 2*time.Second)
	return followers
}

// checkFollower demands the last stages of each order, once each and in order, with no gap after the scan or the time.
func (s *shop) checkFollower(f *follower) {
	if !s.read(f, 1<<30, patience) {
		s.violation("a follower did not catch up")
		return
	}
	what := fmt.Sprintf("a feed from %v, with a scan: %v,", f.from, f.options.ScanFirst)
	for id, o := range s.Orders {
		changes := f.changes[id]
		missed := len(o.Stages) - len(changes)
		if missed < 0 || !slices.EqualFunc(o.Stages[missed:], changes, stage.is) {
			s.violation("%s has %+v of %+v", what, changes, o)
		} else if missed > 0 && o.Stages[missed-1].Sent.After(f.from) {
			s.violation("%s lacks the first %d stages of %+v", what, missed, o)
		} else if missed > 0 && f.options.ScanFirst && !slices.ContainsFunc(o.Stages[missed-1:], func(s stage) bool { return s.is(f.scanned[id]) }) {
			s.violation("%s scanned %+v, and then lacks the first %d stages of %+v", what, f.scanned[id], missed, o)
		}
		delete(f.changes, id)
		delete(f.scanned, id)
	}
	if len(f.changes)+len(f.scanned) > 0 {
		s.violation("%s has orders that nobody placed: %v, %v", what, f.changes, f.scanned)
	}
}
