package node

import (
	"log/slog"
	"slices"
	"testing"

	"github.com/cellstone/cellstone/internal/auth/access"
	"github.com/cellstone/cellstone/internal/model/bytesize"
	"github.com/cellstone/cellstone/internal/platform/fairshare"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

// connLimiterWithRoomFor returns a connection limiter whose ledger holds so many idle connections.
func connLimiterWithRoomFor(connections int64) *connLimiter {
	h := newConnLimiter(Config{Memory: 1 << 30, Logger: slog.New(slog.DiscardHandler)})
	h.ledger.limit = connections * connectionCost
	return h
}

func seat(h *connLimiter, grant access.Grant) *trackedConn {
	v := enterPipe(h)
	v.sit(grant, false)
	return v
}

func TestAFullLedgerClosesTheLargestConnectionsOfTheTokenThatHoldsMost(t *testing.T) {
	h := connLimiterWithRoomFor(160)
	shop, peer, stranger := seat(h, access.Grant{Name: "shop"}), seat(h, access.Grant{Node: true}), enterPipe(h)
	idle := seat(h, access.Grant{Name: "flood"})
	shop.Charge(30 * connectionCost)
	peer.Charge(1000 * connectionCost)
	for range 100 {
		seat(h, access.Grant{Name: "flood"}).Charge(4 * connectionCost)
		if h.ledger.isFull() {
			t.Fatal("the ledger is over its limit")
		}
	}
	for name, v := range map[string]*trackedConn{"another token": shop, "a peer": peer, "a stranger": stranger, "an idle connection": idle} {
		if v.gone.Load() {
			t.Errorf("%s was evicted", name)
		}
	}
}

func TestStrangersNeitherCrowdNorEvictAToken(t *testing.T) {
	h := connLimiterWithRoomFor(160)
	shop := seat(h, access.Grant{Name: "shop"})
	shop.Charge(125 * connectionCost)
	var strangers []*trackedConn
	for range 200 {
		strangers = append(strangers, enterPipe(h))
		for _, v := range strangers {
			if v.gone.Load() && v.load.size() > 0 {
				v.leave()
			}
		}
	}
	if shop.gone.Load() || shop.IsCrowded() || h.ledger.isFull() || !isClosed(strangers[0]) || isClosed(strangers[199]) {
		t.Errorf("the token was evicted: %v, or crowded: %v; strangers hold %d bytes", shop.gone.Load(), shop.IsCrowded(), h.ledger.strangers.Load())
	}
}

func TestACrowdedNodeRefusesOnlyCallersThatHoldMuch(t *testing.T) {
	h := connLimiterWithRoomFor(160)
	flood, shop := seat(h, access.Grant{Name: "flood"}), seat(h, access.Grant{Name: "shop"})
	calls, redis := fairshare.NewBudget(80*connectionCost), fairshare.NewBudget(80*connectionCost)
	for _, share := range []*fairshare.Share{calls.OpenMetered("flood", flood), redis.OpenMetered("flood", flood)} {
		for share.Take(connectionCost) {
		}
	}
	if flood.gone.Load() || redis.Held() >= 80*connectionCost {
		t.Errorf("the flood was evicted: %v; it holds %d bytes of the second listener", flood.gone.Load(), redis.Held())
	}
	if !calls.OpenMetered("shop", shop).Take(connectionCost) || !redis.OpenMetered("shop", shop).Take(connectionCost) {
		t.Error("another token was refused")
	}
}

func TestTheLedgerCountsAnEvictedTrackedConnUntilItsWorkHasEnded(t *testing.T) {
	h := connLimiterWithRoomFor(16)
	v := seat(h, access.Grant{Name: "flood"})
	v.holdReply(connectionCost)
	v.Charge(20 * connectionCost)
	if v.stay.Err() == nil || !v.IsCrowded() {
		t.Errorf("the connection was evicted: %v, and still counts: %v", v.stay.Err() != nil, v.IsCrowded())
	}
	v.leave()
	v.releaseReply(connectionCost)
	v.Charge(-20 * connectionCost)
	if l := &h.ledger; l.strangers.Load() != 0 || l.seated.Load() != 0 || l.closing.Load()+l.closingStrangers.Load() != 0 {
		t.Errorf("still counted: %d, %d and %d bytes", l.strangers.Load(), l.seated.Load(), l.closing.Load())
	}
}

// Every seat can be taken by an idle Go client, with a question about routes. Those hold fifteen sixteenths of the ledger.
func TestStrangersEvictNoTokenThatNearlyFillsTheLedger(t *testing.T) {
	h := connLimiterWithRoomFor(160)
	var clients []*trackedConn
	for range 120 {
		v := seat(h, access.Grant{Name: "shop"})
		v.Charge(connectionCost / 4)
		clients = append(clients, v)
	}
	for range 200 {
		if enterPipe(h).gone.Load() {
			t.Fatal("a new connection had no time to show its token")
		}
	}
	if slices.ContainsFunc(clients, func(v *trackedConn) bool { return v.gone.Load() }) {
		t.Error("a token lost a connection")
	}
	if held := h.ledger.strangers.Load(); held > h.ledger.limit/16 {
		t.Errorf("strangers hold %d bytes", held)
	}
}

func TestEvictedStrangersWhoseWorkHasYetToEndCrowdNoToken(t *testing.T) {
	h := connLimiterWithRoomFor(160)
	shop := seat(h, access.Grant{Name: "shop"})
	shop.Charge(100 * connectionCost)
	for range 200 {
		enterPipe(h)
	}
	if shop.IsCrowded() {
		t.Error("the token is refused")
	}
}

// A frame that waits for the event loop is charged twice. Its limit must stop the reading before the ledger closes connections.
func TestWritersThatWaitForABusyNodeDoNotFillTheLedger(t *testing.T) {
	for _, memory := range []bytesize.Size{256 << 20, 2 << 30} {
		c := Config{Memory: memory}
		frames := max(c.clientFrameMemory(), 2*wire.MaxFrameSize)
		if 2*frames > c.callerMemory()/2 {
			t.Errorf("with --memory %v, frames and their copies take %v of a ledger of %v", memory, 2*frames, c.callerMemory())
		}
	}
}
