//go:build e2e

package callers

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

var (
	clients       = flag.Int("clients", 2000, "how many clients start at once; each needs an open file for each node")
	nodes         = flag.Int("nodes", 9, "how many nodes they start on; each needs about two cores, and its clients as many")
	rangesPerNode = flag.String("ranges-per-node", "140", "the nodes' flag of that name")
)

// BenchmarkNewClients starts the clients on nine nodes with 1,260 ranges. Each writes as fast as it is answered, for 10 s.
func BenchmarkNewClients(b *testing.B) {
	for _, tls := range []bool{false, true} {
		b.Run(fmt.Sprint("tls=", tls), func(b *testing.B) {
			cell := startCell(b, *nodes, tls, "--memory=1GiB", "--log-size=128MiB", "--ranges-per-node="+*rangesPerNode)
			for b.Loop() {
				startCrowd(b, cell)
			}
		})
	}
}

// A writer is one client, which adds to counters of its own and checks every sum.
type writer struct {
	firstAnswer, longestWait time.Duration
	writes                   int
}

func (w *writer) run(ctx context.Context, b *testing.B, cfg client.Config, failures *atomic.Int64) {
	c, _ := client.New(cfg)
	defer c.Close()
	table, name, began := c.Table("default"), rand.Uint64(), time.Now()
	keys, sums := rand.NewZipf(rand.New(rand.NewPCG(name, 0)), 1.01, 10, 20_000), map[uint64]int64{}
	for last := began; ctx.Err() == nil; {
		key := keys.Uint64()
		result, err := table.Add(context.WithoutCancel(ctx), fmt.Sprint(name, "/", key), 1)
		if err != nil {
			if failures.Add(1) == 1 {
				b.Log("the first failure:", err)
			}
			name, sums = rand.Uint64(), map[uint64]int64{} // The write may yet take effect.
			continue
		}
		if sums[key]++; string(result.Value) != fmt.Sprint(sums[key]) {
			b.Errorf("a counter is %s, want %d", result.Value, sums[key])
		}
		if w.writes++; w.writes == 1 {
			w.firstAnswer = time.Since(began)
		}
		w.longestWait, last = max(w.longestWait, time.Since(last)), time.Now()
	}
}

func startCrowd(b *testing.B, finder adminapi.Finder) {
	const headStart, duration = 2 * time.Second, 10 * time.Second
	elections := func() float64 {
		time.Sleep(3 * time.Second) // For the reports.
		_, status, err := finder.Find(b.Context())
		if err != nil {
			b.Fatal(err)
		}
		b.ReportMetric(float64(status.Cells[0].Ranges), "ranges")
		return float64(status.Elections)
	}
	electionsBefore := elections()
	ctx, stop := context.WithTimeout(b.Context(), headStart+duration)
	defer stop()
	cfg := client.Config{Addrs: finder.Addrs, Token: finder.Token}
	var all sync.WaitGroup
	var failures atomic.Int64
	var regular writer
	all.Go(func() { regular.run(ctx, b, cfg, &failures) })
	time.Sleep(headStart)
	crowd := make([]writer, *clients)
	for i := range crowd {
		all.Go(func() { crowd[i].run(ctx, b, cfg, &failures) })
	}
	all.Wait()

	writes, firsts := 0, []time.Duration{0}
	for _, w := range crowd {
		writes, firsts = writes+w.writes, append(firsts, w.firstAnswer)
	}
	b.ReportMetric(elections()-electionsBefore, "elections")
	b.ReportMetric(float64(failures.Load()), "failed-calls")
	b.ReportMetric(float64(writes)/duration.Seconds(), "writes/s")
	b.ReportMetric(float64(slices.Max(firsts).Milliseconds()), "slowest-first-call-ms")
	b.ReportMetric(float64(regular.longestWait.Milliseconds()), "earlier-client-stall-ms")
}
