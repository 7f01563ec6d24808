package saga

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/lab/testcell"
)

func TestShop(t *testing.T) {
	c, err := client.Dial(t.Context(), client.Config{Addrs: testcell.New(t).Addrs, Timeout: time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	for name, test := range map[string]func(fixture){
		"http":                         testHTTP,
		"crash while placing":          testCrashWhilePlacing,
		"crash, cancel, late write":    testCancelOvertakesALateWrite,
		"crash while canceling":        testCrashWhileCanceling,
		"buyers race for the last few": testRaceForTheLastFew,
	} {
		t.Run(name, func(t *testing.T) { test(fixture{t, c.Table("default"), shop{c.Table("default")}}) })
	}
}

type fixture struct {
	*testing.T
	table *client.Table
	shop  shop
}

func (f fixture) must(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

// cart stocks a new item for each number, and returns a cart with two of each.
func (f fixture) cart(name string, stocks ...int64) (lines []line) {
	for i, stock := range stocks {
		lines = append(lines, line{fmt.Sprintf("%s-%d", name, i), 2})
		_, err := f.table.Add(f.Context(), stockKey(lines[i].Item), stock, client.IfAbsent())
		f.must(err)
	}
	return lines
}

func (f fixture) wantStock(lines []line, stocks ...int64) {
	f.Helper()
	for i, l := range lines {
		res, err := f.table.Get(f.Context(), stockKey(l.Item))
		f.must(err)
		if got, _ := res.Int(); got != stocks[i] {
			f.Errorf("%s has %d left, want %d", l.Item, got, stocks[i])
		}
	}
}

func (f fixture) wantPlaced(id string, lines []line, want state) {
	f.Helper()
	if o, err := f.shop.place(f.Context(), id, lines); err != nil || o.State != want {
		f.Errorf("order %s is %s, want %s; error %v", id, o.State, want, err)
	}
}

// A crash ends a server at one of its calls. That call is still on its way to
// the store, and arrives when the test says.
type crash struct {
	store
	callsLeft int
	inFlight  []client.Op
}

func (c *crash) Txn(ctx context.Context, ops []client.Op, opts ...client.Option) (client.Result, error) {
	if c.callsLeft--; c.callsLeft >= 0 {
		return c.store.Txn(ctx, ops, opts...)
	}
	c.inFlight = ops
	return client.Result{}, client.ErrUnknown
}

// atEveryCrash runs a story once for each call at which its server could crash,
// with that call arriving before the recovery, and again with it arriving after.
func (f fixture) atEveryCrash(name string, story func(id string, doomed shop, restart func(recovery func()))) {
	for calls, crashed := 0, true; crashed; calls++ {
		for _, late := range []bool{false, true} {
			c := &crash{store: f.table, callsLeft: calls}
			story(fmt.Sprintf("%s-%d-%v", name, calls, late), shop{c}, func(recovery func()) {
				if late {
					recovery()
				} else {
					defer recovery()
				}
				if crashed = c.inFlight != nil; crashed {
					if _, err := f.table.Txn(f.Context(), c.inFlight); !errors.Is(err, client.ErrConditionFailed) {
						f.must(err)
					}
				}
			})
		}
	}
}

func testCrashWhilePlacing(f fixture) {
	f.atEveryCrash("plenty", func(id string, doomed shop, restart func(func())) {
		lines := f.cart(id, 5, 5)
		doomed.place(f.Context(), id, lines)
		restart(func() { f.wantPlaced(id, lines, confirmed) })
		f.wantStock(lines, 3, 3)
	})
	f.atEveryCrash("short", func(id string, doomed shop, restart func(func())) {
		lines := f.cart(id, 5, 1, 5)
		doomed.place(f.Context(), id, lines)
		restart(func() { f.wantPlaced(id, lines, canceled) })
		f.wantStock(lines, 5, 1, 5)
	})
}

func testCancelOvertakesALateWrite(f fixture) {
	f.atEveryCrash("late", func(id string, doomed shop, restart func(func())) {
		lines := f.cart(id, 5, 5)
		_, err := f.shop.save(f.Context(), order{ID: id, Lines: lines, State: pending}, client.IfAbsent())
		f.must(err)
		doomed.place(f.Context(), id, lines)
		restart(func() {
			_, err := f.shop.cancel(f.Context(), id)
			f.must(err)
		})
		f.wantStock(lines, 5, 5)
		f.wantPlaced(id, lines, canceled)
	})
}

func testCrashWhileCanceling(f fixture) {
	f.atEveryCrash("cancel", func(id string, doomed shop, restart func(func())) {
		lines := f.cart(id, 5, 5)
		f.wantPlaced(id, lines, confirmed)
		doomed.cancel(f.Context(), id)
		restart(func() {
			_, err := f.shop.cancel(f.Context(), id)
			f.must(err)
		})
		f.wantStock(lines, 5, 5)
	})
}

func testRaceForTheLastFew(f fixture) {
	lines := f.cart("race", 1000, 21)
	var states [100][2]state // Each order is sent to two servers at once.
	var buyers sync.WaitGroup
	for i := range 2 * len(states) {
		buyers.Go(func() {
			o, err := f.shop.place(f.Context(), fmt.Sprint("race-", i/2), lines)
			if states[i/2][i%2] = o.State; err != nil {
				f.Error(err)
			}
		})
	}
	buyers.Wait()
	count := map[[2]state]int{}
	for _, pair := range states {
		count[pair]++
	}
	if count[[2]state{confirmed, confirmed}] != 10 || count[[2]state{canceled, canceled}] != 90 {
		f.Errorf("got %v, want 10 confirmed and 90 canceled", count)
	}
	f.wantStock(lines, 980, 1)
}

func testHTTP(f fixture) {
	lines := f.cart("mug", 3)
	const cart = `[{"item":"mug-0","quantity":2}]`
	for _, step := range []struct {
		method, id, body string
		status           int
		says             string
	}{
		{"GET", "a", "", 404, "no such order"},
		{"PUT", "a", cart, 200, `"state":"confirmed"`},
		{"PUT", "a", cart, 200, `"state":"confirmed"`},
		{"PUT", "a", `[{"item":"mug-0","quantity":1}]`, 409, "different cart"},
		{"PUT", "b", cart, 200, `"sold_out":"mug-0"`},
		{"PUT", "c", `[{"item":"mug-0","quantity":-5}]`, 400, "bad cart"},
		{"PUT", "c", `[{"item":"mug-0","quantity":1},{"item":"mug-0","quantity":1}]`, 400, "bad cart"},
		{"PUT", "%7Bc%7D", cart, 400, "id"},
		{"DELETE", "a", "", 200, `"state":"canceled"`},
		{"GET", "a", "", 200, `"state":"canceled"`},
	} {
		resp := httptest.NewRecorder()
		f.shop.routes().ServeHTTP(resp, httptest.NewRequest(step.method, "/orders/"+step.id, strings.NewReader(step.body)))
		if body, _ := io.ReadAll(resp.Body); resp.Code != step.status || !strings.Contains(string(body), step.says) {
			f.Errorf("%+v: got %d %s", step, resp.Code, body)
		}
	}
	f.wantStock(lines, 3)
}
