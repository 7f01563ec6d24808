//go:build e2e

package streambench

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/localfleet/fleettest"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

var (
	rate       = flag.Int("rate", 80_000, "checkout's writes a second, of which each of the two streams carries half")
	duration   = flag.Duration("duration", 20*time.Second, "how long it sells")
	idleTables = flag.Int("idle-tables", 0, "tables that share the streams, and that nobody writes to")
	items      = flag.Int("items", 50_000, "in checkout's stock")
	orderSize  = flag.Int("order-size", 300, "the bytes in each of checkout's orders")
	cells      = flag.Int("cells", 9, "in the fleet that is at rest")
)

const warmUp = 5 * time.Second

// BenchmarkStream runs `cellstone bench checkout`, which checks its own books, on two cells that stand by for each other.
// Meanwhile it samples the lag that status gives.
func BenchmarkStream(tb *testing.B) {
	b := newBench(tb, 2)
	b.createIdleTables()
	b.setDistance("east-1", "west-1")
	finish := b.sell(*rate)
	time.Sleep(warmUp)
	awaitProfiles, cores := b.profileIfAsked("east-1"), b.meterCores()
	var lags []time.Duration
	for end := time.Now().Add(*duration - warmUp); time.Now().Before(end); time.Sleep(70 * time.Millisecond) {
		lags = append(lags, b.lags()...)
	}
	b.ReportMetric(cores(), "cores")
	awaitProfiles()
	finish()
	slices.Sort(lags)
	b.ReportMetric(float64(lags[len(lags)/2].Milliseconds()), "lag-p50-ms")
	b.ReportMetric(float64(lags[len(lags)*99/100].Milliseconds()), "lag-p99-ms")
}

// BenchmarkRest measures a fleet that nobody uses.
func BenchmarkRest(tb *testing.B) {
	b := newBench(tb, *cells)
	b.createIdleTables()
	time.Sleep(warmUp)
	cores := b.meterCores()
	time.Sleep(*duration - warmUp)
	b.ReportMetric(cores(), "cores")
	b.profileIfAsked()()
}

func (b *bench) createIdleTables() {
	for i := range *idleTables {
		b.must(b.admin.CreateTable(b.Context(), adminapi.TableSpec{Name: fmt.Sprintf("idle-%d", i), Replicas: 3}))
	}
}

// sell starts checkout. The function that it returns waits for the end, and reports the figures.
func (b *bench) sell(writesPerSecond int, flags ...string) (finish func()) {
	var output, progress bytes.Buffer
	args := []string{"--dir", b.fleet.Dir(), "bench", "checkout", "--json", fmt.Sprintf("--items=%d", *items), "--duration", duration.String()}
	args = append(append(args, flags...), fmt.Sprintf("--rate=%d", writesPerSecond), fmt.Sprintf("--order-size=%d", *orderSize))
	load := exec.CommandContext(b.Context(), fleettest.PlainBinary(b), args...)
	load.Stdout, load.Stderr = &output, &progress
	b.must(load.Start())
	return func() {
		var result struct {
			Correct    bool
			Errors     float64 `json:"caller_errors"`
			PerCore    float64 `json:"writes_per_core_s"`
			WritesPerS float64 `json:"writes_per_s"`
			P99Ms      float64 `json:"p99_ms"`
		}
		if err := load.Wait(); err != nil || json.Unmarshal(output.Bytes(), &result) != nil || !result.Correct {
			b.Fatalf("checkout failed: %v\n%s\n%s", err, &progress, &output)
		}
		b.ReportMetric(result.WritesPerS, "writes/s")
		b.ReportMetric(result.P99Ms, "p99-ms")
		b.ReportMetric(result.PerCore, "writes/core-s")
		b.ReportMetric(result.Errors, "errors")
	}
}
