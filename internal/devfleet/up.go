package devfleet

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/cellstone/cellstone/internal/admin"
	"github.com/cellstone/cellstone/internal/cell"
)

// reapPatience lets dead processes leave the process table. That is up to init,
// which is instant on most machines, slow on some, and absent in containers.
const reapPatience = 3 * time.Second

// A Spec says which fleet Up should start, and how.
type Spec struct {
	// Shape must match that of a fleet that exists. The zero Shape matches any,
	// and makes a new fleet of the DefaultShape.
	Shape

	// Binary is the cellstone program; the default is the running one. It and
	// NodeFlags, which are added to `node run`, are remembered until replaced.
	Binary    string
	NodeFlags []string

	// Tethered nodes die with this process, even if it is killed.
	Tethered bool

	// Progress, if set, is told what Up is waiting for.
	Progress func(string)
}

// Up makes the fleet in a folder whole, creating it if need be. It starts dead
// nodes, resumes paused ones and ends all faults, and returns once every node is
// live and placement has settled. If it cannot, and the fleet was not up before,
// it leaves no process behind.
func Up(ctx context.Context, dir string, spec Spec) (*Fleet, error) {
	f, err := openOrCreate(dir, spec.Shape)
	if err != nil {
		return nil, err
	}
	f.tethered = spec.Tethered
	if spec.Progress == nil {
		spec.Progress = func(string) {}
	}
	wasUp := f.IsUp()
	nodes, err := f.startAll(spec)
	if err == nil {
		err = f.settle(ctx, nodes, spec.Progress)
	}
	if err != nil && !wasUp {
		err = errors.Join(err, f.Down())
	}
	if err != nil {
		return nil, err
	}
	return f, nil
}

// ShapeOf returns the shape that Up would give the fleet in a folder.
func ShapeOf(dir string) Shape {
	if s, err := (&Fleet{dir: dir}).load(); err == nil {
		return s.Shape
	}
	return DefaultShape
}

func openOrCreate(dir string, shape Shape) (*Fleet, error) {
	shape = cmp.Or(shape, ShapeOf(dir))
	if err := shape.validate(); err != nil {
		return nil, err
	}
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	if err := (&Fleet{dir: dir}).createOnce(shape); err != nil {
		return nil, err
	}
	if have := ShapeOf(dir); have != shape {
		return nil, invalid("the fleet in %s was made with %v; leave those flags out, or use another folder", dir, have)
	}
	return Open(dir)
}

func (f *Fleet) createOnce(shape Shape) error {
	if err := os.MkdirAll(f.dir, 0o700); err != nil {
		return err
	}
	held, err := f.lock()
	if err != nil {
		return err
	}
	defer held.Close()
	if _, err := f.load(); !errors.Is(err, ErrNoFleet) {
		return err
	}
	s := &state{Version: formatVersion, Token: rand.Text(), Shape: shape}
	s.grow(cell.PoolCheckout, "", shape.Nodes)
	s.grow(cell.PoolBatch, "", shape.Batch)
	return f.assignPorts(s)
}

func (f *Fleet) startAll(spec Spec) (nodes []Node, err error) {
	if strings.Contains(spec.Binary, "/") {
		if spec.Binary, err = filepath.Abs(spec.Binary); err != nil {
			return nil, err
		}
	}
	err = f.update(func(s *state) error {
		s.Up, s.Binary = true, cmp.Or(spec.Binary, s.Binary)
		if spec.NodeFlags != nil {
			s.NodeFlags = spec.NodeFlags
		}
		if err := errors.Join(f.editRules(s, liftAll), signal(s.Nodes, syscall.SIGCONT)); err != nil {
			return err
		}
		nodes, err = f.start(s, s.Nodes)
		return err
	})
	return nodes, err
}

// settle waits for the nodes to become a cell that serves. It holds no lock, so
// the fleet can be taken down meanwhile.
func (f *Fleet) settle(ctx context.Context, nodes []Node, progress func(string)) error {
	if err := awaitListening(nodes); err != nil {
		return err
	}
	ctx, stop := untilDeath(ctx, nodes)
	defer stop()
	if err := f.foundOnce(ctx, nodes[0], progress); err != nil {
		return err
	}
	finder, err := f.Finder()
	if err != nil {
		return err
	}
	_, err = finder.Await(ctx, admin.Settled(len(nodes)), progress)
	return err
}

// untilDeath returns a context that ends, and says why, if any node exits.
func untilDeath(ctx context.Context, nodes []Node) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		for ctx.Err() == nil {
			if err := firstDeath(nodes); err != nil {
				cancel(err)
			}
			time.Sleep(200 * time.Millisecond)
		}
	}()
	return ctx, func() { cancel(nil) }
}

func (f *Fleet) foundOnce(ctx context.Context, first Node, progress func(string)) error {
	if s, err := f.load(); err != nil || s.Founded {
		return err
	}
	if err := admin.Retry(ctx, progress, admin.Client{Addr: first.Addr, Token: f.token}.Init); err != nil {
		return err
	}
	return f.update(func(s *state) error {
		s.Founded = true
		return nil
	})
}

// Down ends every process and every fault, and keeps the data. It kills: what
// was acknowledged is on disk, and no node is left to hand leadership to.
func (f *Fleet) Down() error {
	return f.update(func(s *state) error {
		s.Up = false
		defer awaitAll(s.Nodes, reapPatience, func(node Node) bool { return node.Process.reaped() })
		return errors.Join(kill(s.Nodes), f.editRules(s, liftAll))
	})
}

// Destroy takes the fleet down and deletes its data. Its folder goes too,
// unless it holds somebody else's files.
func (f *Fleet) Destroy() error {
	if err := f.Down(); err != nil {
		return err
	}
	ours := []string{"data", "logs", "saved", "faults.json", "faults.json.changes", "fleet.json", "lock"}
	for _, name := range ours {
		if err := os.RemoveAll(filepath.Join(f.dir, name)); err != nil {
			return err
		}
	}
	if err := os.Remove(f.dir); !errors.Is(err, syscall.ENOTEMPTY) && !errors.Is(err, syscall.EBUSY) {
		return err
	}
	return nil
}
