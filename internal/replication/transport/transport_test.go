package transport

import (
	"bufio"
	"context"
	"errors"
	"log/slog"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cellstone/cellstone/internal/lab/bubble"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/platform/wire"
	"github.com/cellstone/cellstone/internal/replication/message"
	"github.com/cellstone/cellstone/internal/replication/snapshot"
)

// lost stands for the end of a connection, among the numbers of delivered frames.
const lost = 0

// empty stands for a frame with no messages.
const empty = 1 << 32

func numberOf(messages []message.Message) uint64 {
	if len(messages) == 0 {
		return empty
	}
	return messages[0].Snapshot.Seq
}

// A rig is node 1's mesh, which sends, and node 2's, which listens at "two".
type rig struct {
	t        *testing.T
	from, to *Mesh
	gate     chan struct{} // Holds a token while node 2 is too busy to take frames.

	mu    sync.Mutex
	down  bool
	dials []string
	conns []net.Conn // Node 2's ends.
	heard []uint64
}

func run(t *testing.T, test func(*testing.T, *rig)) {
	bubble.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(context.Background())
		r, logger := &rig{t: t, gate: make(chan struct{}, 1)}, slog.New(slog.DiscardHandler)
		r.from = New(ctx, Config{Hello: wire.Hello{From: 1}, Dial: r.dial, Logger: logger, Lost: func(cell.NodeID) {}})
		r.from.SetAddresses([]cell.Node{{ID: 2, Addr: "two"}})
		r.to = New(ctx, Config{
			Logger: logger,
			Deliver: func(_ cell.NodeID, messages []message.Message, reservation wire.Reservation) {
				r.hear(numberOf(messages))
				reservation.Release()
			},
			Lost: func(cell.NodeID) { r.hear(lost) },
		})
		defer r.from.Wait()
		defer stop()
		test(t, r)
	})
}

func (r *rig) dial(_ context.Context, addr string) (net.Conn, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.dials = append(r.dials, addr); r.down {
		return nil, errors.New("refused")
	}
	ours, theirs := net.Pipe()
	r.conns = append(r.conns, theirs)
	go accept(r.to, theirs)
	return ours, nil
}

func accept(m *Mesh, conn net.Conn) {
	defer conn.Close()
	reader := bufio.NewReader(conn)
	if hello, err := wire.ReadHello(reader); err == nil {
		m.Serve(conn, reader, hello, nil)
	}
}

// call connects to a mesh as a process of some node would.
func (r *rig) call(m *Mesh, hello wire.Hello) net.Conn {
	conn, err := wire.Connect(context.Background(), func(context.Context, string) (net.Conn, error) {
		ours, theirs := net.Pipe()
		go accept(m, theirs)
		return ours, nil
	}, "", hello)
	if err != nil {
		r.t.Error(err)
	}
	return conn
}

func (r *rig) hear(n uint64) {
	r.gate <- struct{}{}
	<-r.gate
	r.locked(func() { r.heard = append(r.heard, n) })
}

func (r *rig) locked(f func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	f()
}

func (r *rig) expect(want ...uint64) {
	r.t.Helper()
	synctest.Wait()
	r.locked(func() {
		if !slices.Equal(r.heard, want) {
			r.t.Errorf("node 2 heard %v, not %v", r.heard, want)
		}
	})
}

func frame(n uint64, size int) []byte {
	return wire.Frame(wire.KindPeer, message.Append(nil, message.Message{Snapshot: &snapshot.Message{Step: snapshot.Chunk, Seq: n, Data: make([]byte, size)}}))
}

func TestFramesArriveInOrderAndEveryGapShows(t *testing.T) {
	run(t, func(t *testing.T, r *rig) {
		const frames = 3000
		for n := uint64(1); n <= frames; n++ {
			if r.from.Send(2, frame(n, 10)); n%7 == 0 {
				time.Sleep(redialAfter / 3)
			}
			if n%101 == 0 && n < frames-100 {
				r.locked(func() { r.conns[len(r.conns)-1].Close() })
			}
		}
		synctest.Wait()
		last, gap := uint64(0), false
		for _, n := range r.heard {
			if n != lost && (n <= last || n > last+1 && !gap) {
				t.Fatalf("frame %d came after %d", n, last)
			}
			last, gap = max(last, n), n == lost
		}
		if last != frames || len(r.conns) < 20 {
			t.Errorf("the last frame was %d, over %d connections", last, len(r.conns))
		}
	})
}

// Package rejoin relies on this.
func TestAProcessIsNotHeardAfterItsSuccessor(t *testing.T) {
	run(t, func(t *testing.T, r *rig) {
		old := r.call(r.to, wire.Hello{From: 1})
		r.gate <- struct{}{}
		old.Write(slices.Concat(frame(1, 0), frame(2, 0)))
		go func() {
			successor := r.call(r.to, wire.Hello{From: 1})
			successor.Write(frame(10, 0))
			successor.Close()
		}()
		synctest.Wait()
		<-r.gate
		if _, err := old.Write(frame(3, 0)); err == nil {
			t.Error("the old connection is still open")
		}
		r.expect(1, 2, lost, 10, lost)
	})
}

func TestAPeerThatDoesNotReadCostsBoundedMemory(t *testing.T) {
	run(t, func(t *testing.T, r *rig) {
		r.gate <- struct{}{}
		r.from.Send(2, frame(1, 0))
		synctest.Wait()
		r.from.Send(2, frame(2, 0))
		synctest.Wait()
		large, link := frame(3, 1<<20), r.from.outbound[2]
		for range 3 * maxQueued >> 20 {
			r.from.Send(2, large)
			if synctest.Wait(); len(link.queue) > maxQueued>>20 {
				t.Fatalf("%d MiB are queued", len(link.queue))
			}
		}
		link.take()
		<-r.gate
		r.from.Send(2, frame(4, 0))
		time.Sleep(redialAfter)
		r.expect(1, lost, 4)
	})
}

func TestAMalformedFrameEndsTheConnection(t *testing.T) {
	flipped := frame(2, 0)
	flipped[len(flipped)-1] ^= 1
	for _, bad := range [][]byte{flipped, wire.Frame(wire.KindPeer, []byte{0x7f}), wire.Frame(wire.KindCommands, frame(2, 0)[9:])} {
		run(t, func(t *testing.T, r *rig) {
			r.call(r.to, wire.Hello{From: 1}).Write(slices.Concat(frame(1, 0), bad, frame(3, 0)))
			r.expect(1, lost)
		})
	}
}

func TestAPeerThatReturnsIsDialedAtOnceAndWhereItSays(t *testing.T) {
	run(t, func(t *testing.T, r *rig) {
		r.down = true
		r.from.Send(2, frame(1, 0))
		synctest.Wait()
		r.from.Send(2, frame(2, 0))
		r.expect()

		r.locked(func() { r.down = false })
		defer r.call(r.from, wire.Hello{From: 2, Addr: "moved"}).Close()
		if r.expect(2); !slices.Equal(r.dials, []string{"two", "moved"}) {
			t.Errorf("node 1 dialed %v", r.dials)
		}
	})
}

// No dial succeeds or fails, so nothing leaves the queues.
func TestPeersThatDoNotReadCostBoundedMemoryTogether(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const peers, limit, size = 10, 16 << 20, 256 << 10
		ctx, stop := context.WithCancel(t.Context())
		m := New(ctx, Config{
			Logger: slog.New(slog.DiscardHandler), MaxQueued: limit,
			Dial: func(context.Context, string) (net.Conn, error) {
				<-ctx.Done()
				return nil, ctx.Err()
			},
		})
		large := frame(1, size)
		for range maxQueued / 2 / size {
			for peer := range cell.NodeID(peers) {
				m.Send(peer, large)
			}
			synctest.Wait()
			queued := 0
			for _, link := range m.outbound {
				queued += len(link.queue) * size
			}
			if queued > limit+peers*(leastQueued+size) {
				t.Errorf("%d MiB are queued, and the limit is %d", queued>>20, limit>>20)
				break
			}
		}
		stop()
		m.Wait()
		if left := m.queued.Load(); left != 0 {
			t.Errorf("%d bytes are still counted", left)
		}
	})
}

// The node handles no frame, so each keeps its memory.
func TestFramesFromAllPeersCostBoundedMemoryTogether(t *testing.T) {
	run(t, func(t *testing.T, r *rig) {
		const peers, limit, size = 10, 32 << 20, 7 << 20
		unhandled := make(chan wire.Reservation, peers)
		m := New(t.Context(), Config{
			Logger: slog.New(slog.DiscardHandler), MaxArriving: limit, Lost: func(cell.NodeID) {},
			Deliver: func(_ cell.NodeID, _ []message.Message, reservation wire.Reservation) { unhandled <- reservation },
		})
		large := frame(1, size)
		for peer := range uint32(peers) {
			conn := r.call(m, wire.Hello{From: peer + 1})
			defer conn.Close()
			go conn.Write(large)
		}
		time.Sleep(time.Minute)
		if held := len(unhandled) * size; held > limit {
			t.Errorf("the node holds %d MiB of frames, and the limit is %d", held>>20, limit>>20)
		}
		for range peers { // Waiting for memory cost no peer its frame.
			reservation := <-unhandled
			reservation.Release()
		}
	})
}

// A heartbeat or a vote is a small frame, which may follow a large one on its connection.
func TestStalledPeersDoNotDelayTheOthers(t *testing.T) {
	const size = 7 << 20 // The least memory has room for two such frames.
	large := frame(1, size)
	stall := func(r *rig, peer uint32) net.Conn {
		conn := r.call(r.to, wire.Hello{From: peer})
		conn.Write(large[:100])
		synctest.Wait()
		return conn
	}
	t.Run("one stalled peer delays nothing", func(t *testing.T) {
		run(t, func(t *testing.T, r *rig) {
			defer stall(r, 11).Close()
			r.from.Send(2, frame(2, size))
			r.from.Send(2, frame(3, 0))
			r.expect(2, 3)
		})
	})
	t.Run("stalled peers that hold all the memory lose it", func(t *testing.T) {
		run(t, func(t *testing.T, r *rig) {
			defer stall(r, 11).Close()
			defer stall(r, 12).Close()
			time.Sleep(time.Minute)
			r.from.Send(2, frame(2, 0))
			r.from.Send(2, frame(3, size))
			r.from.Send(2, frame(4, 0))
			r.expect(2)
			time.Sleep(framePartTime)
			synctest.Wait()
			r.locked(func() { r.heard = slices.DeleteFunc(r.heard, func(n uint64) bool { return n == lost }) })
			r.expect(2, 3, 4)
		})
	})
}

func TestKeepAliveGoesOnlyToAPeerThatHasJustFallenIdle(t *testing.T) {
	run(t, func(t *testing.T, r *rig) {
		const idle = 10 * time.Millisecond
		r.from.Send(2, frame(1, 10))
		r.from.KeepAlive(idle)
		r.expect(1)

		time.Sleep(idle)
		r.from.KeepAlive(idle)
		r.expect(1, empty)

		time.Sleep(2 * time.Second)
		r.from.KeepAlive(idle)
		r.expect(1, empty)
	})
}

// The sender's heartbeats wait behind the frame, so its arriving bytes must count in their place.
func TestALargeFrameOnASlowLinkShowsThatItsSenderIsAlive(t *testing.T) {
	run(t, func(t *testing.T, r *rig) {
		conn := r.call(r.to, wire.Hello{From: 1})
		defer conn.Close()
		const partSize = 128 << 10
		var want []uint64
		for part := range slices.Chunk(frame(1, 4*partSize+partSize/2), partSize) {
			r.expect(want[min(1, len(want)):]...) // The first part starts the clock.
			time.Sleep(40 * time.Millisecond)
			conn.Write(part)
			want = append(want, empty)
		}
		r.expect(append(want[2:], 1)...) // The last part completes the frame.
	})
}
