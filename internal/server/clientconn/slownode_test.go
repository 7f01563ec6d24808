package clientconn

import (
	"bufio"
	"context"
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/bubble"
	"github.com/cellstone/cellstone/internal/lab/knownbug"
	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/wire"
	"github.com/cellstone/cellstone/internal/replication/admission"
	"github.com/cellstone/cellstone/internal/replication/replica"
)

// A prefetchingNode takes a millisecond over each request, as a node does that reads the request's row from its disk first.
type prefetchingNode struct {
	*rig
	mu    sync.Mutex
	begun map[uint64]time.Time
}

func (n *prefetchingNode) Submit(ctx context.Context, requests []replica.Request) {
	if ctx.Err() != nil {
		return
	}
	time.Sleep(time.Duration(len(requests)) * time.Millisecond)
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, req := range requests {
		n.begun[req.Call] = time.Now()
	}
}

// docs/overload.md says that the excess is refused, and that a request whose deadline has passed is never begun.
func TestAConnectionThatIsOfferedMoreThanTheDiskCanReadRefusesTheExcess(t *testing.T) {
	if knownbug.Expect(t, knownbug.Bug{ID: "load-1", Symptom: `and [1-9]\d* after their deadlines`}) {
		return
	}
	bubble.Test(t, func(t *testing.T) {
		const timeout, frames, each = time.Second, 1000, 20 // A frame every 10 ms, which is twice what the node can take.
		ours, theirs := net.Pipe()
		node := &prefetchingNode{begun: map[uint64]time.Time{}, rig: &rig{
			t: t, conn: ours, gate: admission.NewGate(), replies: &ReplyMemory{Limit: 4 * deafReader}, frames: NewFrameMemory(0, 0),
		}}
		var running sync.WaitGroup
		running.Go(func() { Serve(context.Background(), theirs, bufio.NewReader(theirs), wire.ForClient, node) })
		running.Go(func() { io.Copy(io.Discard, ours) })
		socket := make(chan []byte, frames) // A pipe has no buffer, and the kernel's would hold all of these.
		running.Go(func() {
			for frame := range socket {
				ours.Write(frame)
			}
		})

		sent := map[uint64]time.Time{}
		for range frames {
			var body []byte
			for range each {
				call, cmd := uint64(len(sent)+1), get(1, "key")
				cmd.Timeout = timeout
				body, sent[call] = kv.AppendCommand(codec.AppendUint(body, call), &cmd), time.Now()
			}
			socket <- wire.Frame(wire.KindCommands, body)
			time.Sleep(10 * time.Millisecond)
		}
		close(socket)
		ours.Close()
		running.Wait()

		inTime, late := 0, 0
		for call, begun := range node.begun {
			if begun.Sub(sent[call]) < timeout {
				inTime++
			} else {
				late++
			}
		}
		if capacity := frames * each / 2; late > 0 || inTime < capacity*85/100 {
			t.Errorf("the node could take %d requests; it was given %d in time, and %d after their deadlines", capacity, inTime, late)
		}
	})
}
