package node

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/bubble"
)

// servePipe runs a node's HTTP server on one connection, and returns the caller's end.
func servePipe(t *testing.T, handle func(reply *boundedReply, r *http.Request)) net.Conn {
	ours, theirs := net.Pipe()
	v := newConnLimiter(Config{Memory: 1 << 30}).enter(ours)
	web := newHandoff(t.Context(), ours.LocalAddr())
	server := newHTTPServer(t.Context(), http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		reply := &boundedReply{ResponseWriter: w, request: r, trackedConn: v}
		defer reply.release()
		handle(reply, r)
		reply.finish()
	}))
	go server.Serve(web)
	go func() {
		reader := bufio.NewReader(ours)
		reader.Peek(len(http2Opening))
		web.lend(ours, reader, origin{trackedConn: v})
	}()
	t.Cleanup(func() { server.Close() })
	return theirs
}

func clientOn(conn net.Conn, http2 bool) *http.Client {
	protocols := new(http.Protocols)
	protocols.SetHTTP1(!http2)
	protocols.SetUnencryptedHTTP2(http2)
	dial := func(context.Context, string, string) (net.Conn, error) { return conn, nil }
	return &http.Client{Transport: &http.Transport{Protocols: protocols, DialContext: dial}}
}

func TestAConnectionIsClosedOnceItHasBeenIdleButNotDuringARequest(t *testing.T) {
	for _, http2 := range []bool{false, true} {
		bubble.Test(t, func(t *testing.T) {
			conn := servePipe(t, func(_ *boundedReply, r *http.Request) {
				time.Sleep(2 * idleTimeout)
				if err := r.Context().Err(); err != nil {
					t.Errorf("with HTTP/2 %v, a long request ended with %v", http2, err)
				}
			})
			client := clientOn(conn, http2)
			for range 2 {
				resp, err := client.Get("http://node/")
				if err != nil {
					t.Fatalf("with HTTP/2 %v, a long request got %v", http2, err)
				}
				resp.Body.Close()
				time.Sleep(idleTimeout - time.Second)
			}
			time.Sleep(2*time.Second + leavingTime)
			if err := conn.SetDeadline(time.Time{}); err == nil {
				t.Errorf("with HTTP/2 %v, an idle connection is still open", http2)
			}
		})
	}
}

const (
	h2Preface = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + "\x00\x00\x06\x04\x00\x00\x00\x00\x00" + "\x00\x04\x00\x00\x00\x00" // It has no room for replies.
	h2Post    = "\x00\x00\x03\x01\x04\x00\x00\x00\x01" + "\x83\x86\x84"                                                  // Its body is to follow.
	h2Get     = "\x00\x00\x03\x01\x05\x00\x00\x00\x01" + "\x82\x86\x84"

	h2NoError    = "\x00\x00\x00\x00"
	h2Leave      = "\x00\x00\x08\x07\x00\x00\x00\x00\x00" + "\x7f\xff\xff\xff" + h2NoError
	h2LeaveAfter = "\x00\x00\x08\x07\x00\x00\x00\x00\x00" + "\x00\x00\x00" // The stream's last byte is to follow.
)

func TestAnIdleHTTP2CallerThatDoesNotLeaveIsClosed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		conn, began := servePipe(t, nil), time.Now()
		go conn.Write([]byte(h2Preface))
		conn.SetDeadline(began.Add(time.Hour))
		got, err := io.ReadAll(conn)
		if took := time.Since(began); err != nil || took != idleTimeout+leavingTime || !strings.HasSuffix(string(got), h2Leave+h2LeaveAfter+"\x00"+h2NoError) {
			t.Errorf("after %v, the caller had got %q, and %v", took, got, err)
		}
	})
}

func TestAnHTTP2StreamHasDeadlinesForItsBodyAndItsReply(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		done := make(chan struct{})
		conn := servePipe(t, func(reply *boundedReply, r *http.Request) {
			defer close(done)
			began := time.Now()
			limitBodyTime(reply, r, "")
			if _, err := io.ReadAll(r.Body); !errors.Is(err, os.ErrDeadlineExceeded) || time.Since(began) != transferTimeout {
				t.Errorf("a body that never came ended with %v after %v", err, time.Since(began))
			}
			if _, err := reply.Write(make([]byte, replyPart)); err == nil || time.Since(began) != 2*transferTimeout {
				t.Errorf("a reply that was never taken ended with %v after %v", err, time.Since(began))
			}
		})
		go conn.Write([]byte(h2Preface + h2Post))
		go io.Copy(io.Discard, conn)
		<-done
	})
}

func TestAnIdleHTTP2CallerIsToldWhichOfItsCallsWasTheLastToBeServed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		conn := servePipe(t, func(*boundedReply, *http.Request) {})
		go conn.Write([]byte(h2Preface + h2Get))
		if got, err := io.ReadAll(conn); err != nil || !strings.HasSuffix(string(got), h2LeaveAfter+"\x01"+h2NoError) {
			t.Errorf("the caller got %q, and %v", got, err)
		}
	})
}

func TestAnHTTP2CallThatCrossesTheFirstGoAwayIsServed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		conn := servePipe(t, func(reply *boundedReply, _ *http.Request) {
			time.Sleep(2 * leavingTime)
			reply.Header().Set("A", "~~~") // HTTP/2 has no shorter way to write it.
		})
		go func() {
			conn.Write([]byte(h2Preface))
			time.Sleep(idleTimeout + time.Second)
			conn.Write([]byte(h2Get))
		}()
		got, _ := io.ReadAll(conn)
		if _, later, _ := strings.Cut(string(got), h2Leave); !strings.Contains(later, "~~~") {
			t.Errorf("the caller got %q", got)
		}
	})
}

func TestAnHTTP1RequestThatIsReadAsItsConnectionIsDismissedIsAnswered(t *testing.T) {
	ours, theirs := net.Pipe()
	defer theirs.Close()
	conn := newPacedConn(peekedConn{Conn: ours, closed: func() {}})
	conn.dismiss(conn.changes.Load())
	go io.Copy(io.Discard, theirs)
	if _, err := conn.Write([]byte("the reply")); err != nil {
		t.Errorf("the reply got %v", err)
	}
}

// The last frame of a reply is written after its handler has ended, and so after the stream's own deadline has.
func TestAnHTTP2CallerThatStopsReadingIsClosed(t *testing.T) {
	const lastFrame = "\x00\x00\x00\x00\x01\x00\x00\x00\x01"
	for name, c := range map[string]struct {
		readsUpTo string
		within    time.Duration
	}{
		"before a reply's last frame": {"~~~", 2 * transferTimeout},
		"when it is idle":             {lastFrame, idleTimeout + leavingTime + time.Second},
		"when it is told to leave":    {h2Leave, time.Second + leavingTime},
	} {
		bubble.Test(t, func(t *testing.T) {
			conn := servePipe(t, func(reply *boundedReply, _ *http.Request) {
				reply.Header().Set("A", "~~~")
				reply.Flush()
				time.Sleep(time.Millisecond) // So the last frame has a write of its own.
			})
			go conn.Write([]byte(h2Preface + h2Get))
			for got, b := "", make([]byte, 4<<10); !strings.Contains(got, c.readsUpTo); {
				n, err := conn.Read(b)
				if err != nil {
					t.Fatalf("%s: the caller got %q, and %v", name, got, err)
				}
				got += string(b[:n])
			}
			time.Sleep(c.within + time.Second)
			if err := conn.SetDeadline(time.Time{}); err == nil {
				t.Errorf("a caller that stops reading %s is still connected", name)
			}
		})
	}
}
