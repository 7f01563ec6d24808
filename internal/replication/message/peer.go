// Package message defines what the nodes of a cell say to each other, and its
// encoding. A frame holds any number of messages, for any ranges.
//
// What flows all the time is binary. What is rare is JSON, which can grow.
package message

import (
	"encoding/json"
	"fmt"
	"math"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/replication/admission"
	"github.com/cellstone/cellstone/internal/replication/celltime"
	"github.com/cellstone/cellstone/internal/replication/consistency"
	"github.com/cellstone/cellstone/internal/replication/liveness"
	"github.com/cellstone/cellstone/internal/replication/rejoin"
	"github.com/cellstone/cellstone/internal/replication/sickness"
	"github.com/cellstone/cellstone/internal/replication/snapshot"
	"github.com/cellstone/cellstone/internal/storage/raftlog"
	"github.com/cellstone/cellstone/internal/storage/store"

	pb "go.etcd.io/raft/v3/raftpb"
)

// A Message has exactly one of its pointers set.
type Message struct {
	Range cell.RangeID // For Raft and Notice.

	Raft      *pb.Message
	Heartbeat *liveness.Heartbeat
	Clock     *celltime.Message
	Delays    *sickness.Message
	Snapshot  *snapshot.Message
	Notice    *Notice

	// Trusted is a random number for the last time that an operator told the sender to trust its disk.
	Trusted *uint64

	// Unhurried says that no client waits for it, so it may go with the next frame. It is not sent.
	Unhurried bool
}

// A Notice is a rare message about one range. It has one field set.
type Notice struct {
	Question  *rejoin.Question    `json:"question,omitempty"`
	Testimony *rejoin.Testimony   `json:"testimony,omitempty"`
	Digest    *consistency.Digest `json:"digest,omitempty"`

	// Missing answers a Raft message for a replica that the node does not have.
	Missing cell.ReplicaID `json:"missing,omitempty"`

	// Lost answers a pre-vote for a replica that the node does not have, but may once have had. Unlike Missing, it
	// does not by itself allow the candidate to send a snapshot: see replica.refill.
	Lost cell.ReplicaID `json:"lost,omitempty"`

	// Applied answers a pre-vote that was asked of a learner, with its last applied entry.
	Applied *raftlog.Position `json:"applied,omitempty"`

	// Dropped answers a Raft message from a replica that has been removed, with
	// the generation that shows it.
	Dropped *cell.Range `json:"dropped,omitempty"`

	// Candidacy is repeated to a range's voters by a learner whose copy an operator has adopted, until they have that copy.
	Candidacy *Candidacy `json:"candidacy,omitempty"`
}

// A Candidacy describes the copy that an adopted learner offers.
type Candidacy struct {
	Range cell.Range       `json:"range"`
	Last  raftlog.Position `json:"last"` // The entry with which its snapshot ends, and a trust epoch begins.
}

// The first byte of a message.
const (
	kindRaft byte = iota + 1
	kindHeartbeat
	kindSnapshot
	kindNotice
	kindClock
	kindDelays
	kindTrusted
)

// Append appends the encoding of m.
func Append(b []byte, m Message) []byte {
	switch {
	case m.Raft != nil:
		return appendRaft(codec.AppendUint(append(b, kindRaft), m.Range), m.Raft)
	case m.Heartbeat != nil:
		return appendHeartbeat(append(b, kindHeartbeat), m.Heartbeat)
	case m.Clock != nil:
		return appendClock(append(b, kindClock), m.Clock)
	case m.Delays != nil:
		return appendDelays(append(b, kindDelays), m.Delays)
	case m.Trusted != nil:
		return codec.AppendWord(append(b, kindTrusted), *m.Trusted)
	case m.Snapshot != nil:
		return appendSnapshot(append(b, kindSnapshot), m.Snapshot)
	}
	return appendJSON(codec.AppendUint(append(b, kindNotice), m.Range), m.Notice)
}

// Parse decodes the body of a frame. Entries and chunks alias it.
func Parse(body []byte) (messages []Message, err error) {
	r := codec.NewReader(body)
	for r.More() {
		var m Message
		switch byte(r.UintUpTo(math.MaxUint8)) {
		case kindRaft:
			m.Range, m.Raft = cell.RangeID(r.Uint()), readRaft(r)
		case kindHeartbeat:
			m.Heartbeat = readHeartbeat(r)
		case kindClock:
			m.Clock = readClock(r)
		case kindDelays:
			m.Delays = readDelays(r)
		case kindTrusted:
			m.Trusted = new(r.Word())
		case kindSnapshot:
			m.Snapshot = readSnapshot(r)
		case kindNotice:
			m.Range, m.Notice = cell.RangeID(r.Uint()), readJSON[Notice](r)
		default:
			r.Fail()
		}
		messages = append(messages, m)
	}
	if r.Err() != nil {
		return nil, r.Err()
	}
	return messages, nil
}

func appendHeartbeat(b []byte, heartbeat *liveness.Heartbeat) []byte {
	for _, flag := range [...]bool{heartbeat.Unfit, heartbeat.Full, heartbeat.Hears, heartbeat.Needs, heartbeat.Alert, heartbeat.Exhausted, heartbeat.Busy, heartbeat.Depleted} {
		b = codec.AppendBool(b, flag)
	}
	b = codec.AppendUint(b, heartbeat.BacklogShare)
	b = codec.AppendUint(codec.AppendUint(b, heartbeat.Strain), heartbeat.LoadLevel)
	b = codec.AppendUint(codec.AppendUint(b, heartbeat.Crowd), len(heartbeat.Claims))
	for _, claim := range heartbeat.Claims {
		b = codec.AppendUint(codec.AppendUint(b, claim.Range), claim.Term)
		b = codec.AppendUint(b, claim.Successor)
	}
	return b
}

func readHeartbeat(r *codec.Reader) *liveness.Heartbeat {
	heartbeat := &liveness.Heartbeat{Fitness: liveness.Fitness{Unfit: r.Bool(), Full: r.Bool()}, Hears: r.Bool(), Needs: r.Bool(), Alert: r.Bool()}
	heartbeat.Exhausted = r.Bool()
	heartbeat.Busy = r.Bool()
	heartbeat.Depleted = r.Bool()
	heartbeat.BacklogShare = r.Uint()
	heartbeat.Strain = admission.Strain(r.UintUpTo(uint64(admission.MaxStrain)))
	heartbeat.LoadLevel = admission.LoadLevel(r.UintUpTo(uint64(admission.Hurt)))
	heartbeat.Crowd = liveness.Crowd(r.UintUpTo(uint64(liveness.CrowdDelaying)))
	for range r.Count(3) {
		claim := liveness.Claim{Range: cell.RangeID(r.Uint()), Term: r.Uint()}
		claim.Successor = cell.NodeID(r.UintUpTo(math.MaxUint32))
		heartbeat.Claims = append(heartbeat.Claims, claim)
	}
	return heartbeat
}

func appendClock(b []byte, m *celltime.Message) []byte {
	b = codec.AppendWord(b, m.Stamp)
	b = codec.AppendWord(b, m.Echo)
	b = codec.AppendInt(b, m.Held)
	b = codec.AppendInt(b, m.Wall)
	b = codec.AppendInt(b, m.CellTime)
	b = codec.AppendInt(b, m.Doubt)
	return codec.AppendUint(b, uint64(m.Standing)<<1|codec.Flag(m.Urgent, 1))
}

func readClock(r *codec.Reader) *celltime.Message {
	m := &celltime.Message{
		Stamp: r.Word(), Echo: r.Word(), Held: time.Duration(r.Int()),
		Wall: kv.Timestamp(r.Int()), CellTime: kv.Timestamp(r.Int()), Doubt: time.Duration(r.Int()),
	}
	bits := r.UintUpTo(uint64(celltime.Witnessed)<<1 | 1)
	m.Standing, m.Urgent = celltime.Standing(bits>>1), bits&1 != 0
	return m
}

func appendDelays(b []byte, m *sickness.Message) []byte {
	for _, delay := range m.Delays {
		b = codec.AppendInt(b, delay)
	}
	b = codec.AppendInt(b, m.Sent)
	b = codec.AppendInt(b, m.Echo)
	return codec.AppendInt(b, m.Held)
}

func readDelays(r *codec.Reader) *sickness.Message {
	m := new(sickness.Message)
	for resource := range m.Delays {
		m.Delays[resource] = time.Duration(r.Int())
	}
	m.Sent = time.Duration(r.Int())
	m.Echo = time.Duration(r.Int())
	m.Held = time.Duration(r.Int())
	return m
}

// The flags of an offer or a fetch.
const (
	snapshotNeeded = 1 << iota
	snapshotInPieces
	snapshotRepairs
	snapshotFlags = 1<<iota - 1
)

func appendSnapshot(b []byte, m *snapshot.Message) []byte {
	b = codec.AppendUint(codec.AppendWord(codec.AppendUint(b, m.Step), m.Transfer), m.Seq)
	if m.Step == snapshot.Offer || m.Step == snapshot.Fetch {
		flags := codec.Flag(m.Needed, snapshotNeeded) | codec.Flag(m.Piece.Of != 0, snapshotInPieces) | codec.Flag(m.Repair, snapshotRepairs)
		b = codec.AppendUint(codec.AppendUint(appendJSON(b, m.State), m.Size), flags)
		if m.Piece.Of != 0 {
			b = codec.AppendUint(codec.AppendUint(codec.AppendUint(b, m.Piece.Number), m.Piece.Of), m.LogStart)
		}
		return b
	}
	return codec.AppendBytes(codec.AppendWord(b, m.Digest), m.Data)
}

func readSnapshot(r *codec.Reader) *snapshot.Message {
	m := &snapshot.Message{Step: snapshot.Step(r.UintUpTo(uint64(snapshot.LastStep))), Transfer: r.Word(), Seq: r.Uint()}
	switch m.Step {
	case 0:
		r.Fail()
	case snapshot.Offer, snapshot.Fetch:
		m.State = readJSON[store.State](r)
		m.Size = r.Uint()
		flags := r.UintUpTo(snapshotFlags)
		m.Needed, m.Repair = flags&snapshotNeeded != 0, flags&snapshotRepairs != 0
		if flags&snapshotInPieces != 0 {
			m.Piece = store.Piece{Number: int(r.UintUpTo(uint64(snapshot.MaxPieces))), Of: int(r.UintUpTo(uint64(snapshot.MaxPieces)))}
			if m.LogStart = r.Uint(); m.Piece.Of == 0 {
				r.Fail()
			}
		}
	default:
		m.Digest, m.Data = r.Word(), r.Bytes()
	}
	return m
}

func appendJSON(b []byte, v any) []byte {
	encoded, err := json.Marshal(v)
	if err != nil {
		panic(fmt.Sprintf("peer: %T is not plain data: %v", v, err))
	}
	return codec.AppendBytes(b, encoded)
}

func readJSON[T any](r *codec.Reader) *T {
	v := new(T)
	if json.Unmarshal(r.Bytes(), v) != nil {
		r.Fail()
	}
	return v
}
