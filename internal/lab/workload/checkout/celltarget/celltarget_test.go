package celltarget

import (
	"context"
	"encoding/json"
	"math"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/lab/testcell"
	"github.com/cellstone/cellstone/internal/lab/workload/checkout"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

func TestRunOutlivesTheNodeThatWasDialed(t *testing.T) {
	for _, mode := range []checkout.Mode{checkout.Async, checkout.Blocking} {
		t.Run(string(mode), func(t *testing.T) { outliveTheDialedNode(t, mode) })
	}
}

func outliveTheDialedNode(t *testing.T, mode checkout.Mode) {
	cell := testcell.New(t)
	target, err := Dial(t.Context(), client.Config{Addrs: cell.Addrs[:1]}, "default")
	if err != nil {
		t.Fatal(err)
	}
	defer target.Close()
	before := len(target.Usage(t.Context()))

	cfg, stopped := checkout.DefaultConfig(), make(chan error, 1)
	cfg.Rate, cfg.Duration, cfg.Items, cfg.FlashShare, cfg.Duplicates = 300, 3*time.Second, 100, 0.2, 0.2
	cfg.Mode = mode
	cfg.OnProgress = func(p checkout.Progress) {
		if p.Stage == checkout.Selling && p.Elapsed == 0 {
			time.AfterFunc(time.Second, func() { stopped <- cell.Stop("n1") })
		}
	}
	r, err := checkout.Run(t.Context(), target, cfg)
	if err != nil {
		t.Fatal(err)
	}
	if err := <-stopped; err != nil {
		t.Fatal(err)
	}
	if c := r.Counts; !r.Correct || c.Orders == 0 || c.SoldOut == 0 || c.Duplicates == 0 || len(r.Ranges) < 2 {
		t.Errorf("got:\n%v", r)
	}
	if after := len(target.Usage(t.Context())); before != 3 || after != 2 {
		t.Errorf("%d nodes told their usage at first, and %d at last", before, after)
	}
}

type fakeTable func() []client.Range

func (fakeTable) Name() string { return "shop" }

func (f fakeTable) Ranges(context.Context) ([]client.Range, error) { return f(), nil }

func TestRangesOfTwoCellsAreToldApart(t *testing.T) {
	left, right := []byte("a"), []byte("b")
	if keyspace.PositionOf(left) > keyspace.PositionOf(right) {
		left, right = right, left
	}
	p := uint64(keyspace.PositionOf(right))
	s := &poll{table: fakeTable(func() []client.Range {
		return []client.Range{{ID: 2, Cell: "east-1", Last: p - 1}, {ID: 2, Cell: "west-1", First: p, Last: math.MaxUint64}}
	})}
	if err := s.learnRanges(t.Context()); err != nil || s.RangeOf(left) == s.RangeOf(right) {
		t.Errorf("got ranges %d and %d, and error %v", s.RangeOf(left), s.RangeOf(right), err)
	}
}

func TestPollFollowsASplit(t *testing.T) {
	key := []byte("key")
	var split atomic.Bool
	shop := fakeTable(func() []client.Range {
		if p := uint64(keyspace.PositionOf(key)); split.Load() {
			return []client.Range{{ID: 2, Last: p - 1}, {ID: 3, First: p, Last: p}, {ID: 4, First: p + 1, Last: math.MaxUint64}}
		}
		return []client.Range{{ID: 2, Last: math.MaxUint64}}
	})
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { json.NewEncoder(w).Encode(adminapi.Status{}) }))
	defer node.Close()
	s, err := startPoll(t.Context(), client.Config{Addrs: []string{"127.0.0.1:1", node.Listener.Addr().String()}}, shop)
	if err != nil {
		t.Fatal(err)
	}
	defer s.close()
	if got := s.RangeOf(key); got != 2 {
		t.Fatalf("before the split, the key is in range %d", got)
	}
	split.Store(true)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for ; s.RangeOf(key) != 3; time.Sleep(10 * time.Millisecond) {
		if ctx.Err() != nil {
			t.Fatalf("after the split, the key is in range %d", s.RangeOf(key))
		}
	}
}
