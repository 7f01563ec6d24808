package node

import (
	"testing"
	"time"
)

// Otherwise the pacer would delay every request to save time for them, and status would find no headroom.
func TestPreemptibleTasksDoNotMakeANodeBusy(t *testing.T) {
	full := reading{at: time.Second, process: time.Second / 8, cores: time.Second}
	for preemptible, want := range map[float64]float64{0: 1, 0.5: 0.5, 1: 0.125} {
		if got := full.busySince(reading{}, preemptible); got != want {
			t.Errorf("with %v of its cores, it is %v busy", preemptible, got)
		}
	}
}
