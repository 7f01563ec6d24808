package clientconn

import (
	"time"

	"github.com/cellstone/cellstone/internal/platform/wire"
)

// keepAliveAfter is the longest silence that a client expects of a node that has its lookup.
const keepAliveAfter = wire.MaxHold

// keepAlive is called when bytes arrive from a client. If they have been arriving for a while and the node has had nothing
// to say, it shows that it is alive, because the client's lookups may be waiting behind a large frame. It sends a frame
// with no results, which every released client accepts.
func (s *session) keepAlive() {
	now := time.Now()
	if s.spoke.Swap(false) {
		s.quietSince = now
	} else if now.Sub(s.quietSince) >= keepAliveAfter {
		s.send(wire.Frame(wire.KindResults, nil))
		s.spoke.Store(false)
		s.quietSince = now
	}
}
