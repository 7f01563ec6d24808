package adminapi

import (
	"math"
	"testing"
	"time"
)

func TestMillisKeepTheirSignAndNeverWrapAround(t *testing.T) {
	const most = math.MaxInt64 / 1_000_000
	for d, want := range map[time.Duration]Millis{0: 0, 1: 1, -1: -1, time.Second: 1000, math.MaxInt64: most + 1} {
		if got := MillisOf(d); got != want {
			t.Errorf("%v is %d ms, want %d", d, got, want)
		}
	}
	for m, want := range map[Millis]time.Duration{7: 7, most + 1: most, 1 << 58: most, math.MaxInt64: most, math.MinInt64: -most} {
		if got := m.Duration(); got != want*time.Millisecond {
			t.Errorf("%d ms is %v", m, got)
		}
	}
}
