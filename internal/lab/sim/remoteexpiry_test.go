package sim

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
)

// See journal/5303-an-expired-key-returned-at-a-restored-standby.md.
func TestStoryARestoredStandbyDoesNotShowAKeyThatItHadShownExpired(t *testing.T) {
	tellOfGoingBack(t, 3, func(l *orderLog, home, standby *site) {
		l.victim = standby
		read := func(name string) kv.Result {
			return l.answerTo(l.watched().Standby.Copy, kv.Command{Ops: []kv.Op{{Kind: kv.Get, Key: []byte(watchedOrder + name)}}, Remote: true})
		}
		awaitRead := func(name string, found bool) {
			for deadline := l.now + fleetPatience; ; l.wait(100 * ms) {
				if result := read(name); result.Code == kv.OK && result.Items[0].Found == found {
					return
				}
				l.must(l.now < deadline, "no remote read of %s had found=%v", name, found)
			}
		}
		l.mustRun(l.watched().Home, "hold", kv.Op{Kind: kv.Put, TTL: 8 * time.Second})
		l.mustRun(l.watched().Home, "session", kv.Op{Kind: kv.Put, TTL: time.Hour})
		l.placeAndWait("early")
		goBack := standby.prepareRestore()
		awaitRead("hold", false)
		l.routes.cut(l.routes.bothWays(home, standby))
		goBack()
		awaitRead("session", true)
		result := read("hold")
		l.must(result.Code != kv.OK || !result.Items[0].Found, "the hold is back: %+v", result)
		l.must(result.Code == kv.OK || result.Code == kv.Lagging, "the read got %v, for which a client holds up the range's other reads", result.Code)
	})
}
