package spanmanager

import (
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/platform/actor"
)

// forgetClockAfter is how long the reading of a node that has stopped asking for node syncs is still passed on. The streams
// have stored it long before.
const forgetClockAfter = time.Minute

// clockReadings holds the latest reading of each clock on which a stream may have to store its lag. A stream has room for
// only a few, and a large cell has many. So each stream is given those of its own range's replicas, and the directory's.
// See journal/bugs/1042-the-clocks-of-a-stream-in-a-large-cell.md.
type clockReadings struct {
	directory fleet.Reading // Of its leader.
	nodes     []nodeReading
}

type nodeReading struct {
	fleet.Reading
	ranges  []keyspace.Bounds // Those of fleet.StreamTable that have a replica on the node.
	heardAt time.Duration
	after   fleet.Stamp // Unless this is zero, the reading was taken no earlier.
}

func (n nodeReading) mayRunStreamAt(p keyspace.Position) bool {
	return slices.ContainsFunc(n.ranges, func(b keyspace.Bounds) bool { return b.Contains(fleet.StreamTable, p) })
}

func (c *clockReadings) noteDirectory(r fleet.Reading) {
	if r.Clock != 0 {
		c.directory = r
	}
}

// noteNode returns the stamp that the node should send with its next reading.
func (c *clockReadings) noteNode(req fleet.NodeSyncRequest, now fleet.Stamp) fleet.Stamp {
	if req.Now.Clock == 0 {
		return fleet.Stamp{}
	}
	c.nodes = slices.DeleteFunc(c.nodes, func(n nodeReading) bool {
		return n.Clock == req.Now.Clock || now.At-n.heardAt > forgetClockAfter
	})
	n := nodeReading{Reading: req.Now, ranges: req.StreamRanges, heardAt: now.At}
	if req.After.Run == now.Run {
		n.after = req.After
	}
	c.nodes = append(c.nodes, n)
	return now
}

// forStreamAt returns the readings for the stream whose receiver runs at a position.
func (c *clockReadings) forStreamAt(p keyspace.Position) (readings fleet.Readings) {
	for _, n := range c.nodes {
		if n.mayRunStreamAt(p) {
			readings = readings.With(n.Reading)
		}
	}
	return readings.With(c.directory)
}

// nearFor bounds fleet.NearReadings.Within, by which a lag may be overstated. A node sends a reading every fleet.RenewEvery.
const nearFor = 3 * fleet.RenewEvery

// nearStreamAt returns those of the nodes' readings that are known to be recent.
func (c *clockReadings) nearStreamAt(t *actor.Task, p keyspace.Position) (near fleet.NearReadings) {
	for _, n := range c.nodes {
		if age := t.AgeOf(n.after.At); n.after.Run != 0 && age <= nearFor && n.mayRunStreamAt(p) {
			near = fleet.NearReadings{Readings: near.Readings.With(n.Reading), Within: max(near.Within, age)}
		}
	}
	return near
}
