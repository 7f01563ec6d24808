package console

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/auth/access"
	"github.com/cellstone/cellstone/internal/lab/bubble"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

func TestManyBrowsersCostTheFleetWhatOneDoes(t *testing.T) {
	callsFor := func(browsers int) (calls map[string]int) {
		bubble.Test(t, func(t *testing.T) {
			s := newStage(t)
			s.status, s.jobs = adminapi.Status{Nodes: nodesOf("a")[:1]}, []adminapi.JobStatus{jobOn("index", "a-n1")}
			for range 10 {
				var looking sync.WaitGroup
				for _, feed := range slices.Repeat([]string{"fleet", "kept", "jobs", "loans", "events", "job?name=index"}, browsers) {
					looking.Go(func() { s.get(access.RoleAdmin, feed) })
				}
				looking.Wait()
				time.Sleep(time.Second)
			}
			time.Sleep(time.Hour) // Nobody looks, so nothing is asked.
			calls = s.calls
		})
		return calls
	}
	if one, many := callsFor(1), callsFor(50); !maps.Equal(one, many) || one["status"] != 5 {
		t.Errorf("one browser cost %v, and fifty %v", one, many)
	}
}

func TestAFailureIsKeptAndABrowserThatLeavesSpoilsNothing(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		fetches, down := 0, errors.New("down")
		f := newFeed(t.Context(), time.Second, func(ctx context.Context) (int, error) {
			fetches++
			time.Sleep(2 * time.Second)
			return 0, errors.Join(down, ctx.Err())
		})
		impatient, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		f.value(impatient)
		if _, err := f.value(t.Context()); !errors.Is(err, down) || errors.Is(err, context.DeadlineExceeded) || fetches != 1 {
			t.Errorf("got %v after %d fetches", err, fetches)
		}
	})
}

func TestAJobsOutputIsMergedAndItsSecretsAreKept(t *testing.T) {
	s := newStage(t)
	line := func(second int64, text string) adminapi.OutputLine {
		return adminapi.OutputLine{Time: time.Unix(second, 0), Text: text}
	}
	s.status, s.jobs = adminapi.Status{Nodes: nodesOf("a")}, []adminapi.JobStatus{jobOn("index", "a-n1", "a-n2", "a-n3")}
	s.output = map[string][]adminapi.OutputLine{"a-n1": {line(1, "one"), line(3, "three")}, "a-n2": {line(2, "two")}}
	for feed, want := range map[string]string{"job?name=index": "[one two three] [a-n3]", "job?name=index&task=1": "[two] []"} {
		var got edition[jobView]
		text, lines := s.get(access.RoleJobs, feed), []string{}
		json.Unmarshal([]byte(text), &got)
		for _, l := range got.Value.Lines {
			lines = append(lines, l.Text)
		}
		if fmt.Sprint(lines, got.Value.Unread) != want || strings.Contains(text, "hunter2") {
			t.Errorf("%s gave %s", feed, text)
		}
	}
	for role, mayKnow := range map[access.Role]bool{access.RoleJobs: true, access.Read("orders"): false} {
		if text := s.get(role, "jobs"); !strings.Contains(text, "index") || strings.Contains(text, "4 cores free") != mayKnow {
			t.Errorf("%s got %s", role, text)
		}
	}
}

func TestNoPageQuotesARestrictedJobInAReason(t *testing.T) {
	s := newStage(t)
	restricted := jobOn("index", "a-n1")
	restricted.State = adminapi.Failed
	restricted.Tables = job.TableAccess{Write: []string{"orders"}}
	restricted.Reason = "task 0 is out of retries: cannot fetch https://files.example/hunter2: the server answered 404"
	restricted.Tasks[0].Reason = `cannot run "hunter2": permission denied`
	s.status = adminapi.Status{Nodes: nodesOf("a")}
	s.jobs = []adminapi.JobStatus{restricted}
	for _, feed := range []string{"jobs", "job?name=index"} {
		if text := s.get(access.RoleJobs, feed); !strings.Contains(text, "cannot fetch") || strings.Contains(text, "hunter2") {
			t.Errorf("%s gave %s", feed, text)
		}
		if text := s.get(access.RoleAdmin, feed); !strings.Contains(text, "files.example/hunter2") {
			t.Errorf("an admin got %s from %s", text, feed)
		}
		if text := s.get(access.RoleJobs, feed); strings.Contains(text, "hunter2") {
			t.Errorf("after an admin had looked, %s gave %s", feed, text)
		}
	}
}

func TestOnlySoManyJobsAreWatched(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := newStage(t)
		for i := range 3 * maxWatched {
			s.get(access.RoleJobs, fmt.Sprint("job?name=j", i))
		}
		time.Sleep(2 * slowly)
		if text := s.get(access.RoleJobs, "job?name=late"); s.calls["job-status"] != maxWatched+1 || !strings.Contains(text, "no job named late") {
			t.Errorf("after %v, got %s", s.calls, text)
		}
	})
}

func TestAWatchTellsWhatChangedAndForgetsTheOld(t *testing.T) {
	var w watch
	now, calm := time.Unix(0, 0), festival(0)
	calm.Cells[13].Load.Refusing = false
	for i := range calm.Nodes {
		calm.Nodes[i].State = adminapi.Live
	}
	w.see(now, calm)
	view, texts := w.see(now.Add(time.Second), festival(0)), []string{}
	for _, c := range view.Changes {
		texts = append(texts, c.Text)
	}
	want := []string{"7 nodes of east-3/rack-2 became dead", "north-2-n9 became suspect", "38 nodes of west-7 became suspect", "north-5 began to refuse load"}
	if last := view.Samples[1]; !slices.Equal(texts, want) || last.Lag != nil || last.Refused != 5200 {
		t.Errorf("got %q and %+v", texts, last)
	}
	if view = w.see(now.Add(time.Hour), calm); len(view.Samples) != 1 || len(view.Changes) != len(want) {
		t.Errorf("an hour later, got %v and %v", view.Samples, view.Changes)
	}
}
