package sim

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// The directory hears from the standby only after the restored home has been frozen a second time. The move then ends on
// what the two cells found before the restore, and the failback returns the span to the restored cell.
func TestStoryAFailbackLosesNothingToAHomeThatWasRestoredWhileFrozen(t *testing.T) {
	tellOfGoingBack(t, 3, func(l *orderLog, home, standby *site) {
		span := func() fleet.Span { return l.spanOf([]byte(watchedOrder)) }
		l.victim = home
		goBack := home.prepareRestore()
		l.placeAndWait("1")
		l.operator.command(directory.MethodDrain, adminapi.CellRequest{Cell: home.name})
		l.must(l.until(fleetPatience, func() bool { return span().Phase == fleet.Frozen }), "the span was never frozen")
		unheard := l.routes.bothWays(standby, l.directory)
		l.routes.cut(unheard)
		l.wait(300 * ms)
		l.routes.cut(l.routes.bothWays(standby, home))
		goBack()
		l.wait(900 * ms)
		l.routes.mend(unheard)
		l.wait(time.Second)
		l.must(span().Home.Cell == standby.name, "the scene is not set: %v", span())
		l.routes.drop(l.routes.all)
	})
}
