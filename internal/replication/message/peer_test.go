package message

import (
	"bytes"
	"encoding/hex"
	"reflect"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/replication/celltime"
	"github.com/cellstone/cellstone/internal/replication/consistency"
	"github.com/cellstone/cellstone/internal/replication/liveness"
	"github.com/cellstone/cellstone/internal/replication/rejoin"
	"github.com/cellstone/cellstone/internal/replication/sickness"
	"github.com/cellstone/cellstone/internal/replication/snapshot"
	"github.com/cellstone/cellstone/internal/storage/raftlog"
	"github.com/cellstone/cellstone/internal/storage/store"
)

// raftOf returns a message with every field that crosses the network set.
func raftOf(kind pb.MessageType, context []byte, entries ...*pb.Entry) Message {
	return Message{Range: 9, Raft: &pb.Message{
		Type: &kind, To: new(uint64(1)), From: new(uint64(2)), Term: new(uint64(3)), LogTerm: new(uint64(4)), Index: new(uint64(5)),
		Commit: new(uint64(6)), RejectHint: new(uint64(7)), Reject: new(true), Context: context, Entries: entries,
	}}
}

func entryAt(index uint64, kind pb.EntryType, data []byte) *pb.Entry {
	return &pb.Entry{Term: new(uint64(3)), Index: &index, Type: &kind, Data: data}
}

var (
	sampleRange = cell.NewRange(9, keyspace.Whole(1), []cell.NodeID{1, 2, 3})

	samples = []Message{
		raftOf(pb.MsgApp, nil, entryAt(6, pb.EntryNormal, nil), entryAt(7, pb.EntryConfChangeV2, []byte("change"))),
		{Heartbeat: &liveness.Heartbeat{Fitness: liveness.Fitness{Unfit: true}, Hears: true, Alert: true, Busy: true, Claims: []liveness.Claim{{Range: 9, Term: 3, Successor: 2}}}},
		{Snapshot: &snapshot.Message{Step: snapshot.LastChunk, Transfer: 1, Seq: 2, Data: []byte("rows"), Digest: 3}},
		{Range: 9, Notice: &Notice{Question: &rejoin.Question{Nonce: 1 << 63, Fence: 4}}},

		raftOf(pb.MsgHeartbeat, []byte("8 bytes.")),
		raftOf(pb.MsgVote, []byte("CampaignTransfer")),
		{Heartbeat: &liveness.Heartbeat{Fitness: liveness.Fitness{Full: true, Exhausted: true, Strain: 3}, LoadLevel: 2, Needs: true}},
		{Heartbeat: &liveness.Heartbeat{Fitness: liveness.Fitness{Full: true, Exhausted: true, Depleted: true}}},
		{Snapshot: &snapshot.Message{Step: snapshot.Offer, Transfer: 1, Size: 7, Needed: true, State: &store.State{Range: sampleRange, Index: 5, Term: 3}}},
		{Range: 9, Notice: &Notice{Testimony: &rejoin.Testimony{Range: &sampleRange, Proposed: []cell.Range{sampleRange}, Last: raftlog.Position{Term: 3, Index: 5}, Sound: true}}},
		{Range: 9, Notice: &Notice{Digest: &consistency.Digest{Index: 5, Sum: 1<<64 - 1}}},
		{Clock: &celltime.Message{Stamp: 1<<64 - 1, Echo: 2, Held: -3, Wall: 4, CellTime: 5, Doubt: 6, Standing: celltime.Witnessed, Urgent: true}},
		{Delays: &sickness.Message{Delays: sickness.Delays{1, 2, 0, 3, 7, 8}, Sent: 4, Echo: 5, Held: 6}},
		{Range: 9, Notice: &Notice{Missing: 1}},
		{Range: 9, Notice: &Notice{Dropped: &sampleRange}},
	}
)

func encode(messages ...Message) (body []byte) {
	for _, m := range messages {
		body = Append(body, m)
	}
	return body
}

func TestRoundTrip(t *testing.T) {
	messages, err := Parse(encode(samples...))
	if err != nil || len(messages) != len(samples) {
		t.Fatalf("got %d messages, and the error %v", len(messages), err)
	}
	for i, got := range messages {
		want := samples[i]
		if proto.Equal(got.Raft, want.Raft) {
			got.Raft = want.Raft
		}
		if !reflect.DeepEqual(got, want) {
			t.Errorf("%+v reads back as %+v", want, got)
		}
	}
}

// Nodes of this version of the protocol send these bytes.
func TestFormatIsStable(t *testing.T) {
	const want = "010903010203040506070100020300000302066368616e676502010001000100010000000000010903020304000000000000000102000000000000000304726f77730409347b227175657374696f6e223a7b226e6f6e6365223a393232333337323033363835343737353830382c2266656e6365223a347d7d"
	if got := hex.EncodeToString(encode(samples[:4]...)); got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestAFrameWithABadMessageYieldsNone(t *testing.T) {
	termless := raftOf(pb.MsgAppResp, nil)
	termless.Raft.Term = nil // The library would take it for a local message.
	for name, bad := range map[string][]byte{
		"no term":                encode(termless),
		"a local message":        encode(raftOf(pb.MsgStorageApplyResp, nil)),
		"a forwarded proposal":   encode(raftOf(pb.MsgProp, nil)),
		"the library's snapshot": encode(raftOf(pb.MsgSnap, nil)),
		"a vote with entries":    encode(raftOf(pb.MsgVote, nil, entryAt(6, pb.EntryNormal, nil))),
		"a short read context":   encode(raftOf(pb.MsgHeartbeatResp, []byte("short"))),
		"an unknown entry":       encode(raftOf(pb.MsgApp, nil, entryAt(6, 3, nil))),
		"an unknown step":        encode(Message{Snapshot: &snapshot.Message{Step: snapshot.LastStep + 1}}),
		"an unknown kind":        {0x7f},
		"not JSON":               {kindNotice, 9, 1, '{'},
	} {
		if messages, err := Parse(append(encode(samples[0]), bad...)); err == nil || messages != nil {
			t.Errorf("%s was accepted", name)
		}
	}
	for _, m := range samples {
		for body := encode(m); len(body) > 1; {
			body = body[:len(body)-1]
			if _, err := Parse(body); err == nil {
				t.Errorf("%d bytes of %+v were accepted", len(body), m)
			}
		}
	}
}

func FuzzParse(f *testing.F) {
	for _, m := range samples {
		f.Add(encode(m))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		messages, err := Parse(body)
		if err != nil {
			return
		}
		body = encode(messages...)
		if again, err := Parse(body); err != nil || !bytes.Equal(encode(again...), body) {
			t.Fatalf("%+v read back as %+v, with the error %v", messages, again, err)
		}
	})
}
