package proc

import (
	"testing"
	"time"
)

func TestOnlyTheNodesOwnCoresCount(t *testing.T) {
	const stat = "cpu  1 9 9 9 9 9 9 9 9 0\ncpu0 999 0 0 5 0 0 0 0 0 0\ncpu1 100 0 50 7000 70 0 40 10 0 0\ncpu2 380 20 0 7000 0 0 0 0 0 0\nintr 1 2 3 4 5 6 7 8 9\n"
	const ms = time.Millisecond
	got := averageProcessor(stat, func(core int) bool { return core > 0 })
	if got != (ProcessorTimes{Normal: 2850 * ms, Nice: 100 * ms, Stolen: 50 * ms, Idle: 70350 * ms}) || got.Busy() != 3*time.Second {
		t.Errorf("got %+v", got)
	}
}
