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
)

// The role backup may only make backups. This file checks the dates and addresses that it gives a node.

// noteClock records a clock that a range has reported to a backup.
func (d *Server) noteClock(clock kv.Timestamp) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.highestClock = max(d.highestClock, clock)
}

// knowsClock reports whether this node's cell time or some range's clock has reached a date. A mark raises its range's clock
// for good, so it must not name any other. A bound on the lead would not do: one range may really be years ahead of another.
func (d *Server) knowsClock(date kv.Timestamp) bool {
	now := kv.TimestampOf(d.cfg.Now())
	d.mu.Lock()
	defer d.mu.Unlock()
	return date <= max(now, d.highestClock)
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
