// Package fleetcheck records what a simulated fleet was asked and what it said,
// and checks that record against the promises between cells.
//
// Every write appends to a short list, and every read returns a whole one. Each
// answer therefore shows an order outright, and nothing has to be searched for.
// Times are the observer's, taken at the nodes, so a lost answer is checked too.
package fleetcheck

import (
	"fmt"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// A Chronicle is the record of one run.
type Chronicle struct {
	// Either excuses a lag limit, which goes by a range's time.
	ClocksStepped, ClocksDrift bool

	Map   *fleet.Map // The newest of all that any cell has stored.
	Lists []*List

	records   []fleet.Span // Every one that a cell has stored, in order of appearance.
	writes    []*Write
	acked     map[reign][]*answer // By the attempt that ran, oldest first.
	confirmed map[loggedPart]kv.Timestamp
	openings  []opening
	failovers failovers
	overLimit error // The first write that a lag limit should have refused.
}

// A reign is one epoch of one home's copy.
type reign struct {
	home  fleet.Copy
	epoch fleet.Epoch
}

func reignOf(s fleet.Span) reign { return reign{s.Home, s.Epoch} }

// An opening is a span's first answer in an epoch.
type opening struct {
	span fleet.Span
	at   time.Duration
}

// New returns an empty Chronicle.
func New() *Chronicle {
	return &Chronicle{Map: new(fleet.Map), acked: map[reign][]*answer{}, confirmed: map[loggedPart]kv.Timestamp{}, failovers: newFailovers()}
}

// Learn takes a map that a cell has stored, and returns the records that are news.
func (c *Chronicle) Learn(m *fleet.Map) (news []fleet.Span) {
	for _, s := range m.Spans {
		if !slices.ContainsFunc(c.records, func(old fleet.Span) bool {
			return old.ID == s.ID && old.Revision == s.Revision && reignOf(old) == reignOf(s)
		}) {
			c.records, news = append(c.records, s), append(news, s)
		}
	}
	sameEra := m.Era == c.Map.Era && slices.Equal(m.Heard, c.Map.Heard)
	sameTables := slices.Equal(m.SharedTables, c.Map.SharedTables)
	if len(news) > 0 || !sameEra || !sameTables || !slices.EqualFunc(m.Cells, c.Map.Cells, func(a, b fleet.Cell) bool { return a.Revision == b.Revision }) {
		c.Map = c.Map.Merge(m)
	}
	return news
}

// recordOf returns the last record of a list's span in the epoch of an answer.
func (c *Chronicle) recordOf(l *List, epoch fleet.Epoch, by fleet.Copy) (fleet.Span, bool) {
	for _, s := range slices.Backward(c.records) {
		// A standby that has been replaced answers by its last record as a follower, whether or not it is kept.
		replaced := slices.ContainsFunc(s.RetiredCopies, func(r fleet.RetiredCopy) bool { return r.Ahead && r.Copy == by })
		if l.In(s) && s.Epoch == epoch && slices.Contains(s.Copies(), by) && !replaced {
			return s, true
		}
	}
	return fleet.Span{}, false
}

// An Attempt is one arrival of a request at a node.
type Attempt struct {
	List  *List
	Write *Write // Nil for a read.

	Copy    fleet.Copy // That it is for.
	Remote  bool
	Arrived time.Duration

	// Frozen says that the node's machine was frozen with both its clocks after the request arrived, and before its answer.
	Frozen bool
}

// An answer shows a run of a list's items.
type answer struct {
	Attempt
	at    time.Duration
	span  fleet.Span
	clock kv.Timestamp
	lag   time.Duration

	skipped int // The items before those shown.
	items   []item

	fleeting kv.Item // What a read found in the key whose ttl changes.
}

func (a *answer) length() int { return a.skipped + len(a.items) }

func (a *answer) String() string {
	what := "a read of " + a.List.Prefix
	if a.Write != nil {
		what = a.Write.String()
	} else if a.Remote {
		what = "a remote read of " + a.List.Prefix
	}
	return fmt.Sprintf("%s [%v, %v] in %s, epoch %d, length %d, clock %d", what, a.Arrived, a.at, a.Copy.Cell, a.span.Epoch, a.length(), a.clock)
}

// Arrive notes that a node has taken a request.
func (c *Chronicle) Arrive(at Attempt) {
	if w := at.Write; w != nil {
		if w.undecided++; w.arrived == 0 {
			w.arrived = at.Arrived
		}
	}
}

// Answer notes a node's answer, and returns an error if it is wrong already.
func (c *Chronicle) Answer(at Attempt, now time.Duration, result *kv.Result) (err error) {
	switch outcome := result.Code.Outcome(); {
	case outcome == kv.Refused && at.Write != nil:
		at.Write.undecided--
		return nil
	case outcome == kv.Refused || outcome == kv.Unknown:
		return nil
	case result.Code != kv.OK:
		return fmt.Errorf("a request for %s was answered %v", at.List.Prefix, result.Code)
	}
	a, known := &answer{Attempt: at, at: now, clock: result.Clock, lag: result.Lag}, false
	if a.span, known = c.recordOf(at.List, fleet.Epoch(result.Epoch), at.Copy); !known || at.Remote == (at.Copy == a.span.Home) {
		return fmt.Errorf("%v: no record gave that copy that part in epoch %d", a, result.Epoch)
	}
	if a.skipped, a.items, err = c.parse(at.Write, result.Items); err != nil {
		return fmt.Errorf("%v: %w", a, err)
	}
	a.fleeting = fleetingIn(at.List, result.Items)
	at.List.answers = append(at.List.answers, a)
	if at.Write == nil && !at.Remote {
		at.List.final = a
	}
	if at.Write != nil && !result.Duplicate {
		c.checkLagLimit(a)
		at.Write.runs = append(at.Write.runs, a)
		c.acked[reignOf(a.span)] = append(c.acked[reignOf(a.span)], a)
	}
	if at.Write != nil && result.Duplicate {
		at.Write.repeats = append(at.Write.repeats, a)
	}
	if at.Remote {
		return c.checkRemoteLag(a)
	}
	if err := c.checkFence(a); err != nil {
		return err
	}
	return c.checkHomeLag(a)
}

// checkFence is P7: once an epoch has served any of a span, no older one answers
// anything that arrives afterwards, and no other home has the same one.
func (c *Chronicle) checkFence(a *answer) error {
	opened := false
	for _, o := range c.openings {
		switch {
		case !a.List.In(o.span) || o.span.Epoch < a.span.Epoch:
		case reignOf(o.span) == reignOf(a.span):
			opened = true
		case o.span.Epoch == a.span.Epoch || o.at < a.Arrived:
			return fmt.Errorf("two homes: %v, though %s had served epoch %d since %v", a, o.span.Home.Cell, o.span.Epoch, o.at)
		}
	}
	if !opened {
		c.openings = append(c.openings, opening{a.span, a.at})
	}
	return nil
}

// Copied notes the writes in shipments that a follower's range has applied.
func (c *Chronicle) Copied(to keyspace.TableID, shipments []byte) {
	for _, w := range c.marked(shipments) {
		if !slices.Contains(w.copies, to) {
			w.copies = append(w.copies, to)
		}
	}
}

// Logged notes the writes in entries that a keeper has received.
func (c *Chronicle) Logged(entries []byte) {
	for _, w := range c.marked(entries) {
		w.logged = true
	}
}

// A loggedPart is a keeper's part of an epoch, by the bounds in its home.
type loggedPart struct {
	bounds keyspace.Bounds
	epoch  fleet.Epoch
}

// Confirmed notes how far a keeper tells its home that it has stored some bounds.
func (c *Chronicle) Confirmed(bounds keyspace.Bounds, epoch fleet.Epoch, through kv.Timestamp) {
	part := loggedPart{bounds, epoch}
	c.confirmed[part] = max(c.confirmed[part], through)
}

// keeperHas reports whether a keeper has both received a write and confirmed its entry.
func (c *Chronicle) keeperHas(ack *answer) bool {
	for part, through := range c.confirmed {
		if part.epoch == ack.span.Epoch && part.bounds.Contains(ack.span.Home.Table, ack.List.Position) && ack.clock <= through {
			return ack.Write.logged
		}
	}
	return false
}

// A Loss counts the writes that failovers dropped, of those that anyone was shown.
type Loss struct{ Dropped, Reapplied int }

// Check judges the whole record. Each list must have been read at its home after
// its last write.
func (c *Chronicle) Check() (loss Loss, err error) {
	for _, l := range c.Lists {
		if err := l.checkOrder(); err != nil {
			return loss, err
		}
		if err := l.checkExpiry(!c.ClocksStepped && !c.ClocksDrift); err != nil {
			return loss, err
		}
	}
	if c.overLimit != nil && !c.ClocksStepped && !c.ClocksDrift {
		return loss, c.overLimit
	}
	if err := c.checkPrefixes(); err != nil {
		return loss, err
	}
	return c.checkLosses()
}
