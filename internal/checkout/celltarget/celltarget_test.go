package celltarget

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/admin"
	"github.com/cellstone/cellstone/internal/checkout"
	"github.com/cellstone/cellstone/internal/keyspace"
	"github.com/cellstone/cellstone/internal/testcell"
)

func TestRunOutlivesTheNodeThatWasDialed(t *testing.T) {
	cell := testcell.New(t)
	target, err := Dial(t.Context(), client.Config{Addrs: cell.Addrs[:1]}, "default")
	if err != nil {
		t.Fatal(err)
	}
	defer target.Close()
	before := len(target.Usage(t.Context()))

	cfg, stopped := checkout.DefaultConfig(), make(chan error, 1)
	cfg.Rate, cfg.Duration, cfg.Items, cfg.FlashShare, cfg.Duplicates = 300, 3*time.Second, 100, 0.2, 0.2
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

func TestSurveyFollowsASplit(t *testing.T) {
	key := []byte("key")
	at := func(p keyspace.Position) string { return fmt.Sprintf("%016x", uint64(p)) }
	var split atomic.Bool
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ranges := []admin.RangeStatus{{ID: 9, Table: "other", First: at(1)}, {ID: 2, Table: "shop", First: at(0)}}
		if p := keyspace.PositionOf(key); split.Load() {
			ranges = append(ranges, admin.RangeStatus{ID: 4, Table: "shop", First: at(p + 1)}, admin.RangeStatus{ID: 3, Table: "shop", First: at(p)})
		}
		if r.URL.Path == admin.PathPrefix+"ranges" {
			json.NewEncoder(w).Encode(ranges)
		} else {
			json.NewEncoder(w).Encode(admin.Status{})
		}
	}))
	defer node.Close()
	s, err := startSurvey(t.Context(), client.Config{Addrs: []string{"127.0.0.1:1", node.Listener.Addr().String()}}, "shop")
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
