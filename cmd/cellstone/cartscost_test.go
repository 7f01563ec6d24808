//go:build e2e

package main

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/lab/fault"
	"github.com/cellstone/cellstone/internal/lab/localfleet"
	"github.com/cellstone/cellstone/internal/lab/localfleet/fleettest"
	plaincheckout "github.com/cellstone/cellstone/internal/lab/workload/checkout"
	"github.com/cellstone/cellstone/internal/lab/workload/checkout/celltarget"
)

// A stockedFleet is three cells with an inventory whose items never run low, and a client in each cell.
type stockedFleet struct {
	*localfleet.Fleet
	clients []*client.Client
	items   []string
}

const plenty = 1_000_000_000

func insist[T any](b *testing.B) func(T, error) T {
	return func(value T, err error) T {
		if b.Helper(); err != nil {
			b.Fatal(err)
		}
		return value
	}
}

func newStockedFleet(b *testing.B, keep string) stockedFleet {
	f := stockedFleet{Fleet: fleettest.Up(b, localfleet.Spec{Shape: localfleet.Shape{Cells: 3, Nodes: 3, Domains: 3}})}
	var addr string
	for _, cell := range []string{"east-1", "west-1", "north-1"} {
		addr = insist[[]localfleet.Node](b)(f.Nodes(cell))[0].Addr
		c := insist[*client.Client](b)(client.New(client.Config{Addrs: []string{addr}, Token: f.Token()}))
		b.Cleanup(func() { c.Close() })
		f.clients = append(f.clients, c)
	}
	insist[[]byte](b)(exec.Command(fleettest.Binary(b), "inventory", "create", "default", "--keep", keep, "--wait-remote=false", "--addr", addr, "--token", f.Token()).Output())
	for i := range 1000 {
		f.items = append(f.items, fmt.Sprint("item-", i))
	}
	offer(b, len(f.items), 1000, func(ctx context.Context, i int) error {
		_, stockErr := f.clients[0].Inventory("default").AddStock(ctx, f.items[i], plenty)
		_, err := f.clients[0].Table("default").Add(ctx, f.items[i], plenty)
		return cmp.Or(stockErr, err)
	})
	return f
}

// threeLines draws items by Zipf's law.
func (f stockedFleet) threeLines() (lines []client.Line) {
	for len(lines) < 3 {
		if line := (client.Line{Item: f.items[int(math.Pow(float64(len(f.items)), rand.Float64()))-1], Quantity: 1}); !slices.Contains(lines, line) {
			lines = append(lines, line)
		}
	}
	return lines
}

func newOrder() []byte {
	order := make([]byte, 0, 320)
	for len(order) < 300 {
		order = strconv.AppendUint(order, rand.Uint64(), 32)
	}
	return order
}

func (f stockedFleet) placeCart(ctx context.Context, c *client.Client) error {
	inv := c.Inventory("default")
	id, err := inv.NewCartID(ctx)
	if err == nil {
		_, err = inv.Place(ctx, id, f.threeLines(), newOrder())
	}
	return err
}

func (f stockedFleet) writeSeparately(ctx context.Context, c *client.Client) error {
	table := c.Table("default")
	for _, line := range f.threeLines() {
		if _, err := table.Add(ctx, line.Item, -line.Quantity, client.Min(0)); err != nil {
			return err
		}
	}
	return writeOrder(ctx, c)
}

// writeOrder is the part of the separate writes that a cart cannot do without.
func writeOrder(ctx context.Context, c *client.Client) error {
	_, err := c.Table("default").Put(ctx, fmt.Sprintf("order/%016x%016x", rand.Uint64(), rand.Uint64()), newOrder(), client.IfAbsent())
	return err
}

// offer makes n calls at a rate, or else as fast as its callers are answered. It returns their sorted latencies.
func offer(b *testing.B, n, perSecond int, call func(ctx context.Context, i int) error) []time.Duration {
	const callers = 2000
	began, latencies, due := time.Now(), make([]time.Duration, n), make(chan int, callers)
	var failed atomic.Bool
	var all sync.WaitGroup
	for range callers {
		all.Go(func() {
			for i := range due {
				start := time.Now()
				if err := call(context.Background(), i); err != nil && !failed.Swap(true) {
					b.Error(err)
				}
				latencies[i] = time.Since(start)
			}
		})
	}
	for i := 0; i < n && !failed.Load(); i++ {
		time.Sleep(time.Until(began.Add(time.Duration(i) * time.Second / time.Duration(perSecond))))
		due <- i
	}
	close(due)
	all.Wait()
	slices.Sort(latencies)
	return latencies
}

func ownCPUSeconds() float64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1e9
}

// BenchmarkCPUOfACart compares a local cart of three lines with its four separate writes, from the same callers at the same
// rates. Each case lasts for a fixed time, so run it with -benchtime 1x.
func BenchmarkCPUOfACart(b *testing.B) {
	const seconds = 5
	f := newStockedFleet(b, "1h")
	target := insist[*celltarget.Target](b)(celltarget.Dial(b.Context(), client.Config{Addrs: insist[[]string](b)(f.Addrs()), Token: f.Token()}, "default"))
	defer target.Close()
	for _, rate := range []int{3000, 10_000, 50_000} {
		measure := func(name string, buy func(context.Context, *client.Client) error) {
			b.Run(fmt.Sprintf("rate=%d/%s", rate, name), func(b *testing.B) {
				carts := seconds * rate
				serverSeconds, before := plaincheckout.MeterCPU(b.Context(), target), ownCPUSeconds()
				offer(b, carts, rate, func(ctx context.Context, i int) error { return buy(ctx, f.clients[i%len(f.clients)]) })
				b.ReportMetric(1e6*serverSeconds()/float64(carts), "server-µs/cart")
				b.ReportMetric(1e6*(ownCPUSeconds()-before)/float64(carts), "client-µs/cart")
			})
		}
		measure("cart", f.placeCart)
		measure("writes", f.writeSeparately)
		measure("order-alone", writeOrder)
	}
}

// BenchmarkArchiver fills one shard that keeps its carts for a second. While the archiver keeps up, the oldest cart's age does
// not grow with the length of the run. Run it with -benchtime 1x.
func BenchmarkArchiver(b *testing.B) {
	const seconds = 20
	f := newStockedFleet(b, "1s")
	for _, regions := range [][2]string{{"east", "west"}, {"east", "north"}, {"west", "north"}} {
		insist[localfleet.Shaping](b)(f.SetLink(regions[0], regions[1], fault.Link{Delay: 40 * time.Millisecond}))
	}
	ageOfOldestCart := func() time.Duration {
		for after := ""; ; {
			page := insist[client.Result](b)(f.clients[0].Table("default:carts").Scan(b.Context(), "{east-1/0}/cart/", client.After(after), client.Limit(1)))
			if len(page.Items) == 0 {
				return 0
			} else if after = page.Key; page.Found {
				return time.Since(time.UnixMicro(insist[int64](b)(strconv.ParseInt(after[len("{east-1/0}/cart/"):][:13], 16, 64))))
			}
		}
	}
	for _, rate := range []int{5500, 11_000} {
		b.Run(fmt.Sprint("rate=", rate), func(b *testing.B) {
			latencies := offer(b, seconds*rate, rate, func(ctx context.Context, _ int) error { return f.placeCart(ctx, f.clients[0]) })
			b.ReportMetric(ageOfOldestCart().Seconds(), "oldest-cart-s")
			b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "p99-ms")
			ended := time.Now()
			for ageOfOldestCart() > 0 {
				time.Sleep(100 * time.Millisecond)
			}
			b.ReportMetric(time.Since(ended).Seconds(), "s-until-empty")
		})
	}
}
