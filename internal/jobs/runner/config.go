package runner

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"runtime"

	"github.com/spf13/pflag"
	"golang.org/x/sys/unix"

	"github.com/cellstone/cellstone/internal/jobs/image"
	"github.com/cellstone/cellstone/internal/jobs/runner/cgroup"
	"github.com/cellstone/cellstone/internal/model/job"
)

// ErrBadSettings is wrapped by the errors that only other Settings can cure.
var ErrBadSettings = errors.New("tasks cannot run")

// Settings are an operator's say in how a node runs tasks. A zero field stands
// for its default.
type Settings struct {
	Capacity  job.Resources
	NoCgroups bool
	User      string // If it is empty, each run gets a user ID of its own.
	Ports     PortRange

	// TrustTasks has the node run anybody's tasks even if it cannot hide its credentials from them.
	TrustTasks bool

	OutputSize     job.Bytes
	CacheSize      job.Bytes
	ImageCacheSize job.Bytes

	Secrets []string // Files that a root node's tasks must not read, whatever their mode.

	noPIDNamespaces bool // Lets a test play a container in which root may not make them.
	threadAllowance int  // Lets a test play a node that may have few threads.
}

// Config is what a Runner is made from.
type Config struct {
	Settings

	Dir        string // The node's data folder.
	Node, Addr string // Its name, and the host:port at which others reach it.
	Logger     *slog.Logger

	// Room says why tasks should take no more of the disk, if so. It is called ten times a second, from any goroutine.
	// If the disk lacks inodes, the error wraps ErrFewInodes, and tasks are then compared by their number of files.
	Room func() error

	// DiskAllowance is the space that running tasks may hold between them even then. Ending them would free too little.
	DiskAllowance job.Bytes

	NodeMemory job.Bytes // What the node keeps within, apart from its tasks.

	// Secret returns a value for a task of a job. If the error is an *adminapi.Error, the node is at fault and not the job.
	Secret func(ctx context.Context, name, job string, by job.Delegation) ([]byte, error)

	Peers image.Peers

	// These may be nil. They return a few other nodes that a task can use, and the authority's certificate in PEM, if there is one.
	Neighbors func() []string
	Authority func() []byte
}

func (s Settings) withDefaults() Settings {
	s.Capacity.CPU = cmp.Or(s.Capacity.CPU, job.CPU(runtime.NumCPU())*job.Core)
	s.Ports = cmp.Or(s.Ports, DefaultPorts)
	s.OutputSize = cmp.Or(s.OutputSize, 16<<20)
	s.CacheSize = cmp.Or(s.CacheSize, 4<<30)
	s.ImageCacheSize = cmp.Or(s.ImageCacheSize, 20<<30)
	return s
}

// MachineMemory returns the machine's memory, or the limit of the node's own cgroup if that is less.
func MachineMemory() job.Bytes {
	var machine unix.Sysinfo_t
	unix.Sysinfo(&machine)
	return min(job.Bytes(machine.Totalram)*job.Bytes(machine.Unit), job.Bytes(cgroup.OwnMemoryLimit()))
}

// memoryForTasks returns what a node offers to tasks by default. It leaves the node its own memory, and an eighth of
// the machine for the kernel and for what tasks use between two polls. A machine that is too small for that still
// offers an eighth, because zero would stand for no limit.
func memoryForTasks(machine, node job.Bytes) job.Bytes {
	return max(min(machine/4*3, machine-machine/8-node), machine/8)
}

// AddFlags binds every setting but the secrets to a flag.
func (s *Settings) AddFlags(flags *pflag.FlagSet) {
	capacity := s.Capacity
	*s = s.withDefaults()
	s.Capacity = capacity
	flags.Var(&s.Capacity.CPU, "task-cpu", "the cores that it offers to tasks (default: all)")
	flags.Var(&s.Capacity.Memory, "task-memory",
		"the memory that its tasks may use together (default: three quarters, or less to leave room for --memory)")
	flags.BoolVar(&s.NoCgroups, "no-cgroups", s.NoCgroups,
		"do not use cgroups; the CPU of tasks is then not limited, and their memory is only polled")
	flags.StringVar(&s.User, "task-user", s.User,
		"a user that all tasks share, if the node runs as root: a `name` or a number (default: an ID for each run)")
	flags.BoolVar(&s.TrustTasks, "trust-tasks", s.TrustTasks,
		"if it cannot hide its keys from tasks, still run those of tokens other than an admin's; that gives the role jobs the whole fleet")
	flags.Var(&s.Ports, "task-ports", "the ports that it may give to tasks")
	flags.Var(&s.OutputSize, "task-output-size", "how much of its latest output each task keeps")
	flags.Var(&s.CacheSize, "file-cache-size", "how much of the files that tasks fetched it keeps")
	flags.Var(&s.ImageCacheSize, "image-cache-size", "how much of the images that tasks fetched it keeps, packed and unpacked")
}

func (c Config) cgroups() cgroup.Group {
	if c.NoCgroups {
		return cgroup.Group{}
	}
	own, err := cgroup.Own()
	if err != nil {
		c.Logger.Info("without cgroups, the CPU of tasks is not limited, and their memory is only polled", "why", err)
	}
	return own
}
