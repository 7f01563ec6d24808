package console

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/cellstone/cellstone/internal/auth/access"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

const (
	maxWatched = 16 // Jobs or tasks that are open at once, in all browsers together.
	maxSources = 8  // Nodes asked for one's output.
	maxLines   = 200
	maxTasks   = 200

	outputPatience = 3 * time.Second
	everyTask      = -1
)

// A jobView is one job, and the end of its output. It leaves out the job's
// environment and files, where secrets are kept.
type jobView struct {
	jobRow
	Command []string              `json:"command"`
	Tasks   []adminapi.TaskStatus `json:"tasks"`
	Lines   []adminapi.OutputLine `json:"lines"`
	Unread  []string              `json:"unread,omitempty"`  // Nodes and cells that did not answer.
	Unasked int                   `json:"unasked,omitempty"` // Nodes beyond maxSources.

	Restricted bool `json:"restricted,omitempty"` // The viewer lacks some of the job's table rights.
}

// A subject is a job, or one of its tasks.
type subject struct {
	job  string
	task int

	// rights is the viewer's table rights and teams, as text. They decide what a view shows, so only viewers with the same
	// rights share a feed.
	rights string
}

// jobViews has a feed for each subject that somebody has open.
type jobViews struct {
	mu   sync.Mutex
	open map[subject]*watched
}

type watched struct {
	*feed[jobView]
	asked time.Time
}

var errTooManyJobs = errors.New("too many jobs are open in this node's console; try again soon, or use another node's")

func (c *console) serveJob(w http.ResponseWriter, r *http.Request) {
	viewers, scope := access.From(r.Context()).Tables(), access.From(r.Context()).Scope()
	s := subject{job: r.FormValue("name"), task: everyTask, rights: strings.Join(slices.Concat(viewers.Roles(), scope.Teams), " ")}
	if task, err := strconv.Atoi(r.FormValue("task")); err == nil && task >= 0 {
		s.task = task
	}
	fetch := func(ctx context.Context) (jobView, error) { return c.viewJob(ctx, s, viewers, scope) }
	c.jobViews.find(time.Now(), s, newFeed(c.ctx, quickly, fetch)).ServeHTTP(w, r)
}

// find returns a subject's feed, which is the spare if it had none.
func (v *jobViews) find(now time.Time, s subject, spare *feed[jobView]) http.Handler {
	v.mu.Lock()
	defer v.mu.Unlock()
	maps.DeleteFunc(v.open, func(_ subject, w *watched) bool { return now.Sub(w.asked) > slowly && len(w.turn) == 0 })
	if v.open[s] == nil {
		if len(v.open) >= maxWatched {
			return newEdition(now, jobView{}, errTooManyJobs)
		}
		v.open[s] = &watched{feed: spare}
	}
	v.open[s].asked = now
	return v.open[s]
}

func (c *console) viewJob(ctx context.Context, s subject, viewers job.TableAccess, scope job.Scope) (jobView, error) {
	status, err := c.node.JobPage(ctx, adminapi.JobRequest{Name: s.job})
	if err = cmp.Or(err, status.CheckTeam(scope)); err != nil {
		return jobView{}, err
	}
	fleet, err := c.fleet.value(ctx)
	if err != nil {
		return jobView{}, err
	}
	status.RestrictTo(viewers)
	sources := fleet.NodesNamed(sourcesOf(status, s.task))
	view := jobView{jobRow: jobRow{status.JobSummary, reasonOf(status)}, Command: slices.Concat[[]string](status.Spec.Command, status.Spec.Args), Unasked: max(len(sources)-maxSources, 0)}
	view.Restricted = status.Restricted
	view.Tasks = slices.SortedStableFunc(slices.Values(status.Tasks), func(a, b adminapi.TaskStatus) int { return interest(b) - interest(a) })
	view.Tasks = view.Tasks[:min(len(view.Tasks), maxTasks)]

	req := adminapi.OutputRequest{Job: s.job, FirstEpoch: status.OutputEpoch(), Tail: maxLines, Within: &viewers, Teams: scope.Teams}
	if s.task != everyTask {
		req.Task = &s.task
	}
	view.Lines, view.Unread = c.tail(ctx, req, sources[:len(sources)-view.Unasked])
	view.Unread = append(view.Unread, status.Silent...)
	return view, nil
}

func interest(task adminapi.TaskStatus) int {
	return slices.Index([]adminapi.JobState{adminapi.Queued, adminapi.Running, adminapi.StateUnknown, adminapi.Failed}, task.State)
}

// sourcesOf names the nodes that may have a subject's output, the likeliest first.
func sourcesOf(status adminapi.JobStatus, index int) (names []string) {
	add := func(name string) {
		if name != "" && !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	for _, task := range status.Tasks {
		if index == task.Index && task.Runs == 1 && task.Node != "" {
			return []string{task.Node}
		} else if index == task.Index || index == everyTask {
			add(task.Node)
		}
	}
	for _, name := range status.Nodes {
		add(name)
	}
	return names
}

// tail merges the last lines from some nodes, and names those that gave none.
func (c *console) tail(ctx context.Context, req adminapi.OutputRequest, nodes []adminapi.NodeStatus) (lines []adminapi.OutputLine, unread []string) {
	ctx, cancel := context.WithTimeout(ctx, outputPatience)
	defer cancel()
	pages := make([]adminapi.OutputPage, len(nodes))
	var asking sync.WaitGroup
	for i, n := range nodes {
		if n.Addr != "" {
			source := c.node
			source.Addr = n.Addr
			asking.Go(func() { pages[i], _ = source.Output(ctx, req) })
		}
	}
	asking.Wait()
	for i, page := range pages {
		if lines = append(lines, page.Lines...); page.Lines == nil {
			unread = append(unread, nodes[i].Name)
		}
	}
	slices.SortStableFunc(lines, func(a, b adminapi.OutputLine) int { return a.Time.Compare(b.Time) })
	return lines[max(len(lines)-maxLines, 0):], unread
}
