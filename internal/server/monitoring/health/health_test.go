package health

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/bubble"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
)

// failures probes a path, and returns the names of the checks that failed.
func failures(t *testing.T, mux *http.ServeMux, path string) string {
	w := httptest.NewRecorder()
	mux.ServeHTTP(w, httptest.NewRequest(http.MethodGet, path, nil))
	var names []string
	for line := range strings.Lines(w.Body.String()) {
		if name, _, failed := strings.Cut(line, " failed: "); failed {
			names = append(names, name)
		}
	}
	if (w.Code == http.StatusOK) != (len(names) == 0) {
		t.Errorf("%s gave %d with %q", path, w.Code, w.Body)
	}
	return strings.Join(names, " ")
}

func TestChecks(t *testing.T) {
	holding := func(replicas ...cell.ReplicaStatusReport) Vitals {
		return Vitals{Joined: true, StatusReport: cell.StatusReport{Replicas: replicas, Silent: []cell.NodeID{8, 9}}}
	}
	led := func(by cell.NodeID, on ...cell.NodeID) cell.ReplicaStatusReport {
		return cell.ReplicaStatusReport{Leader: by, Range: cell.NewRange(2, keyspace.Whole(1), on)}
	}
	restarted := led(2, 1, 2, 3)
	restarted.WaitsFor = []cell.NodeID{3}
	for story, c := range map[string]struct {
		vitals      Vitals
		live, ready string
	}{
		"a batch node":         {holding(), "", ""},
		"a cut-off batch node": {Vitals{Joined: true, OutOfTouch: true}, "", "leaders"},
		"one range is lost":    {holding(led(0, 1, 8, 9), led(2, 1, 2, 9)), "", ""},
		"it is cut off":        {holding(led(0, 1, 2, 3), led(9, 1, 2, 9), led(1, 1, 8, 9)), "", "leaders"},
		"it has restarted":     {holding(restarted), "", "trusted"},
		"it waits for a cell":  {Vitals{}, "", "joined"},
		"it is stopping":       {Vitals{Joined: true, Stopping: true}, "", "staying"},
		"every disk is slow":   {Vitals{Joined: true, StatusReport: cell.StatusReport{DiskHung: true, Sick: cell.SlowDisk, SlowTogether: true}}, "", ""},
		"its disk is ill":      {Vitals{Joined: true, StatusReport: cell.StatusReport{DiskHung: true}}, "", "disk"},
		"its disk is full":     {Vitals{Joined: true, StatusReport: cell.StatusReport{DiskFull: true}}, "", ""},
		"it is sick":           {Vitals{Joined: true, StatusReport: cell.StatusReport{Sick: cell.ShortOfCPU}}, "", "not_sick"},
		"it is stuck":          {Vitals{Joined: true, Stuck: true}, "loop", "loop"},
	} {
		mux := http.NewServeMux()
		Handle(mux, func(context.Context) Vitals { return c.vitals })
		if live, ready := failures(t, mux, LivePath), failures(t, mux, ReadyPath); live != c.live || ready != c.ready {
			t.Errorf("%s: %q and %q failed", story, live, ready)
		}
		if left := failures(t, mux, ReadyPath+"?exclude="+strings.ReplaceAll(c.ready, " ", "&exclude=")); left != "" {
			t.Errorf("%s: %q was not excluded", story, left)
		}
	}
}

func TestAFloodOfProbesCostsOneLookASecond(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		mux, looks := http.NewServeMux(), 0
		Handle(mux, func(context.Context) Vitals { looks++; return Vitals{} })
		for range 300 {
			failures(t, mux, LivePath)
			time.Sleep(10 * time.Millisecond)
		}
		if looks != 3 {
			t.Errorf("it looked %d times", looks)
		}
	})
}
