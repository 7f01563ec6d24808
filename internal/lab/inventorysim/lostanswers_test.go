package inventorysim

import (
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// A callAudit checks that one call writes its cart at most once, and is not refused if it does. A nil one checks nothing.
type callAudit struct {
	w         *world
	cart      *cart
	lossEpoch fleet.Epoch // A failover may drop a write, which may then be made again.
	writes    int
	refusal   error
}

func (w *world) auditCall(c *cart) *callAudit {
	return &callAudit{w: w, cart: c, lossEpoch: w.shard(c.shard).role.LossEpoch}
}

func (a *callAudit) noteApplied(cmd kv.Command) {
	changesCart := func(op kv.Op) bool {
		return op.Kind == kv.Put && string(op.Key) == a.cart.keyInShard && !recordIn(op.Value).Sealed
	}
	if a != nil && slices.ContainsFunc(cmd.Ops, changesCart) {
		a.writes++
		a.check()
	}
}

// end takes the call's answer, and returns it.
func (a *callAudit) end(answer inventory.Cart, err error) (inventory.Cart, error) {
	if a != nil && inventory.CodeOf(err) != inventory.Unknown {
		a.refusal = err
		a.check()
	}
	return answer, err
}

func (a *callAudit) check() {
	switch {
	case a.w.shard(a.cart.shard).role.LossEpoch != a.lossEpoch:
	case a.writes > 1:
		a.w.failf("one call has written cart %v %d times", a.cart.id, a.writes)
	case a.writes > 0 && a.refusal != nil:
		a.w.failf("a call has written cart %v, and answered %v", a.cart.id, a.refusal)
	}
}

func TestAHoldWhoseAnswerWasLostIsNeitherRepeatedNorDenied(t *testing.T) {
	for name, meanwhile := range map[string]func(story, *cart) error{
		"another hold": func(st story, c *cart) error { return errorIn(st.inv.Hold(st.driver(), c.id, mugs(1), time.Minute)) },
		"a cancel":     func(st story, c *cart) error { return errorIn(st.inv.Cancel(st.driver(), c.id, false)) },
		"another order": func(st story, c *cart) error {
			return errorIn(st.inv.Place(st.driver(), c.id, mugs(1), c.order, false))
		},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, twoCells, func(st story) {
				st.stock("mug", 4000)
				c := st.newCart(east, mugs(5))
				c.asked = append(c.asked, mugs(1))
				d := forgetfulDriver{st.driver(), new(func() { st.requireCode("", meanwhile(st, c)) })}
				st.requireCode(inventory.Unknown, errorIn(st.inv.Hold(d, c.id, mugs(5), time.Minute)))
				st.require(!slices.Equal(c.record.Units(), mugs(5)), "the cart is %+v", c.record)
			})
		})
	}
}

func TestAnOrderWhoseAnswerWasLostSucceedsThoughItHasBeenCanceled(t *testing.T) {
	tell(t, twoCells, func(st story) {
		st.stock("mug", 4000)
		c := st.newCart(east, mugs(5))
		d := forgetfulDriver{st.driver(), new(func() { st.requireCode("", errorIn(st.inv.Cancel(st.driver(), c.id, false))) })}
		answer, err := st.inv.Place(d, c.id, mugs(5), c.order, false)
		st.require(err == nil && answer.State == inventory.Placed && c.record.State == inventory.Canceled, "it answered %+v, %v, and the cart is %v", answer, err, c.record.State)
		st.requireCode(inventory.CartEnded, errorIn(st.inv.Place(st.driver(), c.id, mugs(5), c.order, false)))
	})
}

func TestAnImportWhoseClaimMayBeStoredIsNotCalledRefused(t *testing.T) {
	tell(t, twoCells, func(st story) {
		d := forgetfulDriver{st.driver(), new(func() {
			for _, s := range st.spans {
				st.silent[s] = time.Hour
			}
		})}
		st.requireCode(inventory.Unknown, errorIn(st.inv.ImportStock(d, mugs(5), "delivery")))
	})
}

// An electingDriver's first write is lost on its way, as when a leader goes.
type electingDriver struct {
	driver
	lost *bool
}

func (d electingDriver) Exec(table inventory.Table, cmd kv.Command) kv.Result {
	if cmd.Writes() && !*d.lost {
		*d.lost = true
		return kv.Result{Code: kv.Interrupted}
	}
	return d.driver.Exec(table, cmd)
}

func TestAHoldOutlastsAnElectionThoughAnotherProcessHeldItsCartLast(t *testing.T) {
	for _, pause := range []time.Duration{0, time.Second} { // Only gateways take turns at once.
		tell(t, twoCells, func(st story) {
			st.stock("mug", 4000)
			c, handles := st.newCart(east, mugs(1)), []*inventory.Inventory{st.newHandle(), st.newHandle()}
			handles[0].Forwards, handles[1].Forwards = pause == 0, pause == 0
			for n := range int64(4) {
				c.asked = append(c.asked, mugs(n+1))
				st.requireCode("", errorIn(handles[n%2].Hold(electingDriver{st.driver(), new(bool)}, c.id, mugs(n+1), time.Minute)))
				st.task.Sleep(pause)
			}
		})
	}
}
