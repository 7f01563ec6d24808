package client

import (
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/bubble"
	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/model/kv"
)

func TestNewCartsLeaveASilentRegionWithinASecondAndComeBack(t *testing.T) {
	for _, pause := range []time.Duration{time.Millisecond, probeLifetime - time.Millisecond, time.Minute} {
		bubble.Test(t, func(t *testing.T) {
			var silent sync.Map
			var chooser cellChooser
			chooser.init(func() []string { return []string{"east-1", "east-2", "east-3", "west-1"} }, func(cell string) ([]inventory.Shard, *Error) {
				if _, is := silent.Load(cell); is {
					time.Sleep(probeTimeout)
					return nil, reasonSilence.as(ErrRefused)
				}
				time.Sleep(map[bool]time.Duration{false: time.Millisecond, true: 3 * far}[cell == "west-1"])
				return []inventory.Shard{{Cell: cell}}, nil
			})
			defer time.Sleep(probeTimeout)

			// settle makes ids for a while. It returns when the last one for another cell was made, and the longest wait.
			settle := func(cell string) (lastElsewhere, longestWait time.Duration) {
				for began := time.Now(); time.Since(began) < 10*time.Second; {
					time.Sleep(pause)
					asked := time.Now()
					usable, err := chooser.choose(t.Context(), asked.Add(time.Minute))
					want(t, "error", err, nil)
					if longestWait = max(longestWait, time.Since(asked)); usable[0].Cell != cell {
						lastElsewhere = time.Since(began)
					}
				}
				return lastElsewhere, longestWait
			}
			elsewhere, wait := settle("east-1")
			wantAtMost(t, "time in a healthy fleet", elsewhere+wait, time.Millisecond)

			for _, cell := range []string{"east-1", "east-2", "east-3"} {
				silent.Store(cell, true)
			}
			elsewhere, wait = settle("west-1")
			wantAtMost(t, "time to leave", elsewhere+wait, time.Second)

			silent.Store("west-1", true)
			time.Sleep(time.Second)
			_, err := chooser.choose(t.Context(), time.Now().Add(5*time.Second))
			want(t, "refused with no cell", errors.Is(err, ErrRefused), true)

			silent.Clear()
			elsewhere, _ = settle("east-1")
			wantAtMost(t, "time to come back", elsewhere, failureLifetime)
		})
	}
}

// Such a write has no request ID, so a second attempt could apply it twice, or be refused though the first took effect.
func TestAnInventorysWriteIsNeverSentAgainWhileInDoubt(t *testing.T) {
	for name, fault := range map[string]func(*fleetCell){
		"silent":      func(c *fleetCell) { c.silent = true },
		"interrupted": func(c *fleetCell) { c.refusal = kv.Interrupted },
	} {
		fleetStory(t, func(t *testing.T, f *fakeFleet) {
			c := f.client(Config{}, "east/1")
			state := inventoryState{router: c.router, tables: map[inventory.Table]*Table{inventory.Carts: c.Table("default")}}
			add := kv.Command{Ops: []kv.Op{{Kind: kv.Add, Key: []byte(leftKey), By: 1}}, Timeout: time.Minute}
			exec := func() kv.Code { return state.backgroundDriver(time.Minute).Exec(inventory.Carts, add).Code }
			want(t, "code", exec(), kv.OK)
			want(t, "request ID", f.cell("east").commands[0].ID, kv.RequestID{})

			f.with("east", fault)
			time.AfterFunc(time.Second, func() { f.tell(homed(0, half-1, 2, "west", ""), "west") })
			want(t, "code from a home that is "+name, exec(), kv.Interrupted)
			wantAtMost(t, "commands in the old home", len(f.cell("east").commands), 2)
			want(t, "commands in the new home", len(f.cell("west").commands), 0)
		})
	}
}
