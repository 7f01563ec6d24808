package scheduler

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/job"
)

// withQuota founds a fleet of cells with four nodes, in which the team "search" may have some tasks of one core.
func withQuota(t *testing.T, tasks int, cells string) *story {
	s := newStory(t, "found 4 "+cells)
	s.policy.Quotas = map[string]job.Quota{"search": {CPU: new(job.CPU(tasks) * job.Core)}}
	s.play("pass 10s")
	return s
}

// search returns the step that runs a service of that team, which stays in its home.
func (s *story) search(home, name string, count int) string {
	return fmt.Sprintf("run name: %s, kind: service, team: search, region: %s, count: %d, cpu: 1, command: [serve]", s.nameIn(home, name), home, count)
}

func (s *story) expectStarts(t *testing.T, want int, steps ...string) {
	t.Helper()
	if got := s.play(steps...); strings.Count(got, " starts on ") != want {
		t.Fatalf("after %q, %d tasks should have started:\n%s", steps, want, got)
	}
}

// sever keeps two cells from hearing each other.
func (s *story) sever(a, b string) {
	for from, other := range map[string]string{a: b, b: a} {
		s.siteNamed(from).delay = func(to *site) time.Duration {
			if to.name == other {
				return time.Hour
			}
			return 0
		}
	}
}

func TestAQuotaHoldsWhileTwoCellsCannotReachEachOther(t *testing.T) {
	s := withQuota(t, 5, "east west north")
	s.sever("east", "west")
	s.expectStarts(t, 5, "pass 5s", s.search("east", "a", 4), s.search("west", "b", 4), "pass 20s")
	s.expectStarts(t, 0, "kill-leader east", "pass 20s", "kill-leader west", "pass 20s")
}

func TestACellThatNeverBidKnowsWhatASilentOneHolds(t *testing.T) {
	s := withQuota(t, 5, "east west north")
	s.expectStarts(t, 4, s.search("north", "a", 4), "pass 5s")
	s.expectStarts(t, 1, "cut north", "pass 5s", s.search("east", "b", 4), "pass 10s")
}

func TestACellThatHearsNoOtherKeepsItsShareAndGetsNoMore(t *testing.T) {
	s := withQuota(t, 5, "east west north")
	s.expectStarts(t, 2, s.search("east", "a", 2), "pass 5s")
	s.sever("east", "west")
	s.siteNamed("north").cut = true
	s.expectStarts(t, 0, "pass 5s", s.search("east", "b", 1), "pass 10s")
	s.expect(t, "most cells do not answer", "status "+s.nameIn("east", "b"))
	s.expect(t, s.nameIn("east", "a")+"/0 starts", "kill e1", "pass 16s")
	s.expectStarts(t, 1, "heal north", "pass 10s")
}

func TestTheTasksOfAFailedCellGetTheirQuotaBackBeforeLessUrgentWork(t *testing.T) {
	s := withQuota(t, 2, "east west north")
	shop := s.nameIn("east", "shop")
	s.expectStarts(t, 2, "run name: "+shop+", kind: service, team: search, priority: 90, count: 2, cpu: 1, command: [serve]", "pass 5s")
	s.expectStarts(t, 0, s.search("north", "index", 2), "pass 5s", "cut east", "pass 10s")
	s.siteNamed("east").failed = true
	if got := s.play("failover east", "pass 30s"); strings.Count(got, "starts on w") != 2 || strings.Contains(got, "index") {
		t.Errorf("%s should run again, and nothing else:\n%s", shop, got)
	}
}

// withOneTaskToLose returns a fleet in which the service "web" runs on e1, and has the whole of its team's quota.
// The only other machines that are up are north's. East's standby, west, is that far behind.
func withOneTaskToLose(t *testing.T, lag time.Duration) *story {
	s := newStory(t, "found 2 east west north", "kill e2 w1 w2")
	s.policy.Quotas = map[string]job.Quota{"search": {CPU: new(job.Core)}}
	s.expect(t, "web/0 starts on e1", "pass 10s", "run name: web, kind: service, team: search, count: 1, cpu: 1, command: [serve]", "pass 5s")
	s.spans[0].lag = lag
	return s
}

func TestALostTaskKeepsItsQuotaUntilItGetsARemoteLease(t *testing.T) {
	s := withOneTaskToLose(t, 10*time.Minute)
	s.expectStarts(t, 0, s.search("north", "index", 1), "pass 5s")
	s.expect(t, "web/0 starts on n", "kill e1", "pass 30s")
	if running := s.play("status " + s.nameIn("north", "index")); !strings.Contains(running, "waits for the quota") {
		t.Errorf("the team has more than its quota:\n%s", running)
	}
}

func TestALostTaskGetsNoRemoteLeaseBeyondALoweredQuota(t *testing.T) {
	s := withOneTaskToLose(t, 10*time.Minute)
	s.play("kill e1", "pass 17s")
	s.policy.Quotas = map[string]job.Quota{"search": {CPU: new(job.Core / 2)}}
	s.expectStarts(t, 0, "pass 1m")
	s.policy.Quotas = map[string]job.Quota{"search": {CPU: new(job.Core)}}
	s.expect(t, "web/0 starts on n", "pass 30s")
}

func TestALostTaskThatNeedsAllOfItsQuotaRunsInAnotherCellWithin30Seconds(t *testing.T) {
	for _, lag := range []time.Duration{0, 10 * time.Minute} {
		for _, fault := range []string{"kill-leader east", "kill-leader north", "cut west"} {
			for _, after := range []time.Duration{0, 14 * time.Second, 18 * time.Second} {
				t.Run(fmt.Sprint(lag, " behind, and ", fault, " after ", after), func(t *testing.T) {
					s := withOneTaskToLose(t, lag)
					s.expect(t, "web/0 starts on n", "kill e1", fmt.Sprint("pass ", after), fault, fmt.Sprint("pass ", 30*time.Second-after))
				})
			}
		}
	}
}

// filler returns the step that runs preemptible tasks of the team, which take all their grace to stop.
func (s *story) filler(home, kind string, count int) string {
	return fmt.Sprintf("run name: %s, kind: %s, team: search, region: %s, count: %d, cpu: 1, preemptible: true, priority: 10, grace: 5m, command: [linger, 5m]",
		s.nameIn(home, "filler"), kind, home, count)
}

func TestCheckoutTakesTheQuotaOfItsTeamsPreemptibleTasksInAnyCell(t *testing.T) {
	for _, home := range []string{"east", "west"} {
		for _, kind := range []string{"batch", "service"} {
			s := withQuota(t, 3, "east west north")
			s.expectStarts(t, 3, "lend east sale e4", "pass 3s", s.filler(home, kind, 3), "pass 5s")
			got := s.play("run name: "+s.nameIn("east", "shop")+", kind: service, team: search, pool: checkout, count: 2, cpu: 0.5, command: [serve]", "pass 15s")
			if strings.Count(got, " ends on ") != 1 || strings.Count(got, " starts on ") != 2 || strings.Count(got, "shop") != 3 {
				t.Errorf("with a %s in %s:\n%s", kind, home, got)
			}
			s.expectNo(t, " on ", "kill-leader east", "pass 20s", "kill-leader west", "pass 20s")
		}
	}
}

func TestNoTaskGivesUpItsQuotaForNothing(t *testing.T) {
	for _, urgent := range []string{
		"priority: 10, cpu: 1",                 // It is no more urgent.
		"priority: 90, cpu: 1, pool: checkout", // No node works for that pool.
	} {
		s := withQuota(t, 2, "east west")
		s.expectStarts(t, 2, s.filler("west", "service", 2), "pass 5s")
		s.expectNo(t, " on ", "run name: shop, kind: service, team: search, command: [serve], "+urgent, "pass 6m")
	}
}

func TestAServiceThatOutgrewItsQuotaShrinksEachTime(t *testing.T) {
	s := withQuota(t, 2, "east")
	s.play("run name: web, kind: service, team: search, cpu: 0.5, scale: {min: 1, max: 4, cpu: 50}, command: [serve]")
	s.expect(t, "4 of 4 healthy", "load 4", "pass 30s", "count web")
	s.expect(t, "1 of 1 healthy", "load 0.1", "pass 5m", "count web")
	s.policy.Quotas = map[string]job.Quota{"search": {CPU: new(3 * job.Core / 2)}}
	s.expect(t, "3 of 4 healthy", "load 4", "pass 30s", "count web")
	s.expect(t, "1 of 1 healthy", "load 0.1", "pass 5m", "count web")
}

func TestAQuotaHoldsThoughTheOnlyCellThatHearsBothBiddersGetsANewScheduler(t *testing.T) {
	for delay := range 5 {
		s := withQuota(t, 5, "east west north")
		s.sever("east", "west")
		s.expectStarts(t, 4, "pass 5s", s.search("east", "a", 4), fmt.Sprint("pass ", 5+delay, "s"))
		s.expectStarts(t, 1, "kill-leader north", s.search("west", "b", 4), "pass 20s")
	}
}

func TestAFailedCellThatIsAHomeAgainCountsForQuotas(t *testing.T) {
	s := withQuota(t, 5, "east west north")
	s.expectStarts(t, 4, s.search("north", "a", 4), "pass 5s")
	s.siteNamed("west").failed, s.siteNamed("north").failed = true, true // Each has returned, and been promoted before any failback.
	s.publish()
	s.expectStarts(t, 1, "pass 10s", s.search("east", "b", 4), "pass 10s")
}

func TestATaskWithNoRoomToPreemptForHoldsUpNoOtherOfItsTeam(t *testing.T) {
	for _, home := range []string{"east", "west"} {
		s := withQuota(t, 2, "east west")
		s.policy.Quotas = map[string]job.Quota{"search": {CPU: new(3 * job.Core / 2)}}
		s.expectStarts(t, 1, s.filler(home, "service", 1), "pass 5s")
		s.expectStarts(t, 0, "run name: large, team: search, priority: 90, cpu: 1, pool: checkout, command: [serve]", "pass 10s") // No node works for that pool.
		s.expect(t, "small/0 starts", "run name: small, team: search, cpu: 0.5, command: [serve]", "pass 5s")
	}
}
