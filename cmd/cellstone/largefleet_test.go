//go:build e2e

package main

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/lab/localfleet"
	"github.com/cellstone/cellstone/internal/lab/localfleet/fleettest"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

var allShared = flag.Bool("all-shared", false, "in BenchmarkCreatingTablesUnderLoad, share every new table and send a twentieth of the load, to fit on fewer cores")

// BenchmarkCreatingTablesUnderLoad starts real fleets, and creates tables until there are 1,000. Meanwhile it
// counts the failed and the slowest writes to another table. The fleet of 27 cells needs about 32 cores.
//
//	go test -tags e2e ./cmd/cellstone -run NONE -bench CreatingTablesUnderLoad/27 -benchtime 1x
func BenchmarkCreatingTablesUnderLoad(b *testing.B) {
	for _, cells := range []int{3, 27} {
		b.Run(fmt.Sprint(cells, " cells"), func(b *testing.B) { createTablesUnderLoad(b, cells) })
	}
}

func upWithClient(b *testing.B, cells, nodes int) (*localfleet.Fleet, *client.Client) {
	f := fleettest.Up(b, localfleet.Spec{
		Shape:     localfleet.Shape{Cells: cells, Nodes: nodes, Domains: 3},
		NodeFlags: []string{"--no-disk-reserve", "--log-size=16MiB"},
	})
	addrs, err := f.Addrs()
	if err != nil {
		b.Fatal(err)
	}
	store, err := client.New(client.Config{Addrs: addrs, Token: f.Token()})
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { store.Close() })
	return f, store
}

func createTablesUnderLoad(b *testing.B, cells int) {
	f, store := upWithClient(b, cells, 3)
	addrs, err := f.Addrs()
	if err != nil {
		b.Fatal(err)
	}
	b.ReportMetric(steadyCores(b, f), "idle-cores-before")

	needSpans, pause := 16, 200*time.Millisecond // Fifteen get their own, and the next lays out the group that the rest share.
	if *allShared {
		needSpans, pause = 1, 20*pause
	}
	stop := keepCounting(b, store.Table("default"), pause)
	node := adminapi.Client{Addr: addrs[0], Token: f.Token()}
	b.ReportMetric(createTables(b, node, store, 0, needSpans, 1).Seconds(), "s/create-with-spans")
	b.ReportMetric(createTables(b, node, store, needSpans, 999, 8).Seconds(), "s/create-shared")
	stop()
	b.ReportMetric(steadyCores(b, f), "idle-cores-after")
}

// createTables creates the tables with some numbers, several at once, and writes to each. It returns the median time of a creation.
func createTables(b *testing.B, node adminapi.Client, store *client.Client, from, to, atOnce int) time.Duration {
	times := make([]time.Duration, to-from)
	var creators sync.WaitGroup
	for creator := range atOnce {
		creators.Go(func() {
			for i := from + creator; i < to && !b.Failed(); i += atOnce {
				name, asked := fmt.Sprint("table-", i), time.Now()
				spec := adminapi.TableSpec{Name: name, Replicas: 3}
				if *allShared {
					spec.Spans = adminapi.SpansShared
				}
				err := node.CreateTable(b.Context(), spec)
				if times[i-from] = time.Since(asked); err == nil {
					_, err = store.Table(name).Put(b.Context(), "key", []byte(name), client.IfAbsent())
				}
				if err != nil {
					b.Errorf("table %s: %v", name, err)
				}
				if i%200 == 199 {
					b.Logf("table %s took %v", name, times[i-from])
				}
			}
		})
	}
	creators.Wait()
	slices.Sort(times)
	b.Logf("%d tables after %v; the slowest took %v", to+1, b.Elapsed().Round(time.Second), times[len(times)-1])
	return times[len(times)/2]
}

// keepCounting adds to each of 400 counters after every pause, and checks each sum.
func keepCounting(b *testing.B, table *client.Table, pause time.Duration) (stop func()) {
	const counters = 400
	var writers sync.WaitGroup
	var stopped atomic.Bool
	var writes, failures atomic.Int64
	longest := make([]time.Duration, counters)
	for i := range counters {
		writers.Go(func() {
			time.Sleep(rand.N(pause))
			for done, failed := int64(0), int64(0); !stopped.Load(); time.Sleep(pause) {
				began := time.Now()
				result, err := table.Add(b.Context(), fmt.Sprint("counter-", i), 1)
				longest[i] = max(longest[i], time.Since(began))
				if writes.Add(1); err != nil {
					failures.Add(1)
					failed++
					continue
				}
				done++
				if sum, _ := strconv.ParseInt(string(result.Value), 10, 64); sum < done || sum > done+failed {
					b.Errorf("a counter is at %d after %d additions, and %d that failed", sum, done, failed)
				}
			}
		})
	}
	return func() {
		stopped.Store(true)
		writers.Wait()
		b.ReportMetric(float64(writes.Load()), "writes")
		b.ReportMetric(float64(failures.Load()), "failed-writes")
		b.ReportMetric(slices.Max(longest).Seconds(), "s/longest-write")
	}
}

// steadyCores returns how many cores a fleet's nodes use, once they have had time to settle to their load.
func steadyCores(b *testing.B, f *localfleet.Fleet) float64 {
	const period, ticksPerSecond = 5 * time.Second, 100
	nodes, err := f.Nodes()
	if err != nil {
		b.Fatal(err)
	}
	ticks := func() (sum float64) {
		for _, n := range nodes {
			stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", n.Process.PID))
			if err != nil {
				b.Fatal(err)
			}
			for _, userOrSystem := range strings.Fields(string(stat))[13:15] {
				used, _ := strconv.ParseFloat(userOrSystem, 64)
				sum += used
			}
		}
		return sum
	}
	time.Sleep(period)
	before := ticks()
	time.Sleep(period)
	return (ticks() - before) / ticksPerSecond / period.Seconds()
}
