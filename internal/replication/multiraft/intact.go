package multiraft

import (
	"slices"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/replication/rejoin"
)

// This file has the ways in which a node can know that a replica's disk is intact. See package rejoin.

// isFirstHolder reports whether no process of this node can have taken part in a range that has yet to start. That is so
// if it was laid out while the map named this process, because whoever has such a map reads nothing from the node's
// earlier ones. See journal/5360.
func (h *Host) isFirstHolder(r cell.Range) bool {
	if _, held := h.roster.ended[r.ID]; held || h.confirmed == nil {
		return false
	}
	own, _ := h.confirmed.Node(h.config.Self)
	p, _ := h.confirmed.RangeAt(r.Bounds) // Its row does not change until it starts.
	return p.ID == r.ID && !p.Started && own.Boot == h.config.Boot && own.BootSince < p.Changed
}

// Seal withdraws the node, at the end of a planned stop. Once the log is synced, it calls save with what the node's next
// process should find in Config.Seal. Processes has the latest of each peer.
func (h *Host) Seal(processes cell.Processes, save func(*rejoin.Seal)) {
	h.Withdraw()
	seal := &rejoin.Seal{Boot: h.config.Boot, Witnesses: map[cell.NodeID]cell.Boot{}, Replicas: map[cell.RangeID]rejoin.SealedReplica{}}
	for node, p := range processes {
		if node != h.config.Self && h.peers.Up(node) {
			seal.Witnesses[node] = p.Boot
		}
	}
	for _, s := range h.roster.seats {
		s.AddTo(seal)
	}
	h.disk.afterSync(func() { save(seal) })
}

// VouchForDisk takes an operator's word that this process began with the disk that the node's last one had.
// Unlike Trust it gives nothing up: each range still needs a majority. It returns false if the node knows better.
func (h *Host) VouchForDisk() bool {
	h.diskVouched = h.roster.whole && !h.config.Log.Damaged()
	h.followVouch()
	return h.diskVouched
}

// forgetLogDamage is a chore. Once every replica has caught up, the disk has all its promises again.
func (h *Host) forgetLogDamage() {
	isBehind := func(s *seat) bool { return !s.Sound() }
	if h.config.Log.Damaged() && !h.replaying && h.roster.complete() && !slices.ContainsFunc(h.roster.seats, isBehind) {
		h.disk.afterSync(func() { h.config.Shell.Background(h.config.Log.ForgetDamage(), func() {}) })
	}
}

// followVouch is also a chore, for the replicas that a split or a new table starts later.
func (h *Host) followVouch() {
	if !h.diskVouched {
		return
	}
	for _, s := range h.roster.seats {
		if _, hadAnother := h.roster.ended[s.Range().ID]; !s.Sound() && !s.installed && !hadAnother {
			s.SetIntact()
			s.wake = 0
		}
	}
}

// unseal must wait for the replay, which brings out the ranges that are hidden in their parents' logs.
func (h *Host) unseal() {
	if h.config.Seal == nil {
		return
	}
	for _, s := range h.roster.seats {
		s.Unseal(h.config.Seal)
	}
}
