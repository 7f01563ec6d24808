package membership

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cellstone/cellstone/internal/control/controller"
	"github.com/cellstone/cellstone/internal/model/cell"
)

// This file stops nodes that have gone on with a history that `cellstone node trust` gave up.
//
// If those nodes include a majority of the metadata range, they elect a controller of their own, and nothing on their
// disks tells of the trust. So greetings and the fleet's map carry the metadata range's cell.TrustEpoch, and whoever
// learns of a later epoch than its controller's tells that controller. The controller then reads from a majority.
// Within one history no majority confirms a leader after another was elected in a later term. So a read that succeeds
// proves that there are two histories, and that this is the earlier one. A node that merely missed the trust is never
// stopped.
//
// The controller and its followers then note that in their folders, save checkpoints, and never take part again. The other nodes that
// followed it only exit. When they restart, their replicas wait for the trusted controller, which checks them one by
// one. Nothing is erased. See journal/bugs/935.

var errFollowedRival = errors.New("this node followed a cell controller that `cellstone node trust` had given up; " +
	"start it again, and it will look for the trusted one")

// A rivalry is the proof that a controller served after a trust that it had no part in.
type rivalry struct {
	Controller cell.NodeID     `json:"controller"`
	Term       uint64          `json:"term"`
	Trusted    cell.TrustEpoch `json:"trusted"`
}

// trustWatch is what a process knows of trusts of the metadata range.
type trustWatch struct {
	logged  epochMax // By this node's own replica.
	heard   epochMax // From other nodes, and from the fleet's map.
	doubt   signal
	verdict chan error // Why the process must end. It holds one.
}

// An epochMax is the highest epoch that it has been given.
type epochMax struct{ value atomic.Uint64 }

func (e *epochMax) get() cell.TrustEpoch { return cell.TrustEpoch(e.value.Load()) }

func (e *epochMax) raise(to cell.TrustEpoch) {
	for old := e.get(); old < to; old = e.get() {
		e.value.CompareAndSwap(uint64(old), uint64(to))
	}
}

// noteStatusReport keeps what a status report shows of the metadata range. The saved map may be older than that.
func (w *trustWatch) noteStatusReport(statusReport *cell.StatusReport) {
	if len(statusReport.Replicas) > 0 && statusReport.Replicas[0].Range.ID == cell.GroupRange {
		w.logged.raise(statusReport.Replicas[0].LoggedEpoch)
	}
}

// storesData reports whether the node is one that the restore of a cell stops and puts back. Any other may remember a
// trust that the operator has undone, so it takes no part in this protocol.
func (m *Member) storesData() bool {
	current := m.Map()
	if current == nil {
		return false
	}
	own, _ := current.Node(m.self)
	return own.Pool == cell.PoolCheckout
}

// sharedEpoch is what the node tells its peers of its TrustEpoch.
func (m *Member) sharedEpoch() cell.TrustEpoch {
	if !m.storesData() {
		return 0
	}
	return m.TrustEpoch()
}

// forgetUnsharedTrust takes out of a new copy of a peer's map a trust that the peer did not share, because it is no
// storage node. The copy's stamp changes too, so the controller's map will replace it.
func forgetUnsharedTrust(found *cell.Map, shared cell.TrustEpoch) {
	if found.Group().TrustEpoch > shared {
		found.Ranges[0].TrustEpoch = shared
		found.Ranges[0].Changed = 1
	}
}

// TrustEpoch returns the latest epoch in which this node has seen the metadata range have a leader. The node must have
// joined its cell. It never blocks.
func (m *Member) TrustEpoch() cell.TrustEpoch {
	epoch := max(m.Map().Group().TrustEpoch, m.trusts.logged.get())
	if leader, term := m.plane.Group(); leader != 0 {
		epoch = max(epoch, cell.TrustEpochOf(term))
	}
	return epoch
}

// noteTrustEpoch takes an epoch in which somebody has seen the metadata range have a leader. It never blocks.
func (m *Member) noteTrustEpoch(epoch cell.TrustEpoch) {
	if epoch > 0 && m.storesData() {
		m.trusts.heard.raise(epoch)
		m.trusts.doubt.raise()
	}
}

// watchForTrusts ends with an error once this node is shown to follow a controller that was given up.
func (m *Member) watchForTrusts(ctx context.Context) error {
	var retry <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return nil
		case err := <-m.trusts.verdict:
			return err
		case <-m.trusts.doubt:
		case <-retry:
		}
		retry = nil
		latest := max(m.trusts.heard.get(), m.sharedEpoch())
		leader, term := m.plane.Group()
		followed := cell.TrustEpochOf(term)
		if leader == 0 {
			followed = m.sharedEpoch()
		}
		switch {
		case followed >= latest:
			continue
		case leader == m.self:
			if proof, ok := m.proveRivalry(ctx, latest); ok {
				return m.stopRivals(ctx, proof)
			}
		default:
			_ = m.askController(ctx, briefly, "note-trust", latest, nil) // It is repeated until this node has caught up.
		}
		retry = time.After(m.knockEvery())
	}
}

// proveRivalry reports whether a majority still confirms this node as the leader, in a term from before an epoch.
func (m *Member) proveRivalry(ctx context.Context, trusted cell.TrustEpoch) (_ rivalry, ok bool) {
	ctx, cancel := context.WithTimeout(ctx, patiently.attempt)
	defer cancel()
	s := m.cellController.Load()
	if s == nil || s.Inspect(ctx, func(*controller.Core, time.Time) {}) != nil {
		return rivalry{}, false
	}
	leader, term := m.plane.Group() // The read was confirmed in this term or an earlier one.
	return rivalry{Controller: m.self, Term: term, Trusted: trusted}, leader == m.self && cell.TrustEpochOf(term) < trusted
}

// stopRivals tells every node of the proof, and returns the error with which this one ends.
func (m *Member) stopRivals(ctx context.Context, proof rivalry) error {
	err := m.markGivenUp(givenUp{rivalry: proof})
	current := m.Map()
	var addrs []string
	for _, n := range current.Nodes {
		addrs = append(addrs, n.Addr)
	}
	_ = slices.Collect(gather(ctx, addrs, func(ctx context.Context, addr string) (none, error) {
		return nil, m.peers.call(ctx, greetTimeout, addr, inCell(current.CellID, "rivalry"), proof, nil)
	}))
	return err
}

// answerRivalry judges a proof before it answers, while the controller still runs and this node still follows it.
func (m *Member) answerRivalry(_ context.Context, proof rivalry) (none, error) {
	leader, term := m.plane.Group()
	switch {
	case m.self == proof.Controller:
	case leader == proof.Controller && term == proof.Term:
		m.trusts.end(m.markGivenUp(givenUp{rivalry: proof}))
	case m.storesData() && m.whereIsController() == proof.Controller && m.sharedEpoch() < proof.Trusted:
		m.trusts.end(errFollowedRival)
	}
	return nil, nil
}

func (w *trustWatch) end(err error) {
	select {
	case w.verdict <- err:
	default:
	}
}
