package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/sim/jobcheck"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// A home has lost an accepted job, and knows that from its standby, which the directory cannot hear.
// See journal/5200-an-adoption-dropped-jobs-that-a-standby-had.md.
func TestStoryAJobWaitsForASilentStandbyThatHasIt(t *testing.T) {
	failOverStandby := func(sc *scene) {
		sc.standby.each((*machine).cutPower)
		_, err := sc.operator.awaitFailover(failoverAtAnyCost(sc.standby))
		sc.must(err == nil, "the failover ended in %v", err)
		sc.wait(10 * time.Second)
	}
	for name, end := range map[string]func(*scene, *jobcheck.Order){
		"the home is adopted": func(sc *scene, accepted *jobcheck.Order) {
			_, err := ask[adminapi.Adopted](sc.directory, directory.MethodAdopt, adminapi.AdoptRequest{Cell: sc.home.name})
			sc.must(refusalCode(err) == adminapi.CodeNotReady, "the adoption ended in %v", err)
			sc.heal()
			sc.mustHaveJob(accepted)
		},
		"the standby is failed over, and returns": func(sc *scene, accepted *jobcheck.Order) {
			failOverStandby(sc)
			sc.heal()
			sc.mustHaveJob(accepted)
		},
		"the standby is failed over, and the home is adopted": func(sc *scene, accepted *jobcheck.Order) {
			failOverStandby(sc)
			reply, err := ask[adminapi.Adopted](sc.directory, directory.MethodAdopt, adminapi.AdoptRequest{Cell: sc.home.name})
			named := slices.ContainsFunc(reply.Spans, func(s adminapi.SpanStatus) bool { return s.ID == uint32(sc.jobShard(accepted).ID) })
			sc.must(err == nil && !reply.Repeat && named, "the adoption says %+v: %v", reply, err)
			sc.acceptJob(accepted)
		},
		"the standby is forgotten": func(sc *scene, accepted *jobcheck.Order) {
			failOverStandby(sc)
			closed := sc.jobShard(accepted)
			sc.insist(directory.MethodForget, adminapi.ForgetRequest{Cell: sc.standby.name, All: true})
			sc.acceptJob(accepted)
			sc.must(sc.jobShard(accepted).Epoch > closed.Epoch, "the home goes on in its epoch: %+v", sc.jobShard(accepted))
		},
	} {
		t.Run(name, func(t *testing.T) {
			tellOfFleetJobs(t, func(sc *scene, service *jobcheck.Order) {
				service.Spec.Count = 0
				goBack := sc.home.prepareRestore()
				sc.acceptJob(service)
				sc.routes.cut(sc.routes.bothWays(sc.standby, sc.directory))
				sc.wait(5 * time.Second)
				goBack()
				sc.wait(15 * time.Second)
				end(sc, service)
			})
		})
	}
}
