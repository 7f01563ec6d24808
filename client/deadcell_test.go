package client

import (
	"bufio"
	"context"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

func TestACartStopsWaitingOnlyForACellThatIsDead(t *testing.T) {
	const timeout = 10 * time.Second
	silence, noMajority := func(c *fleetCell) { c.silent = true }, func(c *fleetCell) { c.refusal = kv.NoQuorum }
	for name, test := range map[string]struct {
		table                   inventory.Table
		fault                   func(*fleetCell)
		oldID, noOther, givesUp bool
	}{
		"a new cart":                {table: inventory.Carts, fault: silence, givesUp: true},
		"an older cart":             {table: inventory.Carts, fault: silence, oldID: true},
		"no other cell takes carts": {table: inventory.Carts, fault: silence, noOther: true},
		"a shard with no majority":  {table: inventory.Carts, fault: noMajority},
		"a fetch":                   {table: inventory.Items, fault: silence, oldID: true, givesUp: true},
		"a home with no majority":   {table: inventory.Items, fault: noMajority},
	} {
		fleetStory(t, func(t *testing.T, f *fakeFleet) {
			c := f.client(Config{}, "east/1")
			table := c.Table("default")
			state := inventoryState{router: c.router, tables: map[inventory.Table]*Table{inventory.Carts: table, inventory.Items: table}}
			cells := []string{"east", "west"}
			state.described.Store(&wire.Inventory{Cells: cells})
			state.cells.init(func() []string { return cells }, func(cell string) ([]inventory.Shard, *Error) {
				if cell == "east" || test.noOther {
					time.Sleep(probeTimeout)
					return nil, reasonSilence.as(ErrRefused)
				}
				return []inventory.Shard{{Cell: cell}}, nil
			})
			defer time.Sleep(timeout)
			var result kv.Result
			exec := func() time.Duration {
				began, d := time.Now(), state.backgroundDriver(timeout)
				d.cart.Cell, d.cartIsNew = "east", !test.oldID
				result = d.Exec(test.table, kv.Command{Ops: []kv.Op{{Kind: kv.Add, Key: []byte(leftKey), By: 1}}, Timeout: timeout})
				return time.Since(began)
			}
			exec()
			f.with("east", test.fault)
			if waited := exec(); test.givesUp {
				wantAtMost(t, "the wait of "+name, waited, time.Second)
				want(t, "whether "+name+" blames a cell, in: "+result.Detail, strings.Contains(result.Detail, "answer"), true)
			} else {
				want(t, "the wait of "+name, waited, timeout)
			}
		})
	}
}

// A narrowLink delivers a byte in each tenth of a second, once it has been narrowed. Its sender never waits.
type narrowLink struct {
	net.Conn
	narrowed *atomic.Bool
	queued   chan byte
}

func newNarrowLink(conn net.Conn, narrowed *atomic.Bool) narrowLink {
	l := narrowLink{conn, narrowed, make(chan byte, 1<<20)}
	go func() {
		defer close(l.queued)
		sent := bufio.NewReader(conn)
		for b, err := sent.ReadByte(); err == nil; b, err = sent.ReadByte() {
			l.queued <- b
		}
	}()
	return l
}

func (l narrowLink) Read(p []byte) (int, error) {
	b, open := <-l.queued
	if !open {
		return 0, io.EOF
	}
	if p[0] = b; l.narrowed.Load() {
		time.Sleep(100 * time.Millisecond)
	}
	return 1, nil
}

func TestACartWaitsForACellWhoseBytesKeepArriving(t *testing.T) {
	fleetStory(t, func(t *testing.T, f *fakeFleet) {
		const timeout = 5 * time.Minute
		var narrowed atomic.Bool
		c, err := New(Config{Addrs: []string{"east/1"}, Dial: func(ctx context.Context, addr string) (net.Conn, error) {
			conn, err := f.dial(ctx, addr)
			if err != nil {
				return nil, err
			}
			return newNarrowLink(conn, &narrowed), nil
		}})
		want(t, "error", err, nil)
		defer c.Close()
		table := c.Table("default")
		state := inventoryState{router: c.router, tables: map[inventory.Table]*Table{inventory.Carts: table, inventory.Items: table}}
		state.described.Store(&wire.Inventory{Cells: []string{"east", "west"}})
		fetch := func() kv.Code {
			d := state.backgroundDriver(timeout)
			d.cart.Cell = "west"
			return d.Exec(inventory.Items, kv.Command{Ops: []kv.Op{{Kind: kv.Add, Key: []byte(leftKey), By: 1}}, Timeout: timeout}).Code
		}
		fetch()
		narrowed.Store(true)
		fetched := make(chan kv.Code)
		go func() { fetched <- fetch() }()
		time.Sleep(probePatience + silenceLimit + 50*time.Millisecond)
		want(t, "the home is taken for silent", state.backgroundDriver(timeout).IsSilent([]byte(leftKey)), false)
		want(t, "the fetch", <-fetched, kv.OK)
		narrowed.Store(false)
		time.Sleep(timeout)
	})
}
