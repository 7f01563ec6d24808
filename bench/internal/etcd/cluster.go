// Package etcd runs three members of etcd, and is the best client for checkout
// that we could write for them. internal/lab/workload/README.md lists what it is given.
package etcd

import (
	"context"
	"fmt"
	"hash/maphash"
	"os"
	"strings"
	"sync"
	"syscall"

	"go.etcd.io/etcd/server/v3/etcdmain"

	"github.com/cellstone/cellstone/bench/internal/rig"
	"github.com/cellstone/cellstone/internal/lab/workload/checkout"
)

const (
	members   = 3
	memberEnv = "CELLSTONE_BENCH_ETCD_MEMBER"
)

// journal/022-the-peers.md has the measurements behind these.
const (
	writers   = 2 // etcd applies one transaction at a time, so more only shrink the batches.
	readers   = 2
	batchSize = 512
	memberGC  = "GOGC=400"
)

var tuning = []string{
	"--max-txn-ops=10000",
	"--max-request-bytes=33554432",
	"--quota-backend-bytes=68719476736",
	"--backend-batch-interval=25ms", // Writes wait while the backend commits, so commits are kept short.
	"--log-level=error",
}

// BecomeMember must be called first in main. In a process that Start started
// it runs etcd, and does not return.
func BecomeMember() {
	if os.Getenv(memberEnv) != "" {
		etcdmain.Main(os.Args)
		os.Exit(0)
	}
}

// A Cluster is three members and their one client, which is a checkout.Target.
type Cluster struct {
	rig.Servers
	rig.IDs
	leader *leaderWatch
	reads  rig.Queue
	writes []rig.Queue // One for each writer.
	seed   maphash.Seed

	addrs []string
	mu    sync.Mutex
	solos map[int]*solo

	stop    context.CancelFunc
	running sync.WaitGroup
}

// Start returns once the members have a leader. Flags go to each member.
func Start(ctx context.Context, site rig.Site, flags []string) (*Cluster, error) {
	c := &Cluster{Servers: rig.Servers{Site: site}, reads: rig.NewQueue(), seed: maphash.MakeSeed()}
	addrs, err := c.startMembers(flags)
	if c.addrs, c.solos = addrs, map[int]*solo{}; err == nil {
		c.leader, err = newLeaderWatch(addrs)
	}
	if err != nil {
		c.Servers.Stop()
		return nil, err
	}
	c.startClient(ctx)
	if err := c.Await(ctx, c.leader.known); err != nil {
		c.Stop()
		return nil, err
	}
	return c, nil
}

func (c *Cluster) startMembers(flags []string) (clientAddrs []string, err error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	addrs, err := rig.FreeAddrs(2 * members)
	if err != nil {
		return nil, err
	}
	var cluster []string
	for i := range members {
		cluster = append(cluster, fmt.Sprintf("m%d=http://%s", i, addrs[members+i]))
	}
	for i := 0; i < members && err == nil; i++ {
		name, client, peer := fmt.Sprintf("m%d", i), "http://"+addrs[i], "http://"+addrs[members+i]
		args := append([]string{
			"--name=" + name, "--initial-cluster=" + strings.Join(cluster, ","),
			"--listen-client-urls=" + client, "--advertise-client-urls=" + client,
			"--listen-peer-urls=" + peer, "--initial-advertise-peer-urls=" + peer,
		}, tuning...)
		err = c.Servers.Start(name, []string{memberEnv + "=1", memberGC}, self, append(args, flags...)...)
	}
	return addrs[:members], err
}

func (c *Cluster) startClient(ctx context.Context) {
	ctx, c.stop = context.WithCancel(ctx)
	for i := range members {
		c.running.Go(func() { c.leader.watch(ctx, i) })
	}
	for range readers {
		c.running.Go(func() { serveReads(ctx, c.reads, c.leader) })
	}
	for range writers {
		w := newWriter(c.leader)
		c.writes = append(c.writes, w.queue)
		c.running.Go(func() { w.serve(ctx) })
	}
}

// Stop ends the client and the members.
func (c *Cluster) Stop() {
	c.stop()
	for _, s := range c.solos {
		s.close()
	}
	c.running.Wait()
	c.leader.close()
	c.Servers.Stop()
}

// SignalLeader sends a signal to the member that leads now.
func (c *Cluster) SignalLeader(signal syscall.Signal) error {
	return c.Signal(c.leader.current.Load().member, signal)
}

// Client is the same for all, so that every decrement of an item can combine.
func (c *Cluster) Client(int) checkout.Client { return c }

// RangeOf is the same for every key: etcd is one Raft group.
func (c *Cluster) RangeOf([]byte) uint64 { return 1 }

// Send gives each key to one writer, so that writers never conflict.
func (c *Cluster) Send(_ context.Context, r *checkout.Request) {
	if r.Op == checkout.Read {
		c.reads.Put(r)
	} else {
		c.writes[maphash.Bytes(c.seed, r.Key)%writers].Put(r)
	}
}
