package transport

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cellstone/cellstone/internal/lab/bubble"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/platform/wire"
	"github.com/cellstone/cellstone/internal/replication/message"
)

// A network joins node 1's mesh to node 2's, and holds up packets as a test says. As in TCP, the later packets of a
// connection wait behind one that is held up. The two directions of the i-th connection are lanes 2i and 2i+1.
type network struct {
	t        *testing.T
	ctx      context.Context
	from, to *Mesh

	mu      sync.Mutex
	delay   func(lane, size int) time.Duration // Called with mu held, for each packet.
	conns   []*resettable                      // Node 2's ends.
	open    int
	carried int
	sentAt  map[uint64]time.Time
	heard   []uint64
	longest time.Duration // That a frame has taken.
	stalls  int           // Reported by node 1.
}

// A resettable is a connection that can end as if the other end's kernel had given it up.
type resettable struct {
	net.Conn
	reset atomic.Bool
}

func (c *resettable) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if err != nil && c.reset.Load() {
		err = syscall.ECONNRESET
	}
	return n, err
}

// onNetwork runs a test as in a fleet whose protocol has no parts, and as in one whose protocol has.
func onNetwork(t *testing.T, test func(*testing.T, *network)) {
	onNetworkOf(t, false, test)
	onNetworkOf(t, true, test)
}

func onNetworkOf(t *testing.T, hasParts bool, test func(*testing.T, *network)) {
	bubble.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(context.Background())
		n := &network{t: t, ctx: ctx, sentAt: map[uint64]time.Time{}, delay: func(int, int) time.Duration { return 0 }}
		logger := slog.New(slog.DiscardHandler)
		n.from = New(ctx, Config{
			Hello: wire.Hello{From: 1}, Dial: n.dial, Logger: logger,
			Stalled: func(cell.NodeID, time.Duration) { n.locked(func() { n.stalls++ }) },
		})
		n.from.maySendParts = func() bool { return hasParts }
		n.to = New(ctx, Config{
			Logger: logger, Lost: func(cell.NodeID) { n.hear(lost) },
			Deliver: func(_ cell.NodeID, messages []message.Message, reservation wire.Reservation) {
				if len(messages) > 0 {
					n.hear(numberOf(messages))
				}
				reservation.Release()
			},
		})
		defer n.from.Wait()
		defer stop()
		test(t, n)
	})
}

func (n *network) locked(f func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	f()
}

func (n *network) setDelay(delay func(lane, size int) time.Duration) {
	n.locked(func() { n.delay = delay })
}

func (n *network) dial(context.Context, string) (net.Conn, error) {
	dialer, nearEnd := net.Pipe()
	farEnd, listener := net.Pipe()
	accepted := &resettable{Conn: listener}
	n.mu.Lock()
	defer n.mu.Unlock()
	go n.carry(2*len(n.conns), nearEnd, farEnd)
	go n.carry(2*len(n.conns)+1, farEnd, nearEnd)
	n.conns = append(n.conns, accepted)
	n.open++
	go func() {
		accept(n.to, accepted)
		n.locked(func() { n.open-- })
	}()
	return dialer, nil
}

func (n *network) carry(lane int, from, to net.Conn) {
	type packet struct {
		data    []byte
		arrives time.Time
	}
	packets := make(chan packet, 4096)
	go func() {
		defer close(packets)
		for buffer := make([]byte, 16<<10); ; {
			size, err := from.Read(buffer)
			if err != nil {
				return
			}
			n.mu.Lock()
			p := packet{bytes.Clone(buffer[:size]), time.Now().Add(n.delay(lane, size))}
			n.carried += size
			n.mu.Unlock()
			packets <- p
		}
	}()
	defer to.Close()
	for p := range packets {
		select {
		case <-time.After(time.Until(p.arrives)):
			to.Write(p.data)
		case <-n.ctx.Done():
		}
	}
}

func (n *network) hear(number uint64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.heard = append(n.heard, number)
	if number != lost {
		n.longest = max(n.longest, time.Since(n.sentAt[number]))
	}
}

// send sends a frame of some size at each interval, for a while.
func (n *network) send(size int, interval, length time.Duration) {
	for range length / interval {
		n.mu.Lock()
		number := uint64(len(n.sentAt) + 1)
		n.sentAt[number] = time.Now()
		n.mu.Unlock()
		n.from.Send(2, frame(number, size))
		time.Sleep(interval)
	}
}

// expectAll checks that every frame has arrived once and in order, in one conversation, and none later than limit.
func (n *network) expectAll(limit time.Duration) {
	n.t.Helper()
	time.Sleep(limit)
	synctest.Wait()
	n.mu.Lock()
	defer n.mu.Unlock()
	for i, number := range n.heard {
		if number != uint64(i+1) {
			n.t.Fatalf("node 2 heard %d after %d", number, i)
		}
	}
	if len(n.heard) != len(n.sentAt) || n.longest > limit {
		n.t.Errorf("%d of %d frames have arrived, and one took %v", len(n.heard), len(n.sentAt), n.longest)
	}
	n.longest = 0
}

// losing returns the delays of a link that loses a share of its packets. Each loss of a packet costs twice the last.
func losing(share float64, seed uint64) func(int, int) time.Duration {
	random := rand.New(rand.NewPCG(seed, 0))
	return func(int, int) time.Duration {
		delay := 200 * time.Microsecond
		if random.Float64() < share { // TCP repairs this loss at once.
			for timeout := 200 * time.Millisecond; random.Float64() < share; timeout *= 2 {
				delay += timeout
			}
		}
		return delay
	}
}

// stalling returns delays that hold up the first connection for a while.
func stalling(length time.Duration) func(int, int) time.Duration {
	end := time.Now().Add(length)
	return func(lane, _ int) time.Duration {
		if lane < 2 {
			return time.Until(end)
		}
		return 0
	}
}

func TestFramesGoAroundAStalledConnection(t *testing.T) {
	onNetwork(t, func(t *testing.T, n *network) {
		const interval = 5 * time.Millisecond
		n.send(100, interval, time.Second)
		n.setDelay(stalling(1400 * time.Millisecond))
		n.send(100, interval, 2*time.Second)
		n.expectAll(150 * time.Millisecond)
		n.locked(func() {
			if n.stalls == 0 {
				t.Error("the stall was hidden from the node, which would then not find that it is sick")
			}
		})

		n.send(100, interval, 3*lossMemory)
		n.expectAll(time.Millisecond)
		n.locked(func() {
			if n.open != 1 {
				t.Errorf("%d connections are open long after the stall", n.open)
			}
		})
	})
}

// An election and the first write after it take several round trips, and P17 allows 300 ms for them all.
func TestALossyLinkHoldsUpNoFrameForLong(t *testing.T) {
	for seed := range uint64(5) {
		onNetwork(t, func(t *testing.T, n *network) {
			const interval = 5 * time.Millisecond
			n.send(500, interval, time.Second)
			n.setDelay(losing(0.1, seed))
			n.send(500, interval, 5*time.Second)
			n.locked(func() { n.longest = 0 }) // The conversation has had to find out that the link is lossy.
			n.send(500, interval, 10*time.Second)
			n.expectAll(150 * time.Millisecond)
		})
	}
}

func TestAConversationOutlivesAConnectionThatIsReset(t *testing.T) {
	for survivor := range 1 + usualPolicy.dialsAtOnce { // In one of these rounds it is the active connection.
		onNetwork(t, func(t *testing.T, n *network) {
			const interval = 5 * time.Millisecond
			n.send(100, interval, time.Second)
			n.setDelay(stalling(time.Second))
			n.send(100, interval, 2*time.Second)
			n.locked(func() {
				for i, conn := range n.conns {
					if i != survivor {
						conn.reset.Store(true)
						conn.Conn.Close()
					}
				}
			})
			n.send(100, interval, time.Second)
			n.expectAll(150 * time.Millisecond)
		})
	}
}

func TestEveryGapShowsAmongLossesAndResets(t *testing.T) {
	for seed := range uint64(4) {
		onNetwork(t, func(t *testing.T, n *network) {
			random := rand.New(rand.NewPCG(seed, 1))
			n.setDelay(losing(0.2, seed))
			for range 100 {
				n.send([]int{10, 3000, 40 << 10}[random.IntN(3)], 10*time.Millisecond, 100*time.Millisecond)
				if random.IntN(25) == 0 {
					n.send(maxKept+1, time.Millisecond, time.Millisecond)
				}
				n.locked(func() {
					victim := n.conns[random.IntN(len(n.conns))]
					victim.reset.Store(random.IntN(10) > 0)
					victim.Conn.Close()
				})
			}
			n.setDelay(losing(0, seed))
			n.send(10, 50*time.Millisecond, time.Minute)

			n.mu.Lock()
			defer n.mu.Unlock()
			last := uint64(0)
			for i, number := range n.heard {
				if number != lost && (number <= last || number > last+1 && i > 0 && n.heard[i-1] != lost) {
					t.Fatalf("seed %d: frame %d came after %d", seed, number, last)
				}
				last = max(last, number)
			}
			if last != uint64(len(n.sentAt)) || n.from.queued.Load() != 0 {
				t.Errorf("seed %d: the last of %d frames was %d, and %d bytes are counted as queued",
					seed, len(n.sentAt), last, n.from.queued.Load())
			}
		})
	}
}

func TestALinkThatLosesNothingCarriesFewCopies(t *testing.T) {
	narrow := func() func(int, int) time.Duration {
		var freeAt time.Time
		return func(_, size int) time.Duration {
			freeAt = time.Now().Add(max(0, time.Until(freeAt)) + time.Duration(size)*time.Second/(128<<10))
			return time.Until(freeAt)
		}
	}
	fair := func() func(int, int) time.Duration { // A new connection does not wait behind the others.
		queues := map[int]func(int, int) time.Duration{}
		return func(lane, size int) time.Duration {
			if queues[lane] == nil {
				queues[lane] = narrow()
			}
			return queues[lane](lane, size)
		}
	}
	pausing := func() func(int, int) time.Duration {
		began := time.Now()
		return func(int, int) time.Duration { return max(0, 400*time.Millisecond-time.Since(began)%(2*time.Second)) }
	}
	distant := func() func(int, int) time.Duration {
		return func(int, int) time.Duration { return 150 * time.Millisecond }
	}
	for _, c := range []struct {
		name     string
		delay    func() func(int, int) time.Duration
		size     int
		interval time.Duration
	}{
		{"1 Mbit/s, and large frames", narrow, 200 << 10, 2 * time.Second},
		{"1 Mbit/s, and saturated", narrow, 3000, 20 * time.Millisecond},
		{"1 Mbit/s, with a queue for each connection", fair, 3000, 20 * time.Millisecond},
		{"1 Mbit/s, with frames of 40 KiB", narrow, 40 << 10, 300 * time.Millisecond},
		{"1 Mbit/s, with such frames and such queues", fair, 40 << 10, 300 * time.Millisecond},
		{"a peer that often pauses", pausing, 3000, 20 * time.Millisecond},
		{"a long round trip", distant, 3000, 20 * time.Millisecond},
	} {
		t.Run(c.name, func(t *testing.T) {
			onNetwork(t, func(t *testing.T, n *network) {
				n.send(10, 20*time.Millisecond, time.Second)
				n.setDelay(c.delay())
				n.send(c.size, c.interval, 20*time.Second)
				n.expectAll(time.Minute)
				n.mu.Lock()
				defer n.mu.Unlock()
				sent := c.size * int(20*time.Second/c.interval)
				t.Logf("%d bytes were carried for %d, over %d connections", n.carried, sent, len(n.conns))
				if n.carried > sent*3/2 || n.open > usualPolicy.maxConns+usualPolicy.maxDials {
					t.Errorf("%d bytes were carried for %d, and %d connections are open", n.carried, sent, n.open)
				}
			})
		})
	}
}

// A node whose own link loses packets would want about 32 connections to each of its peers.
func TestSpareConnectionsToAllPeersTogetherAreBounded(t *testing.T) {
	const peers, maxSpares = 29, 64
	onNetwork(t, func(t *testing.T, n *network) {
		ctx, stop := context.WithCancel(n.ctx)
		var open, most int
		dial := func(ctx context.Context, _ string) (net.Conn, error) {
			n.locked(func() {
				open++
				most = max(most, open)
			})
			return &watchedConn{n.echoingPeer(), sync.OnceFunc(func() { n.locked(func() { open-- }) })}, nil
		}
		m := New(ctx, Config{Hello: wire.Hello{From: 1}, Dial: dial, Logger: slog.New(slog.DiscardHandler), MaxSpares: maxSpares})
		m.maySendParts = n.from.maySendParts
		n.setDelay(losing(0.2, 0))
		for range 300 {
			for peer := range cell.NodeID(peers) {
				m.Send(2+peer, frame(1, 100))
			}
			time.Sleep(10 * time.Millisecond)
		}
		n.locked(func() {
			if most <= peers || most > peers+maxSpares {
				t.Errorf("%d connections to %d peers were open at once, with room for %d spare ones", most, peers, maxSpares)
			}
		})
		stop()
		m.Wait()
		if !m.outboundSpares.TryAcquire(maxSpares) {
			t.Error("the conversations have ended, and some of their places are still taken")
		}
	})
}

type watchedConn struct {
	net.Conn
	onClose func()
}

func (c *watchedConn) Close() error {
	c.onClose()
	return c.Conn.Close()
}

// echoingPeer returns a connection to echoPings.
func (n *network) echoingPeer() net.Conn {
	dialer, nearEnd := net.Pipe()
	farEnd, listener := net.Pipe()
	go n.carry(0, nearEnd, farEnd)
	go n.carry(1, farEnd, nearEnd)
	go echoPings(listener)
	return dialer
}

// echoPings is a peer that accepts any connection, and drops its frames.
func echoPings(conn net.Conn) {
	defer conn.Close()
	reader := bufio.NewReader(conn)
	_, err := wire.ReadHello(reader)
	if err == nil {
		err = wire.WelcomeStamped(conn, 0)
	}
	for kind := wire.Kind(0); err == nil; kind, _, err = wire.ReadFrame(reader) {
		if kind == wire.KindPing {
			conn.Write(pingFrame)
		}
	}
}

func skip(to uint64) []byte { return wire.Frame(wire.KindSkip, binary.BigEndian.AppendUint64(nil, to)) }

func TestASpareConnectionJoinsOnlyItsOwnConversation(t *testing.T) {
	run(t, func(t *testing.T, r *rig) {
		refused := func(hello wire.Hello) {
			t.Helper()
			hello.Spare = true
			conn, err := wire.Connect(t.Context(), r.dial, "", hello)
			if err == nil {
				conn.Close()
				t.Errorf("%+v was accepted", hello)
			}
		}
		hello := wire.Hello{From: 1, Boot: 5, Conversation: 7}
		refused(hello)
		first := r.call(r.to, hello)
		refused(wire.Hello{From: 1, Boot: 5, Conversation: 8})
		refused(wire.Hello{From: 1, Boot: 4, Conversation: 7})
		refused(wire.Hello{From: 3, Boot: 5, Conversation: 7})
		first.Write(frame(1, 0))
		first.Close()
		r.expect(1, lost)
		refused(hello)
	})
}

// Package rejoin relies on the first two cases.
func TestWhatEndsAConversationEndsAllItsConnections(t *testing.T) {
	for name, end := range map[string]func(r *rig, first, spare net.Conn){
		"a later process": func(r *rig, _, _ net.Conn) { r.to.SetAddresses([]cell.Node{{ID: 1, Boot: 6}}) },
		"a later conversation": func(r *rig, _, _ net.Conn) {
			later := r.call(r.to, wire.Hello{From: 1, Boot: 5, Conversation: 8})
			context.AfterFunc(r.to.ctx, func() { later.Close() })
		},
		"a close": func(_ *rig, first, _ net.Conn) { first.Close() },
		"a gap":   func(_ *rig, _, spare net.Conn) { spare.Write(slices.Concat(skip(4), frame(5, 0))) },
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, r *rig) {
				first := r.call(r.to, wire.Hello{From: 1, Boot: 5, Conversation: 7})
				spare := r.call(r.to, wire.Hello{From: 1, Boot: 5, Conversation: 7, Spare: true})
				first.Write(slices.Concat(frame(1, 0), frame(2, 0)))
				r.expect(1, 2)
				spare.Write(slices.Concat(skip(1), frame(2, 0), frame(3, 0)))
				r.expect(1, 2, 3)
				end(r, first, spare)
				synctest.Wait()
				first.Write(slices.Concat(frame(3, 0), frame(4, 0)))
				spare.Write(frame(4, 0))
				r.expect(1, 2, 3, lost)
			})
		})
	}
}

func TestASpareConnectionAlsoWaitsUntilItsProcessIsSaved(t *testing.T) {
	run(t, func(t *testing.T, r *rig) {
		r.to.config.Saved = func(cell.NodeID, cell.Boot) <-chan struct{} { return make(chan struct{}) }
		defer r.call(r.to, wire.Hello{From: 1}).Close()
		spare := r.call(r.to, wire.Hello{From: 1, Spare: true})
		defer spare.Close()
		spare.Write(frame(1, 0))
		r.expect()
		time.Sleep(saveWait)
		r.expect(1)
	})
}
