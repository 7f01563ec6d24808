package sim

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/sim/cellcheck"
	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// misleadOperator steps all of a cell's clocks ahead, and has an operator accept them. It returns after a wait.
func (s *site) misleadOperator(skew, wait time.Duration) {
	s.each(func(m *machine) { m.stepClock(skew) })
	s.wait(wait / 2)
	s.acceptedStep = max(s.acceptedStep, skew)
	p := s.cellLeader().process
	p.post(func() { p.host.AcceptTime() })
	s.wait(wait / 2)
	s.each(func(m *machine) {
		if lead := m.process.cellTime.Now(m.process.time()).Sub(s.trueDate()); (lead - skew).Abs() > time.Second {
			s.failf("the cell time of %v is %v ahead, not %v", m, lead, skew)
		}
	})
}

// setTimeBack steps all of a cell's clocks back, and has its time follow them, as it does if no other cell can refute them.
func (s *site) setTimeBack(by time.Duration) {
	s.unwitnessed = by > 0
	s.each(func(m *machine) { m.stepClock(-by) })
}

func TestStoryALoneCellExpiresNothingByAStepUntilItIsAccepted(t *testing.T) {
	tell(t, threeNodes(), func(st *stage) {
		read := func() *answer {
			a := st.ask(st.leader(), get(st.family, cellcheck.Fleeting))
			st.answered(a)
			return a
		}
		put := st.clients.workload.put(st.family, cellcheck.Fleeting)
		put.TTL = 90 * time.Second
		st.answered(st.ask(st.leader(), put))
		st.each(func(m *machine) { m.stepClock(2 * time.Minute) })
		st.wait(15 * time.Second)
		st.write()
		st.must(read().Code == kv.ClockSkew, "a key that may have expired was not refused")
		st.must(st.leader().process.host.StatusReport().TimeInDoubt, "the leader reports no doubt")

		st.each(func(m *machine) { m.stepClock(0) })
		st.wait(voteLifetime)
		a := read()
		st.must(a.ok() && a.Items[0].Found, "the key has expired early: %v", a.Code)

		st.misleadOperator(2*time.Minute, 4*time.Second)
		a = read()
		st.must(a.ok() && !a.Items[0].Found, "the key has outlived a time that was accepted: %v", a.Code)
	})
}

// readEventually returns whether the home has a key beside the watched order, once it answers.
func (l *orderLog) readEventually(name string) (found bool) {
	for began, answered := l.now, false; !answered; {
		l.must(l.now-began < fleetPatience, "the home does not answer for %s", name)
		l.send(l.watched().Home, kv.Command{Ops: []kv.Op{{Kind: kv.Get, Key: []byte(watchedOrder + name)}}}, func(result kv.Result) {
			if result.Code == kv.OK {
				found, answered = result.Items[0].Found, true
			}
		})
		l.until(100*ms, func() bool { return answered })
	}
	return found
}

// Any one cell, or the directory, has its clocks ahead, while it runs or as it starts. Keys with ttls are served throughout.
func TestStoryNoWrongCellExpiresAKeyEarlyOrStopsTheOthers(t *testing.T) {
	for _, wrong := range []string{"home", "standby", "directory"} {
		for _, when := range []string{"it runs", "it starts", "the whole fleet starts"} {
			t.Run("the "+wrong+" as "+when, func(t *testing.T) {
				tellOfGoingBack(t, 3, func(l *orderLog, home, standby *site) {
					l.victim = home
					l.mustRun(l.watched().Home, "hold", kv.Op{Kind: kv.Put, Value: []byte("1"), TTL: 150 * time.Second})
					l.placeAndWait("1")
					s := map[string]*site{"home": home, "standby": standby, "directory": l.directory}[wrong]
					starting := map[string][]*site{"it starts": {s}, "the whole fleet starts": l.sites()}[when]
					for _, each := range starting {
						each.each((*machine).cutPower)
					}
					s.each(func(m *machine) { m.stepClock(170 * time.Second) })
					for _, each := range starting {
						each.each((*machine).start)
					}
					l.must(l.readEventually("hold"), "the key has expired early")
					l.wait(15 * time.Second)
					l.mustRun(l.watched().Home, "brief", kv.Op{Kind: kv.Put, Value: []byte("1"), TTL: time.Second})
					l.drain(home)
					l.must(l.readEventually("hold"), "the key has expired early at its new home")

					s.each(func(m *machine) { m.stepClock(0) })
					l.wait(voteLifetime)
					l.must(l.readEventually("hold") && !l.readEventually("brief"), "a key has the wrong expiry")
				})
			})
		}
	}
}

// Every clock steps ahead, and the home and the directory restart. Only the standby has watched the true time, and they cannot reach it.
func TestStoryCellsThatStartAheadWaitForASilentCell(t *testing.T) {
	tellOfGoingBack(t, 3, func(l *orderLog, home, standby *site) {
		l.victim = home
		l.mustRun(l.watched().Home, "hold", kv.Op{Kind: kv.Put, Value: []byte("1"), TTL: 150 * time.Second})
		l.placeAndWait("1")
		l.stepEveryClock(170 * time.Second)
		l.wait(voteLifetime)
		cut := l.routes.cut(l.routes.bothWays(standby, home, l.directory))
		powerCycle(home)
		powerCycle(l.directory)
		l.wait(15 * time.Second)
		l.routes.mend(cut)
		l.wait(20 * time.Second)
		l.stepEveryClock(0)
		l.wait(voteLifetime)
		l.must(l.readEventually("hold"), "the key has expired early")
	})
}

func (g *globe) stepEveryClock(skew time.Duration) {
	for _, s := range g.sites() {
		s.each(func(m *machine) { m.stepClock(skew) })
	}
}

func TestStoryTwoCellsThatStartAheadDoNotOutvoteAThird(t *testing.T) {
	tellOfGoingBack(t, 3, func(l *orderLog, home, standby *site) {
		l.victim = home
		l.mustRun(l.watched().Home, "hold", kv.Op{Kind: kv.Put, Value: []byte("1"), TTL: 150 * time.Second})
		for _, s := range l.sites() {
			s.each((*machine).cutPower)
		}
		l.stepEveryClock(170 * time.Second)
		standby.each(func(m *machine) { m.stepClock(0) })
		for _, s := range l.sites() {
			s.each((*machine).start)
		}
		l.wait(20 * time.Second)
		l.stepEveryClock(0)
		l.wait(voteLifetime)
		l.must(l.readEventually("hold"), "the key has expired early")
	})
}

func TestStoryCellsThatStartAheadEndNoHoldAndArchiveNoCart(t *testing.T) {
	tellOfShop(t, plainFleet(), 150*time.Second, func(sh *shop) {
		held := sh.newID()
		sh.gives("")(sh.inv.Hold(sh.driver(), held, mugs(5), 150*time.Second))
		unused := sh.newID()
		sh.sell(1, nil, false) // To archive it would make the earlier id too old.
		for _, s := range sh.sites() {
			s.each((*machine).cutPower)
		}
		sh.stepEveryClock(170 * time.Second)
		sh.cellBesides(sh.cell).each(func(m *machine) { m.stepClock(0) })
		for _, s := range sh.sites() {
			s.each((*machine).start)
		}
		sh.wait(30 * time.Second)
		sh.stepEveryClock(0)
		sh.wait(voteLifetime)
		sh.mustBe(inventory.Held, held)
		sh.gives("")(sh.inv.Place(sh.driver(), unused, mugs(1), nil, false))
	})
}

func TestStoryAStepOfUnderAMinuteExpiresNothing(t *testing.T) {
	for _, when := range []string{"runs", "starts"} {
		t.Run("as the home "+when, func(t *testing.T) {
			tellOfGoingBack(t, 3, func(l *orderLog, home, _ *site) {
				l.victim = home
				l.mustRun(l.watched().Home, "hold", kv.Op{Kind: kv.Put, Value: []byte("1"), TTL: 50 * time.Second})
				home.each(func(m *machine) { m.stepClock(50 * time.Second) })
				if when == "starts" {
					powerCycle(home)
				}
				l.wait(voteLifetime)
				l.must(l.readEventually("hold"), "the key has expired early")
			})
		})
	}
}

func TestStoryAFleetCountsALongPowerCutWithNoOperator(t *testing.T) {
	tellOfGoingBack(t, 3, func(l *orderLog, home, _ *site) {
		l.victim = home
		l.mustRun(l.watched().Home, "hold", kv.Op{Kind: kv.Put, Value: []byte("1"), TTL: 90 * time.Second})
		for _, s := range l.sites() {
			s.each((*machine).cutPower)
		}
		l.wait(100 * time.Second)
		for _, s := range l.sites() {
			s.each((*machine).start)
		}
		l.must(!l.readEventually("hold"), "the key has outlived its ttl")
	})
}

// The clocks of the cell that dates a key are behind, and are put right soon after.
func TestStoryACellWhoseClocksAreBehindDatesNothingEarly(t *testing.T) {
	for _, behind := range []time.Duration{45 * time.Second, time.Hour} {
		for _, when := range []string{"it starts", "it takes over"} {
			t.Run(behind.String()+" as "+when, func(t *testing.T) {
				tellOfGoingBack(t, 3, func(l *orderLog, home, standby *site) {
					l.victim = home
					l.placeAndWait("1")
					wrong := standby
					if when == "it starts" {
						wrong = home
						home.each((*machine).cutPower)
						l.wait(30 * time.Second)
					}
					wrong.each(func(m *machine) { m.stepClock(-behind) })
					if when == "it starts" {
						home.each((*machine).start)
					} else {
						l.wait(voteLifetime)
						l.drain(home)
					}
					l.mustRun(l.watched().Home, "hold", kv.Op{Kind: kv.Put, Value: []byte("1"), TTL: 25 * time.Second})
					wrong.each(func(m *machine) { m.stepClock(0) })
					l.wait(2 * voteLifetime)
					l.must(l.readEventually("hold"), "the key has expired early")
					l.wait(15 * time.Second)
					l.must(!l.readEventually("hold"), "the key has outlived its ttl")
				})
			})
		}
	}
}

// The caller's own clock is wrong too, as a gateway's is until its cell has heard the others.
func TestStoryAHoldLastsThoughEveryClockNearItIsBehind(t *testing.T) {
	tellOfShop(t, plainFleet(), time.Hour, func(sh *shop) {
		held := sh.newID()
		held.Born = held.Born.Add(-10 * time.Minute)
		sh.cell.each(func(m *machine) { m.stepClock(-10 * time.Minute) })
		sh.wait(voteLifetime)
		sh.gives("")(sh.inv.Hold(lateDriver{sh.driver(), 10 * time.Minute}, held, mugs(5), 30*time.Second))
		sh.cell.each(func(m *machine) { m.stepClock(0) })
		sh.wait(20 * time.Second)
		sh.mustBe(inventory.Held, held)
		sh.wait(15 * time.Second)
		sh.mustBe(inventory.Expired, held)
	})
}

// startFleetWithOneBehind leaves no cell that has watched the time, so the one that is behind may be the only one that is right.
func (g *globe) startFleetWithOneBehind(wrong *site, behind time.Duration) {
	for _, s := range g.sites() {
		s.each((*machine).cutPower)
	}
	g.wait(2 * behind)
	wrong.each(func(m *machine) { m.stepClock(-behind) })
	for _, s := range g.sites() {
		s.each((*machine).start)
	}
	g.wait(30 * time.Second)
}

func TestStoryAHoldLastsThoughItsCellCannotYetSettleTheTime(t *testing.T) {
	const behind = 2 * time.Minute
	tellOfShop(t, plainFleet(), time.Hour, func(sh *shop) {
		sh.startFleetWithOneBehind(sh.cell, behind)
		held := sh.newID()
		held.Born = held.Born.Add(-behind)
		sh.gives("")(sh.inv.Hold(lateDriver{sh.driver(), behind}, held, mugs(5), time.Minute))
		sh.cell.misleadOperator(0, 20*time.Second) // The clocks are put right, and an operator says so.
		sh.mustBe(inventory.Held, held)
		sh.wait(35 * time.Second)
		sh.mustBe(inventory.Held, held)
		sh.wait(20 * time.Second)
		sh.mustBe(inventory.Expired, held)
	})
}

func TestStoryAHoldThatIsTakenInDoubt(t *testing.T) {
	const behind = 2 * time.Minute
	tellOfHold := func(t *testing.T, story func(*shop, inventory.CartID)) {
		tellOfShop(t, plainFleet(), time.Hour, func(sh *shop) {
			sh.startFleetWithOneBehind(sh.cell, behind)
			held := sh.newID()
			held.Born = held.Born.Add(-behind)
			sh.gives("")(sh.inv.Hold(lateDriver{sh.driver(), behind}, held, mugs(5), time.Minute))
			story(sh, held)
		})
	}
	t.Run("ends on time while the doubt lasts", func(t *testing.T) {
		tellOfHold(t, func(sh *shop, held inventory.CartID) {
			sh.wait(55 * time.Second)
			sh.mustBe(inventory.Held, held)
			sh.wait(10 * time.Second)
			sh.mustBe(inventory.Expired, held)
			sh.cell.misleadOperator(0, 20*time.Second) // The other cells are unconfirmed until then.
		})
	})
	t.Run("lasts though its cell restarts with right clocks", func(t *testing.T) {
		tellOfHold(t, func(sh *shop, held inventory.CartID) {
			sh.cell.each((*machine).cutPower)
			sh.cell.each(func(m *machine) { m.stepClock(0); m.start() })
			sh.wait(45 * time.Second)
			sh.mustBe(inventory.Held, held)
			sh.wait(time.Minute)
			sh.mustBe(inventory.Expired, held)
		})
	})
}

// Once the first cell is put right, all take its time and doubt it. A cell whose clocks then go back has nothing left to doubt it by.
func TestStoryACellKeepsItsFleetsDoubtThoughItsClocksGoBack(t *testing.T) {
	const behind = 45 * time.Second
	tellOfGoingBack(t, 3, func(l *orderLog, home, standby *site) {
		l.victim = home
		l.startFleetWithOneBehind(standby, behind)
		standby.each(func(m *machine) { m.stepClock(0) })
		l.wait(10 * time.Second)
		home.each(func(m *machine) { m.stepClock(-behind) })
		l.wait(10 * time.Second)
		put := kv.Op{Kind: kv.Put, Key: []byte(watchedOrder + "hold"), Value: []byte("1"), TTL: 40 * time.Second}
		stored := l.answersWithin(5*time.Second, l.watched().Home, put)
		home.misleadOperator(0, 10*time.Second)
		l.must(l.readEventually("hold") == stored, "the key has expired early")
	})
}

// A lateDriver's wall clock is behind.
type lateDriver struct {
	shopDriver
	behind time.Duration
}

func (d lateDriver) Wall() kv.Timestamp { return d.shopDriver.Wall().Add(-d.behind) }

func TestStoryACutOffIsATrueDateAfterACellHasStartedAhead(t *testing.T) {
	for _, lag := range []string{"known", "unknown"} {
		t.Run("with a lag that is "+lag, func(t *testing.T) {
			tellOfGoingBack(t, 3, func(l *orderLog, home, standby *site) {
				l.victim = home
				home.each((*machine).cutPower)
				cut := l.routes.cut(l.routes.bothWays(home, l.sites()...))
				home.each(func(m *machine) { m.stepClock(40 * time.Second); m.start() })
				l.wait(5 * time.Second)
				l.routes.mend(cut)
				l.wait(5 * time.Second)
				home.each(func(m *machine) { m.stepClock(0) })
				l.placeAndWait("1")
				l.wait(5 * time.Second)
				home.each((*machine).cutPower)
				died := l.trueDate()
				if lag == "unknown" {
					powerCycle(standby)
					powerCycle(l.directory)
				}
				l.wait(time.Minute) // The home's versions are now in the past too.
				f, err := l.operator.awaitFailover(adminapi.FailoverRequest{Cell: home.name, MaxLoss: anyLoss, AcceptUnknown: true})
				l.must(err == nil && len(f.Streams) > 0 && (f.Streams[0].Lag == nil) == (lag == "unknown"), "the failover gave %+v: %v", f, err)
				for _, stream := range f.Streams {
					early := died.Sub(kv.TimestampOf(stream.CutOff))
					l.must(early >= -kv.TimeTolerance && early < 15*time.Second, "the cut-off is %v before the home died", early)
				}
			})
		})
	}
}
