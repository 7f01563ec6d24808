// Package celltime gives each node the time of day without trusting its wall clock.
//
// A range's time never goes back, so a leader that stamped a single entry with a date next year would expire keys
// and refuse request IDs for a year. A node therefore does not use its wall clock directly. It uses the cell time,
// which advances with the node's monotonic clock, and is corrected only toward a time that a majority of wall clocks
// agree on. The voters are the node itself and its peers, which are the nodes that share a range with it.
// The nodes of one machine have one clock, and so one vote.
//
// A step of one wall clock changes one vote and nothing else, so there is no interval between the step and its
// detection in which harm could be done. When no majority can be reached, the cell time runs on uncorrected, and the
// node goes on serving. When a majority of the clocks step together, the cell time follows them, unless the step is far
// ahead: see steps.go.
//
// Peers measure each other's clocks as NTP does, with timestamps that travel along with their heartbeats. Each
// measurement is an interval that certainly holds the peer's clock, so a delayed message makes a vote vague, and
// never wrong.
//
// A node that has just started has no cell time. It takes one from the first peer that has one, or else from a
// majority of the clocks that it can reach, and evaluates no request until then. If those clocks disagree, as two do
// when one is wrong, the node waits a moment for more, and then uses the latest time that a majority of them have
// reached: a time that is too early can be corrected later, and one that is too late cannot.
//
// The package reads no clock and does no I/O. journal/540-a-time-that-a-majority-agrees-on.md has the reasons.
package celltime

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/kv"
)

const (
	// Tolerance is how far apart two clocks may be and still agree. It is what docs/operations/deploy.md asks of NTP.
	Tolerance = 100 * time.Millisecond

	// MaxLeaderOffset is how far a node's wall clock may be from the cell time before the node stops leading. It is
	// well above Tolerance, so that a poor time service moves no leaders, and well below an error of one second.
	MaxLeaderOffset = 500 * time.Millisecond

	// disputeWait is how long a starting node waits for more clocks when those that it has measured disagree. Peers
	// that are up answer within a few round trips, and this is the longest that a wrong clock delays a start.
	disputeWait = time.Second
)

// A Reading is a node's two clocks, read together.
type Reading struct {
	Wall kv.Timestamp  // May step either way.
	Mono time.Duration // Since the process started. It never steps.
}

// origin is what a wall clock would have read when this node's monotonic clock read zero.
func (r Reading) origin() kv.Timestamp { return r.Wall.Add(-r.Mono) }

// A Published is the part of a Clock that any goroutine may read. Its zero value has no cell time.
type Published struct {
	// origin is the cell time at which the monotonic clock read zero. It is zero until the node has a cell time,
	// and is never zero again.
	origin atomic.Int64

	// agreed says that origin came from clocks that agreed. It is never cleared.
	agreed atomic.Bool

	lease   leaseClock
	outside publishedTrust
}

// Now returns the cell time. A node that has none gets its own wall clock, which is all that a cell of one node has.
func (p *Published) Now(now Reading) kv.Timestamp {
	origin := kv.Timestamp(p.origin.Load())
	if origin == 0 {
		return now.Wall
	}
	return origin.Add(now.Mono)
}

// Known reports whether the node has a cell time, so that Now does not depend on its wall clock.
func (p *Published) Known() bool { return p.origin.Load() != 0 }

// Agreed reports whether the cell time has been confirmed by clocks that agree. Only such a time is passed on to
// other nodes. A time that is Known and not Agreed is the cautious choice among clocks that disagree.
func (p *Published) Agreed() bool { return p.agreed.Load() }

// Config is what a Clock is made from.
type Config struct {
	Published *Published

	// Nonce is random. It lets the node tell its own timestamps from those of an earlier process.
	Nonce uint64

	// RoundTrip is the round trip to peers that is expected. It is zero on a local network.
	RoundTrip time.Duration

	// Lifetime is for how long a measurement counts as a vote. It must outlast the gap between two heartbeats.
	Lifetime time.Duration

	// InFleet says that there are other cells to ask for the time.
	InFleet bool
}

// A Clock keeps one node's cell time. Only the methods of Published are safe for concurrent use.
type Clock struct {
	*Published
	config Config
	peers  []cell.NodeID
	links  map[cell.NodeID]*link

	self     cell.NodeID
	machines map[cell.NodeID]string // See SetMachines.
	voters   [][]cell.NodeID        // The peers on other machines, by machine.

	disputed      bool          // The clocks that the node measured after its start have failed to agree.
	disputedSince time.Duration // When they first did.

	trust trust

	wallWasRight time.Duration // When WallIsWrong last found the wall clock close to the cell time.
}

// New returns a Clock that has no cell time yet.
func New(config Config) *Clock {
	return &Clock{Published: config.Published, config: config, links: map[cell.NodeID]*link{}}
}

// SetPeers lists the other nodes whose clocks vote.
func (c *Clock) SetPeers(peers []cell.NodeID) {
	c.peers = peers
	c.groupVoters()
	c.publishTrust()
}

// SetMachines names the machine of each node, this one included. A node that is left out has one to itself.
func (c *Clock) SetMachines(self cell.NodeID, machines map[cell.NodeID]string) {
	c.self, c.machines = self, machines
	c.groupVoters()
}

func (c *Clock) groupVoters() { c.voters = c.byMachine(c.peers) }

// byMachine groups some other nodes, and leaves out those on this node's machine.
func (c *Clock) byMachine(nodes []cell.NodeID) (machines [][]cell.NodeID) {
	for _, node := range nodes {
		beside := func(other cell.NodeID) bool { return c.machines[node] != "" && c.machines[node] == c.machines[other] }
		if i := slices.IndexFunc(machines, func(group []cell.NodeID) bool { return beside(group[0]) }); i >= 0 {
			machines[i] = append(machines[i], node)
		} else if !beside(c.self) {
			machines = append(machines, []cell.NodeID{node})
		}
	}
	return machines
}

// Forget drops what is known of a node's clock, when its connection has ended.
func (c *Clock) Forget(node cell.NodeID) { delete(c.links, node) }

// HasHeard reports whether a node has sent its time since it was last forgotten.
func (c *Clock) HasHeard(node cell.NodeID) bool { return c.links[node] != nil }

// WallIsWrong reports whether the node's wall clock is so far from the cell time that the node should not lead. The
// caller must ask at least once for each heartbeat.
//
// It first lets every vote be renewed. If all the clocks of a cell step together, each looks wrong until its peers'
// next heartbeats arrive, and no leader should move for that, nor while the step is held off. That is safe, since the wall clock
// dates nothing.
func (c *Clock) WallIsWrong(now Reading) bool {
	if now.Wall.Sub(c.Now(now)).Abs() <= MaxLeaderOffset || now.origin().Sub(c.trust.held).Abs() <= MaxLeaderOffset {
		c.wallWasRight = now.Mono
	}
	return now.Mono-c.wallWasRight > c.config.Lifetime
}

// Follow takes an agreed cell time that another node read between sent and arrived, which are on this node's
// monotonic clock. It is how a node with no peers, such as one that only runs tasks, gets and keeps a cell time.
func (c *Clock) Follow(cellTime kv.Timestamp, sent, arrived time.Duration, now Reading) {
	origins := interval{earliest: cellTime.Add(-arrived), latest: cellTime.Add(-sent)}
	switch {
	case !c.Agreed():
		c.adopt(origins, now)
	case len(c.peers) == 0:
		c.setOrigin(origins.nearest(c.currentOrigin()))
	}
}

func (c *Clock) currentOrigin() kv.Timestamp { return kv.Timestamp(c.origin.Load()) }

// setOrigin keeps a clock that was reset to 1970 from storing zero, which would mean that there is no cell time.
func (c *Clock) setOrigin(origin kv.Timestamp) {
	before := c.currentOrigin()
	c.noteCorrection(origin.Sub(before))
	c.origin.Store(int64(max(origin, 1)))
	c.noteMove(before)
}

func (c *Clock) tolerance() time.Duration { return Tolerance + c.config.RoundTrip }

// adopt gives the node its first agreed time, unless the interval is too vague. The node's own wall clock is the most
// precise choice if it lies within the interval.
func (c *Clock) adopt(origins interval, now Reading) {
	if origins.width() > c.tolerance() {
		return
	}
	origin := now.origin()
	if !origins.contains(origin) {
		origin = origins.middle()
	}
	c.setOrigin(origin)
	c.agreed.Store(true)
	c.publishTrust()
}

// start looks for a first agreed time among the clocks that the node can reach. It does not wait for a majority of
// all its peers, because one of its ranges may have a quorum when most of its peers are down.
func (c *Clock) start(now Reading) {
	votes := c.votes(now)
	if len(votes) < 2 {
		return
	}
	majority := len(votes)/2 + 1
	origins := majorityBounds(votes, majority)
	if reached := c.trust.reached; reached != 0 && origins.earliest.Sub(reached) > MaxStep {
		c.setOrigin(reached) // A peer is holding these clocks off, and its time has yet to be measured well enough to adopt.
		return
	}
	if c.support(votes, origins.middle()) >= majority {
		c.adopt(origins, now)
	}
	if c.Agreed() {
		return
	}
	if !c.disputed {
		c.disputed = true
		c.disputedSince = now.Mono
	}
	switch {
	case now.Mono-c.disputedSince < disputeWait:
	case c.support(votes, now.origin()) == len(votes):
		c.setOrigin(now.origin()) // The votes are only vague, as on starved machines. Their earliest could be seconds early.
	default:
		c.setOrigin(origins.earliest)
	}
}

// correct moves the cell time by the least amount that a majority of all the voters demand. Requiring them also to
// agree with each other keeps two clocks that are wrong by different amounts from outvoting a right one.
func (c *Clock) correct(now Reading) {
	votes := c.votes(now)
	voters := len(c.voters) + 1
	majority := max(2, voters/2+1)
	if len(votes) < majority {
		return
	}
	bounds := majorityBounds(votes, majority)
	target := bounds.nearest(c.currentOrigin())
	stepped := target.Sub(c.currentOrigin()).Abs() > c.tolerance()
	if stepped && bounds.contains(now.origin()) && c.support(votes, now.origin()) >= majority {
		target = now.origin() // This node's clock stepped with the majority, and is the most precise of their votes.
	}
	if c.support(votes, target) >= majority {
		c.followMajority(target)
	}
}

// votes returns the origins of this node's wall clock, and of those of its peers that were measured recently.
func (c *Clock) votes(now Reading) []interval { return c.votesOf(c.voters, now) }

func (c *Clock) votesOf(machines [][]cell.NodeID, now Reading) []interval {
	votes := []interval{{earliest: now.origin(), latest: now.origin()}}
	for _, machine := range machines {
		l := c.lastMeasured(machine)
		if l == nil {
			continue
		}
		age := now.Mono - l.measuredAt
		if age <= c.config.Lifetime {
			votes = append(votes, l.origins.widened(maxDrift(age)))
		}
	}
	return votes
}

// lastMeasured returns the link to some nodes that has the latest measurement, or nil if none has any.
func (c *Clock) lastMeasured(nodes []cell.NodeID) (last *link) {
	for _, node := range nodes {
		if l := c.links[node]; l != nil && l.measured && (last == nil || l.measuredAt > last.measuredAt) {
			last = l
		}
	}
	return last
}

// A Count says what some wall clocks, with this node's own, show of a stretch of time.
type Count struct {
	Within int // Those that certainly show a time in it.
	Heard  int // Those that were measured recently.
	All    int // Unlike the cell time, this leaves out no clock for being silent.
}

// CountWithin counts the clocks of some other nodes, for the time from first to just before end.
func (c *Clock) CountWithin(nodes []cell.NodeID, first, end kv.Timestamp, now Reading) Count {
	machines := c.byMachine(nodes)
	votes := c.votesOf(machines, now)
	count := Count{Heard: len(votes), All: len(machines) + 1}
	for _, vote := range votes {
		if first <= vote.earliest.Add(now.Mono) && vote.latest.Add(now.Mono) < end {
			count.Within++
		}
	}
	return count
}

// Peers returns those of SetPeers.
func (c *Clock) Peers() []cell.NodeID { return c.peers }

// support counts the votes that agree with an origin.
func (c *Clock) support(votes []interval, origin kv.Timestamp) (count int) {
	for _, vote := range votes {
		if vote.widened(c.tolerance()).contains(origin) {
			count++
		}
	}
	return count
}

// majorityBounds returns the interval from the latest time that a majority of the clocks have certainly reached, to
// the earliest that a majority have certainly not passed. Every majority includes a right clock, so a time that is
// moved into this interval is moved toward a right clock and never beyond it.
func majorityBounds(votes []interval, majority int) interval {
	var earliest, latest []kv.Timestamp
	for _, vote := range votes {
		earliest = append(earliest, vote.earliest)
		latest = append(latest, vote.latest)
	}
	slices.Sort(earliest)
	slices.Sort(latest)
	return interval{earliest: earliest[len(votes)-majority], latest: latest[majority-1]}
}
