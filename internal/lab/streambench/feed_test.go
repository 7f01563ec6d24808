//go:build e2e

package streambench

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

var (
	feedMB     = flag.Int("feed-mb", 150, "how far the feed's consumers are behind")
	feedShares = flag.Int("feed-shares", 1, "how many consumers divide the feed")
)

// BenchmarkFarFeed times consumers in one cell that catch up with the feed of a table in another. They check every change.
func BenchmarkFarFeed(tb *testing.B) {
	const writers, valueSize = 32, 1000
	b := newBench(tb, 2)
	b.must(b.admin.CreateTable(b.Context(), adminapi.TableSpec{
		Name: "orders", Replicas: 3, Home: "east-1", NoStandby: true, Feed: adminapi.MillisOf(time.Hour),
	}))
	near := b.dialFrom("east-1").Table("orders")
	feed, err := near.Changes(b.Context(), client.FeedOptions{})
	b.must(err)

	noise := make([]byte, 1<<20)
	rand.NewChaCha8([32]byte{}).Read(noise)
	valueOf := func(n int) []byte { return noise[n%(len(noise)-valueSize):][:valueSize] }
	each := *feedMB * 1e6 / valueSize / writers
	var writing errgroup.Group
	for writer := range writers {
		writing.Go(func() (err error) {
			for n := 0; n < each && err == nil; {
				var puts []client.Op
				for end := min(each, n+1+rand.N(8)); n < end; n++ {
					puts = append(puts, client.Put(fmt.Sprintf("{%d}/%d", writer, n), valueOf(n)))
				}
				_, err = near.Txn(b.Context(), puts)
			}
			return err
		})
	}
	b.must(writing.Wait())

	b.setDistance("east-1", "west-1")
	far, began := b.dialFrom("west-1").Table("orders"), time.Now()
	var next [writers]int // Each writer has one tag, so only one consumer has its changes.
	var reading errgroup.Group
	for share := range *feedShares {
		reading.Go(func() error {
			consumer, err := far.Changes(b.Context(), client.FeedOptions{After: feed.Cursor(), Share: share, Shares: *feedShares})
			for batch := (client.ChangeBatch{}); err == nil && !batch.CaughtUp; {
				batch, err = consumer.Next(b.Context())
				for _, c := range batch.Changes {
					var writer, n int
					if fmt.Sscanf(c.Key, "{%d}/%d", &writer, &n); n != next[writer] || !bytes.Equal(c.Value, valueOf(n)) {
						return fmt.Errorf("%s came in place of write %d, or has another value", c.Key, next[writer])
					}
					next[writer]++
				}
			}
			return err
		})
	}
	b.must(reading.Wait())
	b.ReportMetric(float64(*feedMB)/time.Since(began).Seconds(), "MB/s")
	for writer, got := range next {
		if got != each {
			b.Errorf("writer %d made %d changes, and %d were delivered", writer, each, got)
		}
	}
}

// dialFrom returns a client that is as far from the other cells as one of them is.
func (b *bench) dialFrom(cell string) *client.Client {
	nodes, err := b.fleet.Nodes(cell)
	b.must(err)
	dial, err := b.fleet.DialFrom(b.Context(), nodes[0].Name)
	b.must(err)
	c, err := client.Dial(b.Context(), client.Config{Addrs: []string{nodes[0].Addr}, Token: b.fleet.Token(), Dial: dial, Timeout: time.Minute})
	b.must(err)
	b.Cleanup(func() { c.Close() })
	return c
}
