package adminserver

import (
	"bytes"
	"context"
	"encoding/json"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/bubble"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// P15 says that status shows the lag as it grows. A round trip across a saturated link takes up to 2 s.
func TestStatusHearsTheDirectoryAcrossASaturatedLink(t *testing.T) {
	for _, roundTrip := range []time.Duration{time.Second, 2 * time.Second} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				m := healthyFleetView().Map
				answer, _ := json.Marshal(map[string]any{"body": healthyFleetView().Overview})
				d := New(Config{
					Name: "east-1", Map: func() *fleet.Map { return m },
					Do: func(ctx context.Context, _ string, _ kv.Command) kv.Result {
						select {
						case <-time.After(roundTrip):
							return kv.Result{Items: []kv.Item{{Value: answer}}}
						case <-ctx.Done():
							return kv.Result{Code: kv.Interrupted}
						}
					},
				})
				p := d.newPatience(t.Context())
				defer p.end()
				if o, directed := d.bestOverview(t.Context(), p); !directed {
					t.Errorf("status did not hear the directory, and has the streams %+v", o.Streams)
				}
			})
		})
	}
}

// A farFleet answers a server in east-1. A question to a cell takes its round trip, or for ever if it has none.
type farFleet struct {
	roundTrips map[string]time.Duration
	poll       time.Duration // What the directory waits for its cells.
	slow       []string      // As the server's own span manager reports.
	lastCopied time.Time     // When the stream from west-1 stopped, if it has.
	restsSince time.Time     // From then on, that stream pulls once a second.
}

func (f farFleet) travel(ctx context.Context, cellName string, trips int) error {
	var arrived <-chan time.Time
	if roundTrip, up := f.roundTrips[cellName]; up {
		arrived = time.After(time.Duration(trips) * roundTrip)
	}
	select {
	case <-arrived:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (f farFleet) do(ctx context.Context, cellName string, cmd kv.Command) kv.Result {
	if f.travel(ctx, cellName, 1) != nil {
		return kv.Result{Code: kv.Interrupted}
	}
	var body any = fleet.Report{Slow: f.slow}
	if bytes.Contains(kv.AppendCommand(nil, &cmd), []byte(directory.MethodOverview)) {
		select {
		case <-time.After(f.poll):
		case <-ctx.Done():
			return kv.Result{Code: kv.Interrupted}
		}
		o := healthyFleetView().Overview
		o.Answered = slices.Collect(maps.Keys(f.roundTrips))
		if !f.lastCopied.IsZero() {
			o.Streams[0].Lag = new(adminapi.MillisOf(time.Since(f.lastCopied) - f.poll))
		}
		if !f.restsSince.IsZero() {
			o.Streams[0].Lag = new(adminapi.MillisOf(40*time.Millisecond + (time.Since(f.restsSince)-f.poll)%time.Second))
		}
		body = o
	}
	answer, _ := json.Marshal(map[string]any{"body": body})
	return kv.Result{Items: []kv.Item{{Value: answer}}}
}

// RoundTrip gives a cell's own status, on a new connection with TLS.
func (f farFleet) RoundTrip(req *http.Request) (*http.Response, error) {
	name := req.URL.Hostname()
	if err := f.travel(req.Context(), name, 3); err != nil {
		return nil, err
	}
	w := httptest.NewRecorder()
	adminapi.Respond(w, healthyFleetView().cells[name].Status, nil)
	return w.Result(), nil
}

func (f farFleet) server() *Server {
	m := healthyFleetView().Map
	for i := range m.Cells {
		m.Cells[i].Addrs = []string{m.Cells[i].Name + ":1"}
		m.Cells[i].Revision = 1
	}
	d := New(Config{Name: "east-1", Cell: healthyCell{}, Directory: []string{fleet.DirectoryCell + ":1"}, Map: func() *fleet.Map { return m }, Do: f.do})
	d.http = &http.Client{Transport: f}
	return d
}

func TestACellThatHasJustDiedIsNotSaidToBeHeardByOthers(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := farFleet{roundTrips: map[string]time.Duration{"east-1": 0, fleet.DirectoryCell: 0}, poll: directory.PollPatience}
		if !f.server().fleetView(t.Context()).heardByOthers("west-1") {
			t.Error("a cell whose stream flows is taken for dead")
		}
		f.lastCopied = time.Now().Add(-200 * time.Millisecond)
		if got := f.server().fleetView(t.Context()).status().Verdict; got != "Some keys are out of reach, in west-1." {
			t.Errorf("just after west-1 has died, the verdict is %q", got)
		}
	})
}

func TestACellWhoseStreamRestsIsAlwaysHeardByOthers(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := farFleet{roundTrips: map[string]time.Duration{"east-1": 0, fleet.DirectoryCell: 0}, poll: directory.PollPatience}
		for ago := time.Duration(0); ago < time.Second; ago += 50 * time.Millisecond {
			f.restsSince = time.Now().Add(-ago)
			if !f.server().fleetView(t.Context()).heardByOthers("west-1") {
				t.Errorf("%v after its last pull, a running cell is taken for dead", ago)
			}
		}
	})
}

func TestStatusWaitsForSlowCellsButNotForDeadOnes(t *testing.T) {
	const own, dir, far = "east-1", fleet.DirectoryCell, 2 * time.Second
	type trips = map[string]time.Duration
	for name, c := range map[string]struct {
		farFleet
		within time.Duration
	}{
		"a slow directory":             {farFleet{roundTrips: trips{own: 0, dir: far, "west-1": far}, poll: far, slow: []string{dir}}, slowPatience},
		"a slow cell":                  {farFleet{roundTrips: trips{own: 0, dir: 0, "west-1": far}, poll: directory.SlowPollPatience}, slowPatience},
		"a slow cell and no directory": {farFleet{roundTrips: trips{own: 0, "west-1": far}, slow: []string{"west-1"}}, slowPatience},
		"a dead cell":                  {farFleet{roundTrips: trips{own: 0, dir: 0}, poll: directory.PollPatience}, cellPatience},
		"nobody else":                  {farFleet{roundTrips: trips{own: 0}}, overviewPatience},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				d := c.server()
				began := time.Now()
				fleetView := d.fleetView(t.Context())
				if took := time.Since(began); took > c.within {
					t.Errorf("status took %v", took)
				}
				if _, up := c.roundTrips[dir]; fleetView.directed != up {
					t.Errorf("whether status heard the directory is %v", fleetView.directed)
				}
				for _, name := range []string{dir, "west-1", "old-1"} {
					if _, up := c.roundTrips[name]; fleetView.cells[name].silent == up {
						t.Errorf("whether %s is silent is %v", name, fleetView.cells[name].silent)
					}
				}
			})
		})
	}
}

// The directory does not wait for the poll of a cell that is this far away, so its overview still arrives in time.
func TestStatusHearsTheDirectoryBehindAFullQueue(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := farFleet{
			roundTrips: map[string]time.Duration{"east-1": 0, fleet.DirectoryCell: 6 * time.Second},
			poll:       directory.PollPatience, slow: []string{fleet.DirectoryCell},
		}
		d := New(Config{Name: "east-1", Map: func() *fleet.Map { return healthyFleetView().Map }, Do: f.do})
		p := d.newPatience(t.Context())
		defer p.end()
		if _, directed := d.bestOverview(t.Context(), p); !directed {
			t.Error("status did not hear the directory")
		}
	})
}

type healthyCell struct{ Cell }

func (healthyCell) Status(context.Context) (adminapi.Status, error) {
	return healthyFleetView().cells["east-1"].Status, nil
}
