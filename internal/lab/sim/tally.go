package sim

import (
	"fmt"
	"strings"
)

// A Happening is something that a set of runs must get round to, or it would
// say nothing about the code behind it.
type Happening string

// Happenings are all those that one kind of run must get round to.
type Happenings []Happening

var happenings Happenings

func happening(name string) Happening {
	happenings = append(happenings, Happening(name))
	return Happening(name)
}

// What a cell does.
var (
	writeAcknowledged        = happening("write acknowledged")
	readAnswered             = happening("read answered")
	conditionFailed          = happening("condition failed")
	retryRecalled            = happening("retry given its first answer")
	retryTooOld              = happening("retry too old")
	outcomeUnknown           = happening("outcome unknown")
	refusedNoQuorum          = happening("refused without a majority")
	refusedDiskFull          = happening("refused for a full disk")
	windowTurned             = happening("retry window turned")
	expirySwept              = happening("expired key swept")
	ttlChanged               = happening("ttl changed")
	ttlRemoved               = happening("ttl removed")
	slowStep                 = happening("slow step of background work")
	rangeFlushed             = happening("buffer flushed early")
	rangeCompacted           = happening("range compacted")
	retryFilesCollected      = happening("retry files collected")
	filtersLoaded            = happening("Bloom filters loaded")
	rowsPrefetched           = happening("rows prefetched")
	voteCast                 = happening("vote cast")
	termLed                  = happening("term led")
	handedOver               = happening("leadership handed over")
	witnessFenced            = happening("witness fenced")
	logTrimmed               = happening("log segment trimmed")
	chunkSent                = happening("snapshot of several chunks")
	snapshotInstalled        = happening("snapshot installed")
	rangeSplit               = happening("range split")
	changeProposed           = happening("change of members proposed")
	votersSwapped            = happening("voters swapped")
	consistencyCheckCompared = happening("consistency check compared")
	replicasCompared         = happening("replicas compared")
	controllerOpened         = happening("controller opened")
	repairOrdered            = happening("controller ordered a repair")
	moveOrdered              = happening("controller ordered another move")
	splitOrdered             = happening("controller ordered a split")
	leadOrdered              = happening("controller ordered a hand-over")
	nodeDrained              = happening("node drained")
)

// What it does only in some kinds of run.
const (
	pieceFetched Happening = "piece of a large range fetched"
	pieceRefused Happening = "piece asked of a node that lacks it"
)

// What is done to it.
var (
	killed           = happening("kill")
	stoppedCleanly   = happening("planned stop")
	lostPower        = happening("power loss")
	allLostPower     = happening("power loss everywhere")
	diedRecovering   = happening("death during recovery")
	writeTorn        = happening("death during a write")
	diskFailed       = happening("failed write or sync")
	diskSlowed       = happening("slow disk")
	diskHung         = happening("hung disk")
	diskFilled       = happening("full disk")
	bitFlipped       = happening("bit flipped")
	diskWiped        = happening("disk wiped")
	storeLost        = happening("store set aside")
	diskRestored     = happening("old disk restored")
	twoForgot        = happening("two bad disks at once")
	paused           = happening("pause")
	clockStepped     = happening("clock step")
	linksCut         = happening("cut")
	connectionReset  = happening("connection reset")
	frameLost        = happening("frame lost")
	frameLate        = happening("frame out of order")
	frameRepeated    = happening("frame repeated")
	frameFromTheDead = happening("frame from a dead process")
	frameInherited   = happening("frame read by a successor")
	diedForGood      = happening("death for good")
)

// A Tally counts happenings.
type Tally map[Happening]int

// Add adds another tally to t.
func (t Tally) Add(other Tally) {
	for what, n := range other {
		t[what] += n
	}
}

// Missing lists what never happened.
func (t Tally) Missing(wanted Happenings) (missing Happenings) {
	for _, what := range wanted {
		if t[what] == 0 {
			missing = append(missing, what)
		}
	}
	return missing
}

// Table lists how often each thing happened.
func (t Tally) Table(wanted Happenings) string {
	var text strings.Builder
	for _, what := range wanted {
		fmt.Fprintf(&text, "%10d  %s\n", t[what], what)
	}
	return text.String()
}
