package inventorysim

import (
	"iter"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// rows are one copy of a span.
type rows map[string]eval.Row

func (r rows) apply(changes []eval.Change) {
	for _, c := range changes {
		if c.Deleted {
			delete(r, string(c.Key))
		} else {
			r[string(c.Key)] = c.Row
		}
	}
}

// A reader gives an evaluator the rows of one tag. It has only the methods that clients' commands need.
type reader struct {
	eval.Reader
	rows rows
}

func (r reader) Row(_ keyspace.TableID, _ keyspace.Position, key []byte) (eval.Row, bool, error) {
	row, found := r.rows[string(key)]
	return row, found, nil
}

func (r reader) Within(b keyspace.Bounds, start []byte) iter.Seq2[eval.Keyed, error] {
	return func(yield func(eval.Keyed, error) bool) {
		for _, key := range slices.Sorted(maps.Keys(r.rows)) {
			if key >= string(start) && !yield(eval.Keyed{Position: b.First, Key: []byte(key), Row: r.rows[key]}, nil) {
				return
			}
		}
	}
}

// An entry is one write that the standby lacks.
type entry struct {
	changes []eval.Change
	clock   kv.Timestamp
	waiting []func() // The answers that wait for the standby to have it.
}

// A retiredCopy is what a failover leaves in the old cell.
type retiredCopy struct {
	lossEpoch fleet.Epoch // That the failover began.
	rows      rows
	dropped   []inventory.DroppedWrite
	entryEnds []int         // In dropped.
	backAt    time.Duration // Its cell is away until then.
	unproved  bool          // The failover was not whole.
}

// page returns some of the dropped writes, as an inventory.Salvage does.
func (r *retiredCopy) page(place []byte, size int) inventory.DroppedPage {
	from, _ := strconv.Atoi(string(place))
	if to := from + size; to < len(r.dropped) {
		return inventory.DroppedPage{Writes: r.dropped[from:to], Next: []byte(strconv.Itoa(to)), Torn: !slices.Contains(r.entryEnds, to)}
	}
	return inventory.DroppedPage{Writes: r.dropped[min(from, len(r.dropped)):]}
}

// A span is one shard, one item's home, or the archive.
type span struct {
	name string
	now  func() eval.Time

	role    eval.Role
	leader  *eval.Evaluator
	index   uint64
	primary rows

	failedOverIn uint64 // The layout's generation at its last failover.

	standby      rows // Nil if there is none.
	standbyClock kv.Timestamp
	backlog      []entry

	retired []retiredCopy
	writes  int // It rises with every change of the primary's rows.
}

var wholeCopy = keyspace.Whole(fleet.FirstCopy)

func newSpan(name string, now func() eval.Time) *span {
	s := &span{name: name, now: now, primary: rows{}}
	s.beginEpoch()
	return s
}

// beginEpoch starts a new home from the primary's rows, with no standby.
func (s *span) beginEpoch() {
	limits := eval.Limits{RetryWindow: time.Minute, BacklogSize: 1 << 40}
	s.leader = eval.New(reader{rows: s.primary}, wholeCopy, eval.Meta{Clock: s.standbyClock}, limits, s.now())
	s.standby, s.backlog = nil, nil
	s.role.Epoch++
	s.assign(0)
}

func (s *span) assign(standby keyspace.TableID) {
	s.role.Mode = eval.Home
	s.role.Revision++
	a := &eval.Assign{Bounds: wholeCopy, Role: s.role, Followers: [2]keyspace.TableID{standby}}
	s.run(eval.Control{Assign: a}.Command(wholeCopy, nil))
}

func (s *span) addStandby() {
	if s.standby == nil {
		s.standby = maps.Clone(s.primary)
		s.assign(fleet.FirstCopy + 1)
		s.catchUp(len(s.backlog))
	}
}

// run evaluates a command, and commits what it wrote.
func (s *span) run(cmd kv.Command) kv.Result {
	cmd.Ops = slices.Clone(cmd.Ops)
	for i := range cmd.Ops {
		if op := &cmd.Ops[i]; op.If.Test == kv.IfConfirmed && s.standbyLacks(op.Key) && !s.standbyHad(op.Key, op.If.Version) { // The evaluator hears from no standby here.
			op.If.Test = kv.IfAbsent
		} else if op.If.Test == kv.IfConfirmed {
			op.If.Test = kv.Always
		}
	}
	s.leader.Begin(s.now())
	result, err := s.leader.Run(&cmd, cmd.Position(), false)
	must(err)
	sealed, wrote := s.leader.Seal(nil, s.index+1)
	if !wrote {
		return result
	}
	var effects eval.Effects
	must(effects.Parse(sealed))
	s.primary.apply(effects.Changes)
	s.writes++
	s.index++
	s.leader.Stored(s.index)
	if s.standby != nil {
		s.backlog = append(s.backlog, entry{changes: effects.Changes, clock: effects.Meta.Clock})
	}
	return result
}

func (s *span) standbyLacks(key []byte) bool {
	return s.standby != nil && s.standby[string(key)].Version != s.primary[string(key)].Version
}

func (s *span) standbyHad(key []byte, version kv.Version) bool {
	return version != 0 && s.standby[string(key)].Version >= version
}

// onceCopied calls f when the standby has all that has been written, and never if a failover comes first.
func (s *span) onceCopied(f func()) {
	if len(s.backlog) == 0 {
		f()
		return
	}
	last := &s.backlog[len(s.backlog)-1]
	last.waiting = append(last.waiting, f)
}

func (s *span) catchUp(entries int) {
	for _, e := range s.backlog[:entries] {
		s.standby.apply(e.changes)
		s.standbyClock = e.clock
		for _, f := range e.waiting {
			f()
		}
	}
	s.backlog = s.backlog[entries:]
}

// move hands the span over with all its writes.
func (s *span) move() {
	s.catchUp(len(s.backlog))
	s.beginEpoch()
	s.addStandby()
}

// failOver promotes the standby, and drops the backlog.
func (s *span) failOver(oldCellBackAt time.Duration) {
	s.role.LossEpoch = s.role.Epoch + 1
	old := retiredCopy{lossEpoch: s.role.LossEpoch, rows: s.primary, backAt: oldCellBackAt}
	for _, e := range s.backlog {
		for _, c := range e.changes {
			old.dropped = append(old.dropped, inventory.DroppedWrite{Key: c.Key, Value: c.Row.Value, Deleted: c.Deleted, Expires: c.Row.Expires})
		}
		old.entryEnds = append(old.entryEnds, len(old.dropped))
	}
	s.retired = append(s.retired, old)
	s.primary = s.standby
	s.beginEpoch()
}

// firstRetiredSince returns the copy of the first failover after a loss epoch, or nil.
func (s *span) firstRetiredSince(settled uint64) *retiredCopy {
	for i := range s.retired {
		if uint64(s.retired[i].lossEpoch) > settled {
			return &s.retired[i]
		}
	}
	return nil
}

func (s *span) wholeSince(settled uint64) bool {
	return !slices.ContainsFunc(s.retired, func(r retiredCopy) bool { return uint64(r.lossEpoch) > settled && r.unproved })
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}
