package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// Two cells are lost together, so the spans that were copied between them have no copy left.
func TestStoryASpanWhoseCopiesAreAllLostCanBeGivenUp(t *testing.T) {
	tellOfFleetGoingBack(t, 4, 3, func(l *orderLog, home, standby *site) {
		l.victim = home
		l.placeAndWait("1")
		l.placed = nil
		for _, s := range []*site{home, standby} {
			s.each((*machine).cutPower)
		}
		l.wait(10 * time.Second)
		for _, s := range []*site{home, standby} {
			_, err := l.operator.awaitFailover(adminapi.FailoverRequest{Cell: s.name, MaxLoss: anyLoss, Partial: true})
			l.must(err == nil, "the failover ended in %v", err)
		}
		for _, s := range []*site{home, standby, home} { // The home's spans count on their standby until that is forgotten.
			l.insist(directory.MethodForget, adminapi.ForgetRequest{Cell: s.name, All: true})
		}
		stranded := func(s fleet.Span) bool { return s.Home.Cell == home.name || s.Home.Cell == standby.name }
		l.wait(2 * time.Second)
		l.must(!slices.ContainsFunc(l.chronicle.Map.Spans, stranded), "a span is still homed in a lost cell")
		l.placeAndWait("2")

		var first kv.Result
		get := kv.Command{Ops: []kv.Op{{Kind: kv.Get, Key: []byte(watchedOrder + "1")}}}
		l.send(l.spanOf([]byte(watchedOrder)).Home, get, func(result kv.Result) { first = result })
		l.wait(time.Second)
		l.must(len(first.Items) == 1 && !first.Items[0].Found, "the lost order reads %v", first)
	})
}
