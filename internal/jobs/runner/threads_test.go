//go:build e2e

package runner

import (
	"strconv"
	"testing"

	"github.com/cellstone/cellstone/internal/model/job"
)

// forkAll starts sleeping processes until it may not, or has 300, and prints their number.
const forkAll = `sh -c 'for i in $(seq 300); do sleep 3000 & echo $i >count; done' 2>/dev/null; read n <count; echo $n; exec sleep 3000`

func TestTasksLeaveTheirNodeSomeThreads(t *testing.T) {
	t.Parallel()
	const allowance = 320
	r := newRig(t, Settings{threadAllowance: allowance, Capacity: job.Resources{CPU: 8 * job.Core, Memory: 8 << 30}})
	if r.site.userIDs.count == 0 {
		t.Skip("only a node that gives each run a user can limit each")
	}
	var leases []job.Lease
	total := 0
	for refused := false; !refused; {
		lease := r.start(shell("sleep 1; " + forkAll))
		r.await("a count", func() bool { return len(r.printed(lease)) > 0 || r.reportOf(lease).State == job.Exited })
		if refused = r.reportOf(lease).State == job.Exited; refused {
			r.ends(lease, job.Lost, "too many of its 320 threads")
			continue
		}
		count, _ := strconv.Atoi(r.printed(lease)[0])
		total += count
		leases = append(leases, lease)
		if count < 10 || total > allowance/4*3 {
			t.Fatalf("a task has %d processes, and all have %d of the node's %d", count, total, allowance)
		}
	}

	r.Close()
	r.open()
	r.ends(r.start(shell("true")), job.Lost, "too many of its 320 threads")
	r.withdraw(leases[0])
	r.await("a task to end", func() bool { return r.reportOf(leases[0]).State == "" })
	r.await("the node to be fit", func() bool { return r.Fitness().Problem == "" })
	r.run(shell("true"))
}
