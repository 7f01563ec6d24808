// Package node is one cellstone process. It only wires the other packages to
// sockets, files and clocks, and decides nothing.
package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cellstone/cellstone/internal/auth/credentials"
	"github.com/cellstone/cellstone/internal/control/membership"
	"github.com/cellstone/cellstone/internal/jobs/runner"
	"github.com/cellstone/cellstone/internal/lab/fault"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/platform/poller"
	"github.com/cellstone/cellstone/internal/platform/proc/exithelper"
	"github.com/cellstone/cellstone/internal/platform/wire"
	"github.com/cellstone/cellstone/internal/replication/transport"
	"github.com/cellstone/cellstone/internal/storage/raftlog"
	"github.com/cellstone/cellstone/internal/storage/store"
)

// ErrDisk is wrapped by the error of a node whose disk has failed it. What is
// in memory can then no longer be trusted to match the disk, and some of it
// cannot be closed, so the way on is a new process. That one may well succeed:
// a corrupt store has been set aside, and the fault may have passed.
var ErrDisk = errors.New("the disk failed")

// closeTimeout limits the wait for a node's goroutines and files once it has stopped. No data depends on closing them.
const closeTimeout = 30 * time.Second

// Run runs a node until ctx ends, when it hands over its leaderships and
// returns nil.
func Run(ctx context.Context, cfg Config) error {
	cfg = cfg.withDefaults()
	if err := cfg.validate(); err != nil {
		return fmt.Errorf("%w: %w", ErrBadConfig, err)
	}
	// The node outlives ctx by the length of its hand-over.
	life, end := context.WithCancelCause(context.WithoutCancel(ctx))
	defer end(nil)

	fs, dial, wall, err := surroundings(life, cfg)
	if err != nil {
		return err
	}
	lock, err := lockFolder(cfg.DataDir)
	if err != nil {
		return err
	}
	defer lock.Close()
	listener, err := net.Listen("tcp", cfg.Listen)
	if err != nil {
		return err
	}
	defer listener.Close()
	cfg.Advertise = cmp.Or(cfg.Advertise, asWritten(cfg.Listen, listener.Addr()))

	cfg.Policy.InFleet = cfg.inFleet()
	listeners := &listeners{cfg: cfg, bareDial: dial, began: time.Now()}
	closeDNS, err := listeners.openDNS()
	if err != nil {
		return err
	}
	defer closeDNS()
	sockets, err := poller.New()
	if err != nil {
		return err
	}
	plane := newPlane(life, end, cfg, fs, listeners.dial, sockets)
	var parts sync.WaitGroup
	defer func() {
		go func() { // A loop that waits for a failed disk must not keep Run from returning.
			parts.Wait()
			plane.running.Wait()
			sockets.Close()
		}()
	}()
	plane.wall = wall
	listeners.calls = adminapi.NodeTransport(listeners.dial)
	member, err := membership.Open(membership.Config{
		Name: cfg.Name, Cell: cfg.Cell, Region: cfg.Region, Domain: cfg.Domain, Pool: cfg.Pool, Machine: cfg.machine,
		Addr: cfg.Advertise, Join: cfg.Join, Directory: cfg.Directory, Token: cfg.Access.NodeSecret, Removed: listeners.shutOut,
		Dir: cfg.DataDir, FS: fs, Dial: listeners.dial, Transport: listeners.calls, Logger: cfg.Logger, Policy: cfg.Policy, Now: wall,
		Checkpoints: checkpointsIn(fs, cfg), CheckRemoval: listeners.checkRemoval, Stolen: stolenTime,
		ClientsAreReturning: listeners.clientsAreReturning,
	}, plane)
	if err != nil {
		return classify(err)
	}
	plane.member = member
	if !member.HasIdentity() && holdsData(fs, cfg.DataDir) {
		return fmt.Errorf("%w: %s holds data, but does not say whose; nothing was changed. Give the node an empty folder", ErrBadConfig, cfg.DataDir)
	}

	if plane.runner, err = listeners.openRunner(cfg, fs, plane.compactionRoom.Load); err != nil {
		return classify(err)
	}
	defer plane.runner.Close()

	// This comes after the runner, which can move the process into a cgroup only while it is alone in the present one.
	if cfg.ExitHelper {
		helper, err := exithelper.Start(func() {
			cfg.Logger.Warn("the exit helper has ended, so until this node is restarted, " +
				"its peers may notice a crash of it only by their heartbeat timeout")
		})
		if err != nil {
			cfg.Logger.Info("if this node is killed, its peers may notice only by their timeout", "error", err)
		} else {
			defer helper.Stop()
		}
	}

	listeners.plane, listeners.member = plane, member
	if err := listeners.openAccess(ctx); err != nil {
		return classify(err)
	}
	plane.expiry, plane.renewalIsOverdue = listeners.credentialManager.Expiry, listeners.credentialManager.RenewalIsOverdue
	listeners.openRedis()

	plane.fleet = newActorLoop(plane, member, listeners.credentialManager)
	plane.fleet.auditLog = listeners.events
	parts.Go(plane.fleet.run)
	parts.Go(func() { end(serve(life, listener, listeners)) })
	parts.Go(func() { end(member.Run(life)) })
	cfg.Logger.Info("listening", "node", cfg.Name, "addr", cfg.Advertise)

	select {
	case <-life.Done():
	case <-ctx.Done():
		leave(life, cfg, plane, member)
		listeners.finishCalls(life)
		listeners.closeRedis(life)
		plane.seal(life)
		end(nil)
	}
	if err := classify(context.Cause(life)); errors.Is(err, ErrDisk) {
		cfg.Logger.Error("stopping at once", "error", err)
		return errors.Join(err, plane.setAsideIfDamaged(err))
	}
	closed := make(chan error, 1)
	go func() {
		parts.Wait()
		closed <- plane.close()
	}()
	select {
	case err = <-closed:
	case err = <-plane.diskFailed: // Pebble would try again for ever.
	case <-time.After(closeTimeout):
		err = fmt.Errorf("the node's files were still in use %v after it had stopped; its disk may hang", closeTimeout)
	case <-plane.reserve.Abandoned():
		cfg.Logger.Warn("stopping without closing the store, because a write is waiting for disk space")
	}
	return errors.Join(classify(context.Cause(life)), err)
}

// surroundings returns the disk, the network and the wall clock, with any injected faults.
func surroundings(ctx context.Context, cfg Config) (vfs.FS, wire.DialFunc, func() time.Time, error) {
	if cfg.FaultsFile == "" {
		return vfs.Default, transport.Dial, time.Now, nil
	}
	injector, err := fault.Watch(ctx, cfg.FaultsFile)
	if err != nil {
		return nil, nil, nil, err
	}
	fs := injector.FS(cfg.Name, vfs.Default)
	return fs, injector.Dialer(cfg.Name, transport.Dial), injector.WallClock(cfg.Name), nil
}

func leave(life context.Context, cfg Config, plane *plane, member *membership.Member) {
	cfg.Logger.Info("stopping")
	ctx, cancel := context.WithTimeout(life, cfg.StopTimeout)
	defer cancel()
	var told sync.WaitGroup
	told.Go(func() { member.Leaving(ctx) })
	plane.handOver(ctx)
	told.Wait()
}

func classify(err error) error {
	switch {
	case errors.Is(err, ErrDisk):
		return err
	case errors.Is(err, context.Canceled):
		return nil
	case errors.Is(err, membership.ErrMisconfigured), errors.Is(err, runner.ErrBadSettings), errors.Is(err, credentials.ErrMisconfigured):
		return fmt.Errorf("%w: %w", ErrBadConfig, err)
	case errors.Is(err, raftlog.ErrFormat), errors.Is(err, store.ErrFormat):
		return fmt.Errorf("%w: %w; run the version that wrote it", ErrBadConfig, err)
	case isDiskFailure(err):
		return fmt.Errorf("%w: %w", ErrDisk, err)
	}
	return err
}
