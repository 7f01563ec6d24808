package scheduler

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/jobs/scheduler/engine"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// newRemoteStory returns a fleet in which the service "web" has lost its machine in east, whose standby, west, is ten minutes
// behind. Its one task now runs on n1, on a remote lease. No other machine is up, though e2 and w1 can be restarted.
func newRemoteStory(t *testing.T) *story {
	s := new(story)
	s.world = newWorld(1, t.Errorf, s.event)
	t.Cleanup(s.close)
	s.play("found 2 east west north", "kill e2 w1 w2 n2", "pass 10s")
	s.expect(t, "web/0 starts on e1", "run name: web, kind: service, count: 1, cpu: 1, ports: [http], command: [serve]", "pass 5s")
	s.spans[0].lag = 10 * time.Minute
	s.expect(t, "web/0 starts on n1", "kill e1", "pass 30s")
	return s
}

func (s *story) expect(t *testing.T, want string, steps ...string) {
	t.Helper()
	if got := s.play(steps...); !strings.Contains(got, want) {
		t.Fatalf("after %q, %q has not happened:\n%s", steps, want, got)
	}
}

func TestALostTaskRunsInAnotherCellWithin30SecondsWhileTheStandbyIsOutOfReach(t *testing.T) {
	for _, cutAfter := range []string{"0s", "13s", "14s", "20s"} {
		s := new(story)
		s.world = newWorld(1, t.Errorf, s.event)
		defer s.close()
		s.play("found 1 east west north", "kill w1", "pass 10s")
		s.expect(t, "web/0 starts on e1", "run name: web, kind: service, count: 1, cpu: 1, command: [serve]", "pass 5s")
		s.spans[0].lag = time.Minute
		s.expect(t, "web/0 starts on n1", "kill e1", "pass "+cutAfter, "cut west", fmt.Sprint("pass ", 30*time.Second-duration(cutAfter)))
	}
}

func TestALostCheckoutTaskPreemptsInAnotherCellWithin30SecondsWhileItCannotBePassedOn(t *testing.T) {
	for name, steps := range map[string][]string{
		"the standby is behind":          {"pass 30s"},
		"the standby is down":            {"cut west", "pass 30s"},
		"the host's scheduler dies, too": {"pass 19s", "kill-leader north", "pass 11s"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t, "found 2 east west north", "open checkout", "lend east sale e1", "lend north sale n1 n2", "kill e2 w1 w2", "pass 10s")
			s.expect(t, "web/0 starts on e1", "run name: web, kind: service, pool: checkout, cpu: 1, command: [serve]", "pass 5s")
			filler := s.nameIn("north", "filler")
			s.expectStarts(t, 4, "run name: "+filler+", kind: service, count: 4, cpu: 0.5, preemptible: true, grace: 1h, command: [linger, 1h]", "pass 5s")
			s.spans[0].lag = 10 * time.Minute
			s.play("kill e1")
			got := s.play(steps...)
			before, _, started := strings.Cut(got, "web/0 starts on n")
			if got += s.play("pass 30s"); !started || strings.Count(before, ": stopped") != 2 || strings.Count(got, ": stopped") != 2 {
				t.Errorf("web should have started once two tasks had stopped, and no others:\n%s", got)
			}
		})
	}
}

// A receiver takes no task from a later reign before its own standby has heard of that reign.
func TestALostTaskRunsInAnotherCellWithin30SecondsWhateverTheLagOfThatCell(t *testing.T) {
	s := new(story)
	s.world = newWorld(1, t.Errorf, s.event)
	defer s.close()
	s.play("found 1 east west north", "kill w1")
	for range 2 { // There and back.
		s.spans[0].Standby.Cell = map[string]string{"east": "west", "west": "east"}[s.spans[0].Home.Cell]
		s.spans[0].promote(s.world, false)
		s.play("pass 20s")
	}
	s.expect(t, "web/0 starts on e1", "run name: web, kind: service, count: 1, cpu: 1, command: [serve]", "pass 5s")
	s.spans[2].lag = time.Minute
	s.expect(t, "web/0 starts on n1", "kill e1", "pass 30s")
}

func TestARemoteLeaseOutlastsTheLeadersOfBothCells(t *testing.T) {
	s := newRemoteStory(t)
	got := s.play("kill-leader east", "pass 15s", "kill-leader north", "pass 15s", "pause-leader east", "pause-leader north", "pass 15s", "restart n1", "pass 30s")
	if got != "" {
		t.Errorf("the task should have run on undisturbed:\n%s", got)
	}
}

func TestATaskOnARemoteLeaseIsFoundWhereItRunsAndMayWrite(t *testing.T) {
	s := newRemoteStory(t)
	status, err := s.status("web")
	if err != nil || status.Tasks[0].Cell != "north" || status.Tasks[0].Node != "n1" || !status.Tasks[0].Healthy || !slices.Contains(status.Nodes, "n1") {
		t.Errorf("status: %+v, %v", status, err)
	}
	found, err := call[[]adminapi.Endpoint](s.world, "east", MethodLookup, adminapi.LookupRequest{Name: "web"})
	if want := []adminapi.Endpoint{{Cell: "north", Node: "n1", Addr: "n1:8000"}}; err != nil || !slices.Equal(found, want) {
		t.Errorf("lookup: %+v, %v", found, err)
	}
	nodes, err := call[[]engine.NodeStatus](s.world, "north", MethodNodes, struct{}{})
	if err != nil || nodes[0].Tasks != 1 || nodes[0].Leaving != 0 || nodes[0].Used.CPU != job.Core {
		t.Errorf("the nodes of north: %+v, %v", nodes, err)
	}
	if s.play("write n1", "pass 1s"); s.fenced[job.TaskID{Job: "web"}] <= s.now {
		t.Error("the task got no permit to write")
	}
}

func TestAHostKeepsTheRoomOfARemoteLeaseUntilItEnds(t *testing.T) {
	s := newRemoteStory(t)
	name := "next"
	for s.homeOf(name) != "north" {
		name += "x"
	}
	s.play("run name: " + name + ", cpu: 1, command: [work, 1s]")
	if got := s.play("pass 5s", "kill-leader north", "pass 10s"); got != "" {
		t.Errorf("n1 is full:\n%s", got)
	}
	s.spans[0].lag = 0
	s.expect(t, name+"/0 starts on n1", "stop web", "pass 10s")
}

// The machines check that the task never runs twice at once, and that its epochs rise.
func TestATaskOnARemoteLeaseRunsAgainOnceAfterAnyFault(t *testing.T) {
	for name, c := range map[string]struct {
		steps []string
		on    string
	}{
		"its node dies":                {[]string{"restart e2", "kill n1"}, "e2"},
		"its node loses its disk":      {[]string{"wipe n1"}, "n1"},
		"its node is drained":          {[]string{"restart e2", "drain n1"}, "e2"},
		"its host is cut off":          {[]string{"restart e2", "cut north"}, "e2"},
		"its home is failed over":      {[]string{"restart w1", "failover east"}, "w1"},
		"its home is cut off first":    {[]string{"restart w1", "cut east", "failover east"}, "w1"},
		"its home is moved on purpose": {[]string{"restart w1", "move east"}, "w1"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newRemoteStory(t)
			s.expect(t, "web/0 starts on "+c.on, append(c.steps, "pass 30s")...)
		})
	}
}

// The host's copy of the task says that it is queued, while the last home has not heard of the move and still renews it.
func TestAHostThatBecomesTheHomeLeavesARemoteLeaseToItsGrantor(t *testing.T) {
	s := newRemoteStory(t)
	east := s.cells[0]
	stale := east.known
	s.spans[0].Standby.Cell = "north"
	s.spans[0].promote(s.world, false)
	east.known = stale
	s.play("pass 40s")
	if runs := s.runs[job.TaskID{Job: "web"}]; len(runs) != 3 || runs[2].State != job.Running {
		t.Errorf("the task should be in its third run:\n%s", &s.out)
	}
}

// Here tasks are lost in full cells whose standbys are far behind, so remote leases are common.
func TestFaultsAndCommandsAmongRemoteLeases(t *testing.T) { playAmongRemoteLeases(t, 0) }

// Each message between cells takes its own time, so the answers to relays are late, and overtake each other.
func TestFaultsAndCommandsAmongRemoteLeasesAcrossSlowLinks(t *testing.T) {
	playAmongRemoteLeases(t, 1800*time.Millisecond)
}

func TestFaultsAndCommandsAmongRemoteLeasesAcrossVerySlowLinks(t *testing.T) {
	playAmongRemoteLeases(t, 4*time.Second)
}

func playAmongRemoteLeases(t *testing.T, longestDelay time.Duration) {
	for seed := range *seeds {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			tr := newTrial(seed, t.Fatalf, func(string, ...any) {})
			defer tr.close()
			var services []string
			for i := range 6 {
				name := fmt.Sprint("keep-", i)
				if _, err := tr.submit("{name: "+name+", kind: service, count: 1, cpu: 0.5, command: [serve]}", adminapi.SubmitRequest{}); err == nil {
					services = append(services, name)
				}
			}
			for range 5 {
				tr.setLags(0)
				tr.command()
				tr.setLags(6*time.Second, 35*time.Second, 35*time.Second, 35*time.Second)
				tr.setDelays(longestDelay)
				emptied := pick(tr.world, tr.cells)
				for _, m := range emptied.machines {
					m.kill()
				}
				tr.pass(20 * time.Second)
				for range 12 {
					tr.disturb()
					for _, s := range tr.cells {
						machineFaults["write"](pick(tr.world, s.machines))
					}
					tr.pass(time.Duration(tr.rand.ExpFloat64() * float64(1500*time.Millisecond)))
				}
				for _, m := range emptied.machines {
					m.boot()
				}
				tr.setDelays(0)
			}
			tr.setLags(0)
			tr.pass(35 * time.Second)
			tr.check()
			for _, name := range services {
				tr.await(name, func(s adminapi.JobStatus) bool { return s.Name != "" && s.Counts.Healthy == 1 })
			}
			remote := 0
			for _, runs := range tr.runs {
				for _, r := range runs {
					if r.holder.Cell != r.machine.site.name {
						remote++
					}
				}
			}
			t.Logf("%d runs had remote leases", remote)
		})
	}
}

// Only the home sees that n1 starts nothing. In north it stays the node with the most room.
func TestALostTaskLeavesAHostsNodeThatStartsNothing(t *testing.T) {
	s := new(story)
	s.world = newWorld(1, t.Errorf, s.event)
	defer s.close()
	s.play("found 2 east west north", "kill e2 w1 w2", "hang n1")
	s.machineNamed("n1").fitness.Capacity = job.Resources{CPU: 64 * job.Core, Memory: 64 << 30}
	s.play("pass 10s")
	s.expect(t, "web/0 starts on e1", "run name: web, kind: service, count: 1, cpu: 0.5, command: [serve]", "pass 5s")
	s.spans[0].lag = 10 * time.Minute
	s.expect(t, "web/0 starts on n2", "kill e1", "pass 40s")
}
