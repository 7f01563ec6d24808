package check

import (
	"testing"

	"github.com/cellstone/checker/internal/history"
)

func TestDemandsOnKeepers(t *testing.T) {
	const window = 10 * history.Second
	record := func() *history.History {
		h := &history.History{Waits: true}
		for at := start; at < start+window; at += tick {
			h.Calls = append(h.Calls, history.Call{Kind: history.Write, Protocol: history.Go, Limit: 2 * history.Second,
				Begin: at, End: at + tick, Outcome: history.OK, Cell: "east-1"})
			h.Carts = append(h.Carts, &history.Cart{Deep: true, From: "east-1", Calls: []history.CartCall{{Begin: at, Outcome: history.OK}}})
		}
		return h
	}
	failCarts := func(n int) func(*history.History) {
		return func(h *history.History) {
			for _, cart := range h.Carts[:n] {
				cart.Calls[0].Outcome = history.Unknown
			}
		}
	}
	for _, tt := range []struct {
		name, demand string
		plant        func(*history.History)
		broken       bool
	}{
		{"all are prompt", "prompt:east-1", func(*history.History) {}, false},
		{"one is slow", "prompt:east-1", func(h *history.History) { h.Calls[9].End += history.Second }, true},
		{"one fails", "prompt:east-1", func(h *history.History) { h.Calls[9].Outcome = history.Unknown }, true},
		{"none waited", "prompt:east-1", func(h *history.History) { h.Waits = false }, true},
		{"a lost cell's ledger does not open", "prompt:east-1:failed-over", func(h *history.History) {
			h.Calls[9].Key, h.Calls[9].Outcome = 1, history.Refused
		}, true},
		{"1% of the carts fail", "checkout:east-1", failCarts(5), false},
		{"more fail", "checkout:east-1", failCarts(6), true},
	} {
		t.Run(tt.name, func(t *testing.T) {
			c := &checker{History: record(), checked: map[string]int{}, broken: map[string][]string{}}
			tt.plant(c.History)
			if c.checkServing(history.Note{Command: "env SERVING=" + tt.demand, Begin: start, End: start + window}); len(c.broken) > 0 != tt.broken {
				t.Errorf("broken: %v", c.broken)
			}
		})
	}
}
