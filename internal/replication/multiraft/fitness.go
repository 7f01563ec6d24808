package multiraft

import (
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/replication/admission"
	"github.com/cellstone/cellstone/internal/replication/liveness"
	"github.com/cellstone/cellstone/internal/replication/sickness"
)

// Space is how much room is left on the node's disk.
type Space int

// With Low space a node stops leading and counts against new writes. Once it
// is Exhausted it counts against deletes too, and takes only the entries that
// cannot be committed without it. Once it is Depleted, most of its reserve is
// gone too: its ranges ration those entries, and it takes no long backlog.
// Once it is Spent, its log is in the last file of the reserve.
const (
	Roomy Space = iota
	Low
	Exhausted
	Depleted
	Spent
)

// SnapshotRoom is how many more bytes of snapshots a disk can take.
type SnapshotRoom struct {
	Usual  uint64 // Before its space is Low.
	Needed uint64 // For a range that has no majority without this node.
}

// fitness decides whether this node should lead.
type fitness struct {
	space      Space
	room       SnapshotRoom
	strain     admission.Strain
	leaving    bool
	wrongClock bool          // The wall clock is far from the cell time.
	sickness   cell.Sickness // The sickness detector's latest verdict.

	backlogShare uint64 // See reviewBacklog.
}

// impaired reports whether the node is a poor place for replicas, as well as for leaders.
func (f *fitness) impaired() bool { return f.space != Roomy || f.leaving }

// NoteCPU tells the host how long its process has had to wait for a processor.
func (n *nodeState) NoteCPU(sample sickness.CPUSample) { n.detector.NoteCPU(sample) }

// SetClients tells the host how many clients are connected to the node.
func (n *nodeState) SetClients(clients int) { n.peers.SetClients(clients) }

// NoteRoundTrip takes a slow round trip to a peer, which the transport has kept the heartbeats from suffering.
func (n *nodeState) NoteRoundTrip(peer cell.NodeID, roundTrip time.Duration) {
	n.detector.NoteRoundTrip(peer, roundTrip)
}

// reviewFitness updates what the node's heartbeats say of it, and reports whether its sickness has changed.
func (n *nodeState) reviewFitness(waits sickness.DiskWaits, load admission.LoadLevel) (changed bool) {
	n.fitness.wrongClock = n.clock.WallIsWrong(n.reading)
	changed = n.reviewSickness(waits)
	n.peers.SetFitness(n.fitness.advertised())
	n.peers.SetLoadLevel(load)
	return changed
}

// reviewSickness brings the verdict on this node up to date. The heartbeats of a sick node say that it is unfit. Its
// leaders then transfer their leaderships, no leader transfers one to it, and it campaigns only if no other node does.
func (n *nodeState) reviewSickness(waits sickness.DiskWaits) (changed bool) {
	now := n.now.Mono
	if n.peers.SomePeerIsHurt() {
		n.detector.NoteOverloadedPeer(now)
	}
	n.detector.NoteDiskWaits(now, waits, n.diskLeeway())
	n.detector.Advance(now, time.Duration(n.peers.Distance()))
	verdict := n.detector.Sickness(now)
	switch {
	case verdict == n.fitness.sickness:
		return false
	case verdict == "":
		n.config.Logger.Info("this node is well again, and may lead")
	default:
		n.config.Logger.Warn("this node is sick, and gives up its leaderships", "reason", verdict,
			"log_wait", waits.Log, "store_wait", waits.Store)
	}
	n.fitness.sickness = verdict
	return true
}

// longPause is the lateness of the event loop after which waits for the disk are timed afresh. When a paused process
// resumes, the loop may run before it hears of a write that finished long ago. A shorter pause cannot by itself make a
// disk look hung.
const longPause = 500 * time.Millisecond

// diskWaits returns how long the writes and reads that are under way have taken, and how far the store has fallen behind the log.
//
// A store can fall behind though each of its writes is quick. Clients do not notice, because a leader answers from its
// evaluator. But a stream reads the leader's store, so it is as far behind, and writes that wait for it time out.
func (h *Host) diskWaits() sickness.DiskWaits {
	d := &h.disk
	waitSince := func(began time.Duration) time.Duration { return max(0, h.now.Mono-max(began, h.resumedAt)) }
	var read time.Duration
	if h.config.ReadWait != nil {
		read = waitSince(h.now.Mono - h.config.ReadWait())
	}
	return sickness.DiskWaits{
		Log:   waitSince(d.syncing),
		Store: max(read, waitSince(min(d.applying, d.pressedSince(), d.behindSince()))),
		Read:  read,
	}
}

// diskLeeway allows for the waits of a write that is ready to begin, or has ended.
func (n *nodeState) diskLeeway() time.Duration { return 3 * n.peers.Crowding() }

// advertised returns what the node's heartbeats say of it.
func (f *fitness) advertised() liveness.Fitness {
	return liveness.Fitness{
		Unfit:        f.impaired() || f.wrongClock || f.sickness != "",
		Full:         f.space != Roomy,
		Exhausted:    f.space >= Exhausted,
		Depleted:     f.space >= Depleted,
		Strain:       f.strain,
		BacklogShare: f.backlogShare,
	}
}

// ShortOfSpace reports whether the node refuses writes or snapshots for lack of space.
func (h *Host) ShortOfSpace() bool {
	return h.fitness.space != Roomy || len(h.receiver.NoRoomFor()) > 0
}
