package raftlog

import (
	"cmp"
	"errors"
	"fmt"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/codec"
)

// ErrDamaged reports an entry that has gone bad on disk since the log was opened.
var ErrDamaged = errors.New("a log entry is damaged")

// A Position names one entry.
type Position struct {
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
}

// Compare orders two logs by their last entries, as a Raft voter does.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index))
}

type hardState struct{ term, vote, commit uint64 }

// A RangeLog is one replica's part of the log. It shows what has been
// appended, synced or not: Raft keeps track of the difference.
type RangeLog struct {
	log     *Log
	id      cell.RangeID
	replica cell.ReplicaID

	state    hardState
	base     Position // The entry before the first.
	slots    []slot
	released uint64 // No entry up to this index is held in memory.
	sparedAt uint64 // The first entry that it needed when a trim last waited for it.
}

type slot struct {
	term      uint64
	entry     *pb.Entry // Nil once released.
	at        location
	size, sum uint32
	before    uint64 // The weight of the entries before it, from an arbitrary start.
	entryType pb.EntryType
}

func newSlot(term uint64, entryType pb.EntryType, at location, data []byte) slot {
	return slot{term: term, entryType: entryType, at: at, size: uint32(len(data)), sum: codec.Checksum(0, data)}
}

func (s *slot) through() uint64 { return s.before + uint64(s.size) + entryWeight }

// rangeLog finds a replica's log. One that an earlier replica left is void.
func (l *Log) rangeLog(id cell.RangeID, replica cell.ReplicaID) *RangeLog {
	r := l.ranges[id]
	if r == nil || r.replica != replica {
		r = &RangeLog{log: l, id: id, replica: replica}
		l.ranges[id] = r
	}
	return r
}

// Has reports whether the log holds any record of a range.
func (l *Log) Has(id cell.RangeID) bool { return l.ranges[id] != nil }

// NoteGap reports whether a replica's log has lost committed entries that its state has yet to apply. If so, it clears the
// vote, so that the caller can store a mark in its place. It must come before Attach.
func (l *Log) NoteGap(id cell.RangeID, replica cell.ReplicaID, applied Position) bool {
	r := l.ranges[id]
	if r == nil || r.replica != replica || r.state.commit <= applied.Index || r.leadsOnFrom(applied) {
		return false
	}
	r.state.vote = raft.None
	return true
}

func (r *RangeLog) startsAfter(p Position) bool {
	return len(r.slots) > 0 && r.base.Index == p.Index && (r.base.Term == 0 || r.base == p)
}

func (r *RangeLog) leadsOnFrom(p Position) bool {
	return r.startsAfter(p) || len(r.slots) > 0 && r.Contains(p)
}

// Attach returns a replica's log, made to agree with the last entry that its
// state has applied. A log that does not lead on from that entry is emptied.
func (l *Log) Attach(id cell.RangeID, replica cell.ReplicaID, applied Position) *RangeLog {
	r := l.rangeLog(id, replica)
	switch {
	case r.startsAfter(applied):
		r.base = applied
	case !r.leadsOnFrom(applied):
		r.base, r.slots, r.state.commit = applied, nil, applied.Index
		r.begin(recordReset)
	case r.base.Term == 0:
		r.dropThrough(r.base.Index + 1)
	}
	if r.state.term < applied.Term {
		r.state.term, r.state.vote = applied.Term, raft.None
	}
	r.state.commit = min(max(r.state.commit, applied.Index), r.Last().Index)
	r.released = r.base.Index
	r.writeState()
	return r
}

// HardState returns the state that Raft last saved.
func (r *RangeLog) HardState() *pb.HardState {
	return &pb.HardState{Term: new(r.state.term), Vote: new(r.state.vote), Commit: new(r.state.commit)}
}

// Committed returns the commit index that Raft last saved.
func (r *RangeLog) Committed() uint64 { return r.state.commit }

// Save appends what a MsgStorageAppend asks for. A new commit index alone is
// not worth a write, and goes with the next.
func (r *RangeLog) Save(m *pb.Message) {
	before := r.state
	if m.Term != nil {
		r.state = hardState{term: m.GetTerm(), vote: m.GetVote(), commit: m.GetCommit()}
	}
	for _, entry := range m.GetEntries() {
		r.writeEntry(entry)
	}
	if len(m.GetEntries()) > 0 || r.state.term != before.term || r.state.vote != before.vote {
		r.writeState()
	}
}

// SaveCommit puts the commit index in the log ahead of whatever comes next.
func (r *RangeLog) SaveCommit() { r.writeState() }

func (r *RangeLog) begin(kind byte) {
	r.log.begin(kind)
	r.log.buffer = codec.AppendUint(codec.AppendUint(r.log.buffer, r.id), r.replica)
}

func (r *RangeLog) writeState() {
	r.begin(recordState)
	r.log.buffer = codec.AppendUint(codec.AppendUint(codec.AppendUint(r.log.buffer, r.state.term), r.state.vote), r.state.commit)
}

func (r *RangeLog) writeEntry(entry *pb.Entry) {
	l := r.log
	r.begin(recordEntry)
	l.buffer = codec.AppendUint(codec.AppendUint(l.buffer, entry.GetIndex()), entry.GetTerm())
	l.buffer = codec.AppendBytes(codec.AppendUint(l.buffer, uint64(entry.GetType())), entry.Data)
	l.weight += entryWeight

	at := location{l.head.segment, l.head.offset + uint32(len(l.buffer)-len(entry.Data))}
	s := newSlot(entry.GetTerm(), entry.GetType(), at, entry.Data)
	s.entry = entry
	r.place(entry.GetIndex(), s)
}

// place makes s the last slot, at index.
func (r *RangeLog) place(index uint64, s slot) {
	if index > r.base.Index+1 {
		s.before = r.slot(index - 1).through()
	}
	r.slots = append(r.slots[:index-r.base.Index-1], s)
	r.released = min(r.released, index-1)
}

func (r *RangeLog) slot(index uint64) *slot { return &r.slots[index-r.base.Index-1] }

func (r *RangeLog) dropThrough(index uint64) {
	term := r.slot(index).term
	r.slots = r.slots[index-r.base.Index:]
	r.base = Position{Term: term, Index: index}
	r.released = max(r.released, index)
}

// Release frees the memory of the entries up to index. They stay on disk.
func (r *RangeLog) Release(index uint64) {
	for r.released < min(index, r.Last().Index) && r.slot(r.released+1).at.before(r.log.synced) {
		r.released++
		r.slot(r.released).entry = nil
	}
}

// trim leaves no entry in a segment before keep. Those that are still needed,
// because the range has stalled, move to the head with all that follow them.
func (r *RangeLog) trim(keep segment, durable uint64) error {
	for len(r.slots) > 0 && r.slots[0].at.segment < keep && r.base.Index < durable {
		r.dropThrough(r.base.Index + 1)
	}
	if len(r.slots) == 0 || r.slots[0].at.segment >= keep {
		return nil
	}
	entries, err := r.Entries(r.base.Index+1, r.Last().Index+1, ^uint64(0))
	for _, entry := range entries {
		r.writeEntry(entry)
	}
	return err
}

// Last returns the position of the last entry.
func (r *RangeLog) Last() Position {
	if len(r.slots) == 0 {
		return r.base
	}
	return Position{Term: r.slots[len(r.slots)-1].term, Index: r.base.Index + uint64(len(r.slots))}
}

// Weight estimates the memory that the entries after index take until released.
func (r *RangeLog) Weight(after uint64) uint64 {
	first, last := max(after, r.base.Index)+1, r.Last().Index
	if first > last {
		return 0
	}
	return r.slot(last).through() - r.slot(first).before
}

// Contains reports whether the log has, or starts just after, an entry.
func (r *RangeLog) Contains(p Position) bool {
	term, err := r.Term(p.Index)
	return err == nil && term == p.Term
}

// ConfChanges returns the membership changes after index.
func (r *RangeLog) ConfChanges(after uint64) (changes []*pb.Entry, err error) {
	for index := max(after, r.base.Index) + 1; index <= r.Last().Index; index++ {
		if r.slot(index).entryType != pb.EntryNormal {
			entry, err := r.entry(index)
			if err != nil {
				return nil, err
			}
			changes = append(changes, entry)
		}
	}
	return changes, nil
}

// FirstIndex implements raft.Storage.
func (r *RangeLog) FirstIndex() (uint64, error) { return r.base.Index + 1, nil }

// LastIndex implements raft.Storage.
func (r *RangeLog) LastIndex() (uint64, error) { return r.Last().Index, nil }

// Term implements raft.Storage.
func (r *RangeLog) Term(index uint64) (uint64, error) {
	switch {
	case index < r.base.Index:
		return 0, raft.ErrCompacted
	case index == r.base.Index:
		return r.base.Term, nil
	case index > r.Last().Index:
		return 0, raft.ErrUnavailable
	}
	return r.slot(index).term, nil
}

// Entries implements raft.Storage.
func (r *RangeLog) Entries(lo, hi, maxSize uint64) (entries []*pb.Entry, err error) {
	if lo <= r.base.Index {
		return nil, raft.ErrCompacted
	}
	if hi > r.Last().Index+1 {
		return nil, raft.ErrUnavailable
	}
	for size := uint64(0); lo < hi; lo++ {
		const overhead = 32 // No less than Raft counts.
		if size += uint64(r.slot(lo).size) + overhead; size > maxSize && len(entries) > 0 {
			break
		}
		entry, err := r.entry(lo)
		if err != nil {
			return nil, err
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

func (r *RangeLog) entry(index uint64) (*pb.Entry, error) {
	s := r.slot(index)
	if s.entry != nil {
		return s.entry, nil
	}
	entry := &pb.Entry{Index: new(index), Term: new(s.term), Type: s.entryType.Enum()}
	if s.size == 0 {
		return entry, nil
	}
	var err error
	if entry.Data, err = r.log.readAt(s.at, s.size); err != nil || codec.Checksum(0, entry.Data) != s.sum {
		return nil, errors.Join(fmt.Errorf("%w: range %d, index %d, in %s", ErrDamaged, r.id, index, r.log.files.path(s.at.segment)), err)
	}
	return entry, nil
}
