package membership

import (
	"context"
	"net/http"

	"github.com/cellstone/cellstone/internal/control/controller"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/release"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

type none = adminapi.None

// Handler serves everything under adminapi.PathPrefix: what operators call, and
// what members call on each other. The caller checks the token.
func (m *Member) Handler() http.Handler {
	mux := http.NewServeMux()
	member := func(routes ...adminapi.Route) {
		for _, route := range routes {
			route.Handler = m.onceJoined(route.Handler)
			adminapi.Handle(mux, route)
		}
	}
	peer := func(method string, h http.Handler) {
		member(adminapi.Route{Name: inCell("{cell}", method), Handler: h})
	}

	adminapi.Handle(mux,
		adminapi.MethodInit.Serve(func(ctx context.Context, _ none) (none, error) { return nil, m.found(ctx) }),
		adminapi.MethodUsage.Serve(m.usage),
		adminapi.Route{Name: "greet", Handler: adminapi.Serve(m.answerGreeting)},
		adminapi.Route{Name: "latest-process", Handler: adminapi.Serve(m.answerAboutProcess)},
		adminapi.Route{Name: "probe", Handler: adminapi.Serve(m.answerProbe)},
	)
	member(
		adminapi.MethodStatus.Serve(func(ctx context.Context, _ adminapi.StatusRequest) (adminapi.Status, error) { return m.Status(ctx) }),
		adminapi.MethodRanges.Serve(m.ranges),
		adminapi.MethodReadiness.Serve(m.readiness),
		adminapi.MethodTables.Serve(m.tables),
		adminapi.MethodCreateTable.Serve(m.createTable),
		adminapi.MethodAlterTable.Serve(m.alterTables),
		adminapi.MethodCreateInventory.Serve(m.createInventory),
		forward(m, adminapi.MethodCheckTables),
		forward(m, adminapi.MethodDrain),
		adminapi.MethodRemove.Serve(m.remove),
		forward(m, adminapi.MethodMaintain),
		forward(m, adminapi.MethodTakeWord),
		adminapi.MethodAdvance.Serve(func(_ context.Context, to release.Stage) (none, error) { return nil, m.Advance(to) }),
		adminapi.MethodWaits.Serve(m.waits),
		adminapi.MethodTrust.Serve(m.trust),
		adminapi.MethodVouchForDisk.Serve(m.vouchForDisk),
		adminapi.MethodAcceptTime.Serve(m.acceptTime),
		adminapi.MethodCheckpoints.Serve(m.listCheckpoints),
		adminapi.MethodReadCheckpoint.Serve(m.readCheckpoint),
		adminapi.MethodForgetCheckpoint.Serve(m.forgetCheckpoint),
	)

	peer("join", adminapi.Serve(m.answerJoin))
	peer("cached-map", adminapi.Serve(func(_ context.Context, since uint64) (*cell.Delta, error) { return m.Map().Since(since), nil }))
	peer("relay-confirm", adminapi.Serve(m.askForNews))
	peer("rivalry", adminapi.Serve(m.answerRivalry))
	peer("status-report", adminapi.Serve(func(ctx context.Context, _ none) (controller.Report, error) {
		return m.makeReport(ctx, greetTimeout), nil
	}))
	peer("refresh-map", adminapi.Serve(m.refreshMap))
	peer("abridged-report", adminapi.Serve(func(ctx context.Context, _ none) (controller.Report, error) {
		return new(controller.Abridger).Abridge(m.makeReport(ctx, greetTimeout)), nil
	}))
	for method, h := range m.controllerMethods() {
		peer("controller/"+method, h)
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
			adminapi.Respond(w, nil, errNoController) // Whoever the caller wants, it is not here.
		case current == nil:
			adminapi.Respond(w, nil, m.errNotJoined())
		default:
			h.ServeHTTP(w, r)
		}
	})
}

func (m *Member) errNotJoined() error {
	if m.returned {
		return adminapi.Errorf(adminapi.Refused, adminapi.CodeNotJoined, "%s is starting, and has yet to rejoin cell %s; try again, and see its log if this lasts", m.cfg.Name, m.cfg.Cell)
	}
	return adminapi.Errorf(adminapi.Refused, adminapi.CodeNotJoined, "%s has not joined cell %s yet; if the cell is new, run `cellstone fleet up` or `cellstone cell init`", m.cfg.Name, m.cfg.Cell)
}

// forward serves a method by passing it to the cell controller under the same name.
func forward[Request any](m *Member, method adminapi.Method[Request, none]) adminapi.Route {
	return method.Serve(func(ctx context.Context, request Request) (none, error) {
		return nil, m.askForChange(ctx, method.Name, request)
	})
}
