package sim

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// The directory stores a move, and is cut off before it tells anybody. The move's target is later restored from disks of
// that moment, and hears of the move while the old home is out of reach. Whatever the two cells did without the directory,
// the old home's return must not undo what the target has acknowledged since. See journal/1024-the-directory-dies-in-mid-move.md.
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
		before := len(l.placed)
		for deadline := l.now + fleetPatience; len(l.placed) == before; l.wait(time.Second) {
			l.must(l.now < deadline, "the target does not serve")
			l.placeAt(storedBy(l.directory).Home, watchedOrder+"2", false)
		}
		l.wait(20 * time.Second)
	})
}
