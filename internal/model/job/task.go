package job

import (
	"cmp"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
)

// A TaskID names one process of a job, however often it is run.
type TaskID struct {
	Job   string `json:"job"`
	Index int    `json:"index"` // From 0.
}

func (id TaskID) String() string { return fmt.Sprintf("%s/%d", id.Job, id.Index) }

// Compare orders tasks by job and then by index.
func (id TaskID) Compare(other TaskID) int {
	return cmp.Or(strings.Compare(id.Job, other.Job), cmp.Compare(id.Index, other.Index))
}

// A LeaseEpoch numbers the leases on a task. It rises with each, and never
// repeats, even after a failover or if a job's name is used again. It stays below
// 2^53, so that any reader of JSON can hold it.
type LeaseEpoch uint64

// The low bits of a lease epoch are a counter that is never less than the time of the grant, in these terms.
const (
	EpochCountBits = 38
	EpochCountUnit = 10 * time.Millisecond
	EpochCountFrom = 1_735_689_600_000_000 // The start of 2025, in microseconds since 1970.
)

// Date returns a time that is no earlier than the lease's grant, to within EpochCountUnit.
func (e LeaseEpoch) Date() time.Time {
	return time.UnixMicro(EpochCountFrom).Add(time.Duration(e&(1<<EpochCountBits-1)) * EpochCountUnit)
}

// A GrantTime is when a lease was granted, in microseconds since 1970. It is zero unless the lease's epoch dates it
// much later than that: epochs never go back, so they stay ahead once a cell's clocks have been.
type GrantTime int64

// A TokenDigest identifies a task's token, and does not reveal it.
type TokenDigest string

// DigestOfToken returns the first 128 bits of a token's SHA-256, or nothing if there is no token.
func DigestOfToken(token string) TokenDigest {
	if token == "" {
		return ""
	}
	sum := sha256.Sum256([]byte(token))
	return TokenDigest(base64.RawURLEncoding.EncodeToString(sum[:16]))
}

// What a task finds in its environment, beside what its job asks for.
const (
	EnvJob        = "CELLSTONE_JOB"
	EnvTask       = "CELLSTONE_TASK"
	EnvLeaseEpoch = "CELLSTONE_LEASE_EPOCH"
	EnvNode       = "CELLSTONE_NODE"
	EnvHost       = "CELLSTONE_HOST" // Where its ports are expected.
	EnvAddr       = "CELLSTONE_ADDR"
	EnvToken      = "CELLSTONE_TOKEN"

	// A job may set these two itself.
	EnvAddrs = "CELLSTONE_ADDRS" // EnvAddr, and then some other nodes, with commas between.
	EnvCA    = "CELLSTONE_CA"    // The path of the authority's certificate, if the fleet has TLS.

	EnvScheduled = "CELLSTONE_SCHEDULED" // The time of this run, for a job with a schedule.

	envPort = "CELLSTONE_PORT_"
)

// EnvPort returns the variable that holds the number of a named port.
func EnvPort(name string) string { return envPort + strings.ToUpper(name) }

func isReserved(name string) bool {
	return strings.HasPrefix(name, envPort) || slices.Contains([]string{EnvJob, EnvTask, EnvLeaseEpoch, EnvNode, EnvHost, EnvAddr, EnvToken}, name)
}

// A Class says how a node keeps a task from the work that it must give way to. Other tasks have none.
type Class string

const (
	Preemptible Class = "preemptible"  // It gets only the CPU that nothing else wants.
	BesideStore Class = "beside_store" // Its I/O and its disk space are limited too.
)

// An Assignment tells a node to run a task under one lease.
type Assignment struct {
	Task  TaskID     `json:"task"`
	Epoch LeaseEpoch `json:"epoch"`

	// Boot is the node's Fitness.Boot when the lease was granted. Only that run of
	// the node may start the task. A later one adopts it or reports it Lost,
	// because its disk, which may be old or empty, cannot prove that it never ran.
	Boot cell.Boot `json:"boot"`

	// These three matter only until the task has started. Token makes EnvToken, on any goroutine. The runner calls it
	// once the task's files are in place, so that the token outlives every revocation from before the start.
	Spec  Template      `json:"spec"`
	Class Class         `json:"class,omitempty"`
	Token func() string `json:"-"`

	Meter bool `json:"meter,omitempty"` // It asks for Report.Load.

	// Stop gives notice: SIGTERM, and SIGKILL once Grace has passed. The lease must
	// be renewed meanwhile. Notice cannot be taken back, but can be shortened.
	Stop  bool          `json:"stop,omitempty"`
	Grace time.Duration `json:"grace_ns"`
}

// A Lease is an Assignment, and the time on Runner.Now by which the task must be
// dead unless the lease is renewed.
type Lease struct {
	Assignment
	Until time.Duration
}

// A State is how far a node has got with an Assignment.
type State string

const (
	Preparing State = "preparing"
	Running   State = "running"
	Exited    State = "exited" // No process of the task is left, or none was started.
)

// An Outcome says why a task has Exited.
type Outcome string

const (
	Succeeded Outcome = "succeeded" // It exited with 0, before any notice.
	Failed    Outcome = "failed"    // Through its own fault or its job's. It costs a retry.
	Stopped   Outcome = "stopped"   // After notice, whatever its exit code.
	Lost      Outcome = "lost"      // Through no fault of its own, as when its lease ran out.
)

// A Report is what a node knows of an Assignment.
type Report struct {
	Task  TaskID     `json:"task"`
	Epoch LeaseEpoch `json:"epoch"`
	State State      `json:"state"`

	TokenDigest TokenDigest `json:"token_digest,omitempty"` // Of the EnvToken that the task is started with.

	PID     int            `json:"pid,omitempty"`
	Ports   map[string]int `json:"ports,omitempty"`
	Healthy bool           `json:"healthy,omitempty"` // Running, not under notice, and passing its check if it has one.

	Load CPU `json:"load,omitempty"` // The CPU that it has used lately. Zero unless that has been measured.

	Outcome  Outcome `json:"outcome,omitempty"`
	ExitCode int     `json:"exit_code,omitempty"` // 128 plus the signal if one ended it, and -1 if it is unknown or never ran.

	// Reason tells a person what the task waits for, why it is unhealthy, or why it ended.
	Reason string `json:"reason,omitempty"`
}

// Fitness is what a node offers a scheduler.
type Fitness struct {
	Boot     cell.Boot `json:"boot"`
	Capacity Resources `json:"capacity"`
	Problem  string    `json:"problem,omitempty"` // Why it cannot start tasks now.

	// NoImages says why it cannot run images. It is empty if it can.
	NoImages string `json:"no_images,omitempty"`

	// Confines says that it can run tasks of the class BesideStore.
	Confines bool `json:"confines,omitempty"`

	// Exposure says what its tasks can reach that they should not. It is empty if the node keeps them apart.
	Exposure string `json:"exposure,omitempty"`

	// TrustedOnly is set if a task could take the node's credentials, and the operator has not accepted that.
	TrustedOnly bool `json:"trusted_only,omitempty"`

	// While its disk hangs, a node can neither start a task nor learn that one has ended. It then does not check in, so
	// that its leases run out.
	DiskHangs bool `json:"-"`
}

// A Runner runs a node's tasks. No method waits for a disk or a process, and all
// are safe for concurrent use. It starts one epoch of a task at most once, ever.
type Runner interface {
	// Now reads the clock of leases. It never steps, and unlike Go's monotonic
	// clock it counts while the machine sleeps. Read it before asking for a lease.
	Now() time.Duration

	// Assign gives all that the node should run. A task that is not listed is
	// killed at once, so after a restart do not call it until a scheduler has
	// answered: till then, adopted tasks keep the leases that they had. A lease is
	// never shortened, nor revived once it has run out.
	Assign([]Lease)

	// Reports covers, in order of task and epoch, every task that is assigned or
	// may still have a process. Before the first Assign, it also has the exits
	// that the last run of the node may not have passed on.
	Reports() []Report

	Fitness() Fitness

	// OnNews names a function to call when Reports or Fitness may have changed. It
	// is called on any goroutine, and must not wait.
	OnNews(func())
}
