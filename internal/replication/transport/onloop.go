package transport

import (
	"bufio"
	"cmp"
	"net"
	"time"

	"github.com/cellstone/cellstone/internal/platform/poller"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

// This file has what the node's event loop does itself, to save waking a connection's goroutine. None of it may wait.
// Whatever would have to is left to that goroutine.

// A Lender is poller.Socket.Lend for the socket beneath a connection.
type Lender func(*bufio.Reader, func() (keep bool)) error

// readOnLoop has the event loop read c, until something arrives that it cannot handle.
func (m *Mesh) readOnLoop(in *inbound, c *inConn) (err error) {
	c.onLoop = true
	failure := c.lend(c.reader, func() (keep bool) {
		keep, err = m.readArrived(in, c)
		return keep
	})
	c.onLoop = false
	if unsent := c.unsent; unsent != nil && err == nil {
		c.unsent = nil
		_, err = wire.WriteFrames(c.conn, unsent)
	}
	return cmp.Or(failure, err)
}

// readArrived handles the frames that have arrived whole. It reports whether the loop can go on reading c.
func (m *Mesh) readArrived(in *inbound, c *inConn) (keep bool, _ error) {
	select {
	case in.turn <- struct{}{}:
		defer func() { <-in.turn }()
	default:
		return false, nil
	}
	for c.unsent == nil {
		switch err := wire.PeekFrame(c.reader); err {
		case nil:
		case poller.ErrWouldBlock:
			if c.reader.Buffered() > 0 {
				m.noteProgress(in, c)
			}
			return true, nil
		case bufio.ErrBufferFull:
			return false, nil
		default:
			return false, err
		}
		kind, body, err := wire.ReadFrame(c.reader)
		if err == nil {
			err = m.handleFrame(in, c, kind, body, wire.Reservation{})
		}
		if err != nil {
			return false, err
		}
	}
	return false, nil
}

func (c *inConn) returnPing() error {
	if !c.onLoop {
		_, err := c.conn.Write(pingFrame)
		return err
	}
	if rest, done := wire.TryWriteFrames(c.conn, pingFrame); !done {
		c.unsent = net.Buffers{rest}
	}
	return nil
}

// tryWrite sends the link's queue, if the active connection is idle and has sent all earlier frames. It reports whether
// the connection's goroutine need not be told of the queue.
func (o *outbound) tryWrite() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.parts != nil {
		o.sendParts(time.Now())
		return true
	}
	c := o.active
	if c == nil || o.ctx.Err() != nil || c.writing || c.unsent != nil || c.next != o.acked+uint64(len(o.kept)) || o.link.size() > wire.MaxTryWrite {
		return false
	}
	frames, taken := o.nextWrite(c, time.Now())
	if len(frames) > 0 {
		if rest, done := wire.TryWriteFrames(c.conn, frames...); !done {
			c.unsent, c.unsentTaken = net.Buffers{rest}, taken
			signal(c.wake)
			return true
		}
	}
	o.link.mesh.queued.Add(-taken)
	return o.link.size() == 0
}
