package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/platform/poller"
	"github.com/cellstone/cellstone/internal/platform/wire"
	"github.com/cellstone/cellstone/internal/replication/message"
)

// The test's goroutine is the event loop of both ends. So it would hang if sending or reading on the loop ever waited.
func TestFramesStayInOrderBetweenTheLoopAndTheGoroutines(t *testing.T) {
	lender := httptest.NewTLSServer(nil) // Of a certificate.
	defer lender.Close()
	t.Run("plain", func(t *testing.T) { sendToALoop(t, nil) })
	t.Run("TLS", func(t *testing.T) { sendToALoop(t, &tls.Config{Certificates: lender.TLS.Certificates}) })
}

func sendToALoop(t *testing.T, secure *tls.Config) {
	sockets, err := poller.New()
	if err != nil {
		t.Fatal(err)
	}
	defer sockets.Close()
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	var sent, heard, onLoop uint64
	queue := make(chan uint64, 1<<16)
	hear := func(n uint64) {
		if n != empty {
			if heard++; n != heard {
				t.Fatalf("frame %d came in place of %d", n, heard)
			}
		}
	}
	emptyQueue := func() {
		for len(queue) > 0 {
			hear(<-queue)
		}
	}
	config := Config{
		Hello: wire.Hello{From: 1}, Dial: Dial, Logger: slog.New(slog.DiscardHandler), Lost: func(cell.NodeID) { queue <- lost },
		Deliver: func(_ cell.NodeID, messages []message.Message, reservation wire.Reservation) {
			queue <- numberOf(messages)
			reservation.Release()
		},
		DeliverOnLoop: func(_ cell.NodeID, messages []message.Message) {
			emptyQueue()
			hear(numberOf(messages))
			onLoop += uint64(len(messages))
		},
	}
	if secure != nil {
		config.Dial = wire.Secured(Dial, &tls.Config{InsecureSkipVerify: true})
	}
	ctx, stop := context.WithCancel(t.Context())
	from, to := New(ctx, config), New(ctx, config)
	var serving sync.WaitGroup
	serving.Go(func() { serveOnLoop(ctx, listener, secure, sockets, to) })
	defer serving.Wait()
	defer listener.Close()
	defer stop()

	from.SetAddresses([]cell.Node{{ID: 2, Addr: listener.Addr().String()}})
	sizes := []int{10, 3000, 10, 60 << 10, 100, 100 << 10, 20 << 10}
	for _, burst := range []int{1, 1, 1, 1, 1, 1, 1, 1, 5, 700, 1, 1, 1, 2, 3, 700, 1, 1, 1} { // The long ones fill the socket.
		for range burst {
			sent++
			from.Send(2, frame(sent, sizes[int(sent)%len(sizes)]))
		}
		for deadline := time.Now().Add(time.Minute); heard < sent; emptyQueue() {
			if time.Now().After(deadline) {
				t.Fatalf("%d of %d frames arrived", heard, sent)
			}
			sockets.Wait(5*time.Millisecond, false)
			sockets.ReadPeers()
		}
	}
	stop()
	if from.Wait(); onLoop == 0 || onLoop == sent || from.queued.Load() != 0 {
		t.Errorf("the loop read %d of %d frames, and %d bytes still count as queued", onLoop, sent, from.queued.Load())
	}
}

func serveOnLoop(ctx context.Context, listener *net.TCPListener, secure *tls.Config, sockets *poller.Poller, m *Mesh) {
	accepted, err := listener.AcceptTCP()
	if err != nil {
		return
	}
	socket := poller.NewSocket(accepted)
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	var conn net.Conn = socket
	if secure != nil {
		if conn, err = wire.Accept(ctx, socket, secure); err != nil {
			return
		}
	}
	reader := bufio.NewReader(conn)
	if hello, err := wire.ReadHello(reader); err == nil && sockets.AdoptPeer(socket) == nil {
		m.Serve(conn, reader, hello, socket.Lend)
	}
}
