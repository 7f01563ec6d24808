package client

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

// refuseWrongDates is a node whose time is ahead by offset.
func refuseWrongDates(offset time.Duration) func(kv.Command, func() *kv.Result) *kv.Result {
	return func(cmd kv.Command, run func() *kv.Result) *kv.Result {
		now := kv.TimestampOf(time.Now().Add(offset))
		if cmd.ID.Born.Sub(now).Abs() > time.Minute {
			return &kv.Result{Code: kv.ClockSkew, Now: now}
		}
		return run()
	}
}

func TestACorrectionStaysRightWhenTheMachinesClockIsFixed(t *testing.T) {
	story(t, func(t *testing.T, f *fakeCell) {
		var skew atomic.Int64
		skew.Store(int64(365 * 24 * time.Hour))
		c := f.client(Config{Now: func() time.Time { return time.Now().Add(time.Duration(skew.Load())) }})
		f.script("a", refuseWrongDates(0))
		startBurst(t.Context(), c.Table("default"), "k", 1).mustSucceed(t)
		skew.Store(0)
		time.Sleep(time.Hour)
		if _, err := c.Table("default").Add(t.Context(), "k", 1, RequestID(c.NewRequestID())); err != nil {
			t.Error(err)
		}
	})
}

func TestACellWithAWrongTimeDoesNotDateRequestsForOtherCells(t *testing.T) {
	fleetStory(t, func(t *testing.T, f *fakeFleet) {
		table := f.table(Config{}, "east/1")
		answeredBy(t, "east", 1)(table.Add(t.Context(), leftKey, 1))
		answeredBy(t, "north", 1)(table.Add(t.Context(), rightKey, 1))
		answeredBy(t, "east", 1)(table.Add(t.Context(), leftKey, 1))
		f.with("north", func(c *fleetCell) { c.timeOffset = 24 * time.Hour })
		answeredBy(t, "north", 1)(table.Add(t.Context(), rightKey, 1))

		clock := table.router.ids.clock
		want(t, "the date for NewRequestID", clock.date(clock.forCallers.Load()), kv.TimestampOf(time.Now()))
		answeredBy(t, "east", 1)(table.Add(t.Context(), leftKey, 1))
		for _, cmd := range f.cell("east").commands {
			wantAtMost(t, "the date of a request to the healthy cell", cmd.ID.Born, kv.TimestampOf(time.Now()))
		}
	})
}

func TestACellWithAWrongTimeDoesNotDateTheCartsOfOtherCells(t *testing.T) {
	fleetStory(t, func(t *testing.T, f *fakeFleet) {
		const ahead = 24 * time.Hour
		f.with("east", func(c *fleetCell) { c.statesTime = true })
		f.with("north", func(c *fleetCell) { c.statesTime, c.timeOffset = true, ahead })
		table := f.table(Config{}, "east/1")
		answeredBy(t, "east", 1)(table.Get(t.Context(), leftKey))
		answeredBy(t, "north", 1)(table.Add(t.Context(), rightKey, 1))

		state := inventoryState{router: table.router, tables: map[inventory.Table]*Table{inventory.Carts: table}}
		state.described.Store(&wire.Inventory{Cells: []string{"east"}, Shards: 32})
		offsets := map[string]time.Duration{}
		for random := range uint64(32) {
			d := state.backgroundDriver(time.Second)
			d.cart = inventory.CartID{Cell: "east", Born: 1, Random: random}
			shard, _ := state.layout().ShardOf(d.cart)
			offsets[state.homeOfShard(shard).name] = d.Wall().Sub(kv.TimestampOf(time.Now())).Round(time.Minute)
		}
		want(t, "the error in the dates of carts, by their homes", fmt.Sprint(offsets), fmt.Sprint(map[string]time.Duration{"east": 0, "north": ahead}))
	})
}

func TestAWrongClockDoesNotDateTheFirstCartOfACell(t *testing.T) {
	fleetStory(t, func(t *testing.T, f *fakeFleet) {
		const ahead = time.Hour // So are this machine and its own cell, which has just started.
		for _, cell := range []string{"east", "west", "north"} {
			f.with(cell, func(c *fleetCell) {
				c.statesTime, c.inventory = true, &wire.Inventory{Cells: []string{"east", "north", "west"}, Shards: 1}
				c.refuse = func(cmd kv.Command) *kv.Result { return &kv.Result{Items: make([]kv.Item, len(cmd.Ops))} }
			})
		}
		f.with("west", func(c *fleetCell) { c.timeOffset = ahead }) // It is home to no shard.
		defer time.Sleep(time.Minute)
		shop := f.client(Config{Now: func() time.Time { return time.Now().Add(ahead) }}, "west/1").Inventory("shop")
		text, err := shop.NewCartID(t.Context(), InCell("east"))
		id, _ := inventory.ParseCartID(text)
		if off := id.Born.Sub(kv.TimestampOf(time.Now())); err != nil || off.Abs() > time.Second {
			t.Errorf("the id is dated %v ahead; error %v", off, err)
		}
	})
}

func TestNewRequestIDGoesByTheTimeThatTheClientHasHeard(t *testing.T) {
	for _, off := range []time.Duration{-time.Hour, time.Hour} {
		fleetStory(t, func(t *testing.T, f *fakeFleet) {
			f.with("east", func(c *fleetCell) { c.statesTime = true })
			table := f.table(Config{Now: func() time.Time { return time.Now().Add(off) }}, "east/1")
			answeredBy(t, "east", 1)(table.Get(t.Context(), leftKey))
			clock := table.router.ids.clock
			want(t, "the error in the date", clock.date(clock.forCallers.Load()).Sub(kv.TimestampOf(time.Now())).Round(time.Minute), 0)
		})
	}
}
