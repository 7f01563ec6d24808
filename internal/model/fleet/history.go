package fleet

import (
	"slices"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// A standby that a cold home drops without a comparison is checked later, by itself. Timestamps alone cannot show that
// the home has all its writes. The home may be on disks whose answers never arrived, while the standby has copied other
// disks of that home up to an earlier time. So the home describes which leaders made the entries that it sent, and the
// standby's last entry must be among them. This is Raft's check of a term and an index, with a leader's first write as
// the term. See journal/bugs/1901-a-standby-missed-a-restore-that-was-undone.md.

// MaxRuns bounds the runs of a Tail.
const MaxRuns = 8

// A Tail describes the entries of one of a home's ranges that a follower has not acknowledged.
type Tail struct {
	Copied kv.Timestamp // The follower has acknowledged every entry up to this, so the two agree that far.
	Sent   kv.Timestamp // No answer has reached beyond this.

	// LostEpoch says that the range has lost writes that the follower had before it was sent anything in this epoch. The
	// follower need not have a single entry of the epoch, so its own position cannot show that. See journal/bugs/2362.
	LostEpoch bool `json:",omitempty"`

	// The first run is that of the leaders whose first writes are no later than Copied, and has no FirstWrite. The
	// others follow in order, and unused ones are zero. An entry whose leader has no name is in none of them.
	Runs [MaxRuns]Run `json:",omitzero"`
}

// A Run is the entries that one leader made.
type Run struct {
	FirstWrite kv.Version   `json:",omitempty"` // This serves as the leader's name.
	LastEntry  kv.Timestamp `json:",omitempty"` // No entry of the run has a later clock.
}

// Has reports whether the range is known to have every entry that a follower has. The follower gives the clock of its
// last entry, and the latest first write that it has been told of.
func (t *Tail) Has(entry kv.Timestamp, firstWrite kv.Version) bool {
	if entry <= t.Copied {
		return true
	}
	if firstWrite <= t.Copied {
		return entry <= t.Runs[0].LastEntry
	}
	for _, run := range t.Runs[1:] {
		if run.FirstWrite == firstWrite {
			return entry <= run.LastEntry
		}
	}
	return false
}

// Names reports whether a first write names one of the runs.
func (t *Tail) Names(firstWrite kv.Version) bool {
	return slices.ContainsFunc(t.Runs[1:], func(run Run) bool { return run.FirstWrite == firstWrite })
}

// IsCoarse reports whether the tail is that of a Coarse history, which says nothing of the entries beyond Copied.
func (t *Tail) IsCoarse() bool { return t.Sent == kv.MaxTimestamp }

// AppendTail encodes a tail. Its times are close to each other, so they are stored as differences.
func AppendTail(b []byte, t *Tail) []byte {
	named := 0
	for named+1 < MaxRuns && t.Runs[named+1].FirstWrite != 0 {
		named++
	}
	b = codec.AppendInt(codec.AppendInt(b, t.Sent), t.Sent-t.Copied)
	b = append(b, 0) // The encoding has a number here that nothing uses.
	b = codec.AppendUint(codec.AppendInt(b, t.Runs[0].LastEntry-t.Copied), uint64(named)<<1|codec.Flag(t.LostEpoch, 1))
	for _, run := range t.Runs[1 : named+1] {
		b = codec.AppendInt(codec.AppendInt(b, run.FirstWrite-t.Copied), run.LastEntry-t.Copied)
	}
	return b
}

// ReadTail decodes what AppendTail has encoded.
func ReadTail(r *codec.Reader) (t Tail) {
	t.Sent = kv.Timestamp(r.Int())
	t.Copied = t.Sent - kv.Timestamp(r.Int())
	r.Uint()
	t.Runs[0].LastEntry = t.Copied + kv.Timestamp(r.Int())
	namedAndFlag := r.UintUpTo(2*MaxRuns - 1)
	t.LostEpoch = namedAndFlag&1 != 0
	for i := range min(namedAndFlag>>1, MaxRuns-1) {
		run := Run{FirstWrite: t.Copied + kv.Version(r.Int()), LastEntry: t.Copied + kv.Timestamp(r.Int())}
		if run.FirstWrite == 0 {
			break
		}
		t.Runs[i+1] = run
	}
	return t
}

// A History has the Tail of each range of a span's home. It stays encoded, because the map holds it and a span may have
// thousands of ranges. Two histories are joined by appending one to the other.
type History []byte

// A RangeTail is one range's part of a History.
type RangeTail struct {
	First, Last keyspace.Position
	Tail
}

// NewHistory returns the history of a single range.
func NewHistory(first, last keyspace.Position, t *Tail) History {
	return AppendTail(codec.AppendWord(codec.AppendWord(nil, first), last), t)
}

// Tails decodes the history.
func (h History) Tails() (tails []RangeTail) {
	for r := codec.NewReader(h); r.More(); {
		tails = append(tails, RangeTail{First: keyspace.Position(r.Word()), Last: keyspace.Position(r.Word()), Tail: ReadTail(r)})
	}
	return tails
}

// Agreed returns how far the follower is known to agree with every range. It is kv.MaxTimestamp for an empty history.
func (h History) Agreed() kv.Timestamp {
	agreed := kv.Timestamp(kv.MaxTimestamp)
	for _, t := range h.Tails() {
		agreed = min(agreed, t.Copied)
	}
	return agreed
}

// Sent returns how far every range has answered the follower. It is kv.MaxTimestamp for an empty history.
func (h History) Sent() kv.Timestamp {
	sent := kv.Timestamp(kv.MaxTimestamp)
	for _, t := range h.Tails() {
		sent = min(sent, t.Sent)
	}
	return sent
}

// FirstWrites returns the names of all the runs, in order and each once.
func (h History) FirstWrites() (names []kv.Version) {
	for _, t := range h.Tails() {
		for _, run := range t.Runs {
			if run.FirstWrite != 0 {
				names = append(names, run.FirstWrite)
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// LostEpoch reports whether any range's tail says so.
func (h History) LostEpoch() bool {
	return slices.ContainsFunc(h.Tails(), func(t RangeTail) bool { return t.LostEpoch })
}

// Coarse returns a short history that vouches for nothing beyond Agreed.
func (h History) Coarse() History {
	agreed := h.Agreed()
	coarse := Tail{Copied: agreed, Sent: kv.MaxTimestamp, LostEpoch: h.LostEpoch()}
	coarse.Runs[0].LastEntry = agreed
	whole := keyspace.Whole(0)
	return NewHistory(whole.First, whole.Last, &coarse)
}
