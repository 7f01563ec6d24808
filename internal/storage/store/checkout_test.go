package store

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

var (
	benchMemory = flag.Int64("memory", 2048, "the --memory, in MiB, of the node whose store BenchmarkCheckout runs")
	benchCache  = flag.Int64("cache", 0, "its --cache-size, in MiB, if that is not the default")
	benchOrders = flag.Int("orders", 0, "how many orders BenchmarkCheckout stores before it begins to measure")
	benchValue  = flag.Int("order-size", 300, "the bytes in each of BenchmarkCheckout's orders")
	benchAfter  = flag.Bool("after", false, "BenchmarkCheckout then times a restart, and a scan or the first chunk of an export")
	benchExport = flag.Bool("export", false, "with -after, it exports and does not scan")
	benchDated  = flag.Bool("dated", false, "BenchmarkCheckout uses the request IDs that the Go client makes, and not random ones")
)

const (
	shopItems     = 1_000_000
	writesInRound = 400
)

// BenchmarkCheckout runs the writes and reads of `bench checkout` through one leader's evaluator and store, on a real
// disk. A cell evaluates a write once and stores it three times, which is the sum that cell-ns/op gives. Use
// -benchtime=8000000x or more, so that compactions count.
func BenchmarkCheckout(b *testing.B) {
	runtime.LockOSThread()
	defer debug.SetGCPercent(debug.SetGCPercent(300))
	o := options(vfs.Default)
	o.Dir, o.CacheSize, o.MemTableSize, o.Sleep = b.TempDir(), cmp.Or(*benchCache<<20, *benchMemory<<20/3), uint64(*benchMemory<<20/16), time.Sleep
	s := &shop{rig: openWith(b, o), state: stateOf(1, keyspace.Whole(1)), random: rand.NewChaCha8([32]byte{})}
	defer func() { s.close() }()
	s.apply(&s.state, eval.Effects{})
	s.leader = eval.New(s.Store, s.state.Range.Bounds, eval.Meta{}, eval.Limits{RetryWindow: 10 * time.Minute, OwnIDWindow: 12 * time.Hour}, s.now())
	stop := s.runBackground(b.Context())
	defer stop()
	for i := 0; i < shopItems+*benchOrders; i++ {
		if i < shopItems {
			s.send(kv.Op{Kind: kv.Put, Key: itemKey(i), Value: []byte("1000000000")})
		} else {
			s.send(s.newOrder())
		}
	}
	s.must(s.Flush())

	s.fetching, s.evaluating, s.applying, s.rounds = 0, 0, 0, nil
	background := -backgroundCPU()
	dice := rand.New(s.random)
	for i := 0; b.Loop(); i++ {
		op := kv.Op{Kind: kv.Add, Key: itemKey(int(math.Pow(shopItems, dice.Float64())) - 1), By: -1}
		if i%4 == 3 {
			op = s.newOrder()
		}
		s.send(op)
		s.send(kv.Op{Kind: kv.Get, Key: op.Key})
	}
	background += backgroundCPU()
	for name, total := range map[string]time.Duration{
		"fetch": s.fetching, "eval": s.evaluating, "apply": s.applying, "background": background,
		"cell": s.fetching + s.evaluating + 3*(s.applying+background),
	} {
		b.ReportMetric(float64(total)/float64(b.N), name+"-ns/op")
	}
	if slices.Sort(s.rounds); len(s.rounds) > 0 {
		b.ReportMetric(float64(s.rounds[len(s.rounds)*999/1000].Microseconds()), "round-p99.9-µs")
	}
	if *benchAfter {
		stop()
		s.timeAftermath(b, o)
	}
	if testing.Verbose() {
		fmt.Println(s.db.Metrics())
	}
}

func (s *shop) timeAftermath(b *testing.B, o Options) {
	timed := func(name string, work func()) {
		began := time.Now()
		work()
		b.ReportMetric(float64(time.Since(began).Milliseconds()), name+"-ms")
	}
	s.must(s.Flush())
	s.close()
	timed("open", func() { s.rig = openWith(b, o) })
	if *benchExport {
		timed("export", func() {
			e, err := s.Export(s.state.Range.ID)
			s.must(err)
			s.must(e.Close())
		})
		return
	}
	rows := 0
	timed("scan", func() {
		began := time.Now()
		for _, err := range s.Within(keyspace.Whole(1), nil) {
			s.must(err)
			if rows++; rows == 1 {
				b.ReportMetric(float64(time.Since(began).Milliseconds()), "first-row-ms")
			}
		}
	})
	b.ReportMetric(float64(rows), "rows")
}

// backgroundCPU returns the processor time of all threads but the caller's.
func backgroundCPU() time.Duration {
	var process, thread syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &process)
	syscall.Getrusage(syscall.RUSAGE_THREAD, &thread)
	return time.Duration(process.Utime.Nano() + process.Stime.Nano() - thread.Utime.Nano() - thread.Stime.Nano())
}

// A shop is a range's leader, with no log and no peers.
type shop struct {
	rig
	state  State
	leader *eval.Evaluator
	random *rand.ChaCha8
	writes uint64
	round  []kv.Command
	logged atomic.Int64 // The bytes of the entries since the log would last have been trimmed.

	fetching, evaluating, applying time.Duration
	rounds                         []time.Duration // For how long each held up the event loop.
}

func itemKey(i int) []byte { return fmt.Appendf(nil, "run/item/%07d", i) }

func (s *shop) newOrder() kv.Op {
	value := make([]byte, *benchValue)
	s.random.Read(value)
	return kv.Op{Kind: kv.Put, Key: fmt.Appendf(nil, "run/order/%010d", s.writes), Value: value, If: kv.Condition{Test: kv.IfAbsent}}
}

// now is the time at 250,000 writes a second.
func (s *shop) now() eval.Time {
	elapsed := time.Duration(s.writes) * 4 * time.Microsecond
	return eval.Time{Wall: kv.Timestamp(1_800_000_000_000_000).Add(elapsed), Mono: elapsed}
}

func (s *shop) send(op kv.Op) {
	command := kv.Command{Table: 1, Ops: []kv.Op{op}}
	if command.Writes() {
		s.writes++
		command.ID = kv.RequestID{Session: s.random.Uint64(), Seq: s.random.Uint64()}
		if *benchDated {
			command.ID = kv.RequestID{Born: s.now().Wall, Session: s.writes % 4, Seq: s.writes}
		}
	}
	if s.round = append(s.round, command); len(s.round) == 2*writesInRound {
		s.runRound()
		s.round = s.round[:0]
	}
}

func (s *shop) runRound() {
	for s.Fullness() >= 2 {
		time.Sleep(time.Millisecond)
	}
	began := time.Now()
	s.must(s.Fetch(s.Misses(func(yield func(Key) bool) {
		for i := range s.round {
			key, id := s.round[i].Ops[0].Key, s.round[i].ID
			p := keyspace.PositionOf(key)
			if !yield(Key{Table: 1, Position: p, Key: key}) || !id.IsZero() && !yield(Key{Table: 1, Position: p, ID: id}) {
				return
			}
		}
	})))
	fetched := time.Now()
	s.leader.Begin(s.now())
	for i := range s.round {
		result, err := s.leader.Run(&s.round[i], keyspace.PositionOf(s.round[i].Ops[0].Key), false)
		if err != nil || result.Code != kv.OK || !result.Items[0].Found {
			s.t.Fatalf("%+v gave %v, %v", s.round[i], result.Code, err)
		}
	}
	s.state.Index++
	entry, _ := s.leader.Seal(nil, s.state.Index)
	sealed := time.Now()
	s.must(s.Apply([]Update{{State: s.state, Effects: [][]byte{entry}}}))
	applying := time.Since(sealed)
	s.leader.Stored(s.state.Index)
	took := time.Since(fetched)
	s.logged.Add(int64(len(entry)))
	s.fetching, s.evaluating, s.applying = s.fetching+fetched.Sub(began), s.evaluating+took-applying, s.applying+applying
	s.rounds = append(s.rounds, took)
}

// runBackground does what a node does for its store, until it is stopped.
func (s *shop) runBackground(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	repeat := func(pause time.Duration, due func() bool, work func() error) {
		running.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(pause) {
				if !due() {
					continue
				}
				if err := work(); err != nil && ctx.Err() == nil {
					s.t.Errorf("%v", err)
				}
			}
		})
	}
	repeat(5*time.Millisecond, s.SpillDue, s.Spill)
	repeat(time.Second, func() bool { return true }, func() error { return s.Tend(ctx) })
	repeat(50*time.Millisecond, func() bool { return s.logged.Load() >= 128<<20 }, func() error {
		s.logged.Store(0)
		return s.Flush()
	})
	return func() { cancel(); running.Wait() }
}
