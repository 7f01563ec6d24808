package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// shownTasks is how many tasks a person is shown, unless they ask for all.
const shownTasks = 25

func (a *app) jobStatusCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "status NAME", Short: "Show a job's tasks, and why any is queued", Args: cobra.ExactArgs(1)}
	all := cmd.Flags().Bool("all", false, fmt.Sprintf("show more than %d tasks, as --json does", shownTasks))
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		status, err := a.jobStatus(cmd.Context(), args[0], *all || a.json)
		if err != nil {
			return cannot("show job "+brief(args[0]), err)
		}
		return a.print(status, func(w io.Writer) { writeJob(w, status, *all) })
	}
	return cmd
}

// jobStatus allows --timeout for each page.
func (a *app) jobStatus(ctx context.Context, name string, whole bool) (adminapi.JobStatus, error) {
	ask := func(from int) (page adminapi.JobStatus, err error) {
		err = a.askJobs(ctx, false, func(ctx context.Context, node adminapi.Client) (err error) {
			page, err = node.JobPage(ctx, adminapi.JobRequest{Name: name, From: from})
			return err
		})
		return page, err
	}
	status, err := ask(0)
	for whole && err == nil && status.Next != 0 {
		var page adminapi.JobStatus
		page, err = ask(status.Next)
		status.Tasks, status.Next = append(status.Tasks, page.Tasks...), page.Next
	}
	return status, err
}

func writeJob(w io.Writer, s adminapi.JobStatus, all bool) {
	fmt.Fprintln(w, jobHeadline(s))
	if s.Team != "" {
		fmt.Fprintf(w, "It belongs to team %s.\n", s.Team)
	}
	if s.Submitter != "" {
		rights := cmp.Or(strings.Join(s.Tables.Roles(), ", "), "no access to tables")
		fmt.Fprintf(w, "It was submitted with the token %s, and its tasks have %s.\n", s.Submitter, rights)
	}
	if len(s.Silent) > 0 {
		fmt.Fprintf(w, "No answer came from %s, so the state of the tasks there is unknown.\n", strings.Join(s.Silent, ", "))
	}
	tasks := s.Tasks
	if !all {
		tasks = tasks[:min(len(tasks), shownTasks)]
	}
	if len(tasks) > 0 {
		fmt.Fprintln(w)
		columns(w, "TASK STATE NODE LEASE-EPOCH RUNS FAILURES NOTE", tasks, func(t adminapi.TaskStatus) []any {
			if t.State == adminapi.StateUnknown {
				return []any{t.Index, t.State, "-", "-", "-", "-", t.Reason}
			}
			return []any{t.Index, t.State, cmp.Or(t.Node, "-"), t.LeaseEpoch, t.Runs, t.Failures, taskNote(s.Spec, t)}
		})
	}
	if len(tasks) < s.Count {
		fmt.Fprintf(w, "And %d more; --all shows them.\n", s.Count-len(tasks))
	}
}

func jobHeadline(s adminapi.JobStatus) string {
	line := fmt.Sprintf("Job %s (%s, pool %s): %s. %s.", s.Name, s.Kind, describePool(s.JobSummary), s.State, describeCounts(s.JobSummary))
	if s.Counts.Preemptions > 0 {
		line += fmt.Sprintf(" Its tasks have given way %s.", count(s.Counts.Preemptions, "time"))
	}
	if !s.NextRun.IsZero() {
		line += fmt.Sprintf(" Its next run is at %s.", s.NextRun.Format(time.RFC3339))
	}
	if passed := slices.DeleteFunc(slices.Clone(s.Runs), adminapi.JobRun.Ran); len(passed) > 0 {
		last := passed[len(passed)-1]
		line += fmt.Sprintf("\nOf its last %d times, %d did not run. The latest, %s, was %s.", len(s.Runs), len(passed), last.Scheduled.Format(time.RFC3339), last.State)
	}
	if s.RolledBackBy != "" {
		line += fmt.Sprintf("\nThe last update was rolled back by %s.", s.RolledBackBy)
	}
	for _, reason := range []string{s.RolledBack, s.Reason} {
		if reason != "" {
			line += "\n" + sentence(reason)
		}
	}
	return line
}

func describePool(s adminapi.JobSummary) string {
	if s.Preemptible {
		return s.Pool + " (preemptible)"
	}
	return s.Pool
}

func describeCounts(s adminapi.JobSummary) string {
	var parts []string
	add := func(n int, state adminapi.JobState) {
		if n > 0 {
			parts = append(parts, fmt.Sprintf("%d %s", n, state))
		}
	}
	c := s.Counts
	add(c.Running, adminapi.Running)
	if s.Kind == job.Service && c.Running > 0 {
		parts[0] += fmt.Sprintf(" (%d healthy)", c.Healthy)
	}
	add(c.Queued, adminapi.Queued)
	add(c.Succeeded, adminapi.Succeeded)
	add(c.Failed, adminapi.Failed)
	add(c.Stopped, adminapi.Stopped)
	add(c.Unknown, adminapi.StateUnknown)
	return cmp.Or(strings.Join(parts, ", "), "0 tasks")
}

func taskNote(spec job.Spec, t adminapi.TaskStatus) string {
	if t.Healthy && len(spec.Ports) > 0 {
		return "healthy at " + t.Addrs[spec.Ports[0]]
	}
	return t.Reason
}

func (a *app) listJobsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List the jobs", Args: cobra.NoArgs}
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		var all adminapi.JobList
		if err := a.askJobs(cmd.Context(), false, func(ctx context.Context, node adminapi.Client) (err error) {
			all, err = node.Jobs(ctx)
			return err
		}); err != nil {
			return cannot("list the jobs", err)
		}
		all.Jobs = list(all.Jobs)
		a.warnOfSilence(all.Silent)
		return a.print(all, func(w io.Writer) {
			columns(w, "JOB TEAM KIND POOL STATE HOME TASKS", all.Jobs, func(s adminapi.JobSummary) []any {
				return []any{s.Name, cmp.Or(s.Team, "-"), s.Kind, describePool(s), s.State, cmp.Or(s.Home, "unknown"), describeCounts(s)}
			})
		})
	}
	return cmd
}

func (a *app) warnOfSilence(cells []string) {
	if len(cells) > 0 {
		a.progress(fmt.Sprintf("No answer came from %s, so this may not be all.", strings.Join(cells, ", ")))
	}
}

func (a *app) lookupCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "lookup NAME", Short: "Print the addresses of a service's healthy tasks", Args: cobra.ExactArgs(1)}
	port := cmd.Flags().String("port", "", "the port's `name` (default: the job's first)")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		found, err := a.lookup(cmd.Context(), adminapi.LookupRequest{Name: args[0], Port: *port})
		if err == nil {
			a.warnOfSilence(found.Silent)
			err = a.print(found, func(w io.Writer) {
				for _, e := range found.Endpoints {
					fmt.Fprintln(w, e.Addr)
				}
			})
		}
		if err == nil && len(found.Endpoints) == 0 {
			err = fail(exitFailed, "none_healthy", "none of its tasks is healthy").advise("`cellstone job status %s` says why.", args[0])
		}
		return cannot("look up job "+brief(args[0]), err)
	}
	return cmd
}

// lookup asks nothing else of a node, since a task's token may not.
func (a *app) lookup(ctx context.Context, req adminapi.LookupRequest) (found adminapi.Lookup, err error) {
	finder, err := a.finder()
	if err != nil {
		return found, err
	}
	ctx, cancel := a.within(ctx, defaultTimeout)
	defer cancel()
	for i := 0; ; i++ {
		attempt, cancel := context.WithTimeout(ctx, 3*time.Second)
		found, err = adminapi.Client{Addr: finder.Addrs[i%len(finder.Addrs)], Token: finder.Token}.Lookup(attempt, req)
		cancel()
		if err = unanswered(exitRefused, err); !mayPass(err) || ctx.Err() != nil {
			return found, err
		}
		if i >= len(finder.Addrs) {
			pause(ctx, insistEvery)
		}
	}
}

func (a *app) waitJobCommand() *cobra.Command {
	return &cobra.Command{
		Use: "wait NAME", Short: "Wait until a batch job has ended, or a service is up to date and healthy", Args: cobra.ExactArgs(1),
		Long: `Wait until a batch job has ended, or a service is up to date and all its tasks are healthy.
It also returns once an update's canaries are healthy, and wait to be promoted.

It exits 1 if the job failed or was stopped, or if its update was rolled back for failing.
It exits 4 if --timeout passes first. By default it waits for ever.`,
		RunE: func(cmd *cobra.Command, args []string) error {
			return cannot("wait for job "+brief(args[0]), a.waitForJob(cmd.Context(), args[0], false))
		},
	}
}

// waitForJob fails an update of the caller's own if somebody else has rolled it back.
func (a *app) waitForJob(ctx context.Context, name string, ownUpdate bool) error {
	ctx, cancel := a.within(ctx, 100*365*24*time.Hour)
	defer cancel()
	status, err := a.followJob(ctx, name, func(s adminapi.JobStatus) bool {
		return s.State.Ended() || s.RolledBack != "" || ownUpdate && s.RolledBackBy != "" || s.Phase == adminapi.Paused ||
			s.Kind == job.Service && !s.Updating && s.Counts.Healthy == s.Count
	})
	if err == nil && a.json && status.Next != 0 {
		status, err = a.jobStatus(ctx, name, true)
	}
	if err != nil {
		return err
	}
	if status.State == adminapi.Failed || status.State == adminapi.Stopped {
		err = fail(exitFailed, "job_"+string(status.State), "%s", status.Reason).advise("`cellstone job logs %s` shows what it wrote.", name)
	} else if status.RolledBack != "" {
		err = fail(exitFailed, "rolled_back", "%s", status.RolledBack).advise("`cellstone job logs %s` shows what it wrote.", name)
	} else if ownUpdate && status.RolledBackBy != "" {
		err = fail(exitFailed, "rolled_back", "the update was rolled back by %s", status.RolledBackBy)
	}
	return errors.Join(err, a.say(status, "%s", jobHeadline(status)))
}

// followJob shows a job's progress until it is done, through whatever fails meanwhile.
func (a *app) followJob(ctx context.Context, name string, done func(adminapi.JobStatus) bool) (status adminapi.JobStatus, err error) {
	shown, shownAt, last := "", time.Now(), "no answer has come"
	for interval := 20 * time.Millisecond; ctx.Err() == nil; interval = min(2*interval, 500*time.Millisecond) {
		switch status, err = a.jobStatus(ctx, name, false); {
		case err == nil && done(status), err != nil && !mayPass(err) && ctx.Err() == nil:
			return status, err
		case err == nil:
			last = jobHeadline(status)
			if counts := describeCounts(status.JobSummary); counts != shown && time.Since(shownAt) >= time.Second {
				shown, shownAt = counts, time.Now()
				a.progress(last)
			}
		}
		pause(ctx, interval)
	}
	return status, fmt.Errorf("%w; last seen: %s", context.Cause(ctx), last)
}
