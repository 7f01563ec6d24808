package sim

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/knownbug"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// P20: a home serves while it can reach its standby. The directory dies as the home stores the freeze, and so before it
// can have decided anything. The two cells stay well, and in touch.
func TestStoryASpanServesThoughTheDirectoryDiesWhileItMoves(t *testing.T) {
	leaveToFullRun(t)
	if knownbug.Expect(t, knownbug.Bug{ID: "suspects-10", Symptom: `the span is still closed`}) {
		return
	}
	tellOfGoingBack(t, 3, func(l *orderLog, home, target *site) {
		l.placeAndWait("1")
		before := l.watched()
		l.operator.command(directory.MethodDrain, adminapi.CellRequest{Cell: home.name})
		l.must(l.until(fleetPatience, func() bool {
			known, _ := home.stored.Span(before.ID)
			return known.Phase == fleet.Frozen
		}), "the span was not frozen")
		l.directory.each((*machine).cutPower)
		l.wait(30 * time.Second)
		get := kv.Op{Kind: kv.Get, Key: []byte(watchedOrder + "1")}
		served := l.answersWithin(5*time.Second, before.Home, get) || l.answersWithin(5*time.Second, before.Standby.Copy, get)
		l.must(served, "30 s after the directory died, the span is still closed in %s and in %s", home.name, target.name)
	})
}

// The directory stores a move, and is cut off before it tells anybody. The move's target is later restored from disks of
// that moment, and hears of the move while the old home is out of reach. It serves only once that cell is failed over.
// Whatever the two cells did without the directory, the old home's return must not undo what the target has acknowledged
// since. See journal/bugs/1024-the-directory-dies-in-mid-move.md.
func TestStoryAMoveStandsOnceItsRestoredTargetHasServed(t *testing.T) {
	tellOfGoingBack(t, 3, func(l *orderLog, home, target *site) {
		l.victim = home // So nothing that the target acknowledges is excused. It acknowledges nothing before its restore.
		l.placeAndWait("1")
		id := l.spanOf([]byte(watchedOrder)).ID
		storedBy := func(s *site) fleet.Span {
			span, _ := s.stored.Span(id)
			return span
		}
		l.insist(directory.MethodDrain, adminapi.CellRequest{Cell: home.name})
		l.must(l.until(fleetPatience, func() bool { return storedBy(l.directory).Epoch > 1 }), "the span did not move")
		l.routes.cut(l.routes.bothWays(l.directory, home))
		cut := l.routes.cut(l.routes.bothWays(l.directory, target))
		l.wait(time.Second)
		l.must(storedBy(target).Phase == fleet.Frozen, "the scene is not set: the target has heard of the move")
		goBack := target.prepareRestore()
		l.wait(15 * time.Second)

		l.routes.cut(l.routes.bothWays(home, target))
		goBack()
		l.routes.mend(cut)
		l.mustStayClosed(storedBy(l.directory).Home)
		l.failOverAtAnyLoss(home)
		before := len(l.placed)
		for deadline := l.now + fleetPatience; len(l.placed) == before; l.wait(time.Second) {
			l.must(l.now < deadline, "the target does not serve")
			l.placeAt(storedBy(l.directory).Home, watchedOrder+"2", false)
		}
		l.wait(20 * time.Second)
	})
}

// This is the mirror image of the story above. The two cells see the same, but the directory has called the move off, and it
// is the home that is restored. No choice that the cells could make without the directory is right in both stories.
func TestStoryAMoveStaysCalledOffOnceItsRestoredHomeHasServed(t *testing.T) {
	tellOfGoingBack(t, 3, func(l *orderLog, home, target *site) {
		l.victim = target // So nothing that the home acknowledges is excused.
		l.placeAndWait("1")
		id := l.spanOf([]byte(watchedOrder)).ID
		storedBy := func(s *site) fleet.Span {
			span, _ := s.stored.Span(id)
			return span
		}
		frozen := func() bool { return storedBy(home).Phase == fleet.Frozen && storedBy(target).Phase == fleet.Frozen }
		l.insist(directory.MethodDrain, adminapi.CellRequest{Cell: home.name})
		l.must(l.until(fleetPatience, frozen), "the span was not frozen")
		cut := l.routes.cut(l.routes.bothWays(l.directory, home))
		l.routes.cut(l.routes.bothWays(l.directory, target))
		l.wait(time.Second)
		l.must(frozen(), "the scene is not set: a cell has heard of a decision")
		goBack := home.prepareRestore()
		l.wait(15 * time.Second)
		decided := storedBy(l.directory)
		l.must(decided.Epoch == 1 && decided.Phase == fleet.Serving, "the scene is not set: the move was not called off")

		l.routes.cut(l.routes.bothWays(home, target))
		goBack()
		l.routes.mend(cut)
		l.mustStayClosed(decided.Home)
		l.failOverAtAnyLoss(target)
		before := len(l.placed)
		for deadline := l.now + fleetPatience; len(l.placed) == before; l.wait(time.Second) {
			l.must(l.now < deadline, "the home does not serve")
			l.placeAt(decided.Home, watchedOrder+"2", false)
		}
		l.wait(20 * time.Second)
	})
}
