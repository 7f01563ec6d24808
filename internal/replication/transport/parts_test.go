package transport

import (
	"context"
	"log/slog"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

// losingPackets is losing, for packets of a real network's size.
func losingPackets(share float64, seed uint64) func(int, int) time.Duration {
	each := losing(share, seed)
	return func(lane, size int) (delay time.Duration) {
		for ; size > 0; size -= 1448 {
			delay = max(delay, each(lane, size))
		}
		return delay
	}
}

// The follower at the end of such a link may become the majority at any moment, so it must not fall behind.
func TestALossyLinkKeepsUpWithABusyRange(t *testing.T) {
	for seed := range uint64(3) {
		onNetworkOf(t, true, func(t *testing.T, n *network) {
			const size, interval = 12 << 10, 4 * time.Millisecond // About 20,000 writes a second.
			n.send(size, interval, time.Second)
			n.setDelay(losingPackets(0.1, seed))
			n.send(size, interval, 5*time.Second)
			n.locked(func() { n.longest = 0 }) // The conversation has had to find out that the link is lossy.
			n.send(size, interval, 3*time.Second)
			n.expectAll(150 * time.Millisecond)
			n.send(1<<20, 500*time.Millisecond, 2*time.Second)
			n.expectAll(150 * time.Millisecond)

			n.setDelay(losing(0, seed))
			n.send(100, 20*time.Millisecond, 3*lossMemory)
			n.expectAll(150 * time.Millisecond)
			n.locked(func() {
				if n.open != 1 || n.stalls == 0 {
					t.Errorf("%d connections are open long after the loss, and %d stalls were reported", n.open, n.stalls)
				}
			})
		})
	}
}

func TestAStalledConnectionIsLeftHoweverMuchItWasGiven(t *testing.T) {
	onNetwork(t, func(t *testing.T, n *network) {
		const size, interval = 32 << 10, 2 * time.Millisecond
		n.send(size, interval, 100*time.Millisecond)
		n.setDelay(stalling(2500 * time.Millisecond))
		n.send(size, interval, 400*time.Millisecond)
		n.expectAll(1500 * time.Millisecond)
	})
}

// On a busy host all peers are late together, and handshakes would make them later.
func TestPeersThatAreOnlySlowGetFewSpareConnections(t *testing.T) {
	const peers, seconds = 29, 2
	onNetworkOf(t, true, func(t *testing.T, n *network) {
		ctx, stop := context.WithCancel(n.ctx)
		var dials atomic.Int64
		dial := func(context.Context, string) (net.Conn, error) {
			dials.Add(1)
			return n.echoingPeer(), nil
		}
		m := New(ctx, Config{Hello: wire.Hello{From: 1}, Dial: dial, Logger: slog.New(slog.DiscardHandler)})
		defer m.Wait()
		defer stop()
		for i := range 100 * (1 + seconds) {
			if i == 100 {
				n.setDelay(func(int, int) time.Duration { return 300 * time.Millisecond })
			}
			for peer := range cell.NodeID(peers) {
				m.Send(2+peer, frame(1, 100))
			}
			time.Sleep(10 * time.Millisecond)
		}
		if spares := dials.Load() - peers; spares > 10 {
			t.Errorf("%d spare connections were dialed in %d s", spares, seconds)
		}
	})
}

// partsOf returns the frames that carry a frame in parts.
func partsOf(number uint64, frame []byte) (frames [][]byte) {
	s := partSender{next: number}
	s.cut(frame)
	for _, p := range s.parts {
		frames = append(frames, p.frame())
	}
	return frames
}

// expectFrames is expect, apart from the signs of life that parts give.
func (r *rig) expectFrames(want ...uint64) {
	r.t.Helper()
	synctest.Wait()
	r.locked(func() { r.heard = slices.DeleteFunc(r.heard, func(n uint64) bool { return n == empty }) })
	r.expect(want...)
}

func TestPartsAreDeliveredOnceAndInOrder(t *testing.T) {
	run(t, func(t *testing.T, r *rig) {
		first := r.call(r.to, wire.Hello{From: 1})
		spare := r.call(r.to, wire.Hello{From: 1, Spare: true})
		defer first.Close()
		one, two, three := partsOf(0, frame(1, partSize)), partsOf(1, frame(2, 2*partSize)), partsOf(2, frame(3, 0))
		spare.Write(slices.Concat(three[0], two[2], two[0], one[1], two[0]))
		r.expectFrames()
		first.Write(frame(1, partSize))
		r.expectFrames(1)
		spare.Write(slices.Concat(one[0], two[1], two[1]))
		r.expectFrames(1, 2, 3)
		first.Write(slices.Concat(frame(2, 2*partSize), frame(3, 0), frame(4, 0)))
		r.expectFrames(1, 2, 3, 4)
		if held := r.to.inbound[1].ahead; held.weight != 0 || len(held.frames) != 0 {
			t.Errorf("%d frames are still held", len(held.frames))
		}
	})
}

func TestAMalformedPartEndsTheConversation(t *testing.T) {
	var tooMany []byte
	for i := range uint64(maxAssembly/partSize + 1) {
		tooMany = append(tooMany, part{number: 2 + i, count: 1, data: make([]byte, partSize)}.frame()...)
	}
	for _, bad := range [][]byte{
		part{number: 1, count: 1}.frame(),
		part{number: 1, index: 1, count: 1, data: []byte{1}}.frame(),
		slices.Concat(part{number: 1, count: 2, data: []byte{1}}.frame(), part{number: 1, index: 2, count: 3, data: []byte{1}}.frame()),
		partsOf(1, pingFrame)[0],
		tooMany,
	} {
		run(t, func(t *testing.T, r *rig) {
			r.call(r.to, wire.Hello{From: 1}).Write(slices.Concat(frame(1, 0), bad, frame(2, 0)))
			r.expectFrames(1, lost)
		})
	}
}

// Parts that wait in the link's queue are late too. If they were repeated, the copies would keep that queue full for good.
func TestANarrowLinkRecoversOnceItsLossHasEnded(t *testing.T) {
	for seed := range uint64(3) {
		onNetworkOf(t, true, func(t *testing.T, n *network) {
			const perSecond, size, interval = 2 << 20, 24 << 10, 20 * time.Millisecond // The load takes three fifths of it.
			var freeAt time.Time
			narrow := func(loss func(int, int) time.Duration) func(int, int) time.Duration {
				return func(lane, size int) time.Duration {
					if lane%2 == 1 {
						return loss(lane, size)
					}
					freeAt = time.Now().Add(max(0, time.Until(freeAt)) + time.Duration(size)*time.Second/perSecond)
					return time.Until(freeAt) + loss(lane, size)
				}
			}
			n.setDelay(narrow(losing(0, seed)))
			n.send(size, interval, time.Second)
			n.setDelay(narrow(losingPackets(0.1, seed)))
			n.send(size, interval, 5*time.Second)
			n.setDelay(narrow(losing(0, seed)))
			n.send(size, interval, 3*time.Second)
			n.locked(func() { n.longest, n.carried = 0, 0 })
			n.send(size, interval, 3*time.Second)
			n.expectAll(50 * time.Millisecond)
			n.locked(func() {
				if sent := size * int(3*time.Second/interval); n.carried > sent*11/10 {
					t.Errorf("%d bytes were carried for %d", n.carried, sent)
				}
			})
		})
	}
}

// Short timeouts hide the loss from the node's peers, and not from its clients.
func TestLossesThatTheKernelSoonRepairsAreStillReported(t *testing.T) {
	for _, isLoss := range []bool{true, false} {
		onNetworkOf(t, true, func(t *testing.T, n *network) {
			var repaired atomic.Int64
			n.from.tcpStateOf = func(net.Conn) tcpState { return tcpState{repaired: int(repaired.Load())} }
			n.setDelay(losing(0.3, 0))
			n.send(500, 5*time.Millisecond, 3*time.Second)
			packets := 0
			n.setDelay(func(int, int) time.Duration {
				if packets++; packets%10 != 0 {
					return 0
				} else if isLoss {
					repaired.Add(1)
				}
				return 25 * time.Millisecond
			})
			n.send(500, 5*time.Millisecond, 3*lossMemory)
			n.locked(func() { n.stalls = 0 })
			n.send(500, 5*time.Millisecond, time.Second)
			n.locked(func() {
				if isLoss && n.stalls < 10 || !isLoss && n.stalls > 0 {
					t.Errorf("%d stalls were reported in a second, and whether the delays were losses is %v", n.stalls, isLoss)
				}
			})
		})
	}
}
