package node_test

import (
	"encoding/binary"
	"io"
	"net"
	"testing"
	"time"
)

const (
	h2Reset = 3
	h2Ping  = 6
)

// exchangeH2 sends frames and then a ping, and reads until the node has answered that, or has hung up.
func exchangeH2(conn net.Conn, frames []byte) (answered bool) {
	conn.SetDeadline(time.Now().Add(patience))
	go conn.Write(appendH2Frame(frames[:len(frames):len(frames)], h2Ping, 0, 0, "12345678")) // A failure shows in the reads.
	var header [9]byte
	for header[3] != h2Ping {
		if _, err := io.ReadFull(conn, header[:]); err != nil {
			return false
		}
		io.CopyN(io.Discard, conn, int64(binary.BigEndian.Uint32(header[:])>>8))
	}
	return true
}

// expectNoRemains waits for less than any deadline of a request, a reply or an idle connection.
func expectNoRemains(t *testing.T, before int64) {
	const allowed = 8 << 20
	for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		held := liveMemory() - before
		if held <= allowed {
			return
		}
		if time.Since(began) > 10*time.Second {
			t.Fatalf("connections that were closed still hold %d MiB", held>>20)
		}
	}
}

// h2Requests returns what a connection begins with, and a stranger's request on any stream.
func h2Requests() (opening []byte, request func(b []byte, stream int) []byte) {
	const openingSize = 24 + 9 + 6
	flood := floodOf(h2EndHeaders|h2EndStream, ":method", "GET", ":path", "/metrics")
	block := string(flood[openingSize+9 : openingSize+(len(flood)-openingSize)/floodRequests])
	return flood[:openingSize:openingSize], func(b []byte, stream int) []byte {
		return appendH2Frame(b, h2Headers, h2EndHeaders, stream, block)
	}
}

func TestAnHTTP2ConnectionThatIsClosedDuringARequestLeavesNothingBehind(t *testing.T) {
	n := startNodeWithLeastMemory(t)
	opening, request := h2Requests()
	before := liveMemory()
	for range 1000 {
		conn, err := net.Dial("tcp", n.addr)
		must(t, err)
		exchangeH2(conn, request(opening, 1))
		conn.Close()
	}
	expectNoRemains(t, before)
}

func TestHTTP2RequestsThatAreResetAtOnceLeaveNothingBehind(t *testing.T) {
	const cancel = "\x00\x00\x00\x08"
	n := startNodeWithLeastMemory(t)
	frames, request := h2Requests()
	for i := range 20 {
		frames = appendH2Frame(request(frames, 2*i+1), h2Reset, 0, 2*i+1, cancel)
	}
	before := liveMemory()
	for range 1000 {
		conn, err := net.Dial("tcp", n.addr)
		must(t, err)
		exchangeH2(conn, frames)
		conn.Close()
	}
	expectNoRemains(t, before)
}
