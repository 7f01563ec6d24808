package node

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cellstone/cellstone/internal/lab/bubble"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/poller"
	"github.com/cellstone/cellstone/internal/replication/replica"
)

// A frame's memory is given back once its requests have been handed on, so the loop's queue needs a limit of its own.
func TestRequestsThatWaitForABusyLoopAreBoundedInBytes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const senders = 200
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		l := newLoop(ctx, func(err error) { t.Error(err) }, new(poller.Poller))
		p := newPrefetcher(l, new(slowDisk), 8<<20, 2, maxHandOffMemory)
		send := func(value []byte, agent bool) {
			op := kv.Op{Kind: kv.Put, Key: []byte("cached"), Value: value}
			p.submit(t.Context(), []replica.Request{{Command: kv.Command{Ops: []kv.Op{op}}, Agent: agent}})
		}
		large := make([]byte, 1<<20)
		for range senders {
			go send(large, false)
		}
		synctest.Wait()
		if waiting := len(l.requests); waiting > 16 {
			t.Errorf("%d MiB are waiting for the loop", waiting)
		}

		// Neither a small request nor one of the fleet's own waits for room.
		send(nil, false)
		send(large, true)
		for range senders + 2 {
			(<-l.requests).take()
		}

		// Those that still wait for room must end when the node stops.
		for range senders {
			go send(large, false)
		}
		synctest.Wait()
		stop()
	})
}

// Requests that the loop's queue has no room for wait in their sockets, where nothing can refuse them, until they time out.
func TestAllTheSmallFramesOfALongTurnAreHandedOnWithinABound(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const perFrame, perSecond, turn = 5, 200_000, 100 * time.Millisecond
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		l := newLoop(ctx, func(err error) { t.Error(err) }, new(poller.Poller))
		p := newPrefetcher(l, new(slowDisk), 8<<20, 2, maxHandOffMemory)
		go func() {
			for ctx.Err() == nil {
				frame := make([]replica.Request, perFrame)
				for i := range frame {
					frame[i] = getOf(1, "cached", 0)
				}
				p.submit(ctx, frame)
			}
		}()
		synctest.Wait()
		waiting := l.intake.waiting.Load()
		if waiting < int64(perSecond*turn.Seconds()) || waiting*requestSize > maxHandOffMemory {
			t.Errorf("%d requests are waiting for the loop", waiting)
		}

		own := getOf(1, "cached", 0)
		own.Agent = true
		p.submit(ctx, []replica.Request{own}) // The bubble would deadlock if this waited.
	})
}
