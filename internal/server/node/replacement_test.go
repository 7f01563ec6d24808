package node_test

import (
	"context"
	"errors"
	"testing"

	"github.com/cellstone/cellstone/internal/control/membership"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/platform/wire"
	"github.com/cellstone/cellstone/internal/server/node"
)

// The old machine still has a good certificate for its name.
func TestAReplacedMachineIsShutOutOverTLS(t *testing.T) {
	c := startSecureCell(t)
	eventually(t, func(ctx context.Context) error { return c.at("c").Ready(ctx, "c") })
	old, creds := c.configWithClock("c", year/12), c.creds("c")
	c.nodes["c"].stop()
	c.start(c.joiner("c", c.join))
	eventually(t, func(ctx context.Context) error { return c.at("c").Ready(ctx, "c") })

	status, err := c.at("a").Status(deadline(t))
	must(t, err)
	eventually(t, func(ctx context.Context) error {
		for from := uint32(2); from <= 3; from++ { // Either of b and c may have joined first.
			hello := wire.Hello{Purpose: wire.ForPeer, CellID: status.Cells[0].ID, From: from, To: 1, Boot: 1, Addr: old.Listen}
			conn, err := wire.Connect(ctx, c.dialAs(creds), c.nodes["a"].addr, hello)
			if err == nil {
				conn.Close()
				t.Fatal("an earlier process was let in as a peer")
			}
			r, ok := errors.AsType[*wire.Rejection](err)
			if ok && r.Code == wire.RejectSuperseded && r.Addr == c.nodes["c"].addr && cell.Boot(r.Boot).Disk() == 1 {
				return nil
			}
		}
		return errors.New("no rejection named the replacement")
	})

	old.Listen = "127.0.0.1:0"
	if err := node.Run(deadline(t), old); !errors.Is(err, membership.ErrReplaced) || !errors.Is(err, node.ErrBadConfig) {
		t.Errorf("the old machine was switched on, and ended with %v", err)
	}
	eventually(t, func(ctx context.Context) error { return c.at("c").Ready(ctx, "c") })
}
