package eval

import (
	"slices"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// A range that goes back to an older state always gets a new leader. If its clocks went back too, that leader's versions
// look like those that the standby has already copied. So a home remembers the version of each leader's first write until
// its followers have copied it, and a receiver remembers those that it has been told of. The earliest that a receiver has
// not seen is the earliest point at which the two histories can have parted.
// See journal/1223-a-false-delete-after-the-clocks-went-back.md.

// MaxFirstWrites bounds FirstWrites, which is in every entry while it is not empty.
const MaxFirstWrites = 8

// FirstWrites has, for each leader whose first write a follower may lack, that write's version. The oldest comes first, and
// unused places are zero. Leaders that find it full are left out.
type FirstWrites [MaxFirstWrites]kv.Version

func (w *FirstWrites) count() int {
	if i := slices.Index(w[:], 0); i >= 0 {
		return i
	}
	return len(w)
}

// list returns the versions for a receiver. The last of a full list also stands for the leaders that were left out, so
// it is changed to one that no receiver has seen. A receiver must not remember that one.
func (w *FirstWrites) list() []kv.Version {
	versions := append([]kv.Version(nil), w[:w.count()]...)
	if len(versions) == MaxFirstWrites {
		versions[MaxFirstWrites-1]--
	}
	return versions
}

// noteFirstWrite runs for every write. A home with no follower notes it too, since it may have gone back to before it had one.
func (e *Evaluator) noteFirstWrite() {
	if e.hasWritten || e.batch.Meta.Span.Role.Mode != Home {
		return
	}
	e.hasWritten = true
	w := &e.batch.Meta.Span.Outbox.FirstWrites
	if n := w.count(); n < MaxFirstWrites {
		w[n] = e.batch.Meta.Clock
	}
}

// dropCopiedFirstWrites forgets the leaders that every follower has seen.
func (o *Outbox) dropCopiedFirstWrites() {
	lacksOldest := func(f Follower) bool { return f.Copy != 0 && (!f.Reported || f.Copied < o.FirstWrites[0]) }
	for o.FirstWrites[0] != 0 && !slices.ContainsFunc(o.Followers[:], lacksOldest) {
		copy(o.FirstWrites[:], o.FirstWrites[1:])
		o.FirstWrites[MaxFirstWrites-1] = 0
	}
}

func appendFirstWrites(b []byte, w *FirstWrites) []byte {
	b = codec.AppendUint(b, w.count())
	for _, version := range w[:w.count()] {
		b = codec.AppendInt(b, version)
	}
	return b
}

func readFirstWrites(r *codec.Reader) (w FirstWrites) {
	for i := range r.UintUpTo(MaxFirstWrites) {
		w[i] = kv.Version(r.Int())
	}
	return w
}
