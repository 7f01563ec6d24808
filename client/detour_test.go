package client

import (
	"context"
	"testing"
	"time"
)

// addFor adds to the left key, one call after another, and returns how many calls it made. The slowest must take less than limit.
func addFor(t *testing.T, table *Table, d, limit time.Duration) (calls int64) {
	t.Helper()
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
		began := time.Now()
		if _, err := table.Add(t.Context(), leftKey, 1); err != nil || time.Since(began) > limit {
			t.Fatalf("a call ended in %v after %v", err, time.Since(began))
		}
		calls++
	}
	return calls
}

func TestCallsGoRoundACutThroughAnotherCellUntilItHeals(t *testing.T) {
	fleetStory(t, func(t *testing.T, f *fakeFleet) {
		const roundTrip = 80 * time.Millisecond
		for name := range f.cells {
			f.with(name, func(c *fleetCell) { c.roundTrip = roundTrip })
		}
		table := f.table(Config{}, "west/1")
		calls := addFor(t, table, time.Second, time.Second)
		f.with("east", func(c *fleetCell) { c.cut = true })
		calls += addFor(t, table, 3*time.Second, 2*time.Second)
		calls += addFor(t, table, 4*tryDirectEvery, 2*roundTrip)

		relay := "west"
		if f.cell("north").tunnels > f.cell("west").tunnels {
			relay = "north"
		}
		f.with(relay, func(c *fleetCell) { c.silent = true })
		calls += addFor(t, table, 3*tryDirectEvery, 3*time.Second)

		f.with("east", func(c *fleetCell) { c.cut = false })
		calls += addFor(t, table, 2*tryDirectEvery, time.Second)
		before := f.cell("east").tunneled
		calls += addFor(t, table, 2*tryDirectEvery, 2*roundTrip)
		if tunneled := f.cell("east").tunneled - before; tunneled > 0 || f.counter(leftKey) != calls {
			t.Errorf("%d frames were tunneled after the cut had healed, and %d calls added %d", tunneled, calls, f.counter(leftKey))
		}
	})
}

func TestADeadCellCostsTheOthersFewTunnels(t *testing.T) {
	fleetStory(t, func(t *testing.T, f *fakeFleet) {
		table := f.table(Config{}, "west/1")
		addFor(t, table, time.Second, time.Second)
		f.with("east", func(c *fleetCell) { c.silent = true })
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		table.Get(ctx, leftKey)
		if tunnels := f.cell("west").tunnels + f.cell("north").tunnels; tunnels == 0 || tunnels > 20 {
			t.Errorf("in a minute, the client asked for %d tunnels", tunnels)
		}
	})
}
