//go:build e2e

package streambench

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/fault"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

var stall = flag.Duration("stall", 10*time.Second, "how long the link is too narrow for the streams")

// BenchmarkCatchUp narrows the link between two selling cells, and times their streams from when it is wide again until
// both are current. The sale must last that long, so -duration must be well over -stall.
func BenchmarkCatchUp(tb *testing.B) {
	const current = 500 * time.Millisecond
	b := newBench(tb, 2)
	b.setDistance("east-1", "west-1")
	began, finish := time.Now(), b.sell(*rate, "--remote-reads=0")
	time.Sleep(warmUp)
	_, err := b.fleet.SetLink("east-1", "west-1", fault.Link{Delay: *roundTrip / 2, Rate: 2e6})
	b.must(err)
	time.Sleep(*stall)
	behind := slices.Max(b.lags())
	b.setDistance("east-1", "west-1")
	widened, awaitProfiles := time.Now(), b.profileIfAsked("east-1")
	for slices.Max(b.lags()) > current {
		time.Sleep(20 * time.Millisecond)
	}
	took := time.Since(widened)
	if time.Since(began) > *duration {
		b.Logf("the sale ended before the streams had caught up, so their rate is overstated")
	}
	b.ReportMetric(took.Seconds(), "catch-up-s")
	b.ReportMetric(float64(*rate/2)*(behind+took-current).Seconds()/took.Seconds(), "copied-writes/s")
	awaitProfiles()
	finish()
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
