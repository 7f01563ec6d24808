package history

import (
	"time"
)

// A Time is in microseconds since 1970, by the recorder's monotonic clock.
// Every time in a record comes from the one machine that recorded it.
type Time int64

const (
	Second Time = 1e6
	Never  Time = 1 << 62
)

var Started = time.Now()

func Now() Time { return Time(Started.UnixMicro() + time.Since(Started).Microseconds()) }

func (t Time) String() string { return time.UnixMicro(int64(t)).UTC().Format("15:04:05.000") }

func (t Time) Seconds() float64 { return float64(t) / 1e6 }

func (t Time) Abs() Time { return max(t, -t) }

func Millis(ms int64) Time { return Time(ms * 1000) }

func FromDuration(d time.Duration) Time { return Time((d + time.Microsecond - 1).Microseconds()) }

func FromTime(t time.Time) Time {
	if t.IsZero() {
		return 0
	}
	return Time(t.UnixMicro())
}

// DateError is how far the cell time may be from the recorder's: 100 ms, a round trip, and some slack for a busy machine.
const DateError = Second / 2
