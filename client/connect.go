package client

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

// A node that has not accepted a connection within connectTimeout counts as unreachable, and is dialed again. A fresh
// dial finds the end of a cut sooner than TCP's own retries would. But the link may only be slow, so one overdue dial of
// each node goes on beside the fresh ones, for up to slowConnectTimeout.
const (
	connectTimeout     = 2 * time.Second
	slowConnectTimeout = 30 * time.Second
)

// A dialResult is how a dial ended, with its TLS handshake and its hello.
type dialResult struct {
	socket net.Conn
	err    error
	took   time.Duration
	stated clockCorrection // From the welcome. Its time is zero if the node stated none.
}

// An overdueDial passes the result of a node's overdue dial to a later conn. It is safe for concurrent use.
type overdueDial struct {
	running atomic.Bool
	result  chan dialResult
}

// open dials a node, and returns the result of that dial or of the node's overdue one, whichever is first.
func (r *router) open(ctx context.Context, n *node, dial wire.DialFunc, hello wire.Hello) dialResult {
	dialCtx, cancel := context.WithTimeout(r.lifetime, slowConnectTimeout)
	own := make(chan dialResult, 1)
	r.goroutines.Go(func() {
		defer cancel()
		start := time.Now()
		socket, cellTime, err := wire.ConnectStamped(wire.WithClock(dialCtx, r.ids.clock.wall), dial, n.addr, hello)
		own <- dialResult{socket, err, time.Since(start), clockCorrection{kv.Timestamp(cellTime), time.Now()}}
	})

	var result dialResult
	select {
	case result = <-own:
		return result
	case result = <-n.overdue.result:
	case <-ctx.Done():
		result.err = ctx.Err()
	case <-time.After(connectTimeout):
		result.err = context.DeadlineExceeded
		if n.overdue.running.CompareAndSwap(false, true) {
			r.goroutines.Go(func() { n.overdue.offer(r.lifetime, <-own) })
			return result
		}
	}
	cancel()
	r.goroutines.Go(func() { (<-own).discard() })
	return result
}

// offer hands what the node said to a conn that is dialing it, or soon will be.
func (d *overdueDial) offer(ctx context.Context, result dialResult) {
	defer d.running.Store(false)
	if _, rejected := errors.AsType[*wire.Rejection](result.err); result.err != nil && !rejected {
		return
	}
	select {
	case d.result <- result:
		return
	case <-time.After(connectTimeout):
	case <-ctx.Done():
	}
	result.discard()
}

func (d dialResult) discard() {
	if d.err == nil {
		d.socket.Close()
	}
}
