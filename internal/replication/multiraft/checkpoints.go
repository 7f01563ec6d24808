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

const (
	// retryCheckpointAfter is the pause after a checkpoint has found no room.
	retryCheckpointAfter = 10 * time.Second

	// reportNoRoomFor is how long such a failure is reported. While the checkpoint is wanted, it fails again sooner.
	reportNoRoomFor = 3 * retryCheckpointAfter
)

// checkpoints is what a host knows of its folder of checkpoints.
type checkpoints struct {
	saved  []cell.Checkpoint
	saving bool
	noRoom map[cell.RangeID]time.Duration // When each last failed for that reason.
}

// A checkpointName is the ID of the checkpoint of a replica whose log ends at some entry.
type checkpointName struct {
	last raftlog.Position
	id   string
}

// checkpointID names the checkpoint of a replica as it is now.
func (s *seat) checkpointID() string {
	if last := s.LastEntry(); s.checkpoint.last != last {
		// Restored disks use the same terms and indexes again, but not with the same clock.
		_, clock := s.LoggedChanges()
		sum := xxhash.Sum64String(fmt.Sprint(s.ID(), last, clock))
		s.checkpoint = checkpointName{last: last, id: fmt.Sprintf("%d-%012x", s.Range().ID, sum>>16)}
	}
	return s.checkpoint.id
}

// has reports whether all that a replica holds is in a durable checkpoint.
func (c *checkpoints) has(s *seat) bool {
	id := s.checkpointID()
	return slices.ContainsFunc(c.saved, func(saved cell.Checkpoint) bool { return saved.ID == id && !saved.Damaged })
}

// ensureCheckpoint reports whether a replica has a checkpoint. If not, it starts to save one.
func (h *Host) ensureCheckpoint(s *seat) bool {
	c := &h.checkpoints
	if c.has(s) {
		return true
	}
	failedAt, failed := c.noRoom[s.Range().ID]
	mayRetry := h.now.Mono >= failedAt+retryCheckpointAfter && h.finalSave == nil // A node that is stopping tries each once.
	if !c.saving && (!failed || mayRetry) {
		h.saveCheckpoint(s)
	}
	return false
}

func (h *Host) saveCheckpoint(s *seat) {
	c, id := &h.checkpoints, s.Range().ID
	logged, clock := s.LoggedChanges()
	described := cell.Checkpoint{
		ID: s.checkpointID(), Range: s.Range(), Table: h.tables[s.start.Table].Name,
		Saved: time.UnixMicro(int64(h.now.Wall)).UTC(), LastWrite: int64(clock),
	}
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
			c.remove(described.ID) // It may replace one that was damaged.
			c.saved = append(c.saved, described)
			h.reviewOrphans() // Nothing asks again for these, and the chores would save only one in each round.
			h.dropAbandoned()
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

func (c *checkpoints) remove(id string) {
	c.saved = slices.DeleteFunc(c.saved, func(saved cell.Checkpoint) bool { return saved.ID == id })
}

// ForgetCheckpoint says that an operator has had the file of a checkpoint deleted.
func (h *Host) ForgetCheckpoint(id string) {
	h.releaseOrphan(id)
	h.checkpoints.remove(id)
	h.changed = true
}

// describeCheckpoints is for cell.StatusReport.Checkpoints.
func (h *Host) describeCheckpoints() []cell.Checkpoint {
	described := slices.Clone(h.checkpoints.saved)
	for i, c := range described {
		s := h.roster.byID[c.Range.ID]
		described[i].Pending = s != nil && s.checkpointID() == c.ID
	}
	return described
}

// noRoomToCheckpoint is for cell.StatusReport.NoRoomToCheckpoint.
func (h *Host) noRoomToCheckpoint() []cell.RangeID {
	failed := h.checkpoints.noRoom
	maps.DeleteFunc(failed, func(_ cell.RangeID, at time.Duration) bool { return h.now.Mono >= at+reportNoRoomFor })
	return slices.Sorted(maps.Keys(failed))
}
