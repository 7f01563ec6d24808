package metrics

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/cellstone/cellstone/internal/admin"
	"github.com/cellstone/cellstone/internal/cell"
)

func TestScrapes(t *testing.T) {
	mux := http.NewServeMux()
	Handle(mux, Sources{
		Node: func(context.Context) (cell.NodeID, cell.Survey, error) {
			return 2, cell.Survey{Replicas: []cell.ReplicaSurvey{{Leader: 1}, {Leader: 2}, {}}, Counters: cell.Counters{RepairBytes: 7}}, nil
		},
		Streams: func(context.Context) []admin.StreamStatus {
			return []admin.StreamStatus{{Home: "a", Standby: "b", Lag: new(admin.Millis(250))}, {Home: "b", Standby: "a", State: admin.StreamUnknown}}
		},
	})
	scrape := func(path string) string {
		w := httptest.NewRecorder()
		mux.ServeHTTP(w, httptest.NewRequest(http.MethodGet, path, nil))
		return w.Body.String()
	}
	for sample, ofNode := range map[string]bool{
		"cellstone_replicas 3": true, "cellstone_leaders 1": true, "cellstone_repair_bytes_total 7": true,
		`cellstone_stream_lag_seconds{home="a",standby="b"} 0.25`: false,
		`cellstone_stream_lag_seconds{home="b",standby="a"} +Inf`: false,
	} {
		if !strings.Contains(scrape(Path), sample+"\n") || strings.Contains(scrape(NodePath), sample+"\n") != ofNode {
			t.Errorf("%s is missing, or in the wrong place", sample)
		}
	}
}
