package cell

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// MaxWriters is how many names Writers keeps. They then take 1 KiB of a range's stored state.
const MaxWriters = 256

const writerNameSize = 4

// Writers names the last leaders that have written in a range's history, so that two copies can be compared without
// their logs and without clocks. Terms would not do, because voters that go back to old disks use the same terms again.
// Such voters always elect a new leader, so their first write adds a name that the history which they lost does not have.
//
// Every replica derives the names from the entries that it applies, and a split passes them on. See journal/2540.
type Writers struct {
	Count uint64 `json:"count"`          // Of all such leaders, including those whose names have been dropped.
	Names []byte `json:"names"`          // The oldest comes first. Copies share these bytes, so they never change.
	Term  uint64 `json:"term,omitempty"` // Of the last one. It is zero if the range has not written since it split off.
}

// Note takes account of a committed entry that has effects. A leader's name is a hash of its first such entry.
func (w *Writers) Note(term, index uint64, entry []byte) {
	if term == w.Term {
		return
	}
	digest := xxhash.NewWithSeed(term<<32 ^ index)
	digest.Write(entry)
	w.Names = binary.BigEndian.AppendUint32(slices.Clone(w.lastNames(MaxWriters-1)), uint32(digest.Sum64()))
	w.Count++
	w.Term = term
}

// Latest returns as much as Excludes needs of its argument.
func (w Writers) Latest() Writers { return Writers{Count: w.Count, Names: w.lastNames(1)} }

// Excludes reports whether the last write of another copy is certainly not in this history.
// It reports false if that write is older than all the names that are left.
func (w Writers) Excludes(other Writers) bool {
	if other.Count > w.Count {
		return true
	}
	later := w.Count - other.Count
	if other.Count == 0 || later >= uint64(len(w.Names)/writerNameSize) {
		return false
	}
	return !bytes.HasPrefix(w.lastNames(int(later)+1), other.lastNames(1))
}

func (w Writers) lastNames(n int) []byte { return w.Names[max(0, len(w.Names)-n*writerNameSize):] }
