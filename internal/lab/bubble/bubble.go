// Package bubble runs a test in a bubble of package testing/synctest, where time is simulated. Every test uses it in
// place of synctest.Test, which can crash under the race detector (https://go.dev/issue/78156).
//
// The Go runtime gives all the timers of one bubble a single race detector context, which only one thread may use at a
// time. But a timer that is already due, such as time.After(0), is run at once by the goroutine that made it. If two
// goroutines do that on two processors, they corrupt the detector's state, and the test program dies with a
// segmentation fault or "ThreadSanitizer: CHECK failed". With one processor no two timers can run at once.
//
// The detector still finds data races, because it looks for accesses that no synchronization orders, and not for
// accesses that happen at the same instant. See journal/bugs/571-a-crash-in-the-race-detector.md, which also says how to
// tell when a release of Go has made this package unnecessary.
package bubble

import (
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
)

// Test is synctest.Test. Under the race detector, the whole program has one processor until it returns.
func Test(t *testing.T, test func(*testing.T)) {
	t.Helper()
	if raceDetectorIsOn() {
		processors.limit()
		defer processors.restore()
	}
	synctest.Test(t, test)
}

var raceDetectorIsOn = sync.OnceValue(func() bool {
	info, ok := debug.ReadBuildInfo()
	return ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
})

var processors processorLimit

// A processorLimit holds GOMAXPROCS at 1 while any bubble runs. Parallel tests may run several bubbles at once.
type processorLimit struct {
	mu      sync.Mutex
	bubbles int // GOMAXPROCS is 1 whenever this is above zero.
	usual   int // GOMAXPROCS as it was before the first of those bubbles.
}

func (l *processorLimit) limit() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.bubbles == 0 {
		l.usual = runtime.GOMAXPROCS(1)
	}
	l.bubbles++
}

func (l *processorLimit) restore() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.bubbles--
	if l.bubbles == 0 {
		runtime.GOMAXPROCS(l.usual)
	}
}
