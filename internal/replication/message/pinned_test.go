package message

import (
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/cellstone/cellstone/internal/lab/golden"
	"github.com/cellstone/cellstone/internal/replication/celltime"
	"github.com/cellstone/cellstone/internal/replication/liveness"
	"github.com/cellstone/cellstone/internal/replication/sickness"
	"github.com/cellstone/cellstone/internal/replication/snapshot"
	"github.com/cellstone/cellstone/internal/storage/store"
)

func TestPinnedFormats(t *testing.T) {
	f := golden.New(t)
	defer f.Check()
	pin := func(name string, m Message) {
		golden.Sample(f, name, m, func(m *Message) []byte { return Append(nil, *m) }, func(b []byte) (Message, error) {
			messages, err := Parse(b)
			if err != nil {
				return Message{}, err
			}
			return messages[0], nil
		})
	}
	pin("raft", Message{Range: 1, Raft: &pb.Message{
		Type: pb.MsgApp.Enum(), To: new(uint64(2)), From: new(uint64(4)), Term: new(uint64(5)), LogTerm: new(uint64(6)),
		Index: new(uint64(7)), Commit: new(uint64(8)), RejectHint: new(uint64(9)), Reject: new(true), Context: []byte{7},
		Entries: []*pb.Entry{{Term: new(uint64(10)), Type: pb.EntryConfChangeV2.Enum(), Data: []byte("data")}},
	}})
	pin("heartbeat", Message{Heartbeat: golden.Full[*liveness.Heartbeat]()})
	pin("clock", Message{Clock: golden.Full[*celltime.Message]()})
	pin("delays", Message{Delays: golden.Full[*sickness.Message]()})
	pin("trusted", Message{Trusted: new(uint64(3))})
	pin("notice", Message{Range: 1, Notice: golden.Full[*Notice]()})

	m := golden.Full[*snapshot.Message]()
	m.State = &store.State{Index: 1} // It is JSON, whose fields package internal pins.
	m.Piece = store.Piece{Number: 1, Of: 2}
	for m.Step = 1; m.Step <= snapshot.LastStep; m.Step++ {
		pin("snapshot", Message{Snapshot: m})
	}
}
