package localfleet

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/cellstone/cellstone/internal/auth/ca"
	"github.com/cellstone/cellstone/internal/jobs/runner"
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

	// Cores fixes the CPU of each cell in turn: its nodes share that set, and run
	// nowhere else. It too is remembered.
	Cores []Cores

	// Netem lets links use the kernel's netem, where it can be had. That puts a queue
	// on the machine's loopback device while a link is set.
	Netem bool

	// Tethered nodes die with this process, even if it is killed. Their tasks then
	// die as their leases end.
	Tethered bool

	// Progress, if set, is told what Up is waiting for.
	Progress func(string)
}

// Up makes the fleet in a folder whole, creating it if need be. It starts dead
// nodes, resumes paused ones and ends all faults, and returns once every node is
// live, placement has settled and every span has its standby. If it cannot, and
// the fleet was not up before, it leaves no process behind.
func Up(ctx context.Context, dir string, spec Spec) (*Fleet, error) {
	f, err := OpenOrCreate(dir, spec.Shape)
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

// OpenOrCreate returns the fleet in a folder. A new one gets its nodes and their ports, and none is started.
func OpenOrCreate(dir string, shape Shape) (*Fleet, error) {
	shape = cmp.Or(shape, ShapeOf(dir))
	shape.Directory = shape.Directory && shape.Cells == 1 // It goes without saying for more.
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
	if shape.TLS {
		if s.Token, err = f.makeAuthority(); err != nil {
			return err
		}
	}
	for range shape.Cells {
		s.growCell("")
	}
	if shape.hasDirectory() {
		s.growDirectory()
	}
	return f.assignPorts(s)
}

func (f *Fleet) makeAuthority() (token string, err error) {
	a, _, err := ca.Init(f.AuthorityDir(), time.Now())
	if err != nil {
		return "", err
	}
	return a.AdminToken(f.AuthorityDir(), time.Now())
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
		if spec.Cores != nil {
			s.fixCores(spec.Cores)
		}
		if !s.running() { // Open connections could not be told apart.
			s.Kernel.Usable, s.Kernel.WhyNot = false, "the fleet was started without netem"
			if spec.Netem {
				s.Kernel.probe(f.tc)
			}
		}
		if err := errors.Join(f.liftAll(s), resumeMachines(s.Nodes)); err != nil {
			return err
		}
		nodes, err = f.start(s, s.Nodes)
		return err
	})
	return nodes, err
}

func (s *state) running() bool {
	return slices.ContainsFunc(s.Nodes, func(n Node) bool { return !n.Process.Exited() })
}

// Down ends every node, task and fault, and keeps the data. It kills: what
// was acknowledged is on disk, and no node is left to hand leadership to.
func (f *Fleet) Down() error {
	return f.update(func(s *state) error {
		s.Up = false
		defer awaitAll(s.Nodes, reapPatience, func(node Node) bool { return node.Process.Reaped() })
		return errors.Join(killMachines(s.Nodes), f.liftAll(s))
	})
}

// Destroy takes the fleet down and deletes its data. Its folder goes too,
// unless it holds somebody else's files.
func (f *Fleet) Destroy() error {
	if err := f.Down(); err != nil {
		return err
	}
	ours := []string{"data", "logs", "saved", "faults.json", "faults.json.changes", "fleet.json", "lock"}
	if ShapeOf(f.dir).TLS {
		ours = append(ours, "authority")
	}
	for _, name := range ours {
		if err := runner.RemoveAll(filepath.Join(f.dir, name)); err != nil {
			return err
		}
	}
	if err := os.Remove(f.dir); !errors.Is(err, syscall.ENOTEMPTY) && !errors.Is(err, syscall.EBUSY) {
		return err
	}
	return nil
}

// EveryNodeLeads is the node flag that tests and drills begin with, so that a fault on any node hits both leaders and
// followers. A later LeadersFollowLoad restores the product's default.
const (
	EveryNodeLeads    = "--ranges-per-node=2"
	LeadersFollowLoad = "--ranges-per-node=auto"
)
