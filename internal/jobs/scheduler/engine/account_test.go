package engine

import (
	"testing"

	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// Each cell counts its share of a job at its own moment, while the job's one task goes to a remote shard and back.
func TestATaskThatMayHaveEndedIsNotCountedAsQueued(t *testing.T) {
	const remote = ShardID(1)
	ended := adminapi.TaskCounts{Succeeded: 1}
	for name, c := range map[string]struct {
		passed          PassedCounts
		returning, want adminapi.TaskCounts
	}{
		"it is on its way":                     {passed: PassedCounts{Sent: 1}, want: adminapi.TaskCounts{Queued: 1}},
		"it ends before its delivery is known": {PassedCounts{Sent: 1}, ended, adminapi.TaskCounts{Unknown: 1}},
		"it is returning":                      {PassedCounts{Delivered: 1}, ended, ended},
		"it returns between the two counts":    {passed: PassedCounts{Delivered: 1}, want: adminapi.TaskCounts{Unknown: 1}},
	} {
		a := Account{IsHead: true, Shards: []ShardID{remote}, Passed: map[ShardID]PassedCounts{remote: c.passed}, Returning: c.returning}
		a.Summary.Count = 1
		if got := a.Total(Reach{}).Counts; got != c.want {
			t.Errorf("if %s, the counts are %+v, and not %+v", name, got, c.want)
		}
	}
}
