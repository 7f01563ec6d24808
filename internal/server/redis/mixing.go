package redis

// A range stores its whole answer to a request that writes, in case the request is repeated. So a GET that shared a
// batch with a write would put its value on every disk. Such units go in batches of their own.
//
// A pipeline that alternates between the two would then take a round trip for each command. It may mix them once its lane
// has read only small values for a while.

const (
	smallValue = 256 // About what the write adds to the disk itself.

	// smallBatches is more than a pipeline that serves one page has. Those come again and again, each to an empty lane.
	smallBatches = 8
)

// A use is what a direct unit does, or zero if it may go with either kind.
type use uint8

const (
	readsValues use = 1 << iota
	writes
)

func (u *unit) use() (found use) {
	if u.way() != direct {
		return 0
	}
	for _, s := range u.all {
		if s.kind >= put {
			return writes
		}
		if s.kind == read {
			found = readsValues
		}
	}
	return found
}

// A readHistory is what a lane's batches have read since it was last empty.
type readHistory struct {
	batches int
	large   bool
}

// note takes the size of the largest value that a batch has read.
func (h *readHistory) note(size int) {
	h.batches++
	h.large = h.large || size > smallValue
}

func (h readHistory) allSmall() bool { return h.batches >= smallBatches && !h.large }
