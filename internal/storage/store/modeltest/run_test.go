package modeltest

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
	"github.com/cellstone/cellstone/internal/storage/store"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed to run")
	seedCount = flag.Uint64("seeds", everydaySeeds, "how many seeds to run")
)

const (
	everydaySeeds = 200 // Enough to reach every point, and to find a bug that 3 runs in 100 show.
	stepsInARun   = 600
	stepsShown    = 40 // Of a run that failed.
)

// heldPoints are the points at which the runs must, between them, have held some work while a batch was evaluated.
var heldPoints = []store.Point{
	store.BufferFrozen, store.BatchCommitted, store.IteratorsClosed, store.CacheUpdated, store.BuffersFlushed,
	store.SplitCommitted, store.ReplicaDropped, store.SnapshotAdded, store.ExportBegun, store.MemtableFlushed,
	store.PrefetchBegun, store.PrefetchRead, store.PartCompacted,
	store.RetryFilesCounted,
}

func TestTheStoreAndEvaluatorAgreeWithAMap(t *testing.T) {
	var (
		runs errgroup.Group
		mu   sync.Mutex
		held = map[store.Point]int{}
	)
	runs.SetLimit(runtime.GOMAXPROCS(0))
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		runs.Go(func() error {
			r := newRun(seed)
			if failure := r.play(); failure != "" {
				t.Errorf("seed %d failed: %s\nreplay it with: go test ./internal/storage/store/modeltest -seed %d -seeds 1",
					seed, failure, seed)
			}
			mu.Lock()
			defer mu.Unlock()
			for point, count := range r.held {
				held[point] += count
			}
			return nil
		})
	}
	runs.Wait()
	t.Logf("batches that were evaluated while work was held, by point: %v", held)
	for _, point := range heldPoints {
		if held[point] == 0 && *seedCount >= everydaySeeds && !t.Failed() {
			t.Errorf("no batch ran while work was held at %q, so the runs say nothing of that point", point)
		}
	}
}

func TestTheStoreAgreesWithAMapWhenItsFiltersAreOnTheDisk(t *testing.T) {
	var runs errgroup.Group
	runs.SetLimit(runtime.GOMAXPROCS(0))
	for seed := *firstSeed; seed < *firstSeed+(*seedCount+1)/2; seed++ {
		runs.Go(func() error {
			r := newRun(seed)
			r.cacheSize = 64 // No filter fits.
			if failure := r.play(); failure != "" {
				t.Errorf("seed %d failed: %s\nreplay it with: go test ./internal/storage/store/modeltest -run OnTheDisk -seed %d -seeds 1",
					seed, failure, seed)
			}
			return nil
		})
	}
	runs.Wait()
}

// A run is the state of one seed.
type run struct {
	*rand.Rand
	now    eval.Time
	table  keyspace.TableID
	tags   []string
	model  model
	ranges []*rangeLog // In the order of their IDs, from 1.
	nodes  [2]*node

	cacheSize int64

	steps []string
	held  map[store.Point]int
}

func newRun(seed uint64) *run {
	const start kv.Timestamp = 1_800_000_000_000_000
	return &run{Rand: rand.New(rand.NewPCG(seed, 0)), now: eval.Time{Wall: start}, held: map[store.Point]int{}, cacheSize: 1 << 20}
}

// An action is one kind of step. Its weight says how often it is taken.
type action struct {
	weight int
	take   func()
}

// actions returns the steps of this run. Each run scales the weights differently, because a bug may need work to be
// held for long, or one kind of step never to come between two others.
func (r *run) actions() []action {
	scaled := func(weight int) int { return weight * pick(r, 1, 4, 4, 12) }
	optional := func(weight int) int { return weight * pick(r, 0, 2, 4, 8) }
	return []action{
		{scaled(30), r.runBatch},
		{scaled(30), r.applySome},
		{scaled(20), r.continueWork},
		{scaled(10), r.passTime},
		{scaled(10), r.sweep},
		{scaled(10), r.startBufferFlush},
		{optional(6), r.checkSomeReplica},
		{optional(5), r.scan},
		{optional(6), r.startPrefetch},
		{optional(3), r.startFilterLoad},
		{optional(4), r.backUp},
		{optional(4), r.startCollection},
		{optional(2), r.pull},
		{optional(2), r.changeLeader},
		{optional(2), r.startSnapshot},
		{optional(1), r.startSync},
		{optional(1), r.startCompaction},
		{optional(1), r.split},
		{optional(1), r.startErase},
		{optional(1), r.crash},
	}
}

// play returns what went wrong, or an empty string.
func (r *run) play() (failure string) {
	defer func() {
		switch v := recover().(type) {
		case nil:
			return
		case mismatch:
			failure = string(v)
		default:
			failure = fmt.Sprintf("panic: %v\n%s", v, debug.Stack())
		}
		failure += "\nafter these steps:\n  " + strings.Join(r.steps[max(0, len(r.steps)-stepsShown):], "\n  ")
	}()
	r.begin()
	actions := r.actions()
	total := 0
	for _, a := range actions {
		total += a.weight
	}
	for range stepsInARun {
		roll := r.IntN(total)
		for _, a := range actions {
			if roll < a.weight {
				a.take()
				break
			}
			roll -= a.weight
		}
	}
	r.finish()
	return ""
}

// finish brings both nodes up to date, and checks all that they hold.
func (r *run) finish() {
	r.log("the run ends")
	first, second := r.nodes[0], r.nodes[1]
	first.finishWork()
	second.finishWork()
	for _, l := range r.ranges {
		first.catchUp(l)
		if second.holds(l) {
			second.catchUp(l)
		}
	}
	for _, l := range r.ranges {
		if !second.holds(l) {
			r.sendSnapshot(l)
			first.finishWork()
			second.finishWork()
		}
	}
	for _, l := range r.ranges {
		for _, n := range r.nodes {
			n.check(l)
			r.elect(l, n)
			r.readEverything(l)
		}
		r.sweepEverything(l)
		if first.digest(l) != second.digest(l) {
			r.failf("the two replicas of range %d differ", l.id())
		}
	}
	for _, n := range r.nodes {
		n.finishWork()
		r.must(n.store.Close())
	}
}

func (r *run) passTime() {
	if r.IntN(40) == 0 {
		r.wait(retryWindow / 2)
	} else {
		r.wait(pick(r, time.Millisecond, 400*time.Millisecond, time.Second, 2*time.Second))
	}
}

func (r *run) wait(d time.Duration) {
	r.now.Wall = r.now.Wall.Add(d)
	r.now.Mono += d
	r.log("the time is %v", r.now.Mono)
}

// A mismatch is the panic that ends a run which has failed a check.
type mismatch string

func (r *run) failf(format string, args ...any) { panic(mismatch(fmt.Sprintf(format, args...))) }

func (r *run) must(err error) {
	if err != nil {
		r.failf("%v", err)
	}
}

func (r *run) log(format string, args ...any) {
	r.steps = append(r.steps, fmt.Sprintf(format, args...))
}

func pick[T any](r *run, choices ...T) T { return choices[r.IntN(len(choices))] }
