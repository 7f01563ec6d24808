package stats

import (
	"maps"
	"slices"
	"sync"

	"github.com/cellstone/cellstone/internal/model/kv"
)

// ListenerOverloaded is counted for a call that this node had no room or no time to forward. Its caller is told
// "overloaded", but that code counts the requests that a range refused, and is compared with those that it answered.
const ListenerOverloaded = "listener_overloaded"

// A Failure is one way in which calls have ended without an answer.
type Failure struct {
	Kind    Kind
	Outcome kv.Outcome
	Code    string // As the Go client gives it.
}

type givenUp struct {
	mu     sync.Mutex
	counts map[Failure]uint64
}

// countedAtTheRange lists the refusals that come only from a node which was reached, and which has counted them.
var countedAtTheRange = []kv.Code{kv.Overloaded, kv.DiskFull, kv.NoLease, kv.Lagging, kv.NoStandby, kv.Superseded, kv.NoPermit, kv.Forbidden}

// NoteGivenUp counts a gRPC, JSON or Redis call that this node forwarded, and that ended as refused or unknown. If its
// key's cell is down, no other node has seen it.
func (m *Meter) NoteGivenUp(f Failure) {
	if slices.ContainsFunc(countedAtTheRange, func(code kv.Code) bool { return code.String() == f.Code }) {
		return
	}
	g := &m.givenUp
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.counts == nil {
		g.counts = map[Failure]uint64{}
	}
	g.counts[f]++
}

// GivenUp returns what NoteGivenUp has counted.
func (m *Meter) GivenUp() map[Failure]uint64 {
	m.givenUp.mu.Lock()
	defer m.givenUp.mu.Unlock()
	return maps.Clone(m.givenUp.counts)
}

// notFailures lists the refusals that only send a client elsewhere or correct its clock, and the one for load, which
// has a count of its own.
var notFailures = []kv.Code{kv.Moved, kv.NotHome, kv.ClockSkew, kv.Overloaded}

// Failed returns how many requests were refused, or left unknown, for another reason than a range's load.
func (m *Meter) Failed() (total uint64) {
	for _, kind := range Kinds {
		for code, n := range m.Totals(kind).Codes {
			if code := kv.Code(code); code.Outcome() >= kv.Refused && !slices.Contains(notFailures, code) {
				total += n
			}
		}
	}
	for _, n := range m.GivenUp() {
		total += n
	}
	return total
}
