// Package job holds the words that users, schedulers and nodes share about
// jobs: what a user submits, what a node is told to run, and what it reports.
//
// Its types have one form, which is both their YAML and their JSON.
package job

import (
	"cmp"
	"encoding/json"
	"fmt"
	"hash/fnv"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
)

// A Kind says when a job is over.
type Kind string

const (
	Batch   Kind = "batch"   // Over once each task has succeeded, or one is out of retries.
	Service Kind = "service" // Over once it is stopped.
)

// A Spread is something over which a job's tasks are spread evenly.
type Spread string

const (
	OverDomains Spread = "domains"
	OverCells   Spread = "cells"
)

// A Spec is what a user submits. Start from Defaults, or from Parse.
type Spec struct {
	Name  string `json:"name"`
	Kind  Kind   `json:"kind"`
	Count int    `json:"count"`

	Template

	Team     string       `json:"team,omitempty"`
	Priority int          `json:"priority"` // Higher goes first.
	Pool     string       `json:"pool"`
	Region   string       `json:"region,omitempty"`
	Spread   List[Spread] `json:"spread,omitempty"`

	// Preemptible tasks run in any pool that is open to them, Pool first, and give way to checkout and to any higher priority.
	Preemptible bool `json:"preemptible,omitempty"`

	// These are for a batch job. TimeLimit counts from when it is due, and the jobs in After have succeeded.
	Schedule  *Schedule    `json:"schedule,omitempty"`
	After     List[string] `json:"after,omitempty"`
	TimeLimit Duration     `json:"time_limit,omitempty"`

	// Retries is how often each task of a batch job may fail and be run again.
	// Losing its node is not a failure.
	Retries int `json:"retries"`

	Scale  *Scale   `json:"scale,omitempty"` // Count is then only where a new service starts.
	Update Update   `json:"update"`
	Grace  Duration `json:"grace"` // From SIGTERM to SIGKILL.
}

// A Template is the part of a Spec that a node needs to run one task. A change
// to it takes a rolling update.
type Template struct {
	Image      string `json:"image,omitempty"`       // The fleet adds its digest when it accepts the job.
	ImageLogin string `json:"image_login,omitempty"` // The name of a secret.

	Command Command           `json:"command"`
	Args    Args              `json:"args,omitempty"` // For the image's entry point, in place of its own.
	Env     map[string]string `json:"env,omitempty"`
	Files   []File            `json:"files,omitempty"`
	Secrets []Secret          `json:"secrets,omitempty"`

	// Each is both set aside and a limit. If it is zero, see Needs.
	CPU    CPU   `json:"cpu,omitempty"`
	Memory Bytes `json:"memory,omitempty"`

	Ports  List[string] `json:"ports,omitempty"` // Names. The node picks the numbers.
	Health *Health      `json:"health,omitempty"`

	// Tables lists the tables that the tasks need. If it is nil, they get the rights of the job's submitter.
	Tables *TableAccess `json:"tables,omitempty"`

	// Delegation is filled in by the fleet, and Parse refuses it. It is part of the template so that, during a rolling
	// update, each version of a service runs with the rights of whoever submitted that version.
	Delegation Delegation `json:"delegation,omitzero" file:"-"`
}

// A File is put in a task's work folder before it starts.
type File struct {
	Source string `json:"source"` // An http or https URL, or a full path on the node.
	SHA256 string `json:"sha256"`
	To     string `json:"to,omitempty"`   // See Destination.
	Mode   Mode   `json:"mode,omitempty"` // Zero stands for 0644.
}

// Health says how a node checks a task. A zero field stands for its default.
type Health struct {
	Port string `json:"port,omitempty"` // By default, the first.
	HTTP string `json:"http,omitempty"` // A path. Without one, a TCP connection is enough.

	Interval Duration `json:"interval,omitempty"`
	Timeout  Duration `json:"timeout,omitempty"`

	// A task is stopped, as a failure, if it has passed no check within Startup,
	// or has since failed this many in a row.
	Startup  Duration `json:"startup,omitempty"`
	Failures int      `json:"failures,omitempty"`
}

// Update paces the replacement of a service's tasks.
type Update struct {
	Parallel int      `json:"parallel"` // How many may be unavailable at once.
	Settle   Duration `json:"settle"`   // How long a new task is healthy before it counts.

	// Surge is how many extra tasks start first. It takes the place of Parallel, and no task is then missing.
	Surge int `json:"surge,omitempty" file:"zero"`

	// Canary is how many tasks run the new version before the update waits to be promoted.
	Canary int `json:"canary,omitempty" file:"zero"`
}

// Resources are what a task needs, or what a node has for tasks.
type Resources struct {
	CPU    CPU   `json:"cpu"`
	Memory Bytes `json:"memory"`
}

// Defaults returns a Spec that lacks only a name and a command.
func Defaults() Spec {
	return Spec{
		Kind: Batch, Count: 1, Priority: 50, Pool: cell.PoolBatch, Retries: 3,
		Update: Update{Parallel: 1, Settle: Duration(2 * time.Second)}, Grace: Duration(10 * time.Second),
	}
}

// ForCheckout reports whether the job goes before all batch and preemptible work.
func (s *Spec) ForCheckout() bool { return s.Pool == cell.PoolCheckout && !s.Preemptible }

// Needs returns what to set aside for one task. One that states nothing counts
// as small, and may use what its neighbors leave.
func (t Template) Needs() Resources {
	return Resources{CPU: cmp.Or(t.CPU, Core/10), Memory: cmp.Or(t.Memory, 64<<20)}
}

// Digest is the same for templates that run the same thing.
func (t Template) Digest() string {
	h := fnv.New64a()
	json.NewEncoder(h).Encode(t)
	return fmt.Sprintf("%016x", h.Sum64())
}

// Check returns the health check with its defaults filled in, if there is one.
// The template must be valid.
func (t Template) Check() (h Health, ok bool) {
	if t.Health == nil {
		return h, false
	}
	h = *t.Health
	h.Port = cmp.Or(h.Port, t.Ports[0])
	h.Interval = cmp.Or(h.Interval, Duration(2*time.Second))
	h.Timeout = cmp.Or(h.Timeout, Duration(2*time.Second))
	h.Startup = cmp.Or(h.Startup, Duration(time.Minute))
	h.Failures = cmp.Or(h.Failures, 5)
	return h, true
}
