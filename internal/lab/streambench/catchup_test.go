//go:build e2e

package streambench

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/lab/fault"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

var stall = flag.Duration("stall", 10*time.Second, "how long the link is too narrow for the streams")

// BenchmarkCatchUp narrows the link between two selling cells, and times their streams from when it is wide again until
// both are current. The sale must last that long, so -duration must be well over -stall.
func BenchmarkCatchUp(tb *testing.B) {
	b := newBench(tb, 2)
	b.setDistance("east-1", "west-1")
	keys := []string{b.keyAt("east-1"), b.keyAt("west-1")}
	began, finish := time.Now(), b.sell(*rate, "--remote-reads=0")
	time.Sleep(warmUp)
	_, err := b.fleet.SetLink("east-1", "west-1", fault.Link{Delay: *roundTrip / 2, Rate: 2e6})
	b.must(err)
	time.Sleep(*stall)
	b.setDistance("east-1", "west-1")
	widened, awaitProfiles := time.Now(), b.profileIfAsked("east-1")
	speeds := make([]float64, len(keys))
	var timers errgroup.Group
	for i, key := range keys {
		timers.Go(func() (err error) { speeds[i], err = b.timeCatchUp(key); return err })
	}
	b.must(timers.Wait())
	if time.Since(began) > *duration {
		b.Logf("the sale ended before the streams had caught up, so their rate is overstated")
	}
	b.ReportMetric(time.Since(widened).Seconds(), "catch-up-s")
	b.ReportMetric(slices.Min(speeds)*float64(*rate/2), "copied-writes/s")
	awaitProfiles()
	finish()
}

// timeCatchUp waits until a key's standby is current. It returns how many seconds of the home's writes that took in each second,
// after the first fifth of its backlog. Until then its window was still opening.
func (b *bench) timeCatchUp(key string) (speed float64, _ error) {
	const current = 500 * time.Millisecond
	var backlog time.Duration
	var from, fromWatermark time.Time
	for ; ; time.Sleep(20 * time.Millisecond) {
		result, err := b.table.Get(b.Context(), key, client.Remote())
		if b.Context().Err() != nil {
			return 0, err
		} else if err != nil || !result.Remote {
			continue
		}
		watermark := time.UnixMicro(int64(result.Watermark))
		behind := time.Since(watermark)
		switch backlog = max(backlog, behind); {
		case behind < current:
			return watermark.Sub(fromWatermark).Seconds() / time.Since(from).Seconds(), nil
		case behind > backlog*4/5:
			from, fromWatermark = time.Now(), watermark
		}
	}
}

// keyAt returns a key whose home is in a cell.
func (b *bench) keyAt(cell string) string {
	for i := 0; ; i++ {
		key := fmt.Sprint("probe-", i)
		result, err := b.table.Put(b.Context(), key, []byte("probe"))
		if b.must(err); result.Cell == cell {
			return key
		}
	}
}

// lags returns the lag that status gives for each stream. One that is unknown counts as an hour.
func (b *bench) lags() (lags []time.Duration) {
	status, err := b.admin.Status(b.Context())
	b.must(err)
	for _, s := range status.Streams {
		if s.Lag == nil {
			s.Lag = new(adminapi.MillisOf(time.Hour))
		}
		lags = append(lags, s.Lag.Duration())
	}
	return lags
}
