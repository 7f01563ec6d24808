package node

import (
	"time"

	"github.com/cellstone/cellstone/internal/replication/multiraft"
)

const (
	// The store rests for three times as long as it has worked, within these limits.
	minReclaimRest = 2 * time.Second
	maxReclaimRest = 2 * time.Minute

	// ledFor is how long all the node's ranges must have had leaders before it deletes a damaged store. A deposed leader has
	// stepped down, and been forgotten, by then.
	ledFor = 30 * time.Second
)

// reclaimSpace frees what it can while the disk is short of space.
func (p *plane) reclaimSpace() {
	unledAt := time.Now()
	for rest := minReclaimRest; ; {
		if _, err := await(p.ctx, p.loop, time.After(rest)); err != nil {
			return
		}
		began := time.Now()
		if led, _ := ask(p.ctx, p.loop, (*multiraft.Host).AllRangesAreLed); !led {
			unledAt = began
		}
		short, _ := ask(p.ctx, p.loop, (*multiraft.Host).ShortOfSpace)
		p.store.SetShortOfSpace(short)
		if short && began.Sub(unledAt) >= ledFor {
			p.deleteDamaged()
		}
		if short {
			p.reclaimStore()
		}
		rest = min(max(3*time.Since(began), minReclaimRest), maxReclaimRest)
	}
}

func (p *plane) reclaimStore() {
	usage, err := p.fs.GetDiskUsage(p.cfg.DataDir)
	if err != nil || p.reserve.Waiting() {
		return
	}
	room := usage.AvailBytes - min(usage.AvailBytes, p.cfg.storeFloor())
	if err := p.store.Reclaim(p.ctx, room); err != nil {
		p.fail(err)
	}
}

// deleteDamaged deletes what setAsideIfDamaged has kept.
func (p *plane) deleteDamaged() {
	for _, dir := range []string{storeDir, logDir} {
		path := p.fs.PathJoin(p.cfg.DataDir, dir+damagedSuffix)
		if _, err := p.fs.Stat(path); err != nil {
			continue
		}
		p.cfg.Logger.Warn("deleting damaged files, because the disk is short of space and their ranges are served without them", "folder", path)
		if err := p.fs.RemoveAll(path); err != nil {
			p.cfg.Logger.Error("cannot delete the damaged files", "error", err)
		}
	}
}
