package node

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/cellstone/cellstone/internal/auth/access"
	"github.com/cellstone/cellstone/internal/auth/ca"
	"github.com/cellstone/cellstone/internal/jobs/runner"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// openRunner gives tasks the disk space and the memory that the store does not need.
func (d *listeners) openRunner(cfg Config, fs vfs.FS, compactionRoom func() uint64) (*runner.Runner, error) {
	key := filepath.Join(cfg.Access.Authority, ca.KeyFile)
	if _, err := os.Stat(key); err == nil && cfg.Access.Authority != "" {
		cfg.Tasks.Secrets = append(slices.Clip(cfg.Tasks.Secrets), key)
	}
	return runner.Open(runner.Config{
		Settings: cfg.Tasks, Dir: cfg.DataDir, Node: cfg.Name, Addr: cfg.Advertise, Logger: cfg.Logger,
		Secret: d.secret, Peers: d.imagePeers(),
		Authority:     func() []byte { return d.credentialManager.AuthorityPEM() }, // The manager is opened later.
		Neighbors:     func() []string { return neighborsOf(d.plane.self, cmp.Or(d.member.Map(), new(cell.Map))) },
		NodeMemory:    job.Bytes(cfg.forAll(uint64(cfg.Memory))),
		DiskAllowance: job.Bytes(cfg.MinFreeSpace / 8),
		Room: func() error {
			floor := cfg.taskFloor() + cfg.forAll(compactionRoom())
			if usage, err := fs.GetDiskUsage(cfg.DataDir); err == nil && usage.AvailBytes < floor {
				return fmt.Errorf("the node's disk is full: less than %v is free", job.Bytes(floor))
			}
			var disk unix.Statfs_t
			if unix.Statfs(cfg.DataDir, &disk) != nil {
				return nil
			}
			return checkInodes(disk.Ffree, disk.Files)
		},
	})
}

// neighborsOf picks a few storage nodes at random, each from another domain while there are any, and the node's own last.
func neighborsOf(self cell.NodeID, m *cell.Map) (addrs []string) {
	const wanted = 3
	own, _ := m.Node(self)
	nodes := slices.DeleteFunc(slices.Clone(m.Nodes), func(n cell.Node) bool { return n.ID == self || n.Pool != cell.PoolCheckout || n.Draining })
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	for taken := map[string]int{own.Domain: 1}; len(addrs) < wanted && len(nodes) > 0; {
		next := slices.MinFunc(nodes, func(a, b cell.Node) int {
			return cmp.Or(cmp.Compare(a.Silence, b.Silence), taken[a.Domain]-taken[b.Domain])
		})
		nodes = slices.DeleteFunc(nodes, func(n cell.Node) bool { return n.ID == next.ID })
		addrs = append(addrs, next.Addr)
		taken[next.Domain]++
	}
	return addrs
}

// checkInodes says whether tasks have left the store enough inodes. They must leave a twentieth, which is also the
// kubelet's default, but on a large disk no more than 100,000, which is twice the files of a store of 450 GB.
// A file system that has no fixed number of inodes reports a total of zero, and always passes.
func checkInodes(free, total uint64) error {
	floor := min(total/20, 100_000)
	if free < floor {
		return fmt.Errorf("%w: fewer than %d are free", runner.ErrFewInodes, floor)
	}
	return nil
}

// taskOutput serves the output of the runs whose table rights the caller has too. A task may print what it has read,
// or even its token, so its output would otherwise pass its rights on to any token with the role jobs.
func (d *listeners) taskOutput(ctx context.Context, req adminapi.OutputRequest) (adminapi.OutputPage, error) {
	callers := access.From(ctx).Tables()
	if req.Within == nil || !callers.Covers(*req.Within) {
		req.Within = &callers
	}
	if teams := access.From(ctx).Scope().Teams; len(teams) > 0 {
		req.Teams = teams
	}
	return d.plane.runner.Output(ctx, req)
}
