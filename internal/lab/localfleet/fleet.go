// Package localfleet runs a fleet of real node processes on one machine, and
// makes them fail. The command line, the demo, the drills and the tests all use
// it.
//
// All that is known about a fleet is in its folder, so any number of processes
// can act on it at once. Nothing here needs root, and only Up needs a quorum.
//
//	fleet.json    the nodes, their addresses and processes, and the token
//	faults.json   the cuts, links, disk faults and clock faults in force
//	authority     what `cellstone init` would make, if the fleet speaks TLS
//	data/NODE     a node's disk
//	logs/NODE.log what it printed
//	saved/COPY    copies of disks
package localfleet

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

var (
	// ErrNoFleet means that a folder holds no fleet.
	ErrNoFleet = errors.New("there is no local fleet")

	// ErrInvalid marks a request that makes no sense. Nothing was changed.
	ErrInvalid = errors.New("invalid request")
)

type invalidError string

func (e invalidError) Error() string        { return string(e) }
func (e invalidError) Is(target error) bool { return target == ErrInvalid }

func invalid(format string, args ...any) error { return invalidError(fmt.Sprintf(format, args...)) }

// A Fleet is a handle on a fleet's folder. It is safe for concurrent use.
type Fleet struct {
	dir      string
	token    string
	tethered bool
	tc       trafficControl
}

// A Node is one node of a local fleet.
type Node struct {
	Name    string  `json:"name"`
	Cell    string  `json:"cell"`
	Region  string  `json:"region"`
	Domain  string  `json:"domain"`
	Pool    string  `json:"pool"`
	Addr    string  `json:"addr"`
	Process Process `json:"process"` // The last one that was started.

	Binary string `json:"binary,omitempty"` // Its program, if that is not the fleet's. See SetBinary.

	// Throttler is the process that last held the node to a duty cycle, if any has. See SetSlowdown.
	Throttler Process `json:"throttler,omitzero"`

	DataDir string `json:"-"`
	LogFile string `json:"-"`
}

const formatVersion = 1

// state is the content of fleet.json.
type state struct {
	Version   int      `json:"version"`
	Token     string   `json:"token"`
	Secret    string   `json:"node_secret,omitempty"` // Without TLS.
	Shape     Shape    `json:"shape"`                 // As first asked for; Nodes has the truth.
	Binary    string   `json:"binary,omitempty"`
	NodeFlags []string `json:"node_flags,omitempty"`
	Nodes     []Node   `json:"nodes"`
	Retired   []Node   `json:"retired,omitempty"` // Their names are never used again.

	Cores map[string]Cores `json:"cores,omitempty"` // Of the cells whose CPU is fixed.

	Links  []setting   `json:"links,omitempty"`
	Kernel kernelState `json:"kernel,omitzero"`

	// A cell leaves Unfounded once and for all. If a wiped first node were asked
	// to found its cell again, it would found a second one.
	Unfounded []string `json:"unfounded,omitempty"`
	Up        bool     `json:"up"` // Between Up and Down.
}

// Open returns the fleet in a folder, whether it is up or down.
func Open(dir string) (*Fleet, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	f := &Fleet{dir: dir, tc: runTC}
	s, err := f.load()
	if err != nil {
		return nil, err
	}
	f.token = s.Token
	return f, nil
}

// Dir returns the fleet's folder.
func (f *Fleet) Dir() string { return f.dir }

// Token returns what clients must present.
func (f *Fleet) Token() string { return f.token }

// AuthorityDir returns where the authority is, if the fleet speaks TLS.
func (f *Fleet) AuthorityDir() string { return filepath.Join(f.dir, "authority") }

// FaultsFile returns the path that fault.Watch takes.
func (f *Fleet) FaultsFile() string { return filepath.Join(f.dir, "faults.json") }

// Nodes returns the nodes that the targets name, or with no target, all nodes.
func (f *Fleet) Nodes(targets ...string) ([]Node, error) {
	s, err := f.load()
	if err != nil {
		return nil, err
	}
	if len(targets) == 0 {
		return s.Nodes, nil
	}
	return resolve(s.Nodes, targets)
}

// Addrs returns every node's address, those that are running first.
func (f *Fleet) Addrs() ([]string, error) {
	nodes, err := f.Nodes()
	var running, others []string
	for _, node := range nodes {
		if node.Process.State() == Running {
			running = append(running, node.Addr)
		} else {
			others = append(others, node.Addr)
		}
	}
	return append(running, others...), err
}

// Finder returns the way to the fleet's status and its admin calls.
func (f *Fleet) Finder() (adminapi.Finder, error) {
	addrs, err := f.Addrs()
	return adminapi.Finder{Addrs: addrs, Token: f.token}, err
}

// IsUp reports whether a node has been started since Down.
func (f *Fleet) IsUp() bool {
	s, err := f.load()
	return err == nil && s.Up
}

func (f *Fleet) stateFile() string { return filepath.Join(f.dir, "fleet.json") }

// load needs no lock, because save replaces the file whole.
func (f *Fleet) load() (*state, error) {
	data, err := os.ReadFile(f.stateFile())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w in %s", ErrNoFleet, f.dir)
	} else if err != nil {
		return nil, err
	}
	s := new(state)
	if err := json.Unmarshal(data, s); err != nil {
		return nil, fmt.Errorf("%s: %w", f.stateFile(), err)
	}
	if s.Version != formatVersion {
		return nil, fmt.Errorf("%s has format %d, and this build reads %d", f.stateFile(), s.Version, formatVersion)
	}
	for i := range s.Nodes {
		f.place(&s.Nodes[i])
	}
	return s, nil
}

// place fills in a node's paths, which are not stored so that the folder can move.
func (f *Fleet) place(node *Node) {
	node.DataDir = filepath.Join(f.dir, "data", node.Name)
	node.LogFile = filepath.Join(f.dir, "logs", node.Name+".log")
}

func (f *Fleet) save(s *state) error {
	data, err := json.MarshalIndent(s, "", "  ")
	if err != nil {
		return err
	}
	if err := os.WriteFile(f.stateFile()+".new", data, 0o600); err != nil {
		return err
	}
	return os.Rename(f.stateFile()+".new", f.stateFile())
}

// update changes the state under the fleet's lock. It saves even a change that
// failed halfway, which may have started processes that Down must find.
func (f *Fleet) update(change func(*state) error) error {
	held, err := f.lock()
	if err != nil {
		return err
	}
	defer held.Close()
	s, err := f.load()
	if err != nil {
		return err
	}
	return errors.Join(change(s), f.save(s))
}

// updateTargets is update, for the nodes that the targets name.
func (f *Fleet) updateTargets(targets []string, change func(*state, []Node) error) error {
	return f.update(func(s *state) error {
		nodes, err := resolve(s.Nodes, targets)
		if err != nil {
			return err
		}
		return change(s, nodes)
	})
}

func (f *Fleet) lock() (*os.File, error) { return lockFile(filepath.Join(f.dir, "lock")) }

// lockFile opens a file and waits for its lock, which lasts until it is closed.
func lockFile(path string) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, err
	}
	for err = unix.EINTR; err == unix.EINTR; {
		err = unix.Flock(int(file.Fd()), unix.LOCK_EX)
	}
	if err != nil {
		file.Close()
		return nil, &fs.PathError{Op: "lock", Path: path, Err: err}
	}
	return file, nil
}
