package supervisor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/cellstone/cellstone/internal/jobs/runner/cgroup"
	"github.com/cellstone/cellstone/internal/jobs/runner/sandbox"
	"github.com/cellstone/cellstone/internal/platform/proc"
)

// mark is the variable that names a run's folder to its task. It is the last way
// to know a process that has lost both its keepers and has no cgroup.
const mark = "CELLSTONE_SUPERVISOR"

// A Tree is the live processes of one run.
type Tree struct {
	Dir               string
	Guard, Supervisor proc.Process // Zero if dead.
	Task              []proc.Process
}

// Processes returns them all, from the top down.
func (t Tree) Processes() []proc.Process {
	all := append([]proc.Process{t.Guard, t.Supervisor}, t.Task...)
	return slices.DeleteFunc(all, func(p proc.Process) bool { return p.PID == 0 })
}

// Find returns the runs that still have a process, given their folders or their nodes'
// data folders. It asks the kernel, so it needs neither the node nor its disk.
func Find(under ...string) (trees []Tree) {
	s := search{under: under, table: proc.List(), trees: map[string]*Tree{}}
	for _, p := range s.table.All {
		s.consider(p)
	}
	for _, dir := range slices.Sorted(maps.Keys(s.trees)) {
		trees = append(trees, s.complete(*s.trees[dir]))
	}
	return trees
}

type search struct {
	under []string
	table proc.Table
	trees map[string]*Tree
}

// tree returns nil for a run that is not wanted.
func (s *search) tree(dir string) *Tree {
	wanted := slices.ContainsFunc(s.under, func(top string) bool { return isRunFolder(dir, top) })
	if wanted && s.trees[dir] == nil {
		s.trees[dir] = &Tree{Dir: dir}
	}
	return s.trees[dir]
}

// keeperArgs returns the command line of a guard or a supervisor, and nil for any other process.
func keeperArgs(p proc.Process) []string {
	args := p.Args()
	if len(args) != 2 || args[0] != guardName && args[0] != supervisorName {
		return nil
	}
	// Anybody can take those names. And a child has its parent's, until its exec.
	if uid, _ := p.Owner(); uid != os.Geteuid() || slices.Equal(args, proc.Of(p.Parent()).Args()) {
		return nil
	}
	return args
}

// hasKeeper reports whether a process descends from the guard or the supervisor of any run.
func (s *search) hasKeeper(p proc.Process) bool {
	// Reused IDs could make a cycle.
	for range s.table.All {
		p = proc.Of(p.Parent())
		if p.PID == 0 {
			return false
		}
		if keeperArgs(p) != nil {
			return true
		}
	}
	return false
}

func (s *search) consider(p proc.Process) {
	args := keeperArgs(p)
	if args == nil {
		s.considerStray(p)
		return
	}
	switch tree := s.tree(args[1]); {
	case tree == nil:
	case args[0] == guardName:
		tree.Guard = p
	default:
		tree.Supervisor = p
	}
}

func (s *search) considerStray(p proc.Process) {
	environ, err := p.Environ()
	if errors.Is(err, fs.ErrPermission) && os.Geteuid() == 0 {
		// In a container, root may not look into the processes of others.
		if uid, gid := p.Owner(); uid > 0 {
			(&sandbox.User{UID: uid, GID: gid}).As(func() (err error) { environ, err = p.Environ(); return err })
		}
	}
	for _, variable := range environ {
		dir, marked := strings.CutPrefix(variable, mark+"=")
		if !marked || !slices.ContainsFunc(s.under, func(top string) bool { return isRunFolder(dir, top) }) {
			continue
		}
		// A task can give its children any mark. One that still has a keeper belongs to that keeper's run.
		if !s.hasKeeper(p) {
			s.tree(dir).Task = append(s.tree(dir).Task, p)
		}
		return
	}
}

// complete adds the descendants of all who were found.
func (s *search) complete(t Tree) Tree {
	found := t.Processes()
	t.Task = nil
	seen := map[proc.Process]bool{t.Guard: true, t.Supervisor: true}
	for _, top := range found {
		for _, p := range append([]proc.Process{top}, s.table.Below(top.PID)...) {
			if !seen[p] {
				seen[p] = true
				t.Task = append(t.Task, p)
			}
		}
	}
	return t
}

// Sweep kills all that is left of the runs that Find would look for, and deletes
// their cgroups. Their supervisors get no chance to record an end.
func Sweep(ctx context.Context, under ...string) error {
	groups := map[cgroup.Group]bool{}
	for _, dir := range under {
		groups[groupOf(dir, readStatus(dir))] = true
	}
	for {
		var left []proc.Process
		for _, tree := range Find(under...) {
			left = append(left, tree.Processes()...)
			groups[tree.group()] = true
		}
		if left = append(left, disband(groups)...); len(left) == 0 {
			return nil
		}
		proc.Signal(left, syscall.SIGSTOP, syscall.SIGKILL)
		for pause := time.Millisecond; ; pause = min(2*pause, 100*time.Millisecond) {
			if time.Sleep(pause); ctx.Err() != nil {
				return ctx.Err()
			}
			if left = slices.DeleteFunc(left, proc.Process.Exited); len(left) == 0 {
				break
			}
		}
	}
}

// group asks the guard if the folder has been deleted.
func (t Tree) group() cgroup.Group {
	held := readStatusFile(t.Guard.Path(fmt.Sprint("fd/", statusFD)), 0)
	return cmp.Or(groupOf(t.Dir, readStatus(t.Dir)), groupOf(t.Dir, held))
}

// disband deletes the groups that are empty, and returns the members of the others.
func disband(groups map[cgroup.Group]bool) (members []proc.Process) {
	for group := range groups {
		if group.Remove() != nil {
			for _, pid := range group.Members() {
				members = append(members, proc.Of(pid))
			}
		}
	}
	return slices.DeleteFunc(members, proc.Process.Exited)
}
