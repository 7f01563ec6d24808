//go:build e2e

package runner

import (
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/cellstone/cellstone/internal/model/job"
)

// forkLoop keeps six chains of processes going. Each process lives only long enough to start the next, in a session of
// its own, so it is gone before a signal to its ID arrives. A chain holds the lock on a file, and any chain that finds
// a lock free starts a new chain for it. So the task can be killed only in one step. It ends by itself once its program
// has been deleted. It is written in C, because a Go program cannot fork.
const forkLoop = `
#include <fcntl.h>
#include <stdio.h>
#include <sys/file.h>
#include <unistd.h>

int main(int argc, char **argv) {
	if (fork() > 0) return sleep(3000);
	for (int hop = 0, held = -1; access(argv[0], F_OK) == 0; hop++) {
		char name[] = {'a' + hop % 6, 0};
		int lock = open(name, O_CREAT | O_RDONLY, 0600);
		if (flock(lock, LOCK_EX | LOCK_NB) == 0 && (held < 0 || fork() == 0)) {
			close(held);
			held = lock;
		} else {
			close(lock);
		}
		if (hop == 20) dprintf(1, "looping\n");
		if (fork() > 0) _exit(0);
		setsid();
	}
}`

func TestATaskThatForksAndExitsInALoopEndsWithItsRun(t *testing.T) {
	needRoot(t)
	program := filepath.Join(publicDir(t), "fork-loop")
	compile := exec.Command("sh", "-c", `umask 22; cc -O2 -x c -o "$0" -`, program)
	compile.Stdin = strings.NewReader(forkLoop)
	if output, err := compile.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	// The cases run one at a time, because each keeps several cores busy for a moment.
	for _, noNamespace := range []bool{false, true} {
		for _, killSupervisor := range []bool{false, true} {
			r := newRig(t, Settings{NoCgroups: true, noPIDNamespaces: noNamespace})
			t.Cleanup(func() {
				if t.Failed() {
					syscall.Unlink(program)
				}
			})
			lease := r.start(job.Template{Command: job.Command{program}})
			r.awaitLine(lease, "looping")
			tree := r.treeOf(lease)
			if tree.Guard.Exited() || tree.Supervisor.Exited() {
				t.Fatalf("the task is not running: %+v", r.reportOf(lease))
			}
			if killSupervisor {
				r.signal(syscall.SIGKILL, tree.Supervisor)
			} else {
				r.withdraw(lease)
			}
			r.awaitDeath(tree.Guard, tree.Supervisor) // The guard exits only once it has no descendant.
		}
	}
}
