package node

import (
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

// relayDialTimeout is as long as the node that asked for the relay waits for it.
const relayDialTimeout = 5 * time.Second

// relay connects another node to the node that its hello names, and copies bytes between the two until either hangs up.
// Nodes use it to get around one cut link; package rangeclient explains when. The caller has checked that the hello came from a
// node, or asks for a client's tunnel. No other onward hello names a further target, so a connection cannot loop.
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
	if hello.Purpose == wire.ForClient {
		return d.dialFleetNode(ctx, hello)
	}
	if hello.Tunnel {
		return d.bareDial(ctx, hello.RelayTo)
	}
	onward := wire.Hello{Purpose: wire.ForAgent, Token: d.cfg.Access.NodeSecret, Cell: hello.Cell, CellID: hello.CellID, Fleet: hello.Fleet}
	return wire.Connect(ctx, d.dial, hello.RelayTo, onward)
}

var errNoSuchNode = errors.New("the fleet has no such node")

// dialFleetNode opens a client's tunnel, which must lead nowhere but to a node. Only a cell knows all its own nodes, so one
// of them makes the last hop. A hello that names that cell asks for that hop, and is never passed on.
func (d *listeners) dialFleetNode(ctx context.Context, hello wire.Hello) (net.Conn, error) {
	if own := d.member.Map(); own != nil && own.CellID == hello.CellID {
		if !slices.ContainsFunc(own.Nodes, func(n cell.Node) bool { return n.Addr == hello.RelayTo }) {
			return nil, errNoSuchNode
		}
		return d.bareDial(ctx, hello.RelayTo)
	}
	for _, c := range d.plane.fleet.Map().Members() {
		if c.CellID == hello.CellID && hello.Cell == "" && len(c.Addrs) > 0 {
			hello.Cell, hello.Token = c.Name, d.cfg.Access.NodeSecret
			first := max(slices.Index(c.Addrs, hello.RelayTo), 0) // The target is up if anything is to come of this.
			conn, _, err := wire.Race(ctx, slices.Concat(c.Addrs[first:], c.Addrs[:first]), wire.HeadStart,
				func(ctx context.Context, addr string) (net.Conn, error) {
					return wire.Connect(ctx, d.dial, addr, hello)
				})
			return conn, err
		}
	}
	return nil, errNoSuchNode
}

// thirdCells returns the addresses of the cells that can relay a connection to another. The directory has none, and is none:
// leases have their own way round a cut from it, and nothing else that it does is urgent.
func (d *actorLoop) thirdCells(to string) (addrs [][]string) {
	own := d.plane.cfg.Cell
	if to == own || to == fleet.DirectoryCell || own == fleet.DirectoryCell {
		return nil
	}
	for _, c := range d.Map().Members() {
		if c.Name != own && c.Name != to {
			addrs = append(addrs, c.Addrs)
		}
	}
	return addrs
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
