package failoverpolicy

import (
	"time"

	"github.com/cellstone/cellstone/internal/control/capacity"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

const (
	// A status takes seconds while a cell is silent, so the forecasts are fetched all the time, and not when they are needed.
	forecastEvery = 4 * time.Second
	forecastLasts = 30 * time.Second
)

// headroom keeps the latest forecasts of what would follow a failover.
type headroom struct {
	forecasts []adminapi.Forecast
	takenAt   time.Duration
	fetching  *actor.Task
}

func (h *headroom) refresh(t *actor.Task, fetch func(done func([]adminapi.Forecast))) {
	if h.fetching != nil && !h.fetching.Ended() {
		return
	}
	h.fetching = t.Go(func(t *actor.Task) {
		asked := t.Now()
		if forecasts := actor.Await(t, fetch); len(forecasts) > 0 {
			h.forecasts, h.takenAt = forecasts, asked
		}
		t.Sleep(asked + forecastEvery - t.Now())
	})
}

// objection refuses a failover only for lack of disk. Requests need not fit, because a new home serves its own first, and
// whatever it serves of the rest is more than a silent cell does. See journal/6770-the-standing-order-at-the-peak.md.
func (h *headroom) objection(now time.Duration, home Home, withRegion bool) *adminapi.Error {
	known := false
	for _, f := range h.forecasts {
		applies := !f.Region && f.Lost == home.Name || f.Region && f.Lost == home.Region && withRegion
		if !applies || now-h.takenAt > forecastLasts {
			continue
		}
		if capacity.LacksDisk(&f) {
			return hold(CodeNoRoom, "there is no room: %s", capacity.WhyNoDisk)
		}
		known = true
	}
	if !known {
		return hold(CodeRoomUnknown, "nobody knows yet whether the other cells have room")
	}
	return nil
}
