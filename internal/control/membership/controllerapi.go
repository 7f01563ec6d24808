package membership

import (
	"context"
	"net/http"
	"time"

	"github.com/cellstone/cellstone/internal/control/controller"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

type admitRequest struct {
	Node    cell.Node `json:"node"`
	Version uint64    `json:"version"` // Of the caller's map.
}

// controllerMethods are answered only by the node on which the controller runs.
func (m *Member) controllerMethods() map[string]http.Handler {
	type core = *controller.Core
	return map[string]http.Handler{
		"reports": http.HandlerFunc(m.serveLine),
		"admit": atController(m, func(ctx context.Context, s *controller.Runner, req admitRequest) (*cell.Delta, error) {
			err := s.Request(ctx, func(c core, _ time.Time) (*cell.Delta, error) { return c.Admit(req.Node) })
			return m.Map().Since(req.Version), err
		}),
		"await-table": atController(m, func(ctx context.Context, s *controller.Runner, name string) (none, error) {
			return nil, s.AwaitTable(ctx, name)
		}),

		"note-trust": atController(m, func(_ context.Context, _ *controller.Runner, epoch cell.TrustEpoch) (none, error) {
			m.noteTrustEpoch(epoch)
			return nil, nil
		}),

		"confirm": look(m, func(c core, _ time.Time, since uint64) controller.News { return c.News(since) }),

		"map":    look(m, func(c core, _ time.Time, since uint64) *cell.Delta { return c.Since(since) }),
		"status": describe(m, (*controller.Runner).Status),
		"ranges": describe(m, (*controller.Runner).Ranges),

		"majority": describe(m, func(s *controller.Runner, ctx context.Context) (none, error) { return nil, s.CheckMajority(ctx) }),

		adminapi.MethodCheckTables.Name: change(m, func(c core, now time.Time, req adminapi.CheckTablesRequest) (*cell.Delta, error) {
			for _, spec := range req.Tables {
				if _, err := c.CreateTable(now, spec); err != nil {
					return nil, err
				}
			}
			for _, spec := range req.Inventories {
				tables, err := spec.Tables()
				if err == nil {
					_, err = c.EnsureTable(now, tables[0]) // They all need the same nodes.
				}
				if err != nil {
					return nil, err
				}
			}
			return nil, nil // The changes that the core proposes are discarded.
		}),

		"create-table":               change(m, core.CreateTable),
		"ensure-table":               change(m, core.EnsureTable),
		adminapi.MethodMaintain.Name: change(m, core.Maintain),
		adminapi.MethodTakeWord.Name: change(m, core.TakeWord),
		adminapi.MethodDrain.Name:    change(m, func(c core, _ time.Time, req adminapi.DrainRequest) (*cell.Delta, error) { return c.Drain(req) }),
		"remove":                     change(m, core.Remove),

		adminapi.MethodAlterTable.Name: change(m, core.AlterTable),
		"tables-named":                 look(m, func(c core, _ time.Time, name string) []string { return c.Map().TablesNamed(name) }),
		"table-to-drop":                look(m, func(c core, _ time.Time, name string) controller.Drop { return c.PrepareDrop(name) }),
		adminapi.MethodDropTable.Name:  change(m, core.DropTable),
		"begin-restore":                change(m, core.BeginRestore),
		"overtake-runs":                change(m, core.OvertakeRuns),
		"set-fills":                    change(m, core.SetFills),
		"free-table-name":              change(m, core.FreeTableName),
	}
}

func atController[Request, Reply any](m *Member, f func(context.Context, *controller.Runner, Request) (Reply, error)) http.Handler {
	return adminapi.Serve(func(ctx context.Context, request Request) (reply Reply, err error) {
		if s := m.cellController.Load(); s != nil {
			return f(ctx, s, request)
		}
		return reply, errNoController
	})
}

func look[Request, Reply any](m *Member, f func(*controller.Core, time.Time, Request) Reply) http.Handler {
	return atController(m, func(ctx context.Context, s *controller.Runner, request Request) (reply Reply, err error) {
		if s.Inspect(ctx, func(c *controller.Core, now time.Time) { reply = f(c, now, request) }) != nil {
			return reply, errNoController
		}
		return reply, nil
	})
}

func describe[Reply any](m *Member, f func(*controller.Runner, context.Context) (Reply, error)) http.Handler {
	return atController(m, func(ctx context.Context, s *controller.Runner, _ none) (Reply, error) {
		reply, err := f(s, ctx)
		if err != nil {
			return reply, errNoController
		}
		return reply, nil
	})
}

func change[Request any](m *Member, f func(*controller.Core, time.Time, Request) (*cell.Delta, error)) http.Handler {
	return atController(m, func(ctx context.Context, s *controller.Runner, request Request) (none, error) {
		return nil, s.Request(ctx, func(c *controller.Core, now time.Time) (*cell.Delta, error) { return f(c, now, request) })
	})
}
