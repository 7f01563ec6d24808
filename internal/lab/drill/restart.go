package drill

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/lab/check/history"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// ClientError is the check that no call fails while nodes are restarted by plan.
const ClientError history.Check = "client_error"

var rollingRestart = Drill{
	Name: "rolling-restart", Summary: "Restart every node of every cell, and of the directory, one at a time",
	Defaults: manyCells(Options{}),
	Scenes:   []Scene{{Name: "every-node", target: moveTarget, play: restartEveryNode}},
}

// restartEveryNode does as docs/operations/nodes.md says.
func restartEveryNode(s *stage) {
	defer s.expectNoErrors()()
	s.restartInTurn(shuffled(s.dice, s.nodes()))
}

func (s *stage) restartInTurn(nodes []string) {
	for _, node := range nodes {
		s.awaitReady(node)
		s.stop(node)
		s.restart(node)
		s.awaitReady(node)
	}
}

func (s *stage) awaitReady(node string) {
	ctx, cancel := s.patiently()
	defer cancel()
	listener := s.listenerIn(node)
	s.must(adminapi.Retry(ctx, func(string) {}, func(ctx context.Context) error { return listener.Ready(ctx, node) }))
}

// expectNoErrors calls in every manner until stopped. The recorded callers will not do
// for this: their calls time out on a machine that is merely slow.
func (s *stage) expectNoErrors() (stop func()) {
	cfg, err := s.clientAt(outside)
	s.must(err)
	cfg.Timeout = s.Patience
	c, err := client.New(cfg)
	s.must(err)
	ctx, cancel := context.WithCancel(s.ctx)
	var callers sync.WaitGroup
	slowest := make([]time.Duration, 8)
	for i := range slowest {
		callers.Go(func() { slowest[i] = s.keepCalling(ctx, c.Table(s.table), i) })
	}
	return func() {
		cancel()
		callers.Wait()
		c.Close()
		s.measureIn("slowest write, wait-remote write and two reads, in ms", float64(slices.Max(slowest).Milliseconds()), nil)
	}
}

func (s *stage) keepCalling(ctx context.Context, table *client.Table, caller int) (slowest time.Duration) {
	for n := 0; ctx.Err() == nil; n++ {
		key, began := fmt.Sprintf("restart-%d-%d", caller, n), time.Now()
		_, put := table.Put(s.ctx, key, []byte("a"))
		_, waited := table.Put(s.ctx, key, []byte("b"), client.WaitRemote())
		_, read := table.Get(s.ctx, key)
		_, remote := table.Get(s.ctx, key, client.Remote())
		if err := errors.Join(put, waited, read, remote); err != nil && s.ctx.Err() == nil {
			s.fail(ClientError, "%s: %v", key, err)
		}
		slowest = max(slowest, time.Since(began))
	}
	return slowest
}
