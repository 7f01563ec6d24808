package overload

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/lab/check/history"
	"github.com/cellstone/cellstone/internal/lab/testcell"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

// serve waits until each group has had some more writes answered.
func serve(t *testing.T, groups Groups) {
	t.Helper()
	for _, g := range groups {
		for from := time.Now(); (Groups{g}).Between(from, time.Now()).OK < 100; time.Sleep(Tick) {
			if time.Since(from) > 3*time.Minute {
				t.Fatalf("%s is not served: %+v", g.Name, Groups{g}.Between(from, time.Now()))
			}
		}
	}
}

func TestTheBooksBalanceAcrossAFailureAndCatchAForgery(t *testing.T) {
	t.Run("async", func(t *testing.T) { balanceTheBooks(t, false) })
	t.Run("blocking", func(t *testing.T) { balanceTheBooks(t, true) })
}

func balanceTheBooks(t *testing.T, blocking bool) {
	cell, began := testcell.New(t), time.Now()
	cfg := client.Config{Addrs: cell.Addrs, Dial: wire.DialTCP}
	c, err := New(Config{Client: cfg, Servers: 2, Blocking: blocking})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	for _, kind := range []Kind{{Name: "polite", Table: "default"}, {Name: "rude", Table: "default", Rude: true}} {
		g := c.Add(kind)
		g.Divide(func(key string) string { return key[len(key)-1:] })
		g.Offer(200)
	}
	serve(t, c.Groups())
	if err := cell.Stop("n1"); err != nil {
		t.Fatal(err)
	}
	serve(t, c.Groups())
	c.Close()
	if all := c.Groups().Between(began, time.Now().Add(Tick)); c.Pending() != 0 || all.Offered != all.OK+all.Refused+all.Unknown || all.Offered != all.Reads+all.LostReads {
		t.Errorf("%d are pending, and the tally is %+v", c.Pending(), all)
	}
	all, sum := c.Groups().Between(began, time.Now().Add(Tick)), Part{}
	for _, part := range all.Parts {
		sum = Part{OK: sum.OK + part.OK, Reads: sum.Reads + part.Reads}
	}
	if len(all.Parts) < 2 || sum != (Part{OK: all.OK, Reads: all.Reads}) {
		t.Errorf("%d writes and %d reads were answered, and the parts are %v", all.OK, all.Reads, all.Parts)
	}

	auditor, _ := client.New(cfg)
	defer auditor.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	expect := func(g *Group, mayDrop bool, want ...history.Check) {
		t.Helper()
		var found history.Findings
		err := g.Audit(ctx, auditor, func(string) bool { return mayDrop }, &found)
		if err != nil || len(found) != len(want) || slices.ContainsFunc(want, func(c history.Check) bool { return !found.Has(c) }) {
			t.Errorf("%s: got %v, %v; want %v", g.Name, found, err, want)
		}
	}
	for _, g := range c.Groups() {
		expect(g, false)
		_, told := g.books.newOrder()
		*told = kv.Answered
		g.books.items[0][kv.Answered] += g.books.items[0][kv.Unknown] + 1
		expect(g, false, history.WriteLost, history.StockNotConserved)
		*g.books.told(slices.Index(g.books.pages[0][:], kv.Answered)) = kv.Refused
		expect(g, true, history.RefusalApplied)
	}
}

func TestARateThatFallsForgetsNothingOverdue(t *testing.T) {
	s := newSchedule(1, 0, 0)
	s.setRate(1000, 0)
	due := s.next
	if s.setRate(1, time.Minute); s.next != due {
		t.Errorf("the next was due at %v, and now at %v", due, s.next)
	}
	s.setRate(0, time.Minute)
	if s.setRate(1000, time.Hour); s.next < time.Hour {
		t.Errorf("after an hour with no load, the next is due at %v", s.next)
	}
}
