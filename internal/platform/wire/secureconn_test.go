package wire

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"net/http/httptest"
	"sync/atomic"
	"testing"
)

type countingConn struct {
	net.Conn
	writes atomic.Int64
}

func (c *countingConn) Write(p []byte) (int, error) {
	c.writes.Add(1)
	return c.Conn.Write(p)
}

func TestFramesLeaveTogetherUnderTLS(t *testing.T) {
	lender := httptest.NewTLSServer(nil) // Of a certificate.
	defer lender.Close()
	near, far := net.Pipe()
	socket, received := &countingConn{Conn: near}, make(chan []byte)
	go func() {
		all, _ := io.ReadAll(tls.Client(far, &tls.Config{InsecureSkipVerify: true}))
		received <- all
	}()
	conn, err := Accept(t.Context(), socket, &tls.Config{Certificates: lender.TLS.Certificates})
	if err != nil {
		t.Fatal(err)
	}
	var want []byte
	for size, writes := range map[int]int64{100: 1, 20 << 10: 1, maxGathered: 4} {
		frames := net.Buffers{bytes.Repeat([]byte{1}, size), bytes.Repeat([]byte{2}, size), bytes.Repeat([]byte{3}, size)}
		want = append(want, bytes.Join(frames, nil)...)
		socket.writes.Store(0)
		if n, err := WriteFrames(conn, frames); n != 3*int64(size) || err != nil || socket.writes.Load() > writes {
			t.Errorf("frames of %d: sent %d in %d writes: %v", size, n, socket.writes.Load(), err)
		}
	}
	if conn.Close(); !bytes.Equal(<-received, want) {
		t.Error("other bytes arrived")
	}
}

// A packetConn reads at most one packet at a time.
type packetConn struct{ net.Conn }

const packetSize = 1000

func (c packetConn) Read(p []byte) (int, error) { return c.Conn.Read(p[:min(len(p), packetSize)]) }

func TestEachPartOfATLSRecordIsAnArrival(t *testing.T) {
	lender := httptest.NewTLSServer(nil)
	defer lender.Close()
	near, far := net.Pipe()
	defer far.Close()
	const packets = 200
	go tls.Client(far, &tls.Config{InsecureSkipVerify: true}).Write(Frame(KindResults, make([]byte, packets*packetSize)))
	conn, err := Accept(t.Context(), packetConn{near}, &tls.Config{Certificates: lender.TLS.Certificates, SessionTicketsDisabled: true})
	if err != nil {
		t.Fatal(err)
	}
	arrivals := 0
	_, _, err = ReadFrame(WatchArrivals(conn, bufio.NewReader(conn), func() { arrivals++ }))
	if err != nil || arrivals < packets {
		t.Errorf("%d packets made %d arrivals, with the error %v", packets, arrivals, err)
	}
}
