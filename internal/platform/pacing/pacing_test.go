package pacing

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/bubble"
)

// A link is a socket whose bytes leave at a fixed rate from a queue without a limit, and are acknowledged a round trip later.
type link struct {
	net.Conn
	rate      int // Bytes a second.
	roundTrip time.Duration

	busyUntil    time.Time
	longestQueue time.Duration
	inFlight     []packet
}

type packet struct {
	size         int
	acknowledged time.Time
}

const segmentSize = 1448

func (l *link) Write(p []byte) (int, error) {
	if l.busyUntil.Before(time.Now()) {
		l.busyUntil = time.Now()
	}
	for rest := len(p); rest > 0; rest -= segmentSize {
		size := min(rest, segmentSize)
		l.busyUntil = l.busyUntil.Add(time.Duration(size) * time.Second / time.Duration(l.rate))
		l.inFlight = append(l.inFlight, packet{size, l.busyUntil.Add(l.roundTrip)})
	}
	l.longestQueue = max(l.longestQueue, time.Until(l.busyUntil))
	return len(p), nil
}

func (l *link) SetWriteDeadline(time.Time) error { return nil }

func (l *link) state() (unacknowledged, segment int, err error) {
	for len(l.inFlight) > 0 && time.Now().After(l.inFlight[0].acknowledged) {
		l.inFlight = l.inFlight[1:]
	}
	for _, p := range l.inFlight {
		unacknowledged += p.size
	}
	return unacknowledged, segmentSize, nil
}

func TestALargeMessageUsesALinkWithoutFillingItsQueue(t *testing.T) {
	const size = 8 << 20
	for name, l := range map[string]*link{
		"2 Mbit/s nearby":    {rate: 250_000, roundTrip: time.Millisecond},
		"2 Mbit/s far away":  {rate: 250_000, roundTrip: 300 * time.Millisecond},
		"20 Mbit/s far away": {rate: 2_500_000, roundTrip: 80 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				began := time.Now()
				conn := &pacedConn{Conn: l, socket: l, opened: began}
				if n, err := conn.Write(make([]byte, size)); n != size || err != nil {
					t.Fatalf("the write gave %d, %v", n, err)
				}
				took, least := l.busyUntil.Sub(began), size*time.Second/time.Duration(l.rate)
				if l.longestQueue > time.Second || took > least*5/4 {
					t.Errorf("the queue reached %v, and the message took %v where the link needs %v", l.longestQueue, took, least)
				}
			})
		})
	}
}

func TestALongLinkIsUsedAtItsRate(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const size = 100 << 20
		l := &link{rate: 2_500_000, roundTrip: time.Second}
		conn := &pacedConn{Conn: l, socket: l, opened: time.Now()}
		conn.Write(make([]byte, size))
		took := l.busyUntil.Sub(conn.opened)
		least := size * time.Second / time.Duration(l.rate)
		if l.longestQueue > time.Second || took > 2*least {
			t.Errorf("the queue reached %v, and the message took %v where the link needs %v", l.longestQueue, took, least)
		}
	})
}

// The connections keep the queue steady, so each of them may take it for the delay of a long path.
func TestConnectionsThatShareANarrowLinkKeepItsQueueShort(t *testing.T) {
	for _, connections := range []int{1, 2, 3, 6} {
		bubble.Test(t, func(t *testing.T) {
			var mu sync.Mutex
			var writers sync.WaitGroup
			shared := new(link)
			var sharers []*sharer
			for range connections {
				s := &sharer{link: link{rate: 250_000, roundTrip: 80 * time.Millisecond}, shared: shared, mu: &mu}
				sharers = append(sharers, s)
				conn := &pacedConn{Conn: s, socket: s, opened: time.Now()}
				writers.Go(func() { conn.Write(make([]byte, 30<<20/connections)) })
			}
			writers.Wait()
			for _, s := range sharers {
				if s.longestQueue > 2*time.Second {
					t.Errorf("with %d connections, the queue reached %v", connections, s.longestQueue)
				}
			}
		})
	}
}

// A node gives up on a peer that has stopped taking its answers, and so gets back the memory that they hold.
func TestADeadlineEndsTheWaitForAPeerThatAcknowledgesNothing(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		l := &link{rate: 250_000, roundTrip: time.Minute}
		conn := &pacedConn{Conn: l, socket: l, opened: time.Now()}
		conn.SetWriteDeadline(time.Now().Add(time.Second))
		n, err := conn.Write(make([]byte, 2*baseWindow))
		if took := time.Since(conn.opened); n != baseWindow || !errors.Is(err, os.ErrDeadlineExceeded) || took > time.Second+maxPause {
			t.Errorf("after %v, the write gave %d, %v", took, n, err)
		}
	})
}

// A sharer is one connection on a link that others use too.
type sharer struct {
	link
	shared *link
	mu     *sync.Mutex
}

func (s *sharer) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.busyUntil = s.shared.busyUntil
	n, err := s.link.Write(p)
	s.shared.busyUntil = s.busyUntil
	return n, err
}

// Each connection's bytes lie together in the queue, so each is acknowledged at the link's whole rate in its turn.
func TestConnectionsDrainALongQueueThatTheyBeganWith(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		var writers sync.WaitGroup
		shared := new(link)
		for range 6 {
			s := &sharer{link: link{rate: 250_000}, shared: shared, mu: &mu}
			conn := &pacedConn{Conn: s, socket: s, opened: time.Now()}
			conn.credit(200<<10, 0, 0) // The link was wide until now.
			writers.Go(func() { conn.Write(make([]byte, 2<<20)) })
		}
		time.Sleep(20 * time.Second)
		mu.Lock()
		queue := time.Until(shared.busyUntil)
		mu.Unlock()
		if queue > 2*time.Second {
			t.Errorf("the queue still holds %v", queue)
		}
		writers.Wait()
	})
}

func TestAPacedSocketCarriesEveryByteAndClosingEndsAWait(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	socket, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	conn := Wrap(socket, socket)
	defer conn.Close()
	if conn == socket {
		t.Fatal("a TCP socket is not paced")
	}
	peer, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer peer.Close()

	message := make([]byte, 4<<20)
	rand.NewChaCha8([32]byte{}).Read(message)
	ended := make(chan error)
	go func() {
		for {
			if _, err := conn.Write(message); err != nil {
				ended <- err
				return
			}
		}
	}()
	received := make([]byte, len(message))
	if _, err := io.ReadFull(peer, received); err != nil || !bytes.Equal(received, message) {
		t.Errorf("the message did not arrive whole: %v", err)
	}
	conn.Close()
	<-ended
}
