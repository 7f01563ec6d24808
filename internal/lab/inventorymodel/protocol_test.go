package inventorymodel

import (
	"os"
	"strings"
	"testing"
)

// A mistake is one wrong variant of the protocol. TestEveryMistakeIsCaught says what each means.
type mistake int

const (
	noMistake mistake = iota

	grantWithoutStandby
	returnWithoutStandby
	creditAnAmount
	creditOnlyOnce
	takeBackOnTimeout
	homeGoesBack

	retryIgnoresCart
	holdWithTTL
	unguardedExpiry

	oneRoundOfReads
	ignoreTransit
	closedMeansEmpty

	staysOpen
	openWithoutStandby
	unguardedReplay
	unguardedSettle
	silenceMeansNoLoss
	freeCopyEarly
	acceptLossInMidReplay

	copyWithoutStandby
	copyReplacesLater
	deleteIgnoresChange
	sealWithoutStandby

	undatedIDs
	cancelIgnoresDate
	horizonAfterDelete
	horizonFalls

	cancelFreesReturned
	lateChangeIgnoresCart
	absentIsEnough

	orderSkipsDurableRow
	cancelSkipsDurableRow
	returnSkipsDurableRow
	readsShowUnconfirmed
	anyGenerationOpens
	staleKeeperObeyed

	mistakeCount
)

// CI shows that the protocol holds in each of these, and that each mistake breaks one of them.
var (
	transfers   = scenario{stock: 2, grants: 2, returns: 1, carts: [shards]int{2, 1}, failovers: 2}
	holds       = scenario{stock: 1, restocks: 1, grants: 2, returns: 1, carts: [shards]int{1, 1}, failovers: 1, holds: true}
	counts      = scenario{stock: 2, grants: 1, carts: [shards]int{1, 1}, failovers: 1, holds: true, counts: true}
	reopens     = scenario{stock: 1, grants: 1, returns: 1, carts: [shards]int{1, 1}, failovers: 2, oldCells: true}
	archives    = scenario{stock: 2, grants: 2, carts: [shards]int{1, 0}, failovers: 2, cancels: true, archives: true}
	lateChanges = scenario{stock: 1, grants: 1, carts: [shards]int{1, 0}, failovers: 2, cancels: true, refunds: true, archives: true, lateChanges: true}
	refunds     = scenario{stock: 1, grants: 1, carts: [shards]int{1, 0}, failovers: 2, cancels: true, refunds: true, durable: true}
	durables    = scenario{stock: 1, grants: 1, carts: [shards]int{1, 0}, failovers: 2, holds: true, cancels: true, durable: true}
	twoDates    = scenario{stock: 1, grants: 1, carts: [shards]int{2, 0}, failovers: 1, cancels: true, archives: true}
)

func (sc scenario) lossy() scenario {
	sc.acceptLoss = true
	return sc
}

func mustHold(t *testing.T, scenarios map[string]scenario) {
	for name, sc := range scenarios {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			found := sc.search()
			if found.Violation != "" {
				t.Fatalf("%s:\n%s", found.Violation, strings.Join(found.Path, "\n"))
			}
			t.Logf("%d states", found.States)
		})
	}
}

func TestTheProtocolKeepsItsInvariants(t *testing.T) {
	if testing.Short() {
		t.Skip("the searches take ten seconds, and far longer with the race detector")
	}
	mustHold(t, map[string]scenario{
		"transfers":                         transfers,
		"holds and a restock":               holds,
		"sold_out":                          counts,
		"a shard reopens by itself":         reopens,
		"or an operator accepts the loss":   reopens.lossy(),
		"the archive":                       archives,
		"the archive, with accepted loss":   archives.lossy(),
		"the archive, with ids of two ages": twoDates,
		"a durable shard":                   durables,
		"returns in a durable shard":        refunds,
		"late changes":                      lateChanges,
		"late changes, with accepted loss":  lateChanges.lossy(),
	})
}

func TestTheProtocolKeepsItsInvariantsInLargerSearches(t *testing.T) {
	if os.Getenv("CELLSTONE_SOAK") == "" {
		t.Skip("the searches are too slow for CI; set CELLSTONE_SOAK=1")
	}
	mustHold(t, map[string]scenario{
		"transfers, with accepted loss":          transfers.lossy(),
		"holds":                                  {stock: 1, restocks: 1, grants: 2, returns: 1, carts: [shards]int{2, 1}, failovers: 1, holds: true},
		"sold_out":                               {stock: 2, grants: 2, returns: 1, carts: [shards]int{1, 1}, failovers: 1, holds: true, counts: true},
		"the last unit":                          {stock: 1, grants: 2, returns: 2, carts: [shards]int{1, 1}, failovers: 2, holds: true, counts: true},
		"reopening":                              {stock: 2, grants: 2, returns: 1, carts: [shards]int{2, 1}, failovers: 2, oldCells: true},
		"the archive":                            {stock: 1, grants: 1, returns: 1, carts: [shards]int{2, 0}, failovers: 1, cancels: true, archives: true, acceptLoss: true},
		"a durable shard":                        {stock: 1, grants: 1, returns: 1, carts: [shards]int{2, 0}, failovers: 2, holds: true, cancels: true, durable: true},
		"late changes, whose unit is sold again": {stock: 1, grants: 1, carts: [shards]int{2, 0}, failovers: 1, archives: true, lateChanges: true, acceptLoss: true},
	})
}

func TestEveryMistakeIsCaught(t *testing.T) {
	cases := [mistakeCount]struct {
		name   string
		in     scenario
		breaks violation
	}{
		grantWithoutStandby:  {"a grant does not wait for the standby", transfers, unitMade},
		returnWithoutStandby: {"a return does not wait for the standby", reopens.lossy(), unitMade},
		creditAnAmount:       {"a credit adds an amount, and trusts its request id", transfers, unitMade},
		creditOnlyOnce:       {"a grant is forgotten once its credit is acknowledged", reopens.lossy(), unitLost},
		takeBackOnTimeout:    {"the home takes back a grant after a timeout", transfers, unitMade},
		homeGoesBack:         {"outside the promise: a home is restored from old disks", transfers, unitMade},

		retryIgnoresCart: {"a retry does not check the cart's row", holds, unitLost},
		holdWithTTL:      {"a hold is a key with a ttl", holds, unitLost},
		unguardedExpiry:  {"expiry does not check that the cart is still held", holds, orderLost},

		oneRoundOfReads:  {"sold_out follows one round of reads", counts, falseSoldOut},
		ignoreTransit:    {"sold_out ignores units in transit", counts, falseSoldOut},
		closedMeansEmpty: {"sold_out takes a closed shard for empty", counts, falseSoldOut},

		staysOpen:             {"a shard sells on after a failover", transfers, oversold},
		openWithoutStandby:    {"a shard opens before settled is on its standby", transfers, orderLost},
		unguardedReplay:       {"a replayed write does not check settled", transfers, unitMade},
		unguardedSettle:       {"a reopening does not notice a second failover", transfers, unitLost},
		silenceMeansNoLoss:    {"a shard reopens by itself while its old cell is away", reopens, orderLost},
		freeCopyEarly:         {"the old copy is freed before settled is on the standby", reopens, unitMade},
		acceptLossInMidReplay: {"an operator accepts the loss after a replay has begun", reopens.lossy(), unitMade},

		copyWithoutStandby:  {"a cart is deleted before the archive's standby has it", archives, unitLost},
		copyReplacesLater:   {"a late copy replaces a later one in the archive", lateChanges, unitMade},
		deleteIgnoresChange: {"a cart is deleted though it has changed since its copy", lateChanges, unitMade},
		sealWithoutStandby:  {"a cart is copied before its shard's standby has the seal", archives.lossy(), unitMade},

		undatedIDs:         {"an id has no date", archives, unitLost},
		cancelIgnoresDate:  {"a cancel does not check the id's date", archives, unitLost},
		horizonAfterDelete: {"the horizon is raised after the delete", archives, unitLost},
		horizonFalls:       {"the horizon is set to the date of the last cart deleted", twoDates, unitLost},

		cancelFreesReturned:   {"a cancel frees the units that were returned", refunds, unitMade},
		lateChangeIgnoresCart: {"a change of an archived order does not check the cart's row", lateChanges, unitMade},
		absentIsEnough:        {"it checks that the row is absent, and not that it has been since the read", lateChanges, unitMade},

		orderSkipsDurableRow:  {"a plain order does not check that its shard is plain", durables, orderLost},
		cancelSkipsDurableRow: {"a plain cancel does not check that its shard is plain", durables, cancelLost},
		returnSkipsDurableRow: {"a plain return does not check that its shard is plain", refunds, cancelLost},
		readsShowUnconfirmed:  {"a read or the feed shows an order that the standby lacks", durables, orderLost},
		anyGenerationOpens:    {"a shard opens with no replay for the row of an earlier generation", durables, cancelLost},
		staleKeeperObeyed:     {"a keeper with an old map deletes the row of a later generation", durables, cancelLost},
	}
	for m := noMistake + 1; m < mistakeCount; m++ {
		each := cases[m]
		each.in.mistake = m
		t.Run(each.name, func(t *testing.T) {
			t.Parallel()
			found := each.in.search()
			if found.Violation == "" || found.Violation != each.breaks {
				t.Errorf("the search of %d states found %q, want %q", found.States, found.Violation, each.breaks)
			}
			t.Logf("%s:\n%s", found.Violation, strings.Join(found.Path, "\n"))
		})
	}
}
