//go:build e2e

package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "github.com/cellstone/cellstone/api/cellstone/v1"
	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/lab/localfleet"
	"github.com/cellstone/cellstone/internal/lab/localfleet/fleettest"
)

var (
	feedLoad  = flag.String("feed-load", "--rate=100000 --duration=10s --items=200000", "the flags of BenchmarkFeed's `bench checkout`")
	feedCells = flag.Int("feed-cells", 1, "the cells of its fleet")
)

// A changeReader gives the keys of a feed's next changes to visit.
type changeReader func(ctx context.Context, visit func(key string)) (caughtUp bool, err error)

// BenchmarkFeed runs the checkout benchmark on a new fleet with no feed, and then with a feed and one consumer of each kind.
// Probes among the checkout writes time the way from an acknowledgment to its delivery. The consumer then reads it all again.
func BenchmarkFeed(b *testing.B) {
	for _, way := range []string{"none", "Go", "gRPC"} {
		b.Run(way, func(b *testing.B) {
			f := feedBench{B: b, way: way, fleet: fleettest.Up(b, localfleet.Spec{Shape: localfleet.Shape{Cells: *feedCells, Nodes: 3, Domains: 3}})}
			if way == "none" {
				f.sell()
			} else {
				f.sellAndFollow()
			}
		})
	}
}

type feedBench struct {
	*testing.B
	way   string
	fleet *localfleet.Fleet
	table *client.Table
}

func (f *feedBench) must(err error) {
	if f.Helper(); err != nil {
		f.Fatal(err)
	}
}

func (f *feedBench) command(args ...string) (reply map[string]any) {
	out, err := exec.Command(fleettest.Binary(f), append(args, "--json", "--dir", f.fleet.Dir())...).Output()
	if err != nil {
		f.Fatalf("%v: %.2000s", err, out)
	}
	f.must(json.Unmarshal(out, &reply))
	return reply
}

func (f *feedBench) sell() {
	report := f.command(append([]string{"bench", "checkout"}, strings.Fields(*feedLoad)...)...)
	for _, name := range []string{"writes_per_s", "writes_per_core_s", "p50_ms", "p99_ms"} {
		f.ReportMetric(report[name].(float64), name)
	}
}

func (f *feedBench) sellAndFollow() {
	f.command("table", "alter", "default", "--feed=1h")
	start := f.command("changes")["cursor"].(string)
	addrs, err := f.fleet.Addrs()
	f.must(err)
	c, err := client.New(client.Config{Addrs: addrs, Token: f.fleet.Token()})
	f.must(err)
	defer c.Close()
	f.table = c.Table("default")

	var acknowledged, delivered sync.Map
	var running sync.WaitGroup
	probing, stopProbing := context.WithCancel(f.Context())
	reading, stopReading := context.WithCancel(f.Context())
	running.Go(func() {
		for i := 0; probing.Err() == nil; i++ {
			key := fmt.Sprint("probe-", i)
			f.table.Start(reading, []client.Op{client.Put(key, []byte("v"))}, nil, func(_ client.Result, err error) {
				if err == nil {
					acknowledged.Store(key, time.Now())
				}
			})
			time.Sleep(2 * time.Millisecond)
		}
	})
	next := f.readerFrom(start)
	running.Go(func() {
		for err := error(nil); err == nil; {
			_, err = next(reading, func(key string) {
				if strings.HasPrefix(key, "probe-") {
					delivered.Store(key, time.Now())
				}
			})
		}
	})
	f.sell()
	stopProbing()
	time.Sleep(time.Second)
	stopReading()
	running.Wait()
	f.reportDelays(&acknowledged, &delivered)
	f.readAgain(start)
}

func (f *feedBench) reportDelays(acknowledged, delivered *sync.Map) {
	var delays []time.Duration
	for key, at := range acknowledged.Range {
		arrived, ok := delivered.Load(key)
		if !ok {
			f.Fatalf("%s was not delivered", key)
		}
		delays = append(delays, arrived.(time.Time).Sub(at.(time.Time)))
	}
	slices.Sort(delays)
	f.ReportMetric(delays[len(delays)/2].Seconds()*1000, "delivery_p50_ms")
	f.ReportMetric(delays[len(delays)*99/100].Seconds()*1000, "delivery_p99_ms")
}

func (f *feedBench) readAgain(start string) {
	began, changes, next := time.Now(), 0, f.readerFrom(start)
	for caughtUp, err := false, error(nil); !caughtUp; f.must(err) {
		caughtUp, err = next(f.Context(), func(string) { changes++ })
	}
	f.ReportMetric(float64(changes)/time.Since(began).Seconds(), "replayed_per_s")
}

func (f *feedBench) readerFrom(cursor string) changeReader {
	if f.way == "gRPC" {
		call := changesOverGRPC(f, f.fleet)
		return func(ctx context.Context, visit func(string)) (bool, error) {
			resp, err := call(ctx, &pb.ChangesRequest{Cursor: cursor, Wait: durationpb.New(time.Second)})
			for _, change := range resp.GetChanges() {
				visit(change.GetKey())
			}
			cursor = resp.GetCursor()
			return !resp.GetMore(), err
		}
	}
	feed, err := f.table.Changes(f.Context(), client.FeedOptions{After: client.FeedCursor(cursor)})
	f.must(err)
	return func(ctx context.Context, visit func(string)) (bool, error) {
		batch, err := feed.Next(ctx)
		for i := range batch.Changes {
			visit(batch.Changes[i].Key)
		}
		return batch.CaughtUp, err
	}
}
