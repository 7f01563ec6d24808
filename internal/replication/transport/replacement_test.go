package transport

import (
	"context"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/platform/wire"
	"github.com/cellstone/cellstone/internal/replication/message"
	"github.com/cellstone/cellstone/internal/replication/rejoin"
)

// Package rejoin relies on this. The earlier process was cut off or frozen on another machine while it was replaced.
func TestAReplacedProcessIsNotHeardWhenItDialsAgain(t *testing.T) {
	run(t, func(t *testing.T, r *rig) {
		successor := r.call(r.to, wire.Hello{From: 1, Boot: 200, Addr: "new"})
		defer successor.Close()
		successor.Write(frame(1, 0))
		synctest.Wait()

		replaced, err := wire.Connect(context.Background(), func(context.Context, string) (net.Conn, error) {
			ours, theirs := net.Pipe()
			go accept(r.to, theirs)
			return ours, nil
		}, "", wire.Hello{From: 1, Boot: 100, Addr: "old"})
		if err == nil {
			defer replaced.Close()
			replaced.Write(frame(99, 0))
		}
		successor.Write(frame(2, 0))
		r.expect(1, 2)
	})
}

// The old process hangs, or its machine has lost power, so nothing ends its connections. Its replacement has an empty
// disk, and so has no reason to dial anybody.
func TestFramesGoToTheAddressOfALaterProcess(t *testing.T) {
	run(t, func(t *testing.T, r *rig) {
		r.from.SetAddresses([]cell.Node{{ID: 2, Addr: "two", Boot: 100}})
		defer r.call(r.from, wire.Hello{From: 2, Addr: "two", Boot: 100}).Close()
		r.from.Send(2, frame(1, 0))
		synctest.Wait()

		r.from.SetAddresses([]cell.Node{{ID: 2, Addr: "replacement", Boot: 200}})
		for range 60 {
			r.from.Send(2, frame(2, 0))
			time.Sleep(time.Second)
		}
		r.locked(func() {
			if !slices.Contains(r.dials, "replacement") {
				t.Errorf("a minute after the map gave node 2 a new address, node 1 had dialed only %v", r.dials)
			}
		})
	})
}

// Node 2 has restarted with an empty disk, and the replacement of node 3 has never reached it.
func TestAPeerPassesOnWhichProcessesAreReplaced(t *testing.T) {
	run(t, func(t *testing.T, r *rig) {
		replaced := r.call(r.to, wire.Hello{From: 3, Boot: 100, Addr: "old"})
		defer replaced.Close()
		defer r.call(r.from, wire.Hello{From: 3, Boot: 200, Addr: "new"}).Close()
		r.from.Send(2, frame(1, 0))
		synctest.Wait()
		replaced.Write(frame(99, 0))
		synctest.Wait()
		r.locked(func() {
			if !slices.Contains(r.heard, 1) || slices.Contains(r.heard, 99) {
				t.Errorf("node 2 heard %v", r.heard)
			}
		})
	})
}

func TestAReplacedProcessIsToldOfItsSuccessor(t *testing.T) {
	run(t, func(t *testing.T, r *rig) {
		successor := cell.Process{Boot: 200, Addr: "new"}
		r.to.SetAddresses([]cell.Node{{ID: 1, Addr: successor.Addr, Boot: successor.Boot}})
		r.from.Send(2, frame(1, 0))
		r.expect()
		if got := r.from.processes()[1]; got != successor {
			t.Errorf("it knows of %+v", got)
		}
	})
}

// The address is a name that now leads to the replacement, but the connection that is open still goes to the process that hangs.
func TestAConnectionToAReplacedProcessEndsThoughTheAddressIsTheSame(t *testing.T) {
	run(t, func(t *testing.T, r *rig) {
		r.from.Send(2, frame(1, 0))
		r.expect(1)
		r.from.SetAddresses([]cell.Node{{ID: 2, Addr: "two", Boot: 200}})
		r.expect(1, lost)
	})
}

// A peer that had answered a replacement, and then forgot it in a power cut, would count the replaced process again.
func TestAProcessCannotRejoinThroughAPeerThatHasNotSavedIt(t *testing.T) {
	run(t, func(t *testing.T, r *rig) {
		saved := make(chan struct{})
		r.to.config.Saved = func(cell.NodeID, cell.Boot) <-chan struct{} { return saved }
		r.to.config.Deliver = func(_ cell.NodeID, messages []message.Message, reservation wire.Reservation) {
			for _, m := range messages {
				r.hear(uint64(m.Range))
			}
			reservation.Release()
		}
		send := func(id cell.RangeID, n message.Notice) {
			r.from.Send(2, wire.Frame(wire.KindPeer, message.Append(nil, message.Message{Range: id, Notice: &n})))
			time.Sleep(time.Second)
		}
		send(1, message.Notice{Question: &rejoin.Question{Nonce: 1}})
		send(2, message.Notice{Missing: 1})
		close(saved)
		send(3, message.Notice{Question: &rejoin.Question{Nonce: 1}})
		r.expect(2, 3)
	})
}
