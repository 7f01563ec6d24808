package localfleet

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/cellstone/cellstone/internal/deploy"
	"github.com/cellstone/cellstone/internal/model/fleet"
)

// Each local node offers this much to tasks, whatever the machine has: they all
// share it, and a job should be placed the same on any. NodeFlags can say otherwise.
const taskCPU, taskMemory = "4", "8GiB"

const (
	// listenPatience is how long a new process is watched for an early death.
	listenPatience = 10 * time.Second

	logTailLines = 5
)

// start starts those of the nodes that have no process, and returns all of the
// nodes as they now are.
func (f *Fleet) start(s *state, nodes []Node) (started []Node, err error) {
	names := Names(nodes)
	if s.Secret == "" && !s.Shape.TLS {
		s.Secret = rand.Text()
	}
	for i := range s.Nodes {
		node := &s.Nodes[i]
		if !slices.Contains(names, node.Name) {
			continue
		}
		if node.Process.Exited() {
			if err := f.startOne(s, node); err != nil {
				return nil, fmt.Errorf("cannot start %s: %w", node.Name, err)
			}
			s.Up = true
		}
		started = append(started, *node)
	}
	return started, nil
}

// SetBinary gives nodes a program of their own, from their next start on.
func (f *Fleet) SetBinary(program string, targets ...string) error {
	return f.updateTargets(targets, func(s *state, nodes []Node) error {
		names := Names(nodes)
		for i, node := range s.Nodes {
			if slices.Contains(names, node.Name) {
				s.Nodes[i].Binary = program
			}
		}
		return nil
	})
}

func (f *Fleet) startOne(s *state, node *Node) (err error) {
	binary := cmp.Or(node.Binary, s.Binary)
	if binary == "" {
		if binary, err = os.Executable(); err != nil {
			return err
		}
	}
	for _, dir := range []string{node.DataDir, filepath.Dir(node.LogFile)} {
		if err := os.MkdirAll(dir, 0o700); err != nil {
			return err
		}
	}
	log, err := os.OpenFile(node.LogFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(binary, f.arguments(s, *node)...)
	cmd.Dir, cmd.Env, cmd.Stdout, cmd.Stderr = f.dir, environment(s, node.Cell), log, log
	node.Process, err = launch(cmd, f.tethered, s.Cores[node.Cell])
	return err
}

// mostNodesWithReserve is the size of the largest fleet whose nodes set disk space aside. Each such node takes 95 MiB
// before it stores anything, and they all share one disk, so this many take 6 GiB and a thousand would take 93 GiB.
// Every drill's default fleet is smaller.
const mostNodesWithReserve = 64

func (f *Fleet) arguments(s *state, node Node) []string {
	args := []string{
		"node", "run", "--name", node.Name, "--cell", node.Cell, "--region", node.Region, "--domain", node.Domain,
		"--pool", node.Pool, "--listen", node.Addr, "--data-dir", node.DataDir, "--faults-file", f.FaultsFile(),
		"--task-cpu", taskCPU, "--task-memory", taskMemory,
	}
	peers := inCell(s.Nodes, node.Cell)
	for _, peer := range peers[:min(deploy.JoinAddrs, len(peers))] {
		if peer.Name != node.Name {
			args = append(args, "--join", peer.Addr)
		}
	}
	if node.InDirectory() {
		args = append(args, "--silence", deploy.DirectorySilence.String())
	} else if directory := inCell(s.Nodes, fleet.DirectoryCell); len(directory) > 0 {
		args = append(args, "--directory", strings.Join(addrsOf(directory), ","))
	}
	if s.Shape.TLS {
		args = append(args, "--authority", f.AuthorityDir())
	}
	if len(s.Nodes) > mostNodesWithReserve {
		args = append(args, "--no-disk-reserve")
	}
	return append(args, s.NodeFlags...)
}

// environment drops the caller's own settings, which would configure the nodes
// by accident. The secrets go here because arguments are public.
func environment(s *state, cell string) []string {
	env := slices.DeleteFunc(os.Environ(), func(v string) bool { return strings.HasPrefix(v, "CELLSTONE_") })
	if cores := s.Cores[cell]; cores != nil {
		env = append(env, fmt.Sprint("GOMAXPROCS=", max(threadsEach(len(cores), s.Shape.Nodes), 2))) // As Go does under a quota.
	} else if os.Getenv("GOMAXPROCS") == "" {
		env = append(env, fmt.Sprint("GOMAXPROCS=", threadsEach(runtime.GOMAXPROCS(0), len(s.Nodes))))
	}
	if s.Shape.TLS {
		return env
	}
	return append(env, "CELLSTONE_INSECURE=true", "CELLSTONE_TOKEN="+s.Token, "CELLSTONE_NODE_SECRET="+s.Secret)
}

// threadsEach keeps a crowd of nodes from each believing that it has the whole
// machine. Four times a fair share leaves room for the node with the hot range,
// but threads beyond four and a fair share only spin.
func threadsEach(cores, nodes int) int { return max(min(4*cores/nodes, cores, max(4, cores/nodes)), 1) }

// awaitListening returns once the nodes take connections, or explains why one
// of them died instead. A node that is only slow is no error.
func awaitListening(nodes []Node) error {
	awaitAll(nodes, listenPatience, func(node Node) bool { return node.Process.State() != Running || node.listens() })
	return firstDeath(nodes)
}

func (n Node) listens() bool {
	conn, err := net.DialTimeout("tcp", n.Addr, time.Second)
	return err == nil && conn.Close() == nil
}

func firstDeath(nodes []Node) error {
	for _, node := range nodes {
		if node.Process.Exited() {
			return fmt.Errorf("%s has exited; %s ends with:\n%s", node.Name, node.LogFile, node.logTail())
		}
	}
	return nil
}

func (n Node) logTail() string {
	text, err := os.ReadFile(n.LogFile)
	if err != nil {
		return err.Error()
	}
	lines := strings.Split(strings.TrimSpace(string(text)), "\n")
	return strings.Join(lines[max(len(lines)-logTailLines, 0):], "\n")
}
