// Package sim runs a whole cell on one goroutine, from one seed, and tries to
// break it.
//
// The hosts, logs, stores and controllers are the production code. Time, chance,
// the network, the disks and the clients are simulated, so a seed always gives
// the same run. A run founds a cell, troubles it under load, heals it, and
// demands that it recover; checks watch throughout. See internal/lab/sim/README.md.
package sim

import (
	"io"
	"math"
	"time"
)

const (
	never   = time.Duration(math.MaxInt64)
	trouble = 12 * time.Second // How long the faults go on.
)

// An Outcome is how a run went.
type Outcome struct {
	Failure error // Nil if every check passed.
	Tally   Tally
	Elapsed time.Duration // In simulated time.
	Digest  uint64        // Of every frame and every answer, and when each was.
}

// Run runs one seed. If trace is not nil, it tells the run there, line by line.
func Run(seed uint64, trace io.Writer) Outcome { return runAdjusted(seed, trace, func(*settings) {}) }

// runAdjusted is Run, with changes to the settings that the seed gives.
func runAdjusted(seed uint64, trace io.Writer, adjust func(*settings)) Outcome {
	w := newWorld(seed, trace)
	settings := randomSettings(w.dice)
	adjust(&settings)
	if sizeModeOf(seed) == largeRequests {
		settings.makeRoomForLargeRequests()
	}
	if seed%12 == 2 {
		settings.makeRangesOutgrowTheirLimit()
	}
	return play(w, settings, func(s *site) {
		if s.settings.nodes >= 5 && s.chance(0.7) {
			s.createWideTable()
		}
		s.clients.ledger.HasBackups = sizeModeOf(seed) != noBackups
		s.clients.start()
		stopSizeClient := s.startSizeClient(sizeModeOf(seed), s.defaultTable)
		defer stopSizeClient()
		nemesis := unleash(s)
		s.wait(trouble)
		stopSizeClient()
		nemesis.over = true
		s.heal()
		if s.chance(0.25) {
			s.clients.running = false
			s.converge()
			s.fallSilent()
			s.loseForGood(s.anyMachine())
		}
	})
}

// play founds a cell, follows a script, and checks what that leaves.
func play(w *world, settings settings, script func(*site)) (outcome Outcome) {
	s := newSite(w, settings)
	defer func() {
		if v := recover(); v != nil && v != (stopped{}) {
			panic(v)
		}
		s.close()
		outcome = Outcome{Failure: w.failure, Tally: w.tally, Elapsed: w.now, Digest: w.digest.Sum64()}
	}()
	w.tracef(nil, "settings: %+v", settings)
	s.found()
	script(s)
	s.finish()
	return outcome
}
