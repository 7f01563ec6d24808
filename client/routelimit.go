package client

import (
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/keyspace"
)

// maxRoutes is about how many routes of one table a client keeps. With its queue, each takes about 1.4 KB.
const maxRoutes = 1 << 16

// trimRoutes forgets the routes of some positions if the table has too many. Keys are hashed, so it takes each part of
// the positions in turn. Routes that calls are using stay.
func (t *tableState) trimRoutes(now time.Time) {
	const part = 1 << 60
	if t.countRoutes() <= t.router.maxRoutes || t.router.queries.Load() > 0 {
		return
	}
	bounds := keyspace.Bounds{First: t.trimFrom, Last: t.trimFrom + part - 1}
	t.trimFrom += part
	var inUse []keyspace.Bounds
	for q := range t.allQueues {
		if own := (keyspace.Bounds{First: q.First, Last: q.Last}); q.Known() && own.Overlaps(bounds) {
			q.mu.Lock()
			if !q.idle() {
				inUse = append(inUse, own)
			}
			q.mu.Unlock()
		}
	}
	for p := range t.routes {
		for _, s := range slices.Collect(t.stretches(p, bounds.First, bounds.Last)) {
			if own := (keyspace.Bounds{First: s.First, Last: s.Last}); s.Known() && !slices.ContainsFunc(inUse, own.Overlaps) {
				t.forget(p, s.First, s.Last)
			}
		}
	}
	t.followRoutes(bounds, now)
}
