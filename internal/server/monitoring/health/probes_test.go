package health

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestEveryKindOfProbeGetsTheSameVerdict(t *testing.T) {
	for _, c := range []struct {
		vitals      Vitals
		live, ready bool
	}{{Vitals{Joined: true}, true, true}, {Vitals{}, true, false}, {Vitals{Joined: true, Stuck: true}, false, false}} {
		mux := http.NewServeMux()
		Handle(mux, func(context.Context) Vitals { return c.vitals })
		ask := func(method, path, body string) *httptest.ResponseRecorder {
			w, r := httptest.NewRecorder(), httptest.NewRequest(method, path, strings.NewReader(body))
			r.Header.Set("Content-Type", "application/json")
			mux.ServeHTTP(w, r)
			return w
		}
		statuses := map[bool]int{true: http.StatusOK, false: http.StatusServiceUnavailable}
		for _, method := range []string{http.MethodGet, http.MethodHead, http.MethodOptions} {
			if live, ready := ask(method, LivePath, "").Code, ask(method, ReadyPath, "").Code; live != statuses[c.live] || ready != statuses[c.ready] {
				t.Errorf("%+v by %s: got %d and %d", c.vitals, method, live, ready)
			}
		}
		for service, want := range map[string]bool{"": c.ready, "cellstone.v1.StoreService": c.ready, "liveness": c.live} {
			w := ask(http.MethodPost, GRPCPath+"Check", `{"service": "`+service+`"}`)
			if w.Code != http.StatusOK || strings.Contains(w.Body.String(), "NOT_SERVING") == want {
				t.Errorf("%+v for the service %q: got %d %s", c.vitals, service, w.Code, w.Body)
			}
		}
	}
}
