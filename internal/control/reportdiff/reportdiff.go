// Package reportdiff encodes a node's list of replicas as its differences from an earlier list. Nothing is lost: whoever
// has the earlier list gets the later one exactly, in the same order. internal/model/cell/FORMAT.md has the format.
//
// An unchanged replica takes no space, and one that has only taken writes about ten bytes. A field of
// cell.ReplicaStatusReport that this package does not name is carried as JSON whenever it changes.
package reportdiff

import (
	"encoding/json"
	"reflect"
	"slices"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/keyspace"
)

type replica = cell.ReplicaStatusReport

// The flags of an edit. Each of the numbers has one too, from firstNumber on. An edit with none removes a replica.
const (
	inserted = 1 << iota
	hasMembers
	hasOthers
	firstNumber
)

// numbers are the fields that are sent as differences. Those that change most often come first, to keep the flags short.
type numbers [16]uint64

func numbersOf(s *replica) numbers {
	return numbers{
		s.Applied, s.Logged, uint64(s.Clock), s.Bytes, s.Commands, uint64(s.LoadMiddle),
		uint64(s.Leader), s.Term, s.LoggedTerm, uint64(s.AppliedEpoch), uint64(s.Range.Generation),
		uint64(s.Range.ID), uint64(s.Range.Bounds.Table), uint64(s.Range.Bounds.First), uint64(s.Range.Bounds.Last),
		s.Streamed,
	}
}

func (n *numbers) store(s *replica) {
	s.Applied, s.Logged, s.Clock, s.Bytes = n[0], n[1], int64(n[2]), n[3]
	s.Commands, s.LoadMiddle = n[4], keyspace.Position(n[5])
	s.Leader, s.Term, s.LoggedTerm, s.AppliedEpoch = cell.NodeID(n[6]), n[7], n[8], cell.TrustEpoch(n[9])
	s.Range.Generation, s.Range.ID = cell.Generation(n[10]), cell.RangeID(n[11])
	s.Range.Bounds = keyspace.Bounds{Table: keyspace.TableID(n[12]), First: keyspace.Position(n[13]), Last: keyspace.Position(n[14])}
	s.Streamed = n[15]
}

// othersOf returns a replica without its numbers and members. The result is zero for nearly every replica.
func othersOf(s replica) replica {
	new(numbers).store(&s)
	s.Range.Replicas = nil
	return s
}

// Encode returns the edits that turn base into next. An empty base gives the whole of next.
func Encode(base, next []replica) (edits []byte) {
	kept := 0 // The replicas of base that have been passed since the last edit.
	emit := func(edit []byte) {
		edits = append(codec.AppendUint(edits, kept), edit...)
		kept = 0
	}
	remove := func(count int) {
		for range count {
			emit([]byte{0})
		}
		base = base[count:]
	}
	for i := range next {
		at := slices.IndexFunc(base, func(s replica) bool { return s.Range.ID == next[i].Range.ID })
		if at < 0 {
			emit(encodeEdit(inserted, new(replica), &next[i]))
			continue
		}
		remove(at)
		if edit := encodeEdit(0, &base[0], &next[i]); edit != nil {
			emit(edit)
		} else {
			kept++
		}
		base = base[1:]
	}
	remove(len(base))
	return edits
}

// encodeEdit returns nil if there is nothing to say.
func encodeEdit(flags uint64, was, is *replica) []byte {
	var body []byte
	if others := othersOf(*is); !reflect.DeepEqual(othersOf(*was), others) {
		text, _ := json.Marshal(others) // Plain data always encodes.
		flags, body = flags|hasOthers, codec.AppendBytes(body, text)
	}
	if members := is.Range.Replicas; !slices.Equal(was.Range.Replicas, members) {
		flags, body = flags|hasMembers, appendMembers(body, members)
	}
	before := numbersOf(was)
	for i, n := range numbersOf(is) {
		if n != before[i] {
			flags, body = flags|firstNumber<<i, codec.AppendInt(body, int64(n-before[i]))
		}
	}
	if flags == 0 {
		return nil
	}
	return append(codec.AppendUint(nil, flags), body...)
}

func appendMembers(b []byte, members []cell.Replica) []byte {
	b = codec.AppendUint(b, len(members))
	for _, member := range members {
		b = codec.AppendUint(codec.AppendUint(b, member.ID.Added()), member.ID.Node())
		b = codec.AppendBool(b, member.Role == cell.Voter)
		if member.Role != cell.Voter {
			b = codec.AppendBytes(b, member.Role)
		}
	}
	return b
}

// Apply appends to dst the list that some edits make of base, which it leaves as it is.
func Apply(dst, base []replica, edits []byte) ([]replica, error) {
	r := codec.NewReader(edits)
	dst = slices.Grow(dst, len(base))
	for r.Err() == nil && r.More() {
		kept := r.UintUpTo(uint64(len(base)))
		dst, base = append(dst, base[:kept]...), base[kept:]
		switch flags := r.UintUpTo(firstNumber<<len(numbers{}) - 1); {
		case flags&inserted != 0:
			dst = append(dst, replica{})
			applyEdit(r, flags, &dst[len(dst)-1])
		case len(base) == 0:
			r.Fail()
		case flags == 0:
			base = base[1:]
		default:
			dst, base = append(dst, base[0]), base[1:]
			applyEdit(r, flags, &dst[len(dst)-1])
		}
	}
	return append(dst, base...), r.Finish()
}

func applyEdit(r *codec.Reader, flags uint64, s *replica) {
	n := numbersOf(s)
	if flags&hasOthers != 0 {
		var others replica
		if json.Unmarshal(r.Bytes(), &others) != nil {
			r.Fail()
		}
		others.Range.Replicas = s.Range.Replicas
		*s = others
	}
	if flags&hasMembers != 0 {
		s.Range.Replicas = readMembers(r)
	}
	for i := range n {
		if flags&(firstNumber<<i) != 0 {
			n[i] += uint64(r.Int())
		}
	}
	n.store(s)
}

func readMembers(r *codec.Reader) []cell.Replica {
	const leastSize = 3
	count := r.Count(leastSize)
	members := slices.Grow([]cell.Replica(nil), count)
	for range count {
		member := cell.Replica{ID: cell.NewReplicaID(cell.Generation(r.Uint()), cell.NodeID(r.Uint())), Role: cell.Voter}
		if !r.Bool() {
			member.Role = cell.Role(r.Bytes())
		}
		members = append(members, member)
	}
	return members
}
