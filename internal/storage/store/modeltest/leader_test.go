package modeltest

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
	"github.com/cellstone/cellstone/internal/storage/store"
)

const standbyCopy = fleet.FirstCopy + 1

// A rangeLog is one range: its committed entries, and its leader.
type rangeLog struct {
	entries []entry // The entry at index i is entries[i-1]. The first is only the range's initial state.

	leader    *node // Nil, with evaluator, while the range has none.
	evaluator *eval.Evaluator

	backup *backup // Nil unless one is under way.
}

// An entry is an update, with all that a store must hold once it has applied that.
type entry struct {
	store.Update
	contents contents
}

// A backup is a moment that a range has been asked to keep, and the model's rows at that moment.
type backup struct {
	step  eval.Step
	rows  map[string]modelRow
	until kv.Timestamp
}

func (l *rangeLog) last() *entry            { return &l.entries[len(l.entries)-1] }
func (l *rangeLog) id() cell.RangeID        { return l.last().State.Range.ID }
func (l *rangeLog) bounds() keyspace.Bounds { return l.last().State.Range.Bounds }

func (l *rangeLog) has(key string) bool {
	return l.bounds().Contains(l.bounds().Table, positionOf(key))
}

// begin creates the table. In half of the runs it has a standby, so its ranges also keep a backlog of entries.
func (r *run) begin() {
	r.table = pick(r, 1, fleet.FirstCopy)
	for i := range pick(r, 1, 2, 6) {
		r.tags = append(r.tags, fmt.Sprintf("{%d}", i))
	}
	r.model = model{rows: map[string]modelRow{}, answers: map[kv.RequestID]answer{}}
	state := store.State{Range: cell.NewRange(1, keyspace.Whole(r.table), []cell.NodeID{1, 2}), Index: 1, Term: 1}
	first := entry{store.Update{State: state, Reshaped: true}, newContents()}
	r.ranges = []*rangeLog{{entries: []entry{first}}}
	for i := range r.nodes {
		r.nodes[i] = newNode(r, fmt.Sprint("node ", i+1), first.Update)
	}
	if r.table == fleet.FirstCopy {
		assign := eval.Assign{Bounds: state.Range.Bounds, Role: eval.Role{Epoch: 1, Revision: 1, Mode: eval.Home}}
		assign.Followers[0] = standbyCopy
		r.control(r.ranges[0], eval.Control{Assign: &assign}.Command(assign.Bounds, nil), new(eval.Assigned))
	}
}

// elect starts a new term on a node, which first applies the whole log.
func (r *run) elect(l *rangeLog, n *node) {
	n.catchUp(l)
	r.log("%s leads range %d", n.name, l.id())
	limits := eval.Limits{RetryWindow: retryWindow, OwnIDWindow: 2 * retryWindow, BacklogSize: 1 << 30, SweepPause: pick(r, time.Millisecond, 0)}
	l.leader = n
	l.evaluator = eval.New(n.store, l.bounds(), l.last().State.Meta, limits, r.now)
}

func (l *rangeLog) depose(n *node) {
	if l.leader == n {
		l.leader = nil
		l.evaluator = nil
	}
}

func (r *run) changeLeader() { r.electAny(pick(r, r.ranges...)) }

// electAny falls back on the first node, which can always get a range by applying logs.
func (r *run) electAny(l *rangeLog) {
	n := pick(r, r.nodes[:]...)
	if !n.holds(l) {
		n = r.nodes[0]
	}
	r.elect(l, n)
}

// inBatch runs work as one batch of a range's leader, and commits the entry that results, if there is one.
func (r *run) inBatch(l *rangeLog, work func(*eval.Evaluator)) {
	if l.leader == nil {
		r.electAny(l)
	}
	for _, job := range l.leader.jobs {
		r.held[job.At()]++
	}
	if r.IntN(4) > 0 { // The store may run ahead of what the evaluator has been told.
		l.evaluator.Stored(l.leader.applied[l.id()])
	}
	l.evaluator.Begin(r.now)
	work(l.evaluator)
	state := l.last().State
	state.Index++
	encoded, ok := l.evaluator.Seal(nil, state.Index)
	if !ok {
		return
	}
	var effects eval.Effects
	r.must(effects.Parse(encoded))
	state.Meta = effects.Meta
	update := store.Update{State: state, Effects: [][]byte{encoded}}
	l.entries = append(l.entries, entry{update, l.last().contents.after(&effects)})
	r.log("range %d commits entry %d", l.id(), state.Index)
}

func (r *run) evaluate(e *eval.Evaluator, cmd kv.Command) kv.Result {
	result, err := e.Run(&cmd, cmd.Position(), false)
	r.must(err)
	return result
}

// control runs an internal command as a batch of its own, and returns the bytes that come with its answer.
func (r *run) control(l *rangeLog, cmd kv.Command, answer any) (rest []byte) {
	r.inBatch(l, func(e *eval.Evaluator) {
		var err error
		rest, err = eval.ParseAnswer(r.evaluate(e, cmd), answer)
		r.must(err)
	})
	return rest
}

func (r *run) rangeOf(tag string) *rangeLog {
	return r.ranges[slices.IndexFunc(r.ranges, func(l *rangeLog) bool { return l.has(tag) })]
}

func (r *run) tagsIn(l *rangeLog) []string {
	return slices.DeleteFunc(slices.Clone(r.tags), func(tag string) bool { return !l.has(tag) })
}

func (r *run) runBatch() {
	l := r.rangeOf(pick(r, r.tags...))
	r.inBatch(l, func(e *eval.Evaluator) {
		for range 1 + r.IntN(4) {
			cmd := r.randomCommand(pick(r, r.tagsIn(l)...))
			r.must(cmd.Validate())
			r.log("range %d runs %s", l.id(), describeOps(cmd.Ops))
			r.judge(cmd, r.evaluate(e, cmd))
		}
	})
	if r.IntN(2) == 0 { // A leader usually applies an entry soon after it commits.
		l.leader.applyNext(l)
	}
}

func (r *run) scan() { r.scanTag(pick(r, r.tags...)) }

func (r *run) scanTag(tag string) {
	r.log("a client scans %s", tag)
	var got []string
	op := kv.Op{Kind: kv.Scan, Key: []byte(tag), Limit: 1 + r.IntN(keysInATag+1)}
	for more := true; more; {
		r.inBatch(r.rangeOf(tag), func(e *eval.Evaluator) {
			page := r.evaluate(e, kv.Command{Table: r.table, Ops: []kv.Op{op}})
			for _, item := range page.Items {
				got = append(got, string(item.Key)+" "+describeItem(item.Found, string(item.Value), item.Expires))
				op.After = item.Key
			}
			more = page.More
		})
	}
	want := listRows(r.model.rows, r.now.Wall, func(key string) bool { return strings.HasPrefix(key, tag) })
	if !slices.Equal(got, want) {
		r.failf("a wrong answer: a scan of %s got %q, and not %q", tag, got, want)
	}
}

// readEverything scans every tag of a range, and sends every write again whose ID still protects it.
func (r *run) readEverything(l *rangeLog) {
	for _, tag := range r.tagsIn(l) {
		r.scanTag(tag)
	}
	r.inBatch(l, func(e *eval.Evaluator) {
		for _, cmd := range r.model.requests {
			if cmd.ID.Dated() && l.has(string(cmd.Ops[0].Key)) {
				r.judge(cmd, r.evaluate(e, cmd))
			}
		}
	})
}

func (r *run) sweep() { r.sweepRange(pick(r, r.ranges...)) }

func (r *run) sweepRange(l *rangeLog) {
	r.inBatch(l, func(e *eval.Evaluator) {
		if !e.SweepDue() {
			return
		}
		r.log("range %d sweeps", l.id())
		stale, err := e.Sweep()
		r.must(err)
		if stale > 0 {
			r.failf("the sweep of range %d met %d wrong entries in the expiry index", l.id(), stale)
		}
	})
}

// sweepEverything checks that one sweep leaves exactly the live rows, so that no expired row is kept for ever.
func (r *run) sweepEverything(l *rangeLog) {
	r.elect(l, r.nodes[0])
	r.sweepRange(l)
	stored := slices.Sorted(maps.Keys(l.last().contents.rows))
	live := slices.Sorted(maps.Keys(r.model.live(r.now.Wall)))
	live = slices.DeleteFunc(live, func(key string) bool { return !l.has(key) })
	if !slices.Equal(stored, live) {
		r.failf("after a sweep, range %d stores the keys %q, and not %q", l.id(), stored, live)
	}
}

func (r *run) split() {
	const mostRanges = 4
	tag := pick(r, r.tags...)
	l := r.rangeOf(tag)
	at := positionOf(tag) + keyspace.Position(r.IntN(2)) // The tag goes just to the right, or just to the left.
	if len(r.ranges) == mostRanges || !l.bounds().CanSplitAt(at) {
		return
	}
	left, right := l.last().State, l.last().State
	left.Range, right.Range = left.Range.SplitBy(cell.Split{At: at, Right: cell.RangeID(len(r.ranges) + 1)})
	left.Index++
	right.Index = 1
	whole := l.last().contents
	update := store.Update{State: left, Right: &right, Reshaped: true}
	l.entries = append(l.entries, entry{update, whole.within(left.Range.Bounds)})
	first := entry{store.Update{State: right}, whole.within(right.Range.Bounds)}
	r.ranges = append(r.ranges, &rangeLog{entries: []entry{first}, backup: l.backup})
	if l.leader != nil {
		l.evaluator.Shrink(left.Range.Bounds)
	}
	r.log("range %d splits off range %d in entry %d", l.id(), right.Range.ID, left.Index)
}

// pull plays a standby that has copied some of a range's entries, so that the range trims its backlog.
func (r *run) pull() {
	l := pick(r, r.ranges...)
	if r.table != fleet.FirstCopy {
		return
	}
	wanted := pick(r, l.entries...).State.Meta.Clock
	pull := eval.Pull{Bounds: l.bounds(), Epoch: 1, Follower: standbyCopy, Limit: 1 << 20}
	var sent eval.Pulled
	r.control(l, eval.Control{Pull: &pull}.Command(pull.Bounds, nil), &sent)

	// A standby that claimed more than it was sent would show that the range has gone back, and so close it.
	pull.Copied = min(wanted, sent.To)
	pull.After = pull.Copied
	r.control(l, eval.Control{Pull: &pull}.Command(pull.Bounds, nil), new(eval.Pulled))
}

// backUp takes the next step of a range's backup.
func (r *run) backUp() {
	l := pick(r, r.ranges...)
	switch {
	case l.backup == nil:
		r.beginBackup(l)
	case l.backup.until <= r.now.Wall || r.IntN(4) == 0:
		r.log("range %d ends its backup", l.id())
		r.backupStep(l, l.backup.step, eval.Release)
		l.backup = nil
	default:
		r.readBackup(l)
	}
}

func (r *run) backupStep(l *rangeLog, step eval.Step, verb eval.Verb) (report eval.Report, rows []eval.Keyed) {
	step.Verb = verb
	step.Bounds = l.bounds()
	rows, err := eval.ParseBackedUp(r.control(l, step.Command(nil), &report))
	r.must(err)
	return report, rows
}

func (r *run) beginBackup(l *rangeLog) {
	r.log("range %d begins a backup", l.id())
	step := eval.Step{Backup: r.Uint64(), At: r.now.Wall.Add(10 * time.Millisecond)}
	if report, _ := r.backupStep(l, step, eval.Mark); report.Verdict != eval.Done {
		r.failf("range %d would not begin a backup: %s", l.id(), report.Verdict)
	}
	l.backup = &backup{step: step, rows: maps.Clone(r.model.rows), until: r.now.Wall.Add(eval.CutLife)}
	r.wait(20 * time.Millisecond)
}

// readBackup reads a whole range as it was when its backup began. That is one page, because the rows are few.
func (r *run) readBackup(l *rangeLog) {
	r.log("range %d reads its backup", l.id())
	report, rows := r.backupStep(l, l.backup.step, eval.Read)
	if report.Verdict == eval.Early {
		return
	}
	var got []string
	for _, row := range rows {
		got = append(got, string(row.Key)+" "+describeItem(true, string(row.Value), row.Expires))
	}
	slices.Sort(got)
	if want := listRows(l.backup.rows, r.now.Wall, l.has); report.Verdict != eval.Done || !slices.Equal(got, want) {
		r.failf("a wrong answer: the backup of range %d was %s with %q, and not %q", l.id(), report.Verdict, got, want)
	}
}
