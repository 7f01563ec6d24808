package membership

import (
	"context"
	"errors"
	"time"

	"github.com/cellstone/cellstone/internal/control/controller"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/sharedtable"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/storage/checkpoint"
)

// An operator asks the node itself for its checkpoints, so they can be read while the cell has no controller.

const checkpointPageSize = 256 << 10

func (m *Member) listCheckpoints(ctx context.Context, req adminapi.CheckpointRequest) ([]adminapi.Checkpoint, error) {
	if err := m.checkAddressee(req.Node, req.CellID); err != nil {
		return nil, err
	}
	statusReport, err := m.plane.StatusReport(ctx)
	return controller.DescribeCheckpoints(m.Map(), statusReport.Checkpoints...), err
}

func (m *Member) readCheckpoint(_ context.Context, req adminapi.CheckpointRequest) (page adminapi.CheckpointPage, _ error) {
	if err := m.checkAddressee(req.Node, req.CellID); err != nil {
		return page, err
	}
	described, err := m.cfg.Checkpoints.Describe(req.ID)
	if err != nil {
		return page, m.checkpointError(req.ID, err)
	}
	rows, next, err := m.cfg.Checkpoints.Page(req.ID, req.Cursor, checkpointPageSize)
	if err != nil {
		return page, m.checkpointError(req.ID, err)
	}
	table := controller.DescribeCheckpoints(m.Map(), described)[0].Table
	page.Next, page.First, page.Last = next, described.Range.Bounds.First, described.Range.Bounds.Last
	for _, c := range rows {
		row := adminapi.DroppedWrite{Value: c.Row.Value, Deleted: c.Deleted, Version: int64(c.Row.Version)}
		row.Table, row.Key = sharedtable.Unwrap(table, c.Key)
		row.Incarnation = sharedtable.IncarnationOf(table, c.Key)
		if described.Range.ID == cell.GroupRange {
			row.Value = controller.WithoutSecrets(c.Key, row.Value)
		}
		if c.Row.Expires != 0 { // No clock decides whether it is listed, because any clock may be wrong.
			row.Expires = time.UnixMicro(int64(c.Row.Expires)).UTC()
		}
		page.Rows = append(page.Rows, row)
	}
	return page, nil
}

func (m *Member) forgetCheckpoint(_ context.Context, req adminapi.CheckpointRequest) (none, error) {
	if err := m.checkAddressee(req.Node, req.CellID); err != nil {
		return nil, err
	}
	if err := m.cfg.Checkpoints.Forget(req.ID); err != nil && !errors.Is(err, checkpoint.ErrNotFound) {
		return nil, err
	}
	m.log.Warn("an operator has deleted a checkpoint", "checkpoint", req.ID)
	m.plane.ForgetCheckpoint(req.ID)
	return nil, nil
}

func (m *Member) checkpointError(id string, err error) error {
	if errors.Is(err, checkpoint.ErrNotFound) {
		return adminapi.Errorf(adminapi.NotFound, "unknown_checkpoint", "%s has no checkpoint %q", m.cfg.Name, id)
	}
	return adminapi.Errorf(adminapi.Refused, "checkpoint_unreadable", "%v", err).
		Advise("If it stays so, `cellstone node salvage %s --checkpoint %s --forget --accept-loss` deletes it unread.", m.cfg.Name, id)
}
