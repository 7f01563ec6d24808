//go:build e2e

package main

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cellstone/cellstone/client"
)

// BenchmarkAQuietFleet measures the share of a core that a node uses when it is idle, and at 30 writes and 30 reads a
// second. The latter is each node's part of the festival's peak in a fleet of 40,000. Three cells of 38 need 16 cores.
//
//	go test -tags e2e ./cmd/cellstone -run NONE -bench AQuietFleet/3_cells_of_38 -benchtime 1x
func BenchmarkAQuietFleet(b *testing.B) {
	for _, shape := range []struct{ cells, nodes int }{{3, 6}, {3, 38}, {27, 3}, {9, 38}} {
		b.Run(fmt.Sprintf("%d cells of %d", shape.cells, shape.nodes), func(b *testing.B) {
			f, store := upWithClient(b, shape.cells, shape.nodes)
			nodes := shape.cells * shape.nodes
			b.ReportMetric(100*steadyCores(b, f)/float64(nodes), "idle-%core/node")
			stop := keepTrickling(b, store.Table("default"), 30*nodes)
			b.ReportMetric(100*steadyCores(b, f)/float64(nodes), "loaded-%core/node")
			stop()
		})
	}
}

// keepTrickling adds to counters at random times, reads each back, and checks both answers.
func keepTrickling(b *testing.B, table *client.Table, writesPerSecond int) (stop func()) {
	var writers sync.WaitGroup
	var writes atomic.Int64
	stopped, began := make(chan struct{}), time.Now()
	for i := range writesPerSecond {
		writers.Go(func() {
			key := fmt.Sprint("counter-", i)
			for sum := 1; ; sum++ {
				select {
				case <-stopped:
					return
				case <-time.After(time.Duration(rand.ExpFloat64() * float64(time.Second))):
				}
				added, addErr := table.Add(b.Context(), key, 1)
				read, readErr := table.Get(b.Context(), key)
				if want := fmt.Sprint(sum); string(added.Value) != want || string(read.Value) != want {
					b.Errorf("a counter went to %q (%v) and was read as %q (%v), want %s", added.Value, addErr, read.Value, readErr, want)
					return
				}
				writes.Add(1)
			}
		})
	}
	return func() {
		close(stopped)
		writers.Wait()
		b.ReportMetric(float64(writes.Load())/time.Since(began).Seconds(), "writes/s")
	}
}
