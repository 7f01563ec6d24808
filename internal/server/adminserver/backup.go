package adminserver

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/cellstone/cellstone/internal/auth/access"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/model/release"
	"github.com/cellstone/cellstone/internal/multicell/backup"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// stepTimeout is longer than a range lets a command wait, in its queue and then for a majority. It is
// extended while a page is crossing a narrow link.
const stepTimeout = 5 * time.Second

func (d *Server) backupRoutes() []adminapi.Route {
	return []adminapi.Route{
		backup.MethodLayout.Serve(d.layout),
		backup.MethodStep.ServeUpTo(backup.MaxStepSize, d.step),
		backup.MethodChanges.Serve(d.changes),
		backup.MethodBegin.Serve(func(context.Context, backup.Named) (none adminapi.None, _ error) { return }),
		backup.MethodEnd.Serve(func(context.Context, backup.Named) (none adminapi.None, _ error) { return }),
		backup.MethodUploadPiece.Serve(d.uploadPiece),
		backup.MethodAbandonRestore.Serve(d.endRestore),
		backup.MethodBeginRestore.Serve(d.beginRestore),
		backup.MethodTakeClaim.Serve(d.beginRestore),
		backup.MethodBeginLoading.Serve(d.beginLoading),
		backup.MethodBeginFills.Serve(d.beginFills),
		backup.MethodEndFills.Serve(d.endFills),
		backup.MethodClaim.Serve(func(ctx context.Context, _ adminapi.None) (backup.Claim, error) { return d.readRestores(ctx) }),
		backup.MethodEndRestore.Serve(d.endRestore),
	}
}

// An ownFleet is the backup.Fleet of a node that uploads. It spares each page the way through JSON.
type ownFleet struct{ *Server }

func (f ownFleet) Call(ctx context.Context, method string, request, reply any) (err error) {
	if req, ok := request.(backup.StepRequest); ok {
		*reply.(*backup.StepReply), err = f.step(ctx, req)
		return err
	}
	return f.Self().Call(ctx, method, request, reply)
}

// layout never makes do with a cached map, which could lack a table.
func (d *Server) layout(ctx context.Context, _ adminapi.None) (l backup.Layout, err error) {
	restores, err := d.readRestores(ctx)
	if err != nil {
		return l, err
	}
	l, err = d.tableLayout(ctx)
	l.Restoring, l.LastRestored, l.LastRun = restores.Backup, restores.LastRestored, restores.Run
	l.Protocol = release.Own().Active
	return l, err
}

func (d *Server) tableLayout(ctx context.Context) (backup.Layout, error) {
	if d.alone() {
		return d.cellLayout(ctx)
	}
	return d.fleetLayout(ctx)
}

func (d *Server) cellLayout(ctx context.Context) (backup.Layout, error) {
	m, err := d.cfg.Cell.Refresh(ctx)
	if err != nil {
		return backup.Layout{}, err
	}
	l := backup.Layout{Fleet: m.CellID, Alone: true, Cells: []string{m.Name}, Regions: []string{m.Region}}
	var ranges []keyspace.Bounds
	for _, p := range m.Ranges {
		ranges = append(ranges, p.Bounds)
	}
	for _, t := range m.Tables {
		if t.Copy {
			continue // It has been dropped, and has no ranges.
		}
		l.Tables = append(l.Tables, adminapi.SpecOfCellTable(t))
		l.Parts = append(l.Parts, divide(backup.Part{Table: t.Name, Cell: m.Name, Bounds: keyspace.Whole(t.ID)}, ranges)...)
	}
	return l, nil
}

func (d *Server) fleetLayout(ctx context.Context) (l backup.Layout, _ error) {
	if err := d.refresh(ctx, actor.Timeout); err != nil {
		return l, err
	}
	lone, err := call[[]fleet.SpanID](ctx, d, actor.Timeout, fleet.DirectoryCell, directory.MethodUnprotectable, nil)
	if err != nil {
		return l, adminapi.Errorf(adminapi.Refused, adminapi.CodeNotReady, "the directory has not said which spans can have a standby: %v", err)
	}
	m := d.knownMap()
	for _, c := range m.Cells {
		l.Cells = append(l.Cells, c.Name)
	}
	l.Regions = m.Regions()
	spans := fleet.OfUsers(m.Spans)
	parts := make([][]backup.Part, len(spans))
	var asking sync.WaitGroup
	for i, s := range spans {
		whole := backup.Part{Table: s.Table, Cell: s.Home.Cell, Bounds: s.Bounds(s.Home), NoStandbyCell: slices.Contains(lone, s.ID)}
		whole.Epoch, whole.LossEpoch = uint64(s.Epoch), uint64(s.LossEpoch)
		if s.Standby != nil {
			c, _ := m.Cell(s.Standby.Cell)
			whole.StandbyFailed = c.Duty == fleet.Failed
		}
		asking.Add(1)
		d.cfg.Ranges(s.Home.Cell, s.Home.Table, func(ranges []keyspace.Bounds) {
			defer asking.Done()
			parts[i] = divide(whole, ranges)
		})
	}
	asking.Wait()
	l.Fleet, l.Tables, l.Parts = m.Fleet, tablesOf(m), slices.Concat(parts...)
	return l, nil
}

// divide cuts a part wherever a range starts. The pieces cover it, whatever ranges are missing.
func divide(p backup.Part, ranges []keyspace.Bounds) (parts []backup.Part) {
	for _, r := range ranges {
		if r.Table == p.Bounds.Table && p.Bounds.CanSplitAt(r.First) {
			left := p
			left.Bounds, p.Bounds = p.Bounds.SplitAt(r.First)
			parts = append(parts, left)
		}
	}
	return append(parts, p)
}

func (d *Server) step(ctx context.Context, req backup.StepRequest) (reply backup.StepReply, err error) {
	if req.Restores() && !access.From(ctx).May(adminapi.NeedAdmin) {
		return reply, adminapi.Errorf(adminapi.Refused, kv.Forbidden.String(), "only an admin may restore a backup")
	}
	if req.Step.Verb == eval.Mark && !access.From(ctx).May(adminapi.NeedAdmin) && !d.vetMark(ctx, &req.Step) {
		reply.Verdict = eval.Missed
		return reply, nil
	}
	result, err := d.transfer(ctx, req.Cell, req.Step.Command(req.Rows))
	if err == nil {
		reply.Data, err = eval.ParseAnswer(result, &reply.Report)
		d.noteClock(reply.Clock)
	}
	return reply, err
}

func (d *Server) changes(ctx context.Context, req backup.ChangesRequest) (reply backup.ChangesReply, _ error) {
	cmd, err := req.Command()
	if err != nil {
		return reply, err
	}
	result, err := d.transfer(ctx, req.Home.Cell, cmd)
	if len(result.Items) == 1 {
		reply.Answer = result.Items[0].Value
	}
	return reply, err
}

// transfer sends a backup's command to a range of users' keys.
func (d *Server) transfer(ctx context.Context, cellName string, cmd kv.Command) (result kv.Result, _ error) {
	table := cmd.Table
	if _, addrs := d.Resolve(cellName); d.alone() && cellName != d.cfg.Name || table == cell.GroupTable || table == fleet.StreamTable || fleet.IsSystem(table) {
		return result, adminapi.Errorf(adminapi.Invalid, "bad_request", "a backup is only of the fleet's tables of keys")
	} else if len(addrs) == 0 {
		return result, adminapi.Errorf(adminapi.Refused, adminapi.CodeNotReady, "this node has not heard of a cell named %q", cellName)
	}
	result = d.cfg.Transfer(ctx, cellName, cmd, stepTimeout)
	return result, failureOf(result)
}

func failureOf(result kv.Result) error {
	switch result.Code.Outcome() {
	case kv.Answered:
		return nil
	case kv.Invalid:
		return adminapi.Errorf(adminapi.Invalid, result.Code.String(), "%s", result.Detail)
	case kv.Refused:
		return adminapi.Errorf(adminapi.Refused, adminapi.CodeNotReady, "%v %s", result.Code, result.Detail)
	}
	return adminapi.Errorf(adminapi.Unknown, result.Code.String(), "%s", result.Detail)
}
