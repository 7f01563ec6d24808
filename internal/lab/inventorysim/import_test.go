package inventorysim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/platform/actor"
)

func TestAnImportThatIsRepeatedThroughFaultsAddsEachItemOnce(t *testing.T) {
	var lines []inventory.Line
	for i := range 20 {
		lines = append(lines, inventory.Line{Item: fmt.Sprint("item-", i), Quantity: int64(i)})
	}
	seen := tally{}
	for seed := range uint64(100) {
		w := newWorld(seed, twoCells)
		s := &sale{world: w, seen: seen}
		w.run(func(t *actor.Task) {
			w.faultRate = 0.1
			faults := t.Go(func(t *actor.Task) {
				for ; ; t.Sleep(w.upTo(time.Second)) {
					t.Go(func(t *actor.Task) { s.failOver(t, w.span(inventory.Items, pick(w, lines...).Item)) })
				}
			})
			w.after(w.upTo(20*time.Second), func() {
				faults.Stop()
				w.faultRate = 0
			})
			for first, done := true, false; !done; first = false {
				duplicate, err := w.newHandle().ImportStock(w.call(t, t), lines, "delivery")
				if s.expect("import", err); first && duplicate {
					w.failf("the first import was called a duplicate")
				}
				done = err == nil
			}
			t.Sleep(20*time.Second + longestDelay)
			for _, line := range lines {
				if stock, err := w.newHandle().Stock(w.call(t, t), line.Item); err != nil || stock.Available != line.Quantity {
					w.failf("%+v was imported, and the count is %+v, %v", line, stock, err)
				}
			}
		})
		if w.scheduler.Close(); w.failure != "" {
			t.Fatalf("seed %d, %s", seed, w.failure)
		}
	}
	if seen["import unknown"] == 0 {
		t.Errorf("no import was interrupted: %v", seen)
	}
}

// The same request id takes no other lines, and a new one would add some twice.
func TestAnImportAddsEveryItemButThoseThatCannotBeAdded(t *testing.T) {
	w := newWorld(1, twoCells)
	w.run(func(t *actor.Task) {
		inv, lines := w.newHandle(), []inventory.Line{{Item: "full", Quantity: inventory.MaxStock}}
		if _, err := inv.ImportStock(w.call(t, t), lines, "first"); err != nil {
			w.failf("the first import gave %v", err)
		}
		for i := range 6000 { // That is more than an import has on their way at once.
			lines = append(lines, inventory.Line{Item: fmt.Sprintf("item-%04d", i), Quantity: 1})
		}
		if _, err := inv.ImportStock(w.call(t, t), lines, "second"); inventory.CodeOf(err) != inventory.Unknown || !strings.Contains(err.Error(), `"full"`) {
			w.failf("the second import gave %v", err)
		}
		if stock, err := inv.Stock(w.call(t, t), "item-5999"); err != nil || stock.Available != 1 {
			w.failf("the last item's count is %+v, %v", stock, err)
		}
	})
	if w.scheduler.Close(); w.failure != "" {
		t.Fatal(w.failure)
	}
}

func TestAnImportIsSlowOnlyWhileCartsAreSold(t *testing.T) {
	tell(t, twoCells, func(st story) {
		const items = 3000
		importTakes := func(name string) time.Duration {
			var lines []inventory.Line
			for i := range items {
				lines = append(lines, inventory.Line{Item: fmt.Sprint(name, i), Quantity: 1})
			}
			d, began := st.driver(), st.now
			d.deadline += time.Minute
			st.requireCode("", errorIn(st.inv.ImportStock(d, lines, name)))
			return st.now - began
		}
		st.stock("mug", 1)
		st.requireCode("", st.buy(west, mugs(1)))
		selling := importTakes("jar")
		st.task.Sleep(time.Minute)
		idle := importTakes("lid")
		st.require(selling > 1500*ms && idle < 750*ms, "an import took %v after a sale, and %v with none", selling, idle)
	})
}
