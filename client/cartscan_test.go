package client_test

import (
	"crypto/rand"
	"maps"
	"strings"
	"testing"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/lab/testcell"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// Two consumers share the feed. Each opens it afresh for every batch, and orders change between the batches.
func TestAFirstScanAndTheChangesAfterItLeaveOutNoOrder(t *testing.T) {
	name, ctx := "shop-"+strings.ToLower(rand.Text()[:8]), t.Context()
	testcell.CreateInventoryAs(t, cellAddrs()[0], adminapi.InventorySpec{Name: name, Shards: 4, Keep: 1000, Feed: 3_600_000})
	s := testShop{shared.client.Inventory(name), t}
	if _, err := s.ImportStock(ctx, cartOf(1000, 1000), "first"); err != nil {
		t.Fatal(err)
	}
	want, got := map[string]client.Version{}, map[string]client.Version{}
	note := func(cart client.Cart, err error) {
		s.wantCart(client.CartPlaced, false)(cart, err)
		want[cart.ID] = cart.Version
	}
	var ids []string
	for i := range 24 {
		ids = append(ids, s.newID())
		note(s.Place(ctx, ids[i], cartOf(1, 1), make([]byte, client.MaxOrderSize)))
	}
	consumers := []client.FeedOptions{{ScanFirst: true, Shares: 2}, {ScanFirst: true, Share: 1, Shares: 2}}
	scanned := map[string]bool{}
	for round, caughtUp := 0, 0; caughtUp < len(consumers); round++ {
		if caughtUp = 0; round < 3 {
			note(s.Update(ctx, ids[round], client.Update{Final: true}))
			note(s.Place(ctx, s.newID(), cartOf(1, 1), nil))
			caughtUp = -1
		}
		for i := range consumers {
			feed, err := s.Changes(ctx, consumers[i])
			if err != nil {
				t.Fatal(err)
			}
			batch, err := feed.Next(ctx)
			for err == nil && len(batch.Changes) == 0 && !batch.CaughtUp {
				batch, err = feed.Next(ctx)
			}
			if err != nil {
				t.Fatal(err)
			}
			for _, change := range batch.Changes {
				if change.Scanned && scanned[change.Key] {
					t.Fatalf("%s was scanned twice", change.Key)
				}
				got[change.Key], scanned[change.Key] = change.Cart.Version, scanned[change.Key] || change.Scanned
			}
			if consumers[i].After = feed.Cursor(); batch.CaughtUp {
				caughtUp++
			}
		}
	}
	if !maps.Equal(got, want) {
		t.Errorf("the consumers ended with %v, and not %v", got, want)
	}
}
