package console

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/auth/access"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// A stage is a made-up fleet behind a console. Every node is reached at the stage.
type stage struct {
	console *http.ServeMux
	methods *http.ServeMux

	mu     sync.Mutex
	calls  map[string]int
	status adminapi.Status
	jobs   []adminapi.JobStatus
	output map[string][]adminapi.OutputLine // By the node's address.
	tables []adminapi.TableSpec
	loans  []adminapi.Loan
	teams  adminapi.QuotaList
	events []adminapi.Event
}

func newStage(t *testing.T) *stage {
	s := &stage{console: http.NewServeMux(), methods: http.NewServeMux(), calls: map[string]int{}}
	answer(s, "status", func(string, adminapi.StatusRequest) (adminapi.Status, error) { return s.status, nil })
	answer(s, "loans", func(string, struct{}) ([]adminapi.Loan, error) { return s.loans, nil })
	answer(s, adminapi.MethodEvents.Name, func(string, adminapi.EventsRequest) (adminapi.EventList, error) {
		return adminapi.EventList{Events: s.events}, nil
	})
	answer(s, "quotas", func(string, struct{}) (adminapi.QuotaList, error) { return s.teams, nil })
	answer(s, "tables", func(string, struct{}) ([]adminapi.TableSpec, error) { return s.tables, nil })
	answer(s, "jobs", s.listJobs)
	answer(s, "job-status", s.findJob)
	answer(s, adminapi.MethodOutput.Name, func(addr string, _ adminapi.OutputRequest) (adminapi.OutputPage, error) {
		if s.output[addr] == nil {
			return adminapi.OutputPage{}, context.DeadlineExceeded
		}
		return adminapi.OutputPage{Lines: s.output[addr]}, nil
	})
	Handle(t.Context(), s.console, "north-1/north-1-n1", adminapi.Client{Addr: "self", HTTP: &http.Client{Transport: s}})
	return s
}

func answer[Request, Reply any](s *stage, method string, f func(addr string, req Request) (Reply, error)) {
	s.methods.HandleFunc(adminapi.PathPrefix+method, func(w http.ResponseWriter, r *http.Request) {
		s.change(func() {
			s.calls[method]++
			adminapi.Serve(func(_ context.Context, req Request) (Reply, error) { return f(r.URL.Host, req) }).ServeHTTP(w, r)
		})
	})
}

func (s *stage) change(f func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f()
}

func (s *stage) RoundTrip(r *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	s.methods.ServeHTTP(w, r)
	response := w.Result()
	response.Request = r
	return response, nil
}

func (s *stage) listJobs(string, struct{}) (list adminapi.JobList, _ error) {
	for _, j := range s.jobs {
		list.Jobs = append(list.Jobs, j.JobSummary)
	}
	return list, nil
}

func (s *stage) findJob(_ string, req adminapi.JobRequest) (adminapi.JobStatus, error) {
	for _, j := range s.jobs {
		if j.Name == req.Name {
			return j, nil
		}
	}
	return adminapi.JobStatus{}, adminapi.Errorf(adminapi.NotFound, adminapi.CodeUnknownJob, "there is no job named %s", req.Name)
}

// as serves the console to the holder of a role.
func (s *stage) as(role access.Role) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		s.console.ServeHTTP(w, r.WithContext(access.With(r.Context(), access.Grant{Roles: []access.Role{role}})))
	})
}

func (s *stage) get(role access.Role, feed string) string {
	w := httptest.NewRecorder()
	s.as(role).ServeHTTP(w, httptest.NewRequest(http.MethodGet, FeedPath+feed, nil))
	return w.Body.String()
}

// festival is 1,026 nodes in 27 cells, with a dead rack, a silent cell, a cell that
// refuses load, and a slow link. Its load varies with the beat.
func festival(beat int) adminapi.Status {
	status := adminapi.Status{Verdict: "Some keys are out of reach, in west-7.", Directory: &adminapi.DirectoryStatus{Quorum: true, CanLose: 1}}
	regions := []string{"east", "north", "west"}
	for i := range 27 {
		c := adminapi.CellStatus{Name: fmt.Sprint(regions[i/9], "-", i%9+1), Region: regions[i/9], Ranges: 90, Quorum: true, CanLose: 1, Duty: "active", Homes: 6, Standbys: 6}
		rate := 41000 + (i*7919+beat*3571)%9000
		c.Load = &adminapi.Load{AnsweredPerS: rate, P50Ms: 2.4, P99Ms: float64(8 + (i+beat)%7), Busy: 0.6, Hottest: []adminapi.HotRange{
			{ID: uint64(10 + i), Table: "stock", Leader: c.Name + "-n4", RequestsPerS: rate / (4 + i%11)},
		}}
		status.Cells, status.Nodes = append(status.Cells, c), append(status.Nodes, nodesOf(c.Name)...)
		status.Headroom = append(status.Headroom, adminapi.Forecast{Lost: c.Name, Room: adminapi.Fits})
	}
	for i, home := range status.Cells {
		for k := range 6 {
			standby, lag := status.Cells[(i/9+1+k%2)%3*9+(i+k/2*3+k%2)%9], adminapi.Millis(90+(i*31+k*17+beat*13)%120)
			status.Streams = append(status.Streams, adminapi.StreamStatus{Home: home.Name, Standby: standby.Name, Spans: 1, State: adminapi.StreamFlowing, Lag: &lag, Loss: new(lag + 8700)})
		}
	}
	for _, region := range regions {
		status.Directory.Nodes = append(status.Directory.Nodes, adminapi.NodeStatus{Name: "directory-" + region, Cell: "directory", Pool: "checkout", State: adminapi.Live})
	}
	return troubled(status)
}

func nodesOf(cell string) (nodes []adminapi.NodeStatus) {
	for i := range 38 {
		n := adminapi.NodeStatus{Name: fmt.Sprint(cell, "-n", i+1), Cell: cell, Domain: fmt.Sprint("rack-", i%6+1), Pool: "checkout", State: adminapi.Live}
		if n.Addr = n.Name; i >= 33 {
			n.Pool = "batch"
		} else if i >= 24 {
			n.Loan = "festival"
		}
		nodes = append(nodes, n)
	}
	return nodes
}

func troubled(status adminapi.Status) adminapi.Status {
	status.Cells[2].CanLose = 0
	status.Cells[13].Load.Refusing, status.Cells[13].Load.RefusedPerS, status.Headroom[13].Room = true, 5200, adminapi.NoRoom
	status.Cells[24] = adminapi.CellStatus{Name: "west-7", Region: "west", Silent: true, CanLose: -1, Duty: "active", Homes: 6}
	status.Problems = []adminapi.Problem{{Code: adminapi.CodeCellUnreachable, Message: "no node of west-7 answers"}}
	for i, n := range status.Nodes {
		if n.Cell == "west-7" || n.Name == "north-2-n9" {
			status.Nodes[i].State = adminapi.Suspect
		} else if n.Cell == "east-3" && n.Domain == "rack-2" {
			status.Nodes[i].State = adminapi.Dead
			status.Problems = append(status.Problems, adminapi.Problem{Code: "node_away", Message: "east-3: " + n.Name + " is dead"})
		}
	}
	for i, s := range status.Streams {
		if s.Home == "west-7" {
			status.Streams[i].Lag, status.Streams[i].Loss = new(adminapi.Millis(94_000)), new(adminapi.Millis(102_700))
		} else if s.Home == "east-6" && strings.HasPrefix(s.Standby, "north") {
			status.Streams[i].Lag, status.Streams[i].Loss = new(adminapi.Millis(3100)), new(adminapi.Millis(11_800))
		} else if s.Standby == "west-7" {
			status.Streams[i].Lag, status.Streams[i].Loss, status.Streams[i].State = nil, nil, adminapi.StreamUnknown
		}
	}
	return status
}

// jobOn is a job with a running task on each of some nodes, and one that is queued.
func jobOn(name string, nodes ...string) adminapi.JobStatus {
	j := adminapi.JobStatus{Nodes: nodes, JobSummary: adminapi.JobSummary{
		Name: name, Kind: "batch", Pool: "batch", State: adminapi.Running, Count: len(nodes) + 1,
		Counts: adminapi.TaskCounts{Running: len(nodes), Queued: 1}, Submitted: time.Now(),
	}}
	j.Spec.Command, j.Spec.Env = []string{"reindex"}, map[string]string{"PASSWORD": "hunter2"}
	for i, node := range nodes {
		j.Tasks = append(j.Tasks, adminapi.TaskStatus{Index: i, State: adminapi.Running, Node: node, Runs: 1})
	}
	j.Tasks = append(j.Tasks, adminapi.TaskStatus{Index: len(nodes), State: adminapi.Queued, Reason: "no node has 4 cores free"})
	return j
}
