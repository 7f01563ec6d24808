package scheduler

import (
	"maps"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/jobs/scheduler/engine"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/release"
	"github.com/cellstone/cellstone/internal/platform/actor"
)

// This file carries the messages about quotas, which engine/team.go describes. A cell gets more of a quota only once a
// majority of the cells that hold jobs have noted its claim. Any two majorities share a cell, which tells each bidder of
// the other's claim even if those two cannot reach each other. See journal/6750-a-quota-holds-across-a-cut.md.

const (
	// quotaPatience is how long a new scheduler waits for its own shards, and for the cells that have yet to answer it.
	quotaPatience = 3 * time.Second

	// bidBackoff is the longest pause after a bid that has met another.
	bidBackoff = 400 * time.Millisecond

	// Claims are repeated for the cells that have missed them, or could not store them.
	repeatClaimsEvery = 5 * time.Second

	// maxStoredClaims keeps the scheduler's record within about 300 KB.
	maxStoredClaims = 5000

	// The claims of a cell that has been failed over count until its standbys have had the time to make them their own.
	failedClaimsLast = 5 * time.Second
)

type bidRequest struct {
	Cell   string        `json:"cell"`
	Claims engine.Claims `json:"claims,omitempty"`
	Silent []string      `json:"silent,omitempty"` // The cells that the bidder does not expect to answer.
}

type bidReply struct {
	Holdings map[string]engine.Holding `json:"holdings,omitempty"` // By team.
	Noted    map[string]engine.Claims  `json:"noted,omitempty"`    // The last claims of the silent cells.
}

// A bidder gets the cell its share of the teams' quotas.
type bidder struct {
	*Scheduler
	told   engine.Claims
	toldAt time.Duration
	heard  bool     // By a majority.
	missed []string // The cells that did not answer then.

	openAt   time.Duration            // When all the cell's shards were last seen to be open.
	activeAt map[string]time.Duration // When each cell was last seen not to have been failed over.
}

func (s *Scheduler) keepBidding(t *actor.Task) {
	b := &bidder{Scheduler: s, openAt: s.started, activeAt: map[string]time.Duration{}}
	for {
		t.Until(actor.Forever, s.core.HasQuotas)
		t.Until(shareEvery, s.core.CanBid)
		pause := placePause
		if !b.bid(t) {
			pause += time.Duration(s.config.Rand.Int64N(int64(bidBackoff)))
		}
		t.Sleep(pause)
	}
}

// bid reports whether the cell got all that it asked for.
func (b *bidder) bid(t *actor.Task) bool {
	if b.allOpen() {
		b.openAt = t.Now()
	} else if t.Now()-b.openAt < quotaPatience {
		return false
	}
	claims := b.board(t).Bid()
	defer func() { b.core.EndBid(b.heard) }()
	if !b.core.WaitsForQuota() && maps.Equal(claims, b.told) && t.Now()-b.toldAt < repeatClaimsEvery {
		return true
	}
	b.told, b.toldAt = claims, t.Now()
	others, failed := b.otherCells(t.Now())
	replies, complete := b.ask(t, others, claims)
	if !complete {
		return false
	}
	b.heard = b.isMajority(replies)
	contended := b.board(t).Settle(b.sum(replies, slices.Concat(b.missed, failed)), b.heard)
	t.Until(shareEvery, func() bool { return !b.core.Stirred() })
	b.askToYield(t, replies)
	return !contended
}

// askToYield has other cells stop the preemptible tasks whose quota this cell's more urgent ones need.
func (b *bidder) askToYield(t *actor.Task, replies map[string]bidReply) {
	if !b.heard || !release.IsActive(release.Protocol15) {
		return
	}
	holdings := map[string]map[string]engine.Holding{}
	for name, reply := range replies {
		holdings[name] = reply.Holdings
	}
	yields := b.core.Yields(holdings)
	actor.Each(t, slices.Sorted(maps.Keys(yields)), func(t *actor.Task, name string) {
		actor.Call[struct{}](t, actor.CellLeader(name), methodYield, yields[name], patience) // The next bid repeats it.
	})
}

func (s *Scheduler) yield(t *actor.Task, yields []engine.Yield) (none struct{}, err error) {
	for _, y := range yields {
		s.board(t).Yield(y)
	}
	return none, nil
}

// otherCells returns apart those that have just been failed over.
func (b *bidder) otherCells(now time.Duration) (others, failed []string) {
	for _, c := range b.shardRoutes.fleet.Cells {
		switch {
		case c.Name == b.config.Name:
		case c.Duty != fleet.Failed, len(b.shardRoutes.homed[c.Name]) > 0: // One that has returned can be a home before its failback.
			others, b.activeAt[c.Name] = append(others, c.Name), now
		case now-b.activeAt[c.Name] < failedClaimsLast:
			failed = append(failed, c.Name)
		default:
			delete(b.claims, c.Name)
		}
	}
	return others, failed
}

// ask tells some cells of this one's claims. The replies are complete if they speak of every cell that has sent none.
func (b *bidder) ask(t *actor.Task, cells []string, claims engine.Claims) (replies map[string]bidReply, complete bool) {
	gone := func(name string) bool {
		return t.Now()-b.started >= quotaPatience && b.shardRoutes.isGone(name, t.Now())
	}
	req := bidRequest{Cell: b.config.Name, Claims: claims}
	for _, name := range cells {
		if gone(name) || slices.Contains(b.missed, name) {
			req.Silent = append(req.Silent, name)
		}
	}
	replies = map[string]bidReply{}
	actor.Each(t, slices.DeleteFunc(slices.Clone(cells), gone), func(t *actor.Task, name string) {
		if reply, err := actor.Call[bidReply](t, actor.CellLeader(name), methodBid, req, patience+b.shardRoutes.RoundTrip(name)); err == nil {
			replies[name] = reply
		}
	})
	b.missed = slices.DeleteFunc(slices.Clone(cells), func(name string) bool { _, answered := replies[name]; return answered })
	return replies, !slices.ContainsFunc(b.missed, func(name string) bool { return !slices.Contains(req.Silent, name) })
}

func (b *bidder) isMajority(replies map[string]bidReply) bool {
	silent := 0
	for name := range b.shardRoutes.homed {
		if _, answered := replies[name]; !answered && name != b.config.Name {
			silent++
		}
	}
	return silent == 0 || 2*silent < len(b.shardRoutes.homed)
}

// sum adds up what the other cells hold, by team. A silent one counts with the most that anybody has noted of it.
func (b *bidder) sum(replies map[string]bidReply, silent []string) map[string]engine.Holding {
	sums := map[string]engine.Holding{}
	add := func(holdings map[string]engine.Holding) {
		for team, h := range holdings {
			sums[team] = sums[team].Plus(h)
		}
	}
	for _, reply := range replies {
		add(reply.Holdings)
	}
	for _, name := range silent {
		noted := []engine.Claims{b.claims[name]}
		for _, reply := range replies {
			noted = append(noted, reply.Noted[name])
		}
		add(engine.HoldingsBehind(noted))
	}
	return sums
}

func (s *Scheduler) answerBid(t *actor.Task, req bidRequest) (reply bidReply, err error) {
	repeated := maps.Equal(s.claims[req.Cell], req.Claims)
	s.claims[req.Cell] = req.Claims
	if err := s.storeClaims(t, req.Cell, repeated); err != nil {
		return reply, s.unavailable()
	}
	if reply.Holdings, err = s.holdings(t, struct{}{}); err != nil {
		return reply, err
	}
	reply.Noted = map[string]engine.Claims{}
	for _, name := range req.Silent {
		reply.Noted[name] = s.claims[name]
	}
	return reply, nil
}

// storeClaims lets this scheduler's successor speak for a cell that has been told that its claims are noted. Those that have
// shrunk are stored only once they are repeated, which saves a busy cell most of the writes.
func (s *Scheduler) storeClaims(t *actor.Task, of string, repeated bool) error {
	isStored := func() bool {
		stored, claims := s.record.Value.Claims[of], s.claimsToStore()[of]
		return maps.Equal(stored, claims) || !repeated && stored.Cover(claims)
	}
	if isStored() {
		return nil
	}
	defer s.saving.Enter(t)()
	if isStored() {
		return nil
	}
	return s.save(t, s.record.Value.Loans)
}

func (s *Scheduler) claimsToStore() map[string]engine.Claims {
	all, count := map[string]engine.Claims{}, 0
	for name, claims := range s.claims {
		if count += len(claims); len(claims) > 0 {
			all[name] = claims
		}
	}
	if count > maxStoredClaims || !release.IsActive(release.Protocol15) {
		return nil
	}
	return all
}

func (s *Scheduler) holdings(t *actor.Task, _ struct{}) (map[string]engine.Holding, error) {
	if !t.Until(warmUp, s.allOpen) {
		return nil, s.unavailable()
	}
	return s.board(t).Holdings(), nil
}
