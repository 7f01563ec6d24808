package metrics

import (
	"context"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/model/stats"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

const alertsFile = "../../../../deploy/prometheus/alerts.yml"

// A troubledFleet has something to say under every metric.
type troubledFleet struct{}

func (troubledFleet) Status(context.Context) (adminapi.Status, error) {
	return adminapi.Status{
		Directory: &adminapi.DirectoryStatus{Quorum: true},
		Cells:     []adminapi.CellStatus{{Name: "a", CanLose: 1, Duty: "active", LargestLog: 7, LogFill: 25, Load: new(adminapi.Load)}, {Name: "b", Silent: true, CanLose: -1}},
		Nodes:     []adminapi.NodeStatus{{Cell: "a", State: adminapi.Live}, {Cell: "a", State: adminapi.Live}, {Cell: "\xff", State: adminapi.Dead}},
		Problems:  []adminapi.Problem{{Cell: "a", Code: "node_away"}, {Cell: "a", Code: "node_away"}},
		Streams:   []adminapi.StreamStatus{{Home: "a", Standby: "b", Lag: new(adminapi.Millis(250))}, {Home: "b", Standby: "a", State: adminapi.StreamUnknown}},
		Headroom:  []adminapi.Forecast{{Lost: "a", Room: adminapi.NoRoom}},
	}, nil
}

func (troubledFleet) Jobs(context.Context) (adminapi.JobList, error) {
	j := adminapi.JobSummary{Pool: "batch", State: adminapi.Running, Counts: adminapi.TaskCounts{Queued: 3, Running: 1}}
	return adminapi.JobList{Jobs: []adminapi.JobSummary{j, j}, Silent: []string{"b"}}, nil
}

func (troubledFleet) Loans(context.Context) ([]adminapi.Loan, error) {
	return []adminapi.Loan{{Name: "sale", State: adminapi.Returned, Nodes: 2}, {Name: "sale", State: adminapi.Lending, Nodes: 9, Lent: 6}}, nil
}

func scrapeOf(path string) string {
	var meter stats.Meter
	meter.Note(stats.Write, kv.OK, time.Millisecond)
	meter.Note(stats.Write, kv.ConditionFailed, time.Minute)
	meter.Note(stats.Read, kv.Overloaded, 0)
	mux, w := http.NewServeMux(), httptest.NewRecorder()
	var iterations stats.Timer
	iterations.Note(7 * time.Millisecond)
	var stages stats.Stages
	stages[stats.Sync].Note(time.Millisecond)
	Handle(mux, Sources{Traffic: &meter, Stages: &stages, Iterations: &iterations, Expiry: time.Now, Now: time.Now, Fleet: troubledFleet{}, Node: func(context.Context) (cell.NodeID, cell.StatusReport, error) {
		return 2, cell.StatusReport{Replicas: []cell.ReplicaStatusReport{{Leader: 1}, {Leader: 2}, {}}, DiskFull: true, Counters: cell.Counters{RepairBytes: 7}}, nil
	}})
	mux.ServeHTTP(w, httptest.NewRequest(http.MethodGet, path, nil))
	return w.Body.String()
}

func TestScrapes(t *testing.T) {
	scrapes := map[string]string{Path: scrapeOf(Path), NodePath: scrapeOf(NodePath), FleetPath: scrapeOf(FleetPath)}
	for home, samples := range map[string][]string{
		NodePath: {
			`replicas 3`, `leaders 1`, `repair_bytes_total 7`,
			`requests_total{kind="write",outcome="answered"} 2`, `requests_total{kind="read",outcome="refused"} 1`,
			`failed_requests_total{code="overloaded"} 1`,
			`request_duration_seconds_bucket{kind="write",le="5"} 1`, `request_duration_seconds_count{kind="write"} 2`,
			`loop_iteration_seconds_bucket{le="0.005"} 0`, `loop_iteration_seconds_bucket{le="0.0075"} 1`,
			`write_stage_seconds_count{stage="sync"} 1`, `write_stage_seconds_count{stage="spill"} 0`,
		},
		FleetPath: {
			`stream_lag_seconds{home="a",standby="b"} 0.25`, `stream_lag_seconds{home="b",standby="a"} +Inf`,
			`keeper_log_bytes{cell="a"} 7`, `keeper_log_fill_ratio{cell="a"} 0.25`,
			`cell_can_lose{cell="a"} 1`, `cell_up{cell="b"} 0`, `cell_nodes{cell="a",state="live"} 2`, `cell_nodes{cell="a",state="dead"} 0`,
			`problem{cell="a",code="node_away"} 1`, `jobs{pool="batch",state="running"} 2`, `tasks{pool="batch",state="queued"} 6`,
			`scrape_complete{part="jobs"} 0`, `loan_asked_nodes{loan="sale"} 9`, `loan_lent_nodes{loan="sale"} 6`,
		},
	} {
		for _, sample := range samples {
			for path, text := range scrapes {
				if strings.Contains(text, "\ncellstone_"+sample+"\n") != (path == Path || path == home) {
					t.Errorf("%s is wrong about %s", path, sample)
				}
			}
		}
	}
}

func read(t *testing.T, file string) string {
	text, err := os.ReadFile(file)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func TestAlertsNameOnlyWhatIsExported(t *testing.T) {
	scraped, selectors := scrapeOf(Path), regexp.MustCompile(`(cellstone_\w+)(?:\{(.*?)\})?`).FindAllStringSubmatch(read(t, alertsFile), -1)
	if len(selectors) == 0 {
		t.Fatal("the alerts name no metric")
	}
	for _, s := range selectors {
		samples := strings.Join(regexp.MustCompile(`(?m)^`+s[1]+`[{ ].*`).FindAllString(scraped, -1), "\n")
		if samples == "" {
			t.Errorf("%s is not exported", s[1])
		}
		for _, label := range regexp.MustCompile(`\w+=`).FindAllString(s[2], -1) {
			if !strings.Contains(samples, label) {
				t.Errorf("%s has no label %s", s[1], label)
			}
		}
	}
}

func TestEveryMetricIsDocumented(t *testing.T) {
	docs := read(t, "../../../../docs/operations/monitoring.md")
	for _, family := range regexp.MustCompile(`# TYPE cellstone_(\w+)`).FindAllStringSubmatch(scrapeOf(Path), -1) {
		if !strings.Contains(docs, "`"+family[1]+"`") {
			t.Errorf("%s is not in docs/operations/monitoring.md", family[1])
		}
	}
}
