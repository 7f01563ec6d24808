package failoverpolicy

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

func TestAnOrderNeedsARecentForecastOfEnoughDisk(t *testing.T) {
	fits, regionLacksDisk := adminapi.Forecast{Lost: "east-1", Room: adminapi.NoRoom}, adminapi.Forecast{Lost: "east", Region: true, Bytes: 1}
	for name, c := range map[string]struct {
		forecasts  []adminapi.Forecast
		age        time.Duration
		withRegion bool
		code       string
	}{
		"only requests do not fit": {forecasts: []adminapi.Forecast{fits, regionLacksDisk}},
		"its region goes too":      {forecasts: []adminapi.Forecast{fits, regionLacksDisk}, withRegion: true, code: CodeNoRoom},
		"another cell's forecast":  {forecasts: []adminapi.Forecast{{Lost: "west-1"}}, code: CodeRoomUnknown},
		"an old forecast":          {forecasts: []adminapi.Forecast{fits}, age: forecastLasts + time.Second, code: CodeRoomUnknown},
	} {
		h, code := headroom{forecasts: c.forecasts}, ""
		if objection := h.objection(c.age, Home{Name: "east-1", Region: "east"}, c.withRegion); objection != nil {
			code = objection.Code
		}
		if code != c.code {
			t.Errorf("%s: got %q, want %q", name, code, c.code)
		}
	}
}
