package adminserver

import (
	"context"
	"net/url"
	"slices"
	"strings"

	"github.com/cellstone/cellstone/internal/auth/access"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/multicell/backup"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// The role backup may only make backups. This file checks the dates and addresses that it gives a node.

// noteClock records a clock that a range has reported to a backup.
func (d *Server) noteClock(clock kv.Timestamp) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.highestClock = max(d.highestClock, clock)
}

// knownClock returns the latest date that this node's cell time or some range's clock is known to have reached.
func (d *Server) knownClock() kv.Timestamp {
	now := kv.TimestampOf(d.cfg.Now())
	d.mu.Lock()
	defer d.mu.Unlock()
	return max(now, d.highestClock)
}

// vetMark reports whether a mark may be sent. It raises its range's clock for good, so it may do that only to a date that the
// fleet has reached. A bound on the lead would not do: one range may really be years ahead of another.
//
// The backup may have read that date through another node. If it is near, the range can wait for it. Otherwise this node
// reads the clocks too.
func (d *Server) vetMark(ctx context.Context, mark *eval.Step) bool {
	isNear := func() bool { return mark.AtLeast <= d.knownClock().Add(2*kv.TimeTolerance) }
	if !isNear() {
		d.readingClocks.Lock()
		defer d.readingClocks.Unlock()
	}
	if !isNear() {
		ctx, cancel := context.WithTimeout(ctx, stepTimeout)
		defer cancel()
		if layout, err := d.tableLayout(ctx); err == nil {
			backup.LookAtEveryRange(ctx, ownFleet{d}, layout) // Each answer is noted.
		}
	}
	mayGo := isNear()
	mark.AtLeast = min(mark.AtLeast, d.knownClock())
	return mayGo
}

// uploadPiece sends a piece only to storage that an admin has chosen, by making the call or in the node's settings.
func (d *Server) uploadPiece(ctx context.Context, req backup.PieceRequest) (backup.Piece, error) {
	target, err := url.Parse(req.URL)
	if err != nil {
		return backup.Piece{}, adminapi.Errorf(adminapi.Invalid, "bad_request", "a piece's URL cannot be read")
	}
	origin := target.Scheme + "://" + target.Host
	listed := slices.ContainsFunc(d.cfg.BackupStorage, func(storage string) bool { return strings.EqualFold(storage, origin) })
	if !listed && !access.From(ctx).May(adminapi.NeedAdmin) {
		return backup.Piece{}, adminapi.Errorf(adminapi.Refused, backup.CodeStorageUnlisted, "a node was not started with --backup-storage %s", origin)
	}
	return backup.UploadPiece(ctx, ownFleet{d}, req)
}
