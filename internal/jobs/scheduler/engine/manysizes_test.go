package engine

import (
	"fmt"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// Place shares its goroutine with the renewal of the cell's write leases, which last 8 s.
//
// A pass is compared with the submission of the same jobs, so that the machine's speed does not matter. A pause can
// only lengthen either, so the test takes the shortest of several passes.
func TestAPassOverManyStuckSizesIsShort(t *testing.T) {
	const jobs, passes = 40_000, 3
	r := newRig(1500, job.Resources{CPU: 100, Memory: 100 << 20})
	began := time.Now()
	for i := range jobs {
		spec := job.Defaults()
		spec.Name, spec.Command = fmt.Sprint("job-", i), job.Command{"true"}
		spec.CPU, spec.Memory = job.CPU(100+i), job.Bytes(99+jobs-i)<<20
		r.docket.Submit(adminapi.SubmitRequest{Spec: spec})
	}
	submitting := time.Since(began)
	var took time.Duration
	for range passes {
		began = time.Now()
		r.Place()
		took = time.Since(began)
		t.Logf("submitting took %v, and a pass %v", submitting, took)
		if took < 4*submitting {
			return
		}
	}
	t.Errorf("one pass over %d queued jobs took %v", jobs, took)
}
