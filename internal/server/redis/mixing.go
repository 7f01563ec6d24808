package redis

// A range stores its whole answer to a request that writes, in case the request is repeated. So a GET that shared a
// batch with a write would put its value on every disk. Such units go in batches of their own.
//
// Pipelines that alternate between the two would then take a round trip for each command, and all of a tag's clients would
// wait for those. So a lane that is backed up mixes what it cannot pass over, unless it has just read a large value.
// The range bounds what that stores: it refuses such a batch, which is then run in parts.

const (
	// largeValue is where a round trip for each read costs about as much as storing the values would.
	largeValue = 32 << 10

	backedUp = 8 // Units that wait in one lane.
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
	any, large bool
}

// note takes the size of the largest value that a batch has read.
func (h *readHistory) note(size int) {
	h.any = true
	h.large = size > largeValue // A busy lane never empties, so one large value must not slow it for good.
}

func (h readHistory) allSmall() bool { return h.any && !h.large }
