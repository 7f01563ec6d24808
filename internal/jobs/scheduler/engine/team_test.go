package engine

import (
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/job"
)

func (r *rig) setQuota(team string, cores int) {
	r.SetPolicy(job.Policy{Quotas: map[string]job.Quota{team: {CPU: new(job.CPU(cores) * job.Core)}}})
}

func TestTeamsOfEqualPriorityShareFairly(t *testing.T) {
	r := newRig(3, coresOf(4))
	r.run("early", 100, 1, 50, "team-a")
	r.pass(time.Second)
	r.run("late", 100, 2, 50, "team-b")
	r.run("low", 100, 1, 49, "team-c")
	r.end(job.Succeeded, func(*lease) bool { return true })
	r.pass(time.Second)
	a, b := r.team("team-a").used.CPU, r.team("team-b").used.CPU
	if a < 4*job.Core || b < 4*job.Core || a+b != 12*job.Core {
		t.Errorf("the teams have %v and %v of 12 cores", a, b)
	}
}

func TestWorkBeyondAQuotaWaitsInOrder(t *testing.T) {
	r := newRig(1, coresOf(16))
	r.setQuota("team-a", 4)
	r.run("giant", 1, 5, 99, "team-a")
	r.run("small", 10, 1, 10, "team-a")
	r.run("other", 6, 1, 10, "team-b")
	r.pass(time.Second)
	r.expectRunning(t, "small", 4)
	r.expectRunning(t, "other", 6)
	for name, want := range map[string]string{"giant": "larger than the whole quota", "small": "waits for the quota of team team-a (4 CPU), whose tasks have 4 CPU"} {
		if got := r.statusOf(name).Reason; !strings.Contains(got, want) {
			t.Errorf("%s: %s", name, got)
		}
	}

	r.run("large", 1, 3, 50, "team-a")
	for index := range 3 {
		r.end(job.Succeeded, func(l *lease) bool { return l.task.part.name() == "small" && l.task.index == index })
		r.pass(time.Second)
	}
	r.expectRunning(t, "large", 1)
	r.expectRunning(t, "small", 1)
}

func TestATaskThatBacksOffKeepsItsQuota(t *testing.T) {
	r := newRig(1, coresOf(16))
	r.setQuota("team-a", 1)
	r.run("web", 1, 1, 50, "team-a", "service")
	r.pass(time.Second)
	r.run("report", 1, 1, 10, "team-a")
	r.end(job.Failed, func(*lease) bool { return true })
	r.pass(10 * time.Second)
	r.expectRunning(t, "web", 1)
}

func TestNoTaskIsStoppedForOneBeyondItsQuota(t *testing.T) {
	r := newRig(1, coresOf(4))
	r.setQuota("team-a", 1)
	r.run("filler", 4, 1, 0, "preemptible")
	r.pass(3 * time.Second)
	r.run("urgent", 4, 1, 50, "team-a")
	if r.pass(5 * time.Second); r.stopping() != "filler/1m0s" {
		t.Errorf("%q have notice", r.stopping())
	}
}

func TestCellsThatBidAtOnceStayWithinTheQuota(t *testing.T) {
	cells := []*rig{newRig(1, coresOf(16)), newRig(1, coresOf(16))}
	for _, r := range cells {
		r.setQuota("team-a", 4)
		r.run("index", 3, 1, 50, "team-a")
		r.Place()
		r.Bid()
	}
	offers := 0
	for i, r := range cells {
		r.Settle(cells[1-i].Holdings(), true)
		offers += r.Place()
		r.EndBid(true)
	}
	if offers == 0 || offers > 4 {
		t.Errorf("they made %d offers", offers)
	}
}

func TestQuotaThatComesFreeGoesToTheHigherPriorityInAnotherCell(t *testing.T) {
	r := newRig(1, coresOf(16))
	r.setQuota("team-a", 4)
	r.run("low", 1, 1, 10, "team-a")
	r.Place()
	r.Bid()
	if r.Settle(map[string]Holding{"team-a": {Waits: 1 + 50}}, true); r.Place() != 0 {
		t.Error("the lower priority took it")
	}
}
