package scheduler

import (
	"time"

	"github.com/cellstone/cellstone/internal/jobs/scheduler/engine"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/actor"
)

// This file carries the messages about quotas, which engine/team.go describes.

const (
	// quotaPatience is how long a cell that does not answer holds the others up. Its last answer then stands for it.
	quotaPatience = 3 * time.Second

	// bidBackoff is the longest pause after a bid that has met another.
	bidBackoff = 400 * time.Millisecond
)

// A bidder gets the cell its share of the teams' quotas.
type bidder struct {
	*Scheduler
	last         map[string]map[string]engine.Holding // By cell, and then by team.
	failingSince map[string]time.Duration             // By cell.
}

func (s *Scheduler) keepBidding(t *actor.Task) {
	b := bidder{s, map[string]map[string]engine.Holding{}, map[string]time.Duration{}}
	for {
		t.Until(actor.Forever, s.core.WaitsForQuota)
		t.Until(shareEvery, s.core.CanBid)
		pause := placePause
		if !b.bid(t) {
			pause += time.Duration(s.config.Rand.Int64N(int64(bidBackoff)))
		}
		t.Sleep(pause)
	}
}

// bid reports whether the cell got all that it asked for.
func (b bidder) bid(t *actor.Task) bool {
	b.board(t).Bid()
	defer b.core.EndBid()
	var cells []string
	for _, c := range b.shardRoutes.fleet.Cells {
		if c.Duty == fleet.Failed { // Its tasks now count at their new homes.
			delete(b.last, c.Name)
		} else if c.Name != b.config.Name && (t.Now()-b.started < quotaPatience || !b.shardRoutes.isGone(c.Name, t.Now())) {
			cells = append(cells, c.Name)
		}
	}
	informed := b.excuses(t, b.config.Name, b.allOpen())
	actor.Each(t, cells, func(t *actor.Task, name string) {
		holdings, err := actor.Call[map[string]engine.Holding](t, actor.CellLeader(name), MethodHoldings, nil, patience)
		if b.forgetBids(name); err == nil {
			b.last[name] = holdings
		}
		informed = b.excuses(t, name, err == nil) && informed
	})
	if !informed {
		return false
	}
	sums := map[string]engine.Holding{}
	for _, holdings := range b.last {
		for team, h := range holdings {
			sums[team] = sums[team].Plus(h)
		}
	}
	for name := range b.last {
		b.forgetBids(name)
	}
	contended := b.board(t).Settle(sums)
	t.Until(shareEvery, func() bool { return !b.core.Stirred() })
	return !contended
}

// forgetBids leaves of a cell's answer what still holds if it falls silent.
func (b bidder) forgetBids(cellName string) {
	for team, h := range b.last[cellName] {
		b.last[cellName][team] = engine.Holding{Used: h.Used, Services: h.Services, Kept: h.Used, Claimed: h.Used}
	}
}

// excuses reports whether a cell's holdings are known, or have been unknown for too long to wait for.
func (b bidder) excuses(t *actor.Task, cellName string, known bool) bool {
	if _, failing := b.failingSince[cellName]; known {
		delete(b.failingSince, cellName)
	} else if !failing {
		b.failingSince[cellName] = t.Now()
	}
	return known || t.Now()-b.failingSince[cellName] >= quotaPatience
}

func (s *Scheduler) holdings(t *actor.Task, _ struct{}) (map[string]engine.Holding, error) {
	if !t.Until(warmUp, s.allOpen) {
		return nil, s.unavailable()
	}
	return s.board(t).Holdings(), nil
}
