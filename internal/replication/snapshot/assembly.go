package snapshot

import (
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/storage/store"
)

// This file is the receiver's side of a copy in pieces.

// piecesPerSource lets a source read one chunk while the receiver writes another.
const piecesPerSource = 2

// An assembly gathers the pieces of one replica. A piece that fails is fetched again from any source.
type assembly struct {
	*arrival
	pieces  int
	repair  bool
	sources []*source
	missing []int // The pieces that are neither finished nor on their way.
	staged  []*store.Import

	progressed time.Duration // When a chunk last came.
	remindAt   time.Duration
	installing bool
	dropped    bool
}

// A source is a node that should have the frozen replica.
type source struct {
	node       cell.NodeID
	fetching   int
	restsUntil time.Duration
	absent     bool // Its last answer was that it does not.
}

// assemble begins to fetch the replica of an offer that has been accepted.
func (r *Receiver) assemble(offer *Message) {
	a := &assembly{arrival: r.admit(offer), pieces: offer.Piece.Of, repair: offer.Repair, progressed: r.node.Now()}
	for _, id := range offer.State.Range.Voters() {
		if id.Node() != r.Self {
			a.sources = append(a.sources, &source{node: id.Node()})
		}
	}
	for i := range a.pieces {
		a.missing = append(a.missing, i)
	}
	r.assemblies = append(r.assemblies, a)
}

// dropSuperseded gives up an assembly in favor of a later offer, if it has stalled or the leader's log no longer leads on from it.
func (r *Receiver) dropSuperseded(offer *Message) {
	for _, a := range slices.Clone(r.assemblies) {
		if a.state.Range.ID != offer.State.Range.ID || a.installing || sameEntry(a.state, offer.State) && offer.Piece.Of != 0 {
			continue
		}
		isGivenUp := cell.TrustEpochOf(offer.State.Term) > cell.TrustEpochOf(a.state.Term)
		if !a.hasSource() || r.node.Now()-a.progressed >= stallLimit || offer.LogStart > a.state.Index || isGivenUp {
			r.drop(a)
		}
	}
}

// hasSource reports whether any node may still have the frozen replica.
func (a *assembly) hasSource() bool {
	return slices.ContainsFunc(a.sources, func(s *source) bool { return !s.absent })
}

// advance fetches more pieces, or ends an assembly. It returns the sooner of wake and the time at which it has more to do.
func (r *Receiver) advance(a *assembly, wake time.Duration) time.Duration {
	now, fetching := r.node.Now(), a.pieces-len(a.missing)-len(a.staged)
	r.remind(a)
	switch {
	case a.installing:
	case len(a.staged) == a.pieces:
		r.install(a)
	case now-a.progressed >= keptFor, now-a.progressed >= stallLimit && !a.hasSource():
		r.drop(a)
	default:
		for limit := 1; limit <= piecesPerSource; limit++ {
			for _, s := range a.sources {
				if len(a.missing) == 0 || fetching > 0 && r.node.Pressed() {
					return wake
				}
				if now < s.restsUntil {
					wake = min(wake, s.restsUntil)
				} else if s.fetching < limit && r.node.Hears(s.node) {
					r.fetch(a, s)
					fetching++
				}
			}
		}
	}
	return wake
}

// remind has every source keep its frozen replica and its log, even one that is not being asked for pieces. Any of them
// may be the leader by the end of the copy.
func (r *Receiver) remind(a *assembly) {
	if now := r.node.Now(); now >= a.remindAt {
		a.remindAt = now + firstFetch/2
		for _, s := range a.sources {
			if r.node.Hears(s.node) {
				r.node.SendSnapshotMessage(s.node, &Message{Step: Fetch, State: a.state})
			}
		}
	}
}

func (r *Receiver) fetch(a *assembly, s *source) {
	piece := store.Piece{Number: a.missing[0], Of: a.pieces}
	a.missing = a.missing[1:]
	s.fetching++
	t := &incoming{arrival: a.arrival, id: r.node.Random(), from: s.node, of: a, source: s, piece: piece.Number}
	t.staged, t.deadline = r.store.ImportPiece(t.id, *a.state, piece), r.node.Now()+stallLimit
	r.transfers = append(r.transfers, t)
	r.node.SendSnapshotMessage(s.node, &Message{Step: Fetch, Transfer: t.id, State: a.state, Piece: piece, Repair: a.repair})
}

// giveBack notes that the transfer of a piece has failed. A source that stalled rests for longer, so that it does not take
// the last piece again and again.
func (a *assembly) giveBack(t *incoming, now time.Duration) {
	a.missing = append(a.missing, t.piece)
	a.received -= t.bytes
	t.source.restsUntil = now + coolDown
	if now >= t.deadline {
		t.source.restsUntil = now + stallLimit/10
	}
}

func (r *Receiver) install(a *assembly) {
	whole, pieces := r.store.Import(r.node.Random(), *a.state), a.staged
	a.installing, a.staged = true, []*store.Import{whole}
	var noSpace bool
	r.node.Background(func() error {
		err := whole.Assemble(pieces)
		if noSpace = store.IsNoSpace(err); noSpace {
			return nil
		}
		return err
	}, func() {
		if noSpace || !r.installer.Wants(a.state) {
			r.drop(a)
			return
		}
		a.staged = nil
		r.installer.Install(a.state, whole, func() { r.drop(a) })
	})
}

// drop ends an assembly, and deletes what it has staged. The transfers of its pieces end once they are idle.
func (r *Receiver) drop(a *assembly) {
	for _, piece := range a.staged {
		r.node.Background(piece.Discard, func() {})
	}
	a.dropped, a.staged = true, nil
	r.assemblies = slices.DeleteFunc(r.assemblies, func(other *assembly) bool { return other == a })
	r.dismiss(a.arrival)
}
