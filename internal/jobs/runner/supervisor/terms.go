// Package supervisor keeps a task from outliving its lease, whatever becomes of
// its node.
//
// Each task has two small processes above it, which are this same program:
//
//	node ──terms──> guard ──terms──> supervisor ──> task ──> its children
//
// The supervisor starts the task, stores its output, gives it notice, kills it,
// and records how it ended. The guard is there so that the supervisor can itself
// be killed or paused. Both adopt orphans, so no process of the task can get out
// from under them. Both watch the lease, and each kills the task if the other
// dies. Neither needs the node, which can restart and Adopt them.
//
// Where the node may make a PID namespace, the supervisor is the first process in
// it, so the kernel kills the whole task when the supervisor dies. Elsewhere, if
// both die at once, the kernel kills the task's process group, and Sweep finds the
// rest.
package supervisor

import (
	"time"
)

// KillMargin is how long before the end of a lease the killing starts.
const KillMargin = 500 * time.Millisecond

// A Cause is why a task ended.
type Cause string

// What a supervisor finds for itself.
const (
	Finished    Cause = "finished" // Its first process exited, unasked.
	BadProgram  Cause = "bad_program"
	OutOfMemory Cause = "out_of_memory"
	Expired     Cause = "expired"
	Broken      Cause = "broken" // The machine or the supervisor let it down.
)

// Why a node ends a task.
const (
	Dismissed Cause = "dismissed"
	Unhealthy Cause = "unhealthy"
	Revoked   Cause = "revoked"
	OutOfDisk Cause = "out_of_disk" // A node also ends a task as OutOfMemory, where no cgroup would.
)

// An Exit is how a task ended.
type Exit struct {
	Cause  Cause  `json:"cause"`
	Detail string `json:"detail,omitempty"`
	Code   int    `json:"code"` // 128 plus the signal if one ended it, or NoCode.
}

// NoCode is the code of a task that never started, or whose end nobody saw.
const NoCode = -1

// Terms say how long a task may live. Their times are on Now.
type Terms struct {
	Until time.Duration `json:"until"`

	// With a Cause, the task is under notice, and is killed at KillAt.
	Cause  Cause         `json:"cause,omitempty"`
	Detail string        `json:"detail,omitempty"`
	KillAt time.Duration `json:"kill_at,omitempty"`
}

// Amend is Merge for news that arrives at now: a lease is never revived.
func (t Terms) Amend(news Terms, now time.Duration) Terms {
	if now >= t.Deadline() {
		return t
	}
	return t.Merge(news)
}

// Merge takes in news, which may be late or repeated. A lease is never shortened,
// and notice is never lengthened or taken back.
func (t Terms) Merge(news Terms) Terms {
	t.Until = max(t.Until, news.Until)
	switch {
	case news.Cause != "" && t.Cause == "":
		t.Cause, t.Detail, t.KillAt = news.Cause, news.Detail, news.KillAt
	case news.Cause != "":
		t.KillAt = min(t.KillAt, news.KillAt)
	}
	return t
}

// Deadline returns when to kill the task.
func (t Terms) Deadline() time.Duration {
	if t.Cause != "" {
		return min(t.Until-KillMargin, t.KillAt)
	}
	return t.Until - KillMargin
}

// Exit returns the end of a task that its terms have ended.
func (t Terms) Exit() Exit {
	if t.Cause != "" {
		return Exit{Cause: t.Cause, Detail: t.Detail, Code: NoCode}
	}
	return Exit{Cause: Expired, Code: NoCode}
}
