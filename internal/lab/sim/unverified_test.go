package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/sim/jobcheck"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/multicell/stream"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// These stories are about which standbys may have gone back. See journal/6030-a-standby-that-may-have-gone-back.md.

// mustStateLoss demands that a failover needs no --accept-unknown-loss.
func (g *globe) mustStateLoss(home *site) {
	req := adminapi.FailoverRequest{Cell: home.name, MaxLoss: anyLoss, DryRun: true}
	f, err := ask[adminapi.Failover](g.directory, directory.MethodFailover, req)
	g.must(err == nil && f.Loss != nil, "the failover says %+v: %v", f, err)
}

// mustDoubtStandby demands that a failover needs --accept-unknown-loss, and that it and status both say why.
func (g *globe) mustDoubtStandby(home *site) adminapi.Failover {
	g.mustNeedUnknownLoss(home)
	req := adminapi.FailoverRequest{Cell: home.name, MaxLoss: anyLoss, AcceptUnknown: true, DryRun: true}
	f, err := ask[adminapi.Failover](g.directory, directory.MethodFailover, req)
	doubted := func(s adminapi.StreamStatus) bool { return s.Home == home.name && s.Unverified && s.Loss == nil }
	g.must(err == nil && f.Loss == nil && slices.ContainsFunc(f.Streams, doubted), "the failover says %+v: %v", f, err)
	o, err := ask[directory.Overview](g.directory, directory.MethodOverview, nil)
	g.must(err == nil && slices.ContainsFunc(o.Streams, doubted), "status says %+v: %v", o.Streams, err)
	return f
}

// The stream of jobs is at rest, so its new receiver recalls a lag that is longer than any process has run.
func TestStoryRestartsInTurnLeaveTheLossKnown(t *testing.T) {
	for name, c := range map[string]struct {
		stop        func(*machine)
		pause       time.Duration
		homeIsFirst bool
	}{
		"processes, and then the home": {stop: (*machine).kill, pause: 1500 * ms},
		"machines, and then the home":  {stop: (*machine).cutPower, pause: 5 * time.Second},
		"the home, and then processes": {stop: (*machine).kill, pause: 1500 * ms, homeIsFirst: true},
		"the home, and then machines":  {stop: (*machine).cutPower, pause: 5 * time.Second, homeIsFirst: true},
	} {
		t.Run(name, func(t *testing.T) {
			tellOfFleetJobsWith(t, twoCellsWithJobs(), func(sc *scene, service *jobcheck.Order) {
				service.Spec.Count = 0
				sc.acceptJob(service)
				sc.wait(15 * time.Second)
				restartInTurn := func(machines ...*machine) {
					for _, m := range machines {
						c.stop(m)
						m.start()
						sc.wait(c.pause)
					}
				}
				if c.homeIsFirst {
					sc.home.each((*machine).cutPower)
				}
				restartInTurn(sc.directory.cellLeader())
				last := sc.standby.cellLeader()
				restartInTurn(append(sc.standby.besides(last), last)...)
				restartInTurn(sc.directory.cellLeader())
				sc.home.each((*machine).cutPower)
				at := stream.Address(sc.standby.name, sc.jobShard(service).Standby.Stream)
				restartInTurn(sc.standby.leaderOf(sc.standby.rangeAt(at.Table, at.Position)))
				sc.wait(5 * time.Second)

				sc.mustStateLoss(sc.home)
				sc.failOver(sc.home, anyLoss)
				sc.mustHaveJobOf(service, 0)
			})
		})
	}
}

func TestStoryAStandbyThatStartsColdHasAnUnknownLossUntilItIsCompared(t *testing.T) {
	tellOfGoingBack(t, 3, func(l *orderLog, home, standby *site) {
		l.victim = standby
		l.placeAndWait("early")
		away := l.routes.bothWays(home, standby)
		l.routes.cut(away)
		powerCycle(standby)
		l.wait(10 * time.Second)
		f := l.mustDoubtStandby(home)
		l.must(!f.Streams[0].CutOff.IsZero(), "the standby is still a prefix, but the failover says %+v", f)

		l.routes.heal()
		l.wait(10 * time.Second)
		home.each((*machine).cutPower)
		standby.each(func(m *machine) { // The comparison outlasts the receiver that made it.
			restart(m)
			l.wait(2 * time.Second)
		})
		l.mustStateLoss(home)
	})
}

// No report of the standby's has the job, so nothing outside it shows the restore.
func TestStoryAFailoverNamesJobsIfTheStandbyHasLostOnlyItsLastMoment(t *testing.T) {
	tellOfFleetJobsWith(t, twoCellsWithJobs(), func(sc *scene, service *jobcheck.Order) {
		service.Spec.Count = 0
		sc.acceptJob(service)
		sc.wait(3 * time.Second)
		goBack := sc.standby.prepareRestore()
		sc.scaleJob(service, 1)
		sc.home.each((*machine).cutPower)
		goBack()
		sc.wait(10 * time.Second)
		f := sc.mustDoubtStandby(sc.home)
		sc.must(slices.ContainsFunc(f.Streams, adminapi.StreamStatus.OfJobs), "the failover lists no jobs: %+v", f)
	})
}

// The two agree with each other, and only the directory's marks show that both have gone back.
func TestStoryAClosedHomeDoesNotVouchForItsStandby(t *testing.T) {
	tellOfGoingBack(t, 3, func(l *orderLog, home, standby *site) {
		l.victim = home
		l.placeAndWait("early")
		restoreHome, restoreStandby := home.prepareRestore(), standby.prepareRestore()
		l.mustRun(l.watched().Home, "late", kv.Op{Kind: kv.Put})
		l.wait(5 * time.Second)
		restoreHome()
		restoreStandby()
		l.wait(15 * time.Second)
		l.mustStayClosed(l.watched().Home)
		l.mustDoubtStandby(home)
	})
}

// The home is cut off only from the directory, so it serves on while the failover waits. The standby is then restored to a
// moment of that wait, which the stated cut-off cannot show.
func TestStoryAStandbyConfirmsNothingThatARestoreDuringItsFailoverCouldLose(t *testing.T) {
	tellOfGoingBack(t, 3, func(l *orderLog, home, standby *site) {
		l.victim = standby
		l.placeAndWait("early")
		l.routes.cut(l.routes.bothWays(home, l.directory))
		l.operator.failOver(adminapi.FailoverRequest{Cell: home.name, MaxLoss: anyLoss}, func(adminapi.Failover, error) {})
		l.must(l.until(fleetPatience, func() bool { return l.watched().Phase == fleet.Fenced }), "the span was not fenced")
		l.wait(time.Second)
		goBack := standby.prepareRestore()
		l.mustRun(l.watched().Home, "plain", kv.Op{Kind: kv.Put})
		waited := kv.Command{Ops: []kv.Op{{Kind: kv.Put, Key: []byte(watchedOrder + "waited")}}, WaitRemote: true}
		l.send(l.watched().Home, waited, func(result kv.Result) { l.must(result.Code != kv.OK, "a write was confirmed after the fence") })
		l.wait(2 * time.Second)
		home.each((*machine).cutPower)
		standby.each((*machine).cutPower)
		l.wait(15 * time.Second)
		goBack()
		l.wait(10 * time.Second)
		l.must(l.watched().Home.Cell == standby.name, "the scene is not set: %+v", l.watched())
		l.mustBeAtHome(watchedOrder + "early")
	})
}

// A standby may confirm a write between its report and its seal, so disks without the seal prove nothing.
func TestStoryAStandbyThatStartsColdWithoutItsSealStaysClosed(t *testing.T) {
	tellOfGoingBack(t, 3, func(l *orderLog, home, standby *site) {
		l.victim = standby
		l.placeAndWait("early")
		l.wait(5 * time.Second)
		goBack := standby.prepareRestore() // The stream is at rest, so these disks have the watermark that will be stated.
		home.each((*machine).cutPower)
		l.operator.failOver(adminapi.FailoverRequest{Cell: home.name, MaxLoss: anyLoss}, func(adminapi.Failover, error) {})
		l.must(l.until(fleetPatience, func() bool { return l.watched().Phase == fleet.Fenced }), "the span was not fenced")
		l.wait(time.Second)
		standby.each((*machine).cutPower)
		l.wait(15 * time.Second)
		goBack()
		l.wait(10 * time.Second)
		l.mustOpenPromotedOnlyByAdoption(standby)
	})
}

func (l *orderLog) mustOpenPromotedOnlyByAdoption(s *site) {
	promoted := l.watched().Home
	l.must(promoted.Cell == s.name, "the scene is not set: %+v", l.watched())
	l.mustStayClosed(promoted)
	l.insist(directory.MethodAdopt, adminapi.AdoptRequest{Cell: s.name})
	l.mustRun(promoted, "early", kv.Op{Kind: kv.Get})
}

// tellOfUnreadyStandby moves the watched span out of its first home, which then stands by for it and gets nothing. The
// second home is lost. The story's goBack takes the standby to before the order "late".
func tellOfUnreadyStandby(t *testing.T, nodes int, prepare func(l *orderLog, first *site) func(), story func(l *orderLog, first, second *site, goBack func())) {
	tellOfGoingBack(t, nodes, func(l *orderLog, first, second *site) {
		l.victim = first
		l.placeAndWait("early")
		goBack := prepare(l, first)
		l.placeAndWait("late")
		l.routes.detained = func(p *rangeCall) bool {
			pull := pullIn(&p.cmd)
			return pull != nil && pull.Epoch == 2 && p.site == first
		}
		l.drain(first)
		l.mustRun(l.watched().Home, "late", kv.Op{Kind: kv.Get})
		l.wait(2 * time.Second)
		second.each((*machine).cutPower)
		story(l, first, second, goBack)
	})
}

func restoreOfCell(_ *orderLog, s *site) func() { return s.prepareRestore() }

func trustOfWatchedRange(l *orderLog, s *site) func() {
	return s.prepareTrust(l.rangeOf(l.watched().Home))
}

func TestStoryAStandbyThatHasHadNothingSinceAMoveIsPromotedWithABound(t *testing.T) {
	tellOfUnreadyStandby(t, 3, restoreOfCell, func(l *orderLog, first, second *site, _ func()) {
		f, err := l.operator.failOverNow(second, anyLoss)
		l.must(err == nil && f.Loss != nil && len(f.Opening) == 0, "the failover says %+v: %v", f, err)
		l.mustBeAtHome(watchedOrder + "late")
	})
}

func TestStoryAStandbyThatHasHadNothingSinceAMoveStatesNoCutOffAfterAColdStart(t *testing.T) {
	tellOfUnreadyStandby(t, 3, restoreOfCell, func(l *orderLog, first, second *site, _ func()) {
		powerCycle(first)
		l.wait(10 * time.Second)
		f := l.mustDoubtStandby(second)
		l.must(f.Streams[0].CutOff.IsZero(), "the failover says %+v", f)
	})
}

func TestStoryAStandbyThatHasHadNothingSinceAMoveAndGoesBackDuringAFailoverStaysClosed(t *testing.T) {
	for name, c := range map[string]struct {
		nodes   int
		prepare func(*orderLog, *site) func()
	}{"its cell": {3, restoreOfCell}, "one range": {6, trustOfWatchedRange}} {
		t.Run(name, func(t *testing.T) {
			tellOfUnreadyStandby(t, c.nodes, c.prepare, func(l *orderLog, first, second *site, goBack func()) {
				l.operator.failOver(adminapi.FailoverRequest{Cell: second.name, MaxLoss: anyLoss}, func(adminapi.Failover, error) {})
				l.must(l.until(fleetPatience, func() bool { return l.watched().Phase == fleet.Fenced }), "the span was not fenced")
				l.wait(fleet.LeaseWait - time.Second)
				away := l.routes.bothWays(first, l.directory) // Or a report would call the failover off.
				l.routes.cut(away)
				goBack()
				l.wait(3 * time.Second)
				l.routes.heal()
				l.wait(20 * time.Second)
				l.mustOpenPromotedOnlyByAdoption(first)
			})
		})
	}
}
