package cli

import (
	"regexp"
	"strings"
	"testing"

	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

func TestAForecastsFiguresAreUnderTheirHeadings(t *testing.T) {
	var text strings.Builder
	writeForecast(&text, adminapi.Forecast{NewHomes: []adminapi.NewHome{{Cell: "west-1", Spans: 1, Own: 2, Adopts: 3, Capacity: 4, Room: adminapi.Fits}}})
	const want = "NEW-HOME SPANS OWN ADOPTS CAPACITY ROOM\nwest-1 1 2 3 4 yes\n"
	if got := regexp.MustCompile(` +`).ReplaceAllString(text.String(), " "); !strings.Contains(got, want) {
		t.Errorf("it printed\n%s", &text)
	}
}
