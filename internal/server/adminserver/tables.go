package adminserver

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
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
	return directory.DescribeSpans(fleet.OfUsers(m.Spans)), nil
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
		if t.Name != fleet.JobsTable {
			tables = append(tables, adminapi.TableSpec{Name: t.Name, Replicas: t.Replicas, Regions: t.Regions, NoStandby: t.NoStandby, LagLimit: adminapi.MillisOf(t.LagLimit)})
		}
	}
	return tables
}

// createTable returns once every live cell has made its part of the table.
func (d *Server) createTable(ctx context.Context, spec adminapi.TableSpec) (adminapi.None, error) {
	ctx, cancel := context.WithTimeout(ctx, createTimeout)
	defer cancel()
	waitsFor := ""
	for exists := false; ; {
		progress, err := direct[adminapi.Progress](ctx, d, actor.Timeout, directory.MethodCreateTable, spec)
		exists = exists || err == nil
		waitsFor = cmp.Or(progress.WaitsFor, waitsFor)
		if err == nil && progress.Done() || !exists && !hasCode(err, adminapi.CodeNotReady) {
			return nil, err
		}
		select {
		case <-time.After(pollInterval):
		case <-ctx.Done():
			if exists {
				err = adminapi.Errorf(adminapi.Unknown, "not_started", "table %s exists, but is not ready: %s", spec.Name, waitsFor).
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
