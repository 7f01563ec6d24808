package cli

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

type failoverHandler func(adminapi.FailoverRequest) (adminapi.Failover, error)

// runFailover runs the command against a node that answers each request for a failover as it is told.
func runFailover(t *testing.T, answer failoverHandler, flags ...string) (int, string) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/status") {
			healthy := adminapi.Status{Cells: []adminapi.CellStatus{{Quorum: true}}}
			healthy.Directory = &adminapi.DirectoryStatus{Quorum: true}
			adminapi.Respond(w, healthy, nil)
			return
		}
		var req adminapi.FailoverRequest
		json.NewDecoder(r.Body).Decode(&req)
		reply, err := answer(req)
		adminapi.Respond(w, reply, err)
	}))
	defer server.Close()
	var output strings.Builder
	addr := "--addr=" + server.Listener.Addr().String()
	args := []string{"cell", "failover", "east-1", "--max-loss=1m", "--json", addr}
	exit := Run(t.Context(), append(args, flags...), nil, &output, &output)
	return exit, output.String()
}

func promoted(opening ...string) adminapi.Failover {
	return adminapi.Failover{Cell: "east-1", Spans: 2, Loss: new(adminapi.Millis(9000)), Opening: opening}
}

func TestAFailoverExitsZeroOnlyOnceItsSpansServe(t *testing.T) {
	neverOpens := func(adminapi.FailoverRequest) (adminapi.Failover, error) { return promoted("west-1"), nil }
	exit, output := runFailover(t, neverOpens, "--timeout=1s")
	if exit != exitUnknown || !strings.Contains(output, "not_serving") ||
		!strings.Contains(output, `"possible_loss_ms":9000`) {
		t.Errorf("with a new home that never opens: exit %d\n%s", exit, output)
	}

	exit, output = runFailover(t, func(req adminapi.FailoverRequest) (adminapi.Failover, error) {
		if req.Watch {
			return promoted(), nil
		}
		return promoted("west-1"), nil
	})
	if exit != exitDone || strings.Contains(output, `"opening"`) {
		t.Errorf("with a new home that opens late: exit %d\n%s", exit, output)
	}
}

func TestAFailoverThatNeedsAnAdoptionSaysSoAtOnce(t *testing.T) {
	for _, flags := range [][]string{nil, {"--stopped"}} {
		var watches atomic.Int32
		awaitsAdoption := func(req adminapi.FailoverRequest) (adminapi.Failover, error) {
			if req.Watch {
				watches.Add(1)
			}
			reply := promoted("west-1")
			reply.Repeat, reply.Retired = req.Stopped, req.Stopped
			reply.WentBack, reply.NeedAdoption = []string{"west-1"}, []string{"west-1"}
			return reply, nil
		}
		exit, output := runFailover(t, awaitsAdoption, flags...)
		if exit != exitUnknown || watches.Load() > 0 || !strings.Contains(output, "cellstone cell adopt west-1") || !strings.Contains(output, `"need_adoption":["west-1"]`) {
			t.Errorf("with %v: exit %d after %d watches\n%s", flags, exit, watches.Load(), output)
		}
	}
}

func TestSpansThatAreLeftBehindUnaskedAreNoSuccess(t *testing.T) {
	leavesOne := func(adminapi.FailoverRequest) (adminapi.Failover, error) {
		reply := promoted()
		reply.LeftBehind = []adminapi.SpanStatus{{ID: 7}}
		return reply, nil
	}
	if exit, output := runFailover(t, leavesOne); exit != exitUnknown {
		t.Errorf("exit %d\n%s", exit, output)
	}
	if exit, output := runFailover(t, leavesOne, "--partial"); exit != exitDone {
		t.Errorf("with --partial: exit %d\n%s", exit, output)
	}
}

func TestARefusalAfterALostReplyDoesNotSayThatNothingChanged(t *testing.T) {
	var attempts atomic.Int32
	exit, output := runFailover(t, func(req adminapi.FailoverRequest) (adminapi.Failover, error) {
		if req.DryRun {
			return promoted(), nil
		}
		if attempts.Add(1) == 1 {
			panic(http.ErrAbortHandler) // The node dies.
		}
		return adminapi.Failover{}, adminapi.Errorf(adminapi.Refused, "no_standby", "a span has no standby")
	})
	if exit != exitUnknown || strings.Contains(output, "Nothing was changed") ||
		!strings.Contains(output, "no standby") {
		t.Errorf("exit %d\n%s", exit, output)
	}
}

func TestARetryJoinsAFailoverThatIsUnderWay(t *testing.T) {
	exit, output := runFailover(t, func(req adminapi.FailoverRequest) (adminapi.Failover, error) {
		if req.DryRun {
			return adminapi.Failover{}, adminapi.Errorf(adminapi.Refused, adminapi.CodeFailoverInProgress, "it is under way")
		}
		return promoted(), nil
	})
	if exit != exitDone {
		t.Errorf("exit %d\n%s", exit, output)
	}
}

func TestAFailoverThatMayDropJobsSaysToSubmitThemAgain(t *testing.T) {
	known := new(adminapi.Millis(9000))
	for name, c := range map[string]struct {
		stream adminapi.StreamStatus
		warns  bool
	}{
		"jobs whose loss is unknown": {adminapi.StreamStatus{}, true},
		"keys whose loss is unknown": {adminapi.StreamStatus{Spans: 1}, false},
		"jobs whose loss is known":   {adminapi.StreamStatus{Loss: known}, false},
	} {
		for _, dryRun := range []bool{true, false} {
			var text strings.Builder
			writeFailover(&text, adminapi.Failover{Cell: "east-1", DryRun: dryRun, Streams: []adminapi.StreamStatus{c.stream}})
			if strings.Contains(text.String(), "Submit again") != c.warns || c.stream.OfJobs() && strings.Contains(text.String(), "no span") {
				t.Errorf("%s:\n%s", name, &text)
			}
		}
	}
}
