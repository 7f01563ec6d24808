// Package backup copies a running fleet's tables into a folder or a bucket, and back into any fleet.
//
// A backup names a moment just ahead, the cut, and gives it to every range. From then
// on each range keeps aside the rows that later writes replace (see eval.Cut), so they
// can all be read as of that moment, slowly, and from whichever node leads. Nothing
// is paused. docs/operations/backup.md says what the cut promises and assumes.
//
// This package runs in the command line. It reaches ranges through any one node, except that
// many nodes upload to a bucket.
package backup

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/model/release"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// A Fleet takes calls of the admin protocol, many at once.
type Fleet = adminapi.Caller

// The methods of the admin protocol that are for this package.
var (
	MethodLayout         = adminapi.Declare[adminapi.None, Layout]("backup-layout", adminapi.NeedBackup).Internal()
	MethodStep           = adminapi.Declare[StepRequest, StepReply]("backup-step", adminapi.NeedBackup).Internal()
	MethodBeginRestore   = adminapi.Declare[Claim, adminapi.None]("restore-begin", adminapi.NeedAdmin).Internal().Begins("backup restore")
	MethodClaim          = adminapi.Declare[adminapi.None, Claim]("restore-claim", adminapi.NeedAdmin).Internal() // The one in force.
	MethodTakeClaim      = adminapi.Declare[Claim, adminapi.None]("restore-take", adminapi.NeedAdmin).Internal()  // The first, for whoever means to abandon it.
	MethodBeginLoading   = adminapi.Declare[Claim, adminapi.None]("restore-load", adminapi.NeedAdmin).Internal()
	MethodBeginFills     = adminapi.Declare[FillRequest, adminapi.None]("restore-fill", adminapi.NeedAdmin).Internal()
	MethodEndFills       = adminapi.Declare[adminapi.None, adminapi.None]("restore-end-fills", adminapi.NeedAdmin).Internal() // In a lone cell that has no claim.
	MethodEndRestore     = adminapi.Declare[Claim, adminapi.None]("restore-end", adminapi.NeedAdmin).Internal().Logged("backup restored")
	MethodAbandonRestore = adminapi.Declare[Claim, adminapi.None]("restore-abandon", adminapi.NeedAdmin).Internal().Logged("backup abandon")

	// These two only tell the event log. The second is called once the backup is whole.
	MethodBegin = adminapi.Declare[Named, adminapi.None]("backup-begin", adminapi.NeedBackup).Internal().Begins(actionBegan)
	MethodEnd   = adminapi.Declare[Named, adminapi.None]("backup-end", adminapi.NeedBackup).Internal().Logged(actionEnded)
)

// What the event log calls the beginning and the end of a backup.
const (
	actionBegan = "backup create"
	actionEnded = "backup created"
)

// A Layout says where a fleet's keys are served.
type Layout struct {
	Alone     bool                 `json:"alone"` // It is a cell with no directory.
	Cells     []string             `json:"cells"`
	Regions   []string             `json:"regions"`
	Tables    []adminapi.TableSpec `json:"tables"`
	Parts     []Part               `json:"parts"`               // They cover each table, in order.
	Restoring string               `json:"restoring,omitempty"` // The backup whose restore has begun, and not ended.

	// LastRestored rises whenever a restore ends, from zero. It and Restoring are read before the other fields.
	LastRestored kv.Version `json:"last_restored,omitempty"`

	// A node of protocol 14 leaves these out.
	LastRun  uint64           `json:"last_run,omitempty"` // See Claim.Run.
	Fleet    string           `json:"fleet,omitempty"`    // Its ID, or that of the cell if it stands alone.
	Protocol release.Protocol `json:"protocol,omitempty"` // The one that is active.
}

// A Part is a run of a table's positions in their home. It is one range, unless that has split.
type Part struct {
	Table  string          `json:"table"`
	Cell   string          `json:"cell"`
	Bounds keyspace.Bounds `json:"bounds"`

	Epoch     uint64 `json:"epoch,omitempty"`
	LossEpoch uint64 `json:"loss_epoch,omitempty"` // See fleet.Span.LossEpoch.

	StandbyFailed bool `json:"standby_failed,omitempty"`  // Its standby is in a cell that has been failed over.
	NoStandbyCell bool `json:"no_standby_cell,omitempty"` // It has no standby, and no cell may hold one.
}

func (p Part) String() string {
	return fmt.Sprintf("table %s in %s, from position %016x", p.Table, p.Cell, uint64(p.Bounds.First))
}

// sameCopy reports whether two parts are in the same copy of their table. The copy that a failover retires never
// serves again.
func (p Part) sameCopy(other Part) bool {
	return p.Cell == other.Cell && p.Bounds.Table == other.Bounds.Table
}

func (p Part) movedSince(was Part) bool      { return p.Epoch != was.Epoch }
func (p Part) lostWritesSince(was Part) bool { return p.LossEpoch != was.LossEpoch }

// A StepRequest takes a step to a range in some cell.
type StepRequest struct {
	Cell string    `json:"cell"`
	Step eval.Step `json:"step"`
	Rows []byte    `json:"rows,omitempty"`
}

// Restores reports whether the step is any but a backup's, and so may change keys or request IDs.
func (r StepRequest) Restores() bool {
	return !slices.Contains([]eval.Verb{eval.Look, eval.Mark, eval.Await, eval.Read, eval.Confirm, eval.Release}, r.Step.Verb)
}

// MaxStepSize bounds the JSON of a StepRequest.
const MaxStepSize = 2 * maxBlock

// A StepReply answers it.
type StepReply struct {
	eval.Report
	Data []byte `json:"data,omitempty"`
}

// Named names a backup in a request.
type Named struct {
	Backup string `json:"name"`
}

// The codes of this package's errors, which are all *adminapi.Error.
const (
	CodeDamaged       = "backup_damaged"
	CodeIncomplete    = "backup_incomplete"
	CodeUnknownFormat = "unknown_format"
	CodeFolderInUse   = "folder_not_empty"
	CodeStorage       = "storage_failed"
	CodeOtherFleet    = "backup_of_another_fleet"
	CodeRunning       = "backup_running"
	CodeCutLost       = "cut_lost"
	CodeUnavailable   = "unavailable"
	CodeNotEmpty      = "table_not_empty"
	CodePolicy        = "policy_does_not_fit"
	CodeRestoring     = "restore_unfinished"
	CodeOvertaken     = adminapi.CodeRestoreOvertaken
	CodeNotCovered    = "time_not_covered"

	// CodeStorageUnlisted is a node's refusal to upload for a caller who may not choose the storage.
	CodeStorageUnlisted = "storage_unlisted"

	codeNotFound = "not_found"
)

const (
	// patience is how long one call is tried. A cut lapses in about as long.
	patience = eval.CutLife

	callTimeout = 15 * time.Second
	retryAfter  = 100 * time.Millisecond
)

// persist repeats an attempt until it succeeds, cannot succeed, or has failed for too long.
func persist(ctx context.Context, f Fleet, what any, attempt func(context.Context) error) error {
	for deadline := time.Now().Add(patience); ; {
		limited, cancel := whileAnswering(ctx, f)
		err := attempt(limited)
		cancel()
		switch {
		case err == nil || adminapi.IsFinal(err):
			return err
		case time.Now().After(deadline):
			return adminapi.Errorf(adminapi.Refused, CodeUnavailable, "gave up on %v after %v: %v", what, patience, err)
		}
		if err := sleep(ctx, retryAfter); err != nil {
			return err
		}
	}
}

// whileAnswering bounds an attempt. A page can take a minute on a narrow link, and asking again would only queue a second
// copy behind the first. A Relay ends a call by itself once its node has stopped answering, so its calls get longer.
func whileAnswering(ctx context.Context, f Fleet) (context.Context, context.CancelFunc) {
	if _, watches := f.(*Relay); watches {
		return context.WithTimeout(ctx, patience)
	}
	return context.WithTimeout(ctx, callTimeout)
}

func call[Request, Reply any](ctx context.Context, f Fleet, method adminapi.Method[Request, Reply], request Request) (reply Reply, err error) {
	err = persist(ctx, f, method.Name, func(ctx context.Context) error { return f.Call(ctx, method.Name, request, &reply) })
	return reply, err
}

// step makes one attempt at the range that holds the start of a part.
func step(ctx context.Context, f Fleet, p Part, s eval.Step, rows []byte) (reply StepReply, err error) {
	s.Bounds = p.Bounds
	if err := f.Call(ctx, MethodStep.Name, StepRequest{Cell: p.Cell, Step: s, Rows: rows}, &reply); err != nil {
		return reply, err
	}
	switch reply.Verdict {
	case eval.Done, eval.Missed, eval.Taken, eval.Fenced:
		return reply, nil
	case eval.Lagging:
		if s.Verb == eval.Confirm {
			return reply, nil
		}
	}
	return reply, fmt.Errorf("the range answers %q", reply.Verdict)
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// partAt returns the rest of the part that holds a position.
func (l *Layout) partAt(table string, at keyspace.Position) (Part, bool) {
	for _, p := range l.Parts {
		if p.Table == table && p.Bounds.First <= at && at <= p.Bounds.Last {
			p.Bounds.First = at
			return p, true
		}
	}
	return Part{}, false
}

// dropUnlistedParts leaves out the parts of a table that is being dropped, and of a group that has no table.
func (l *Layout) dropUnlistedParts() {
	stored := storedTables(l.Tables)
	l.Parts = slices.DeleteFunc(l.Parts, func(p Part) bool { return !stored[p.Table] })
}

// hasTablesOf reports whether the tables of some earlier parts still exist.
func (l *Layout) hasTablesOf(parts []Part) bool {
	stored := storedTables(l.Tables)
	return !slices.ContainsFunc(parts, func(p Part) bool { return !stored[p.Table] })
}

// changedSince reports whether any position of some earlier parts has changed in a given way.
func (l *Layout) changedSince(parts []Part, changed func(now, was Part) bool) bool {
	for _, was := range parts {
		for _, now := range l.Parts {
			overlaps := now.Table == was.Table && now.Bounds.First <= was.Bounds.Last && was.Bounds.First <= now.Bounds.Last
			if overlaps && changed(now, was) {
				return true
			}
		}
	}
	return false
}
