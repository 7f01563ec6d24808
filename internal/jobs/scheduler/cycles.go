package scheduler

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

const (
	// maxPrerequisites bounds the unfinished jobs that one waits for, at any remove.
	maxPrerequisites = 256

	keepEdges = 2 * time.Second

	// The questions of all searches share one pace, and none waits for its turn for longer than maxGraphDelay.
	graphPace     = 500 * time.Microsecond
	maxGraphDelay = 500 * time.Millisecond
)

var errGraphBusy = errors.New("too many jobs are being asked about")

// A graph is what the scheduler has lately heard of which jobs wait for which. It serves only to find cycles.
type graph struct {
	edges    map[string]*edges // By the job that waits.
	nextTurn time.Duration

	checked map[heldID]bool // Has the jobs that were waiting at the last look, and is true for those that are in no cycle.
}

type edges struct {
	after   []string
	err     error
	askedAt time.Duration
	known   bool
}

type heldID struct {
	name   string
	serial job.LeaseEpoch
}

func (g *graph) note(name string, after []string, now time.Duration) {
	g.edges[name] = &edges{after: after, askedAt: now, known: true}
}

// edgesOf returns those of some jobs, as asked for no earlier than some time.
func (s *Scheduler) edgesOf(t *actor.Task, names []string, since time.Duration) ([]*edges, error) {
	g, all := &s.graph, make([]*edges, len(names))
	var asking []int
	for i, name := range names {
		if all[i] = g.edges[name]; all[i] == nil || all[i].askedAt < since || all[i].err != nil {
			asking = append(asking, i)
		}
	}
	if len(asking) > 0 {
		turn := max(g.nextTurn, t.Now())
		if turn > t.Now()+maxGraphDelay {
			return nil, errGraphBusy
		}
		g.nextTurn = turn + time.Duration(len(asking))*graphPace
		for _, i := range asking {
			all[i] = &edges{askedAt: t.Now()}
			g.edges[names[i]] = all[i]
		}
		s.root.Go(func(t *actor.Task) { // Others wait for these answers too, even if this search is given up.
			t.Sleep(turn - t.Now())
			actor.Each(t, asking, func(t *actor.Task, i int) {
				r, err := s.askAbout(t, prerequisiteRequest{Name: names[i]})
				if all[i].after, all[i].known = r.After, true; whyNever(err) == "" { // That is for the job that waits for it to find.
					all[i].err = err
				}
			})
		})
	}
	for _, e := range all {
		if t.Until(actor.Forever, func() bool { return e.known }); e.err != nil {
			return nil, e.err
		}
	}
	return all, nil
}

// checkGraph fails as Invalid if a job would wait for itself, or for too many others. Only fresh answers can show that.
func (s *Scheduler) checkGraph(t *actor.Task, of string, after []string) error {
	err := s.searchGraph(t, of, after, t.Now()-keepEdges)
	if whyNever(err) != "" {
		err = s.searchGraph(t, of, after, t.Now())
	}
	return err
}

func (s *Scheduler) searchGraph(t *actor.Task, of string, after []string, since time.Duration) error {
	awaitedBy := map[string]string{}
	for _, name := range after {
		awaitedBy[name] = of
	}
	for level := after; len(level) > 0; {
		all, err := s.edgesOf(t, level, since)
		if err != nil {
			return err
		}
		var next []string
		for i, name := range level {
			for _, earlier := range all[i].after {
				switch {
				case earlier == of:
					return adminapi.Errorf(adminapi.Invalid, "bad_job", "after: the jobs would wait for each other: %s", describeCycle(of, name, awaitedBy))
				case awaitedBy[earlier] != "":
				case len(awaitedBy) == maxPrerequisites:
					return adminapi.Errorf(adminapi.Invalid, "bad_job", "after: it would wait for over %d jobs in all", maxPrerequisites)
				default:
					awaitedBy[earlier], next = name, append(next, earlier)
				}
			}
		}
		level = next
	}
	return nil
}

func describeCycle(of, last string, awaitedBy map[string]string) string {
	path := of
	for name := last; name != of; name = awaitedBy[name] {
		path = name + " after " + path
	}
	return of + " after " + path
}

// breakCycles fails the jobs that wait for each other, which two submissions can bring about unseen. It looks once from each
// job, when all that it has heard is later than that job. So the last job to join a cycle finds it.
func (s *Scheduler) breakCycles(t *actor.Task, waiting []heldJob) {
	g, seenAt, checked := &s.graph, t.Now(), map[heldID]bool{}
	maps.DeleteFunc(g.edges, func(_ string, e *edges) bool { return e.known && seenAt-e.askedAt > keepEdges })
	for _, j := range waiting {
		checked[heldID{j.Name, j.Serial}] = g.checked[heldID{j.Name, j.Serial}]
	}
	g.checked = checked
	waiting = slices.DeleteFunc(slices.Clone(waiting), func(j heldJob) bool { return checked[heldID{j.Name, j.Serial}] })
	if len(waiting) > 0 {
		t.Sleep(keepEdges)
	}
	for _, j := range waiting {
		err := s.checkGraph(t, j.Name, j.After)
		if s.board(t); whyNever(err) != "" && !j.file.lost {
			j.file.Abort(j.Due, whyNever(err))
		}
		checked[heldID{j.Name, j.Serial}] = err == nil
		t.Sleep(time.Millisecond)
	}
}
