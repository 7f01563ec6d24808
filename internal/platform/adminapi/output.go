package adminapi

import (
	"context"
	"time"

	"github.com/cellstone/cellstone/internal/model/job"
)

// MethodOutput is answered by each node for the tasks that it has run.
var MethodOutput = Declare[OutputRequest, OutputPage]("task-output", NeedJobs)

// OutputRequest asks a node for what a job's tasks have printed there.
type OutputRequest struct {
	Job        string         `json:"job"`
	FirstEpoch job.LeaseEpoch `json:"first_epoch,omitempty"` // Runs under older leases are left out.
	Task       *int           `json:"task,omitempty"`        // By default, all.
	Cursor     Cursor         `json:"cursor,omitempty"`      // From the last page.

	// Tail asks instead for at most so many of the last lines, from the latest few
	// runs. It costs little however much they have printed, and gives no cursor.
	Tail int `json:"tail,omitempty"`

	// Within leaves out the runs that had table rights beyond these. It is the caller's own rights by default, and can
	// only narrow them. The console sets it, because it asks as a node on behalf of a user.
	Within *job.TableAccess `json:"within,omitempty"`

	// Teams leaves out the runs of other teams. A token that is limited to some teams always gets those.
	Teams []string `json:"teams,omitempty"`
}

// A Cursor says how far each run has been read.
type Cursor map[string]int64

// An OutputPage has lines in order of time.
type OutputPage struct {
	Lines  []OutputLine `json:"lines"`
	Cursor Cursor       `json:"cursor"`
	More   bool         `json:"more"` // The next page is ready.
}

// An OutputLine is one line that a task printed.
type OutputLine struct {
	Time       time.Time      `json:"time"` // By its node's clock.
	Task       int            `json:"task"`
	LeaseEpoch job.LeaseEpoch `json:"lease_epoch"`
	Node       string         `json:"node"`
	Stream     string         `json:"stream"` // Stdout or stderr.
	Text       string         `json:"text"`
	Missed     int64          `json:"missed_bytes,omitempty"` // Printed just before this line, and not kept.

	// Bytes is set only if the line is not UTF-8. JSON then puts replacement characters in Text.
	Bytes []byte `json:"text_base64,omitempty"`
}

// Output returns the next page of what a job's tasks have printed on this node.
func (c Client) Output(ctx context.Context, req OutputRequest) (OutputPage, error) {
	return MethodOutput.Call(ctx, c, req)
}
