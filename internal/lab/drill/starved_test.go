package drill

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/platform/proc"
)

func TestOnlyOtherWorkMakesAMachineCrowded(t *testing.T) {
	node := proc.Process{PID: 7}
	for name, c := range map[string]struct {
		average proc.ProcessorTimes
		own     time.Duration
		want    bool
	}{
		"other tests fill it":       {proc.ProcessorTimes{Normal: 100}, 20, true},
		"its host withholds time":   {proc.ProcessorTimes{Normal: 40, Stolen: 60}, 40, true},
		"the drill fills it":        {proc.ProcessorTimes{Normal: 100}, 60, false},
		"simulations take the rest": {proc.ProcessorTimes{Normal: 80, Nice: 20}, 10, false},
		"some of it is idle":        {proc.ProcessorTimes{Normal: 80, Idle: 20}, 10, false},
		"the kernel does not say":   {},
	} {
		earlier := machineLook{own: map[proc.Process]time.Duration{node: 500}}
		look := machineLook{c.average, map[proc.Process]time.Duration{node: 500 + c.own}}
		if got := look.crowdedSince(earlier); got != c.want {
			t.Errorf("%s: crowded is %v", name, got)
		}
	}
}
