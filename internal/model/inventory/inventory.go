// Package inventory is the protocol by which a cart is one transaction in the shopper's own cell.
//
// Each cell has a few shards. A shard is one tag that holds shares of stock, and carts. Each item has one home, a hashed tag
// with the rest of its units. Units move only between a home and a shard, as running totals that anybody may deliver again.
// So there are no locks and no coordinator, and a caller may die at any step. internal/model/inventory/FORMAT.md has the rows.
//
// These hold through any failover:
//
//  1. For each item, stocked = free at home + in transit + free in shards + held + placed. No term is negative. Units that were
//     returned are free again, or if they were not restocked, count as placed for ever.
//  2. A cart takes all its lines or none, once for each id. A return applies once for each request id.
//  3. Acknowledged orders never exceed the stock, and none is lost, except by AcceptLoss. Even then 1 and 2 hold, and the
//     orders that waited for their standby survive. In a durable shard they all wait.
//  4. SoldOut means that the whole fleet had too few unheld units at one moment, no earlier than 1 s before the call.
//
// The package reaches the world only through a Driver, so goroutines, an actor's tasks and a seeded simulation can all run it.
// Package internal/lab/inventorymodel shows why each rule is needed, and internal/lab/inventorysim tests this code.
package inventory

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
)

// A Driver runs one call of an Inventory's method. Only one line of work uses it at a time.
type Driver interface {
	// Exec runs a command at the home of its tag, and returns within the command's Timeout. It may repeat an attempt that was
	// refused, but never one whose outcome is unknown: a later refusal would hide that the first may have taken effect.
	// The commands need no request ID.
	Exec(Table, kv.Command) kv.Result

	// Each runs f for 0 to n-1 in parallel, and waits for them all. Their drivers have the same deadline.
	Each(n int, f func(d Driver, i int))

	// Go runs f in the background, with a deadline of its own. It may drop f, for example when it is busy.
	Go(f func(Driver))

	// Wait returns when done is closed, or after limit. With a nil channel it sleeps.
	Wait(done <-chan struct{}, limit time.Duration)

	// Remaining is the time until the call's deadline, which every call has.
	Remaining() time.Duration

	Now() time.Duration // A monotonic clock, which all the drivers of one Inventory share.
	Wall() kv.Timestamp // No invariant rests on it.
}

// A HomeWatcher is a Driver that can tell that the home of a key in Items has been silent for a while.
type HomeWatcher interface{ IsSilent(key []byte) bool }

// An Inventory is one process's handle on an inventory. It is safe for concurrent use, and its calls share their fetches.
// Every error that its methods return is an *Error, except for those of a Salvage.
type Inventory struct {
	Shopper // The shop's own.

	// Forwards says that its callers may use other handles between two calls, as those of a gateway do. Set it before any call.
	Forwards bool

	layout    func() Layout
	fetches   fetches
	shortages shortages
	holds     recentHolds
	leaps     leaps
	underWay  callsUnderWay
	unused    unusedIDs

	fetchingAhead sync.Map    // Its keys are the shareIDs for which that is being done.
	hasStock      atomic.Bool // A change of stock has succeeded outside any restore.
}

// New returns a handle. It calls layout at the start of each call, since cells may be added. The result must be valid.
func New(layout func() Layout) *Inventory {
	inv := &Inventory{layout: layout}
	inv.Shopper = inv.ForCustomer(nil)
	return inv
}

// A call is one line of work within a method of an Inventory.
type call struct {
	Driver
	inventory *Inventory
	layout    Layout
	began     time.Duration
	customer  *string // See Shopper.

	timeout  time.Duration // Of one command.
	patience time.Duration // For one step of a long call.

	needsStandby bool // Its writes wait because the caller asked them to, so they fail where there is no standby.
	goesAhead    bool // It places or cancels a cart that seems to exist. See kv.Command.Finishes.
}

func (inv *Inventory) begin(d Driver) call {
	return call{Driver: d, inventory: inv, layout: inv.layout(), began: d.Now(), timeout: commandTimeout, patience: stepPatience}
}

// each runs f for 0 to n-1 in parallel, and returns the error that says most: the first that is final, or else the first.
func (c call) each(n int, f func(c call, i int) error) (worst error) {
	errs := make([]error, n)
	c.Each(n, func(d Driver, i int) {
		branch := c
		branch.Driver = d
		errs[i] = f(branch, i)
	})
	for _, err := range errs {
		if worst == nil || err != nil && isTransient(worst) && !isTransient(err) {
			worst = err
		}
	}
	return worst
}

// commandTimeout bounds one command, so that a call with a long deadline tries again after a lost answer.
const commandTimeout = 3 * time.Second

// exec runs a command. It returns no error if the store has answered, even with a failed condition.
func (c call) exec(table Table, cmd kv.Command) (kv.Result, error) {
	if cmd.Timeout == 0 {
		cmd.Timeout = c.timeout
	}
	if cmd.Timeout = min(cmd.Timeout, c.Remaining()); cmd.Timeout <= 0 {
		return kv.Result{}, errDeadline
	}
	cmd.OfInventory, cmd.Finishes = true, c.goesAhead && table == Carts
	result := c.Exec(table, cmd)
	if result.Code == kv.NoStandby && !c.needsStandby {
		return c.execOnOnlyCopy(table, cmd)
	}
	return result, errorOf(&result)
}

// scan returns the page of a prefix that follows a key. Unless it is the last page, next is the key to go on from.
func (c call) scan(table Table, prefix, after []byte, limit int) (page kv.Result, next []byte, err error) {
	page, err = c.exec(table, kv.Command{Ops: []kv.Op{{Kind: kv.Scan, Key: prefix, After: after, Limit: limit}}})
	if page.More {
		next = page.Items[len(page.Items)-1].Key
	}
	if len(page.Items) == 1 && !page.Items[0].Found {
		page.Items = nil // It was only a place to go on from.
	}
	return page, next, err
}

// protected returns a write that is answered only once its standby has it, if the inventory has standbys.
func (c call) protected(ops ...kv.Op) kv.Command {
	return kv.Command{Ops: ops, WaitRemote: !c.layout.NoStandby}
}

const (
	// A cart that fetches units takes three attempts with nothing wrong, so those follow each other at once.
	promptAttempts = 3

	firstPause, longestPause = 5 * time.Millisecond, 200 * time.Millisecond
)

// persist repeats an attempt until it succeeds, its error is final, or the deadline is near.
func (c call) persist(attempt func() error) error {
	var pause time.Duration
	for made := 1; ; made++ {
		err := attempt()
		if err == errRefilled {
			pause = 0 // Newer carts would take the units during a pause, again and again.
		} else if made >= promptAttempts {
			pause = min(max(2*pause, firstPause), longestPause)
		}
		if !isTransient(err) || c.Remaining() <= pause {
			return err
		}
		if pause > 0 {
			c.Wait(nil, pause)
		}
	}
}

// A doubt remembers that a write which the caller asked for may have taken effect, or may yet.
type doubt bool

// note takes the error of such a write, and reports whether its outcome is unknown.
func (d *doubt) note(err error) (unknown bool) {
	if e, ok := errors.AsType[*Error](err); ok && e.Cause.Outcome() == kv.Unknown {
		*d, unknown = true, true
	}
	return unknown
}

// qualify turns an error that promises that nothing has changed into Unknown, unless it also shows that the write in
// doubt has not taken effect, and never can.
func (d doubt) qualify(err error) error {
	e, ok := errors.AsType[*Error](err)
	if !ok || !bool(d) || e.Code == Unknown || e.Code.isPermanent() {
		return err
	}
	return &Error{Code: Unknown, Cause: e.Cause, Detail: e.Detail + "; repeat the call with the same id to learn whether it took effect"}
}

// assert stops the process before this package's own mistake can be stored. Bad stored data is an Error instead.
func assert(holds bool, invariant string) {
	if !holds {
		panic("inventory: broken invariant: " + invariant)
	}
}
