package eval

import (
	"slices"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// A range that goes back to an older state always gets a new leader. If its clocks went back too, that leader's versions
// look like those that the standby has already copied. So a home remembers the version of each leader's first write until
// its followers have copied it, and a receiver remembers those that it has been told of. The earliest that a receiver has
// not seen is the earliest point at which the two histories can have parted.
// See journal/bugs/1223-a-false-delete-after-the-clocks-went-back.md.

// MaxFirstWrites bounds FirstWrites, which is in every entry while it is not empty.
const MaxFirstWrites = fleet.MaxRuns

// FirstWrites has the first write of each leader whose first write a follower may lack. The oldest comes first, and unused
// places are zero. Leaders that find it full are left out, and it then stays full until their first writes are copied too.
type FirstWrites [MaxFirstWrites]FirstWrite

// A FirstWrite is the first thing that a leader stored, which is a row or a dedup record.
type FirstWrite struct {
	Version kv.Version   // All that the leader has stored is stamped this or later, and all before it earlier.
	After   kv.Timestamp // The clock of the backlog's last entry at the time.
}

func (w *FirstWrites) count() int {
	if i := slices.IndexFunc(w[:], func(one FirstWrite) bool { return one.Version == 0 }); i >= 0 {
		return i
	}
	return len(w)
}

// list returns the versions for a receiver. The last of a full list also stands for the leaders that were left out, so
// it is changed to one that names no leader. A receiver must not count that one as seen.
func (w *FirstWrites) list() (versions []kv.Version) {
	for _, one := range w[:w.count()] {
		versions = append(versions, one.Version)
	}
	if len(versions) == MaxFirstWrites {
		versions[MaxFirstWrites-1]--
	}
	return versions
}

// afters returns the After of each version in list.
func (w *FirstWrites) afters() (clocks []kv.Timestamp) {
	for _, one := range w[:w.count()] {
		clocks = append(clocks, one.After)
	}
	return clocks
}

// noteFirstWrite runs for everything that a batch stores. A home with no follower notes it too, since it may have gone
// back to before it had one.
func (e *Evaluator) noteFirstWrite() {
	meta := &e.batch.Meta
	if e.hasWritten || meta.Span.Role.Mode != Home {
		return
	}
	e.hasWritten = true
	e.latestFirstWrite = max(meta.Clock, e.sealed+1) // A dedup record does not advance the clock.
	o := &meta.Span.Backlog
	if n := o.FirstWrites.count(); n < MaxFirstWrites {
		o.FirstWrites[n] = FirstWrite{Version: e.latestFirstWrite, After: o.Last}
	}
}

// dropCopiedFirstWrites forgets the leaders that every follower has seen.
func (e *Evaluator) dropCopiedFirstWrites() {
	o := &e.batch.Meta.Span.Backlog
	w := &o.FirstWrites
	copied := func(version kv.Version) bool {
		lacks := func(f Follower) bool { return f.Copy != 0 && (!f.Reported || f.Copied < version) }
		return !slices.ContainsFunc(o.Followers[:], lacks)
	}
	if last := w[MaxFirstWrites-1].Version; last != 0 && !copied(max(last, e.latestFirstWrite)) {
		return
	}
	for w[0].Version != 0 && copied(w[0].Version) {
		copy(w[:], w[1:])
		w[MaxFirstWrites-1] = FirstWrite{}
	}
}

// tail describes the entries that a follower has not acknowledged.
func (o *Backlog) tail(f Follower) fleet.Tail {
	t := fleet.Tail{Copied: f.agreed(), Sent: f.Sent, LostEpoch: f.Ahead && f.Sent == 0}
	current := 0
	for i, write := range o.FirstWrites[:o.FirstWrites.count()] {
		unnamed := i == MaxFirstWrites-1
		if write.Version <= t.Copied && !unnamed {
			continue
		}
		t.Runs[current].LastEntry = max(t.Copied, write.After)
		if unnamed {
			return t
		}
		current++
		t.Runs[current].FirstWrite = write.Version
	}
	t.Runs[current].LastEntry = max(t.Copied, o.Last)
	return t
}

func (e *Evaluator) history(f Follower) fleet.History {
	tail := e.batch.Meta.Span.Backlog.tail(f)
	return fleet.NewHistory(e.bounds.First, e.bounds.Last, &tail)
}

func appendFirstWrites(b []byte, w *FirstWrites) []byte {
	b = codec.AppendUint(b, w.count())
	for _, one := range w[:w.count()] {
		b = codec.AppendInt(codec.AppendInt(b, one.Version), one.Version-one.After)
	}
	return b
}

func readFirstWrites(r *codec.Reader) (w FirstWrites) {
	for i := range r.UintUpTo(MaxFirstWrites) {
		w[i].Version = kv.Version(r.Int())
		w[i].After = w[i].Version - kv.Timestamp(r.Int())
	}
	clear(w[w.count():])
	return w
}
