package sim

import (
	"fmt"
	"iter"
	"math"
	"time"

	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/actor"
)

const cartRepairedInSale Happening = "repairs that finished during a sale"

// repairOften starts repairs in any cell. Some overlap, and some run out of time.
func (s *cartSale) repairOften(t *actor.Task) {
	for {
		t.Sleep(s.between(0, pick(s.dice, 2*time.Second, 20*time.Second)))
		t.Go(func(t *actor.Task) {
			if s.repairWithoutLoss(t, pick(s.dice, time.Second, 20*time.Second, 20*time.Second)) == nil {
				s.note(cartRepairedInSale, nil)
			}
		})
	}
}

func (s *cartSale) repairWithoutLoss(t *actor.Task, timeout time.Duration) error {
	c := s.newCaller(t, pick(s.dice, s.survivors()...))
	report, err := c.inv.Repair(c.driver(t, timeout), func(table inventory.Table) iter.Seq2[kv.Item, error] { return c.scanRows(t, table) }, false)
	s.tracef(nil, "a repair gave %+v, %v", report, err)
	for _, found := range report.Imbalances {
		if found.Reason != "" {
			s.failf("P24: a repair found %+v", found)
		}
	}
	return err
}

// scanRows lists a table as the client does. Unlike listRows, it is right during faults too.
func (c *cartCaller) scanRows(t *actor.Task, table inventory.Table) iter.Seq2[kv.Item, error] {
	return func(yield func(kv.Item, error) bool) {
		scan := kv.Op{Kind: kv.Scan, Value: kv.Segment{Last: math.MaxUint64}.Encode(), Limit: kv.MaxScanLimit}
		if table == inventory.Items {
			scan.Limit = 7 // So an item can change between two pages.
		}
		for more := true; more; {
			page := c.send(t, table, kv.Command{Ops: []kv.Op{scan}, Timeout: actor.Timeout})
			for giveUp := t.Now() + 5*time.Second; page.Code == kv.NoLease && t.Now() < giveUp; { // As the client does.
				t.Sleep(200 * ms)
				page = c.send(t, table, kv.Command{Ops: []kv.Op{scan}, Timeout: actor.Timeout})
			}
			if page.Code != kv.OK {
				yield(kv.Item{}, fmt.Errorf("a scan gave %v", page.Code))
				return
			}
			for _, row := range page.Items {
				if !row.Found {
					scan.Value, scan.After = row.Value, row.Key
				} else if !yield(row, nil) {
					return
				}
			}
			more = page.More
		}
	}
}
