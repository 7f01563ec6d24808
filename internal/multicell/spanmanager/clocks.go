package spanmanager

import (
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
)

// forgetClockAfter is how long the reading of a node that has stopped asking for node syncs is still passed on. The streams
// have stored it long before.
const forgetClockAfter = time.Minute

// clockReadings holds the latest reading of each clock on which a stream may have to store its lag. A stream has room for
// only a few, and a large cell has many. So each stream is given those of its own range's replicas, and the directory's.
// See journal/1042-the-clocks-of-a-stream-in-a-large-cell.md.
type clockReadings struct {
	directory fleet.Reading // Of its leader.
	nodes     []nodeReading
}

type nodeReading struct {
	fleet.Reading
	ranges  []keyspace.Bounds // Those of fleet.StreamTable that have a replica on the node.
	heardAt time.Duration
}

func (c *clockReadings) noteDirectory(r fleet.Reading) {
	if r.Clock != 0 {
		c.directory = r
	}
}

func (c *clockReadings) noteNode(req fleet.NodeSyncRequest, now time.Duration) {
	if req.Now.Clock == 0 {
		return
	}
	c.nodes = slices.DeleteFunc(c.nodes, func(n nodeReading) bool {
		return n.Clock == req.Now.Clock || now-n.heardAt > forgetClockAfter
	})
	c.nodes = append(c.nodes, nodeReading{Reading: req.Now, ranges: req.StreamRanges, heardAt: now})
}

// forStreamAt returns the readings for the stream whose receiver runs at a position.
func (c *clockReadings) forStreamAt(p keyspace.Position) (readings fleet.Readings) {
	for _, n := range c.nodes {
		if slices.ContainsFunc(n.ranges, func(b keyspace.Bounds) bool { return b.Contains(fleet.StreamTable, p) }) {
			readings = readings.With(n.Reading)
		}
	}
	return readings.With(c.directory)
}
