package client

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/bubble"
)

func TestACellIsSilentOnlyWhileProbesFailAndNothingElseIsHeard(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var cells silentCells
		var alive atomic.Bool
		probe := func() bool {
			time.Sleep(silenceLimit)
			return alive.Load()
		}
		expect := func(when string, after time.Duration, want bool) {
			time.Sleep(after + time.Millisecond)
			if cells.isSilent("east", probe) != want || cells.isSilent("west", probe) {
				t.Errorf("%s, east is silent: %v", when, !want)
			}
		}
		cells.suspect("east", probe)
		expect("during the first probe", silenceLimit/2, false)
		cells.noteAnswer("east")
		expect("after a probe during which another range answered", silenceLimit, false)
		cells.suspect("east", probe)
		for range 3 {
			expect("while probes fail", silenceLimit, true)
		}
		expect("after the client was idle", time.Minute, false)
		cells.suspect("east", probe)
		expect("after another probe", silenceLimit, true)
		alive.Store(true)
		expect("after it has answered", silenceLimit, false)
	})
}
