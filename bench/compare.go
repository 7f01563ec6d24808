package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/cellstone/cellstone/bench/internal/rig"
	"github.com/cellstone/cellstone/internal/checkout"
)

// A fault is done to a leader under load, and is not undone.
type fault string

const (
	faultAfter   = 3 * time.Second
	faultRunTime = 8 * time.Second
)

// A system is something that can be measured.
type system struct {
	name      string
	failsOver bool

	// measure starts fresh servers, runs the load, and stops them again.
	measure func(ctx context.Context, site rig.Site, cfg checkout.Config, f fault) (*checkout.Report, error)
}

// A comparison takes turns among the systems, so that whatever drifts on the
// machine touches them all alike.
type comparison struct {
	*options
	scratch       string
	servers, load rig.Cores
	systems       []system
	runs          []measurement
}

func newComparison(ctx context.Context, o *options) (*comparison, error) {
	cores, err := rig.Available()
	if err != nil {
		return nil, err
	}
	if len(cores) <= o.serverCores {
		return nil, fmt.Errorf("%w: --server-cores %d leaves none of the %d cores for the load", checkout.ErrBadConfig, o.serverCores, len(cores))
	}
	c := &comparison{options: o, servers: cores[:o.serverCores], load: cores[o.serverCores:]}
	if c.scratch, err = makeScratch(o.dir); err != nil {
		return nil, err
	}
	if err = c.chooseSystems(ctx); err == nil {
		err = c.load.Confine()
	}
	if err != nil {
		return nil, errors.Join(err, c.close())
	}
	return c, nil
}

func makeScratch(parent string) (string, error) {
	parent, err := filepath.Abs(parent)
	if err != nil {
		return "", err
	}
	var fs unix.Statfs_t
	if err := unix.Statfs(parent, &fs); err != nil {
		return "", fmt.Errorf("%w: %s: %w", checkout.ErrBadConfig, parent, err)
	}
	if fs.Type == unix.TMPFS_MAGIC {
		progress("warning: %s is in memory, where a sync costs nothing; choose a real disk with --dir", parent)
	}
	return os.MkdirTemp(parent, ".bench-data-")
}

func (c *comparison) close() error { return os.RemoveAll(c.scratch) }

func (c *comparison) chooseSystems(ctx context.Context) error {
	for _, name := range c.options.systems {
		switch name {
		case "cellstone":
			builds, err := c.cellstoneBuilds(ctx)
			if err != nil {
				return err
			}
			c.systems = append(c.systems, builds...)
		case "etcd":
			c.systems = append(c.systems, etcdSystem(c.etcdFlags))
		case "redis":
			c.systems = append(c.systems, redisSystem())
		default:
			return fmt.Errorf("%w: a system is cellstone, etcd or redis, not %q", checkout.ErrBadConfig, name)
		}
	}
	return nil
}

func (c *comparison) run(ctx context.Context) error {
	for range c.repeats {
		for _, s := range c.systems {
			if err := c.takeTurn(ctx, s); err != nil {
				return fmt.Errorf("%s: %w", s.name, err)
			}
		}
	}
	return nil
}

// takeTurn finds a system's rate, and then tries each fault at two thirds of it.
func (c *comparison) takeTurn(ctx context.Context, s system) error {
	report, err := c.measure(ctx, s, c.workload, "")
	if err != nil || !s.failsOver || c.workload.FindMax && !report.Held {
		return err
	}
	cfg := c.workload
	if cfg.FindMax {
		cfg.Rate = math.Ceil(report.OfferedPerS * 2 / 3)
	}
	cfg.FindMax, cfg.Duration = false, faultRunTime
	for _, f := range c.faults {
		if _, err := c.measure(ctx, s, cfg, fault(f)); err != nil {
			return err
		}
	}
	return nil
}

func (c *comparison) measure(ctx context.Context, s system, cfg checkout.Config, f fault) (*checkout.Report, error) {
	dir, err := os.MkdirTemp(c.scratch, "data-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	progress("== %s %s", s.name, f)
	report, err := s.measure(ctx, rig.Site{Dir: dir, Cores: c.servers}, cfg, f)
	if err != nil {
		return nil, err
	}
	progress("%v", report)
	c.runs = append(c.runs, measurement{s.name, f, report})
	return report, nil
}

func progress(format string, args ...any) { fmt.Fprintf(os.Stderr, format+"\n", args...) }

// A fuse does a fault a while after the load begins.
type fuse struct {
	do    func() error // Nil for no fault.
	timer *time.Timer
	done  chan error
}

func (f *fuse) light() {
	if f.do != nil && f.timer == nil {
		f.done = make(chan error, 1)
		f.timer = time.AfterFunc(faultAfter, func() { f.done <- f.do() })
	}
}

// result is an error unless the fault was done: a stall without it would flatter.
func (f *fuse) result() error {
	switch {
	case f.do == nil:
		return nil
	case f.timer == nil || f.timer.Stop():
		return errors.New("the load ended before the fault")
	}
	return <-f.done
}
