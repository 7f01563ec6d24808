package adminserver

import (
	"context"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/kv"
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
)

// maxBackupID keeps a manifest from swelling the fleet's map. A restore adds its moment and two tables' names to the ID.
const maxBackupID = 512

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
	result, err := d.onRestoreRows(ctx, kv.Op{Kind: kv.Get, Key: restoringKey}, kv.Op{Kind: kv.Get, Key: restoredKey}, kv.Op{Kind: kv.Get, Key: loadingKey})
	if err != nil {
		return held, err
	}
	held.Backup, held.Loading = string(result.Items[0].Value), result.Items[2].Found
	if last := result.Items[1]; last.Found && d.alone() {
		held.LastRestored = last.Version
	}
	return held, nil
}

func claimOf(r fleet.Restores) backup.Claim {
	return backup.Claim{Backup: r.Backup, LastRestored: kv.Version(r.Ended), Loading: r.Loading}
}

func restoresOf(c backup.Claim) fleet.Restores {
	return fleet.Restores{Backup: c.Backup, Ended: uint64(c.LastRestored)}
}

// noneEndedSince fails if a restore has ended since a claim was planned.
func noneEndedSince(c backup.Claim) kv.Op {
	unchanged := kv.Condition{Test: kv.IfAbsent}
	if c.LastRestored != 0 {
		unchanged = kv.Condition{Test: kv.IfVersion, Version: c.LastRestored}
	}
	return kv.Op{Kind: kv.Check, Key: restoredKey, If: unchanged}
}

func (d *Server) beginRestore(ctx context.Context, req backup.Claim) (none adminapi.None, _ error) {
	if req.Backup == "" || len(req.Backup) > maxBackupID {
		return none, adminapi.Errorf(adminapi.Invalid, "bad_request", "a backup's ID has 1 to %d bytes", maxBackupID)
	}
	held, err := d.tryClaim(ctx, req)
	held.Loading = req.Loading // An earlier run may have got that far.
	switch {
	case err != nil || held == req && !d.alone():
		return none, err
	case held == req:
		if err := d.cfg.Cell.FenceDrops(ctx); err != nil {
			return none, adminapi.Errorf(adminapi.Unknown, backup.CodeUnavailable, "the restore has claimed the cell, but its controller does not answer: %v", err)
		}
		return none, nil
	case held.Backup != "" && held.Backup != req.Backup:
		return none, backup.ErrRestoring(held.Backup)
	}
	return none, backup.ErrOvertaken
}

// tryClaim returns the claim that is in force afterwards.
func (d *Server) tryClaim(ctx context.Context, req backup.Claim) (backup.Claim, error) {
	if !d.alone() {
		held, err := direct[fleet.Restores](ctx, d, directory.RestoreTimeout, directory.MethodBeginRestore, restoresOf(req))
		return claimOf(held), err
	}
	result, err := d.onRestoreRows(ctx, noneEndedSince(req),
		kv.Op{Kind: kv.Put, Key: restoringKey, Value: []byte(req.Backup), If: kv.Condition{Test: kv.IfAbsent}})
	if err != nil || result.Code == kv.OK {
		return req, err
	}
	return d.readRestores(ctx)
}

// beginLoading changes nothing unless the claim is still in force.
func (d *Server) beginLoading(ctx context.Context, req backup.Claim) (none adminapi.None, err error) {
	if !d.alone() {
		_, err = direct[fleet.Restores](ctx, d, actor.Timeout, directory.MethodBeginLoading, restoresOf(req))
		return none, err
	}
	_, err = d.onRestoreRows(ctx, noneEndedSince(req),
		kv.Op{Kind: kv.Check, Key: restoringKey, If: kv.Condition{Test: kv.IfValue, Value: []byte(req.Backup)}},
		kv.Op{Kind: kv.Put, Key: loadingKey})
	return none, err
}

// endRestore changes nothing if the claim has ended already, so it can be repeated.
func (d *Server) endRestore(ctx context.Context, req backup.Named) (none adminapi.None, err error) {
	if !d.alone() {
		_, err = direct[fleet.Restores](ctx, d, directory.RestoreTimeout, directory.MethodEndRestore, req.Backup)
		return none, err
	}
	_, err = d.onRestoreRows(ctx,
		kv.Op{Kind: kv.Delete, Key: restoringKey, If: kv.Condition{Test: kv.IfValue, Value: []byte(req.Backup)}},
		kv.Op{Kind: kv.Delete, Key: loadingKey},
		kv.Op{Kind: kv.Put, Key: restoredKey, Value: []byte(req.Backup)})
	return none, err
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
