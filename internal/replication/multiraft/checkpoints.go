package multiraft

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/storage/checkpoint"
	"github.com/cellstone/cellstone/internal/storage/eval"
	"github.com/cellstone/cellstone/internal/storage/raftlog"
)

// After a trust, nothing proves that the range's new history has a replica's writes. So whatever would overwrite or
// discard the replica first asks hasCheckpoint, and does nothing until that is true. Each such step is the answer to a
// message that is repeated, so none needs to be remembered, and a crash at any point leaves the replica or its
// checkpoint. See journal/3021.

const (
	// retryCheckpointAfter is the pause after a checkpoint has found no room.
	retryCheckpointAfter = 10 * time.Second

	// reportNoRoomFor is how long such a failure is reported. While the checkpoint is wanted, it fails again sooner.
	reportNoRoomFor = 3 * retryCheckpointAfter
)

// checkpoints is what a host knows of its folder of checkpoints.
type checkpoints struct {
	saved  []cell.Checkpoint // Status reports share it, so it is copied to be changed.
	saving bool
	noRoom map[cell.RangeID]time.Duration // When each last failed for that reason.
}

// A checkpointName is the ID of the checkpoint of a replica whose log ends at some entry.
type checkpointName struct {
	last raftlog.Position
	id   string
}

// wouldGiveUp reports whether a trust lies between a replica's log and what is to replace it, whose last entry has a term.
func wouldGiveUp(s *seat, term uint64) bool {
	_, ownTerm := s.Leader()
	return cell.TrustEpochOf(max(term, ownTerm)) > cell.TrustEpochOf(s.LastEntry().Term)
}

// hasCheckpoint reports whether all that a replica holds is in a durable checkpoint. If not, it starts to save one.
func (h *Host) hasCheckpoint(s *seat) bool {
	own, last := s.Range(), s.LastEntry()
	if s.checkpoint.last != last {
		// Restored disks use the same terms and indexes again, but not with the same clock.
		_, clock := s.LoggedChanges()
		sum := xxhash.Sum64String(fmt.Sprint(s.ID(), last, clock))
		s.checkpoint = checkpointName{last: last, id: fmt.Sprintf("%d-%012x", own.ID, sum>>16)}
	}
	c := &h.checkpoints
	if slices.ContainsFunc(c.saved, func(saved cell.Checkpoint) bool { return saved.ID == s.checkpoint.id && !saved.Damaged }) {
		return true
	}
	if failedAt, failed := c.noRoom[own.ID]; !c.saving && (!failed || h.now.Mono >= failedAt+retryCheckpointAfter) {
		h.saveCheckpoint(s)
	}
	return false
}

func (h *Host) saveCheckpoint(s *seat) {
	c, id := &h.checkpoints, s.Range().ID
	logged, clock := s.LoggedChanges()
	described := cell.Checkpoint{ID: s.checkpoint.id, Range: s.Range(), Saved: time.UnixMicro(int64(h.now.Wall)).UTC(), LastWrite: int64(clock)}
	room := services{h}.Room(false) // A checkpoint never makes a disk so full that it refuses writes.
	if id == cell.GroupRange {
		room = math.MaxUint64 // It is small, and it is how replicas get moved off a full disk.
	}
	c.saving = true
	var saved, noRoom bool
	work := func() (err error) {
		described, saved, err = h.writeCheckpoint(described, logged, room)
		if noRoom = errors.Is(err, checkpoint.ErrNoRoom); noRoom {
			return nil
		}
		return err
	}
	then := func() {
		c.saving, h.changed = false, true
		delete(c.noRoom, id)
		if noRoom {
			h.config.Logger.Warn("the disk has no room for a checkpoint, so this replica stays as it is", "range", id)
			c.noRoom[id] = h.now.Mono
		} else if saved {
			h.config.Logger.Warn("saved a checkpoint of a replica that is to be given up", "range", id, "checkpoint", described.ID)
			h.ForgetCheckpoint(described.ID) // It may replace one that was damaged.
			c.saved = append(c.saved, described)
		}
	}
	h.disk.afterApplied(func() { h.config.Shell.Background(work, then) })
}

// writeCheckpoint runs in the background. It saves nothing if the replica has gone meanwhile.
func (h *Host) writeCheckpoint(c cell.Checkpoint, logged []eval.Change, room uint64) (_ cell.Checkpoint, saved bool, _ error) {
	export, err := h.config.Store.Export(c.Range.ID)
	if export == nil {
		return c, false, err
	}
	c, err = h.config.Checkpoints.Save(c, export.Rows(), logged, room)
	return c, err == nil, errors.Join(err, export.Close())
}

// ForgetCheckpoint says that the file of a checkpoint has been deleted.
func (h *Host) ForgetCheckpoint(id string) {
	h.checkpoints.saved = slices.DeleteFunc(slices.Clone(h.checkpoints.saved), func(c cell.Checkpoint) bool { return c.ID == id })
	h.changed = true
}

// noRoomToCheckpoint is for cell.StatusReport.NoRoomToCheckpoint.
func (h *Host) noRoomToCheckpoint() []cell.RangeID {
	failed := h.checkpoints.noRoom
	maps.DeleteFunc(failed, func(_ cell.RangeID, at time.Duration) bool { return h.now.Mono >= at+reportNoRoomFor })
	return slices.Sorted(maps.Keys(failed))
}
