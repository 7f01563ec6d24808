package console

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

const (
	maxJobs      = 200
	maxExplained = 12 // Each takes a question to its home.
)

// A jobsView lists the jobs that matter most, and counts them all.
type jobsView struct {
	Jobs   []jobRow            `json:"jobs"`
	Total  int                 `json:"total"`
	Tasks  adminapi.TaskCounts `json:"tasks"` // Only the queued, the running and the unknown.
	Silent []string            `json:"silent,omitempty"`
}

type jobRow struct {
	adminapi.JobSummary
	Reason string `json:"reason,omitempty"`
}

func (c *console) viewJobs(ctx context.Context) (jobsView, error) {
	list, err := c.node.Jobs(ctx)
	view := jobsView{Jobs: []jobRow{}, Total: len(list.Jobs), Silent: list.Silent}
	slices.SortFunc(list.Jobs, func(a, b adminapi.JobSummary) int {
		return cmp.Or(urgency(b)-urgency(a), b.Submitted.Compare(a.Submitted), cmp.Compare(a.Name, b.Name))
	})
	for _, j := range list.Jobs {
		view.Tasks.Add(adminapi.TaskCounts{Queued: j.Counts.Queued, Running: j.Counts.Running, Unknown: j.Counts.Unknown})
		if len(view.Jobs) < maxJobs {
			view.Jobs = append(view.Jobs, jobRow{JobSummary: j})
		}
	}
	return view, err
}

func urgency(j adminapi.JobSummary) int {
	switch {
	case j.State.Ended():
		return 0
	case j.Counts.Queued+j.Counts.Unknown == 0:
		return 1
	}
	return 2
}

// explainJobs adds why the first few wait or have failed, if their homes answer.
func (c *console) explainJobs(ctx context.Context) (jobsView, error) {
	list, err := c.jobs.value(ctx)
	list.Jobs = slices.Clone(list.Jobs)
	var asking sync.WaitGroup
	for i, row := range list.Jobs[:min(len(list.Jobs), maxExplained)] {
		if row.Counts.Queued+row.Counts.Unknown > 0 || row.State == adminapi.Failed {
			asking.Go(func() {
				status, _ := c.node.JobPage(ctx, adminapi.JobRequest{Name: row.Name})
				status.RestrictTo(job.TableAccess{}) // Viewers with different rights share this feed.
				list.Jobs[i].Reason = reasonOf(status)
			})
		}
	}
	asking.Wait()
	return list, err
}

func reasonOf(status adminapi.JobStatus) string {
	for _, task := range status.Tasks {
		if status.Reason == "" && task.State == adminapi.Queued {
			status.Reason = task.Reason
		}
	}
	return status.Reason
}
