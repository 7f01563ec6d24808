package engine

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// Place shares its goroutine with the renewal of the cell's write leases, which last 8 s.
//
// A pass is compared with the submission of the same jobs, so that the machine's speed does not matter. Both are measured
// in processor time, so that its load does not matter either.
func TestAPassOverManyStuckSizesIsShort(t *testing.T) {
	const jobs = 40_000
	r := newRig(1500, job.Resources{CPU: 100, Memory: 100 << 20})
	began := processorTime(t)
	for i := range jobs {
		spec := job.Defaults()
		spec.Name, spec.Command = fmt.Sprint("job-", i), job.Command{"true"}
		spec.CPU, spec.Memory = job.CPU(100+i), job.Bytes(99+jobs-i)<<20
		r.shard.Submit(adminapi.SubmitRequest{Spec: spec})
	}
	submitting := processorTime(t) - began
	r.Place()
	took := processorTime(t) - began - submitting
	t.Logf("submitting took %v, and a pass %v", submitting, took)
	if took > 4*submitting {
		t.Errorf("one pass over %d queued jobs took %v", jobs, took)
	}
}

// processorTime returns how much this process has used.
func processorTime(t *testing.T) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		t.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
