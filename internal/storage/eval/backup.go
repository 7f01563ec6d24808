package eval

import (
	"bytes"
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/model/sharedtable"
)

// A Step is what a backup or a restore asks of the range that holds the start of
// its bounds. Each is safe to repeat.
type Step struct {
	Verb   Verb
	Bounds keyspace.Bounds

	Backup  uint64       `json:",omitempty"` // See Cut.
	At      kv.Timestamp `json:",omitempty"`
	AtLeast kv.Timestamp `json:",omitempty"` // Mark and Load first raise the range's clock to this.
	Key     []byte       `json:",omitempty"` // Read, Look and Disown start at this key of the first position.

	OwnIDs bool `json:",omitempty"` // Read returns the records of callers' own IDs, in place of rows.

	// SharedTables, in order, are the only tables whose rows count for Look, or whose own IDs for Disown. They are set if the range is of a group.
	SharedTables []string `json:",omitempty"`

	// Now is the time on the machine that takes the backup. See leadSeenByBoth.
	Now kv.Timestamp `json:",omitempty"`

	Fence Fence `json:",omitzero"` // Load needs one. Disown and Forget obey one if they have it.

	NeedsFill bool `json:",omitempty"` // Load is taken only while the range refuses deletes. See kv.Fill.
}

// A Fence is a moment in a range's log. A Load stores no key that may have been deleted since its fence, so however late it
// arrives, it cannot undo a later delete. A Forget voids all earlier fences. The sender must know that it still had its restore's
// claim at that moment, and may use the fence only in the copy that gave it out.
type Fence struct {
	Epoch fleet.Epoch       // Another home has another clock.
	Last  keyspace.Position // So has the next range.
	Clock kv.Timestamp
}

// VoidFence holds in no range, so a step with it only asks for a fence.
var VoidFence = Fence{Clock: -1}

// A Verb says what a Step does.
type Verb string

// A backup takes the first five in order, and a restore the last five.
const (
	Look    Verb = "look" // Only report.
	Mark    Verb = "mark"
	Await   Verb = "await" // Only report whether the range has passed the cut, as Read does first.
	Read    Verb = "read"
	Release Verb = "release"
	Disown  Verb = "disown"  // Answer that the outcome of any ID is unknown, if the range has its record by now.
	Forget  Verb = "forget"  // Answer that the outcome of any dated ID up to At is unknown, unless the range has its record.
	Load    Verb = "load"    // Store the rows that come with it, where their keys are absent.
	Confirm Verb = "confirm" // Only report whether a failover would keep the range's writes up to At.
	Find    Verb = "find"    // Only report whether any of the rows that come with it is absent, and has not expired.
)

// Command returns the command that takes a step. Those that carry rows are batch work.
func (s Step) Command(rows []byte) kv.Command {
	cmd := Control{Step: &s}.Command(s.Bounds, rows)
	cmd.Batch = s.Verb == Read || s.Verb == Load || s.Verb == Find || s.Verb == Disown
	return cmd
}

// A Verdict says how a Step went.
type Verdict string

// Only Done has changed anything.
const (
	Done    Verdict = "done"
	Early   Verdict = "early"    // The range has yet to pass the cut.
	Missed  Verdict = "missed"   // It does not have the cut, and is too late to get it.
	Taken   Verdict = "taken"    // It has another backup's.
	NotHome Verdict = "not_home" // It does not serve these keys, or not just now.
	Full    Verdict = "full"     // Its disks have no room.
	Lagging Verdict = "lagging"  // Its standby is further behind than its table allows, or than Confirm asks.
	Fenced  Verdict = "fenced"   // The step needs a later fence, as Load may for its first row. The report has one.
)

// A Report answers a Step.
type Report struct {
	Verdict Verdict
	Last    keyspace.Position // The step reached no further than this.
	Clock   kv.Timestamp
	Lead    time.Duration `json:",omitempty"` // Look: how far Clock is ahead of both the cell time and Step.Now.
	Crowded bool          `json:",omitempty"` // Clients or the standby are feeling the load.

	// Copied is the clock up to which the standby and any incoming copy have reported the range's writes, or zero.
	Copied kv.Timestamp `json:",omitempty"`

	NewestID kv.Timestamp `json:",omitempty"` // Await: no dated ID that the range has applied is later.

	Filling   bool   `json:",omitempty"` // Confirm: the range refuses deletes.
	HasRows   bool   `json:",omitempty"` // Look.
	OwnIDs    bool   `json:",omitempty"` // Read: the range may have some.
	HasIDs    bool   `json:",omitempty"` // Disown: the range may have records.
	Differing int    `json:",omitempty"` // Load: the rows whose keys have another value, and keep it.
	Lacks     bool   `json:",omitempty"` // Find.
	Rows      int    `json:",omitempty"` // How many Read returns, or Load or Find has dealt with.
	Next      *Place `json:",omitempty"` // Read or Disown has more before Last, or Look has found no row before this.

	// Breaks divides the rows that Load has dealt with into runs that are each stored by one log entry. It has the
	// index at which each run but the first begins. There are several only if some rows were stored already.
	Breaks []int `json:",omitempty"`

	Fence Fence `json:",omitzero"` // With Fenced.
}

// A Place is where a row is, or would be.
type Place struct {
	Position keyspace.Position
	Key      []byte
}

// Compare orders rows as the store does.
func (k Keyed) Compare(other Keyed) int {
	return cmp.Or(cmp.Compare(k.Position, other.Position), bytes.Compare(k.Key, other.Key))
}

// AppendBackedUp appends a row as a backup holds it.
func AppendBackedUp(b []byte, row Keyed) []byte {
	return codec.AppendBytes(codec.AppendInt(codec.AppendInt(codec.AppendBytes(b, row.Key), row.Version), row.Expires), row.Value)
}

// ParseBackedUp decodes rows, which alias b. It refuses any that no client could have written.
func ParseBackedUp(b []byte) (rows []Keyed, _ error) {
	r := codec.NewReader(b)
	for r.More() {
		row := Keyed{Key: r.Bytes(), Row: Row{Version: kv.Version(r.Int()), Expires: kv.Timestamp(r.Int()), Value: r.Bytes()}}
		if row.IsOwnID() {
			retry, err := parseOwnID(row.Value)
			if err != nil {
				return nil, err
			}
			rows = append(rows, Keyed{Position: retry.Position, Row: Row{Value: row.Value}})
			continue
		}
		if len(row.Key) > kv.MaxStoredKeySize || len(row.Value) > kv.MaxValueSize || row.Expires < 0 {
			return nil, codec.ErrMalformed
		}
		row.Position = keyspace.PositionOf(row.Key)
		rows = append(rows, row)
	}
	return rows, r.Err()
}

// A backupServer takes the steps of backups and restores. What a cut asks of every write is in cut.go.
type backupServer struct{ *Evaluator }

// takeStep returns no report if the step is malformed.
func (e backupServer) takeStep(s Step, in []byte, full bool) (_ any, out []byte, err error) {
	meta := &e.batch.Meta
	bounds := keyspace.Bounds{Table: e.bounds.Table, First: s.Bounds.First, Last: min(s.Bounds.Last, e.bounds.Last)}
	rows, bad := ParseBackedUp(in)
	report := Report{Verdict: Done, Last: bounds.Last, Crowded: e.crowded || meta.Span.Backlog.Size() > e.limits.BacklogSize/4}
	switch {
	case bad != nil || bounds.First > bounds.Last || max(s.At, s.AtLeast) > kv.MaxTimestamp:
		return nil, nil, nil
	case s.Verb == Release:
		if meta.Span.Cut.Backup == s.Backup {
			e.dropCut()
		}
	case e.bounds.Table >= fleet.FirstCopy && meta.Span.Role.Mode != Home:
		report.Verdict = NotHome
	case s.Verb == Look:
		report.HasRows, report.Next, err = e.hasRows(bounds, s)
		report.Lead = meta.Clock.Sub(max(e.now.Wall, s.Now))
	case s.Verb == Mark && s.At > 0:
		report.Verdict = e.mark(s)
	case s.Verb == Await:
		report.Verdict, report.NewestID = e.passedCut(s), e.newestID()
	case s.Verb == Confirm:
		if report.Filling = e.isBeingFilled(); !e.Copied(min(s.At, meta.Span.Backlog.Last)) {
			report.Verdict = Lagging
		}
	case s.Verb == Read && s.OwnIDs:
		out, err = e.readOwnIDs(s, bounds, &report)
	case s.Verb == Read:
		out, err = e.read(s, bounds, &report)
		report.OwnIDs = meta.Window.hasOwnIDs()
	case s.Verb == Find:
		err = e.findLoaded(rows, bounds, &report)
	case (s.Verb == Load || s.Verb == Forget || s.Verb == Disown) && full:
		report.Verdict = Full
	case (s.Verb == Disown || s.Verb == Forget) && s.Fence != (Fence{}) && !e.isWithin(s.Fence, bounds.First):
		meta.Clock++
		e.giveFence(bounds, &report)
	case s.Verb == Disown:
		err = e.disown(s, bounds, &report)
	case s.Verb == Forget:
		e.forgetIDs(s.At, bounds.First)
		e.voidFences()
	case s.Verb == Load && s.NeedsFill && e.isWithin(s.Fence, bounds.First) && !e.isBeingFilled():
		report.Verdict = NotHome
	case s.Verb == Load:
		err = e.load(rows, s, bounds, &report)
	default:
		return nil, nil, nil
	}
	report.Clock = meta.Clock
	if slowest := meta.Span.Backlog.slowest(); slowest != nil && slowest.Reported {
		report.Copied = slowest.Copied
	}
	return report, out, err
}

// hasRows looks for a row that counts for a step. Among many deleted keys or other tables' rows,
// it says where to go on instead.
func (e backupServer) hasRows(bounds keyspace.Bounds, s Step) (found bool, next *Place, _ error) {
	for c := range e.view.changes.all() {
		if !c.Deleted && bounds.Contains(bounds.Table, c.Position) && s.counts(c.Position, c.Key) {
			return true, nil, nil
		}
	}
	passed := 0
	for row, err := range e.view.reader.Within(bounds, s.Key) {
		if row.Gap || err == nil && passed >= pageSize {
			return false, &Place{Position: row.Position, Key: row.Key}, nil
		}
		if err == nil && !s.counts(row.Position, row.Key) {
			passed += len(row.Key) + len(row.Value)
		} else if c := e.view.change(row.Position, row.Key); err != nil || c == nil || !c.Deleted {
			return true, nil, err
		}
	}
	return false, nil, nil
}

func (s Step) counts(p keyspace.Position, key []byte) bool {
	table, _, _ := sharedtable.ParseKey(key)
	_, listed := slices.BinarySearch(s.SharedTables, string(table))
	return !kv.IsFeedKey(p, key) && (listed || len(s.SharedTables) == 0)
}

// load takes rows until it comes to one that is out of bounds or fenced off, or the batch is full. They get new versions,
// because a stream copies by version. None is replaced, so a repeat undoes nothing.
func (e backupServer) load(rows []Keyed, s Step, bounds keyspace.Bounds, report *Report) error {
	if e.writeRefusal(new(kv.Command)).Code != kv.OK {
		report.Verdict = Lagging
		return nil
	}
	if err := e.prepareFeed(); err != nil {
		return err
	}
	meta := &e.batch.Meta
	e.observe(s.AtLeast)
	meta.Clock++
	var runVersion kv.Version
	for ; report.Rows < len(rows); report.Rows++ {
		row := rows[report.Rows]
		if e.Full() || !bounds.Contains(bounds.Table, row.Position) {
			break
		}
		if row.IsOwnID() && e.isWithin(s.Fence, row.Position) {
			if err := e.loadOwnID(row); err != nil {
				return err
			}
			continue
		}
		old, exists, err := e.view.row(row.Position, row.Key)
		if err != nil {
			return err
		}
		row.Expires = shiftExpiry(row.Expires, e.lead())
		present := exists && e.live(old)
		switch {
		case !e.isWithin(s.Fence, row.Position) || !present && max(old.Version, e.graves.of(row.Key)) > s.Fence.Clock:
			if report.Rows == 0 {
				e.giveFence(bounds, report)
			}
			return nil
		case row.expiredAt(meta.Time):
			continue
		case present:
			if row.Version = old.Version; !bytes.Equal(row.Value, old.Value) {
				report.Differing++
			}
		default:
			row.Version = meta.Clock
			e.write(Change{Position: row.Position, Key: row.Key, Row: row.Row, WasExpiring: exists})
		}
		if runVersion != 0 && row.Version != runVersion {
			report.Breaks = append(report.Breaks, report.Rows)
		}
		runVersion = row.Version
	}
	return nil
}

// isWithin reports whether a fence is from the log that has a position's writes, and is not void.
func (e backupServer) isWithin(f Fence, p keyspace.Position) bool {
	return f.Epoch == e.batch.Meta.Span.Role.Epoch && p <= f.Last && f.Clock >= e.graves.floor
}

func (e backupServer) giveFence(bounds keyspace.Bounds, report *Report) {
	meta := &e.batch.Meta
	report.Verdict, report.Fence = Fenced, Fence{Epoch: meta.Span.Role.Epoch, Last: bounds.Last, Clock: meta.Clock}
	e.stamp = true // The next leader's deletes must come after it too.
}

// voidFences makes it seem that any key may just have been deleted, as a change of leader does. That also fails the
// condition kv.IfAbsentSince, with which a restore fences its writes to an inventory's shards.
func (e *Evaluator) voidFences() {
	e.batch.Meta.Clock++
	e.graves, e.stamp = graves{floor: e.batch.Meta.Clock}, true
}

// findLoaded looks for the keys of rows that were loaded, until it comes to one that is out of bounds.
func (e backupServer) findLoaded(rows []Keyed, bounds keyspace.Bounds, report *Report) error {
	for _, row := range rows {
		if !bounds.Contains(bounds.Table, row.Position) {
			break
		}
		exists, err := e.hasLoaded(row)
		if err != nil {
			return err
		}
		row.Expires = shiftExpiry(row.Expires, e.lead())
		report.Lacks = report.Lacks || !exists && !row.expiredAt(e.batch.Meta.Time)
		report.Rows++
	}
	return nil
}

// gather returns a page of the rows that come before limit, which may be nil, and
// the limit of that page.
func gather(rows iter.Seq2[Keyed, error], limit *Keyed, room int) (page []Keyed, _ *Keyed, _ error) {
	const overhead = 64
	size := 0
	for row, err := range rows {
		if err != nil || limit != nil && row.Compare(*limit) >= 0 {
			return page, limit, err
		}
		if row.Gap || size >= room {
			return page, &row, nil
		}
		page, size = append(page, row), size+len(row.Key)+len(row.Value)+overhead
	}
	return page, limit, nil
}

// union returns the rows before limit in order, each kept one in place of the current.
func union(current, kept []Keyed, limit *Keyed) []Keyed {
	rows := current
	if len(kept) > 0 {
		rows = slices.Concat(kept, current)
		slices.SortStableFunc(rows, Keyed.Compare)
		rows = slices.CompactFunc(rows, func(a, b Keyed) bool { return a.Compare(b) == 0 })
	}
	return slices.DeleteFunc(rows, func(row Keyed) bool { return limit != nil && row.Compare(*limit) >= 0 })
}
