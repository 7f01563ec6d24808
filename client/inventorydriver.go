package client

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// maxBackgroundCalls bounds the top-ups that one inventory runs at once. One that is dropped only costs a later cart a fetch.
const maxBackgroundCalls = 1024

// An inventoryDriver runs one call of the inventory protocol on goroutines. It is an inventory.Driver, which all the
// goroutines of the call share.
type inventoryDriver struct {
	state    *inventoryState
	ctx      context.Context
	deadline time.Time
	batch    bool // The call is batch work.

	// These are for a call about a cart. See deadcell.go.
	cart                inventory.CartID
	cartIsNew           bool // Its id was made a moment ago. A call with an older id waits for its cell.
	lostShard, lostHome atomic.Bool

	// refusal is the latest one that the protocol does not retry. A kv.Result cannot carry all that the caller needs of it.
	refusal atomic.Pointer[Error]
}

func (d *inventoryDriver) Exec(table inventory.Table, cmd kv.Command) kv.Result {
	ctx, cancel := context.WithTimeout(d.ctx, cmd.Timeout)
	defer cancel()
	if timer := d.endIfCellDies(ctx, cancel, table, &cmd); timer != nil {
		defer timer.Stop()
	}
	t := d.state.tables[table]
	var answer Result
	var watched func(error)
	if table == inventory.Items {
		watched = d.state.watchHome(cmd.Ops[0].Key)
	}
	c, err := t.prepare(ctx, cmd.Ops, &requestOptions{waitRemote: cmd.WaitRemote, ofInventory: true, finishes: cmd.Finishes, batch: d.batch})
	if err == nil {
		err = t.wait(ctx, c, &answer)
	}
	if watched != nil {
		watched(err)
	}
	result := kv.Result{Items: make([]kv.Item, len(answer.Items)), FailedOp: answer.FailedOp, More: answer.More, Epoch: answer.Epoch, Lag: answer.Lag}
	for i, item := range answer.Items {
		result.Items[i] = storedItem(item)
	}
	result.Items = answer.Cursor.appendTo(result.Items)
	if failure, failed := errors.AsType[*Error](err); failed {
		result.Code, result.Detail = storeCodeOf(failure), failure.Message
		if failure.Code == codeCanceled && d.ctx.Err() == nil {
			result.Detail = d.whyEnded(table)
		}
		if result.Code == kv.Overloaded || result.Code == kv.Forbidden {
			d.refusal.Store(failure)
		}
		if cmd.WaitRemote && (failure.Outcome == ErrRefused || failure.Outcome == ErrUnknown) {
			d.state.refreshIfOlder(stalledLayoutLifetime) // The inventory may have gained keepers, or ceased to be durable.
		}
	}
	return result
}

// IsSilent makes the driver an inventory.HomeWatcher.
func (d *inventoryDriver) IsSilent(key []byte) bool {
	return d.lostHome.Load() || d.state.silentCells.isSilent(d.state.homeOf(key))
}

func storedItem(item Item) kv.Item {
	row := kv.Item{Found: item.Found, Key: []byte(item.Key), Value: item.Value, Version: kv.Version(item.Version)}
	if !item.Expires.IsZero() {
		row.Expires = kv.TimestampOf(item.Expires)
	}
	return row
}

// storeCodeOf returns a node's code that has the same outcome as an error, and calls for the same reaction.
func storeCodeOf(failure *Error) kv.Code {
	switch {
	case failure.Outcome == ErrUnknown:
		return kv.Interrupted
	case failure.Code == codeClientFull:
		return kv.Overloaded
	case failure.Code == codeClosed || isRejection(failure.Code):
		return kv.Forbidden
	}
	for code := range kv.Code(kv.Codes) {
		if code.String() == failure.Code && outcomes[code.Outcome()] == failure.Outcome {
			return code
		}
	}
	return kv.NoQuorum
}

func (d *inventoryDriver) Each(n int, f func(inventory.Driver, int)) {
	var others sync.WaitGroup
	for i := 1; i < n; i++ {
		others.Go(func() { f(d, i) })
	}
	if n > 0 {
		f(d, 0)
	}
	others.Wait()
}

func (d *inventoryDriver) Go(f func(inventory.Driver)) {
	s := d.state
	select {
	case s.backgroundCalls <- struct{}{}:
		go func() {
			f(s.backgroundDriver(DefaultTimeout))
			<-s.backgroundCalls
		}()
	default:
	}
}

func (d *inventoryDriver) Wait(done <-chan struct{}, limit time.Duration) {
	select {
	case <-done:
	case <-d.ctx.Done():
	case <-time.After(limit):
	}
}

func (d *inventoryDriver) Remaining() time.Duration {
	if d.ctx.Err() != nil || d.lostShard.Load() {
		return 0
	}
	return time.Until(d.deadline)
}

func (d *inventoryDriver) Now() time.Duration { return time.Since(d.state.router.created) }

func (d *inventoryDriver) Wall() kv.Timestamp {
	return d.state.router.dateIn(func() *cellState {
		shard, err := d.state.layout().ShardOf(d.cart)
		if err != nil {
			return nil // The call is about no cart.
		}
		return d.state.homeOfShard(shard)
	})
}

// meetingPatience is longer than a connection takes between regions.
const meetingPatience = time.Second

// meetHomeOf precedes the first date for a cell's carts. This machine's clock may be wrong, and nothing checks an id's date or a
// hold's end when it is made, as a cell does a request ID's. So the client first hears the time from the shard's home, if it can.
func (d *inventoryDriver) meetHomeOf(shard inventory.Shard) {
	s := d.state
	meeting, begun := s.meetings.Load(shard.Cell)
	if !begun {
		if meeting, begun = s.meetings.LoadOrStore(shard.Cell, make(chan struct{})); !begun {
			go func() {
				defer close(meeting.(chan struct{}))
				s.hearTimeFrom(shard)
			}()
		}
	}
	select {
	case <-meeting.(chan struct{}):
	default:
		d.Wait(meeting.(chan struct{}), min(meetingPatience, d.Remaining()/2))
	}
}

func (s *inventoryState) hearTimeFrom(shard inventory.Shard) {
	heard := func() bool {
		home := s.homeOfShard(shard)
		if home == nil {
			return false
		}
		word := s.router.latestWordOf(home)
		if word != nil {
			s.router.ids.clock.welcomed(home, *word, time.Now())
		}
		return word != nil
	}
	if !heard() {
		_ = s.protocol.CheckOpen(s.backgroundDriver(meetingPatience), shard) // The welcome has the time, whatever the answer.
		heard()
	}
}

// homeOfShard returns nil unless the client knows the cell that serves a shard.
func (s *inventoryState) homeOfShard(shard inventory.Shard) *cellState {
	if q := s.tables[inventory.Carts].queueFor(new(requestOptions), shard.Position()); q != nil {
		return q.cell
	}
	return nil
}

var outcomes = map[kv.Outcome]error{
	kv.Answered: ErrConditionFailed, kv.Invalid: ErrInvalid, kv.Refused: ErrRefused, kv.Unknown: ErrUnknown,
}

// explain converts the error with which the protocol ended the driver's call.
func (d *inventoryDriver) explain(err error) *Error {
	failure := inventoryError(err)
	if refusal := d.refusal.Load(); refusal != nil && storeCodeOf(refusal).String() == failure.Code {
		return refusal
	}
	if failure.Outcome == ErrRefused || failure.Outcome == ErrUnknown {
		failure.cause = d.ctx.Err()
	}
	return failure
}

// inventoryError converts an error of package inventory. Where the store itself turned the call away, it keeps the store's code.
func inventoryError(err error) *Error {
	e, ok := errors.AsType[*inventory.Error](err)
	if !ok {
		return err.(*Error)
	}
	failure := &Error{Outcome: outcomes[e.Code.Outcome()], Code: string(e.Code), Message: e.Detail, Item: e.Item, Available: e.Available, FailedOp: e.FailedOp}
	switch {
	case e.Code == inventory.SoldOut:
		failure.cause = ErrSoldOut
	case e.Code == inventory.CartNotFound:
		failure.cause = ErrCartNotFound
	case e.Code == inventory.Rejected && e.Cause != kv.OK:
		failure.Outcome, failure.Code = outcomes[e.Cause.Outcome()], e.Cause.String()
	case e.Code == inventory.Unavailable && e.Cause == kv.Overloaded:
		failure.Code, failure.RetryAfter = e.Cause.String(), minBackoff
	}
	return failure
}
