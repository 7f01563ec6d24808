package node

import (
	"context"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cellstone/cellstone/internal/replication/multiraft"
	"github.com/cellstone/cellstone/internal/storage/eval"
	"github.com/cellstone/cellstone/internal/storage/raftlog"
	"github.com/cellstone/cellstone/internal/storage/reserve"
	"github.com/cellstone/cellstone/internal/storage/store"
)

// The node divides its disk's free space by these lines, in terms of --min-free-space:
//
//	below 3/2   tasks may not start, and those that use much space are ended (see runner)
//	below 1     host.Low: clients' writes are refused, except deletes
//	below 1/2   host.Exhausted: deletes are refused too
//	below 1/8   compactions and snapshots are given up, and their files deleted
//	none        the log and the store live on their reserve (see package reserve)
//	            host.Depleted, once only the file for a restart is left of it: entries are rationed
//	            host.Spent, once the log has taken that file too: no backlog may fill it
//
// The space between two lines is the time in which to react to the first. The first three lines are raised by the space that
// the store's compactions may need, so that deletes still free space after writes have stopped.

const checkSpaceEvery = 500 * time.Millisecond

// logPool names the reserve's files for the log.
const logPool = "log"

// taskFloor returns the free space that tasks must leave.
func (c Config) taskFloor() uint64 { return uint64(c.MinFreeSpace) * 3 / 2 }

// storeFloor returns the free space that compactions and snapshots must leave, for the log and for flushes.
func (c Config) storeFloor() uint64 { return uint64(c.MinFreeSpace) / 8 }

// newReserve returns the file system for the log and the store.
func newReserve(ctx context.Context, cfg Config, fs vfs.FS, onShortage func()) *reserve.FS {
	// A segment ends with the write that takes it past its size, so each file has room for the largest entry beyond
	// that. A start takes one file and gives one back, which leaves two for the log to go on in.
	// A very short log gets more, so that it can go on for a mebibyte.
	segment := raftlog.SegmentSize(int64(cfg.LogSize))
	log := reserve.Pool{
		Name: logPool, FileSize: segment + eval.MaxEntrySize, Files: int(min(max((1<<20)/segment, 3), 16)),
		Serves:  func(path string) bool { return filepath.Dir(path) == filepath.Join(cfg.DataDir, logDir) },
		Padding: func(string) byte { return 0 },
	}
	// Each time Pebble opens, it creates four small files: a manifest, a marker, its options and an empty log. The
	// manifest takes a few hundred bytes for each table file. It deletes the last start's files only afterwards, and
	// keeps one old manifest.
	metadata := reserve.Pool{
		Name: "store", FileSize: 1 << 20, Files: 12, Padding: store.Padding,
		Serves: func(path string) bool {
			isData := filepath.Ext(path) == ".sst" || filepath.Ext(path) == ".blob"
			return filepath.Dir(path) == filepath.Join(cfg.DataDir, storeDir) && !isData
		},
	}
	config := reserve.Config{FS: fs, Dir: filepath.Join(cfg.DataDir, reserveDir), OnShortage: onShortage}
	config.Expendable = store.Expendable
	if !cfg.NoDiskReserve {
		config.Pools = []reserve.Pool{log, metadata}
	}
	return reserve.New(ctx, config)
}

// noteShortage has the free space checked at once, because a write has found none.
func (p *plane) noteShortage() {
	select {
	case p.shortages <- struct{}{}:
	default:
	}
}

// watchSpace tells the host how full the disk is. It has a goroutine of its own, because a call to the store may be
// waiting for space.
func (p *plane) watchSpace() {
	ticker := time.NewTicker(checkSpaceEvery)
	defer ticker.Stop()
	for was := multiraft.Roomy; p.ctx.Err() == nil; {
		was = p.checkSpace(was)
		select {
		case <-p.ctx.Done():
		case <-p.shortages:
		case <-ticker.C:
		}
	}
}

func (p *plane) checkSpace(was multiraft.Space) multiraft.Space {
	usage, err := p.fs.GetDiskUsage(p.cfg.DataDir)
	if err != nil {
		return was
	}
	free, minimum := usage.AvailBytes, uint64(p.cfg.MinFreeSpace)
	spare := free - min(free, p.cfg.forAll(p.compactionRoom.Load()))
	now := max(space(free, minimum, was), min(space(spare, minimum, was), multiraft.Low))
	room := multiraft.SnapshotRoom{Usual: p.cfg.shareOf(spare - min(spare, minimum)), Needed: free - min(free, p.cfg.storeFloor())}
	p.post(func() { p.host.SetSnapshotRoom(room) })
	// A disk that is out of inodes or quota still reports free blocks, and only a failed write shows that it is full.
	starved := now != multiraft.Exhausted && (p.reserve.Waiting() || reserve.IsNoSpace(p.reserve.Refill()))
	if starved {
		now = multiraft.Exhausted
	}
	if (starved || free < p.cfg.storeFloor()) && p.reserve.NearlyUsedUp(logPool) {
		now = multiraft.Depleted
		if p.reserve.UsedUp(logPool) {
			now = multiraft.Spent
		}
	}
	if now != was {
		p.cfg.Logger.Warn("free space has crossed a limit", "free", usage.AvailBytes, "low", now != multiraft.Roomy,
			"reserve_nearly_gone", now >= multiraft.Depleted)
		p.post(func() { p.host.SetSpace(now) })
	}
	return now
}

// space grades the disk's free space. Leaving Low takes a margin, so that a
// disk near the line does not flap.
func space(free, minimum uint64, was multiraft.Space) multiraft.Space {
	switch {
	case free < minimum/2:
		return multiraft.Exhausted
	case free < minimum || was != multiraft.Roomy && free < minimum+minimum/8:
		return multiraft.Low
	}
	return multiraft.Roomy
}
