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

	statuses []adminapi.JobStatus // Of the first few, and unrestricted, since viewers with different rights share them.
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

// explainJobs asks the homes of the first few jobs why they wait or have failed.
func (c *console) explainJobs(ctx context.Context) (jobsView, error) {
	list, err := c.jobs.value(ctx)
	list.statuses = make([]adminapi.JobStatus, min(len(list.Jobs), maxExplained))
	var asking sync.WaitGroup
	for i, row := range list.Jobs[:len(list.statuses)] {
		if row.Counts.Queued+row.Counts.Unknown > 0 || row.State == adminapi.Failed {
			asking.Go(func() { list.statuses[i], _ = c.node.JobPage(ctx, adminapi.JobRequest{Name: row.Name}) })
		}
	}
	asking.Wait()
	return list, err
}

// explainedTo adds as much of each reason as a viewer may read.
func (v jobsView) explainedTo(viewers job.TableAccess, scope job.Scope) jobsView {
	v.Jobs = slices.Clone(v.Jobs)
	for i, status := range v.statuses {
		if status.CheckTeam(scope) == nil {
			status.RestrictTo(viewers)
			v.Jobs[i].Reason = reasonOf(status)
		}
	}
	return v
}

func reasonOf(status adminapi.JobStatus) string {
	for _, task := range status.Tasks {
		if status.Reason == "" && task.State == adminapi.Queued {
			status.Reason = task.Reason
		}
	}
	return status.Reason
}
