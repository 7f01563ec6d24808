package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/multicell/stream"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// In these, a standby's receiver starts afresh while it cannot hear the home.

// fallBehind lets the home take writes for half a minute that its standby never gets.
func (sc *scene) fallBehind() {
	sc.part(sc.home, sc.cells...)
	sc.wait(30 * time.Second)
	sc.serve(sc.write())
	sc.home.destroy()
	for _, s := range sc.sites() {
		s.each(func(m *machine) { m.stepClock(-time.Minute) })
	}
}

func (sc *scene) mustRefuse(s *site, maxLoss time.Duration, code string) {
	f, err := sc.operator.failOverNow(s, maxLoss)
	refusal, refused := errors.AsType[*adminapi.Error](err)
	sc.must(refused && refusal.Code == code, "a failover with --max-loss=%v gave %+v, %v", maxLoss, f, err)
}

// failOverBlindly demands that only an operator who accepts an unknown loss is obeyed.
func (sc *scene) failOverBlindly(s *site) adminapi.Failover {
	sc.mustRefuse(s, anyLoss, adminapi.CodeUnknownLoss)
	f, err := sc.operator.awaitFailover(adminapi.FailoverRequest{Cell: s.name, MaxLoss: time.Minute, AcceptUnknown: true})
	sc.must(err == nil && f.Spans > 0 && f.Loss == nil, "a failover that accepted an unknown loss gave %+v, %v", f, err)
	return f
}

func restartAll(s *site) {
	s.each((*machine).kill)
	s.each((*machine).start)
}

// failOverToColdStandby demands that only an operator who accepts an unknown loss is obeyed, and that the failover still
// states each stream's lag and cut-off.
func (sc *scene) failOverToColdStandby(s *site) {
	for _, stream := range sc.failOverBlindly(s).Streams {
		sc.must(stream.OfJobs() || stream.Lag != nil && !stream.CutOff.IsZero(), "the failover says %+v", stream)
	}
}

func TestStoryALossIsBoundedAfterRestartsWhateverTheClocksSay(t *testing.T) {
	for name, c := range map[string]struct {
		strike func(*scene)
		cold   bool
	}{
		"the standby loses power": {func(sc *scene) { sc.survivorsDo(powerCycle) }, true},
		"everything restarts":     {func(sc *scene) { sc.survivorsDo(restartAll); restartAll(sc.directory) }, true},
		"every leader dies": {strike: func(sc *scene) {
			sc.receiver().cutPower()
			sc.directory.cellLeader().cutPower()
		}},
	} {
		t.Run(name, func(t *testing.T) {
			tellOfFleet(t, plainFleet(), func(sc *scene) {
				sc.fallBehind()
				c.strike(sc)
				sc.wait(5 * time.Second)
				sc.mustRefuse(sc.home, 25*time.Second, adminapi.CodeTooMuchLoss)
				if c.cold {
					sc.mustRefuseFailover(adminapi.FailoverRequest{Cell: sc.home.name, MaxLoss: 25 * time.Second, AcceptUnknown: true}, adminapi.CodeTooMuchLoss)
					sc.failOverToColdStandby(sc.home)
				} else {
					sc.failOver(sc.home, time.Minute)
				}
			})
		})
	}
}

func TestStoryALossThatNoClockWitnessedMustBeAccepted(t *testing.T) {
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		sc.fallBehind()
		powerCycle(sc.standby)
		powerCycle(sc.directory)
		sc.wait(8 * time.Second)
		sc.failOverBlindly(sc.home)
	})
}

func (sc *scene) survivorsDo(do func(*site)) {
	for _, s := range sc.survivors() {
		do(s)
	}
}

// receiver returns the machine that runs the watched span's stream.
func (sc *scene) receiver() *machine {
	at := stream.Address(sc.standby.name, sc.span().Standby.Stream)
	return sc.standby.leaderOf(sc.standby.rangeAt(at.Table, at.Position))
}

func TestStoryLagIsStillKnownAfterAnElectionOnADeadLink(t *testing.T) {
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		sc.part(sc.home, sc.standby)
		sc.wait(5 * time.Second)
		sc.receiver().cutPower()
		sc.wait(2 * time.Second)
		lag := sc.serve(sc.read(true)).Lag
		sc.must(7*time.Second <= lag && lag < 12*time.Second, "the lag was %v", lag)
	})
}
