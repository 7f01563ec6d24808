package client

import (
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/cellstone/cellstone/internal/model/kv"
)

func TestABulkLoadIsNotFailedForItsCommonestTag(t *testing.T) {
	story(t, func(t *testing.T, f *fakeCell) {
		table := f.settledTable(Config{})
		capacity := rate.NewLimiter(5000, 100)
		f.script("a", func(_ kv.Command, run func() *kv.Result) *kv.Result {
			if !capacity.Allow() {
				return new(refusal)
			}
			return run()
		})
		end := time.Now().Add(25 * time.Second)
		var callers sync.WaitGroup
		var serial, failed atomic.Int64
		for range 8000 {
			callers.Go(func() {
				for time.Now().Before(end) {
					key := "{common}"
					if n := serial.Add(1); n%50 != 0 {
						key = strconv.FormatInt(n, 10)
					}
					if _, err := table.Add(t.Context(), key, 1); err != nil {
						failed.Add(1)
						time.Sleep(time.Second)
					}
				}
			})
		}
		callers.Wait()
		want(t, "calls that failed", failed.Load(), 0)
	})
}

// The client has too few of these calls for them to differ from a bulk load, which must be slowed and not failed.
func TestBulkCallsForARangeThatStaysFullAreRefusedAtOnce(t *testing.T) {
	for name, neighborsPerMs := range map[string]int{"alone": 0, "beside neighbors": 3} {
		t.Run(name, func(t *testing.T) {
			story(t, func(t *testing.T, f *fakeCell) {
				const lasts = 40 * time.Second
				table := f.settledTable(Config{})
				began, room, refill := time.Now(), 0, time.Time{}
				f.script("a", func(cmd kv.Command, run func() *kv.Result) *kv.Result {
					if string(cmd.Ops[0].Key) != "k" {
						return run()
					}
					if time.Since(refill) >= 10*time.Millisecond { // The pace varies, from 400 to 800 a second.
						room, refill = 4+4*int(time.Since(began)/time.Second%2), time.Now()
					}
					if room--; room < 0 {
						return new(refusal)
					}
					return run()
				})
				var neighbors sync.WaitGroup
				neighbors.Go(func() {
					want(t, "neighbors that failed", failures(t, offerKey(t, table, "neighbor", neighborsPerMs, lasts)), 0)
				})
				calls := offer(t, table, 1, lasts)
				neighbors.Wait()
				late, refused := 0, 0
				for i := range calls {
					if <-calls[i].done; calls[i].err != nil && calls[i].took > time.Second {
						late++
					} else if calls[i].err != nil {
						refused++
					}
				}
				if late > refused/10 || refused > len(calls)*2/5 {
					t.Errorf("of %d calls, %d failed late and %d at once", len(calls), late, refused)
				}
			})
		})
	}
}
