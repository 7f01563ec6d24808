package check

import (
	"slices"

	"github.com/cellstone/checker/internal/history"
)

// checkPrompt holds each write that waited to P30's second. It leaves out hasty calls, the gateways of cells that are not live,
// and the ledgers of those cells, unless they have been failed over.
func (c *checker) checkPrompt(n history.Note, live func(string) bool, failedOver bool) {
	home, cellOf := map[int]string{}, map[string]string{}
	for _, node := range c.Nodes {
		cellOf[node.Name] = node.Cell
	}
	var took []history.Time
	for i := range c.Calls {
		call := &c.Calls[i]
		if call.Kind != history.Write || call.Protocol == history.Redis {
			continue
		}
		if call.Answered() {
			home[call.Key] = call.Cell
		}
		reaches := live(cellOf[call.Node]) || call.Protocol == history.Go && (call.Client < history.Roaming || !failedOver)
		if !call.Wait && !c.TableWaits() || call.Limit < history.Second || call.Begin < n.Begin || call.Begin > n.End-history.Second ||
			!reaches || !failedOver && !live(home[call.Key]) {
			continue
		}
		if took = append(took, call.End-call.Begin); !c.expect("wait-served", call.Answered() && call.End-call.Begin <= history.Second) {
			c.late("wait-served", call.Begin, call.End, "%v took %.3fs, at the home %s", call, (call.End - call.Begin).Seconds(), home[call.Key])
		}
	}
	if slices.Sort(took); !c.expect("wait-served", len(took) > 0) {
		c.fail("wait-served", "from %v to %v, no write waited", n.Begin, n.End)
		return
	}
	c.fact("from %v, %d writes that waited took %.3fs at the median, %.3fs at p99 and %.3fs at most",
		n.Begin, len(took), took[len(took)/2].Seconds(), took[len(took)*99/100].Seconds(), took[len(took)-1].Seconds())
}

// checkCheckout demands that in every 5 s, 99% of the live cells' carts with deep stock are placed at the first try.
func (c *checker) checkCheckout(n history.Note, live func(string) bool) {
	const window = 5 * history.Second
	var orders []history.CartCall
	for _, cart := range c.Carts {
		if cart.Deep && live(cart.From) && cart.Calls[0].Begin >= n.Begin && cart.Calls[0].Begin < n.End {
			orders = append(orders, cart.Calls[0])
		}
	}
	worst := 1.0
	for from := n.Begin; from+window <= n.End; from += window / 10 {
		all, failed, example := 0, 0, history.CartCall{}
		for _, order := range orders {
			if order.Begin < from || order.Begin >= from+window {
				continue
			}
			if all++; order.Outcome != history.OK {
				failed, example = failed+1, order
			}
		}
		if worst = min(worst, float64(all-failed)/float64(max(1, all))); !c.expect("cart-serves", all > 0 && failed*100 <= all) {
			c.late("cart-serves", from, from+window, "in the 5 s from %v, %d of %d deep carts failed, such as %v", from, failed, all, example)
		}
	}
	c.fact("from %v, %.1f%% of %d deep carts were placed in the worst 5 s", n.Begin, 100*worst, len(orders))
}
