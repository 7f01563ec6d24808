package rangeclient

import (
	"bufio"
	"context"
	"encoding/json"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/platform/pacing"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

const (
	connectTimeout = 5 * time.Second // For a path check, which holds up others.

	// slowConnectTimeout is for a link's own dial. On a saturated link, a new handshake would be no quicker than the one given up.
	slowConnectTimeout = 2 * connectTimeout
)

// connect returns a line's link, which may still be dialling. It returns nil if
// the last one failed a moment ago.
func (o *cellConn) connect(l line, now time.Time) *link {
	k := o.links[l]
	if k != nil && k.failed.IsZero() {
		return k
	}
	if l.addr == "" || o.ctx.Err() != nil || k != nil && now.Sub(k.failed) < redialPause {
		return nil
	}
	maps.DeleteFunc(o.links, func(_ line, k *link) bool { return !k.failed.IsZero() && now.Sub(k.failed) >= redialPause })
	ctx, k := o.newLink(l)
	k.relay, k.checked = o.roundabout, now
	go o.run(ctx, k, o.hello())
	return k
}

// newLink makes a new link the line's current one. The context ends when the link is hung up.
func (o *cellConn) newLink(l line) (context.Context, *link) {
	ctx, cancel := context.WithCancel(o.ctx)
	o.links[l] = &link{
		line: l, cancel: cancel, wake: make(chan struct{}, 1),
		sent: map[wire.CallID]*rangeCall{}, questions: map[wire.CallID]topic{},
	}
	return ctx, o.links[l]
}

func (o *cellConn) hello() wire.Hello {
	hello := wire.Hello{Purpose: wire.ForAgent, Token: o.cfg.Token, Cell: o.cell, CellID: o.routeTable.wantID}
	if o.cfg.FleetID != nil {
		hello.Fleet = o.cfg.FleetID()
	}
	return hello
}

// run ends when the link is hung up, or the range client's context ends.
func (o *cellConn) run(ctx context.Context, k *link, hello wire.Hello) {
	dialCtx, cancel := context.WithTimeout(ctx, slowConnectTimeout)
	conn, err := o.dial(dialCtx, k.addr, k.relay, hello)
	cancel()
	if err != nil {
		o.fail(k, err)
		return
	}
	o.serve(ctx, k, conn)
}

// dial opens a connection, and notes how long that took. The relay may be empty. The caller does not hold o.mu.
func (o *cellConn) dial(ctx context.Context, addr, relay string, hello wire.Hello) (net.Conn, error) {
	if relay != "" && o.cfg.ThirdCells != nil && !slices.Contains(o.cfg.Relays(), relay) {
		return wire.Connect(ctx, o.cfg.DialOver(wire.Tunnel(o.cfg.Dial, relay, hello)), addr, hello)
	} else if relay != "" {
		addr, hello.RelayTo = relay, addr
	}
	began := time.Now()
	conn, err := wire.Connect(ctx, o.cfg.Dial, addr, hello)
	if err == nil && relay == "" { // A relay's two handshakes take long on any link.
		o.mu.Lock()
		defer o.mu.Unlock()
		o.checks.noteDial(time.Since(began), time.Now())
	}
	return conn, err
}

// serve carries a link's traffic over an open connection, until either ends.
func (o *cellConn) serve(ctx context.Context, k *link, conn net.Conn) {
	context.AfterFunc(ctx, func() { conn.Close() })
	o.mu.Lock()
	k.conn = conn
	o.mu.Unlock()
	var writer sync.WaitGroup
	writer.Go(func() { o.fail(k, o.write(ctx, k, pacing.Wrap(conn, wire.Socket(conn)))) })
	o.fail(k, o.read(k, conn))
	writer.Wait()
}

func (o *cellConn) fail(k *link, err error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.hangUp(k, err.Error())
}

func (o *cellConn) write(ctx context.Context, k *link, conn net.Conn) error {
	for {
		select {
		case <-k.wake:
		case <-ctx.Done():
			return ctx.Err()
		}
		o.mu.Lock()
		frames := k.appendFrames(nil, time.Now())
		o.mu.Unlock()
		if len(frames) == 0 {
			continue
		}
		if err := o.send(k, conn, frames); err != nil {
			return err
		}
	}
}

// sendStep is how much is written between two signs of progress. It takes a second at 260 kbit/s.
const sendStep = 32 << 10

// send writes frames, and notes when they are slow to leave but still moving.
func (o *cellConn) send(k *link, conn net.Conn, frames []byte) error {
	began := time.Now()
	for part := range slices.Chunk(frames, sendStep) {
		if _, err := conn.Write(part); err != nil {
			return err
		}
		if now := time.Now(); now.Sub(began) > slowFrameAfter {
			o.mu.Lock()
			k.slowFrame = now
			o.mu.Unlock()
		}
	}
	return nil
}

// An ear notes when bytes arrive, so that a long frame is not taken for silence.
type ear struct {
	cellConn *cellConn
	link     *link
	conn     net.Conn

	frameBegan time.Time // When the first bytes of the unfinished frame came, or zero between frames.
}

func (e *ear) Read(b []byte) (int, error) {
	n, err := e.conn.Read(b)
	e.cellConn.mu.Lock()
	defer e.cellConn.mu.Unlock()
	now := time.Now()
	e.link.heard = now
	if e.frameBegan.IsZero() {
		e.frameBegan = now
	}
	if now.Sub(e.frameBegan) > slowFrameAfter {
		e.link.slowFrame = now
	}
	return n, err
}

func (o *cellConn) read(k *link, conn net.Conn) error {
	in := &ear{cellConn: o, link: k, conn: conn}
	r := bufio.NewReaderSize(in, 16<<10)
	for {
		kind, body, err := wire.ReadFrame(r)
		in.frameBegan = time.Time{}
		if err == nil {
			err = o.receive(k, kind, body)
		}
		if err != nil {
			return err
		}
	}
}

func (o *cellConn) receive(k *link, kind wire.Kind, body []byte) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	now := time.Now()
	var routes wire.Routes
	switch {
	case !k.failed.IsZero():
		return net.ErrClosed
	case kind == wire.KindResults:
		return o.receiveResults(k, body, now)
	case kind == wire.KindPing:
		k.noteEcho(now)
	case kind == wire.KindError:
		return wire.ParseRejection(body)
	case kind != wire.KindRoutes || json.Unmarshal(body, &routes) != nil:
		return wire.ErrMalformed
	default:
		if about, ok := k.questions[routes.Call]; ok {
			delete(k.questions, routes.Call)
			o.learn(k, about, &routes, now)
		}
	}
	return nil
}

func (o *cellConn) receiveResults(k *link, body []byte, now time.Time) error {
	k.answered = now
	for r := codec.NewReader(body); r.More(); {
		call, result := wire.ReadAnswer(r)
		if r.Err() != nil {
			return wire.ErrMalformed
		}
		if p := k.sent[call]; p != nil {
			o.settle(p, result, now)
		}
	}
	return nil
}
