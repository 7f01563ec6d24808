package eval

import (
	"bytes"

	"github.com/cespare/xxhash/v2"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// Graves bound when a missing key was last there. A deleted row leaves nothing in
// the store, so without them a key that came and went would look untouched.
//
// They are the leader's own, and err only toward too late. Every time in them is
// in the log before a result shows it, so any later write at this home has a later one.
type graves struct {
	floor  kv.Version // Covers all that this Evaluator did not see.
	latest *[graveSlots]kv.Version
}

const graveSlots = 4096

func (g *graves) note(key []byte, deleted kv.Version) {
	if g.latest == nil {
		g.latest = new([graveSlots]kv.Version)
	}
	slot := &g.latest[xxhash.Sum64(key)%graveSlots]
	*slot = max(*slot, deleted)
}

func (g *graves) of(key []byte) kv.Version {
	if g.latest == nil {
		return g.floor
	}
	return max(g.floor, g.latest[xxhash.Sum64(key)%graveSlots])
}

// lastSeen returns a version that no write to a missing key has passed.
func (e *Evaluator) lastSeen(key []byte, p keyspace.Position) (kv.Version, error) {
	for _, c := range e.staged {
		if bytes.Equal(c.Key, key) {
			return c.Row.Version, nil
		}
	}
	expired, _, err := e.view.row(p, key)
	return max(expired.Version, e.graves.of(key)), err
}
