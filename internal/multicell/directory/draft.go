package directory

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
)

// A Pace says how much the directory does at once, and how long it waits. Zero
// fields take their defaults.
type Pace struct {
	Backfills int // Copies that one cell sends, or takes, at once. Default 2.
	Spread    int // Standby cells that one home uses for a table. Default 6.

	Settle  time.Duration // Without a new cell, before spans are laid out or balanced. Default 5s.
	Silence time.Duration // From a cell, before a backfill that needs it is given up. Default 15s.
	MoveLag time.Duration // The most lag with which a span is frozen, at first. Default 500ms.
	Freeze  time.Duration // Before a move that has not drained is called off. Default 2s.
	Rest    time.Duration // After a setback; it doubles, four times at most. Default 2s.
}

func (p Pace) withDefaults() Pace {
	return Pace{
		Backfills: cmp.Or(p.Backfills, 2), Spread: cmp.Or(p.Spread, 6),
		Settle: cmp.Or(p.Settle, 5*time.Second), Silence: cmp.Or(p.Silence, 15*time.Second),
		MoveLag: cmp.Or(p.MoveLag, 500*time.Millisecond), Freeze: cmp.Or(p.Freeze, 2*time.Second), Rest: cmp.Or(p.Rest, 2*time.Second),
	}
}

// A draft is the next ledger in the making. Every decision is a method of a
// draft, which reads no clock and does no I/O.
type draft struct {
	ledger
	*view
	pace Pace
	rand *rand.Rand

	jobs bool // See Config.

	changed bool
	events  []event // For the log, once the draft is stored.
	touched map[fleet.SpanID]bool

	allCellsInOrder bool // It is set only during plan, which admits no cell. See cellsAreInOrder.
}

type event struct {
	what string
	span fleet.Span // Zero if it is not about one.
}

func newDraft(l ledger, v *view, pace Pace, random *rand.Rand) *draft {
	return &draft{ledger: l.clone(), view: v, pace: pace, rand: random, touched: map[fleet.SpanID]bool{}}
}

// put revises a span's record, and logs why.
func (d *draft) put(s fleet.Span, what string) { d.tell(what, d.revise(s)) }

// revise gives a span a new record, which it returns. It fills in what follows from the rest of the record.
func (d *draft) revise(s fleet.Span) fleet.Span {
	i := d.indexOf(s)
	old := d.Map.Spans[i]
	if err := s.CheckFollows(old); err != nil {
		panic(brokenRule{err})
	}
	s = s.WithDoubtsOf(old)
	s.Holders = d.Map.HoldersOf(s)
	if old.Standby != nil || old.Epoch != s.Epoch {
		s.AwaitsStandby = d.tableOf(s).LagLimit > 0 // Only waiveLagLimits lifts it, until the next standby or epoch.
	}
	s.AwaitsStandby = s.AwaitsStandby && s.Standby == nil
	s.HomeHad, s.StandbyLeaving = d.homeHad(s, old), d.unwanted(s)
	s.NoteUncompared(d.cells[old.Home.Cell].spans[s.ID].Uncompared)
	s.Revision = d.nextRevision(s)
	s = d.withLostCount(s, old)
	withdrawWhole(d.Map.Failovers, s, d.wall)
	d.Map.Spans[i] = s
	d.touched[s.ID] = true
	d.changed = true
	return s
}

// nextRevision returns the revision of a span's next record. One that may be out of date stays in its era, or it would
// outrank the truth. That includes the fence of a home that has not been heard, because the failover may yet be called
// off. A later record can replace such a fence only by way of the directory, which then promotes nothing.
// See journal/bugs/2420-an-abandoned-failover-undid-a-move.md.
func (d *draft) nextRevision(s fleet.Span) fleet.Revision {
	next := s.Revision + 1
	fencesUnheardHome := s.Phase == fleet.Fenced && !d.Confirmed[s.Home.Cell]
	if d.trusts(d.Map.Spans[d.indexOf(s)]) && !fencesUnheardHome {
		return next.In(d.Map.Era)
	}
	return next
}

func (d *draft) tell(what string, s fleet.Span) {
	d.changed, d.events = true, append(d.events, event{what, s})
}

func (d *draft) indexOf(s fleet.Span) int {
	return slices.IndexFunc(d.Map.Spans, func(other fleet.Span) bool { return other.ID == s.ID })
}

// amend changes a span's note.
func (d *draft) amend(s fleet.Span, change func(*note)) {
	n := d.Notes[s.ID]
	change(&n)
	d.changed = d.changed || n != d.Notes[s.ID]
	d.Notes[s.ID] = n
}

// putCell adds or revises a cell's record.
func (d *draft) putCell(c fleet.Cell, what string) {
	if c.Revision++; c.Newcomer {
		c = d.revisedNewcomer(c)
	}
	d.Map = d.Map.Merge(&fleet.Map{Cells: []fleet.Cell{c}})
	d.tell("cell "+c.Name+" "+what, fleet.Span{})
}

// split halves a span. The halves go on from its revision, so that either
// outranks it in any merge.
func (d *draft) split(s fleet.Span) {
	i, n := d.indexOf(s), d.Notes[s.ID]
	delete(d.Notes, s.ID)
	left, right := s, s
	right.First = s.Bounds(s.Home).Middle()
	left.Last = right.First - 1
	left.ID = d.newSpanID()
	d.Map.Spans[i] = left
	right.ID = d.newSpanID()
	d.Map.Spans = slices.Insert(d.Map.Spans, i+1, right)
	for _, half := range []fleet.Span{left, right} {
		d.Notes[half.ID] = n
		d.put(half, "split")
	}
}

// draw returns a random ID, from lowest up, that no span uses.
func (d *draft) draw(lowest uint32, uses func(fleet.Span, uint32) bool) uint32 {
	for {
		id := lowest + d.rand.Uint32N(math.MaxInt32-lowest)
		if !slices.ContainsFunc(d.Map.Spans, func(s fleet.Span) bool { return uses(s, id) }) {
			return id
		}
	}
}

func (d *draft) newSpanID() fleet.SpanID {
	return fleet.SpanID(d.draw(1, func(s fleet.Span, id uint32) bool { return s.ID == fleet.SpanID(id) }))
}

func (d *draft) newCopy(of fleet.Span, cellName string) fleet.Copy {
	var base keyspace.TableID
	if of.System() {
		base = fleet.FirstSystemCopy
	}
	id := d.draw(uint32(fleet.FirstCopy), func(s fleet.Span, id uint32) bool {
		table := base + keyspace.TableID(id)
		_, namesLog := logNamed(s.Logs(), table)
		return namesLog || slices.ContainsFunc(s.Copies(), func(c fleet.Copy) bool { return c.Table == table })
	})
	return fleet.Copy{Cell: cellName, Table: base + keyspace.TableID(id)}
}

func (d *draft) newStreamID() fleet.StreamID {
	return fleet.StreamID(d.draw(1, func(s fleet.Span, id uint32) bool {
		return slices.ContainsFunc(s.Followers(), func(f fleet.Follower) bool { return f.Stream == fleet.StreamID(id) })
	}))
}

// streamBetween returns the one stream that a home's standbys in a cell share.
// Each fleet.Lane has its own.
func (d *draft) streamBetween(of fleet.Span, home, to string) (stream fleet.StreamID) {
	for _, s := range d.spans(func(s fleet.Span) bool { return s.Home.Cell == home && s.Lane() == of.Lane() }) {
		if standingByIn(to)(s) {
			return s.Standby.Stream
		}
		if s.Incoming != nil && s.Incoming.Cell == to {
			stream = s.Incoming.Stream
		}
	}
	if stream == 0 {
		return d.newStreamID()
	}
	return stream
}
