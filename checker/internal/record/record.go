// Package record puts load on a fleet through each of its public interfaces, and records every call and its answer.
package record

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"log"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/checker/internal/history"
)

// options are the flags that the record need not keep.
type options struct {
	dir, cellstone, caFile      string
	rate                        float64
	large                       time.Duration
	replay                      time.Duration
	settle                      time.Duration
	waitFor                     time.Duration
	rewait                      bool
	flood                       int
	keeper                      bool
	customers                   bool
	slots, vouchers, feed, jobs bool
	checkout                    int
	probed                      []string
}

type recorder struct {
	options
	standbys bool // The fleet has more than one cell.

	ctx       context.Context // Ends with the load.
	clients   []*client.Client
	tables    []*client.Table
	gateways  []*gateway
	followers []follower
	ids       atomic.Int64
	flash     atomic.Int64 // The number of the flash item that is on sale.
	wg        sync.WaitGroup

	mu     sync.Mutex
	h      history.History
	chunks [][]history.Call // Those before h.Calls.
}

// longestLoad ends the load of a scene that has died without ending it.
const longestLoad = 30 * time.Minute

// Main loads the fleet until SIGTERM, reads all that it then holds, and writes the record.
func Main(args []string) error {
	r := &recorder{h: history.History{Name: strconv.FormatInt(time.Now().UnixMilli(), 36)}}
	r.parseFlags(args)
	local, err := r.connect()
	if err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM, syscall.SIGINT)
	defer stop()
	ctx, cancel := context.WithTimeout(ctx, longestLoad)
	defer cancel()
	r.ctx, r.h.Begin = ctx, history.Now()
	finishJobs, err := r.start(local)
	if err != nil {
		return err
	}
	<-ctx.Done()
	r.h.End = history.Now()
	r.finish(finishJobs)
	return history.Save(filepath.Join(r.dir, history.FileName), &r.h)
}

func (r *recorder) parseFlags(args []string) {
	fs := flag.NewFlagSet("record", flag.ExitOnError)
	fs.StringVar(&r.cellstone, "cellstone", "cellstone", "the program")
	fs.StringVar(&r.caFile, "ca", "", "the authority's ca.pem, if the fleet speaks TLS")
	fs.StringVar(&r.h.Table, "table", "default", "the table")
	fs.Float64Var(&r.rate, "rate", 800, "writes a second")
	fs.IntVar(&r.h.RowSize, "size", 64, "bytes in a row")
	fs.DurationVar(&r.large, "large", 2*time.Second, "the time between requests at the size limits, or 0 for none")
	fs.DurationVar(&r.replay, "replay", time.Minute, "repeat some answered writes up to this much later")
	fs.BoolVar(&r.rewait, "rewait", false, "such a repeat waits for the standby, even if the first call did not")
	fs.BoolVar(&r.h.Repeats, "repeat-own-ids", false, "repeat writes with own request ids at the end, and in each restored fleet")
	fs.DurationVar(&r.settle, "settle", 90*time.Second, "how long to wait at the end for keys to be readable and jobs to end")
	fs.DurationVar(&r.waitFor, "wait-for", 0, "give writes that wait for the standby this timeout, and send six more of them a second")
	fs.IntVar(&r.flood, "flood", 4000, "how many more writers run for 8 s after each SIGUSR1")
	fs.BoolVar(&r.h.Skewed, "skewed", false, "give one client a clock that jumps")
	fs.BoolVar(&r.slots, "slots", true, "write keys that have one owner each, some with ttls")
	fs.BoolVar(&r.vouchers, "vouchers", false, "also put keys that are soon deleted, or expire")
	fs.BoolVar(&r.feed, "feed", false, "also follow the table's change feed")
	fs.BoolVar(&r.h.Waits, "waits", false, "the table, or with -carts the inventory, was made with --wait-remote")
	fs.BoolVar(&r.keeper, "keeper", false, "the table has keepers, so a write that waited may not have reached its standby")
	fs.BoolVar(&r.customers, "customers", false, "with -carts, orders also count themselves in a customer's key")
	fs.BoolVar(&r.jobs, "jobs", false, "also run jobs")
	fs.IntVar(&r.checkout, "checkout", 0, "with -jobs, also run a service of this many tasks that each need a whole checkout node")
	fs.Func("probe", "also call this `table`, which the scene may drop and create again; can be repeated", func(name string) error {
		r.probed = append(r.probed, name)
		return nil
	})
	lagLimit := fs.Duration("lag-limit", 0, "the table's --lag-limit")
	keep := fs.Duration("carts", 0, "also shop in the default inventory, whose --keep is this, and follow its feed")
	fs.Parse(args)
	r.h.LagLimit, r.h.Keep = history.FromDuration(*lagLimit), history.FromDuration(*keep)
	r.dir = fs.Arg(0)
}

func (r *recorder) start(local []int) (finishJobs func(), err error) {
	if r.h.Keep > 0 {
		err = errors.Join(r.startFeeds(true), r.startCarts())
	}
	if r.feed {
		err = errors.Join(err, r.startFeeds(false))
	}
	if err = errors.Join(err, r.watchMachine()); err != nil {
		return nil, err
	}
	r.startLedgers(local)
	r.startRegisters()
	if r.slots {
		r.startSlots()
	}
	if r.vouchers {
		r.startVouchers()
	}
	for _, table := range r.probed {
		r.startProbing(table)
	}
	r.onSignal(syscall.SIGUSR1, r.startFlood)
	r.onSignal(syscall.SIGUSR2, r.startPolling)
	r.every(time.Second, r.sampleStatus)
	if !r.jobs {
		return func() {}, nil
	}
	return r.startJobs()
}

func (r *recorder) finish(finishJobs func()) {
	r.wg.Wait()
	if r.h.Repeats {
		r.repeatOwnIDs(r.allCalls())
	}
	r.h.Ledgers = make([]history.Ledger, history.Ledgers)
	for k := range history.Ledgers {
		r.wg.Go(func() { r.h.Ledgers[k] = r.finishLedger(k) })
	}
	r.wg.Go(r.finishSlots)
	r.wg.Go(r.finishCarts)
	finishJobs()
	r.wg.Wait()
	r.finishFeeds()
	r.h.Calls = r.allCalls()
}

func (r *recorder) allCalls() []history.Call { return slices.Concat(append(r.chunks, r.h.Calls)...) }

// onSignal calls f after each such signal, until the load ends.
func (r *recorder) onSignal(which os.Signal, f func()) {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, which)
	r.wg.Go(func() {
		for {
			select {
			case <-r.ctx.Done():
				return
			case <-signals:
				f()
			}
		}
	})
}

// every calls f about once in each period, one call at a time, until the load ends.
func (r *recorder) every(period time.Duration, f func()) {
	r.wg.Go(func() {
		for next := rand.N(period); r.sleep(next); {
			begin := time.Now()
			f()
			next = period/2 + rand.N(period) - time.Since(begin)
		}
	})
}

func (r *recorder) sleep(d time.Duration) bool {
	select {
	case <-r.ctx.Done():
	case <-time.After(d):
	}
	return r.ctx.Err() == nil
}

func (r *recorder) sampleStatus() {
	s := history.Status{Begin: history.Now()}
	out, exit := run(r.cellstone, "status", "--json")
	if exit == 0 && json.Unmarshal(out, &s) == nil {
		for _, n := range s.Nodes {
			if n.State == "dead" {
				s.Dead = append(s.Dead, n.Name)
			}
		}
		s.End, s.Nodes, s.Directory.Nodes = history.Now(), nil, nil
		if err := history.AddStatus(r.dir, s); err != nil {
			log.Fatal(err)
		}
	}
}

// insist repeats f until it succeeds or the time to settle is over, and returns the last error's text.
func (r *recorder) insist(f func() error) string {
	for {
		err := f()
		if err == nil {
			return ""
		}
		if history.Now() > r.h.End+history.FromDuration(r.settle) {
			return err.Error()
		}
		time.Sleep(time.Second)
	}
}
