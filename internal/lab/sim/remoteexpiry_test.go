package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// See journal/bugs/5303-an-expired-key-returned-at-a-restored-standby.md.
func TestStoryARestoredStandbyDoesNotShowAKeyThatItHadShownExpired(t *testing.T) {
	tellOnAllStreamSettings(t)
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

// See journal/bugs/5506-a-new-standby-showed-an-expired-key.md.
func TestStoryANewStandbyDoesNotShowAKeyThatTheOldOneHadShownExpired(t *testing.T) {
	tellOnAllStreamSettings(t)
	tellOfFleetGoingBack(t, 3, 3, func(l *orderLog, home, standby *site) {
		l.victim = standby
		l.placeAndWait("early")
		old := l.watched().Standby.Copy
		l.insist(directory.MethodDrain, adminapi.CellRequest{Cell: standby.name})
		l.must(l.until(fleetPatience, func() bool { return l.watched().Incoming != nil }), "no standby was begun")
		next := l.watched().Incoming.Copy
		l.routes.between(home, l.site(next.Cell)).delay = 200 * ms

		// Holds expire all the time, and the old standby is asked for each.
		var shownExpired [][]byte
		get := func(key []byte) kv.Command { return kv.Command{Ops: []kv.Op{{Kind: kv.Get, Key: key}}, Remote: true} }
		l.every(20*ms, func() bool {
			key, found := fmt.Append([]byte(watchedOrder), l.now), false
			l.send(l.watched().Home, kv.Command{Ops: []kv.Op{{Kind: kv.Put, Key: key, TTL: 400 * ms}}}, func(kv.Result) {})
			for wait := 200 * ms; wait < time.Second; wait += 50 * ms {
				l.after(wait, func() {
					l.send(old, get(key), func(result kv.Result) {
						if result.Code != kv.OK {
							return
						}
						if found && !result.Items[0].Found {
							shownExpired = append(shownExpired, key)
						}
						found = result.Items[0].Found
					})
				})
			}
			return l.watched().Standby.Copy == old
		})
		nominated := func() bool { s := l.watched(); return s.Incoming == nil || s.Incoming.Candidacy == fleet.Nominee }
		l.must(l.until(fleetPatience, nominated), "the copy was not nominated")
		l.must(l.until(fleetPatience, func() bool { return l.watched().Standby.Copy == next }), "the standby was not replaced")
		l.routes.cut(l.routes.bothWays(home, l.site(next.Cell)))
		l.wait(2 * time.Second)

		l.must(len(shownExpired) > 0, "the scene is not set")
		for _, key := range shownExpired {
			result := l.answerTo(next, get(key))
			l.must(result.Code != kv.OK || !result.Items[0].Found, "%s is back: %+v", key, result)
		}
		l.must(l.answerTo(next, get([]byte(watchedOrder+"early"))).Code == kv.OK, "the new standby answers no read")
	})
}
