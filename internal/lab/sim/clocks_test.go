package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/sim/cellcheck"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/replication/message"
	"github.com/cellstone/cellstone/internal/replication/multiraft"
)

// jump returns a different wrong offset for each telling of a story.
func (st *stage) jump() time.Duration {
	return []time.Duration{time.Second, -time.Second, year, -year}[st.telling%4]
}

// expectTrueTime has a leader date a write, and compares that date with the true time.
func (st *stage) expectTrueTime(leader *machine) {
	const ttl = time.Hour
	put := st.clients.workload.put(st.family, cellcheck.Fleeting)
	put.TTL = ttl
	write := st.ask(leader, put)
	st.answered(write)
	read := st.ask(leader, get(st.family, cellcheck.Fleeting))
	st.answered(read)
	st.must(write.ok() && read.ok(), "%v did not serve: %v, %v", leader, write.Code, read.Code)
	offset := read.Items[0].Expires.Add(-ttl).Sub(st.trueDate())
	st.must(offset.Abs() < clockError, "%v dated a write %v from the true time", leader, offset)
}

func TestStoryALeaderWhoseClockJumpsDatesNothingByItAndHandsOver(t *testing.T) {
	tell(t, threeNodes(), func(st *stage) {
		a := st.leader()
		a.stepClock(st.jump())
		st.expectTrueTime(a)
		st.expect("it led nothing", func() bool { return st.leader() != a && len(a.process.host.Led()) == 0 })
		offset := a.process.host.StatusReport().ClockOffset
		st.must(offset == st.jump(), "it reports an offset of %v", offset)
		a.stepClock(0)
		st.lead(st.watched(), a)
		st.write()
		st.expectTrueTime(a)
	})
}

func TestStoryAWrongClockLeadsOnlyUntilAnotherNodeIsFit(t *testing.T) {
	tell(t, threeNodes(), func(st *stage) {
		a, b, c := st.cast()
		put := st.clients.workload.put(st.family, cellcheck.Fleeting)
		put.TTL = time.Hour
		st.answered(st.ask(a, put))
		b.setSpace(multiraft.Exhausted)
		c.setSpace(multiraft.Exhausted)
		st.wait(time.Second)
		a.stepClock(st.jump())
		st.wait(5 * time.Second)

		st.must(st.leader() == a, "the leadership went to %v, whose disk is full", st.leader())
		offset := a.process.host.StatusReport().ClockOffset
		st.must(offset == st.jump(), "it reports an offset of %v", offset)
		read := st.ask(a, get(st.family, cellcheck.Fleeting))
		st.answered(read)
		st.must(read.ok() && read.Items[0].Found, "a key that has an hour to live was not read: %v", read.Code)

		b.setSpace(multiraft.Roomy)
		st.expect("it led nothing", func() bool { return st.leader() == b && len(a.process.host.Led()) == 0 })
		st.expectTrueTime(b)
	})
}

func TestStoryOneDeadNodeAndOneWrongClockStillServe(t *testing.T) {
	tell(t, threeNodes(), func(st *stage) {
		a, b, c := st.cast()
		lagging := st.network.isolate(c)
		b.stepClock(st.jump())
		st.wait(3 * time.Second)
		st.write() // Only a and b have this write, so only b can succeed a.
		a.cutPower()
		st.network.reconnect(lagging)
		st.expect("the node with the wrong clock led", func() bool { return st.leader() == b })
		st.write()
		st.wait(3 * time.Second)
		st.expectTrueTime(st.leader())
	})
}

func TestStoryACellRestartsWithOneWrongClock(t *testing.T) {
	tell(t, threeNodes(), func(st *stage) {
		a := st.leader()
		st.blackOut()
		a.stepClock(st.jump())
		st.each((*machine).start)
		st.write()
		st.lead(st.watched(), a) // It is willing for the first moments.
		st.write()
		st.expectTrueTime(a)
	})
}

// A node's first measurement may be lost or too vague, and Raft may elect it all the same.
func TestStoryALeaderWaitsForTheCellTime(t *testing.T) {
	tell(t, threeNodes(), func(st *stage) {
		a := st.leader()
		st.blackOut()
		a.stepClock(st.jump())
		for _, l := range st.network.all {
			l.loses = func(m message.Message) bool { return m.Clock != nil }
		}
		st.each((*machine).start)
		st.each((*machine).confirmLatestMap) // The metadata range needs the cell time too.
		st.wait(time.Second)
		st.must(len(st.leader().process.host.Led()) > 0, "no leader was elected")
		early := st.ask(st.leader(), count(st.family))
		st.wait(100 * ms)
		st.must(!early.ok(), "a leader took a write before it had compared its clock with any other")
		for _, l := range st.network.all {
			l.loses = nil
		}
		st.write()
		st.expectTrueTime(st.leader())
	})
}

func TestStoryAWrongClockDoesNotHoldUpRepair(t *testing.T) {
	tell(t, plainSettings(6, 3), func(st *stage) {
		a := st.leader()
		spare := st.those(func(m *machine) bool { return m != a && m.domain == a.domain })[0]
		st.unguided = false
		spare.stepClock(st.jump())
		st.wait(3 * time.Second)
		st.loseForGood(a) // It waits until the spare has all of a's replicas.
		st.wait(3 * time.Second)
		orders := st.tally[leadOrdered]
		terms := st.tally[termLed]
		st.wait(5 * time.Second)
		st.must(len(spare.process.host.Led()) == 0, "%v leads with a wrong clock", spare)
		st.must(st.tally[leadOrdered] == orders, "the controller keeps trying to make %v lead", spare)
		st.must(st.tally[termLed] == terms, "leaders keep moving")
	})
}

func TestStoryAllClocksAreCorrectedTogetherAndNoLeaderMoves(t *testing.T) {
	tell(t, threeNodes(), func(st *stage) {
		a, term := st.leader(), st.watched().term
		step := []time.Duration{time.Minute, -time.Minute}[st.telling%2]
		st.each(func(m *machine) { m.stepClock(step) })
		st.wait(5 * time.Second)
		if step > 0 {
			st.misleadOperator(step, 4*time.Second)
		}
		st.must(st.leader() == a && st.watched().term == term, "the leader has moved")
		follows := func(m *machine) bool { return m.process.cellTime.Now(m.process.time()) == m.process.time().Wall }
		st.must(len(st.those(follows)) == len(st.machines), "only %v have followed the clocks", st.those(follows))
	})
}

// One node's clock no longer sets the time, so it takes all of them to make an old request look new.
func TestStoryDuplicateOutlivesItsRetryRecordAndAllClocksGoBack(t *testing.T) {
	tell(t, threeNodes(), func(st *stage) {
		a, b, _ := st.cast()
		request := st.client.request(st.family, count(st.family))
		created := st.now
		st.answered(st.send(request, a))
		for st.now < created+2*retryWindow {
			st.write()
			st.wait(100 * ms)
		}
		st.lead(st.watched(), b) // The new leader knows what was forgotten only from the log.
		st.write()
		step := created - st.now - time.Second
		st.each(func(m *machine) { m.stepClock(step) })
		st.wait(time.Second)
		late := st.send(request, b)
		st.answered(late)
		st.must(late.Code == kv.TooOld, "the duplicate got %+v", late)
	})
}

func TestStoryAClientWhoseClockIsAheadMakesNoOtherRequestTooOld(t *testing.T) {
	tell(t, threeNodes(), func(st *stage) {
		hasty := st.clients.newClient()
		hasty.skew = 30 * time.Second
		write := st.send(hasty.request(st.family, count(st.family)), st.leader())
		st.answered(write)
		st.must(write.ok(), "a request from 30 s ahead got %v", write.Code)
		var answers []*answer
		for range 200 {
			answers = append(answers, st.ask(st.leader(), count(st.family)))
			st.wait(200 * ms)
		}
		st.must(!slices.ContainsFunc(answers, func(a *answer) bool { return !a.ok() }), "another client's write failed")
	})
}
