package scheduler

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// leaveProvisional stores requests about a job in a cell as folder format 6 did, and starts the cell's scheduler anew.
// Each is "stop", a count, or the fields of a job's file. They were accepted over the last second.
func (s *site) leaveProvisional(name string, requests ...string) {
	for i, request := range requests {
		at := s.wall.Add(s.now - time.Second + time.Duration(i)*time.Millisecond)
		var what string
		switch {
		case request == "stop":
		case len(request) == 1:
			what = `"count":` + request + ","
		default:
			spec, err := job.Parse([]byte("{name: " + name + ", " + request + "}"))
			if err != nil {
				panic(err)
			}
			text, _ := json.Marshal(spec)
			what = `"submit":{"spec":` + string(text) + `},`
		}
		key := fmt.Sprintf("{scheduler}provisional/%016x/%016x", uint64(at), 7)
		value := fmt.Sprintf(`{"name":%q,%s"session":7,"at":%d,"last":274877906944,"guests":[171]}`, name, what, uint64(at))
		s.group.apply(write{"scheduler", key, kv.Item{Found: true, Key: []byte(key), Value: []byte(value)}})
	}
	s.coldStart()
}

func (s *site) provisionalRows() (n int) {
	for key, item := range s.group["scheduler"] {
		if item.Found && strings.HasPrefix(key, provisionalPrefix) {
			n++
		}
	}
	return n
}

func TestProvisionalRequestsAreReplayedInOrderAndThenRemoved(t *testing.T) {
	const service = "kind: service, count: 1, command: [serve]"
	for name, c := range map[string]struct {
		requests  []string
		meanwhile []string
		status    string
		starts    int
	}{
		"a batch job":                     {[]string{"command: [work, 1s]"}, nil, "web: succeeded", 1},
		"a service, scaled":               {[]string{service, "2", "3", "4"}, nil, "3 running", 4},
		"a job that is stopped pages on":  {[]string{service, "2", "3", "4", "stop"}, nil, "web: stopped", 0},
		"a job, stopped and run again":    {[]string{service, "stop", service}, nil, "0 running", 1},
		"a stop before a later request":   {[]string{"stop"}, []string{"run name: web, " + service}, "0 running", 1},
		"a job before a later stop of it": {[]string{service}, []string{"run name: web, count: 1, command: [serve]", "stop web"}, "web: stopped", 0},
	} {
		t.Run(name, func(t *testing.T) {
			s := newFleetStory(t, 1, 2)
			s.cells[0].coldStart()
			s.cells[1].leaveProvisional("web", c.requests...)
			s.pass(time.Second)
			got := s.play(append(c.meanwhile, "pass 30s", "status web")...)
			if !strings.Contains(got, c.status) || strings.Count(got, " starts on ") != c.starts || s.cells[1].provisionalRows() > 0 {
				t.Errorf("%d requests are left, and this happened:\n%s", s.cells[1].provisionalRows(), got)
			}
		})
	}
}

// Schedulers die and stall, links break and clocks step, at every point of the replay. No cell is restored.
func TestProvisionalRequestsTakeEffectOnceThroughFaultsAndClockSteps(t *testing.T) {
	for seed := range 4 * *seeds {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			s := newFleetStory(t, seed, 2)
			keeper := pick(s.world, s.cells)
			keeper.leaveProvisional("web", "command: [work, 1s]")
			s.wall = s.wall.Add(time.Second)
			keeper.leaveProvisional("shop", "kind: service, count: 1, command: [serve]", "4", "3", "2")
			s.pass(job.LeaseWait)
			for range 40 {
				s.pass(time.Duration(s.rand.IntN(400)) * time.Millisecond)
				cellFaults[pick(s.world, []string{"kill-leader", "pause-leader", "cut", "heal", "heal"})](pick(s.world, s.cells))
				s.wall = s.wall.Add(pick(s.world, []time.Duration{0, 0, 0, -time.Minute, time.Minute}))
			}
			s.play("heal east", "heal west", "heal north", "pass 2m")
			web, _ := s.status("web")
			shop, _ := s.status("shop")
			if web.State != adminapi.Succeeded || len(s.runsOfWeb()) != 1 || shop.Count != 2 || shop.Counts.Running != 2 || keeper.provisionalRows() > 0 {
				t.Errorf("web is %s after %d runs, shop has %+v, and %d requests are left", web.State, len(s.runsOfWeb()), shop.Counts, keeper.provisionalRows())
			}
		})
	}
}

// The request comes back after its job has run and been forgotten, as it would if its cell died just before deleting it.
func TestAProvisionalJobIsSubmittedOnlyOnce(t *testing.T) {
	s := newFleetStory(t, 1, 1)
	west := s.cells[1]
	west.leaveProvisional("web", "command: [work, 1s]")
	kept := west.group.clone()
	s.expect(t, "web: succeeded", "pass 20s", "status web")
	s.expect(t, "there is no job named", "turn-clocks 48h", "pass 20s", "status web")
	west.coldStart()
	west.group = kept
	if s.mustBeQuiet(t, "pass 30s"); west.provisionalRows() > 0 {
		t.Error("the request was not removed")
	}
}

func TestAProvisionalRequestIsKeptUntilItsHomesStandbyHasIt(t *testing.T) {
	s := newFleetStory(t, 1, 1)
	north := s.cells[2]
	north.leaveProvisional("web", "command: [work, 1s]")
	if s.play("cut west", "pass 1m"); north.provisionalRows() != 1 {
		t.Error("the request was removed")
	}
	if s.play("heal west", "pass 20s"); north.provisionalRows() > 0 || len(s.runsOfWeb()) != 1 {
		t.Errorf("%d requests are left, and the job ran %d times", north.provisionalRows(), len(s.runsOfWeb()))
	}
}

// The job's head has gone to a copy that never had the job, but some of its tasks still run in other cells.
// See journal/bugs/2802-a-replayed-job-runs-beside-tasks-in-a-sound-cell.md.
func TestAReplayedJobKeepsItsFirstTasksInShardsThatHaveNotMoved(t *testing.T) {
	const service = "kind: service, count: 3, cpu: 1, spread: cells, command: [serve]"
	s := newFleetStory(t, 1, 3)
	east := s.cells[0]
	restore := east.backUp()
	s.expect(t, "starts on n1", "run name: web, "+service, "pass 5s")
	restore()
	east.leaveProvisional("web", service)
	got := s.play("pass 1m", "status web")
	if strings.Count(got, " starts on ") != 1 || strings.Count(got, " running on ") != 3 || east.provisionalRows() > 0 {
		t.Errorf("only the head's own task should have started again, and %d requests are left:\n%s", east.provisionalRows(), got)
	}
}
