package sim

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/replication/message"
	"github.com/cellstone/cellstone/internal/replication/snapshot"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// A wiretap reads every frame as it is sent, whether or not it will arrive.
type wiretap struct {
	site              *site
	entries           map[slot]uint64 // Digests.
	consistencyChecks map[slot]uint64
	votes             map[cell.NodeID]map[slot]uint64 // For whom.
	longest           map[cell.RangeID]uint64         // The highest index that was ever sent.

	lastWord  time.Duration // Other than a beat.
	lastAlarm time.Duration // A word that not even a consistency check would explain.
}

// A slot is a place in a range's log, or with no index, one of its terms.
type slot struct {
	id          cell.RangeID
	term, index uint64
}

func newWiretap(s *site) *wiretap {
	return &wiretap{
		site: s, entries: map[slot]uint64{}, consistencyChecks: map[slot]uint64{},
		votes: map[cell.NodeID]map[slot]uint64{}, longest: map[cell.RangeID]uint64{},
	}
}

func (w *wiretap) hear(from, to *machine, messages []message.Message) {
	for _, m := range messages {
		if m.Heartbeat != nil || m.Clock != nil || m.Delays != nil || m.Trusted != nil {
			continue
		}
		if w.lastWord = w.site.now; w.site.trace != nil {
			w.site.tracef(from, "-> %v %s", to, describe(m))
		}
		switch {
		case m.Raft != nil:
			w.raft(from, m.Range, m.Raft)
		case m.Snapshot != nil:
			w.snapshot(from, m.Snapshot)
		case m.Notice != nil:
			w.notice(from, m.Range, m.Notice)
		}
	}
}

func (w *wiretap) raft(from *machine, id cell.RangeID, m *pb.Message) {
	switch m.GetType() {
	case pb.MsgApp, pb.MsgHeartbeat:
		w.site.ranges.led(id, m.GetTerm(), from.id)
		for _, entry := range m.GetEntries() {
			w.entry(from, id, entry)
		}
	case pb.MsgVoteResp:
		if !m.GetReject() {
			w.vote(from, slot{id: id, term: m.GetTerm()}, m.GetTo())
		}
	case pb.MsgTimeoutNow:
		w.site.note(handedOver, from)
	case pb.MsgPreVote, pb.MsgVote:
		w.lastAlarm = w.site.now
	}
}

// agrees records a value, and reports whether it is new, and the same if not.
func agrees(values map[slot]uint64, at slot, value uint64) (fresh, same bool) {
	earlier, seen := values[at]
	values[at] = value
	return !seen, !seen || earlier == value
}

func (w *wiretap) entry(from *machine, id cell.RangeID, entry *pb.Entry) {
	fresh, same := agrees(w.entries, slot{id, entry.GetTerm(), entry.GetIndex()}, xxhash.Sum64(entry.Data))
	w.longest[id] = max(w.longest[id], entry.GetIndex())
	var effects eval.Effects
	switch {
	case !same:
		w.site.failf("r%d has two entries at index %d of term %d", id, entry.GetIndex(), entry.GetTerm())
	case !fresh || len(entry.Data) == 0:
	case entry.GetType() != pb.EntryNormal:
		w.lastAlarm = w.site.now
		w.site.note(changeProposed, from)
	case effects.Parse(entry.Data[1:]) == nil:
		w.site.checkRangeTime(from, id, effects.Meta)
		w.site.conversions.watchEntry(&effects)
		if effects.ClearSlot {
			w.site.note(windowTurned, nil)
		}
		if slices.ContainsFunc(effects.Changes, func(c eval.Change) bool { return c.Deleted && c.WasExpiring }) {
			w.site.note(expirySwept, nil)
		}
	}
}

func (w *wiretap) vote(from *machine, term slot, candidate uint64) {
	if w.votes[from.id] == nil {
		w.votes[from.id] = map[slot]uint64{}
	}
	votes := w.votes[from.id]
	if from.replaced { // It may vote where its replacement does, since no majority counts both, but not twice itself.
		votes = from.ownVotes
	}
	if _, same := agrees(votes, term, candidate); !same {
		w.site.failf("%v has voted twice in term %d of r%d", from, term.term, term.id)
	}
	w.site.note(voteCast, from)
}

func (w *wiretap) snapshot(from *machine, m *snapshot.Message) {
	w.lastAlarm = w.site.now
	switch m.Step {
	case snapshot.Chunk:
		w.site.note(chunkSent, from)
	case snapshot.Installed:
		w.site.note(snapshotInstalled, from)
	case snapshot.Absent:
		w.site.note(pieceRefused, from)
	case snapshot.Fetch:
		w.site.note(pieceFetched, from)
	}
}

func (w *wiretap) notice(from *machine, id cell.RangeID, n *message.Notice) {
	if n.Digest == nil || from == w.site.tampered {
		w.lastAlarm = w.site.now
	} else if fresh, same := agrees(w.consistencyChecks, slot{id: id, index: n.Digest.Index}, n.Digest.Sum); !same {
		w.site.failf("the consistency check of r%d at index %d found that %v differs", id, n.Digest.Index, from)
	} else if !fresh {
		w.site.tally[consistencyCheckCompared]++
	}
	if n.Question != nil && n.Question.Fence != 0 {
		w.site.note(witnessFenced, from)
	}
}

func describe(m message.Message) string {
	switch {
	case m.Raft != nil:
		return fmt.Sprintf("r%d %s", m.Range, describeRaft(m.Raft))
	case m.Notice != nil:
		text, _ := json.Marshal(m.Notice) // It was JSON a moment ago.
		return fmt.Sprintf("r%d %s", m.Range, text)
	}
	steps := []string{"", "offer", "pull", "chunk", "last chunk", "installed", "declined", "unwanted", "fetch", "busy", "absent"}
	text := fmt.Sprintf("snapshot %04x %s", m.Snapshot.Transfer>>48, steps[m.Snapshot.Step])
	if state := m.Snapshot.State; state != nil {
		text += fmt.Sprintf(" r%d generation %d at %d/%d", state.Range.ID, state.Range.Generation, state.Term, state.Index)
	}
	return text
}

func describeRaft(m *pb.Message) string {
	text := fmt.Sprintf("%v %v>%v term %d", m.GetType(), cell.ReplicaID(m.GetFrom()), cell.ReplicaID(m.GetTo()), m.GetTerm())
	if m.GetIndex() != 0 {
		text += fmt.Sprintf(" log %d/%d", m.GetLogTerm(), m.GetIndex())
	}
	if len(m.Entries) > 0 {
		text += fmt.Sprintf(" +%d", len(m.Entries))
	}
	if m.GetCommit() != 0 {
		text += fmt.Sprintf(" commit %d", m.GetCommit())
	}
	if m.GetReject() {
		text += fmt.Sprintf(" rejected, hint %d", m.GetRejectHint())
	}
	return text
}
