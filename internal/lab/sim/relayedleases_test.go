package sim

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
)

// A home is cut off and failed over, and never restarts. Its new home is then restored to when it was still the standby. The
// two reach only the third cell, which knows of the failover. See journal/bugs/2863-a-relay-brought-a-lease-to-a-failed-home.md.
func TestStoryNoRelayBringsAFailedHomeALeaseFromItsRestoredNewHome(t *testing.T) {
	tellOfFleetGoingBack(t, 3, 3, func(l *orderLog, home, standby *site) {
		l.victim = home
		old := l.spanOf([]byte(watchedOrder)).Home
		l.placeAndWait("early")
		l.routes.cut(l.routes.bothWays(home, l.sites()...))
		l.wait(2 * time.Second)
		goBack := standby.prepareRestore()
		_, err := l.operator.awaitFailover(failoverAtAnyCost(home))
		l.must(err == nil, "the failover ended in %v", err)
		l.wait(3 * time.Second)

		l.routes.cut(l.routes.bothWays(l.directory, l.sites()...))
		goBack()
		// Only relayed renewal requests arrive, so neither cell has yet compared its map with the third's.
		l.routes.detained = func(p *rangeCall) bool { return p.site != p.to && !isRelayedRenewRequest(p) }
		for _, s := range l.sites() {
			if s != home && s != standby && s != l.directory {
				between := l.routes.bothWays(home, s)
				l.routes.drop(between)
				l.routes.mend(between)
			}
		}
		read := kv.Op{Kind: kv.Get, Key: []byte(watchedOrder + "early")}
		l.must(!l.answersWithin(10*time.Second, old, read), "the old home answered a read after the failover")
		l.routes.drop(l.routes.all)
		l.routes.heal()
		l.wait(20 * time.Second)
	})
}
