package multiraft

import (
	"slices"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/replication/rejoin"
)

// This file has the ways in which a node can know that a replica's disk is intact. See package rejoin.

// namedSince returns the version from which a map has named this process as its node's latest, if it does.
func (h *Host) namedSince(m *cell.Map) (version uint64, named bool) {
	own, ok := m.Node(h.config.Self)
	return own.BootSince, ok && own.Boot == h.config.Boot && own.BootSince <= m.Version
}

// isFirstHolder reports whether no process of this node can have taken part in a range. That is so if its table was laid
// out while the map named this process, because whoever has such a map reads nothing from the node's earlier ones.
// See journal/bugs/5360.
func (h *Host) isFirstHolder(r cell.Range) bool {
	if _, held := h.roster.ended[r.ID]; held || h.firstNamedIn == nil {
		return false
	}
	since, named := h.namedSince(h.confirmed)
	if first, _ := h.namedSince(h.firstNamedIn); !named || since != first {
		return false // It has been replaced, or the two maps are from different histories.
	}
	if _, hadTable := h.firstNamedIn.TableByID(r.Bounds.Table); !hadTable {
		return true
	}
	p, _ := h.confirmed.RangeAt(r.Bounds) // Its row does not change until it starts.
	return p.ID == r.ID && !p.Started && since < p.Changed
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
	h.diskVouched = !h.hasLostDisk()
	h.followVouch()
	return h.diskVouched
}

// hasLostDisk reports whether the node knows that its disk was emptied or damaged, and has yet to catch up.
func (h *Host) hasLostDisk() bool {
	return !h.roster.whole || h.config.Log.Damaged() || h.refilling
}

// hasCaughtUp reports whether every replica has. The disk then has all its promises, whatever it had lost.
func (h *Host) hasCaughtUp() bool {
	isBehind := func(s *seat) bool { return !s.Sound() }
	return !h.replaying && h.roster.complete() && !slices.ContainsFunc(h.roster.seats, isBehind)
}

// noteCaughtUp is a chore.
func (h *Host) noteCaughtUp() {
	if !h.hasLostDisk() || !h.hasCaughtUp() {
		return
	}
	h.refilling = false
	if h.config.Log.Damaged() {
		h.disk.afterSync(func() { h.config.Shell.Background(h.config.Log.ForgetDamage(), func() {}) })
	}
}

// followVouch is also a chore, for the replicas that a split or a new table starts later.
func (h *Host) followVouch() {
	if !h.diskVouched {
		return
	}
	for _, s := range h.roster.seats {
		if _, hadAnother := h.roster.ended[s.Range().ID]; !s.Sound() && !hadAnother {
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
