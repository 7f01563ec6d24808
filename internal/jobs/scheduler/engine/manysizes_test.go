package engine

import (
	"fmt"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/knownbug"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// Place shares its goroutine with the renewal of the cell's write leases, which last 8 s.
func TestAPassOverManyStuckSizesIsShort(t *testing.T) {
	bug := knownbug.Bug{ID: "suspects-16", Symptom: `one pass over 40000 queued jobs took`, ByChance: true, Soak: true}
	if knownbug.Expect(t, bug) {
		return
	}
	const jobs = 40_000
	r := newRig(1500, job.Resources{CPU: 100, Memory: 100 << 20})
	for i := range jobs {
		spec := job.Defaults()
		spec.Name, spec.Command = fmt.Sprint("job-", i), job.Command{"true"}
		spec.CPU, spec.Memory = job.CPU(100+i), job.Bytes(99+jobs-i)<<20
		r.docket.Submit(adminapi.SubmitRequest{Spec: spec})
	}
	began := time.Now()
	r.Place()
	if took := time.Since(began); took > 2*time.Second {
		t.Errorf("one pass over %d queued jobs took %v", jobs, took.Round(100*time.Millisecond))
	}
}
