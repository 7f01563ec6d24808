package multiraft

import (
	"cmp"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/replication/replica"
)

// A roster knows which ranges this node holds, is about to hold, and once held.
// No two of the first two kinds overlap.
type roster struct {
	seats      []*seat // In order of table and position.
	byID       map[cell.RangeID]*seat
	reserved   map[cell.RangeID]keyspace.Bounds // Being created or installed, or orphans.
	tombstones map[cell.RangeID]cell.Range
	former     map[cell.RangeID]*formerVoter // Each has a tombstone, but its keys are still in the store.
	placed     map[cell.RangeID]cell.Range   // What the cell's map says it holds.
	givenUp    map[cell.RangeID]bool         // Those of them that it lacked when an operator trusted it, until they arrive.
	orphans    []*seat                       // Their replicas have stopped. See orphans.go.
	ended      map[cell.RangeID]forebear
	whole      bool // This disk has held all of that, at some time.
}

// A seat is a running replica, and when it next needs a turn.
type seat struct {
	*replica.Replica
	start keyspace.Bounds // Its table and first position never change.
	wake  time.Duration
	shed  shedding

	checkpoint checkpointName // See checkpointID.
	lostTable  cell.Table     // If it is an orphan.
	allowedBy  mapCheck       // See mapForbidsServing.
}

// A forebear is a range whose replica this process has ended.
type forebear struct {
	bounds  keyspace.Bounds
	current bool // It had applied every split from before the process began.
}

func newRoster(tombstones []cell.Range) roster {
	r := roster{
		byID: map[cell.RangeID]*seat{}, reserved: map[cell.RangeID]keyspace.Bounds{},
		tombstones: map[cell.RangeID]cell.Range{}, ended: map[cell.RangeID]forebear{},
		givenUp: map[cell.RangeID]bool{}, former: map[cell.RangeID]*formerVoter{},
	}
	for _, tombstone := range tombstones {
		r.tombstones[tombstone.ID] = tombstone
	}
	return r
}

func (r *roster) search(table keyspace.TableID, p keyspace.Position) (int, bool) {
	return slices.BinarySearchFunc(r.seats, p, func(s *seat, p keyspace.Position) int {
		return cmp.Or(cmp.Compare(s.start.Table, table), cmp.Compare(s.start.First, p))
	})
}

// at returns the replica that holds a position, or nil.
func (r *roster) at(table keyspace.TableID, p keyspace.Position) *seat {
	i, exact := r.search(table, p)
	if !exact {
		i--
	}
	if i < 0 || !r.seats[i].Range().Bounds.Contains(table, p) {
		return nil
	}
	return r.seats[i]
}

func (r *roster) add(rep *replica.Replica) {
	id, bounds := rep.Range().ID, rep.Range().Bounds
	i, _ := r.search(bounds.Table, bounds.First)
	r.byID[id] = &seat{Replica: rep, start: bounds}
	r.seats = slices.Insert(slices.Clip(r.seats), i, r.byID[id])
	delete(r.reserved, id)
	delete(r.tombstones, id)
}

func (r *roster) remove(rep *replica.Replica) {
	id := rep.Range().ID
	if !r.ended[id].current {
		r.ended[id] = forebear{bounds: rep.Range().Bounds, current: rep.Current()}
	}
	r.seats = slices.DeleteFunc(slices.Clone(r.seats), func(s *seat) bool { return s == r.byID[id] })
	delete(r.byID, id)
}

// snapshot returns the seats as they are now. Adding and removing copy the
// list, so a replica may split or go while a caller ranges over it.
func (r *roster) snapshot() []*seat { return r.seats }

func (r *roster) holds(rep *replica.Replica) bool {
	s := r.byID[rep.Range().ID]
	return s != nil && s.Replica == rep
}

// complete reports whether the node holds all that a map has placed on it.
func (r *roster) complete() bool {
	for id := range r.placed {
		if r.byID[id] == nil {
			return false
		}
	}
	return r.placed != nil
}

// awaits returns the replica of a range that belongs here and has never come:
// the node missed the range's creation, or the split that made it. A disk that
// has yet to be whole cannot say so. Its predecessor may have had writes that no
// survivor has, and then a copy of a survivor must not take its place.
func (r *roster) awaits(id cell.RangeID, self cell.NodeID) cell.ReplicaID {
	if member, ok := r.placed[id].ReplicaOn(self); ok && r.whole {
		return member.ID
	}
	return 0
}

// newborn reports whether a range that is not here comes from a split that this
// process slept through. Then no disk of this node's has ever promised it anything.
func (r *roster) newborn(arriving cell.Range) bool {
	if _, held := r.ended[arriving.ID]; held {
		return false
	}
	for _, f := range r.ended {
		if f.current && f.bounds.Table == arriving.Bounds.Table && f.bounds.CanSplitAt(arriving.Bounds.First) {
			return true
		}
	}
	return false
}

// vacant reports whether a range could take bounds without meeting another.
func (r *roster) vacant(id cell.RangeID, bounds keyspace.Bounds) bool {
	for _, other := range r.reserved {
		if other.Overlaps(bounds) {
			return false
		}
	}
	for _, old := range r.former {
		if old.Range().Bounds.Overlaps(bounds) {
			return false
		}
	}
	return !slices.ContainsFunc(r.seats, func(s *seat) bool { return s.Range().ID != id && s.Range().Bounds.Overlaps(bounds) })
}

// isOtherRange reports whether this node has other keys under a range's ID, which must then have been given out twice.
func (r *roster) isOtherRange(arriving cell.Range) bool {
	own, held := r.reserved[arriving.ID]
	if s := r.byID[arriving.ID]; s != nil {
		own, held = s.start, true
	}
	return held && !startsWith(own, arriving.Bounds)
}

// startsWith reports whether two bounds could be those of one range.
func startsWith(a, b keyspace.Bounds) bool { return a.Table == b.Table && a.First == b.First }

// work gives a turn to each replica that is due one.
func (r *roster) work(now time.Duration) {
	for _, s := range r.snapshot() {
		if s.wake <= now {
			s.wake = s.Work()
		}
	}
}

// nextWake returns the sooner of wake and the next replica's turn.
func (r *roster) nextWake(wake time.Duration) time.Duration {
	for _, s := range r.seats {
		wake = min(wake, s.wake)
	}
	return wake
}
