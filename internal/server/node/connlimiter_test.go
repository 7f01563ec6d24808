package node

import (
	"bufio"
	"bytes"
	"io"
	"log/slog"
	"net"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cellstone/cellstone/internal/auth/access"
	"github.com/cellstone/cellstone/internal/lab/bubble"
)

func TestTheStrangerWhoHasStoodLongestMakesWay(t *testing.T) {
	h := newConnLimiter(Config{MaxConnections: 1, Memory: 1 << 30, Logger: slog.New(slog.DiscardHandler)})
	h.standingRoom = 2
	enter := func() *trackedConn {
		conn, _ := net.Pipe()
		return h.enter(conn)
	}
	client := enter()
	if !client.sit(access.Grant{}, false) {
		t.Fatal("an empty connection limiter has no seat")
	}
	oldest, peer, surplus := enter(), enter(), enter()
	if _, err := oldest.conn.Read(nil); err != io.ErrClosedPipe || oldest.sit(access.Grant{}, true) {
		t.Errorf("the oldest is still there: %v", err)
	}
	if surplus.sit(access.Grant{}, false) || !peer.sit(access.Grant{}, true) || !client.sit(access.Grant{}, false) {
		t.Error("a full connection limiter must seat a peer, keep its client, and take no other")
	}
	if client.leave(); !surplus.sit(access.Grant{}, false) {
		t.Error("the client took its seat with it")
	}
}

func enterPipe(h *connLimiter) *trackedConn {
	conn, _ := net.Pipe()
	return h.enter(conn)
}

func isClosed(v *trackedConn) bool {
	v.conn.SetReadDeadline(time.Unix(1, 0))
	_, err := v.conn.Read(make([]byte, 1))
	return err == io.ErrClosedPipe
}

func TestACallerThatHasEverySeatGivesUpItsShare(t *testing.T) {
	h := newConnLimiter(Config{MaxConnections: 4, Memory: 1 << 30, Logger: slog.New(slog.DiscardHandler)})
	count := func(grant access.Grant, mayReserve bool) (seated int) {
		for enterPipe(h).sit(grant, mayReserve) {
			seated++
		}
		return seated
	}
	dashboard := access.Grant{Name: "dashboard"}
	if greedy, shop := count(dashboard, false), count(access.Grant{Name: "shop"}, false); greedy != 4 || shop != 2 {
		t.Errorf("of 4 seats the first caller took %d, and then the second %d", greedy, shop)
	}
	count(dashboard, true)
	if !enterPipe(h).sit(access.Grant{Name: "east-1/n2", Node: true}, true) {
		t.Error("a token that has every reserved seat keeps a peer out")
	}
}

func TestTheStrangerWhoHasSentMostIsClosedAtTheLimit(t *testing.T) {
	h := newConnLimiter(Config{Memory: 1 << 30, Logger: slog.New(slog.DiscardHandler)})
	h.maxHeld = 100 * inputCost
	send := func(v *trackedConn, size int) { io.ReadAll(meteredInput{bytes.NewReader(make([]byte, size)), v}) }
	modest, flooder, seated := enterPipe(h), enterPipe(h), enterPipe(h)
	send(seated, 90)
	seated.sit(access.Grant{}, false)
	send(seated, 1000)
	send(flooder, 90)
	send(modest, 20)
	if isClosed(modest) || isClosed(seated) || !isClosed(flooder) {
		t.Errorf("closed: the modest %v, the seated %v, the flooder %v", isClosed(modest), isClosed(seated), isClosed(flooder))
	}
	modest.leave()
	if h.held != 0 || len(h.holders) != 0 {
		t.Errorf("%d bytes are still counted", h.held)
	}
}

// Each connection of the flood holds less than one ordinary reply, or than the beginning of one ordinary request.
func TestAFloodOverManyConnectionsClosesOnlyItsOwn(t *testing.T) {
	const each, large = 64 << 10, 1 << 20
	for _, flooder := range []string{"", "dashboard"} {
		h := newConnLimiter(Config{Memory: 1 << 30, Logger: slog.New(slog.DiscardHandler)})
		h.maxHeld = 100 * each
		send := func(size int) *trackedConn {
			v := enterPipe(h)
			io.ReadAll(meteredInput{bytes.NewReader(make([]byte, size/inputCost)), v})
			return v
		}
		reply := func(caller string, size int64) *trackedConn {
			v := enterPipe(h)
			v.sit(access.Grant{Name: caller}, false)
			v.holdReply(size)
			return v
		}
		peer := send(each / 4)
		for range 100 {
			if flooder == "" {
				send(each)
			} else {
				reply(flooder, each)
			}
		}
		reader, newcomer := reply("shop", large), send(large)
		if isClosed(peer) || isClosed(reader) || isClosed(newcomer) || h.held > h.maxHeld {
			t.Errorf("a flood by %q holds %d bytes, and closed: a handshake %v, a large reply %v, a large first request %v",
				flooder, h.held, isClosed(peer), isClosed(reader), isClosed(newcomer))
		}
	}
}

func pacedConnOf(v *trackedConn) *pacedConn {
	return newPacedConn(peekedConn{Conn: v.conn, reader: bufio.NewReader(v.conn), from: origin{trackedConn: v}, closed: func() {}})
}

func TestHTTPIsNotReadWhileAFloodOfRequestsIsBeingCharged(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newConnLimiter(Config{Memory: 1 << 30})
		h.requests.Store(h.maxRequests + 1)
		read := func() (*trackedConn, chan error) {
			ours, theirs := net.Pipe()
			v, result := h.enter(ours), make(chan error, 1)
			go theirs.Write([]byte("x"))
			go func() {
				_, err := pacedConnOf(v).Read(make([]byte, 1))
				result <- err
			}()
			return v, result
		}
		_, innocent := read()
		flooder, evicted := read()
		time.Sleep(time.Second)
		flooder.leave()
		if err := <-evicted; err == nil || len(innocent) > 0 {
			t.Errorf("a connection was read during the flood; the evicted one got %v", err)
		}
		h.requests.Add(-1)
		if err := <-innocent; err != nil {
			t.Errorf("after the flood, a read got %v", err)
		}
	})
}

func TestAnHTTPCallerThatDoesNotReadIsNotReadEither(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		ours, theirs := net.Pipe()
		conn := pacedConnOf(newConnLimiter(Config{Memory: 1 << 30}).enter(ours))
		go conn.Write([]byte("unread"))
		synctest.Wait()
		var reads atomic.Int64
		go func() {
			for _, err := conn.Read(make([]byte, 1)); err == nil; _, err = conn.Read(make([]byte, 1)) {
				reads.Add(1)
			}
		}()
		theirs.Write(make([]byte, 1000))
		synctest.Wait()
		stalled := reads.Load()
		theirs.Read(make([]byte, 10))
		synctest.Wait()
		if stalled > readsPerWrite || reads.Load() != 1000 {
			t.Errorf("%d reads ended while the write waited, and %d in all", stalled, reads.Load())
		}
		theirs.Close()
	})
}

// A deadlineRecorder is a reply that notes its deadlines.
type deadlineRecorder struct {
	*httptest.ResponseRecorder
	deadlines int
}

func (r *deadlineRecorder) SetWriteDeadline(time.Time) error { r.deadlines++; return nil }

func (r *deadlineRecorder) Write(b []byte) (int, error) {
	time.Sleep(transferTimeout / 2)
	return r.ResponseRecorder.Write(b)
}

func TestEachPartOfAReplyHasADeadline(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newConnLimiter(Config{Memory: 1 << 30, Logger: slog.New(slog.DiscardHandler)})
		w := &deadlineRecorder{ResponseRecorder: httptest.NewRecorder()}
		reply := &boundedReply{ResponseWriter: w, request: httptest.NewRequest("GET", "/", nil), trackedConn: enterPipe(h)}
		n, err := reply.Write(make([]byte, 3*replyPart))
		if n != 3*replyPart || err != nil || w.Body.Len() != n || w.deadlines != 3 || h.held < int64(n) {
			t.Errorf("wrote %d bytes under %d deadlines, was charged %d, and got %v", n, w.deadlines, h.held, err)
		}
		reply.release()
		if h.held != 0 {
			t.Errorf("%d bytes are still counted", h.held)
		}
	})
}
