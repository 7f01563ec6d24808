package eval

import "slices"

// largeEntries lists the entries of a home's backlog that are larger than BatchSize, oldest first.
//
// The limit on a backlog is meant for a standby that has fallen behind. But one legal entry may be larger than the
// limit, and the next write comes long before any standby could have copied it. If that counted, a single request would
// break a healthy stream, and the backfill that replaces it. So the largest of these entries does not count toward the
// limit. See journal/583-four-drills-that-failed-in-the-soak-test.md.
//
// Only the leader keeps the list, since only the leader decides to give up a follower.
type largeEntries []largeEntry

type largeEntry struct {
	end  uint64 // Backlog.Written, just after the entry was added.
	size uint64 // At most MaxEntrySize.
}

// countedIn reports whether the backlog's size still includes the entry. That can outlast the entry itself, because a
// trim learns how many bytes it has freed only if the store has the next entry.
func (e largeEntry) countedIn(o *Backlog) bool { return e.end > o.Trimmed }

// inheritedLargeEntries is the list of a new leader, which knows the size of the backlog but not of its entries. It
// assumes that the newest entry is as large as it could be.
func inheritedLargeEntries(o *Backlog) largeEntries {
	return largeEntries(nil).with(o, min(o.Size(), MaxEntrySize))
}

// with notes the size of the backlog's newest entry, and forgets the entries that have been trimmed.
func (l largeEntries) with(o *Backlog, size uint64) largeEntries {
	if size <= BatchSize {
		return l
	}
	l = slices.DeleteFunc(l, func(entry largeEntry) bool { return !entry.countedIn(o) })
	return append(l, largeEntry{end: o.Written, size: size})
}

// largest returns the size of the largest entry that the backlog still counts, or zero.
func (l largeEntries) largest(o *Backlog) (size uint64) {
	for _, entry := range l {
		if entry.countedIn(o) {
			size = max(size, entry.size)
		}
	}
	return size
}

// addToBacklog accounts for the entry that is being sealed. Past the limit the slowest follower is given up, so that a backlog
// never fills the disk.
func (e *Evaluator) addToBacklog(size int) {
	meta := &e.batch.Meta
	o := &meta.Span.Backlog
	for limit := e.limits.BacklogSize; o.Size() > limit && o.Size() > limit+e.largeEntries.largest(o); {
		e.dropSlowest()
	}
	o.add(meta, size)
	e.largeEntries = e.largeEntries.with(o, uint64(size))
}
