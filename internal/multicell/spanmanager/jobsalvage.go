package spanmanager

import (
	"slices"

	"github.com/cellstone/cellstone/internal/jobs/scheduler/engine"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/actor"
)

// A retired copy of jobs is salvaged like any other, to find the rows that its home may lack. Most of those differ only by
// news of tasks, so each job among them is then compared with the home's. See journal/6201-a-salvage-lists-jobs.md.

// jobReads is how many jobs are read from the home at once.
const jobReads = 32

// lostJobs turns a page of rows into the jobs that their home does not cover. Unless it compares, that is all of them.
// It reports whether the home answered.
//
// The home may have swept a job since, or forgotten its requests. So if a whole failover has kept those up to some time, no
// earlier one is listed. A wrong clock can then hide only a request that was never accepted.
func lostJobs(t *actor.Task, w retiredPart, rows []fleet.DroppedWrite, keptUpTo kv.Timestamp, compares bool) (lost []fleet.DroppedJob, compared bool, _ error) {
	rows = slices.DeleteFunc(rows, func(row fleet.DroppedWrite) bool { return !engine.IsJobKey(row.Key) })
	served := map[string][]byte{}
	for some := range slices.Chunk(rows, jobReads) {
		if !compares {
			break
		}
		actor.Each(t, some, func(t *actor.Task, row fleet.DroppedWrite) {
			result := t.Exec(w.home.Cell, kv.Command{Table: w.home.Table, Ops: []kv.Op{{Kind: kv.Get, Key: row.Key}}}, actor.Timeout)
			if result.Code != kv.OK {
				compares = false
			} else if result.Items[0].Found {
				served[string(row.Key)] = result.Items[0].Value
			}
		})
	}
	for _, row := range rows {
		kept, err := engine.ParseJob(row.Key, row.Value)
		if err != nil {
			return nil, false, err
		}
		if kept.LastRequest() <= keptUpTo {
			continue
		}
		if value, found := served[string(row.Key)]; found {
			present, err := engine.ParseJob(row.Key, value)
			if err != nil {
				return nil, false, err
			}
			if present.Covers(kept) {
				continue
			}
		}
		lost = append(lost, kept.Dropped(w.Epoch))
	}
	return lost, compares, nil
}
