package node

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/cellstone/cellstone/internal/jobs/runner"
	"github.com/cellstone/cellstone/internal/model/bytesize"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
)

// A node has one event loop, and so uses two or three cores however many there are. A larger machine runs several nodes
// from one Config, each in a process of its own. The first keeps the Config's name, address and folder, and alone runs tasks.

const (
	coresPerProcess = 3
	maxProcesses    = 64

	processFolderPrefix = "process-"
)

// A Hardware is what a machine lets this process use.
type Hardware struct {
	Cores  int
	Memory bytesize.Size
}

// OwnHardware measures this machine.
func OwnHardware() Hardware { return Hardware{workThreads(), bytesize.Size(runner.MachineMemory())} }

// PlanProcesses returns how many nodes a machine is to run, and the memory of them all. Wanted is zero for as many as it can
// use. Unless Config.Memory was chosen, each node gets that much.
func (c Config) PlanProcesses(wanted int, memoryChosen bool, has Hardware) (count int, memory bytesize.Size, err error) {
	c = c.withDefaults()
	started := processesWithFolders(c.DataDir)
	holdsTables := c.Pool == cell.PoolCheckout && c.Cell != fleet.DirectoryCell
	if count = wanted; count == 0 {
		budget, each := has.Memory/2, Config{}.withDefaults().Memory
		if memoryChosen {
			budget = c.Memory
		}
		if count = started; holdsTables {
			count = max(started, min(has.Cores/coresPerProcess, int(budget/each), maxProcesses))
		}
	}
	if memory = c.Memory; !memoryChosen {
		memory *= bytesize.Size(count)
	}
	c.Memory = memory
	switch {
	case count > maxProcesses:
		err = fmt.Errorf("--processes is at most %d", maxProcesses)
	case count < started:
		err = fmt.Errorf("this machine has run %d nodes, so --processes cannot be %d. First drain and remove %s, and delete %s",
			started, count, c.nameOfProcess(started), c.folderOfProcess(started))
	case count > 1 && !holdsTables:
		err = errors.New("only a machine of pool checkout, outside the directory, can run several --processes")
	case count > 1:
		err = c.validateFor(count)
	}
	if err != nil {
		return 0, 0, fmt.Errorf("%w: %w", ErrBadConfig, err)
	}
	return count, memory, nil
}

func (c Config) validateFor(processes int) error {
	last, err := c.ForProcess(processes, processes)
	if err = cmp.Or(c.validate(), err); err != nil {
		return err
	}
	if err := last.validate(); err != nil {
		return fmt.Errorf("for each of %d processes: %w", processes, err)
	}
	return nil
}

// processesWithFolders returns the highest number of a process that has kept data in a folder, and at least 1.
func processesWithFolders(dir string) (highest int) {
	entries, _ := os.ReadDir(dir) // The first node reports a folder that cannot be read.
	for _, entry := range entries {
		if number, ok := strings.CutPrefix(entry.Name(), processFolderPrefix); ok {
			n, _ := strconv.Atoi(number) // Any other name is not ours.
			highest = max(highest, n)
		}
	}
	return max(highest, 1)
}

// ForProcess returns the Config of one of a machine's nodes, which are numbered from 1. They listen on successive ports.
func (c Config) ForProcess(number, count int) (Config, error) {
	c = c.withDefaults()
	c.siblings = count - 1
	for _, size := range []*bytesize.Size{&c.Memory, &c.CacheSize, &c.NodeBacklogSize, &c.KeeperLogSize} {
		*size /= bytesize.Size(count)
	}
	if number == 1 {
		return c, nil
	}
	first := cmp.Or(c.Advertise, c.Listen)
	listen, err := portAfter(c.Listen, number-1)
	advertise, otherErr := portAfter(first, number-1)
	c.machine, c.Name, c.DataDir = c.Name, c.nameOfProcess(number), c.folderOfProcess(number)
	c.Listen, c.Advertise, c.DNSListen, c.Join = listen, advertise, "", append(slices.Clip(c.Join), first)
	c.Tasks.NoCgroups = true // Those that it would find are the first node's.
	return c, cmp.Or(err, otherErr)
}

func (c Config) nameOfProcess(number int) string { return fmt.Sprintf("%s.%d", c.Name, number) }

func (c Config) folderOfProcess(number int) string {
	return filepath.Join(c.DataDir, processFolderPrefix+strconv.Itoa(number))
}

func portAfter(addr string, offset int) (string, error) {
	host, text, _ := net.SplitHostPort(addr)
	port, err := strconv.Atoi(text)
	if err != nil || port <= 0 || port+offset > math.MaxUint16 {
		return "", fmt.Errorf("several --processes need a host:port with room for %d more ports after it, and %q is none", offset, addr)
	}
	return net.JoinHostPort(host, strconv.Itoa(port+offset)), nil
}

// shareOf returns this node's part of something that its machine has once.
func (c Config) shareOf(amount uint64) uint64 { return amount / uint64(c.siblings+1) }

// forAll returns what the machine's nodes need together, if each needs as much as this one.
func (c Config) forAll(amount uint64) uint64 { return amount * uint64(c.siblings+1) }
