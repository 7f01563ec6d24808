package history

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// The node in this test replaces a span's standby after every call that it answers.
func TestAPollsSpansAndStreamsAreOfOneMoment(t *testing.T) {
	standbys := []string{"west", "north"}
	nextStatus := func() adminapi.Status {
		standby := standbys[0]
		standbys[0], standbys[1] = standbys[1], standbys[0]
		return adminapi.Status{
			Directory: &adminapi.DirectoryStatus{},
			Spans:     []adminapi.SpanStatus{{Home: "east", Standby: standby}},
			Streams:   []adminapi.StreamStatus{{Home: "east", Standby: standby, Spans: 1}},
		}
	}
	status := adminapi.Serve(func(_ context.Context, req adminapi.StatusRequest) (adminapi.Status, error) {
		status := nextStatus()
		if !req.Spans {
			status.Spans = nil
		}
		return status, nil
	})
	spans := adminapi.Serve(func(context.Context, struct{}) ([]adminapi.SpanStatus, error) { return nextStatus().Spans, nil })
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/spans") {
			spans.ServeHTTP(w, r)
		} else {
			status.ServeHTTP(w, r)
		}
	}))
	defer node.Close()

	r := NewRecorder(Config{})
	r.poll(t.Context(), adminapi.Client{Addr: node.Listener.Addr().String()})
	if len(r.record.Polls) != 1 {
		t.Fatalf("%d polls were recorded, want 1", len(r.record.Polls))
	}
	if s := r.record.Polls[0]; len(s.Spans) != 1 || s.Spans[0].Standby != s.Streams[0].Standby {
		t.Errorf("the poll has the spans %+v, but the streams %+v", s.Spans, s.Streams)
	}
}

func TestAStatusThatLeavesOutASpanIsNotTakenOnTrust(t *testing.T) {
	for carried, wantFinding := range map[int]bool{1: false, 2: true} {
		s := newSaga()
		s.status(time.Minute, time.Second).Streams[0].Spans = carried
		c := checker{Record: &s.Record}
		c.checkPolls()
		if got := c.found.Has(Unverified); got != wantFinding {
			t.Errorf("with one span listed and %d carried, the findings are %q", carried, c.found)
		}
	}
}
