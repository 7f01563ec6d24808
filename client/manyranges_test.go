package client

import (
	"fmt"
	"math"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cellstone/cellstone/internal/lab/bubble"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

// An answer is one frame of at most 8 MiB, which holds the routes of about 26,000 ranges. The key is on the last page.
func TestANewClientCanUseATableOfManyRanges(t *testing.T) {
	if testing.Short() {
		t.Skip("this test learns 50,000 routes")
	}
	routes := evenRoutes(50_000)
	bubble.Test(t, func(t *testing.T) {
		f := newFakeCell(t)
		f.setRoutes(routes...)
		if _, err := f.table(Config{Timeout: 5 * time.Second}).Put(t.Context(), keyIn(end-half/8, end), []byte("v")); err != nil {
			t.Errorf("with %d ranges, a new client cannot write: %v", len(routes), err)
		}
	})
}

func evenRoutes(ranges uint64) []wire.Route {
	var routes []wire.Route
	for i, step := uint64(0), uint64(math.MaxUint64)/ranges; i < ranges; i++ {
		last := (i+1)*step - 1
		if i == ranges-1 {
			last = math.MaxUint64
		}
		routes = append(routes, testRoute(i+2, 1, keyspace.Position(i*step), keyspace.Position(last), "abc", "a", 1))
	}
	return routes
}

func TestAClientLearnsOnlyTheRoutesNearItsKeys(t *testing.T) {
	const ranges = 2000
	bubble.Test(t, func(t *testing.T) {
		f := newFakeCell(t)
		f.setRoutes(evenRoutes(ranges)...)
		table, began := f.client(Config{}).Table("default"), time.Now()
		startBurst(t.Context(), table, "k", 1).mustSucceed(t)
		want(t, "routes sent for one key", f.node("a").routesSent, wire.NearRoutes)

		var bursts []*burst
		for i := range 3000 {
			bursts = append(bursts, startBurst(t.Context(), table, fmt.Sprint("k", i), 1))
		}
		for _, b := range bursts {
			b.mustSucceed(t)
		}
		want(t, "routes sent for all keys", f.node("a").routesSent, ranges)
		want(t, "dials of other nodes", f.node("b").dials+f.node("c").dials, 0)
		want(t, "delay", time.Since(began), 0)
	})
}

func TestAClientKeepsOnlySoManyRoutes(t *testing.T) {
	const most = 200
	bubble.Test(t, func(t *testing.T) {
		f := newFakeCell(t)
		f.setRoutes(evenRoutes(2000)...)
		table := f.client(Config{}).Table("default")
		table.router.maxRoutes = most
		var callers sync.WaitGroup
		for caller := range 4 {
			callers.Go(func() {
				for i := range 150 {
					key := fmt.Sprint(caller, "/", i)
					if _, err := table.Add(t.Context(), key, 1); err != nil || f.counter(key) != 1 {
						t.Errorf("%s is %d: %v", key, f.counter(key), err)
					}
					if queues := len(*table.state.Load().queues[homeRequest].Load()); queues > 2*most {
						t.Errorf("the client has %d queues", queues)
					}
				}
			})
		}
		callers.Wait()
		want(t, "commands", len(f.node("a").commands), 600)
	})
}

func TestCallsFollowAMergeAndAnotherSplit(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFakeCell(t)
		f.setRoutes(testRoute(2, 2, 0, half-1, "abc", "a", 1), testRoute(3, 5, half, end, "abc", "b", 9))
		table, left, right := f.table(Config{}), keyIn(0, half-1), keyIn(half, end)
		f.script("b", loseReply)
		inFlight := startBurst(t.Context(), table, right, 10)
		synctest.Wait()

		f.setRoutes(testRoute(2, 6, 0, end, "abc", "a", 1))
		inFlight.mustSucceed(t)
		startBurst(t.Context(), table, left, 10).mustSucceed(t)
		want(t, "queues", len(*table.state.Load().queues[homeRequest].Load()), 1)
		ranges, err := table.Ranges(t.Context())
		want(t, "error", err, nil)
		want(t, "ranges", len(ranges), 1)

		f.setRoutes(testRoute(2, 7, 0, half-1, "abc", "a", 1), testRoute(4, 7, half, end, "abc", "c", 1))
		startBurst(t.Context(), table, right, 10).mustSucceed(t)
		want(t, "the sum", f.counter(right), 20)
	})
}

func TestANewClientDoesNotAskEveryNodeOfASlowCell(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f, names := newFakeCell(t), []string{"a", "b", "c", "d", "e", "f"}
		for _, name := range names {
			f.pause(name)
		}
		b := startBurst(t.Context(), f.client(Config{Addrs: names}).Table("default"), "k", 1)
		time.Sleep(130 * time.Millisecond)
		dials := 0
		for _, name := range names {
			dials += f.node(name).dials
		}
		want(t, "nodes asked", dials, 3)
		for _, name := range names {
			f.resume(name)
		}
		b.mustSucceed(t)
	})
}

func TestALeaderThatIsAlwaysSlowIsSeldomSuspected(t *testing.T) {
	const calls, latency = 200, 60 * time.Millisecond
	bubble.Test(t, func(t *testing.T) {
		f := newFakeCell(t)
		table := f.table(Config{})
		for i := range calls {
			f.with("a", func(n *fakeNode) { n.latency = time.Duration(i%2) * latency })
			startBurst(t.Context(), table, "k", 1).mustSucceed(t)
		}
		wantAtMost(t, "lookups at a follower", f.node("b").locates, calls/4)

		f.pause("a")
		f.elect("b")
		began := time.Now()
		startBurst(t.Context(), table, "k", 1).mustSucceed(t)
		wantAtMost(t, "stall", time.Since(began), 2*latency+suspectAfter)
	})
}
