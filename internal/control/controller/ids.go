package controller

import (
	"math"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
)

// A trust or a restore takes the map's counters back, while nodes and clients may still use the IDs that it has forgotten.
// No controller can tell that its disk was restored, but a restore always brings a new controller. So each one skips ahead
// before it gives out an ID, by a distance that it draws from the clock's microseconds. That holds even if the clocks went
// back with the disks. See journal/bugs/5087.

const (
	// maxRangeID keeps IDs within what any reader of JSON can hold.
	maxRangeID = 1 << 53

	// A skip takes at most one in so many of the IDs that are left, so they never run out. In a new cell that is about
	// four billion range IDs, and a million node IDs.
	rangeSkipShare = 1 << 21
	nodeSkipShare  = 1 << 12

	// idsPerEpoch is far more range IDs than a cell gives out in a second, and keeps them all below maxRangeID.
	idsPerEpoch = 100_000
)

// idFloors are the IDs above which one controller gives out its own.
type idFloors struct {
	ranges cell.RangeID
	nodes  cell.NodeID
}

func drawIDFloors(now time.Time, m *cell.Map) idFloors {
	if m.Version == 1 {
		return idFloors{} // The cell is being founded, so there is nothing to forget.
	}
	draw := uint64(now.UnixMicro())
	skip := func(last, limit, share uint64) uint64 { return last + draw%(1+(limit-last)/share) }
	return idFloors{
		ranges: cell.RangeID(skip(uint64(m.Ledger.LastRange), maxRangeID, rangeSkipShare)),
		nodes:  cell.NodeID(skip(uint64(m.Ledger.LastNode), math.MaxUint32, nodeSkipShare)),
	}
}

// lastNodeID returns the ID after which the next is given out.
func (c *Core) lastNodeID() cell.NodeID { return max(c.m.Ledger.LastNode, c.floors.nodes) }

// lastRangeID returns the ID after which the next is given out.
func (c *Core) lastRangeID() cell.RangeID { return max(c.lastRangeIDSinceTrust(), c.floors.ranges) }

// lastRangeIDSinceTrust is the ledger's last ID, or one that is drawn from the metadata range's trust epoch if that is
// higher. The epoch counts as soon as it has been reported. See journal/bugs/1409.
func (c *Core) lastRangeIDSinceTrust() cell.RangeID {
	group := c.ranges.byID[cell.GroupRange]
	return max(c.m.Ledger.LastRange, cell.RangeID(max(group.newest.TrustEpoch, group.termEpoch))*idsPerEpoch)
}

// knowsOwnTerm reports whether a leader of the metadata range has been reported. Until then, a trust may have gone unnoticed.
func (c *Core) knowsOwnTerm() bool { return !c.ranges.byID[cell.GroupRange].confirmed.IsZero() }

// newTableID draws an ID from the clock. A counter would go back if the cell's disks were restored, and a client or a
// node that still knew a lost table would then write to the table that took its ID. See journal/bugs/722.
func (c *Core) newTableID(now time.Time, name string) keyspace.TableID {
	const (
		defaultID = 1
		choices   = uint64(fleet.StreamTable) - defaultID - 1
	)
	if _, taken := c.m.TableByID(defaultID); name == cell.DefaultTable && !taken {
		return defaultID
	}
	for draw := uint64(now.UnixMicro()); ; draw++ {
		id := keyspace.TableID(defaultID + 1 + draw%choices)
		if _, taken := c.m.TableByID(id); !taken {
			return id
		}
	}
}
