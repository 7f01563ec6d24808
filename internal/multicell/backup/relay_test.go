package backup

import (
	"context"
	"net/http"
	"net/http/httptest"
	"path"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/bubble"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// A second attempt would only queue its copy of the page behind the first.
func TestAPageThatTakesAMinuteIsAskedForOnce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		attempts := 0
		err := persist(t.Context(), NewRelay(adminapi.Finder{}), "a page", func(ctx context.Context) error {
			attempts++
			return sleep(ctx, time.Minute)
		})
		if err != nil || attempts != 1 {
			t.Errorf("%d attempts ended in %v", attempts, err)
		}
	})
}

// In a cutFleet every node is well and reaches the directory, but only the last reaches the cell that is being read.
type cutFleet struct{}

func (cutFleet) RoundTrip(r *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	if path.Base(r.URL.Path) == MethodStep.Name && r.URL.Hostname() != "c" {
		adminapi.Respond(w, nil, adminapi.Errorf(adminapi.Refused, adminapi.CodeNotReady, "the cell does not answer"))
	} else {
		adminapi.Respond(w, adminapi.Status{Cells: []adminapi.CellStatus{{Quorum: true}}}, nil)
	}
	response := w.Result()
	response.Request = r
	return response, nil
}

func TestARelayLeavesANodeThatCannotReachACell(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		relay := NewRelay(adminapi.Finder{Addrs: []string{"a:1", "b:1", "c:1"}, HTTP: &http.Client{Transport: cutFleet{}}})
		_, err := call(t.Context(), relay, MethodStep, StepRequest{})
		must(t, err)
	})
}
