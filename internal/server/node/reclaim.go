package node

import (
	"time"

	"github.com/cellstone/cellstone/internal/replication/multiraft"
)

const (
	reclaimEvery = 2 * time.Second

	// The store rests for three times as long as it has worked, up to this, unless it has a whole replica to free. Deletes that come
	// meanwhile free nothing, and the cell may be refusing every write. See journal/bugs/6740.
	maxReclaimRest = 10 * time.Second

	// ledFor is how long all the node's ranges must have had leaders before it deletes a damaged store. A deposed leader has
	// stepped down, and been forgotten, by then.
	ledFor = 30 * time.Second
)

// reclaimSpace frees what it can while the disk is short of space.
func (p *plane) reclaimSpace() {
	unledAt, restedAt := time.Now(), time.Now()
	for {
		now, err := await(p.ctx, p.loop, time.After(reclaimEvery))
		if err != nil {
			return
		}
		if led, _ := ask(p.ctx, p.loop, (*multiraft.Host).AllRangesAreLed); !led {
			unledAt = now
		}
		short, _ := ask(p.ctx, p.loop, (*multiraft.Host).ShortOfSpace)
		if p.store.SetShortOfSpace(short); !short {
			continue
		}
		if now.Sub(unledAt) >= ledFor {
			p.deleteDamaged()
		}
		if now.After(restedAt) || p.store.HasErasedReplicas() {
			p.reclaimStore()
			restedAt = time.Now().Add(min(3*time.Since(now), maxReclaimRest))
		}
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
