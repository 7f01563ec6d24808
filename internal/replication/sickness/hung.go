package sickness

import (
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
)

// This file has the rules for a disk that hangs. A write that has not returned gives no sample, so there are no windows
// to judge, and one long wait must be enough for a verdict.
//
// Heavy load saturates every replica's disk, and each then has long waits at moments of its own. So a wait is compared
// with the longest that the peers have lately had. See journal/651.

// hungAfter is how long a write may take, or an entry may wait for room in the store, before the disk counts as hung.
const hungAfter = time.Second

// longestExcused is the wait beyond which a node is sick whatever its peers report. Its ranges may have healthy
// replicas even if most of its peers have hung too. Clients wait for the log, and hardly notice the store.
var longestExcused = [resourceCount]time.Duration{LogWait: hungAfter, StoreWait: 5 * time.Second}

// DiskWaits says for how long the node has been waiting for its disk, at one moment.
type DiskWaits struct {
	Log   time.Duration // For the sync that is under way.
	Store time.Duration // For the oldest write or read that is under way, or for room in the write buffers.
	Read  time.Duration // For that read alone.
}

// NoteDiskWaits takes the present waits. Leeway is the part of them that a wait for a processor may explain.
func (d *Detector) NoteDiskWaits(now time.Duration, waits DiskWaits, leeway time.Duration) {
	d.noteWait(now, LogWait, waits.Log-leeway)
	d.noteWait(now, StoreWait, waits.Store-leeway)
	d.window.longestRead = max(d.window.longestRead, waits.Read-leeway)
}

// Hung reports whether either wait shows a hung disk, whatever the peers' disks are doing.
func (w DiskWaits) Hung(leeway time.Duration) bool { return max(w.Log, w.Store)-leeway >= hungAfter }

// longestLeadersWait gives peers that are as slow the time to say that they are sick too. It leaves time for a transfer
// within the 2 s for which a hung disk may stall a range. See journal/bugs/1580.
const longestLeadersWait = 1500 * time.Millisecond

// TooLongToLead reports whether either wait is so long that any fit peer should take over, whatever its syncs were like.
func (w DiskWaits) TooLongToLead(leeway time.Duration) bool {
	return max(w.Log, w.Store)-leeway >= longestLeadersWait
}

func (d *Detector) noteWait(now time.Duration, resource Resource, wait time.Duration) {
	d.peaks[resource].add(now, wait)
	if wait >= hungAfter {
		d.judgeWait(now, resource, wait)
	}
}

// NoteOverdueEntry says that a majority of some range has had an entry on disk for a long time, while this node, which
// leads the range, has not. That shows a hung disk sooner than hungAfter does.
func (d *Detector) NoteOverdueEntry(now, overdue time.Duration) { d.judgeWait(now, LogWait, overdue) }

// judgeWait makes the node sick at once, unless its peers have had such waits too. One wait is weak evidence, so it
// never lengthens a probation.
func (d *Detector) judgeWait(now time.Duration, resource Resource, wait time.Duration) {
	peersWait, _ := d.peersDelay(resource)
	if wait > slowFactor*peersWait || wait >= longestExcused[resource] {
		d.hungUntil = now + firstProbation
		for _, p := range d.peers {
			p.wasAsSlow = hungAfter <= wait && wait < slowestShared && wait <= slowFactor*p.delays[LogWait]
		}
	}
}

// IsNoWorseThan reports whether this node is sick only for a long wait, during which a peer had about as long a sync. Such
// a peer looks well for a moment before and after this node does, but would be no better a leader. See journal/bugs/1571.
func (d *Detector) IsNoWorseThan(node cell.NodeID, now time.Duration) bool {
	p := d.findPeer(node)
	return p != nil && p.wasAsSlow && now < d.hungUntil && now >= d.probation.end
}

// SyncTime returns the longest that a peer's syncs have lately taken, or zero if it has not said.
func (d *Detector) SyncTime(node cell.NodeID) time.Duration {
	if p := d.findPeer(node); p != nil {
		return p.delays[LogWait]
	}
	return 0
}

// OwnSyncTime returns what this node's heartbeats say of its syncs.
func (d *Detector) OwnSyncTime(now time.Duration) time.Duration { return d.peaks[LogWait].value(now) }

// HangsBeside reports whether these waits show a disk that hangs, and that is several times worse than a peer's.
func (d *Detector) HangsBeside(node cell.NodeID, waits DiskWaits, leeway time.Duration) bool {
	p := d.findPeer(node)
	if p == nil {
		return false
	}
	own, theirs := waits.Log-leeway, p.delays[LogWait]
	if waits.Store-leeway >= longestExcused[StoreWait] {
		own = max(own, waits.Store-leeway)
	}
	if p.delays[StoreWait] >= hungAfter {
		theirs = max(theirs, p.delays[StoreWait])
	}
	return own >= hungAfter && own > slowFactor*theirs
}

// slowestShared is the longest wait for a disk that still works, if every disk is that slow.
const slowestShared = 5 * time.Second

// SharesSlowDisks reports whether this node's disk is slow but works, and most of its peers' disks are about as slow.
func (d *Detector) SharesSlowDisks(now time.Duration) bool {
	own := max(d.peaks[LogWait].value(now), d.peaks[StoreWait].value(now))
	alike := 0
	for _, p := range d.peers {
		if slowFactor*max(p.delays[LogWait], p.delays[StoreWait]) >= own {
			alike++
		}
	}
	return own >= hungAfter && own < slowestShared && 2*alike > len(d.peers)
}
