//go:build e2e

package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/cellstone/cellstone/internal/lab/localfleet"
)

const smallDiskMiB = 256

// A smallDisks is a cell of three nodes, each with a disk of smallDiskMiB.
type smallDisks struct {
	shell
	nodes []localfleet.Node

	// mounted is false if each disk is only an injected capacity. That counts the tasks' real files, and fails the
	// writes of the log and the store, but it cannot fail a task's.
	mounted bool
}

// onSmallDisks runs a test on each kind of small disk that this machine can make. Mounting takes root.
func onSmallDisks(t *testing.T, test func(*smallDisks)) {
	t.Parallel()
	for _, kind := range []string{"ext4", "tmpfs", "injected"} {
		t.Run(kind, func(t *testing.T) {
			c := &smallDisks{mounted: kind != "injected"}
			var mounts []string
			for i := 0; i < 3 && c.mounted; i++ {
				mounts = append(mounts, mountSmallDisk(t, kind))
			}
			c.shell = newFleet(t, "--nodes=3", "--batch=0",
				"--node-flag=--min-free-space=64MiB", "--node-flag=--log-size=32MiB",
				"--node-flag=--memtable-size=2MiB")
			fleet, err := localfleet.Open(c.dir)
			c.check(err)
			c.nodes, err = fleet.Nodes()
			c.check(err)
			if c.mounted {
				c.moveTo(mounts)
			} else {
				c.free()
			}
			c.insist("put", "kept", "value")
			test(c)
			for _, node := range c.nodes {
				if log, _ := os.ReadFile(node.LogFile); strings.Contains(string(log), "starting afresh") {
					t.Errorf("%s did not stay up", node.Name)
				}
			}
		})
	}
}

func mountSmallDisk(t *testing.T, kind string) (dir string) {
	dir = t.TempDir()
	script := fmt.Sprintf("mount -t tmpfs -o size=%dm tmpfs $0", smallDiskMiB)
	if kind == "ext4" {
		script = fmt.Sprintf("truncate -s %dM $0.img && mkfs.ext4 -q -b 4096 -m 0 $0.img && mount -o loop $0.img $0",
			smallDiskMiB)
	}
	if out, err := exec.Command("sh", "-c", script, dir).CombinedOutput(); err != nil {
		t.Skipf("cannot mount a small disk: %v: %s", err, out)
	}
	t.Cleanup(func() { exec.Command("umount", "--lazy", dir).Run() })
	return dir
}

func (c *smallDisks) check(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *smallDisks) moveTo(mounts []string) {
	c.ok("dev", "kill", "east-1")
	for i, node := range c.nodes {
		c.check(exec.Command("sh", "-c", "cp -a $1/. $0 && mount --bind $0 $1", mounts[i], node.DataDir).Run())
		c.t.Cleanup(func() {
			c.run("dev", "down")
			exec.Command("umount", "--lazy", node.DataDir).Run()
		})
	}
	c.ok("dev", "restart", "east-1")
	for _, node := range c.nodes {
		c.eventually(node.Name+" has its reserve", func() bool {
			var stat syscall.Stat_t
			return syscall.Stat(filepath.Join(node.DataDir, "reserve", "store-11"), &stat) == nil && stat.Blocks > 0
		})
	}
}

// fill takes every free block of some disks, and goes on taking any that become free, as a runaway program would.
func (c *smallDisks) fill(nodes []localfleet.Node) (stop func()) {
	var fillers []*exec.Cmd
	for _, node := range nodes {
		if !c.mounted {
			c.ok("dev", "disk", node.Name, "--full")
			continue
		}
		const once = "cat /dev/zero >>$0/filler"
		exec.Command("sh", "-c", once, node.DataDir).Run()
		filler := exec.Command("sh", "-c", "while kill -0 $PPID; do "+once+"; sleep 0.02; done", node.DataDir)
		filler.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
		c.check(filler.Start())
		fillers = append(fillers, filler)
	}
	stop = sync.OnceFunc(func() {
		for _, filler := range fillers {
			syscall.Kill(-filler.Process.Pid, syscall.SIGKILL)
			filler.Wait()
		}
	})
	c.t.Cleanup(stop)
	return stop
}

func (c *smallDisks) free() {
	if !c.mounted {
		c.ok("dev", "disk", "east-1", fmt.Sprintf("--capacity=%dMiB", smallDiskMiB))
	}
	for _, node := range c.nodes {
		os.Remove(filepath.Join(node.DataDir, "filler"))
	}
}

// expectRefusals waits for the first clean refusal. From then on every request must get its answer, with no retry.
func (c *smallDisks) expectRefusals() {
	c.t.Helper()
	c.awaitFailure("disk_full", "delete", "absent", "--timeout=10s")
	for i := range 20 {
		c.run("put", fmt.Sprint("refused-", i), "value").fails(3, "disk_full")
		c.ok("get", fmt.Sprint("before-", i)).has(`{"value": "value"}`)
	}
	token := c.ok("endpoints").field("token")
	for _, node := range c.nodes {
		c.eventually(node.Name+" reports the refusals", func() bool {
			return strings.Contains(c.run("status", "--addr", node.Addr, "--token", token).stdout, "writes_refused")
		})
	}
}

func TestNodesStayUpAndStartOnFullDisks(t *testing.T) {
	onSmallDisks(t, func(c *smallDisks) {
		for i := range 20 {
			c.insist("put", fmt.Sprint("before-", i), "value")
		}
		stopFirst := c.fill(c.nodes[:2])
		c.expectRefusals()
		stopLast := c.fill(c.nodes[2:])
		c.expectRefusals()

		for range 5 { // The reserve has the files for three starts, so it must get them back.
			c.ok("dev", "kill", "east-1")
			c.ok("dev", "restart", "east-1")
			for i := range 20 { // Every range has to elect a leader first.
				c.insist("get", fmt.Sprint("before-", i))
			}
		}
		c.expectRefusals()

		stopFirst()
		stopLast()
		c.free()
		c.insist("put", "after", "value")
		c.ok("get", "kept").has(`{"value": "value"}`)
		c.run("get", "refused-0").exits(1)
		c.awaitSettled()
	})
}

func TestATaskCannotKeepTheStoresDiskSpace(t *testing.T) {
	// The first takes the whole disk in a few calls, which is faster than any poll, and then keeps it. The second
	// writes until it fails, and may do so before it can be evicted.
	const grab = `for size in 128 64 32 16 8 4 2 1; do fallocate -l ${size}M f$size || rm f$size; done
head -c 2M /dev/zero >rest; exec sleep 3600`
	const stream = "head -c 300M /dev/zero >big && exec sleep 3600"
	onSmallDisks(t, func(c *smallDisks) {
		c.insist("job", "run", "--name=modest", "--pool=checkout", "--", "sh", "-c", "echo >small; exec sleep 3600")
		c.awaitJob("modest", object{"state": "running"})
		for name, script := range map[string]string{"grab": grab, "stream": stream} {
			// Each task takes a whole node, so that every disk is hit. Its service starts it again and again.
			c.insist("job", "run", "--name="+name, "--service", "--pool=checkout", "--count=3", "--cpu=3", "--",
				"sh", "-c", script)
			c.eventually("every task of "+name+" is ended for its files", func() bool {
				c.run("put", "during", "value").exits(0, 3)
				c.ok("get", "kept").has(`{"value": "value"}`)
				status := c.run("job", "status", name, "--timeout=5s")
				return status.exit == 0 && !slices.ContainsFunc(status.list("tasks"), func(task object) bool {
					return !strings.Contains(fmt.Sprint(task["reason"]), "too much disk space")
				})
			})
			c.insist("job", "stop", name)
			for _, node := range c.nodes {
				c.eventually("the files of "+name+" are gone", func() bool {
					left, _ := filepath.Glob(filepath.Join(node.DataDir, "tasks", name+".*", "work", "*"))
					return len(left) == 0
				})
			}
			c.insist("put", "after-"+name, "value")
		}
		c.insist("job", "status", "modest").has(`{"tasks": [{"failures": 0}]}`)
	})
}
