package membership

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/cellstone/cellstone/internal/control/controller"
<<<<<<< HEAD
||||||| 413acc76 (Return to the tree of 8ccf7e51)
	"github.com/cellstone/cellstone/internal/model/kv"
=======
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/model/sharedtable"
>>>>>>> parent of 413acc76 (Return to the tree of 8ccf7e51)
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
	described := controller.DescribeCheckpoints(m.Map(), statusReport.Checkpoints...)
	for i, c := range statusReport.Checkpoints {
		described[i].ReplicaEpoch = uint64(replicaBehind(c, statusReport).AppliedEpoch)
	}
	return described, err
}

// replicaBehind returns the node's replica of a checkpoint's range, or a zero report.
func replicaBehind(c cell.Checkpoint, statusReport cell.StatusReport) (own cell.ReplicaStatusReport) {
	for _, r := range statusReport.Replicas {
		if r.Range.ID == c.Range.ID {
			own = r
		}
	}
	return own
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
	page.Next = next
	for _, c := range rows {
<<<<<<< HEAD
		row := adminapi.DroppedWrite{Table: table, Key: c.Key, Value: c.Row.Value, Deleted: c.Deleted, Version: int64(c.Row.Version)}
		if c.Row.Expires != 0 { // No clock decides whether it is listed, because any clock may be wrong.
			row.Expires = time.UnixMicro(int64(c.Row.Expires)).UTC()
||||||| 413acc76 (Return to the tree of 8ccf7e51)
		if expired := c.Row.Expires != 0 && c.Row.Expires <= kv.TimestampOf(now); !expired {
			page.Rows = append(page.Rows, adminapi.DroppedWrite{
				Table: table, Key: c.Key, Value: c.Row.Value, Deleted: c.Deleted, Version: int64(c.Row.Version),
			})
=======
		if expired := c.Row.Expires != 0 && c.Row.Expires <= kv.TimestampOf(now); !expired {
			value := c.Row.Value
			if described.Range.ID == cell.GroupRange {
				value = controller.WithoutSecrets(c.Key, value)
			}
			table, key := sharedtable.Unwrap(table, c.Key)
			page.Rows = append(page.Rows, adminapi.DroppedWrite{
				Table: table, Key: key, Value: value, Deleted: c.Deleted, Version: int64(c.Row.Version),
			})
>>>>>>> parent of 413acc76 (Return to the tree of 8ccf7e51)
		}
		page.Rows = append(page.Rows, row)
	}
	return page, nil
}

func (m *Member) forgetCheckpoint(ctx context.Context, req adminapi.CheckpointRequest) (none, error) {
	if err := m.checkAddressee(req.Node, req.CellID); err != nil {
		return nil, err
	}
	if req.ComparedAt != nil {
		statusReport, err := m.plane.StatusReport(ctx)
		if err = cmp.Or(err, checkComparison(req, statusReport)); err != nil {
			return nil, err
		}
	}
	if err := m.cfg.Checkpoints.Forget(req.ID); err != nil && !errors.Is(err, checkpoint.ErrNotFound) {
		return nil, err
	}
	m.log.Warn("an operator has deleted a checkpoint", "checkpoint", req.ID)
	m.plane.ForgetCheckpoint(req.ID)
	return nil, nil
}

// checkComparison refuses if a checkpoint may have been compared with the very replica that it was saved from. A voter
// saves its checkpoint before an adopted copy replaces it, so the table can have every row one moment and lack it the next.
func checkComparison(req adminapi.CheckpointRequest, statusReport cell.StatusReport) error {
	for _, c := range statusReport.Checkpoints {
		if own := replicaBehind(c, statusReport); c.ID == req.ID && (own.Yields || uint64(own.AppliedEpoch) != *req.ComparedAt) {
			return adminapi.Errorf(adminapi.Refused, adminapi.CodeNotReady,
				"a trust of range %d was under way, so the list may lack rows that it drops; checkpoint %s is kept", c.Range.ID, c.ID).
				Advise("Run this again once the range has gone on, or add --all.")
		}
	}
	return nil
}

func (m *Member) checkpointError(id string, err error) error {
	if errors.Is(err, checkpoint.ErrNotFound) {
		return adminapi.Errorf(adminapi.NotFound, "unknown_checkpoint", "%s has no checkpoint %q", m.cfg.Name, id)
	}
	return adminapi.Errorf(adminapi.Refused, "checkpoint_unreadable", "%v", err).
		Advise("If it stays so, `cellstone node salvage %s --checkpoint %s --forget --accept-loss` deletes it unread.", m.cfg.Name, id)
}
