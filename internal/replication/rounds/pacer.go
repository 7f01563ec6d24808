// Package rounds decides when a node takes its clients' requests, and so how often it starts a round of replication.
//
// A round costs as much processor time as a hundred requests. A node that starts one whenever a request arrives
// therefore fills its cores at any load. So a busy node takes requests only once a tick.
//
// That helps only if more requests arrive during the wait. Callers that each wait for their last answer send nothing
// more, and a tick would only slow them. The rate cannot tell the two kinds of load apart, so the Pacer tests a tick now
// and then: it counts the requests that arrive in the last quarter. If there are too few, requests go at once again.
//
// Time that nobody else wants is not worth saving. So ticks shorten while the machine is nearly idle, and a light load
// then waits for none.
//
// The package reads no clock and does no I/O. See journals 3300, 6511 and 8300.
package rounds

import (
	"math"
	"os"
	"strings"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
)

const (
	// A tick is MaxTick, less as many steps as needed. It ends at a multiple of its length in cell time. So the rounds of
	// leaders with like loads coincide, and one sync of a follower's log covers them all.
	MaxTick  = 10 * time.Millisecond
	tickStep = 2 * time.Millisecond

	// The tick, the quickest round, and requestDelay for each request that the tick gathers must fit in latencyBudget,
	// which leaves room for a p99 of 20 ms. Every request waits while its whole batch is decoded, evaluated and answered.
	latencyBudget = 12 * time.Millisecond
	requestDelay  = 10 * time.Microsecond

	// Below MinRate requests a second, a tick would gather too few to be worth their delay.
	MinRate = 1000

	// Ticks shorten until the machine is lightShare busy. Above lightRate requests a second that share rises with the
	// rate, up to heavyShare, because less of the time then goes on the rounds themselves.
	lightRate  = 10_000
	lightShare = 0.1
	heavyShare = 0.25

	// They shorten no further than spareTick. The last quarter of a shorter one often falls between two of a client's
	// frames, and fails its test. Below lightRate, requests go at once instead.
	spareTick = 4 * time.Millisecond

	rateMemory = 4 * MaxTick

	// Tests become rarer while they agree: up to maxUntested ticks apart while they pass, and up to maxRetest apart
	// while they fail. Callers that gain nothing from waiting thus lose 0.4% of their time.
	maxUntested = 32
	maxRetest   = 2 * time.Second
)

var trial = os.Getenv("TICK_TRIAL")

// phase staggers the ticks of the three cells of a local fleet, in microseconds.
var phase = func() uint64 {
	for i, name := range []string{"east", "west", "north"} {
		for j, arg := range os.Args {
			if trial == "phase" && (arg == "--data-dir" && strings.Contains(os.Args[j+1], name) || strings.HasPrefix(arg, "--data-dir=") && strings.Contains(arg, name)) {
				return uint64(i) * 3333
			}
		}
	}
	return 0
}()

// Load is what a Pacer needs of an admission.Gate.
type Load interface {
	// Crowded reports whether clients are being refused or kept waiting, here or at a follower.
	Crowded() bool

	// QuickestRound follows the disks and the network.
	QuickestRound() time.Duration

	// UsualRound includes the waits for processors, on every machine that a round passes through.
	UsualRound() time.Duration
}

// A Pacer is not safe for concurrent use. Its times are monotonic.
type Pacer struct {
	// Off lets requests go at once unless the node is crowded. See node.Config.NoPacedRounds for what that gains and costs.
	Off bool

	load Load

	needed time.Duration // The tick that would keep the machine at its share.

	rate   float64 // Requests a second, as of tookAt.
	tookAt time.Duration
	tick   time.Duration // Zero while requests go at once.
	due    time.Duration

	test     testStage
	early    int           // How many requests were waiting before the last quarter of the tested tick.
	trust    int           // How many ticks the last test allowed before the next.
	untested int           // How many of those are left.
	retest   time.Duration // The wait after the last test that failed.
	retestAt time.Duration
}

type testStage uint8

const (
	notTesting testStage = iota
	beforeLastQuarter
	inLastQuarter
)

// NewPacer returns the Pacer of an idle node.
func NewPacer(load Load) *Pacer { return &Pacer{load: load, needed: MaxTick} }

// NoteBusy says what share of its processors' time the machine has used since the last call, for anybody. Call it a few
// times a second, while the node has MinRate requests or more. The cost of rounds is in inverse proportion to the tick, so
// this converges.
func (p *Pacer) NoteBusy(busy float64) {
	share := min(lightShare*max(p.rate/lightRate, 1), heavyShare)
	p.needed = min(max(time.Duration(float64(p.needed)*busy/share), tickStep/2), MaxTick)
}

// Next returns when Due must next be called. If that is past, it must be called as soon as a request arrives.
func (p *Pacer) Next() time.Duration {
	if p.test == beforeLastQuarter {
		return p.due - p.tick/4
	}
	return p.due
}

// Due reports whether the node should take the requests that are waiting. If it does, it must call Took.
func (p *Pacer) Due(now time.Duration, waiting int) bool {
	if p.test == beforeLastQuarter && now >= p.Next() {
		p.test, p.early = inLastQuarter, waiting
		p.due = now + p.tick/4
	}
	return now >= p.due
}

// Took says how many requests the node has taken. It may take them before they are due, if it has no room for more.
func (p *Pacer) Took(now time.Duration, cellTime kv.Timestamp, taken int) {
	p.rate = p.rate*math.Exp(-float64(now-p.tookAt)/float64(rateMemory)) + float64(taken)/rateMemory.Seconds()
	if p.test != notTesting {
		p.judge(now, now < p.due || taken-p.early >= max(2, taken/16))
	}
	p.tookAt, p.due, p.tick, p.test = now, now, 0, notTesting

	crowded := taken > 0 && p.load.Crowded() // The node or its followers need the time, whoever the callers are.
	needless := p.rate < MinRate || p.rate < lightRate && p.needed < tickStep
	if !crowded && (p.Off || taken < 2 || needless || now < p.retestAt) {
		return
	}
	p.tick = p.longestTick()
	if !crowded && p.needed < MaxTick {
		p.tick = min(p.tick, max(p.needed.Truncate(tickStep), spareTick))
	}
	p.due = now + p.tick
	if crowded || p.trust > 0 { // A first test needs a whole tick.
		p.due -= time.Duration((uint64(cellTime)+phase)%uint64(p.tick.Microseconds())) * time.Microsecond
	}
	if p.untested > 0 {
		p.untested--
	} else if !crowded {
		p.test = beforeLastQuarter
	}
}

// longestTick keeps to latencyBudget only while rounds are quick. A tick that is short beside the usual round gains callers
// little. And what that round takes beyond the quickest is mostly a wait for processors, which more rounds would lengthen.
func (p *Pacer) longestTick() time.Duration {
	quickest, usual := p.load.QuickestRound(), p.load.UsualRound()
	fits := time.Duration(float64(latencyBudget-quickest) / (1 + p.rate*requestDelay.Seconds()))
	pays := max(usual/2, usual-quickest)
	switch trial {
	case "old":
		pays = 0
	case "10", "phase":
		return MaxTick
	case "14":
		return 14 * time.Millisecond
	case "20":
		return 20 * time.Millisecond
	}
	return min(max(fits.Truncate(tickStep), pays.Round(tickStep), tickStep), MaxTick)
}

// judge takes the result of a test. After many that passed, one that fails may be chance, and is only repeated.
func (p *Pacer) judge(now time.Duration, passed bool) {
	if passed {
		p.trust = min(2*p.trust+1, maxUntested)
		p.untested, p.retest = p.trust, p.retest/4
	} else if p.trust /= 8; p.trust == 0 {
		p.retest = min(2*p.retest+MaxTick, maxRetest)
		p.retestAt = now + p.retest
	}
}
