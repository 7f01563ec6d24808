package canary

import (
	"time"

	"github.com/cellstone/cellstone/internal/lab/check/history"
)

// A probe and its observer are one program, and exchange lines of JSON.

// A Hello is a probe's first message.
type Hello struct {
	Identity
	Token string `json:"token"` // Its credential, for the observer to try once the lease is over.
}

// An Identity is what one process knows of itself.
type Identity struct {
	Job      string `json:"job"`
	Task     int    `json:"task"`
	Epoch    uint64 `json:"epoch"`
	Node     string `json:"node"`
	Instance string `json:"instance"` // Random, and shared with its child.
	Child    bool   `json:"child,omitempty"`
	PID      int    `json:"pid"`
	Port     string `json:"port,omitempty"`

	Container bool `json:"container,omitempty"`
}

// Orders are the answer to a Hello.
type Orders struct {
	Table      string        `json:"table"`
	Tags       []string      `json:"tags"` // It writes to one key with each.
	WriteEvery time.Duration `json:"write_every_ns"`

	Child    bool `json:"child"`    // Start a child, in a session of its own, that only ticks.
	Stubborn bool `json:"stubborn"` // Ignore notice, and so use up the grace period.
	Shop     bool `json:"shop"`     // Serve the shop of examples/saga on the port named http.
}

// A Heartbeat is the observer's time, which a probe sends straight back.
type Heartbeat struct {
	Now time.Duration `json:"now"`
	Cue Cue           `json:"cue,omitempty"`
}

// A Cue tells a probe that its work is over.
type Cue string

// A probe answers Finish with its proof of completion, and exits once that is heard.
const (
	Finish Cue = "finish"
	Leave  Cue = "leave"
	Fail   Cue = "fail"
)

// A Tick proves that its sender was alive at Heard or later, however long it then
// took to arrive.
type Tick struct {
	Heard   time.Duration `json:"heard"`
	Done    bool          `json:"done,omitempty"`
	Noticed bool          `json:"noticed,omitempty"` // It has had SIGTERM.
	Write   *Write        `json:"write,omitempty"`
}

// A Write is one attempt to put a lease's epoch in one of its task's keys.
type Write struct {
	Key       string          `json:"key"`
	SentAfter time.Duration   `json:"sent_after_ns"`
	Outcome   history.Outcome `json:"outcome"`
	Code      string          `json:"code,omitempty"`
	Cell      string          `json:"cell,omitempty"`

	// Replaced is the epoch that the key held, and Version the key's new version.
	Replaced uint64 `json:"replaced,omitempty"`
	Version  int64  `json:"version,omitempty"`
}
