//go:build e2e

package redis_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cellstone/cellstone/client"
)

// BenchmarkPipelinedSET compares redis-benchmark at one node with the Go client, on one cell
// of three nodes and with as many writes in flight. They take turns, and each has its median.
//
//	go test -tags e2e -run '^$' -bench PipelinedSET ./internal/server/redis
func BenchmarkPipelinedSET(b *testing.B) {
	const connections, rounds = 50, 5
	fleet, nodes := startFleet(b, false)
	c, err := client.Dial(b.Context(), client.Config{Addrs: []string{nodes[0].Addr}, Token: fleet.Token()})
	must(b, err)
	defer c.Close()
	for _, shape := range []struct{ depth, keys int }{{16, 1e6}, {64, 1e6}, {256, 1e6}, {64, 1}} {
		b.Run(fmt.Sprintf("depth=%d/keys=%d", shape.depth, shape.keys), func(b *testing.B) {
			const writes = 512_000
			var listener, direct []float64
			for range rounds {
				out := targetOf(fleet, nodes[0]).tool(b, "redis-benchmark", "", fmt.Sprintf("-q -t set -n %d -c %d -P %d -r %d", writes, connections, shape.depth, shape.keys))
				perSecond, err := strconv.ParseFloat(rate.FindStringSubmatch(out)[1], 64)
				must(b, err)
				listener, direct = append(listener, perSecond), append(direct, putRate(b, c.Table("default"), writes, connections*shape.depth, shape.keys))
			}
			slices.Sort(listener)
			slices.Sort(direct)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(listener[rounds/2], "redis-sets/s")
			b.ReportMetric(direct[rounds/2], "go-puts/s")
			b.ReportMetric(listener[rounds/2]/direct[rounds/2], "ratio")
		})
	}
}

// putRate writes what redis-benchmark does, and starts each write as soon as another ends.
func putRate(b *testing.B, table *client.Table, writes, inFlight, keys int) float64 {
	var started atomic.Int64
	var lines sync.WaitGroup
	var next func(client.Result, error)
	next = func(_ client.Result, err error) {
		if err != nil {
			b.Error(err)
		}
		if err != nil || started.Add(1) > int64(writes) {
			lines.Done()
			return
		}
		table.Start(b.Context(), []client.Op{client.Put(fmt.Sprintf("key:%012d", rand.IntN(keys)), []byte("VXK"))}, nil, next)
	}
	began := time.Now()
	lines.Add(inFlight)
	for range inFlight {
		next(client.Result{}, nil)
	}
	lines.Wait()
	return float64(writes) / time.Since(began).Seconds()
}
