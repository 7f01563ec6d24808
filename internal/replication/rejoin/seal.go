package rejoin

import (
	"slices"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/storage/raftlog"
)

// A Seal is what a process leaves on its disk when it stops in a planned way, after its last message. A disk that
// matches it has every promise of that process, so it is intact unless another process has made promises since.
//
// The witnesses rule that out. With the sealed node they are a majority, so a later process cannot have rejoined without
// asking one of them. Each must answer, because a later process may have started from a copy of this very seal.
// See journal/5361.
type Seal struct {
	Boot      cell.Boot                      `json:"boot"`
	Witnesses map[cell.NodeID]cell.Boot      `json:"witnesses"` // The peers that were up.
	Replicas  map[cell.RangeID]SealedReplica `json:"replicas"`
}

// A SealedReplica is the last state of a replica that had every promise of its node.
type SealedReplica struct {
	Term uint64           `json:"term"`
	Last raftlog.Position `json:"last"`
	Warm bool             `json:"warm,omitempty"`
}

// AddTo puts the replica in a seal, unless its disk may be old.
func (q *Inquiry) AddTo(seal *Seal, own Testimony) {
	if (q.Sound() || q.intact) && !own.Refilled {
		seal.Replicas[own.Range.ID] = SealedReplica{Term: own.Term, Last: own.Last, Warm: q.warm}
	}
}

// Unseal takes the seal that the node has found on its disk, if the replica is as that says.
func (q *Inquiry) Unseal(seal *Seal, own Testimony) {
	if r, ok := seal.Replicas[own.Range.ID]; ok && r.Term == own.Term && r.Last == own.Last {
		q.seal = seal
	}
}

// sealHolds reports whether the seal's witnesses have shown that this process is the first since it was made.
func (q *Inquiry) sealHolds(own Testimony) bool {
	if q.seal == nil {
		return false
	}
	sealed, present := append([]cell.Range{*own.Range}, own.Proposed...), q.generations(own)
	if present[0].Generation > sealed[len(sealed)-1].Generation {
		return false // The voters in between are not known.
	}
	generations := slices.Concat(sealed, present)
	for _, r := range generations {
		for _, id := range r.Voters() {
			boot, named := q.seal.Witnesses[id.Node()]
			if t := q.answers[id.Node()]; named && (t.Boot != boot || t.OtherAsker > q.seal.Boot) {
				return false
			}
		}
	}
	return allHaveQuorum(generations, func(node cell.NodeID) bool { return node == q.self.Node() || q.seal.Witnesses[node] != 0 })
}

// staysWarm reports whether the replica was warm when it was sealed, and makes a majority with warm witnesses.
func (q *Inquiry) staysWarm(own Testimony) bool {
	isWarm := func(node cell.NodeID) bool {
		return node == q.self.Node() || q.answers[node].Sound && q.answers[node].Warm
	}
	return q.sealHolds(own) && q.seal.Replicas[own.Range.ID].Warm && allHaveQuorum(q.generations(own), isWarm)
}

// A Witness is a process as it answers questions about any range. It remembers who has asked.
type Witness struct {
	Boot   cell.Boot
	askers map[cell.NodeID]latestTwo
}

type latestTwo struct{ latest, second cell.Boot }

// Sign makes a testimony the answer to a node's question.
func (w *Witness) Sign(t *Testimony, asker cell.NodeID, q Question) {
	known := w.askers[asker]
	t.Nonce, t.Boot, t.OtherAsker = q.Nonce, w.Boot, known.second
	if q.Boot == known.latest {
		return
	}
	t.OtherAsker = known.latest
	if w.askers == nil {
		w.askers = map[cell.NodeID]latestTwo{}
	}
	w.askers[asker] = latestTwo{max(q.Boot, known.latest), max(min(q.Boot, known.latest), known.second)}
}
