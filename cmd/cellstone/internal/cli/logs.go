package cli

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/cellstone/cellstone/internal/jobs/logs"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// followPause is how often the nodes of a followed job are asked.
const followPause = 250 * time.Millisecond

// A logView is one run of `job logs`.
type logView struct {
	*app
	name            string
	follow, verbose bool
	task            *int

	several bool // There are tasks to tell apart.
	reader  *logs.Reader
	unheard []string // The cells that hold some of the tasks, and did not say on which nodes.
	out     *bufio.Writer
	lines   []adminapi.OutputLine  // For --json.
	epochs  map[int]job.LeaseEpoch // The lease that each task last printed under.
}

func (a *app) logsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "logs NAME", Short: "Print what a job's tasks have printed", Args: cobra.ExactArgs(1),
		Long: `Print the output of a job's tasks, merged in order of time. That includes tasks
that have ended or were run again. If the job has several tasks, each line starts
with the index of its own.

Output is kept on the node that ran the task, which deletes the oldest. Nodes
and cells that do not answer are named on stderr.`,
	}
	v := &logView{app: a, epochs: map[int]job.LeaseEpoch{}}
	cmd.Flags().BoolVarP(&v.follow, "follow", "f", false, "go on until the job has ended")
	cmd.Flags().BoolVarP(&v.verbose, "verbose", "v", false, "start each line with its time, task, lease epoch, node and stream")
	task := cmd.Flags().Int("task", 0, "only the task with this `index`")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if v.name, v.out = args[0], bufio.NewWriter(a.stdout); cmd.Flags().Changed("task") {
			v.task = task
		}
		return cannot("read the output of job "+brief(v.name), v.run(cmd.Context()))
	}
	return cmd
}

func (v *logView) run(ctx context.Context) error {
	seen, err := v.look(ctx, sighting{})
	if err != nil {
		return err
	}
	if seen.job.Restricted {
		return fail(exitRefused, "forbidden", "its tasks have %s, and only a token that has the same may read their output",
			strings.Join(seen.job.Tables.Roles(), ", "))
	}
	if v.task != nil && (*v.task < 0 || seen.job.Kind == job.Batch && *v.task >= seen.job.Count) {
		return badUsage("it has %s, numbered from 0, and no task %d", count(seen.job.Count, "task"), *v.task)
	}
	v.reader = logs.NewReader(logs.Config{
		Request: adminapi.OutputRequest{Job: v.name, FirstEpoch: seen.job.OutputEpoch(), Task: v.task},
		Token:   seen.token, Timeout: cmp.Or(v.timeout, defaultTimeout),
		Silenced: v.noteSilence,
	})
	if err = v.round(ctx, seen, logs.Patiently); err == nil && v.follow {
		err = v.keepUp(ctx, seen)
	}
	if err != nil {
		return err
	}
	silent := slices.Concat(v.reader.Silent(), v.unheard)
	return v.print(fields{"name": v.name, "lines": list(v.lines), "silent": list(silent)}, func(io.Writer) {})
}

func (v *logView) noteSilence(name string) {
	v.note("%s does not answer, so what was printed there is missing.", name)
}

// keepUp lets neither a slow node nor a slow scheduler hold up the output, until
// the last round.
func (v *logView) keepUp(ctx context.Context, seen sighting) (err error) {
	var watcher sync.WaitGroup
	defer watcher.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var latest atomic.Pointer[sighting]
	latest.Store(new(seen))
	watcher.Go(func() {
		for ; ctx.Err() == nil; pause(ctx, 4*followPause) {
			if next, err := v.look(ctx, *latest.Load()); err == nil {
				latest.Store(&next)
			}
		}
	})
	for err == nil && !seen.over() && ctx.Err() == nil {
		pause(ctx, followPause)
		wait := followPause
		if seen = *latest.Load(); seen.over() {
			wait = logs.Patiently
		}
		err = v.round(ctx, seen, wait)
	}
	return err
}

// A sighting says how a job was doing, and which nodes had run it.
type sighting struct {
	job   adminapi.JobStatus
	nodes []adminapi.NodeStatus
	token string
}

func (s sighting) over() bool { return s.job.State.Ended() && s.job.Counts.Running == 0 }

// look asks for the fleet's status, which is costly, only if the job has changed.
func (v *logView) look(ctx context.Context, last sighting) (next sighting, err error) {
	next = last
	if next.job, err = v.jobStatus(ctx, v.name, false); err != nil || next.job.State == last.job.State && slices.Equal(next.job.Nodes, last.job.Nodes) {
		return next, err
	}
	err = v.askJobs(ctx, false, func(ctx context.Context, node adminapi.Client) error {
		fleet, err := node.Status(ctx)
		next.nodes, next.token = logs.NodesOf(next.job, fleet), node.Token
		return err
	})
	return next, err
}

func (v *logView) round(ctx context.Context, seen sighting, wait time.Duration) error {
	v.reader.Cover(seen.nodes)
	for _, name := range seen.job.Silent {
		if !slices.Contains(v.unheard, name) {
			v.noteSilence(name)
		}
	}
	v.unheard = seen.job.Silent
	v.several = seen.job.Count > 1 && v.task == nil
	for line := range v.reader.Read(ctx, wait) {
		if v.json {
			v.lines = append(v.lines, line)
		} else if err := v.show(line); err != nil {
			return err
		}
	}
	return v.out.Flush()
}

func (v *logView) show(line adminapi.OutputLine) (err error) {
	if last := v.epochs[line.Task]; last != 0 && last < line.LeaseEpoch {
		v.note("Task %d was run again, on %s.", line.Task, line.Node)
	}
	v.epochs[line.Task] = max(v.epochs[line.Task], line.LeaseEpoch)
	if line.Missed > 0 {
		v.note("Task %d printed %s here that its node has not kept.", line.Task, size(uint64(line.Missed)))
	}
	if line.Bytes != nil {
		line.Text = string(line.Bytes)
	}
	switch {
	case v.verbose:
		_, err = fmt.Fprintln(v.out, line.Time.Format("2006-01-02T15:04:05.000Z"), line.Task, line.LeaseEpoch, line.Node, line.Stream, line.Text)
	case v.several || v.task == nil && line.Task > 0: // A service may have had more tasks than it has now.
		_, err = fmt.Fprintf(v.out, "[%d] %s\n", line.Task, line.Text)
	default:
		_, err = fmt.Fprintln(v.out, line.Text)
	}
	return err
}

func (v *logView) note(format string, args ...any) {
	v.out.Flush()
	v.progress(fmt.Sprintf(format, args...))
}
