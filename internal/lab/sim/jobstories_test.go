package sim

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/jobs/fence"
	"github.com/cellstone/cellstone/internal/jobs/loan"
	"github.com/cellstone/cellstone/internal/lab/sim/jobcheck"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// These are the fault schedules of P11 to P14 and P19 in docs/promises/README.md.

const (
	jobTellings = 3
	rerunLimit  = 30 * time.Second
)

// A shift is a cell with a service on half of its slots, and a batch node in each domain.
type shift struct {
	*site
	service *order
}

func tellOfJobs(t *testing.T, nodes int, story func(*shift)) {
	leaveToFullRun(t)
	t.Parallel()
	settings := plainSettings(2*nodes, nodes)
	settings.batch, settings.drift, settings.policy.DeadAfter = nodes, 0.1, time.Minute
	for seed := *firstSeed; seed < *firstSeed+seedsToRun(jobTellings); seed++ {
		outcome := play(newWorld(seed, openTrace(t)).withJobs(), settings, func(s *site) {
			s.await("the metadata range growing", func() error { return s.groupShort(nodes) })
			story(&shift{site: s, service: s.owners.serve(cell.PoolBatch, nodes)})
			s.owners.rest()
			s.heal()
		})
		if outcome.Failure != nil {
			t.Fatalf("seed %d failed %v\n%s", seed, outcome.Failure, replay(t, seed))
		}
	}
}

// serve returns once a new service runs.
func (o *owners) serve(pool string, count int) *order {
	j := o.place(o.plainService(pool, count))
	o.await("starting a service", func() error { return o.unmet(j) })
	return j
}

func (o *owners) plainService(pool string, count int) *jobcheck.Order {
	service := o.service(pool, count)
	service.Spec.Spread, service.Spec.Grace = nil, job.Duration(10*time.Second)
	return service
}

// expectReruns waits until all of a service runs, and none of it on lost machines.
func (o *owners) expectReruns(j *order, since time.Duration, lost ...*machine) {
	for {
		running := slices.DeleteFunc(j.Running(), func(in *jobcheck.Instance) bool {
			return slices.ContainsFunc(lost, func(m *machine) bool { return m.runner == in.Machine })
		})
		if len(running) == j.Spec.Count {
			o.tracef(nil, "all run again after %v", o.now-since)
			return
		}
		o.must(o.now+100*ms-since <= rerunLimit, "%v after the fault, only these run: %v", o.now-since, running)
		o.wait(100 * ms)
	}
}

func (sh *shift) worker() *machine {
	return sh.those(func(m *machine) bool { return len(m.tasks()) > 0 })[0]
}

// darken cuts the power of a machine's whole domain.
func (sh *shift) darken(m *machine) (lost []*machine) {
	lost = sh.those(func(other *machine) bool { return other.domain == m.domain })
	for _, m := range lost {
		m.cutPower()
	}
	return lost
}

func TestStoryTasksRunAgainThoughTheirDomainHadTheScheduler(t *testing.T) {
	tellOfJobs(t, 3, func(sh *shift) {
		sh.owners.expectReruns(sh.service, sh.now, sh.darken(sh.cellLeader())...)
	})
}

func TestStoryTasksRunAgainThoughTheNextSchedulerDiesJustBeforeItsTime(t *testing.T) {
	tellOfJobs(t, 5, func(sh *shift) {
		fault, lost := sh.now, sh.darken(sh.cellLeader())
		sh.wait(sh.between(12*time.Second, 14*time.Second))
		sh.cellLeader().cutPower()
		sh.owners.expectReruns(sh.service, fault, lost...)
	})
}

func TestStoryTasksRunAgainThoughTheFirstReplacementDiesAsItIsOffered(t *testing.T) {
	tellOfJobs(t, 5, func(sh *shift) {
		fault, lost, before := sh.now, sh.darken(sh.cellLeader()), sh.owners.floor.Begun()
		var newHome *machine
		sh.until(rerunLimit, func() bool {
			newHomes := sh.those(func(m *machine) bool { return m.up() && len(m.runner.Reports()) > len(m.tasks()) })
			newHome = append(newHomes, nil)[0]
			return newHome != nil
		})
		sh.must(newHome != nil && sh.owners.floor.Begun() == before, "no node was caught preparing the task")
		newHome.cutPower()
		newHomes := append(lost, newHome)
		sh.owners.expectReruns(sh.service, fault, newHomes...)
	})
}

func TestStoryATaskWhoseAgentIsGoneDiesBeforeItsSuccessorBegins(t *testing.T) {
	tellOfJobs(t, 5, func(sh *shift) {
		workers := sh.those(func(m *machine) bool { return len(m.tasks()) > 0 })
		workers[0].kill()
		workers[1].pause()
		sh.owners.expectReruns(sh.service, sh.now, workers[:2]...)
		sh.heal()
		sh.wait(3 * time.Second)
		cutOff := sh.worker()
		sh.network.isolate(cutOff)
		sh.owners.expectReruns(sh.service, sh.now, cutOff)
	})
}

func TestStoryATaskThatThawsBesideItsSuccessorCannotWrite(t *testing.T) {
	tellOfJobs(t, 3, func(sh *shift) {
		zombie := sh.worker()
		old := zombie.tasks()[0]
		zombie.freeze()
		sh.owners.expectReruns(sh.service, sh.now, zombie)
		sh.network.isolate(zombie)
		zombie.discharge()
		sh.wait(8 * time.Second)
		sh.must(old.Outcome == "" && sh.tally[Happening(jobcheck.Fenced)] > 0, "%v did not try to write", old)
	})
}

// Lease epochs stay ahead. A token that was dated by one would end with the certificate that signed it.
func TestStoryATasksTokenHasItsTrueDateAfterAllClocksWereAhead(t *testing.T) {
	tellOfJobs(t, 3, func(sh *shift) {
		sh.misleadOperator(2*time.Minute, 5*time.Second)
		sh.owners.serve(cell.PoolBatch, 1)
		sh.each(func(m *machine) { m.stepClock(0) })
		sh.wait(voteLifetime)
		later := sh.owners.serve(cell.PoolBatch, 1)
		found := false
		sh.each(func(m *machine) {
			for _, task := range m.tasks() {
				claims, _ := fence.Verify(task.Token, secret)
				if claims.Task.Job == later.Spec.Name {
					found = true
					ahead := kv.TimestampOf(claims.GrantDate()).Sub(sh.trueDate())
					sh.must(ahead < time.Minute, "the lease of %v is dated %v ahead", task, ahead)
				}
			}
		})
		sh.must(found, "the later service has no task")
	})
}

func TestStoryShortPausesAndQuickRestartsCostNoTask(t *testing.T) {
	tellOfJobs(t, 3, func(sh *shift) {
		before := sh.owners.floor.Begun()
		for _, victims := range [][]*machine{{sh.worker()}, {sh.cellLeader()}, {sh.worker(), sh.cellLeader()}, sh.machines} {
			strike := pick(sh.dice, (*machine).pause, (*machine).suspend, (*machine).kill)
			for _, m := range victims {
				strike(m)
			}
			sh.wait(4 * time.Second)
			sh.each((*machine).discharge)
			sh.heal()
			sh.wait(sh.between(2*time.Second, 4*time.Second))
		}
		sh.wait(job.LeaseWait)
		sh.must(sh.owners.floor.Begun() == before && sh.owners.unmet(sh.service) == nil, "a task was started again")
	})
}

func TestStoryALoanGoesOnThoughANodeIsCutOffAndTheLeaderDies(t *testing.T) {
	tellOfJobs(t, 3, func(sh *shift) {
		shop := sh.owners.place(sh.owners.plainService(cell.PoolCheckout, 6*jobcheck.Slots))
		req := adminapi.LoanRequest{Name: "sale", From: cell.PoolBatch, To: cell.PoolCheckout, Nodes: 3, For: adminapi.MillisOf(time.Hour), Grace: adminapi.MillisOf(10 * time.Second)}
		_, err := ask[adminapi.Loan](sh.site, loan.MethodCreate, req)
		sh.must(err == nil, "the loan failed: %v", err)
		sh.network.isolate(sh.worker())
		sh.cellLeader().kill()
		sh.wait(5 * time.Second)
		sh.heal()
		sh.owners.await("lending", func() error { return sh.owners.unmet(shop) })
		sh.must(len(sh.service.Running()) == 0, "%v still run", sh.service.Running())
		sh.owners.await("returning", sh.owners.loansOpen)
		sh.owners.expectReruns(sh.service, sh.now)
		shop.Stopped = true // It no longer fits.
		sh.owners.await("stopping", func() error { return sh.owners.unstopped(shop) })
	})
}

// This story is about the final checks themselves. In seed 77400150 of TestJobSeeds, at commit 68df1e0, two requests
// for loans reached the broker 5 ms after those checks had found no loan to return.
func TestStoryALoanThatIsGrantedAfterTheFaultsIsReturnedToo(t *testing.T) {
	tellOfJobs(t, 3, func(sh *shift) {
		arrives := sh.now + 2*time.Second
		sh.routes.detained = func(p *rangeCall) bool {
			return sh.now < arrives && bytes.Contains(p.cmd.Ops[0].Value, []byte(loan.MethodCreate))
		}
		sh.owners.requestLoan(adminapi.LoanRequest{
			Name: "late", From: cell.PoolBatch, To: cell.PoolCheckout, Nodes: 3, For: adminapi.MillisOf(time.Hour),
		})
		sh.owners.closeLoans()
		sh.wait(loan.Patience)

		loans, err := ask[[]adminapi.Loan](sh.site, loan.MethodList, nil)
		sh.must(err == nil && len(loans) == 1, "the late request made the loans %+v: %v", loans, err)
		sh.must(loans[0].State == adminapi.Returned, "the late loan is %s", loans[0].State)
	})
}

func (s *site) groupShort(voters int) error {
	if group := s.latest.Group(); len(group.With(cell.Voter)) < voters || !group.Settled() {
		return fmt.Errorf("it is on %v", group.Replicas)
	}
	return nil
}
