package operator

import (
	"context"
	"errors"
	"time"

	"github.com/cellstone/cellstone/internal/admin"
	"github.com/cellstone/cellstone/internal/agent"
	"github.com/cellstone/cellstone/internal/directory"
	"github.com/cellstone/cellstone/internal/fleet"
)

const (
	createTimeout = time.Minute
	pollInterval  = 100 * time.Millisecond
)

// bestMap returns the directory's map, or without it the one that the node has.
func (d *Door) bestMap(ctx context.Context) (*fleet.Map, error) {
	err := d.refresh(ctx, statusPatience)
	if m := d.knownMap(); err == nil || len(m.Cells) > 0 {
		return m, nil
	}
	return nil, err
}

func (d *Door) spans(ctx context.Context, _ struct{}) ([]admin.SpanStatus, error) {
	m, err := d.bestMap(ctx)
	if err != nil {
		return nil, err
	}
	return directory.DescribeSpans(fleet.OfUsers(m.Spans)), nil
}

func (d *Door) tables(ctx context.Context, _ struct{}) ([]admin.TableSpec, error) {
	m, err := d.bestMap(ctx)
	if err != nil {
		return nil, err
	}
	return tablesOf(m), nil
}

func tablesOf(m *fleet.Map) []admin.TableSpec {
	tables := []admin.TableSpec{}
	for _, t := range m.Tables {
		if t.Name != fleet.JobsTable {
			tables = append(tables, admin.TableSpec{Name: t.Name, Replicas: t.Replicas, Regions: t.Regions, NoStandby: t.NoStandby, LagLimit: admin.MillisOf(t.LagLimit)})
		}
	}
	return tables
}

// createTable returns once every live cell has made its part of the table.
func (d *Door) createTable(ctx context.Context, spec admin.TableSpec) (struct{}, error) {
	ctx, cancel := context.WithTimeout(ctx, createTimeout)
	defer cancel()
	for exists := false; ; {
		progress, err := direct[admin.Progress](ctx, d, agent.Timeout, directory.MethodCreateTable, spec)
		exists = exists || err == nil
		if err == nil && progress.Done() || !exists && !hasCode(err, admin.CodeNotReady) {
			return struct{}{}, err
		}
		select {
		case <-time.After(pollInterval):
		case <-ctx.Done():
			if exists {
				err = admin.Errorf(admin.Unknown, "not_started", "table %s exists, but does not serve yet; `cellstone status` says what it waits for", spec.Name)
			}
			return struct{}{}, err
		}
	}
}

func hasCode(err error, code string) bool {
	failure, ok := errors.AsType[*admin.Error](err)
	return ok && failure.Code == code
}
