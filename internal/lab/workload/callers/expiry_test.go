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
)

var (
	lasting    = flag.Int("lasting", 1_000_000, "how many keys BenchmarkExpiry gives a ttl of a day")
	expiryRate = flag.Int("expiry-rate", 50_000, "how many keys expire in each second of BenchmarkExpiry")
	shortTTL   = flag.Duration("ttl", 5*time.Second, "their mean ttl")
	expiryTime = flag.Duration("expiry-time", 20*time.Second, "for how long they are written")
)

// BenchmarkExpiry measures how long after their time expiries reach a consumer of the feed, beside many keys that are not due.
func BenchmarkExpiry(b *testing.B) {
	cell := startCell(b, 3, false)
	mustRun(b.Context(), b, cell, "table", "alter", "default", "--feed", "1h")
	table := dial(b, cell).Table("default")
	putAtRate(b, table, "lasting:", *lasting, 100_000, func() time.Duration { return 24 * time.Hour })
	for b.Loop() {
		keys := *expiryRate * int(*expiryTime/time.Second)
		ctx, cancel := context.WithTimeout(b.Context(), *expiryTime+2**shortTTL+2*time.Minute)
		feed := must(table.Changes(ctx, client.FeedOptions{}))
		var consumer sync.WaitGroup
		var late []time.Duration
		consumer.Go(func() { late = awaitExpiries(ctx, b, feed, keys) })
		before, _ := cpuSeconds(b, cell)
		putAtRate(b, table, fmt.Sprintf("%x:", rand.Uint32()), keys, *expiryRate, func() time.Duration { return *shortTTL/2 + rand.N(*shortTTL) })
		consumer.Wait()
		if cancel(); b.Failed() {
			b.FailNow()
		}
		after, _ := cpuSeconds(b, cell)
		slices.Sort(late)
		b.ReportMetric(late[keys/2].Seconds(), "p50-s")
		b.ReportMetric(late[keys*99/100].Seconds(), "p99-s")
		b.ReportMetric(late[keys-1].Seconds(), "worst-s")
		b.ReportMetric((after-before)/float64(keys)*1e6, "node-µs/key")
	}
}

func putAtRate(b *testing.B, table *client.Table, prefix string, keys, rate int, ttl func() time.Duration) {
	began, places, value := time.Now(), make(chan struct{}, 8192), make([]byte, 40)
	var all sync.WaitGroup
	var failed atomic.Int64
	for i := range keys {
		time.Sleep(time.Duration(i)*time.Second/time.Duration(rate) - time.Since(began))
		places <- struct{}{}
		all.Add(1)
		table.Start(context.Background(), []client.Op{client.Put(fmt.Sprint(prefix, i), value, client.TTL(ttl()))}, nil, func(_ client.Result, err error) {
			if err != nil && failed.Add(1) == 1 {
				b.Error(err)
			}
			<-places
			all.Done()
		})
	}
	all.Wait()
	b.ReportMetric(float64(keys)/time.Since(began).Seconds(), "writes/s")
}

// awaitExpiries returns how late each was. It fails unless each follows its key's write, once, and comes no sooner than its time.
func awaitExpiries(ctx context.Context, b *testing.B, feed *client.Feed, keys int) (late []time.Duration) {
	expiries := map[string]time.Time{}
	for len(late) < keys {
		batch, err := feed.Next(ctx)
		if err != nil {
			b.Errorf("after %d expiries of %d: %v", len(late), keys, err)
			return nil
		}
		now := time.Now()
		for _, c := range batch.Changes {
			if due, written := expiries[c.Key]; !c.Expired {
				expiries[c.Key] = c.Expires
			} else if delete(expiries, c.Key); !written || now.Before(due.Add(-100*time.Millisecond)) {
				b.Errorf("%s expired at %v, and was due at %v", c.Key, now, due)
				return nil
			} else {
				late = append(late, now.Sub(due))
			}
		}
	}
	return late
}
