package history

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/cellstone/cellstone/internal/multicell/backup"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// Backups tells a recording how to make backups.
type Backups struct {
	// Finder returns the way to the fleet's nodes, with an admin's token. It is called for each backup.
	Finder func() (adminapi.Finder, error)

	// Dir is where each backup gets a folder, which is deleted once the backup has been read.
	Dir string
}

// A Backup is one attempt to back the fleet up, and what the backup held of this recording's keys.
type Backup struct {
	Sent     time.Duration `json:"sent_ns"`
	Returned time.Duration `json:"returned_ns"`

	// These two are empty if the backup was made and then verified.
	Code  string `json:"code,omitempty"`
	Error string `json:"error,omitempty"`

	Table string      `json:"table"`
	Cut   int64       `json:"cut,omitempty"` // The highest version that it may hold.
	Rows  []BackupRow `json:"rows,omitempty"`
}

// A BackupRow is one key of a backup.
type BackupRow struct {
	Key     string `json:"key"`
	Value   string `json:"value"`
	Version int64  `json:"version"`
	Expires bool   `json:"expires,omitempty"`
}

func (b *Backup) String() string {
	return fmt.Sprintf("the backup at %.3f-%.3f s", b.Sent.Seconds(), b.Returned.Seconds())
}

// The recorder's own reasons for having no backup. They say nothing against the fleet.
const (
	codeBackupTooLarge = "too_large_to_check"
	codeBackupGivenUp  = "given_up"
	codeForbidden      = "forbidden" // Its token is not an admin's.
)

const (
	// A backup of a drill's small tables would be over in about a second, and would meet few writes and no fault.
	// So each waits between its cut and its first read, for up to this long. One step may take 15 s.
	longestBackupHold = 8 * time.Second

	// The record holds each backup's rows, and the rows grow with time. Pausing for a share of the time so far keeps
	// their sum at about eight times those of the last backup.
	leastBackupPause = 2 * time.Second
	backupPauseShare = 8

	backupRate = 8 << 20 // A quarter of the usual, since a drill's nodes may share two cores.

	// After each read, a backup rests for several times as long as the read took. A fixed rate is not enough: nodes
	// with the race detector on two cores cannot reach it, so backups would take all of their spare time.
	restPerRead          = 7
	longestRestAfterRead = 2 * time.Second

	// largestBackup protects a recording's disk from a fleet with real data in it.
	largestBackup = 1 << 30
)

var errBackupTooLarge = adminapi.Errorf(adminapi.Refused, codeBackupTooLarge, "the fleet holds over %d bytes", largestBackup)

// keepBackingUp makes one backup after another until the load ends, and lets the last one finish.
func (r *Recorder) keepBackingUp(load context.Context) {
	dice := r.extraWorkload(3).dice
	for load.Err() == nil {
		hold, endHold := context.WithTimeout(load, time.Duration(dice.Int64N(int64(longestBackupHold))))
		b := r.backUp(load, hold)
		endHold()
		r.mu.Lock()
		r.record.Backups = append(r.record.Backups, b)
		r.mu.Unlock()
		if b.Code == codeBackupTooLarge || b.Code == codeForbidden {
			return
		}
		sleep(load, max(leastBackupPause, r.now()/backupPauseShare))
	}
}

// backUp makes a backup that reads nothing until hold has ended.
func (r *Recorder) backUp(load, hold context.Context) Backup {
	b := Backup{Table: r.cfg.Table, Sent: r.now()}
	dir, err := os.MkdirTemp(r.cfg.Extra.Backups.Dir, "backup-")
	if err == nil {
		defer os.RemoveAll(dir)
		err = r.createBackup(load, hold, dir)
	}
	b.Returned = r.now()
	if err == nil {
		err = r.readBackup(dir, &b)
	}
	if err == nil {
		return b
	}
	b.Code, b.Error, b.Rows = codeBackupGivenUp, err.Error(), nil
	if failure, ok := errors.AsType[*adminapi.Error](err); ok {
		b.Code = failure.Code
	}
	return b
}

func (r *Recorder) createBackup(load, hold context.Context, dir string) error {
	finder, err := r.cfg.Extra.Backups.Finder()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(r.life)
	defer cancel(nil)
	options := backup.Options{Rate: backupRate, Notice: func(string) {}}
	options.Progress = func(p backup.Progress) {
		if p.Bytes > largestBackup {
			cancel(errBackupTooLarge)
		}
	}
	_, err = backup.Create(ctx, pacedFleet{backup.NewRelay(finder), load, hold}, backup.Folder(dir), options)
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// A pacedFleet delays a backup's reads until its hold has ended, and then spaces them out for as long as the load runs.
type pacedFleet struct {
	backup.Fleet
	load, hold context.Context
}

func (f pacedFleet) Call(ctx context.Context, method string, request, reply any) error {
	step, ok := request.(backup.StepRequest)
	if !ok || !step.Reads() {
		return f.Fleet.Call(ctx, method, request, reply)
	}
	select {
	case <-f.hold.Done():
	case <-ctx.Done():
	}
	began := time.Now()
	err := f.Fleet.Call(ctx, method, request, reply)
	if err == nil {
		sleep(f.load, min(restPerRead*time.Since(began), longestRestAfterRead))
	}
	return err
}

// readBackup verifies a backup as `cellstone backup verify` does, and then takes this recording's rows from it.
func (r *Recorder) readBackup(dir string, b *Backup) error {
	quiet := backup.Options{Progress: func(backup.Progress) {}, Notice: func(string) {}}
	manifest, err := backup.Verify(r.life, backup.Folder(dir), quiet)
	if err != nil {
		return err
	}
	b.Cut = int64(manifest.Cut)
	ours := "{" + r.record.Run
	err = manifest.ReadRows(r.life, backup.Folder(dir), b.Table, func(row backup.Row) {
		if key := string(row.Key); strings.HasPrefix(key, ours) {
			b.Rows = append(b.Rows, BackupRow{
				Key: key, Value: shortForm(string(row.Value)), Version: int64(row.Version), Expires: row.Expires != 0,
			})
		}
	})
	slices.SortStableFunc(b.Rows, func(x, y BackupRow) int { return strings.Compare(x.Key, y.Key) })
	return err
}
