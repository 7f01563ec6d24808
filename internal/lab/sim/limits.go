package sim

import "github.com/cellstone/cellstone/internal/replication/multiraft"

// nodeLimits are the limits that hold for a whole node; see docs/reference/limits.md. Zero is the default for each, which no
// simulated load comes near. Some seeds make them tiny, so that every promise is also checked with the node at them.
type nodeLimits struct {
	requestMemory  int
	unstoredMemory uint64
	streamMemory   int
	backfillRate   int
	backlog        uint64
}

func randomNodeLimits(d dice) nodeLimits {
	return nodeLimits{
		unstoredMemory: pick[uint64](d, 0, 0, 4<<10),
		streamMemory:   pick(d, 0, 0, 32<<10, 1<<20),
		backlog:        pick[uint64](d, 0, 0, 0, 128<<10),
	}
}

func (l nodeLimits) configure(config *multiraft.Config) {
	config.RequestMemory = l.requestMemory
	config.UnstoredMemory = l.unstoredMemory
	config.NodeBacklogSize = l.backlog
}
