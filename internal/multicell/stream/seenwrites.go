package stream

import (
	"slices"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// A salvage lists a key that the home has and the old standby lacks as a lost delete. That is right only if the standby
// was once sent the key. This file works out which of the home's versions it may never have been sent.

// seenWrites are the eval.FirstWrites that a home has told of while it had lost nothing.
type seenWrites struct {
	// latest are in the order in which they came. Each is kept in the form of a receipt, with the bounds of its range in
	// the copy, After as its number and Version as its newest clock.
	latest []receipt

	forgotten kv.Version // No first write that has been copied, and is not among the latest, is later than this.
}

// maxSeenWrites bounds seenWrites. A leader that has been forgotten counts as unseen, so a salvage then lists the
// deletes of its keys as only possible.
const maxSeenWrites = 128

// note adds the FirstWrites of one answer, apart from the last of a full list.
func (s *seenWrites) note(epoch fleet.Epoch, bounds keyspace.Bounds, answer *eval.Pulled) {
	for i, version := range answer.FirstWrites {
		if i == eval.MaxFirstWrites-1 || i >= len(answer.Afters) {
			s.forgotten = max(s.forgotten, version, answer.To)
			break
		}
		s.add(receipt{bounds: bounds, epoch: epoch, number: uint64(answer.Afters[i]), newest: version})
	}
}

func (s *seenWrites) add(write receipt) {
	for i := range s.latest {
		known := &s.latest[i]
		if known.newest == write.newest && known.number == write.number && known.bounds.Table == write.bounds.Table {
			// Both halves of a split tell of the writes from before it.
			known.bounds.First = min(known.bounds.First, write.bounds.First)
			known.bounds.Last = max(known.bounds.Last, write.bounds.Last)
			return
		}
	}
	if len(s.latest) == maxSeenWrites {
		s.forgotten = max(s.forgotten, s.latest[0].newest)
		s.latest = slices.Delete(s.latest, 0, 1)
	}
	s.latest = append(s.latest, write)
}

func (s *seenWrites) addEncoded(latest []byte, forgotten kv.Version) error {
	writes, err := decodeReceipts(latest)
	for _, write := range writes {
		s.add(write)
	}
	s.forgotten = max(s.forgotten, forgotten)
	return err
}

func (s *seenWrites) has(version kv.Version) bool {
	return slices.ContainsFunc(s.latest, func(write receipt) bool { return write.newest == version })
}

// firstUnseen returns the earliest of some versions that is not in the list, or zero.
func (s *seenWrites) firstUnseen(versions []kv.Version) (first kv.Version) {
	for _, version := range versions {
		if !s.has(version) {
			first = earlier(first, version)
		}
	}
	return first
}

// firstSkipped returns the version from which a part of a copy may lack writes of leaders that it has seen, or zero. It
// does if a restore is undone: the leader had gone on writing after the disks were copied, and the copy has followed the
// restored range past those writes. See journal/bugs/2220-a-false-delete-after-a-restore-was-undone.md.
func (r *receiver) firstSkipped(epoch fleet.Epoch, bounds keyspace.Bounds, home *fleet.Tail) kv.Version {
	written := home.Runs[0].LastEntry
	for _, run := range home.Runs[1:] {
		if run.FirstWrite == 0 || !r.firstWrites.has(run.FirstWrite) {
			break
		}
		written = run.LastEntry
	}

	// The copy has had those leaders' entries until the first leader that the home lacks, or else until its last entry.
	received := kv.Timestamp(kv.MaxTimestamp)
	for _, known := range r.landmarks.byRange.within(epoch, bounds) {
		received = min(received, kv.Timestamp(known.number))
	}
	for _, write := range r.firstWrites.latest {
		if write.epoch == epoch && write.bounds.Overlaps(bounds) && write.newest > home.Copied && !home.Names(write.newest) {
			received = min(received, kv.Timestamp(write.number))
		}
	}
	if received < home.Copied || r.firstWrites.forgotten > home.Copied || home.IsCoarse() {
		received = home.Copied
	}
	if received >= written && !home.IsCoarse() {
		return 0
	}
	return received + 1
}
