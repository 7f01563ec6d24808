package adminserver

import (
	"context"
	"strconv"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/model/release"
	"github.com/cellstone/cellstone/internal/multicell/backup"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// These rows name the backup that is being restored, and the last one that was. They share a tag, so one transaction can
// check and change both. Only a cell that stands alone writes them: a fleet has fleet.Restores in its map.
var (
	restoringKey = []byte("{restore}backup")
	loadingKey   = []byte("{restore}loading") // See backup.Claim.Loading.
	restoredKey  = []byte("{restore}last")
	runKey       = []byte("{restore}run") // See backup.Claim.Run.
)

// maxBackupID keeps a manifest from swelling the fleet's map. A restore adds its moment and two tables' names to the ID.
const maxBackupID = 512

const maxRun = uint64(kv.MaxTimestamp) - 1 // A condition holds no more.

func (d *Server) onRestoreRows(ctx context.Context, ops ...kv.Op) (kv.Result, error) {
	keeper := fleet.DirectoryCell
	if d.alone() {
		keeper = d.cfg.Name
	}
	result := d.cfg.Do(ctx, keeper, kv.Command{Table: cell.GroupTable, Ops: ops})
	return result, failureOf(result)
}

// readRestores returns the claim that is in force. If there is none, it names no backup.
func (d *Server) readRestores(ctx context.Context) (held backup.Claim, _ error) {
	if !d.alone() {
		restores, err := direct[fleet.Restores](ctx, d, actor.Timeout, directory.MethodRestores, nil)
		// While the map has no record, the directory may have a row from before an upgrade.
		if err != nil || restores != (fleet.Restores{}) {
			return claimOf(restores), err
		}
	}
	result, err := d.onRestoreRows(ctx, kv.Op{Kind: kv.Get, Key: restoringKey}, kv.Op{Kind: kv.Get, Key: restoredKey}, kv.Op{Kind: kv.Get, Key: loadingKey},
		kv.Op{Kind: kv.Get, Key: runKey})
	if err != nil {
		return held, err
	}
	held.Backup, held.Loading = string(result.Items[0].Value), result.Items[2].Found
	if last := result.Items[1]; last.Found && d.alone() {
		held.LastRestored = last.Version
	}
	if run := result.Items[3]; run.Found {
		held.Run, err = strconv.ParseUint(string(run.Value), 10, 64)
	}
	return held, err
}

func claimOf(r fleet.Restores) backup.Claim {
	return backup.Claim{Backup: r.Backup, LastRestored: kv.Version(r.Ended), Loading: r.Loading, Run: r.Run}
}

func restoresOf(c backup.Claim) fleet.Restores {
	return fleet.Restores{Backup: c.Backup, Ended: uint64(c.LastRestored), Run: c.Run}
}

// noneEndedSince fails if a restore has ended since a claim was planned.
func noneEndedSince(c backup.Claim) kv.Op {
	unchanged := kv.Condition{Test: kv.IfAbsent}
	if c.LastRestored != 0 {
		unchanged = kv.Condition{Test: kv.IfVersion, Version: c.LastRestored}
	}
	return kv.Op{Kind: kv.Check, Key: restoredKey, If: unchanged}
}

// noLaterRun returns what fails if a claim's run has been overtaken, and otherwise records it as the latest.
func noLaterRun(c backup.Claim) []kv.Op {
	if c.Run == 0 {
		return nil
	}
	notAbove := kv.Condition{Test: kv.IfBelow, Version: kv.Version(c.Run + 1)}
	return []kv.Op{{Kind: kv.Put, Key: runKey, Value: strconv.AppendUint(nil, c.Run, 10), If: notAbove}}
}

func isRestoring(c backup.Claim) kv.Condition {
	return kv.Condition{Test: kv.IfValue, Value: []byte(c.Backup)}
}

func checkClaim(c backup.Claim) error {
	switch {
	case c.Backup == "" || len(c.Backup) > maxBackupID || c.Run > maxRun:
		return adminapi.Errorf(adminapi.Invalid, "bad_request", "a backup's ID has 1 to %d bytes, and a run's number is at most %d", maxBackupID, maxRun)
	case c.Run != 0 && release.Own().Fenced < release.Protocol15:
		return adminapi.Errorf(adminapi.Refused, adminapi.CodeNotFinalized, "a run has no number until the fleet's upgrade is finalized")
	}
	return nil
}

func (d *Server) beginRestore(ctx context.Context, req backup.Claim) (none adminapi.None, _ error) {
	if err := checkClaim(req); err != nil {
		return none, err
	}
	held, err := d.tryClaim(ctx, req)
	switch {
	case err != nil:
		return none, err
	case held.Backup != "" && held.Backup != req.Backup:
		return none, backup.ErrRestoring(held.Backup)
	case held.Backup == "" || held.LastRestored != req.LastRestored:
		return none, backup.ErrOvertaken
	case held.Overtakes(req):
		return none, adminapi.ErrRunOvertaken
	case !d.alone():
		return none, nil
	}
	if err = d.cfg.Cell.FenceDrops(ctx); err == nil && req.Run != 0 {
		err = d.cfg.Cell.OvertakeRuns(ctx, req.Run)
	}
	if err != nil {
		return none, adminapi.Errorf(adminapi.Unknown, backup.CodeUnavailable, "the restore has claimed the cell, but its controller does not answer: %v", err)
	}
	return none, nil
}

// tryClaim returns the claim that is in force afterwards.
func (d *Server) tryClaim(ctx context.Context, req backup.Claim) (backup.Claim, error) {
	if !d.alone() {
		held, err := direct[fleet.Restores](ctx, d, directory.RestoreTimeout, directory.MethodBeginRestore, restoresOf(req))
		return claimOf(held), err
	}
	for _, freeOrSame := range []kv.Condition{{Test: kv.IfAbsent}, isRestoring(req)} {
		claim := kv.Op{Kind: kv.Put, Key: restoringKey, Value: []byte(req.Backup), If: freeOrSame}
		if result, err := d.onRestoreRows(ctx, append(noLaterRun(req), noneEndedSince(req), claim)...); err != nil || result.Code == kv.OK {
			return req, err
		}
	}
	return d.readRestores(ctx)
}

// beginLoading changes nothing unless the claim is still in force.
func (d *Server) beginLoading(ctx context.Context, req backup.Claim) (none adminapi.None, err error) {
	if !d.alone() {
		_, err = direct[fleet.Restores](ctx, d, actor.Timeout, directory.MethodBeginLoading, restoresOf(req))
		return none, err
	}
	_, err = d.onRestoreRows(ctx, append(noLaterRun(req), noneEndedSince(req),
		kv.Op{Kind: kv.Check, Key: restoringKey, If: isRestoring(req)},
		kv.Op{Kind: kv.Put, Key: loadingKey})...)
	return none, err
}

// beginFills changes nothing unless the claim is still in force.
func (d *Server) beginFills(ctx context.Context, req backup.FillRequest) (none adminapi.None, err error) {
	switch err = checkClaim(req.Claim); {
	case err != nil || req.Claim.Run == 0 || len(req.Tables) == 0:
	case d.alone():
		err = d.cfg.Cell.SetFills(ctx, req.Claim.Run, req.Tables)
	default:
		_, err = direct[fleet.Restores](ctx, d, directory.RestoreTimeout, directory.MethodBeginFills, directory.Fills{Run: req.Claim.Run, Tables: req.Tables})
	}
	return none, err
}

func (d *Server) endFills(ctx context.Context, _ adminapi.None) (none adminapi.None, err error) {
	if d.alone() {
		_, err = d.endIdleFills(ctx)
	}
	return none, err
}

// endIdleFills ends the fills of a cell that stands alone, unless some run may still load. It returns the claim in force.
func (d *Server) endIdleFills(ctx context.Context) (backup.Claim, error) {
	held, err := d.readRestores(ctx)
	if err == nil && held.Run != 0 && held.Backup == "" {
		err = d.cfg.Cell.SetFills(ctx, held.Run+1, nil)
	}
	return held, err
}

// endRestore changes nothing if the claim has ended already, so it can be repeated. It is refused if a later run has begun.
func (d *Server) endRestore(ctx context.Context, req backup.Claim) (none adminapi.None, _ error) {
	if err := checkClaim(req); err != nil {
		return none, err
	}
	held, err := d.tryEnd(ctx, req)
	if err == nil && req.Run != 0 && held.Run > req.Run {
		err = adminapi.ErrRunOvertaken
	}
	return none, err
}

// tryEnd returns the claim that is in force afterwards.
func (d *Server) tryEnd(ctx context.Context, req backup.Claim) (backup.Claim, error) {
	if !d.alone() {
		method, request := directory.MethodEndRestore, any(req.Backup)
		if req.Run != 0 {
			method, request = directory.MethodEndRun, restoresOf(req)
		}
		held, err := direct[fleet.Restores](ctx, d, directory.RestoreTimeout, method, request)
		return claimOf(held), err
	}
	if req.Run != 0 { // This comes first, because tables can be dropped as soon as the rows have gone.
		if err := d.cfg.Cell.OvertakeRuns(ctx, req.Run+1); err != nil {
			return req, err
		}
	}
	_, err := d.onRestoreRows(ctx, append(noLaterRun(req),
		kv.Op{Kind: kv.Delete, Key: restoringKey, If: isRestoring(req)},
		kv.Op{Kind: kv.Delete, Key: loadingKey},
		kv.Op{Kind: kv.Put, Key: restoredKey, Value: []byte(req.Backup)})...)
	if err != nil {
		return req, err
	}
	return d.endIdleFills(ctx)
}

// checkNotRestoring guards the drop of a table. A restore knows its tables only by name, so it would go on to fill a later one.
func (d *Server) checkNotRestoring(ctx context.Context, table string) error {
	ctx, cancel := context.WithTimeout(ctx, createTimeout)
	defer cancel()
	held, err := d.readRestores(ctx)
	if err != nil {
		return adminapi.Errorf(adminapi.Refused, adminapi.CodeNotReady, "cannot tell whether table %s is being restored: %v", table, err)
	}
	if backup.MayFill(held.Backup, table) {
		return adminapi.Errorf(adminapi.Refused, backup.CodeRestoring, "the restore of backup %s has not finished", held.Backup).
			Advise("Finish it, or stop its command and run `cellstone backup abandon`.")
	}
	return nil
}
