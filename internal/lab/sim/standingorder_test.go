package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/multicell/failoverpolicy"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

var (
	usualOrder   = adminapi.PolicyRequest{After: 5 * time.Second, MaxLoss: 15 * time.Second, For: time.Hour}
	lenientOrder = adminapi.PolicyRequest{After: usualOrder.After, MaxLoss: time.Hour, For: time.Hour}
)

func fleetOf(cells int) fleetSettings {
	settings := plainFleet()
	settings.cells = cells
	return settings
}

func (g *globe) giveOrder(req adminapi.PolicyRequest) {
	for _, s := range g.cells {
		g.chronicle.Requested(adminapi.FailoverRequest{Cell: s.name, MaxLoss: req.MaxLoss})
	}
	g.insist(directory.MethodPolicy, directory.PolicyRequest{PolicyRequest: req, By: "night-shift"})
}

func (g *globe) policy() (policy adminapi.Policy) {
	g.await("showing the order", func() (err error) {
		policy, err = ask[adminapi.Policy](g.directory, directory.MethodShowPolicy, nil)
		return err
	})
	return policy
}

// mustFenceNothing fails if any span is fenced during a strike, or for a while after it.
func (sc *scene) mustFenceNothing(strike func()) {
	before := sc.tally[spanFenced]
	strike()
	sc.wait(12 * time.Second)
	sc.must(sc.tally[spanFenced] == before, "the standing order fenced a cell: %+v", sc.policy())
}

// mustHoldBack is mustFenceNothing for a cell that stays silent, so that status must give a reason.
func (sc *scene) mustHoldBack(s *site, code string, strike func()) {
	sc.mustFenceNothing(strike)
	o, err := ask[directory.Overview](sc.directory, directory.MethodOverview, nil)
	sc.must(err == nil && o.Policy != nil, "the overview has no standing order: %v", err)
	held := slices.ContainsFunc(o.Policy.Holds, func(h adminapi.PolicyHold) bool { return h.Cell == s.name && h.Code == code })
	listed := slices.ContainsFunc(o.Problems, func(p adminapi.Problem) bool { return p.Cell == s.name && p.Code == adminapi.CodePolicyHolds })
	sc.must(held && listed, "want the reason %s for %s, and got %+v", code, s.name, o.Policy.Holds)
}

func (sc *scene) expectFailed(s *site) {
	sc.expect(s.name+" was failed over", func() bool { return len(sc.chronicle.Map.FailoversOf(s.name)) > 0 })
}

func (sc *scene) failOverByOrderAndBack(s *site) {
	s.each((*machine).cutPower)
	sc.expectFailed(s)
	s.each((*machine).start)
	sc.failBack(s)
	sc.settle()
}

func cutPowerOf(cells ...*site) func() {
	return func() {
		for _, s := range cells {
			s.each((*machine).cutPower)
		}
	}
}

func TestStoryAStandingOrderFailsASilentCellOverWithin12Seconds(t *testing.T) {
	for name, strike := range map[string]func(*scene){
		"dead":    func(sc *scene) { sc.home.each((*machine).cutPower) },
		"cut off": func(sc *scene) { sc.isolate(sc.home) },
		"beside overloaded cells": func(sc *scene) {
			sc.standby.overloaded, sc.third.overloaded = true, true
			sc.home.each((*machine).cutPower)
		},
		"with the directory's leader": func(sc *scene) {
			sc.home.each((*machine).cutPower)
			sc.directory.cellLeader().cutPower()
		},
	} {
		t.Run(name, func(t *testing.T) {
			tellOfFleet(t, plainFleet(), func(sc *scene) {
				sc.giveOrder(usualOrder)
				sc.wait(sc.between(fleet.LeaseWait, fleet.LeaseWait+time.Second))
				old, deadline, taken := sc.span().Home, sc.now+12*time.Second, false
				for strike(sc); !taken; sc.wait(100 * ms) {
					sc.must(sc.now < deadline, "no new home has taken a write")
					if home := sc.span().Home; home != old {
						sc.standby.each(func(m *machine) {
							sc.write().present(home, m, func(result kv.Result) { taken = taken || result.Code == kv.OK })
						})
					}
				}
				sc.mustNotServe(old)
				fences, record := sc.policy().Fences, sc.chronicle.Map.FailoversOf(sc.home.name)[0]
				sc.must(len(fences) == 1 && fences[0].Cell == sc.home.name && fences[0].Loss > 0, "the order has recorded %+v", fences)
				sc.must(record.OrderedBy == "night-shift", "the failover's record is %+v", record)
			})
		})
	}
}

func TestStoryAStandingOrderCoversEveryCellAgainAfterAFailback(t *testing.T) {
	for name, next := range map[string]func(*scene) *site{
		"the same cell":  func(sc *scene) *site { return sc.home },
		"another region": func(sc *scene) *site { return sc.standby },
	} {
		t.Run(name, func(t *testing.T) {
			tellOfFleet(t, plainFleet(), func(sc *scene) {
				sc.giveOrder(usualOrder)
				sc.wait(time.Second)
				sc.failOverByOrderAndBack(sc.home)
				fences := sc.policy().Fences
				sc.must(len(fences) == 1 && fences[0].FailedBack, "the order has recorded %+v", fences)
				lost := next(sc)
				lost.each((*machine).cutPower)
				sc.expect(lost.name+" was failed over", func() bool {
					c, _ := sc.chronicle.Map.Cell(lost.name)
					return c.Duty == fleet.Failed
				})
				fences = sc.policy().Fences
				last := fences[len(fences)-1]
				sc.must(last.Cell == lost.name && !last.FailedBack, "the order has recorded %+v", fences)
				sc.giveOrder(adminapi.PolicyRequest{Off: true})
			})
		})
	}
}

func TestStoryAStandingOrderLeavesACellAlone(t *testing.T) {
	for name, story := range map[string]func(*scene){
		"pause": func(sc *scene) {
			sc.mustFenceNothing(func() {
				for i := range 10 { // Each pause begins at another moment between two reports.
					sc.home.each((*machine).pause)
					sc.wait(4 * time.Second)
					sc.home.each((*machine).resume)
					sc.wait(2*time.Second + time.Duration(i)*100*ms)
				}
			})
		},
		"only the directory is cut off": func(sc *scene) {
			sc.mustFenceNothing(func() { sc.part(sc.home, sc.directory) })
		},
		"larger loss": func(sc *scene) { sc.mustHoldBack(sc.home, adminapi.CodeTooMuchLoss, sc.fallBehind) },
		"unknown loss": func(sc *scene) {
			sc.mustHoldBack(sc.home, adminapi.CodeUnknownLoss, func() {
				sc.fallBehind()
				powerCycle(sc.standby)
				for _, m := range sc.directory.machines { // One at a time, so that the era goes on.
					m.cutPower()
					m.start()
					sc.wait(5 * time.Second)
				}
				sc.giveOrder(lenientOrder)
			})
		},
		"no room": func(sc *scene) {
			sc.home.outgrown = true
			sc.mustHoldBack(sc.home, failoverpolicy.CodeNoRoom, cutPowerOf(sc.home))
			sc.home.outgrown = false
			sc.expectFailed(sc.home)
		},
		"expired": func(sc *scene) {
			sc.giveOrder(adminapi.PolicyRequest{After: usualOrder.After, MaxLoss: usualOrder.MaxLoss, For: 8 * time.Second})
			sc.wait(4 * time.Second)
			sc.mustHoldBack(sc.home, failoverpolicy.CodeExpired, cutPowerOf(sc.home))
		},
		"withdrawn": func(sc *scene) {
			sc.mustFenceNothing(func() {
				sc.home.each((*machine).cutPower)
				sc.wait(4 * time.Second)
				sc.giveOrder(adminapi.PolicyRequest{Off: true})
			})
		},
		"withdrawal forgotten": func(sc *scene) {
			sc.wait(time.Second)
			disks := sc.directory.backUp()
			sc.giveOrder(adminapi.PolicyRequest{Off: true})
			sc.directory.restore(disks)
			sc.directory.calm()
			sc.wait(8 * time.Second)
			sc.mustHoldBack(sc.home, failoverpolicy.CodeSuspended, cutPowerOf(sc.home))
		},
		"unheard since a restart": func(sc *scene) {
			sc.mustHoldBack(sc.home, failoverpolicy.CodeSuspended, func() {
				sc.home.each((*machine).cutPower)
				powerCycle(sc.directory)
				sc.wait(3 * time.Second)
				sc.giveOrder(lenientOrder)
			})
		},
		"called off": func(sc *scene) {
			sc.giveOrder(lenientOrder)
			sc.home.each((*machine).cutPower)
			sc.expect("the directory had fenced the span", func() bool { return sc.decided().Phase == fleet.Fenced })
			cut := sc.isolate(sc.standby)
			sc.expect("the failover was called off", func() bool { return sc.decided().Phase == fleet.Serving && sc.decided().Epoch == 1 })
			sc.mustHoldBack(sc.home, failoverpolicy.CodeFencedBefore, func() { sc.routes.mend(cut) })
			sc.giveOrder(lenientOrder)
			sc.expectFailed(sc.home)
		},
		"second region": func(sc *scene) {
			sc.home.each((*machine).cutPower)
			sc.expectFailed(sc.home)
			sc.home.each((*machine).start)
			sc.settle()
			sc.mustHoldBack(sc.standby, failoverpolicy.CodeOtherRegion, cutPowerOf(sc.standby))
		},
		"two regions at once": func(sc *scene) {
			sc.mustHoldBack(sc.home, failoverpolicy.CodeSeveralRegions, cutPowerOf(sc.home, sc.third))
		},
		"one witness": func(sc *scene) {
			sc.drain(sc.third)
			sc.settle()
			sc.mustHoldBack(sc.home, directory.CodeNoWitness, func() {
				cutPowerOf(sc.home, sc.third)()
				sc.wait(5 * time.Second)
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			tellOfFleet(t, plainFleet(), func(sc *scene) {
				sc.giveOrder(usualOrder)
				sc.wait(time.Second)
				story(sc)
				sc.giveOrder(adminapi.PolicyRequest{Off: true})
			})
		})
	}
}

// The cell has no span manager, so it reports to nobody. Only its standbys know that its nodes are serving.
func TestStoryAStandingOrderSparesACellThatRenewsWithItsStandbys(t *testing.T) {
	tellOfFleet(t, largeCells(2), func(sc *scene) {
		victims, _ := sc.spareWatchedRange()
		sc.giveOrder(lenientOrder)
		sc.mustHoldBack(sc.home, failoverpolicy.CodeStillRenewing, func() {
			sc.part(sc.home, sc.directory)
			sc.home.stopMetadataRange(victims, (*machine).cutPower)
			sc.wait(pastEveryLease)
		})
		sc.giveOrder(adminapi.PolicyRequest{Off: true})
	})
}

func TestStoryAStandingOrderFailsOverARegionAndLeavesATableWithNoStandby(t *testing.T) {
	settings := fleetOf(4)
	settings.tables = append(settings.tables, bareTable)
	tellOfFleet(t, settings, func(sc *scene) {
		sc.giveOrder(usualOrder)
		region := []*site{sc.cells[0], sc.cells[3]}
		cutPowerOf(region...)()
		for _, s := range region {
			sc.expectFailed(s)
			for _, span := range sc.chronicle.Map.Spans {
				sc.must(span.Home.Cell != s.name || span.Table == bareTable.Name, "%s was left behind", describeSpan(span))
			}
		}
	})
}

// Only the dead standby could tell whether the home's disks have its last writes.
func TestStoryAStandingOrderOpensNoHomeThatWaitsForItsStandby(t *testing.T) {
	tellOfFleetGoingBack(t, 2, 3, func(l *orderLog, home, standby *site) {
		l.victim = home
		l.placeAndWait("early")
		l.giveOrder(adminapi.PolicyRequest{After: usualOrder.After, MaxLoss: time.Hour, For: time.Hour})
		standby.each((*machine).cutPower)
		l.must(l.until(patience, func() bool { return len(l.chronicle.Map.FailoversOf(standby.name)) > 0 }), "the order holds back: %+v", l.policy())
		l.wait(10 * time.Second)
		powerCycle(home)
		l.mustStayClosed(l.watched().Home)
		l.mustWaitFor(l.watched().Home, fleet.CodeCold, "`cellstone cell failover "+standby.name+"`")
		l.failOverAtAnyLoss(standby)
		l.mustReopen()
	})
}

func TestStoryAFailoverDoesNotWaitAgainForLeasesThatHaveRunOut(t *testing.T) {
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		old := sc.span().Home
		sc.isolate(sc.home)
		sc.wait(fleet.LeaseWait)
		began := sc.now
		sc.failOver(sc.home, time.Minute)
		sc.must(sc.now-began < 6*time.Second, "the failover took %v", sc.now-began)
		sc.mustNotServe(old)
	})
}

// For one grantor the lease has long run out, and the other renews it up to the fence.
func TestStoryAFailoverWaitsForTheLastGrantOfEitherGrantor(t *testing.T) {
	for name, hidden := range map[string]func(*scene) []*site{
		"standby":   func(sc *scene) []*site { return []*site{sc.directory} },
		"directory": func(sc *scene) []*site { return sc.cells },
	} {
		t.Run(name, func(t *testing.T) {
			tellOfFleet(t, largeCells(2), func(sc *scene) {
				victims, _ := sc.spareWatchedRange()
				sc.part(sc.home, hidden(sc)...)
				sc.home.stopMetadataRange(victims, (*machine).cutPower) // So the directory hears no report either.
				sc.mustHoldLeases(pastEveryLease)
				sc.mustOutwaitLeases()
			})
		})
	}
}

// The last grant is from a leader that is replaced just before the fence, so nobody remembers it.
func TestStoryAFailoverWaitsForAGrantThatWasForgotten(t *testing.T) {
	for _, name := range []string{"standby", "directory"} {
		t.Run(name, func(t *testing.T) {
			settings := largeCells(2)
			settings.drift = 0.1
			tellOfFleet(t, settings, func(sc *scene) {
				grantor, hidden := sc.standby, sc.directory
				if name == "directory" {
					grantor, hidden = hidden, grantor
				}
				victims, _ := sc.spareWatchedRange()
				sc.part(sc.home, hidden)
				sc.home.stopMetadataRange(victims, (*machine).cutPower)
				sc.mustHoldLeases(pastEveryLease)
				sc.part(sc.home, grantor)
				leader := grantor.cellLeader()
				leader.pause()
				sc.expect("another node led", func() bool { return grantor.cellLeader() != leader })
				sc.wait(500 * ms)
				leader.resume()
				sc.mustOutwaitLeases()
			})
		})
	}
}

func (sc *scene) mustOutwaitLeases() {
	old := sc.span().Home
	sc.beginFailover(sc.home)
	sc.expect("the directory had promoted the span", func() bool { return sc.span().Home != old })
	leader := sc.home.leaderOf(sc.watchedRange(old))
	sc.write().present(old, leader, func(result kv.Result) {
		sc.must(result.Code != kv.OK, "the old home's lease has outlasted the promotion")
	})
	sc.mustNotServe(old)
}
