package engine

import (
	"fmt"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// A Task is a shard's record of one task. The zero Task has never run, and is
// queued at its job's head.
type Task struct {
	State state `json:"state,omitempty"`

	// Only the shard that holds a task changes it. To pass it on, it sets In and
	// raises Hops. Of two records of a task, the one with more Hops is the later.
	In   ShardID `json:"in,omitempty"` // Zero for the head.
	Hops int     `json:"hops,omitempty"`
	Owed bool    `json:"owed,omitempty"` // In has yet to say that it has this record.

	// Recalled is how many of the Hops its holder has added, since it arrived, by passing it on and taking it back.
	Recalled int `json:"recalled,omitempty"`

	// Unsent is set only on a lost task that is Owed, and is never sent to another shard. See unsent.go.
	Unsent UnsentMark `json:"unsent,omitzero"`
	Sent   SentMark   `json:"sent,omitzero"` // It takes the place of Unsent.

	// Stopping says that the shard's last home may still be renewing the last lease. See release.go.
	Stopping bool `json:"stopping,omitempty"`

	// Yielding says that the present lease has had notice to give way. Preemptions counts the runs that have ended so.
	Yielding    bool `json:"yielding,omitempty"`
	Preemptions int  `json:"preemptions,omitempty"`

	// These are of the last lease.
	Epoch   job.LeaseEpoch `json:"epoch,omitempty"`
	Granted job.GrantTime  `json:"granted,omitempty"`
	Cell    string         `json:"cell,omitempty"`
	Node    string         `json:"node,omitempty"`
	Boot    cell.Boot      `json:"boot,omitempty"`
	Version string         `json:"version,omitempty"`
	Needs   job.Resources  `json:"needs,omitzero"`

	Runs     int    `json:"runs,omitempty"`
	Failures int    `json:"failures,omitempty"`
	Streak   int    `json:"streak,omitempty"` // Failures since it last ran well.
	ExitCode *int   `json:"exit_code,omitempty"`
	Lost     bool   `json:"lost,omitempty"`   // Its node lost the last run, whatever the ExitCode.
	Reason   string `json:"reason,omitempty"` // Why the last run ended.

	// FailedStarts counts the runs of Version in a row that failed before they had been healthy for the job's Settle.
	FailedStarts int `json:"failed_starts,omitempty"`
}

type state string

const (
	queued    state = ""
	leased    state = "leased"
	succeeded state = "succeeded"
	failed    state = "failed"
	stopped   state = "stopped"
)

func (s state) ended() bool { return s != queued && s != leased }

// A task is a Task, and what the present leader knows beside it.
type task struct {
	Task
	part    *part
	index   int
	changed Change // The shard's change that last touched it.

	lease     *lease // Or an offer.
	line      *line
	slot      int           // In line.
	notBefore time.Duration // Its last holder's permits have run out by then.
	retryAt   time.Duration // The end of its backoff, which binds only the version that failed.
	stoppedAt time.Duration // When Stopping is over.
	wakeAt    time.Duration // When it is next looked at, if it is resting.
	resting   bool
	unsent    bool // It has been passed on, and no leader has told anybody.
	inherited bool // An earlier leader lost it, and it has been neither sent nor granted since.
	adopted   bool // It came with its shard from another cell, and has not run here.

	passBy      time.Duration // The end of its passPatience, or zero. See remote.go.
	mustPreempt bool          // It is in a hurry, and the room that it last heard of was that of preemptible tasks.
}

func (t *task) id() job.TaskID { return job.TaskID{Job: t.part.name(), Index: t.index} }
func (t *task) board() *Board  { return t.part.shard.board }
func (t *task) here() bool     { return t.In == t.part.place() }
func (t *task) wanted() bool   { return t.part.Outcome == "" && t.part.wants(t.index) }
func (t *task) saved() bool    { return t.changed <= t.part.shard.saved }

func (t Task) over() bool { return t.State.ended() && t.In == 0 }

// set is the only way to change a Task, apart from its marks.
func (t *task) set(next Task) {
	next.clearMarks()
	t.load(next)
	t.unsent = false
	t.changed = t.part.shard.touch(row{t.part.name(), t.index / pageSize})
}

func (t *task) load(next Task) {
	if t.over() {
		t.part.open++
	}
	if t.Task = next; t.over() {
		t.part.open--
	}
	if t.Owed {
		t.part.shard.owing[t.part.name()] = true
	}
}

func (t *task) become(s state) {
	next := t.Task
	next.State = s
	t.set(next)
}

// reconcile puts a task where its record says that it belongs. It may be called
// at any time.
func (t *task) reconcile() {
	b := t.board()
	b.dequeue(t)
	if l := t.lease; l != nil && l.offered {
		b.release(l)
	}
	switch {
	case t.lease != nil:
		b.review(t.lease)
	case !t.here() || t.part.shard.left:
	case t.part.shard.Waiting():
		t.keepPlace()
	case t.Stopping:
		t.awaitLastRun()
	case t.State == queued && !t.wanted():
		t.become(stopped)
		t.reconcile()
	case t.State == stopped && t.wanted(): // Its service has grown again.
		next := t.Task
		next.State, next.FailedStarts = queued, 0
		t.set(next)
		t.reconcile()
	case t.State == queued && t.part.Held:
	case t.State == queued && t.misplaced():
		t.move()
	case t.State == queued:
		t.enqueue()
	case !t.part.isHead():
		t.pass(0)
	case t.State == failed && t.part.Outcome == "":
		j := t.part.Job
		j.Outcome, j.Reason = adminapi.Failed, fmt.Sprintf("task %d is out of retries: %s", t.index, t.Reason)
		t.part.revise(j)
	}
}

func (t *task) enqueue() {
	b, wait := t.board(), t.mustWait()
	b.queue.add(t, wait > 0)
	if wait > 0 {
		t.restUntil(b.now + wait)
	} else {
		b.stirred = true
	}
}

// keepPlace is for a task that may not start yet, whatever room there is.
func (t *task) keepPlace() {
	if t.State == queued && t.wanted() && !t.part.Held {
		t.board().queue.add(t, true)
	}
}

// restUntil has a task reconciled again at some time.
func (t *task) restUntil(at time.Duration) {
	t.wakeAt = at
	if b := t.board(); !t.resting {
		t.resting, b.resting = true, append(b.resting, t)
	}
}

// mustWait returns how long it is until a task may have another lease.
func (t *task) mustWait() time.Duration {
	b := t.board()
	wait := max(0, t.notBefore-b.now)
	if t.retryAt > b.now && t.Version == t.part.versionFor(t.index).digest {
		wait = max(wait, t.retryAt-b.now)
	}
	if t.Epoch != 0 || t.part.Reused {
		wait = max(wait, b.permits.Outstanding(t.id(), b.now))
	}
	return wait
}

const (
	firstBackoff = time.Second
	maxBackoff   = time.Minute

	// A task that fails after ranWell starts again from firstBackoff.
	ranWell = time.Minute

	maxReason = 300 // Bytes.
)

// finish records the end of a task's lease, of which no process is left.
func (t *task) finish(r job.Report) {
	b, l, next := t.board(), t.lease, t.Task
	b.release(l)
	next.State, next.Reason, next.ExitCode = queued, r.Reason[:min(len(r.Reason), maxReason)], nil
	next.Lost = r.Outcome == job.Lost
	next.Yielding, next.Preemptions = false, t.Preemptions+oneIf(t.Yielding && (next.Lost || r.Outcome == job.Stopped))
	if r.ExitCode >= 0 {
		next.ExitCode = &r.ExitCode
	}
	switch isBatch := t.part.Spec.Kind == job.Batch; {
	case r.Outcome == job.Stopped && l.notice != "":
		next.Reason = l.notice
	case r.Outcome == job.Stopped, r.Outcome == job.Lost:
	case r.Outcome == job.Succeeded && isBatch:
		next.State = succeeded
	default:
		if b.now-l.since >= ranWell {
			next.Streak = 0
		}
		next.FailedStarts += oneIf(!isBatch)
		t.retryAt = b.now + min(firstBackoff<<min(next.Streak, 10), maxBackoff)
		if next.Streak, next.Failures = next.Streak+1, next.Failures+1; isBatch && next.Failures > t.part.Spec.Retries {
			next.State, t.retryAt = failed, 0
		}
	}
	if l.hasSettled {
		next.FailedStarts = 0
	}
	t.set(next)
	t.reconcile()
	t.part.conclude()
}
