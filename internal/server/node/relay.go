package node

import (
	"context"
	"io"
	"net"
	"sync"
	"time"

	"github.com/cellstone/cellstone/internal/platform/wire"
)

// relayDialTimeout is as long as the node that asked for the relay waits for it.
const relayDialTimeout = 5 * time.Second

// relay connects another node to the node that its hello names, and copies bytes between the two until either hangs up.
// Nodes use it to get around one cut link; package rangeclient explains when. The caller has checked that the hello came from a
// node. The onward hello names no further target, so a connection is relayed at most once and cannot loop.
func (d *listeners) relay(ctx context.Context, caller net.Conn, fromCaller io.Reader, hello wire.Hello) {
	dialCtx, cancel := context.WithTimeout(ctx, relayDialTimeout)
	target, err := d.dialOnward(dialCtx, hello)
	cancel()
	if err != nil {
		wire.Reject(caller, wire.RejectNotReady, "the relay cannot reach "+hello.RelayTo+": "+err.Error())
		return
	}
	hangUp := func() {
		caller.Close()
		target.Close()
	}
	defer hangUp()
	defer context.AfterFunc(ctx, hangUp)()
	if wire.Welcome(caller) != nil {
		return
	}
	var replies sync.WaitGroup
	replies.Go(func() {
		io.Copy(caller, target)
		hangUp()
	})
	io.Copy(target, fromCaller)
	hangUp()
	replies.Wait()
}

// dialOnward connects to the target of a relay. A tunnel carries none of this node's credentials.
func (d *listeners) dialOnward(ctx context.Context, hello wire.Hello) (net.Conn, error) {
	if hello.Tunnel {
		return d.bareDial(ctx, hello.RelayTo)
	}
	onward := wire.Hello{Purpose: wire.ForAgent, Token: d.cfg.Access.NodeSecret, Cell: hello.Cell, CellID: hello.CellID, Fleet: hello.Fleet}
	return wire.Connect(ctx, d.dial, hello.RelayTo, onward)
}

// relays returns the addresses of the other nodes of this node's cell, any of which can relay a connection.
func (d *actorLoop) relays() (addrs []string) {
	m := d.member.Map()
	if m == nil {
		return nil
	}
	for _, n := range m.Nodes {
		if n.Addr != d.plane.cfg.Advertise {
			addrs = append(addrs, n.Addr)
		}
	}
	return addrs
}
