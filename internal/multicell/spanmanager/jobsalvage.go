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
	var served map[string][]byte
	if compares {
		served, compares = readJobs(t, w.home, rows)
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

// readJobs returns the values that a home has for the keys of some rows. It reports whether the home answered for them all.
func readJobs(t *actor.Task, home fleet.Copy, rows []fleet.DroppedWrite) (served map[string][]byte, answered bool) {
	served, answered = map[string][]byte{}, true
	for some := range slices.Chunk(rows, jobReads) {
		if !answered {
			break
		}
		actor.Each(t, some, func(t *actor.Task, row fleet.DroppedWrite) {
			result := t.Exec(home.Cell, kv.Command{Table: home.Table, Ops: []kv.Op{{Kind: kv.Get, Key: row.Key}}}, actor.Timeout)
			if result.Code != kv.OK {
				answered = false
			} else if result.Items[0].Found {
				served[string(row.Key)] = result.Items[0].Value
			}
		})
	}
	return served, answered
}

// sweptJobs turns a page of the keys that only the home has into the jobs that the retired copy may have stopped and swept.
// Those have not ended in the home, and were submitted before the copy's last change.
func (e *Manager) sweptJobs(t *actor.Task, w retiredPart, deletes fleet.SalvagePage, allowUncertain bool) (fleet.SalvagePage, error) {
	page := fleet.SalvagePage{Next: deletes.Next}
	rows := slices.DeleteFunc(slices.Concat(deletes.Writes, deletes.MaybeDeleted), func(row fleet.DroppedWrite) bool { return !engine.IsJobKey(row.Key) })
	served, answered := readJobs(t, w.home, rows)
	if !answered && !allowUncertain {
		return page, w.errNoHome()
	}
	reached := kv.Timestamp(kv.MaxTimestamp)
	if len(served) > 0 {
		reached, _ = e.reachOf(t, unplacedPart{copy: w.Copy, bounds: w.bounds})
	}
	for _, row := range rows {
		value, found := served[string(row.Key)]
		if !found {
			continue
		}
		present, err := engine.ParseJob(row.Key, value)
		if err != nil {
			return page, err
		}
		if job := present.Dropped(w.Epoch); job.Outcome == "" && job.Submitted <= reached {
			job.Outcome = fleet.OutcomeSwept
			page.Jobs = append(page.Jobs, job)
		}
	}
	page.Uncertain = deletes.Uncertain || !answered || len(page.Jobs) > 0
	return page, nil
}
