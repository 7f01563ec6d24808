package stream

import (
	"time"

	"github.com/cellstone/cellstone/internal/platform/actor"
)

const (
	// A busy stream whose lag is over slowLag logs where its time has gone, once in each timeSheetPeriod.
	slowLag         = 2 * time.Second
	timeSheetPeriod = 10 * time.Second
)

// A timeSheet adds up a receiver's segments. In the rest of the time, it was waiting for the home or for a new worker.
type timeSheet struct {
	began             time.Duration
	segments          int
	storing, applying time.Duration
}

// noteTimes is told when a segment that has just been applied was begun, and when it had been stored.
func (r *receiver) noteTimes(t *actor.Task, began, stored time.Duration) {
	s := &r.timeSheet
	s.segments, s.storing, s.applying = s.segments+1, s.storing+stored-began, s.applying+t.Now()-stored
	period := t.Now() - s.began
	if period < timeSheetPeriod {
		return
	}
	if r.fresh.known && r.lag(t) > slowLag && r.peakRate() >= partitionRate {
		r.log.Info("a busy stream is behind", "lag", r.lag(t), "peak_bytes_per_s", r.peakRate(), "workers", len(r.applied.Partitions),
			"period", period, "segments", s.segments, "storing", s.storing, "applying", s.applying)
	}
	*s = timeSheet{began: t.Now()}
}
