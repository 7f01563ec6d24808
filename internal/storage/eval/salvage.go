package eval

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// A Salvage asks a retired range for a page of what it wrote after a cut.
type Salvage struct {
	Bounds          keyspace.Bounds
	Cut             kv.Timestamp
	BoundaryEntries []fleet.BoundaryEntry
	Stray           bool   // It may have had no follower to keep a backlog for.
	Ahead           bool   // It was a follower, and has no backlog. All its rows are wanted, for a comparison.
	Whole           bool   // The rows from before the cut are wanted too.
	Place           []byte // From the last page.

	NewHome keyspace.TableID `json:"NewHome,omitempty"` // The follower that reported the cut, if a failover promoted one.

	// StreamedTo is how far that follower had come by itself, if a keeper's log took it on to the cut. It is at least 1 then.
	StreamedTo kv.Timestamp `json:"StreamedTo,omitempty"`

	Marks []fleet.Mark `json:"Marks,omitempty"` // Of the range as a home.

	// PageSize, unless it is zero, asks for the backlog in pages of about that size, for a shard's replay. Their writes
	// come with the answer, and not in it; see inventory.AppendDroppedWrite.
	PageSize int `json:"PageSize,omitempty"`
}

// Salvaged answers a Salvage. Its writes lack their table's name and epoch.
type Salvaged struct {
	Bounds  keyspace.Bounds
	Retired bool
	Writes  []fleet.DroppedWrite
	Place   []byte // Empty after the range's last page.
	Partial bool   // The backlog has lost entries, so rows stand in for them.

	Uncertain bool `json:",omitempty"` // The range has gone back, and also lists writes from before the cut.

	// WentBack says that the range has lost entries that it once had, so that a dropped write may be on no disk.
	WentBack bool `json:",omitempty"`

	LacksDeletes bool `json:",omitempty"` // It may also have deleted keys that the new home has, and kept no record of that.

	// LacksRemoved says that it no longer has some of the values that it wrote after the cut, and then deleted or let expire.
	LacksRemoved bool `json:",omitempty"`

	// These are for a page of the backlog.
	Torn bool          `json:",omitempty"` // It ends within an entry.
	Left time.Duration `json:",omitempty"` // For how long the range went on writing after it.
}

// A place starts with what is being read.
const (
	inRows      byte = iota // The reader's own place follows.
	inBacklog               // A clock follows, and how many changes of the next entry have been listed.
	inDeleteLog             // See deleteLogPlace.
)

const (
	salvagePage = 256 << 10

	// listingOverhead bounds the JSON of a fleet.DroppedWrite, apart from its key and value.
	listingOverhead = 256
)

// backlogPlace encodes a place within the first entry that comes after a clock.
func backlogPlace(after kv.Timestamp, listed int) []byte {
	return codec.AppendUint(codec.AppendInt([]byte{inBacklog}, after), listed)
}

// salvage lists first the delete log and the rows, which stand in for lost entries, and then the backlog.
// A salvager lists what a copy holds, and compares it with another. It changes nothing.
type salvager struct{ *Evaluator }

func (e salvager) salvage(s Salvage) (answer Salvaged, err error) {
	span := &e.batch.Meta.Span
	cut, floor := max(s.Cut, span.Backlog.Start), span.Backlog.Floor
	streamed := cmp.Or(s.StreamedTo, s.Cut)
	unsent, wentBack := span.Backlog.unsentWithin(s.NewHome, max(streamed, span.Backlog.Start))
	if wentBack {
		cut = unsent - 1
	}
	misdirected := s.NewHome != 0 && span.mayHaveTrimmedWithout(s.NewHome)
	if misdirected {
		cut = span.Backlog.Start
	}
	// Whatever the map says of it, a range that is on disks from when it had no follower, or was one, has no backlog.
	if s.Stray || s.Whole && !span.Backlog.followed() {
		floor = e.batch.Meta.Clock
	}
	logged := span.DeleteLog.windowFor(s, cut, max(cut, floor))
	size := salvagePage
	if s.Ahead {
		cut, floor, size = 0, kv.MaxTimestamp, comparedPage
	}
	if fleet.IsSystem(e.bounds.Table) { // Only a job's last record counts. Its row is compressed, and its listing is not.
		floor, logged, size = max(floor, e.batch.Meta.Clock), deleteWindow{}, comparedPage
	}
	// A stray that has since begun an epoch as a follower no longer knows where its epoch as a home began.
	if s.Whole || s.Stray && span.Incomplete {
		cut, floor = 0, max(cut, floor)
	}
	answer = Salvaged{Bounds: e.bounds, Retired: span.Role.Mode == Retired && e.view.lastWrite <= e.view.stored, Partial: floor > cut}
	answer.Uncertain = wentBack || misdirected
	if f := span.Backlog.follower(s.NewHome); s.NewHome != 0 && f != nil {
		answer.WentBack = span.BelowMark || f.Ahead || max(1, f.Sent) < streamed || span.Backlog.Keepers.ahead()
	}
	answer.WentBack = answer.WentBack || slices.ContainsFunc(s.Marks, e.isBelow)
	trimmedBeyondCut := min(span.Backlog.Floor, span.Backlog.Last) > cut
	answer.LacksRemoved = answer.Partial && span.DeleteLog.Open && min(span.DeleteLog.Floor, floor) > cut
	answer.LacksDeletes = trimmedBeyondCut && !span.DeleteLog.covers(cut) || misdirected || s.Ahead || s.Whole
	place := codec.NewReader(s.Place)
	part := inRows
	if place.More() {
		part = byte(place.Uint())
	} else if logged.upTo != 0 {
		part = inDeleteLog
	}
	switch {
	case !answer.Retired:
	case part == inBacklog:
		after := kv.Timestamp(place.Int())
		listed := int(place.UintUpTo(math.MaxInt32))
		err = e.salvageBacklog(&answer, s, after, listed)
		if s.Stray && err == nil {
			answer.Writes, err = e.lastingDeletes(answer.Writes, logged)
		}
	case answer.Partial && part == inDeleteLog:
		err = e.salvageDeleteLog(&answer, s.Bounds, logged, place)
	case answer.Partial:
		err = e.salvageRows(&answer, s.Bounds, fleet.Cut{At: cut, BoundaryEntries: s.BoundaryEntries}, floor, place.Rest(), size)
		if s.Stray && answer.Place[0] == inBacklog && !fleet.IsSystem(e.bounds.Table) {
			answer.Place = backlogPlace(max(cut, span.Backlog.Floor), 0) // Its rows do not show the deletes that are there.
		}
	default:
		err = e.salvageBacklog(&answer, s, cut, 0)
	}
	for i, w := range answer.Writes {
		answer.Writes[i].Expires = shiftExpiry(w.Expires, -e.lead())
	}
	return answer, err
}

// unsentWithin returns the earliest first write of a leader that lies within the new home's cut, although the new home was never
// sent it. There is one only if the range has gone back, so that the cut is from a history that it has lost. That leader
// may be from after the restore, with clocks that went back too, and the new home then lacks all that it wrote.
// See journal/bugs/2621-a-cut-off-from-a-lost-history.md.
func (o *Backlog) unsentWithin(newHome keyspace.TableID, cut kv.Timestamp) (_ kv.Version, found bool) {
	if newHome == 0 {
		return 0, false
	}
	var sent kv.Timestamp
	if f := o.follower(newHome); f != nil {
		sent = f.Sent
	}
	for _, first := range o.FirstWrites[:o.FirstWrites.count()] {
		if sent < first.Version && first.Version <= cut {
			return first.Version, true
		}
	}
	if full := o.FirstWrites.count() == MaxFirstWrites; full && sent < min(cut, o.Last) {
		return sent + 1, true // That leader may have been left out.
	}
	return 0, false
}

// mayHaveTrimmedWithout reports whether a home has trimmed its backlog for other followers, and has never heard of the
// new home. It has then gone back, and may since have sent writes to a former standby, and forgotten their entries and leaders.
func (s *Span) mayHaveTrimmedWithout(newHome keyspace.TableID) bool {
	o := &s.Backlog
	isNewHome := func(f FormerFollower) bool { return f.Copy == newHome }
	hasTrimmed := slices.ContainsFunc(o.Followers[:], func(f Follower) bool { return f.Reported }) && o.Last > o.Start
	return hasTrimmed && o.follower(newHome) == nil && !slices.ContainsFunc(s.Former.list(), isNewHome)
}

func (e salvager) salvageRows(answer *Salvaged, wanted keyspace.Bounds, cut fleet.Cut, floor kv.Timestamp, place []byte, size int) (err error) {
	var page Effects
	if place, err = e.view.reader.Dump(e.bounds, place, size, &page); place == nil {
		answer.Place = backlogPlace(floor, 0)
	} else {
		answer.Place = append([]byte{inRows}, place...)
	}
	for _, c := range page.Changes {
		if cut.Drops(c.Position, c.Row.Version) && c.Row.Version <= floor {
			answer.add(wanted, c)
		}
	}
	return err
}

// salvageBacklog lists a page of the changes in the entries after a clock, leaving out those of the first entry that
// have been listed. A page may end within an entry, because as JSON a whole entry can be larger than a frame.
func (e salvager) salvageBacklog(answer *Salvaged, s Salvage, after kv.Timestamp, listed int) error {
	size, limit, last := 0, cmp.Or(s.PageSize, salvagePage), e.batch.Meta.Span.Backlog.Last
	for entry, err := range e.view.reader.Backlog(e.bounds, after) {
		var effects Effects
		if err == nil {
			err = effects.Parse(entry)
		}
		if err != nil {
			return err
		}
		for ; listed < len(effects.Changes); listed++ {
			if size >= limit {
				answer.Place, answer.Torn, answer.Left = backlogPlace(after, listed), listed > 0, last.Sub(after)
				return nil
			}
			c := effects.Changes[listed]
			answer.add(s.Bounds, c)
			size += len(c.Key) + len(c.Row.Value) + listingOverhead
		}
		after = effects.Meta.Clock
		listed = 0

		// Dedup records and kept rows are not listed, but they take time to read.
		if size += len(entry); size >= limit-s.PageSize/4 { // A large page leaves room, so that it seldom ends within an entry.
			answer.Place, answer.Left = backlogPlace(after, 0), last.Sub(after)
			return nil
		}
	}
	return nil
}

// pack takes the writes out of a page for a shard's replay.
func (s *Salvaged) pack() (writes []byte) {
	for _, w := range s.Writes {
		writes = inventory.AppendDroppedWrite(writes, inventory.DroppedWrite{Key: w.Key, Value: w.Value, Deleted: w.Deleted, Expires: w.Expires})
	}
	s.Writes = nil
	return writes
}

// lastingDeletes returns those of some writes that deleted a key which still has no row, and that the delete log has not listed.
func (e salvager) lastingDeletes(writes []fleet.DroppedWrite, logged deleteWindow) (deletes []fleet.DroppedWrite, _ error) {
	for _, w := range writes {
		p := keyspace.PositionOf(w.Key)
		if !w.Deleted || logged.has(p, w.Version) {
			continue
		}
		_, found, err := e.view.row(p, w.Key)
		if err != nil {
			return nil, err
		}
		if !found {
			deletes = append(deletes, w)
		}
	}
	return deletes, nil
}

// ClientsWrites lists an entry's writes within some bounds, as a salvage does.
func (e *Effects) ClientsWrites(bounds keyspace.Bounds) []fleet.DroppedWrite {
	listing := Salvaged{Bounds: bounds}
	for _, c := range e.Changes {
		listing.add(bounds, c)
	}
	return listing.Writes
}

// add lists a change that a client made, unless it is in an entry from before a split, and belongs to the other side.
func (s *Salvaged) add(wanted keyspace.Bounds, c Change) {
	if c.Swept || kv.IsFeedKey(c.Position, c.Key) {
		return
	}
	if wanted.Contains(s.Bounds.Table, c.Position) && s.Bounds.Contains(s.Bounds.Table, c.Position) {
		w := fleet.DroppedWrite{Key: c.Key, Value: c.Row.Value, Deleted: c.Deleted || c.Row.isTombstone(), Version: c.Row.Version}
		if !w.Deleted {
			w.Expires = c.Row.Expires
		}
		s.Writes = append(s.Writes, w)
	}
}
