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
//
// Recent deletes are kept by the key's whole hash, and then go into shared slots all at once. If each went there by itself,
// the bound of one of many untouched keys would always be changing, and they could never be read as of one moment.
type graves struct {
	floor  kv.Version // Covers all that this Evaluator did not see.
	recent map[uint64]kv.Version
	older  *[graveSlots]kv.Version
}

const (
	graveSlots   = 4096
	recentGraves = 3072 // They take about 70 KiB.
)

func (g *graves) note(key []byte, deleted kv.Version) {
	if len(g.recent) == recentGraves {
		g.foldRecent()
	}
	if g.recent == nil {
		g.recent = map[uint64]kv.Version{}
	}
	hash := xxhash.Sum64(key)
	g.recent[hash] = max(g.recent[hash], deleted)
}

func (g *graves) foldRecent() {
	if g.older == nil {
		g.older = new([graveSlots]kv.Version)
	}
	for hash, deleted := range g.recent {
		slot := &g.older[hash%graveSlots]
		*slot = max(*slot, deleted)
	}
	g.recent = nil
}

func (g *graves) of(key []byte) kv.Version {
	hash := xxhash.Sum64(key)
	latest := max(g.floor, g.recent[hash])
	if g.older != nil {
		latest = max(latest, g.older[hash%graveSlots])
	}
	return latest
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
