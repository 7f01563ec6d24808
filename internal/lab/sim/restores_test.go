package sim

import (
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/jobs/scheduler"
	"github.com/cellstone/cellstone/internal/lab/sim/jobcheck"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// In these, a restored directory goes on without the one cell that knows its last decision.

// forgetMove has the directory forget a move that only the third cell has heard of.
func (sc *scene) forgetMove() {
	before := sc.directory.backUp()
	sc.drain(sc.home)
	sc.expect("the directory had moved the span", func() bool { return sc.decided().Epoch == 2 })
	sc.routes.between(sc.home, sc.standby).delay = time.Second // Too far behind to be moved anew.
	sc.forgetEpoch(before)
}

// serveInTheOldEpoch has the old home take a write that its standby lacks when the third cell returns.
func (sc *scene) serveInTheOldEpoch() {
	sc.expect("the directory had called the change off", func() bool { return sc.decided().Phase == fleet.Serving })
	sc.wait(2 * time.Second)
	sc.routes.cut([]*route{sc.routes.between(sc.home, sc.standby)})
	sc.write().present(sc.decided().Home, sc.home.leaderOf(sc.home.rangeAt(sc.decided().Home.Table, sc.list.Position)), func(answer kv.Result) {
		sc.must(answer.Code == kv.OK && answer.Epoch == 1, "the old home answered %+v", answer)
	})
	sc.wait(time.Second)
	sc.routes.mend(sc.routes.bothWays(sc.third, sc.sites()...))
	sc.wait(5 * time.Second)
	sc.must(sc.decided().Epoch == 1, "the forgotten epoch came back")
}

// waitAndVouchFor requires a restored directory to wait for some silent cells, and then vouches for them.
func (sc *scene) waitAndVouchFor(silent ...*site) {
	sc.mustWaitFor(silent...)
	sc.vouchFor(silent...)
}

// mustWaitFor requires a restored directory to name some silent cells in status, to refuse to fail the home over, and to
// leave every span as it is.
func (sc *scene) mustWaitFor(silent ...*site) {
	overview := func() (o directory.Overview) {
		sc.await("an overview", func() (err error) {
			o, err = ask[directory.Overview](sc.directory, directory.MethodOverview, nil)
			return err
		})
		return o
	}
	before := overview()
	_, err := sc.operator.awaitFailover(failoverAtAnyCost(sc.home))
	sc.must(refusalCode(err) == directory.CodeUnconfirmed, "a failover by the restored directory ended in %v", err)
	sc.wait(10 * time.Second)
	after := overview()
	sc.must(reflect.DeepEqual(before.Map.Spans, after.Map.Spans), "the restored directory changed %v to %v", before.Map.Spans, after.Map.Spans)
	for _, s := range silent {
		names := func(p adminapi.Problem) bool {
			return p.Code == directory.CodeUnconfirmed && strings.Contains(p.Message, "cell vouch "+s.name)
		}
		sc.must(slices.ContainsFunc(after.Problems, names), "status does not say that the directory waits for %s: %v", s.name, after.Problems)
	}
}

func TestStoryAFailedCellThatIsVouchedForDoesNotOverruleARestoredDirectory(t *testing.T) {
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		sc.failOver(sc.third, anyLoss)
		sc.settle()
		sc.forgetMove()
		sc.waitAndVouchFor(sc.third)
		sc.serveInTheOldEpoch()
	})
}

// The failed cell is a standby again, so it inherits some of the home's spans, and serves them.
func TestStoryARestoredDirectoryWaitsForAFailedCellThatHasInheritedSpans(t *testing.T) {
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		sc.failOver(sc.third, anyLoss)
		sc.settle()
		before := sc.directory.backUp()
		sc.beginFailover(sc.home)
		sc.expect("the directory had promoted the span", func() bool { return sc.decided().Epoch == 2 })
		old := sc.forgetEpoch(before)
		sc.mustWaitFor(sc.third)
		sc.mustNotServe(old)
		sc.reconnect()
		sc.must(sc.decided().Epoch == 2, "the promotion was undone")
		sc.serve(sc.write())
	})
}

// The failed cell holds nothing, and only hears of the promotion.
func TestStoryAFailedCellThatIsVouchedForDoesNotReviveAForgottenPromotion(t *testing.T) {
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		sc.isolate(sc.third)
		sc.failOver(sc.third, anyLoss)
		sc.expect("its standbys were replaced", func() bool {
			return !slices.ContainsFunc(sc.chronicle.Map.Spans, func(s fleet.Span) bool {
				return s.Standby == nil || s.Standby.Cell == sc.third.name || s.Incoming != nil
			})
		})
		sc.wait(3 * time.Second)
		before := sc.directory.backUp()
		sc.beginFailover(sc.home)
		sc.expect("the directory had fenced the span", func() bool { return sc.decided().Phase == fleet.Fenced })
		sc.routes.mend(sc.routes.bothWays(sc.third, sc.directory))
		sc.expect("the directory had promoted the span", func() bool { return sc.decided().Epoch == 2 })
		sc.forgetEpoch(before)
		sc.waitAndVouchFor(sc.third)
		sc.serveInTheOldEpoch()
	})
}

func TestStoryACellThatIsFailedOverAfterARestoreDoesNotOverruleIt(t *testing.T) {
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		sc.forgetMove()
		// The drain may have given it another span just before, whose lag nobody can now tell.
		f, err := sc.operator.awaitFailover(adminapi.FailoverRequest{Cell: sc.third.name, MaxLoss: anyLoss, AcceptUnknown: true})
		sc.must(err == nil && f.Spans > 0, "the failover gave %+v, %v", f, err)
		sc.serveInTheOldEpoch()
	})
}

// The home's standby is replaced behind its back, and then is all that a restored directory hears.
func TestStoryARestoredDirectoryDoesNotPromoteAStandbyThatWasReplaced(t *testing.T) {
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		before := sc.directory.backUp()
		sc.isolate(sc.standby)
		sc.failOver(sc.standby, anyLoss)
		sc.expect("the standby was replaced", func() bool { return sc.span().Standby.Cell == sc.third.name })
		sc.part(sc.directory, sc.home, sc.third)
		sc.directory.restore(before)
		sc.routes.drop(sc.routes.bothWays(sc.standby, sc.directory))
		sc.routes.mend(sc.routes.bothWays(sc.standby, sc.directory))
		sc.directory.calm()
		sc.wait(8 * time.Second)
		req, failing := adminapi.FailoverRequest{Cell: sc.home.name, MaxLoss: anyLoss, Partial: true}, true
		sc.operator.failOver(req, func(adminapi.Failover, error) { failing = false })
		sc.expect("the failover was answered", func() bool { return !failing })
		sc.must(sc.decided().Epoch == 1, "the span was promoted, though its home has another standby to renew it")
	})
}

// The operator vouches for the home and begins a failover of it, so the restored directory's record of the span outranks the
// one that replaced the standby. When the failover is called off, the home is given its former standby again.
func TestStoryARestoredDirectoryLosesNoJobToAStandbyThatWasReplaced(t *testing.T) {
	tellOfFleetJobs(t, func(sc *scene, service *jobcheck.Order) {
		service.Spec.Count = 0
		anyway := func(s *site) adminapi.FailoverRequest {
			return adminapi.FailoverRequest{Cell: s.name, MaxLoss: anyLoss, AcceptUnknown: true, Partial: true, OthersStopped: true}
		}
		before := sc.directory.backUp()
		sc.part(sc.directory, sc.standby, sc.third)
		sc.part(sc.home, sc.standby, sc.third)
		sc.wait(5 * time.Second)
		for _, away := range []*site{sc.standby, sc.third} {
			_, err := sc.operator.awaitFailover(anyway(away))
			sc.must(err == nil, "the failover of %s ended in %v", away.name, err)
		}
		sc.expect("the standby was dropped", func() bool { return sc.jobShard(service).Standby == nil })
		sc.await("the submission of a job", func() error {
			req := adminapi.SubmitRequest{Spec: service.Spec, RequestID: service.Spec.Name}
			_, err := ask[adminapi.Acceptance](sc.home, scheduler.MethodSubmit, req)
			return err
		})

		sc.part(sc.directory, sc.home)
		sc.directory.restore(before)
		links := sc.routes.bothWays(sc.directory, sc.standby, sc.third)
		sc.routes.drop(sc.routes.all)
		sc.routes.mend(links)
		sc.directory.calm()
		sc.wait(8 * time.Second)
		sc.insist(directory.MethodVouch, adminapi.CellRequest{Cell: sc.home.name})
		sc.operator.failOver(anyway(sc.home), func(adminapi.Failover, error) {})
		sc.expect("the span was fenced", func() bool { return sc.jobShard(service).Phase == fleet.Fenced })
		sc.directory.each(restart)
		sc.routes.heal()
		sc.wait(20 * time.Second)
		sc.mustHaveJob(service)
	})
}

// An operator vouches for a new home that is only cut off, which breaks an assumption. The
// span has had two homes, so the new home's write is kept from the checks, and looked for here.
func TestStoryTheWritesOfAForgottenNewHomeAreSetAside(t *testing.T) {
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		sc.shoppers.running = false
		sc.expect("the shoppers had left", func() bool { return sc.shoppers.busy == 0 })
		before := sc.directory.backUp()
		sc.beginFailover(sc.home)
		sc.expect("the directory had promoted the span", func() bool { return sc.decided().Epoch == 2 })
		newHome := sc.decided().Home
		cut := sc.routes.cut(sc.routes.linking([]*site{sc.directory, sc.standby}, []*site{sc.home, sc.third}))
		sc.wait(2 * time.Second)
		key, answer := []byte(sc.list.Prefix[:len(sc.list.Prefix)-1]+"stray"), kv.Result{Code: kv.Interrupted}
		put := kv.Command{Table: newHome.Table, Ops: []kv.Op{{Kind: kv.Put, Key: key, Value: []byte("paid")}}}
		newRangeClient(sc.standby, nil).Exec(newHome.Cell, put, time.Second, func(r kv.Result) { answer = r })
		sc.expect("the new home had taken a write", func() bool { return answer.Code == kv.OK })

		away := sc.isolate(sc.standby)
		sc.directory.restore(before)
		sc.routes.drop(cut)
		sc.routes.mend(cut)
		sc.directory.calm()
		sc.wait(5 * time.Second)
		sc.insist(directory.MethodVouch, adminapi.CellRequest{Cell: newHome.Cell})
		sc.expect("the old home was given its span back", func() bool { return sc.decided().Phase == fleet.Serving && sc.decided().Revision.Count() > 2 })
		sc.routes.mend(away)
		sc.wait(5 * time.Second)

		o, _ := ask[directory.Overview](sc.directory, directory.MethodOverview, nil)
		sc.must(slices.ContainsFunc(o.Problems, func(p adminapi.Problem) bool { return p.Code == "unsalvaged" }), "status says only %v", o.Problems)
		page, err := ask[fleet.SalvagePage](sc.standby, fleet.MethodSalvage, fleet.SalvageCursor{})
		sc.must(len(page.Writes) == 1 && slices.Equal(page.Writes[0].Key, key), "the salvage gave %+v, %v", page, err)
	})
}
