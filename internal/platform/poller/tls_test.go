package poller

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http/httptest"
	"os"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/platform/wire"
)

// connectSecurely returns both ends of a TLS connection, and the socket of the second. Both have been adopted.
func connectSecurely(t *testing.T, p *Poller, adoptSender func(*Socket) error) (sender, receiver net.Conn, receiving *Socket) {
	lender := httptest.NewTLSServer(nil) // Of a certificate.
	defer lender.Close()
	sending, other := connect(t, func(s *Socket) error { return s.tcp.SetWriteBuffer(64 << 10) })
	receiving = NewSocket(other.(*net.TCPConn))
	t.Cleanup(func() { receiving.Close() })
	dialed := make(chan error)
	go func() {
		var err error
		dial := func(context.Context, string) (net.Conn, error) { return receiving, nil }
		receiver, err = wire.Secured(dial, &tls.Config{InsecureSkipVerify: true})(t.Context(), "")
		dialed <- err
	}()
	sender, err := wire.Accept(t.Context(), sending, &tls.Config{Certificates: lender.TLS.Certificates})
	if err := errors.Join(err, <-dialed, adoptSender(sending), p.AdoptPeer(receiving)); err != nil {
		t.Fatal(err)
	}
	return sender, receiver, receiving
}

// bodyOf returns frames' bodies of many sizes, so that sockets fill and empty in the middle of TLS records.
func bodyOf(n int) []byte { return bytes.Repeat([]byte{byte(n)}, n*7919%40_000) }

// fill writes frames as the event loop does, until the socket has not taken all of one.
func fill(conn net.Conn, sent *int) (rest []byte) {
	for done := true; done; *sent++ {
		rest, done = wire.TryWriteFrames(conn, wire.Frame(wire.KindPeer, bodyOf(*sent)))
	}
	return rest
}

func TestTLSLosesNothingOnASocketThatKeepsFilling(t *testing.T) {
	p := newPoller(t)
	for name, adopt := range map[string]func(*Socket) error{"peer": p.AdoptPeer, "client": p.AdoptClient} {
		sender, receiver, receiving := connectSecurely(t, p, adopt)
		reader, sent, received := bufio.NewReaderSize(receiver, wire.SmallFrameBuffer), 0, 0
		readOnLoop := func() bool {
			for ; ; received++ {
				if err := wire.PeekFrame(reader); errors.Is(err, ErrWouldBlock) {
					return true
				}
				if _, body, err := wire.ReadFrame(reader); err != nil || !bytes.Equal(body, bodyOf(received)) {
					t.Fatalf("to a %s, frame %d arrived with %d other bytes: %v", name, received, len(body), err)
				}
			}
		}
		go receiving.Lend(reader, readOnLoop)
		awaitReader(receiving)
		for range 20 {
			rest, written := fill(sender, &sent), make(chan error)
			next := wire.Frame(wire.KindPeer, bodyOf(sent))
			go func() {
				_, err := wire.WriteFrames(sender, net.Buffers{rest, next})
				written <- err
			}()
			for sent++; received < sent; p.ReadPeers() {
				p.Wait(time.Hour, false)
			}
			if err := <-written; err != nil {
				t.Fatal(err)
			}
		}
	}
}

func TestATLSWriteToAFullSocketEnds(t *testing.T) {
	for want, end := range map[error]func(net.Conn){
		net.ErrClosed:          func(c net.Conn) { c.Close() },
		os.ErrDeadlineExceeded: func(c net.Conn) { c.SetWriteDeadline(time.Now()) },
	} {
		p, sent := newPoller(t), 0
		sender, _, _ := connectSecurely(t, p, p.AdoptClient)
		rest := fill(sender, &sent)
		time.AfterFunc(20*time.Millisecond, func() { end(sender) })
		if _, err := wire.WriteFrames(sender, net.Buffers{rest, make([]byte, 8<<20)}); !errors.Is(err, want) {
			t.Errorf("the write gave %v, want %v", err, want)
		}
		if _, done := wire.TryWriteFrames(sender, wire.Frame(wire.KindPing, nil)); done {
			t.Error("a frame was sent after records had been lost")
		}
	}
}
