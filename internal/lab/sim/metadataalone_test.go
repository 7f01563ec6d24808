package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
)

// In these, a standby's metadata range goes back to when that cell was the span's home and had no follower.
// See journal/2521-a-good-standby-is-taken-for-a-restored-home.md.

// moveOffMetadataNodes moves every other range of a cell, but for one that stays, to nodes that hold no metadata replica.
// The one that stays, if any, is put on the three nodes with which a trust takes it back.
func (l *orderLog) moveOffMetadataNodes(s *site, stays *history) {
	s.unguided = true
	metadata := s.rangeAt(cell.GroupTable, 0)
	var others, goingBack []cell.NodeID
	for _, id := range metadata.Members()[:3] {
		goingBack = append(goingBack, id.Node())
	}
	for _, m := range s.machines {
		if _, holds := metadata.ReplicaOn(m.id); !holds {
			others = append(others, m.id)
		}
	}
	others = others[len(others)-3:]
	moved := l.until(fleetPatience, func() bool {
		done := true
		for _, h := range s.ranges.all {
			to := others
			if h == stays {
				to = goingBack
			}
			misplaced := func(r cell.Replica) bool { return r.Role != cell.Voter || !slices.Contains(to, r.ID.Node()) }
			if h != metadata && slices.ContainsFunc(h.Replicas, misplaced) {
				newMeddler(s).order(h, cell.Order{Voters: to})
				done = false
			}
		}
		l.wait(time.Second)
		return done
	})
	l.must(moved, "the ranges did not move")
}

// makeStandbyOfFirstHome moves the watched span to the second cell, and cuts that cell off. It returns those routes, and
// the function that takes the first cell's metadata range back, together with one other range if that is not nil.
func (l *orderLog) makeStandbyOfFirstHome(first, second *site, also *history) (away []*route, goBack func()) {
	l.victim = first
	l.placeAndWait("early")
	bringBack := l.dropStandby(second)
	l.moveOffMetadataNodes(first, also)
	metadata := first.rangeAt(cell.GroupTable, 0)
	voters := metadata.Members()
	trust := first.prepareTrust(metadata)
	bringBack()
	l.drain(first)
	l.wait(3 * time.Second)
	l.placeAndWait("moved")
	return l.routes.cut(l.routes.bothWays(second, l.sites()...)), func() {
		for _, id := range voters[3:] { // The trust takes the disks of only two of the five.
			m := first.machine(id.Node())
			m.wipe()
			m.boots += 2
		}
		trust()
	}
}

func TestStoryAStandbyWhoseMetadataRangeWentBackCanStillTakeOver(t *testing.T) {
	tellOfGoingBack(t, 9, func(l *orderLog, first, second *site) {
		span := func() fleet.Span { return l.spanOf([]byte(watchedOrder)) }
		away, goBack := l.makeStandbyOfFirstHome(first, second, nil)
		goBack()
		l.wait(15 * time.Second)
		_, err := l.operator.awaitFailover(failoverAtAnyCost(second))
		l.must(err == nil, "the failover ended in %v", err)
		l.must(span().Home.Cell == first.name, "the failover left the span behind")
		_, kept := l.rows(span(), span().Home)[watchedOrder+"moved"]
		l.must(kept, "the new home lacks an order that had waited for it")
		l.routes.mend(away)
	})
}

// One range of the copy goes back too, and acknowledges an order. Its neighbors still follow.
func TestStoryAStandbyIsSetAsideIfOneOfItsRangesWentBackWithItsMetadataRange(t *testing.T) {
	tellOfGoingBack(t, 9, func(l *orderLog, first, second *site) {
		restored := l.spanOf([]byte(watchedOrder)).Home
		away, goBack := l.makeStandbyOfFirstHome(first, second, l.rangeOf(restored))
		alone := l.routes.cut(l.routes.bothWays(first, l.sites()...))
		goBack()
		l.wait(10 * time.Second)
		l.placeAlone(restored, "after")
		l.routes.drop(alone)
		l.routes.mend(alone)
		l.wait(10 * time.Second)
		l.must(l.spanOf([]byte(watchedOrder)).Standby == nil, "the copy is still the standby")
		l.must(l.salvageable()[watchedOrder+"after"], "the order of the restored range is not listed")
		l.routes.mend(away)
	})
}
