package membership

import (
	"context"
	"net/http"

	"github.com/cellstone/cellstone/internal/control/controller"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

type none = *struct{}

// Handler serves everything under admin.PathPrefix: what operators call, and
// what members call on each other. The caller checks the token.
func (m *Member) Handler() http.Handler {
	mux := http.NewServeMux()
	anyNode := func(method string, h http.Handler) { mux.Handle("POST "+adminapi.PathPrefix+method, h) }
	member := func(method string, h http.Handler) { anyNode(method, m.onceJoined(h)) }
	peer := func(method string, h http.Handler) { member(inCell("{cell}", method), h) }

	anyNode("init", adminapi.Serve(func(ctx context.Context, _ none) (none, error) { return nil, m.found(ctx) }))
	anyNode("usage", adminapi.Serve(m.usage))
	anyNode("greet", adminapi.Serve(m.answerGreeting))
	anyNode("latest-process", adminapi.Serve(m.answerAboutProcess))
	anyNode("probe", adminapi.Serve(m.answerProbe))

	member("status", adminapi.Serve(func(ctx context.Context, _ adminapi.StatusRequest) (adminapi.Status, error) { return m.Status(ctx) }))
	member("ranges", adminapi.Serve(m.ranges))
	member("readiness", adminapi.Serve(m.readiness))
	member("tables", adminapi.Serve(m.tables))
	member("create-table", adminapi.Serve(m.createTable))
	member(adminapi.MethodCheckTables, forward[adminapi.CheckTablesRequest](m, adminapi.MethodCheckTables))
	member("drain", forward[adminapi.DrainRequest](m, "drain"))
	member("remove", adminapi.Serve(m.remove))
	member("maintain", forward[adminapi.MaintenanceRequest](m, "maintain"))
	member("waits", adminapi.Serve(m.waits))
	member("trust", adminapi.Serve(m.trust))

	peer("join", adminapi.Serve(m.answerJoin))
	peer("cached-map", adminapi.Serve(func(_ context.Context, since uint64) (*cell.Delta, error) { return m.Map().Since(since), nil }))
	peer("relay-confirm", adminapi.Serve(m.askForNews))
	peer("rivalry", adminapi.Serve(m.answerRivalry))
	peer("survey", adminapi.Serve(func(ctx context.Context, _ none) (controller.Report, error) {
		return m.makeReport(ctx, greetTimeout), nil
	}))
	for method, h := range m.stewardMethods() {
		peer("steward/"+method, h)
	}

	mux.HandleFunc(adminapi.PathPrefix, func(w http.ResponseWriter, r *http.Request) {
		adminapi.Respond(w, nil, adminapi.Errorf(adminapi.Invalid, "unknown_method", "there is no admin method %s %s", r.Method, r.URL.Path))
	})
	return mux
}

func (m *Member) onceJoined(h http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch current, wanted := m.Map(), r.PathValue("cell"); {
		case wanted != "" && (current == nil || wanted != current.CellID):
			adminapi.Respond(w, nil, errNoSteward) // Whoever the caller wants, it is not here.
		case current == nil:
			adminapi.Respond(w, nil, m.errNotJoined())
		default:
			h.ServeHTTP(w, r)
		}
	})
}

func (m *Member) errNotJoined() error {
	return adminapi.Errorf(adminapi.Refused, adminapi.CodeNotJoined, "%s has not joined cell %s yet; if the cell is new, run `cellstone cell init`", m.cfg.Name, m.cfg.Cell)
}

func forward[Request any](m *Member, method string) http.Handler {
	return adminapi.Serve(func(ctx context.Context, request Request) (none, error) {
		return nil, m.askSteward(ctx, patiently, method, request, nil)
	})
}
