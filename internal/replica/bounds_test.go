package replica_test

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/cell"
)

// A node sits out the audits that it has no room for. If all fell due together,
// it would sit out the same ones every time.
func TestAuditsAreSpreadOverTheirPeriod(t *testing.T) {
	const ranges = 60
	r := newRig(t)
	for id := range cell.RangeID(ranges) {
		r.start(id+2, 1)
	}
	for r.now < r.env.AuditEvery {
		before := r.audits
		r.now += time.Minute
		for _, rep := range r.replicas {
			rep.Chores()
		}
		if r.settle(); r.audits-before > 8 {
			t.Fatalf("%d audits began after %v", r.audits-before, r.now)
		}
	}
	if r.audits != ranges {
		t.Errorf("%d ranges had %d audits", ranges, r.audits)
	}
}
