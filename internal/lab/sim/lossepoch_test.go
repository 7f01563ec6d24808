package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

func TestStoryAFailoverRaisesTheLossEpochAndAMoveKeepsIt(t *testing.T) {
	tellOfGoingBack(t, 3, func(l *orderLog, home, _ *site) {
		key := []byte(watchedOrder + "open")
		check := kv.Op{Kind: kv.Check, Key: key, If: kv.Condition{Test: kv.IfLossEpoch}}
		expect := func(when string, want kv.Code, ops ...kv.Op) {
			got := kv.NotHome
			for deadline := l.now + fleetPatience; got.Outcome() != kv.Answered && l.now < deadline; l.wait(time.Second) {
				l.send(l.watched().Home, kv.Command{Ops: ops}, func(result kv.Result) { got = result.Code })
			}
			l.must(got == want, "%s: got %v, want %v", when, got, want)
		}
		l.drain(home)
		expect("after a move", kv.OK, check)
		l.insist(directory.MethodFailback, adminapi.CellRequest{Cell: home.name})
		l.must(l.until(fleetPatience, func() bool { return l.watched().Standby != nil }), "the span has no standby")
		l.wait(20 * time.Second)

		failed := l.world.site(l.watched().Home.Cell)
		failed.each((*machine).cutPower)
		l.failOverAndWait(failed)
		expect("after a failover", kv.ConditionFailed, check)
		expect("with the failover's epoch", kv.OK, kv.Op{Kind: kv.Put, Key: key, Value: fmt.Append(nil, l.watched().Epoch)}, check)

		failed.each((*machine).start)
		l.insist(directory.MethodFailback, adminapi.CellRequest{Cell: failed.name})
		l.drain(l.world.site(l.watched().Home.Cell))
		expect("after a failover and a move", kv.OK, check)
	})
}
