package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/multicell/stream"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// These stories are about answers that claim more than their range can know.

// answerTo sends a command once. If no answer comes, the result is kv.Interrupted.
func (l *orderLog) answerTo(to fleet.Copy, cmd kv.Command) kv.Result {
	result, answered := kv.Result{Code: kv.Interrupted}, false
	l.send(to, cmd, func(r kv.Result) { result, answered = r, true })
	l.until(10*time.Second, func() bool { return answered })
	return result
}

func TestStoryARepeatWhoseAnswerIsGoneStillWaitsForTheStandby(t *testing.T) {
	tellOnAllStreamSettings(t)
	settings := plainFleet()
	settings.cells, settings.retryWindow = 2, 6*time.Second
	tellOfOrders(t, settings, func(l *orderLog, home, standby *site) {
		l.victim = home
		l.placeAndWait("first") // A new range opens only once its standby has answered.
		l.routes.cut(l.routes.bothWays(home, standby))
		cmd := kv.Command{ID: kv.ParseRequestID("order-7")}
		for line := range 40 {
			cmd.Ops = append(cmd.Ops, kv.Op{Kind: kv.Add, Key: fmt.Append(nil, watchedOrder, line), By: 1 << 40})
		}
		l.must(l.answerTo(l.watched().Home, cmd).Code == kv.OK, "the home refused the order")
		l.await("dropping the answer", func() error {
			l.place(watchedOrder+"other", false)
			if code := l.answerTo(l.watched().Home, cmd).Code; code != kv.TooOld {
				return fmt.Errorf("a repeat ends in %v", code)
			}
			return nil
		})
		cmd.WaitRemote = true
		alone := l.answerTo(l.watched().Home, cmd)
		l.must(alone.Code == kv.Interrupted, "while the standby lacks the order, the repeat ended in %+v", alone)

		l.heal()
		l.wait(3 * time.Second)
		copied := l.answerTo(l.watched().Home, cmd)
		l.must(copied.Code == kv.TooOld && copied.Duplicate, "once the standby has it, the repeat ended in %+v", copied)
	})
}

func TestStoryARepeatThatWaitsForAStandbyIsNotConfirmedWithoutOne(t *testing.T) {
	tellOnAllStreamSettings(t)
	tellOfGoingBack(t, 3, func(l *orderLog, home, standby *site) {
		l.victim = home
		home.each((*machine).cutPower)
		l.failOverAtAnyLoss(home)
		cmd := kv.Command{ID: kv.ParseRequestID("order-7"), Ops: []kv.Op{{Kind: kv.Put, Key: []byte(watchedOrder), Value: []byte("paid")}}}
		l.must(l.answerTo(l.watched().Home, cmd).Code == kv.OK, "the new home refused the order")
		cmd.WaitRemote = true
		alone := l.answerTo(l.watched().Home, cmd)
		l.must(alone.Code == kv.Interrupted, "with no standby, the repeat ended in %v", alone.Code)

		l.heal()
		l.must(l.until(fleetPatience, func() bool { return l.watched().Standby != nil }), "the span got no standby")
		l.wait(3 * time.Second)
		copied := l.answerTo(l.watched().Home, cmd)
		l.must(copied.Code == kv.OK && copied.Duplicate, "with a standby, the repeat ended in %+v", copied)
	})
}

// The old home and the standby never hear that the move has ended.
func TestStoryAStandbyTakesNoFreshnessFromAFrozenHome(t *testing.T) {
	tellOnAllStreamSettings(t)
	tellOfFleetGoingBack(t, 3, 3, func(l *orderLog, home, _ *site) {
		l.victim = home
		l.drain(home)
		l.awaitReplacement(home)
		l.placeAndWait("early")
		old := l.watched()
		frozen, standby := l.site(old.Home.Cell), l.site(old.Standby.Cell)
		l.insist(directory.MethodFailback, adminapi.CellRequest{Cell: home.name})
		l.must(l.until(fleetPatience, func() bool { return l.watched().Phase == fleet.Frozen }), "the span was not frozen")
		uninformed := []*site{frozen, standby}
		l.routes.cut(l.routes.linking([]*site{l.directory}, uninformed))
		decided := func() bool { s, _ := l.directory.stored.Span(old.ID); return s.Epoch > old.Epoch }
		l.must(l.until(fleetPatience, decided), "the span did not move back")
		l.routes.cut(l.routes.linking([]*site{home}, uninformed)) // Before it can pass the news on.
		l.wait(3 * time.Second)
		key := []byte(watchedOrder + "late")
		l.must(l.answersWithin(5*time.Second, l.watched().Home, kv.Op{Kind: kv.Put, Key: key, Value: key}), "the new home took no order")
		acked := l.now
		mustStateItsLag := func() {
			l.wait(5 * time.Second)
			age := l.now - acked
			read := l.answerTo(old.Standby.Copy, kv.Command{Ops: []kv.Op{{Kind: kv.Get, Key: key}}, Remote: true})
			l.must(read.Code == kv.OK && !read.Items[0].Found, "the scene is not set: %+v", read)
			l.must(read.Lag != kv.LagUnknown && read.Lag >= age, "the standby lacks an order that is %v old, and states a lag of %v", age, read.Lag)
		}
		mustStateItsLag()
		restart(standby.leaderOf(standby.rangeAt(fleet.StreamTable, stream.Address(standby.name, old.Standby.Stream).Position)))
		mustStateItsLag()
	})
}

// The home and its old standby never hear that another has taken that one's place.
func TestStoryAnAcknowledgmentStatesTheLagOfAStandbyThatItsHomeHasNotHeardOf(t *testing.T) {
	tellOnAllStreamSettings(t)
	tellOfFleetGoingBack(t, 3, 3, func(l *orderLog, home, standby *site) {
		l.victim = home
		l.placeAndWait("early")
		l.insist(directory.MethodDrain, adminapi.CellRequest{Cell: standby.name})
		l.must(l.until(fleetPatience, func() bool { return l.watched().Incoming != nil }), "no backfill began")
		successor, uninformed := l.site(l.watched().Incoming.Cell), []*site{home, standby}
		l.routes.cut(l.routes.linking([]*site{l.directory}, uninformed))
		l.awaitReplacement(standby)
		l.routes.cut(l.routes.linking([]*site{successor}, uninformed))

		put := kv.Command{Ops: []kv.Op{{Kind: kv.Put, Key: []byte(watchedOrder), Value: []byte("paid")}}}
		l.wait(200 * ms)
		l.must(l.answerTo(l.watched().Home, put).Code == kv.OK, "the home took no order")
		const age = 3 * time.Second
		l.wait(age)
		late := l.answerTo(l.watched().Home, put)
		l.must(late.Code == kv.OK && late.Lag >= age, "the new standby lacks an order that is %v old, and the next is answered %v, with a lag of %v", age, late.Code, late.Lag)
	})
}

func TestStoryAWriteDoesNotWaitForACopyThatCannotReachItsHome(t *testing.T) {
	tellOnAllStreamSettings(t)
	tellOfFleetGoingBack(t, 3, 3, func(l *orderLog, home, standby *site) {
		l.victim = home
		l.placeAndWait("early")
		l.routes.cut(l.routes.bothWays(home, l.cellBesides(home, standby)))
		l.insist(directory.MethodDrain, adminapi.CellRequest{Cell: standby.name})
		l.must(l.until(fleetPatience, func() bool { return l.watched().Incoming != nil }), "no backfill began")
		l.wait(2 * time.Second)
		put := kv.Command{Ops: []kv.Op{{Kind: kv.Put, Key: []byte(watchedOrder), Value: []byte("paid")}}, WaitRemote: true}
		result := l.answerTo(l.watched().Home, put)
		l.must(result.Code == kv.OK, "a write that waits for the standby ended in %v", result.Code)
	})
}
