package engine

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/golang/snappy"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// A StoredJob is a job's row in the shard that its name belongs to, as a salvage reads it from any copy.
type StoredJob struct{ record partRecord }

// IsJobKey reports whether a key of the table of jobs holds a StoredJob. The others hold tasks, the state of shards, and
// what one shard has been told of another's job.
func IsJobKey(key []byte) bool {
	_, name, _ := bytes.Cut(key, []byte("/"))
	return len(name) > 0 && !bytes.Contains(name, []byte("/")) && bytes.HasPrefix(key, ShardOf(string(name)).Prefix())
}

// ParseJob reads the value of such a key.
func ParseJob(key, value []byte) (j StoredJob, _ error) {
	text, err := snappy.Decode(nil, value)
	if err == nil {
		err = json.Unmarshal(text, &j.record)
	}
	if err != nil {
		return j, fmt.Errorf("reading %s: %w", key, err)
	}
	return j, nil
}

// Covers reports whether a job has had the requests behind another record of its name, or has since made them pointless.
// The progress of tasks does not count, since a task may run again.
func (j StoredJob) Covers(other StoredJob) bool {
	a, b := j.record, other.record
	hadSubmissions := len(b.Answers) > 0 && slices.Contains(a.Answers, b.Answers[len(b.Answers)-1])
	switch {
	case a.Next != 0 && b.Next == 0 && b.Spec.Schedule != nil && b.Requested > a.Requested: // The schedule was stopped.
		return false
	case a.Next != 0 && a.Requested == b.Requested && sameSpec(a.Spec, b.Spec): // They differ only in their runs.
		return true
	case a.Serial != b.Serial || a.Submitted != b.Submitted: // A job takes a name once the last has ended, and inherits its answers.
		return a.Serial > b.Serial && hadSubmissions
	case a.Outcome != "":
		return true
	case b.Outcome == adminapi.Stopped:
		return false
	}
	return sameSpec(a.Spec, b.Spec) || (a.Requested == b.Requested || hadSubmissions) && a.Scaled >= b.Scaled
}

// LastRequest dates the job's last submission, scaling or stop.
func (j StoredJob) LastRequest() kv.Timestamp {
	return max(j.record.Submitted, j.record.Requested, j.record.Scaled)
}

// Dropped describes the job, with a spec that can be submitted again.
func (j StoredJob) Dropped(epoch fleet.Epoch) fleet.DroppedJob {
	spec := j.record.Spec
	spec.Delegation = job.Delegation{}
	return fleet.DroppedJob{Spec: spec, Submitted: j.record.Submitted, Outcome: string(j.record.Outcome), Epoch: epoch}
}
