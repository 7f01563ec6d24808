package sim

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/jobs/fence"
	"github.com/cellstone/cellstone/internal/lab/knownbug"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/multicell/stream"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/replication/celltime"
	"github.com/cellstone/cellstone/internal/replication/message"
	"github.com/cellstone/cellstone/internal/replication/replica"
)

// A range's leader is frozen with both its clocks, and its only live follower cannot elect another. The connections time
// out during the failover, and the first heartbeats on the new ones are lost. So the follower's acknowledgment of a
// write could reach the leader before any news of the time does.
func TestStoryAFrozenLeaderLearnsTheTimeBeforeItAnswers(t *testing.T) {
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		// With no writes in other cells, the lags that the frozen machine states meanwhile are not at issue.
		sc.shoppers.running = false
		sc.expect("the shoppers had finished", func() bool { return sc.shoppers.busy == 0 })
		sc.serve(sc.write())
		sc.wait(2 * time.Second)

		old := sc.span().Home
		watched := sc.home.rangeAt(old.Table, sc.list.Position)
		frozen := sc.home.leaderOf(watched)
		replicas := sc.home.replicasOf(watched)
		if replicas[0] == frozen {
			replicas = replicas[1:]
		}
		frozen.freezeClocks(true)
		replicas[0].kill()
		links := sc.home.network.isolate(frozen)
		sc.isolate(sc.home)
		sc.failOver(sc.home, anyLoss)
		sc.serve(sc.write()) // The new home has answered.

		isHeartbeat := func(m message.Message) bool { return m.Clock != nil || m.Heartbeat != nil }
		sc.home.network.reconnect(links)
		for _, l := range links {
			l.redialAt = 0
			if l.to == frozen {
				l.loses = isHeartbeat
			}
		}
		sc.after(600*time.Millisecond, func() {
			for _, l := range links {
				l.loses = nil
			}
		})
		frozen.resume()
		sc.mustNotServe(old)
	})
}

// freezeReceiverOnADeadLink freezes the machine that runs the watched stream for 20 s, while the home is out of reach.
func (sc *scene) freezeReceiverOnADeadLink(wallToo bool) (frozen *machine, cutAt time.Duration) {
	sc.part(sc.home, sc.cells...)
	cutAt = sc.now
	sc.wait(2 * time.Second)
	frozen = sc.receiver()
	frozen.freezeClocks(wallToo)
	sc.wait(20 * time.Second)
	return frozen, cutAt
}

// mustStateLagSince gives the stream back to a machine, which takes up the lag from the marks on its own clock.
func (sc *scene) mustStateLagSince(cutAt time.Duration, m *machine) {
	sc.wait(3 * time.Second)
	m.stepClock(0) // A node with a wrong wall clock leads nothing.
	for sc.receiver() != m {
		sc.must(sc.now-cutAt < 3*time.Minute, "the receiver never returned to %v", m)
		other := sc.receiver()
		other.kill()
		sc.wait(2 * time.Second)
		other.start()
		// The other two can win every election in turn, so the lead is also handed over.
		at := stream.Address(sc.standby.name, sc.span().Standby.Stream)
		newMeddler(sc.standby).order(sc.standby.rangeAt(at.Table, at.Position), cell.Order{Lead: m.id})
		sc.wait(3 * time.Second)
	}
	dead := sc.now - cutAt
	lag := sc.serve(sc.read(true)).Lag
	sc.must(lag >= dead, "lag understated: it was given as %v, after the link had been dead for %v", lag, dead)
}

func TestStoryALagCountsAFreezeOfTheStandbysMachine(t *testing.T) {
	for clocks, wallToo := range map[string]bool{"its monotonic clock": false, "both its clocks": true} {
		t.Run(clocks, func(t *testing.T) {
			tellOfFleet(t, plainFleet(), func(sc *scene) {
				frozen, cutAt := sc.freezeReceiverOnADeadLink(wallToo)
				frozen.resume()
				sc.mustStateLagSince(cutAt, frozen)
			})
		})
	}
}

// The marks on a machine's clock outlast its process, and the list of its freezes does not.
func TestStoryALagCountsAFreezeFromBeforeARestart(t *testing.T) {
	leaveToFullRun(t)
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		frozen, cutAt := sc.freezeReceiverOnADeadLink(false)
		frozen.resume()
		frozen.kill()
		frozen.start()
		sc.mustStateLagSince(cutAt, frozen)
	})
}

// The machine that runs a stream is frozen with both its clocks while the home is out of reach. No other machine takes
// its place, and it is asked for a report as it wakes, before any heartbeat has shown it the time.
func TestStoryAMachineThatHasJustWokenUnderstatesNoLag(t *testing.T) {
	leaveToFullRun(t)
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		id := sc.span().Standby.Stream
		sc.part(sc.home, sc.cells...)
		cutAt := sc.now
		sc.wait(2 * time.Second)
		frozen := sc.receiver()
		for _, m := range sc.standby.machines {
			m.pause()
		}
		frozen.resume()
		frozen.freezeClocks(true)
		sc.wait(20 * time.Second)

		frozen.resume()
		dead := sc.now - cutAt
		sc.runActor(sc.standby, func(t *actor.Task) {
			if report, err := stream.Report(t, sc.standby.name, id, 0, stream.Clocks{}); err == nil && report.Lag < dead {
				sc.failf("lag understated: it was given as %v, after the link had been dead for %v", report.Lag, dead)
			}
		})
		for _, m := range sc.standby.machines {
			m.resume()
		}
	})
}

// freezeHomesLeader freezes the leader of the watched range with both its clocks, for less than its lease. Its followers
// are paused until just after it has woken, so it takes what arrives first before it can learn the time.
func (sc *scene) freezeHomesLeader(length time.Duration) {
	frozen := sc.home.leaderOf(sc.home.rangeAt(sc.span().Home.Table, sc.list.Position))
	for _, m := range sc.home.machines {
		m.pause()
	}
	frozen.resume()
	frozen.freezeClocks(true)
	sc.wait(length)

	frozen.resume()
	sc.after(20*ms, func() {
		for _, m := range sc.home.machines {
			m.resume()
		}
	})
}

func TestStoryAHomeThatHasJustWokenUnderstatesNoLag(t *testing.T) {
	leaveToFullRun(t)
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		// The shoppers also write ttls, which the next story is about.
		sc.shoppers.running = false
		sc.expect("the shoppers had finished", func() bool { return sc.shoppers.busy == 0 })
		sc.serve(sc.write())
		sc.wait(2 * time.Second)
		sc.part(sc.home, sc.standby)
		sc.serve(sc.write())
		sc.freezeHomesLeader(3 * time.Second)
		lag := sc.serve(sc.write()).Lag
		sc.must(lag >= 3*time.Second, "lag understated: it was given as %v, after the link had been dead for 3s", lag)
	})
}

func TestStoryAHomeThatHasJustWokenShortensNoTTL(t *testing.T) {
	leaveToFullRun(t)
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		sc.serve(sc.write())
		sc.wait(2 * time.Second)
		sc.part(sc.home, sc.standby)
		sc.serve(sc.write())
		sc.freezeHomesLeader(3 * time.Second)
		sc.serve(sc.write())
	})
}

// The story above leaves it to chance whether a shopper sets a ttl at the right moment. This one does not.
func TestStoryALeaderThatHasJustWokenDatesATTLByTheTrueTime(t *testing.T) {
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		sc.shoppers.running = false
		sc.expect("the shoppers had finished", func() bool { return sc.shoppers.busy == 0 })
		sc.serve(sc.write())
		const ttl = 5 * time.Second
		cmd := kv.Command{Table: sc.span().Home.Table, Ops: []kv.Op{{Kind: kv.Put, Key: []byte(sc.list.Prefix + "cart"), TTL: ttl}}}
		leader := sc.home.leaderOf(sc.home.rangeAt(cmd.Table, cmd.Position())).process
		sc.freezeHomesLeader(3 * time.Second)

		due := kv.TimestampOf(epoch.Add(sc.now + ttl))
		answer := sc.submitTo(leader, cmd)
		// Its followers may have given up on it, and a write that it does not take has no ttl to get wrong.
		if answer.Code == kv.OK {
			early := due.Sub(answer.Items[0].Expires)
			sc.must(early <= celltime.Tolerance, "the key expires %v early", early)
		}
		sc.wait(2 * ttl)
	})
}

// submitTo hands a command to a node at once, with no network between.
func (sc *scene) submitTo(p *process, cmd kv.Command) (answer *kv.Result) {
	p.post(func() {
		then := caller(func(result *kv.Result) { answer = new(*result) })
		p.host.Submit(&replica.Request{Command: cmd, Position: cmd.Position(), Caller: then})
	})
	sc.expect("the command was answered", func() bool { return answer != nil })
	return answer
}

func TestStoryALeaderThatHasJustWokenFindsNoExpiredKey(t *testing.T) {
	for name, kind := range map[string]kv.OpKind{"a read": kv.Get, "a removal of the ttl": kv.Expire} {
		t.Run(name, func(t *testing.T) {
			tellOfFleet(t, plainFleet(), func(sc *scene) {
				sc.shoppers.running = false
				sc.expect("the shoppers had finished", func() bool { return sc.shoppers.busy == 0 })
				sc.serve(sc.write())
				key := []byte(sc.list.Prefix + "cart")
				cmd := kv.Command{Table: sc.span().Home.Table, Ops: []kv.Op{{Kind: kv.Put, Key: key, TTL: time.Second}}}
				leader := sc.home.leaderOf(sc.home.rangeAt(cmd.Table, cmd.Position())).process
				sc.must(sc.submitTo(leader, cmd).Code == kv.OK, "the key was not put")
				sc.freezeHomesLeader(3 * time.Second)

				cmd.Ops = []kv.Op{{Kind: kind, Key: key}}
				answer := sc.submitTo(leader, cmd)
				sc.must(answer.Code != kv.OK || !answer.Items[0].Found, "the key was found 2s after it had expired")
			})
		})
	}
}

func TestStoryAHomeThatHasJustWokenKeepsItsLagLimit(t *testing.T) {
	settings := plainFleet()
	settings.tables = append(settings.tables, limitedTable)
	tellOfFleet(t, settings, func(sc *scene) {
		sc.list = sc.chronicle.NewList(limitedTable.Name)
		sc.expect("the span had a standby", func() bool { return sc.span().Standby.Cell != "" })
		sc.home, sc.standby = sc.site(sc.span().Home.Cell), sc.site(sc.span().Standby.Cell)
		sc.shoppers.running = false
		sc.expect("the shoppers had finished", func() bool { return sc.shoppers.busy == 0 })
		sc.serve(sc.write())
		sc.wait(2 * time.Second)
		sc.part(sc.home, sc.standby)
		sc.serve(sc.write())
		sc.freezeHomesLeader(4 * time.Second)
		code := sc.answerTo(sc.write()).Code
		sc.must(code == kv.Lagging, "a write ended in %v, though another had waited for 4s, and the limit is 3s", code)
	})
}

// A range's leader is frozen with both its clocks, and its only live follower cannot elect another. A task is replaced
// meanwhile. A write with the old token reaches the leader as it wakes, before any heartbeat does.
func TestStoryAFrozenLeaderTakesNoWriteUnderAnExpiredPermit(t *testing.T) {
	leaveToFullRun(t)
	tellOfJobs(t, 5, func(sh *shift) {
		worker := sh.worker()
		old := worker.tasks()[0]
		claims, _ := fence.Verify(old.Token, secret)
		cmd := kv.Command{Ops: []kv.Op{{Kind: kv.Put, Key: []byte("progress"), Value: []byte("old")}}}
		_, cmd.Table = sh.owners.storeOf(cmd.Position())
		watched := sh.rangeAt(cmd.Table, cmd.Position())
		leader := sh.leaderOf(watched)
		writeIsAccepted := func() (accepted bool) {
			leader.process.actorLoop.submitFenced(claims.Holder, cmd, func(result *kv.Result) { accepted = result.Code == kv.OK })
			sh.until(5*time.Second, func() bool { return accepted })
			return accepted
		}
		sh.must(writeIsAccepted(), "the task could not write while its lease lasted")

		replicas := sh.replicasOf(watched)
		if replicas[0] == leader {
			replicas = replicas[1:]
		}
		leader.freezeClocks(true)
		replicas[0].kill()
		links := sh.network.isolate(leader)
		worker.cutPower()
		sh.owners.expectReruns(sh.service, sh.now, worker)

		sh.network.reconnect(links)
		leader.resume()
		sh.must(!writeIsAccepted(), "a write of %v was accepted after its successor had begun", old)
	})
}

// Two nodes of the standby start alone, and take the earlier of their clocks. The third then corrects them.
func TestStoryAWrongClockAtARestartIsNotTakenForAFreeze(t *testing.T) {
	if knownbug.Expect(t, knownbug.Bug{ID: "loss-1120", Symptom: `the stated lag is 1h\d`}) {
		return
	}
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		sc.isolate(sc.home)
		sc.wait(2 * time.Second)
		nodes := sc.standby.machines
		sc.standby.each((*machine).kill)
		nodes[0].stepClock(-time.Hour)
		nodes[0].start()
		nodes[1].start()
		sc.wait(5 * time.Second)
		sc.standby.each((*machine).start)
		nodes[0].stepClock(0)
		sc.wait(10 * time.Second)

		lag := sc.serve(sc.read(true)).Lag
		sc.must(lag < time.Minute, "the stated lag is %v", lag)
	})
}
