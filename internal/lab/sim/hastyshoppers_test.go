package sim

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// This file has the writes of a hasty operator's fleet.

const (
	lostDeleteUndone  Happening = "key used again after its delete was lost"
	ownIDRecalled     Happening = "own id answered again in a later epoch"
	lostExpiredListed Happening = "lost write listed after its ttl"
)

// A visitor writes the keys of one tag.
type visitor struct {
	*receipts
	span fleet.Span // When it came. It stays with that table.
	tag  string
}

func (s visitor) key(name string) []byte { return []byte(s.tag + name) }

func (s visitor) receipt(name string, op kv.Op) *receipt {
	return &receipt{table: s.span.Table, key: s.tag + name, op: op, span: s.span}
}

// spansOfKeys leaves out the spans of jobs and of inventories.
func (rs *receipts) spansOfKeys() []fleet.Span {
	return slices.DeleteFunc(fleet.OfUsers(rs.chronicle.Map.Spans), func(s fleet.Span) bool {
		_, _, ofInventory := inventory.SplitTableName(s.Table)
		return ofInventory
	})
}

// keepShopping sends visitors, and reads earlier writes.
func (rs *receipts) keepShopping(mean time.Duration) {
	rs.every(mean, func() bool {
		rs.visitors++
		s := visitor{receipts: rs, tag: fmt.Sprintf("{%d}", rs.visitors)}
		s.span, _ = rs.chronicle.Map.SpanAt(pick(rs.dice, rs.spansOfKeys()...).Table, keyspace.PositionOf([]byte(s.tag)))
		pick(rs.dice, s.fillBasket, s.fillBasket, s.fillBasket, s.fillBasket, s.holdBriefly, s.pay)()
		if len(rs.all) > 0 {
			rs.readInOwnEpoch(pick(rs.dice, rs.all...))
		}
		return !rs.quiet
	})
}

// fillBasket later turns the basket into an order, which deletes it. Some baskets have a ttl.
func (s visitor) fillBasket() {
	basket := kv.Op{Kind: kv.Put, Key: s.key("basket"), Value: make([]byte, s.settings.padding)}
	basket.TTL = pick(s.dice, 0, 0, 0, s.between(10*time.Second, 2*time.Minute))
	s.write(s.receipt("visit", basket), func() {
		checkOut := sync.OnceFunc(func() {
			order := s.receipt("order", kv.Op{Kind: kv.Delete, Key: basket.Key, If: kv.Condition{Test: kv.IfPresent}})
			s.write(order, func() {
				if s.chance(0.5) {
					s.useAgain(order)
				}
			})
		})
		s.after(s.around(100*ms, time.Minute), checkOut)
		s.checkouts = append(s.checkouts, checkOut)
	})
}

// rush turns every basket into an order now.
func (rs *receipts) rush() {
	for _, checkOut := range rs.checkouts {
		checkOut()
	}
	rs.checkouts = nil
}

// useAgain rewrites or deletes a deleted basket, as soon as some recovery has brought it back.
func (s visitor) useAgain(order *receipt) {
	again := kv.Op{Kind: pick(s.dice, kv.Put, kv.Delete), Key: order.op.Key, If: kv.Condition{Test: kv.IfPresent}}
	if again.Kind == kv.Put {
		again.Value = []byte("again")
	}
	s.every(10*time.Second, func() bool {
		if !order.undone {
			s.write(s.receipt("return", again), func() {
				order.undone = true
				s.note(lostDeleteUndone, nil)
			})
		}
		return !s.quiet && !order.undone
	})
}

// holdBriefly writes a key that has mostly expired by the time of any salvage.
func (s visitor) holdBriefly() {
	hold := kv.Op{Kind: kv.Put, Key: s.key("hold"), Value: []byte("held"), TTL: s.around(200*ms, 10*time.Second)}
	s.write(s.receipt("held", hold), func() {})
}

// pay repeats one request with the caller's own id. Its condition fails only if a home has its row and not its record.
func (s visitor) pay() {
	cmd := kv.Command{
		ID:  kv.RequestID{Session: s.Uint64(), Seq: s.Uint64()},
		Ops: []kv.Op{{Kind: kv.Put, Key: s.key("payment"), Value: []byte("paid"), If: kv.Condition{Test: kv.IfAbsent}}},
	}
	place := &receipt{table: s.span.Table, position: cmd.Position(), span: s.span}
	var firstEpoch uint64
	s.every(5*time.Second, func() bool {
		span := s.spanFor(place)
		s.sendFor(place, cmd, func(result kv.Result) {
			s.must(result.Code != kv.ConditionFailed, "an own id was applied twice: %s, by %v", cmd.Ops[0].Key, span.Home)
			switch {
			case result.Code != kv.OK:
			case !result.Duplicate:
				firstEpoch = uint64(span.Epoch)
			case firstEpoch != 0 && uint64(span.Epoch) > firstEpoch:
				s.note(ownIDRecalled, nil)
			}
		})
		return !s.quiet
	})
}
