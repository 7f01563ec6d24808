package replica

import (
	"errors"
	"fmt"
	"log/slog"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/storage/eval"
	"github.com/cellstone/cellstone/internal/storage/raftlog"
)

func (r *Replica) raftConfig() *raft.Config {
	return &raft.Config{
		ID:      uint64(r.id),
		Storage: storage{r.log, r},
		Applied: r.state.Index,
		Logger:  raftLogger{r.logger},

		// Only a leader with something to do is ticked. It steps down after
		// ElectionTick ticks without a majority. A follower is never ticked, so
		// it refuses to vote until watchLeader tells it to forget its leader.
		HeartbeatTick: 1,
		ElectionTick:  10,
		CheckQuorum:   true,
		PreVote:       true,

		AsyncStorageWrites:       true,
		MaxSizePerMsg:            eval.BatchSize, // A message holds this much, or a single entry.
		MaxInflightMsgs:          256,
		MaxInflightBytes:         4 << 20,
		MaxCommittedSizePerReady: 16 << 20, // Entries on their way into the store.

		ReadOnlyOption:            raft.ReadOnlySafe,
		DisableProposalForwarding: true, // Effects are only valid where they were evaluated.
		StepDownOnRemoval:         true,
	}
}

// raiseTerm makes the replica a leaderless follower in a later term. The
// library has no call for that, but any message from such a term does it.
func (r *Replica) raiseTerm(term uint64) {
	if term > r.raft.BasicStatus().GetTerm() {
		r.raft.Step(&pb.Message{Type: pb.MsgHeartbeatResp.Enum(), From: new(raft.LocalAppendThread), Term: &term})
	}
}

// commitTo commits a leaderless replica's log up to index, by way of a heartbeat
// from nobody. The answer to nobody is dropped.
func (r *Replica) commitTo(index uint64) {
	r.raft.Step(&pb.Message{Type: pb.MsgHeartbeat.Enum(), Term: new(r.term), Commit: &index})
}

// storage is the replica as the library reads it.
type storage struct {
	*raftlog.RangeLog
	replica *Replica
}

func (s storage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	state := s.HardState()
	if state.GetVote() == refilledVote {
		state.Vote = new(raft.None)
	}
	return state, confState(s.replica.state.Range), nil
}

// Entries holds back old entries that would pass the limit for catching up; see catchup.go. Raft treats an empty
// result as it does a full window, and asks again at the follower's next answer.
func (s storage) Entries(lo, hi, maxSize uint64) ([]*pb.Entry, error) {
	t := s.replica.leaderState
	if t == nil || lo > s.replica.stored { // Only a follower can need an entry that the store has.
		return s.read(lo, hi, maxSize)
	}
	limit := t.catchUpLimit(lo)
	if limit == 0 {
		return nil, nil
	}
	entries, err := s.read(lo, hi, min(maxSize, limit))
	for _, entry := range entries {
		t.spendCatchUp(uint64(len(entry.Data)))
	}
	return entries, err
}

func (s storage) read(lo, hi, maxSize uint64) ([]*pb.Entry, error) {
	entries, err := s.RangeLog.Entries(lo, hi, maxSize)
	if errors.Is(err, raftlog.ErrDamaged) {
		s.replica.env.Host.Halt(err)
	}
	return entries, err
}

// Snapshot returns no data. The MsgSnap that it leads to is only our cue.
func (s storage) Snapshot() (*pb.Snapshot, error) {
	state := s.replica.state
	return &pb.Snapshot{Metadata: &pb.SnapshotMetadata{Index: &state.Index, Term: &state.Term, ConfState: confState(state.Range)}}, nil
}

func confState(r cell.Range) *pb.ConfState {
	state := &pb.ConfState{
		Voters:       raftIDs(r.With(cell.Voter, cell.Incoming)),
		Learners:     raftIDs(r.With(cell.Learner)),
		LearnersNext: raftIDs(r.With(cell.Outgoing)),
		AutoLeave:    new(false),
	}
	if r.Joint() {
		state.VotersOutgoing = raftIDs(r.With(cell.Voter, cell.Outgoing))
	}
	return state
}

func raftIDs(replicas []cell.ReplicaID) (ids []uint64) {
	for _, id := range replicas {
		ids = append(ids, uint64(id))
	}
	return ids
}

// raftLogger drops the library's narration. Replicas log their own changes.
type raftLogger struct{ log *slog.Logger }

func (raftLogger) Debug(...any)                  {}
func (raftLogger) Debugf(string, ...any)         {}
func (raftLogger) Info(...any)                   {}
func (raftLogger) Infof(string, ...any)          {}
func (l raftLogger) Warning(v ...any)            { l.log.Debug(fmt.Sprint(v...)) }
func (l raftLogger) Warningf(f string, v ...any) { l.log.Debug(fmt.Sprintf(f, v...)) }
func (l raftLogger) Error(v ...any)              { l.log.Error(fmt.Sprint(v...)) }
func (l raftLogger) Errorf(f string, v ...any)   { l.log.Error(fmt.Sprintf(f, v...)) }
func (raftLogger) Fatal(v ...any)                { panic(fmt.Sprint(v...)) }
func (raftLogger) Fatalf(f string, v ...any)     { panic(fmt.Sprintf(f, v...)) }
func (raftLogger) Panic(v ...any)                { panic(fmt.Sprint(v...)) }
func (raftLogger) Panicf(f string, v ...any)     { panic(fmt.Sprintf(f, v...)) }
