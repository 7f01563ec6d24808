package adminserver

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/model/sharedtable"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

const (
	createTimeout = time.Minute
	pollInterval  = 100 * time.Millisecond
)

// bestMap returns the directory's map, or without it the one that the node has.
func (d *Server) bestMap(ctx context.Context) (*fleet.Map, error) {
	err := d.refresh(ctx, statusPatience)
	if m := d.knownMap(); err == nil || len(m.Cells) > 0 {
		return m, nil
	}
	return nil, err
}

func (d *Server) spans(ctx context.Context, _ adminapi.None) ([]adminapi.SpanStatus, error) {
	m, err := d.bestMap(ctx)
	if err != nil {
		return nil, err
	}
	var o directory.Overview // Without it, the sizes of the logs are left out.
	if slices.ContainsFunc(m.Spans, func(s fleet.Span) bool { return len(s.Logs()) > 0 }) {
		o, _ = call[directory.Overview](ctx, d, overviewPatience, fleet.DirectoryCell, directory.MethodOverview, nil)
	}
	return o.DescribeSpans(m), nil
}

func (d *Server) tables(ctx context.Context, _ adminapi.None) ([]adminapi.TableSpec, error) {
	m, err := d.bestMap(ctx)
	if err != nil {
		return nil, err
	}
	return tablesOf(m), nil
}

func tablesOf(m *fleet.Map) []adminapi.TableSpec {
	tables := []adminapi.TableSpec{}
	for _, t := range m.Tables {
		if t.Name != fleet.JobsTable && !sharedtable.IsGroup(t.Name) && !t.Dropping {
			tables = append(tables, directory.SpecOf(t))
		}
	}
	for _, t := range m.SharedTables {
		if group, _ := m.StoredIn(t.Name); group.Name == t.Group {
			spec := directory.SpecOf(group)
			spec.Name, spec.Spans = t.Name, adminapi.SpansShared
			spec.Group, spec.Drops, spec.Incarnation = t.Group, t.Drops, t.Incarnation
			tables = append(tables, spec)
		}
	}
	slices.SortFunc(tables, func(a, b adminapi.TableSpec) int { return cmp.Compare(a.Name, b.Name) })
	return tables
}

func (d *Server) createTable(ctx context.Context, spec adminapi.TableSpec) (adminapi.None, error) {
	return d.create(ctx, "table "+spec.Name, directory.MethodCreateTable, spec)
}

func (d *Server) createInventory(ctx context.Context, spec adminapi.InventorySpec) (adminapi.None, error) {
	if _, err := d.create(ctx, "inventory "+spec.Name, directory.MethodCreateInventory, spec); err != nil || !spec.WaitRemote && !spec.ChooseWait {
		return nil, err
	}
	if err := d.refresh(ctx, actor.Timeout); err != nil {
		return nil, adminapi.Errorf(adminapi.Unknown, "not_started", "inventory %s exists, but its policy cannot be read back; run this again", spec.Name)
	}
	if layout, _ := d.knownMap().InventoryLayout(spec.Name); !layout.Durable {
		return nil, nil
	}
	return nil, d.awaitSetting(ctx, spec.Name, true)
}

func (d *Server) alterTable(ctx context.Context, change adminapi.TableChange) (spec adminapi.TableSpec, _ error) {
	watch := adminapi.TableChange{Name: change.Name}
	if _, err := d.await(ctx, directory.MethodAlterTable, change, watch, "not_finished", "table "+change.Name+" is being altered"); err != nil {
		return spec, err
	}
	if name, _, ofInventory := inventory.SplitTableName(change.Name); ofInventory && change.Durable != nil {
		if err := d.awaitSetting(ctx, name, *change.Durable); err != nil {
			return spec, err
		}
	}
	tables, _ := d.tables(ctx, nil)
	if i := slices.IndexFunc(tables, func(t adminapi.TableSpec) bool { return t.Whole().Name == change.Name }); i >= 0 {
		return change.AppliedTo(tables[i].Whole()) // The list may come from this node's older map.
	}
	return spec, adminapi.Errorf(adminapi.Unknown, "not_started", "table %s was altered, but its policy cannot be read back; run this again", change.Name)
}

func (d *Server) dropTable(ctx context.Context, req adminapi.DropRequest) (adminapi.None, error) {
	if err := req.Check(); err != nil {
		return nil, err
	}
	if !d.alone() {
		return d.dropFleetTable(ctx, req)
	}
	if _, err := d.cfg.Cell.Refresh(ctx); hasCode(err, adminapi.CodeNotJoined) {
		return nil, err
	}
	return d.cfg.Cell.DropTable(ctx, req, func() error { return d.checkNotRestoring(ctx, req.Name) })
}

func (d *Server) dropFleetTable(ctx context.Context, req adminapi.DropRequest) (adminapi.None, error) {
	prepared, err := direct[directory.DropRequest](ctx, d, actor.Timeout, directory.MethodPrepareDrop, req.Name)
	if err != nil {
		return nil, adminapi.Errorf(adminapi.Refused, adminapi.CodeNoDirectory, "the directory does not answer, so table %s was not dropped: %v", req.Name, err)
	}
	if err := d.checkNotRestoring(ctx, req.Name); err != nil {
		return nil, err
	}
	prepared.DropRequest = req
	watch := adminapi.DropRequest{Name: req.Name, Watch: true}
	return d.await(ctx, directory.MethodDropTable, prepared, watch, "not_finished", "table "+req.Name+" is being dropped")
}

// create returns once every live cell has made its part of what a method of the directory lays out.
func (d *Server) create(ctx context.Context, what, method string, spec any) (adminapi.None, error) {
	return d.await(ctx, method, spec, spec, "not_started", what+" exists, but is not ready")
}

// await repeats a request until the directory accepts it, and then sends watch until the work is done. If that takes too
// long, the error has a code, and begins with state.
func (d *Server) await(ctx context.Context, method string, request, watch any, code, state string) (adminapi.None, error) {
	ctx, cancel := context.WithTimeout(ctx, createTimeout)
	defer cancel()
	waitsFor := ""
	for exists := false; ; {
		progress, err := direct[adminapi.Progress](ctx, d, actor.Timeout, method, request)
		if err == nil {
			exists, request = true, watch
		}
		waitsFor = cmp.Or(progress.WaitsFor, waitsFor)
		if err == nil && progress.Done() || !exists && !hasCode(err, adminapi.CodeNotReady) || hasCode(err, adminapi.CodeRestoreOvertaken) {
			return nil, err
		}
		select {
		case <-time.After(pollInterval):
		case <-ctx.Done():
			if exists {
				err = adminapi.Errorf(adminapi.Unknown, code, "%s: %s", state, waitsFor).
					Advise("`cellstone status` says what it waits for. Run this again to go on waiting.")
			}
			return nil, err
		}
	}
}

func hasCode(err error, code string) bool {
	failure, ok := errors.AsType[*adminapi.Error](err)
	return ok && failure.Code == code
}
