package client

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// This file is the part of a call that runs on its caller's goroutine. A server starts a goroutine for each call, so
// this code keeps its stack frames few and small, and prepares a call and waits for it in separate functions. A stack
// that has to grow is copied, and makes every waiting caller take twice the memory.

// prepareOne prepares a request of a single operation. value is for a put, and by is for an add.
func (t *Table) prepareOne(
	ctx context.Context, kind kv.OpKind, key string, value []byte, by int64, opts []Option,
) (*call, error) {
	var ops [1]kv.Op
	ops[0].Kind = kind
	ops[0].Key = []byte(key)
	ops[0].Value = value
	ops[0].By = by
	switch kind {
	case kv.Put:
		if err := checkValue(value, opts); err != nil {
			return nil, invalid(err)
		}
	case kv.Scan:
		ops[0].Limit = defaultScanLimit
	}
	var options requestOptions
	if err := options.parse(opts, &ops[0]); err != nil {
		return nil, invalid(err)
	}
	return t.prepare(ctx, ops[:], &options)
}

func (t *Table) prepareTxn(ctx context.Context, ops []Op, opts []Option) (*call, error) {
	var options requestOptions
	if err := options.parse(opts, nil); err != nil {
		return nil, invalid(err)
	}
	plainOps := slices.Grow(make([]kv.Op, 0, 2), len(ops)) // Up to two operations fit on the stack.
	for i := range ops {
		if ops[i].err != nil {
			return nil, invalid(ops[i].err)
		}
		plainOps, options.table = append(plainOps, ops[i].op), ops[i].table // A scan is its request's only operation.
	}
	return t.prepare(ctx, plainOps, &options)
}

// prepare checks a request, chooses its queue and reserves its memory. The call that it returns must be submitted.
func (t *Table) prepare(ctx context.Context, ops []kv.Op, options *requestOptions) (*call, error) {
	var cmd kv.Command
	cmd.Ops = ops
	if err := check(ctx, &cmd, options); err != nil {
		return nil, err
	}
	if err := checkNames(t.name, options.cell); err != nil {
		return nil, err
	}
	pin := t.pin
	if op := &ops[0]; op.Kind == kv.Scan && len(op.Value) > 0 {
		var ok bool
		if pin, ok = t.pinFor(options.table); !ok {
			return nil, invalid(errForeignCursor)
		}
	}
	r := t.router
	position := cmd.Position()
	q := t.queueFor(options, position)
	if q == nil {
		return nil, refusedAtOnce(&reasonClosed)
	}
	now := time.Now()
	deadline, ok := ctx.Deadline()
	if !ok {
		deadline = now.Add(r.timeout)
	}
	left := deadline.Sub(now)
	// This comes before the call is made, because a refusal must cost much less than a success.
	if why := q.refusal(position, left, now); why != nil {
		return nil, refusedAtOnce(why)
	}

	c := r.spareCalls.Get().(*call)
	c.encode(&cmd, position, options)
	if !q.account.reserve(c.size) {
		return nil, refusedAtOnce(&reasonFull)
	}
	c.pin = pin
	c.started = now
	c.deadline = deadline
	c.interactive = left <= interactiveTimeout
	c.lookupsBefore = r.lookups.Load()
	c.queue.Store(q)
	return c, nil
}

// check completes a command from its options, and returns an error if it is invalid or if its context has ended.
func check(ctx context.Context, cmd *kv.Command, options *requestOptions) error {
	cmd.Remote = options.remote
	cmd.MaxLag = options.maxLag
	cmd.OfInventory = options.ofInventory
	if err := cmd.Validate(); err != nil {
		return invalid(err)
	}
	if options.waitRemote && !cmd.Writes() {
		return invalid(errors.New("only a write can wait for the standby"))
	}
	if err := ctx.Err(); err != nil {
		return refusedByContext(err)
	}
	return nil
}

// maxNameSize is far more than any table's or cell's name has, and far less than a node takes in one lookup.
const maxNameSize = 1024

// checkNames keeps a name from the nodes if they would end the connection for it, and so fail other calls too.
func checkNames(table, cell string) error {
	switch {
	case len(table) > maxNameSize:
		return &Error{Outcome: ErrInvalid, Code: kv.UnknownTable.String(), Message: "no table has so long a name"}
	case len(cell) > maxNameSize:
		return &Error{Outcome: ErrInvalid, Code: "unknown_cell", Message: "no cell has so long a name"}
	}
	return nil
}

// queueFor returns the queue for a call, or nil if the client is closed.
func (t *Table) queueFor(options *requestOptions, position keyspace.Position) *rangeQueue {
	if state := t.state.Load(); state != nil && state.onlyCell == options.cell && !t.router.closed.Load() {
		if queues := state.queues[options.kind()].Load(); queues != nil {
			return queues.find(position)
		}
	}
	q := t.router.queueFor(tableKey{t.name, options.cell}, options.kind(), position)
	if q != nil && options.cell == "" {
		t.state.Store(q.table)
	}
	return q
}

// refusedAtOnce returns the error of a call that never entered a queue. Inlining it would enlarge its
// caller's stack frame.
//
//go:noinline
func refusedAtOnce(why *reason) error {
	err := why.as(ErrRefused)
	if why.code == reasonOverloaded.code {
		err.RetryAfter = minBackoff
	}
	switch why {
	case &reasonOverloaded:
		err.ClientLimit = LimitThrottle
	case &reasonShortOfCPU:
		err.ClientLimit = LimitCPU
	case &reasonFull:
		err.ClientLimit = LimitMemory
	}
	return err
}

//go:noinline
func refusedByContext(ctxErr error) error { return reasonSilence.until(ctxErr).as(ErrRefused) }

// A waiter receives the outcome of a blocking call. Every call ends exactly once and its caller always waits for that.
type waiter struct {
	done   chan struct{} // It has room for the one signal.
	result Result
	err    error
	timer  *time.Timer // Nil until a call has had no deadline.
}

func (w *waiter) startTimer(timeout time.Duration) <-chan time.Time {
	if w.timer == nil {
		w.timer = time.NewTimer(timeout)
	} else {
		w.timer.Reset(timeout)
	}
	return w.timer.C
}

// maxSpareOps bounds the buffer that a spare call keeps, since the next call is charged only for what it uses.
const maxSpareOps = 512

// wait submits a call and waits for its outcome. The calling goroutine watches its own context, so a call that times
// out needs no other goroutine.
func (t *Table) wait(ctx context.Context, c *call, result *Result) error {
	if c.waiter == nil {
		c.waiter = &waiter{done: make(chan struct{}, 1)}
	}
	w, ops := c.waiter, c.ops
	if cap(ops) > maxSpareOps {
		ops = nil
	}
	var timeout <-chan time.Time
	if _, ok := ctx.Deadline(); !ok {
		timeout = w.startTimer(t.router.timeout)
	}
	c.queue.Load().submit(c, c.started)

	select {
	case <-w.done:
	case <-ctx.Done():
		c.cancel(ctx.Err())
		<-w.done
	case <-timeout:
		c.cancel(context.DeadlineExceeded)
		<-w.done
	}
	*result = w.result
	err := w.err
	if *w = (waiter{done: w.done, timer: w.timer}); timeout != nil {
		w.timer.Stop()
	}
	// Once a call's only attempt has been answered, no connection points to it.
	if result.Items != nil && !c.resent {
		*c = call{waiter: w, ops: ops[:0]}
		t.router.spareCalls.Put(c)
	}
	return err
}
