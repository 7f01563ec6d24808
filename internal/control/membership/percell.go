package membership

import (
	"context"

	"github.com/cellstone/cellstone/internal/model/percell"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// In a cell that stands alone, a per-cell table has the cell's own part, and any that a restore has brought. They are changed
// one at a time, and a command that fails halfway can be repeated.

func (m *Member) createPerCellTable(ctx context.Context, spec adminapi.TableSpec) (none, error) {
	if err := m.askForChange(ctx, "create-table", spec, adminapi.CodeNotReady); err != nil {
		return nil, err
	}
	for _, cellName := range spec.RestoredCells.AddTo([]string{m.cfg.Cell}) {
		part := adminapi.TableSpec{Name: percell.Part(spec.Name, cellName), Replicas: spec.Replicas, Feed: spec.Feed, RestoreRun: spec.RestoreRun}
		if _, err := m.provideTable(ctx, "ensure-table", part); err != nil {
			return nil, err
		}
	}
	return nil, nil
}

// eachTableNamed calls do with each part of a per-cell table, or else with the name itself.
func (m *Member) eachTableNamed(ctx context.Context, name string, do func(table string) error) error {
	var tables []string
	if m.askController(ctx, patiently, "tables-named", name, &tables) != nil {
		return errNoController // Nothing has been asked that could change the cell.
	}
	if len(tables) == 0 {
		return adminapi.ErrUnknownTable(name)
	}
	for i, table := range tables {
		if err := do(table); err != nil && i > 0 {
			return adminapi.Errorf(adminapi.Unknown, "not_finished", "that is done for %s, but not for %s: %v", tables[0], table, err).Advise("Run this again.")
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (m *Member) alterTables(ctx context.Context, change adminapi.TableChange) (spec adminapi.TableSpec, _ error) {
	name := change.Name
	err := m.eachTableNamed(ctx, name, func(table string) (err error) {
		change.Name = table
		spec, err = m.alterTable(ctx, change)
		return err
	})
	spec.Name = name
	return spec, err
}

// DropTable drops a table of a cell that stands alone.
func (m *Member) DropTable(ctx context.Context, req adminapi.DropRequest, checkNotRestoring func() error) (adminapi.None, error) {
	if req.Watch {
		return nil, adminapi.Errorf(adminapi.Invalid, adminapi.CodeStandsAlone, "cell %s stands alone, so a drop needs no watching", m.cfg.Cell)
	}
	return nil, m.eachTableNamed(ctx, req.Name, func(table string) error {
		_, err := m.dropTable(ctx, adminapi.DropRequest{Name: table}, checkNotRestoring)
		return err
	})
}
