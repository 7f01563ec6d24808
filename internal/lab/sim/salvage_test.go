package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// listDropped returns every page of a cell's salvage as one.
func listDropped(s *site, allowUncertain bool) (all fleet.SalvagePage, _ error) {
	for cursor := new(fleet.SalvageCursor); cursor != nil; {
		cursor.AllowUncertain = allowUncertain
		page, err := ask[fleet.SalvagePage](s, fleet.MethodSalvage, cursor)
		if err != nil {
			return all, err
		}
		all.Writes = append(all.Writes, page.Writes...)
		all.Uncertain = all.Uncertain || page.Uncertain
		cursor = page.Next
	}
	return all, nil
}

// The new home dies while the leases run out, so it is promoted without having said where its copy ends.
func TestStorySalvageWaitsForTheNewHomesCutoff(t *testing.T) {
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		sc.serve(sc.write())
		sc.wait(2 * time.Second)
		isKept := func(w fleet.DroppedWrite) bool { return sc.list.Position == keyspace.PositionOf(w.Key) }

		sc.beginFailover(sc.home)
		sc.expectPhase(fleet.Fenced)
		sc.wait(fleet.LeaseWait / 2)
		sc.standby.each((*machine).kill)
		sc.expect("the directory had promoted the span", func() bool { return sc.decided().Epoch == 2 })
		sc.wait(5 * time.Second)

		early, err := listDropped(sc.home, false)
		refusal, refused := errors.AsType[*adminapi.Error](err)
		sc.must(refused && refusal.Code == fleet.CodeCutoffUnknown, "salvage listed %d writes: %v", len(early.Writes), err)
		guess, err := listDropped(sc.home, true)
		sc.must(err == nil && guess.Uncertain && slices.ContainsFunc(guess.Writes, isKept),
			"when it may be uncertain, it gave %+v, %v", guess, err)

		sc.standby.calm()
		sc.wait(10 * time.Second)
		exact, err := listDropped(sc.home, false)
		sc.must(err == nil && !exact.Uncertain && !slices.ContainsFunc(exact.Writes, isKept),
			"once the new home was back, it gave %+v, %v", exact, err)
	})
}
