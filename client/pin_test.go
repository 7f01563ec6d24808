package client

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
)

// replaceTable has every cell know of a new table with the same name, home and epoch.
func (f *fakeFleet) replaceTable() {
	span := homed(0, half-1, 1, "east", "west").AfterDrops(1)
	span.Home.Table++
	f.tell(span, "east", "west", "north")
}

// The client's routes still lead to the dropped table, whose range is stopped under the call.
func TestWorkThatBeginsAfterATableIsReplacedUsesTheNewOne(t *testing.T) {
	fleetStory(t, func(t *testing.T, f *fakeFleet) {
		table := f.table(Config{}, "east/1")
		startBurst(t.Context(), table, leftKey, 1).mustSucceed(t)
		dropped := f.cell("east").spans[0].Home.Table
		f.replaceTable()
		f.with("east", func(c *fleetCell) {
			c.refuse = func(cmd kv.Command) *kv.Result {
				if cmd.Table == dropped {
					return &kv.Result{Code: kv.Interrupted}
				}
				return nil
			}
		})
		if _, err := table.Pinned().Get(t.Context(), leftKey); err != nil {
			t.Error(err)
		}
	})
}

func TestALateAnswerOfADroppedTableIsNotTakenForItsSuccessors(t *testing.T) {
	fleetStory(t, func(t *testing.T, f *fakeFleet) {
		table := f.table(Config{}, "east/1")
		startBurst(t.Context(), table, leftKey, 1).mustSucceed(t)
		f.with("east", func(c *fleetCell) { c.withhold = func(kv.Command) time.Duration { return 5 * time.Second } })
		time.AfterFunc(time.Second, func() {
			f.replaceTable()
			f.with("east", func(c *fleetCell) { c.withhold, c.refusal = nil, kv.NoQuorum })
		})
		wantError(t, errOf(table.Pinned().Get(t.Context(), leftKey)), ErrRefused, "no_quorum")
	})
}
