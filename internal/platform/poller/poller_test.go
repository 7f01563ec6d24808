package poller

import (
	"bufio"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"golang.org/x/net/nettest"
)

func newPoller(t *testing.T) *Poller {
	p, err := New()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(p.Close)
	return p
}

// connect returns an adopted socket, and the other end of it.
func connect(t *testing.T, adopt func(*Socket) error) (*Socket, net.Conn) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	other, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	accepted, err := listener.AcceptTCP()
	if err != nil {
		t.Fatal(err)
	}
	s := NewSocket(accepted)
	t.Cleanup(func() { s.Close(); other.Close() })
	if err := adopt(s); err != nil {
		t.Fatal(err)
	}
	return s, other
}

func awaitReader(s *Socket) {
	d := s.adopted.Load()
	for waiting := false; !waiting; time.Sleep(time.Millisecond) {
		d.mu.Lock()
		waiting = d.reads.waiting
		d.mu.Unlock()
	}
}

func TestAnAdoptedSocketIsAnOrdinaryConnectionWithoutTheLoop(t *testing.T) {
	p := newPoller(t)
	for name, adopt := range map[string]func(*Socket) error{"peer": p.AdoptPeer, "client": p.AdoptClient, "caller": p.AdoptCaller} {
		t.Run(name, func(t *testing.T) {
			nettest.TestConn(t, func() (net.Conn, net.Conn, func(), error) {
				s, other := connect(t, adopt)
				second := NewSocket(other.(*net.TCPConn))
				return s, second, func() { s.Close(); second.Close() }, adopt(second)
			})
		})
	}
}

func TestHeldClientsAreReadTogetherAndThenWakeTheLoop(t *testing.T) {
	const clients = 200 // More than one call of epoll returns.
	p, got := newPoller(t), make(chan string, clients)
	p.HoldClients(true)
	for range clients {
		s, other := connect(t, p.AdoptClient)
		go func() {
			defer s.Close()
			text, _ := io.ReadAll(s)
			got <- string(text)
		}()
		awaitReader(s)
		other.Write([]byte("request"))
		other.Close() // The end comes in the same event as the bytes.
	}
	if time.Sleep(50 * time.Millisecond); len(got) > 0 {
		t.Fatal("a client was read while it was held")
	}
	for p.ReleaseClients(); p.HasPending(); {
		p.Wait(time.Hour, false)
	}
	if len(got) != clients {
		t.Fatalf("nothing is pending, but only %d clients have been read", len(got))
	}
	for range clients {
		if text := <-got; text != "request" {
			t.Errorf("read %q", text)
		}
	}
}

func TestAClientWhoseGoroutineIsStuckHoldsUpOnlyOneRound(t *testing.T) {
	p := newPoller(t)
	p.HoldClients(true)
	s, other := connect(t, p.AdoptClient)
	go s.Read(make([]byte, 10)) // It never reads again.
	awaitReader(s)
	for other.Write([]byte("request")); !p.HasPending(); {
		p.ReleaseClients()
	}
	if p.ReleaseClients(); p.HasPending() {
		t.Error("the next round waits for it too")
	}
}

func TestNoWakeUpIsLost(t *testing.T) {
	for _, keepThread := range []bool{false, true} {
		p, events := newPoller(t), make(chan int, 1)
		done := make(chan struct{})
		go func() {
			defer close(done)
			for i := range 200 {
				events <- i
				p.Wake()
			}
		}()
		for last := 0; last < 199; {
			for p.Wait(time.Hour, keepThread); len(events) > 0; {
				last = <-events
			}
		}
		<-done
	}
}

func TestALoanEnds(t *testing.T) {
	for name, c := range map[string]struct {
		end  func(s, other net.Conn)
		want error
	}{
		"when the loop gives it up": {func(_, other net.Conn) { other.Write([]byte("x")) }, nil},
		"when the peer hangs up":    {func(_, other net.Conn) { other.Close() }, io.EOF},
		"when it is closed":         {func(s, _ net.Conn) { s.Close() }, net.ErrClosed},
		"at a deadline":             {func(s, _ net.Conn) { s.SetReadDeadline(time.Now()) }, os.ErrDeadlineExceeded},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPoller(t)
			s, other := connect(t, p.AdoptPeer)
			reader, onLoop, ended := bufio.NewReader(s), 0, make(chan error, 1)
			go func() {
				s.Lend(reader, func() bool {
					for ; ; onLoop++ {
						if next, err := reader.Peek(1); err != nil || next[0] == 'x' {
							return err == ErrWouldBlock
						}
						reader.Discard(1)
					}
				})
				_, err := reader.ReadByte()
				ended <- err
			}()
			awaitReader(s)
			for other.Write([]byte("abc")); onLoop < 3; p.ReadPeers() {
				p.Wait(time.Hour, false)
			}
			for c.end(s, other); len(ended) == 0; p.ReadPeers() {
				p.Wait(time.Millisecond, false)
			}
			if err := <-ended; !errors.Is(err, c.want) {
				t.Errorf("the next read gave %v", err)
			}
		})
	}
}
