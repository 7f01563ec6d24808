package membership

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"

	"github.com/cellstone/cellstone/internal/admin"
	"github.com/cellstone/cellstone/internal/cell"
	"github.com/cellstone/cellstone/internal/steward"
)

const maxRequestSize = 64 << 10

type none = *struct{}

// Handler serves everything under admin.PathPrefix: what operators call, and
// what members call on each other. The caller checks the token.
func (m *Member) Handler() http.Handler {
	mux := http.NewServeMux()
	anyNode := func(method string, h http.Handler) { mux.Handle("POST "+admin.PathPrefix+method, h) }
	member := func(method string, h http.Handler) { anyNode(method, m.onceJoined(h)) }
	peer := func(method string, h http.Handler) { member(inCell("{cell}", method), h) }

	anyNode("init", serve(func(ctx context.Context, _ none) (none, error) { return nil, m.found(ctx) }))
	anyNode("usage", serve(m.usage))
	anyNode("greet", serve(m.answerGreeting))

	member("status", serve(m.status))
	member("ranges", serve(m.ranges))
	member("tables", serve(m.tables))
	member("create-table", serve(m.createTable))
	member("drain", forward[admin.DrainRequest](m, "drain"))
	member("remove", forward[admin.RemoveRequest](m, "remove"))
	member("maintain", forward[admin.MaintenanceRequest](m, "maintain"))
	member("trust", serve(m.trust))

	peer("join", serve(m.answerJoin))
	peer("cached-map", serve(func(_ context.Context, since uint64) (*cell.Delta, error) { return m.Map().Since(since), nil }))
	peer("survey", serve(func(ctx context.Context, _ none) (steward.Report, error) { return m.makeReport(ctx, greetTimeout), nil }))
	for method, h := range m.stewardMethods() {
		peer("steward/"+method, h)
	}

	mux.HandleFunc(admin.PathPrefix, func(w http.ResponseWriter, r *http.Request) {
		respond(w, nil, admin.Errorf(admin.Invalid, "unknown_method", "there is no admin method %s %s", r.Method, r.URL.Path))
	})
	return mux
}

func (m *Member) onceJoined(h http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch current, wanted := m.Map(), r.PathValue("cell"); {
		case wanted != "" && (current == nil || wanted != current.CellID):
			respond(w, nil, errNoSteward) // Whoever the caller wants, it is not here.
		case current == nil:
			respond(w, nil, m.errNotJoined())
		default:
			h.ServeHTTP(w, r)
		}
	})
}

func (m *Member) errNotJoined() error {
	return admin.Errorf(admin.Refused, admin.CodeNotJoined, "%s has not joined cell %s yet; if the cell is new, run `cellstone cell init`", m.cfg.Name, m.cfg.Cell)
}

// serve turns a function into a method of the admin protocol.
func serve[Request, Reply any](f func(context.Context, Request) (Reply, error)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var request Request
		body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxRequestSize))
		if err == nil && len(body) > 0 {
			err = json.Unmarshal(body, &request)
		}
		if err != nil {
			respond(w, nil, admin.Errorf(admin.Invalid, "bad_request", "cannot read the request: %v", err))
			return
		}
		reply, err := f(r.Context(), request)
		respond(w, reply, err)
	})
}

var httpStatus = map[admin.ErrorKind]int{
	admin.NotFound: http.StatusNotFound,
	admin.Invalid:  http.StatusBadRequest,
	admin.Refused:  http.StatusConflict,
	admin.Unknown:  http.StatusServiceUnavailable,
}

func respond(w http.ResponseWriter, reply any, err error) {
	w.Header().Set("Content-Type", "application/json")
	if err != nil {
		failure := admin.Errorf(admin.Unknown, "interrupted", "%v", err)
		errors.As(err, &failure)
		w.WriteHeader(httpStatus[failure.Kind])
		reply = failure
	}
	json.NewEncoder(w).Encode(reply)
}

func forward[Request any](m *Member, method string) http.Handler {
	return serve(func(ctx context.Context, request Request) (none, error) {
		return nil, m.askSteward(ctx, patiently, method, request, nil)
	})
}
