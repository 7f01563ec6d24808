package fleet

import (
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
)

// A Clock names one machine's monotonic clock, from its boot until it next stops.
// It outlasts the machine's processes, so a reading of it is worth storing.
type Clock uint64

// A Reading is a moment on a Clock. The zero Reading is on none.
type Reading struct {
	Clock Clock         `json:"clock"`
	At    time.Duration `json:"at_ns"`

	// Zero is the cell time, in milliseconds since 1970, at which the clock seemed to have read zero. It grows by all
	// the time that the clock misses, so two processes can tell that their machine was frozen between their readings.
	// It is 0 if the reader had no cell time. See journal/bugs/903-a-freeze-is-forgotten-at-a-restart.md.
	Zero int64 `json:"zero_ms,omitempty"`
}

// Add returns a later reading of the same clock.
func (r Reading) Add(d time.Duration) Reading { return Reading{r.Clock, r.At + d, r.Zero} }

// Dated returns the reading with the cell time at which it was taken.
func (r Reading) Dated(cellTime kv.Timestamp) Reading {
	r.Zero = time.UnixMicro(int64(cellTime)).Add(-r.At).UnixMilli()
	return r
}

// dateTolerance is how far the cell times of two processes may differ with no freeze between them.
const dateTolerance = 100 * time.Millisecond

// Missed returns how much time the clock has missed since the one of some readings that is on it, by their dates.
func (r Reading) Missed(earlier ...Reading) time.Duration {
	i := slices.IndexFunc(earlier, r.sameClock)
	if i < 0 || r.Zero == 0 || earlier[i].Zero == 0 {
		return 0
	}
	const longest = 100 * 365 * 24 * time.Hour // Keeps a clock that is wrong by centuries from overflowing a lag.
	missed := min(time.UnixMilli(r.Zero).Sub(time.UnixMilli(earlier[i].Zero)), longest)
	if missed <= dateTolerance {
		return 0
	}
	return missed
}

// Since returns the time from the one of some readings that is on the same clock.
func (r Reading) Since(earlier ...Reading) (elapsed time.Duration, known bool) {
	i := slices.IndexFunc(earlier, r.sameClock)
	if i < 0 || earlier[i].At > r.At {
		return 0, false
	}
	return r.At - earlier[i].At, true
}

func (r Reading) sameClock(other Reading) bool { return r.Clock == other.Clock && r.Clock != 0 }

// Readings are the latest of each of a few clocks. Treat them as immutable.
type Readings []Reading

// maxReadings leaves room for a range's replicas, the directory's nodes, and turnover.
const maxReadings = 12

// With adds a reading, unless it is no news. The clock that has gone longest
// without one makes room.
func (rs Readings) With(r Reading) Readings {
	if i := slices.IndexFunc(rs, r.sameClock); r.Clock == 0 || i >= 0 && rs[i].At >= r.At {
		return rs
	}
	rs = append(slices.DeleteFunc(slices.Clone(rs), r.sameClock), r)
	return rs[max(0, len(rs)-maxReadings):]
}

// LatestDate returns the cell time of the latest reading, or zero if none has one.
func (rs Readings) LatestDate() (latest kv.Timestamp) {
	for _, r := range rs {
		if r.Zero != 0 {
			latest = max(latest, kv.TimestampOf(time.UnixMilli(r.Zero)).Add(r.At))
		}
	}
	return latest
}

// NearReadings were all taken within some time of each other, so they relate their clocks in both directions.
type NearReadings struct {
	Readings Readings      `json:"readings"`
	Within   time.Duration `json:"within_ns"`
}
