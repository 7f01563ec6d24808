package inventorysim

import (
	"os"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/actor"
)

// These seeds have all the sales and faults of TestSeeds. Units also vanish, and repairs overlap, die and have their writes
// delayed. The books must balance after every write, except from a loss of units until a later repair has succeeded.
func TestRepairSeeds(t *testing.T) {
	first, last := uint64(1), uint64(60)
	if *onlySeed != 0 {
		first, last = *onlySeed, *onlySeed
	} else if os.Getenv("CELLSTONE_SOAK") != "" {
		last = 5000
	}
	seen := tally{}
	for seed := first; seed <= last; seed++ {
		var logf func(string, ...any)
		if *onlySeed != 0 {
			logf = t.Logf
		}
		if failure := playSeedWith(seed, mistake{}, seen, logf, (*sale).sellAndRepair); failure != "" {
			t.Fatalf("seed %d, %s", seed, failure)
		}
	}
	t.Log(seen)
	for _, event := range []string{"repair ok", "repair unknown", "repair shard_closed", "repair died", "item repaired", "place ok", "place shard_closed"} {
		if seen[event] == 0 && *onlySeed == 0 {
			t.Errorf("no seed had: %s", event)
		}
	}
}

func (s *sale) sellAndRepair(t *actor.Task) {
	repairing := t.Go(func(t *actor.Task) {
		for ; ; t.Sleep(s.upTo(pick(s.world, 300*ms, 4*time.Second))) {
			if s.chance(0.6) {
				s.loseUnits(pick(s.world, s.checker.items...), pick[int64](s.world, 1, 1, 2, 3))
			}
			repair := t.Go(func(t *actor.Task) { s.expect("repair", s.repair(s.call(t, t), s.acceptLoss)) })
			if s.chance(0.15) && !t.Until(s.upTo(time.Second), repair.Ended) {
				repair.Stop()
				s.seen["repair died"]++
			}
		}
	})
	s.after(saleLength, repairing.Stop)
	s.sellAndRest(t)
	for _, shard := range s.layout.Shards() {
		s.reopen(s.newHandle(), s.call(t, t), shard, false)
	}
	if err := s.repair(s.call(t, t), false); err != nil {
		s.failf("after the faults, a repair failed: %v", err)
	}
}

// loseUnits takes free units from both copies of an item's home, or of a shard, if it has them.
func (s *sale) loseUnits(item string, n int64) {
	target, key := s.span(inventory.Items, item), "{"+item+"}/free"
	if shard := pick(s.world, s.layout.Shards()...); s.chance(0.3) {
		target, key = s.shard(shard), "{"+shard.String()+"}/item/"+item+"/free"
	}
	s.loseUnitsAt(target, key, n)
}

func (s *sale) loseUnitsAt(target *span, key string, n int64) {
	if target.run(kv.Command{Ops: []kv.Op{{Kind: kv.Add, Key: []byte(key), By: -n, Guard: kv.Guard{HasMin: true}}}}).Code == kv.OK {
		s.tracef("%s loses %d", key, n)
		target.catchUp(len(target.backlog))
		s.checker.losses++
		s.checker.check()
	}
}

func (s *sale) repair(d driver, acceptLoss bool) error {
	losses, hadLosses := s.checker.losses, s.checker.lacksUnits()
	for _, shard := range s.layout.Shards() {
		if acceptLoss { // That covers a failover during the repair too.
			s.checker.accepted[shard] = anyLoss
		}
	}
	report, err := s.newHandle().Repair(d, d.list, acceptLoss)
	if err != nil {
		return err
	}
	s.seen["item repaired"] += len(report.Imbalances)
	for _, found := range report.Imbalances {
		if found.Oversold > 0 || !hadLosses && losses == s.checker.losses {
			s.failf("invariant 1: a repair found %+v", found)
		}
	}
	s.checker.repaired = max(s.checker.repaired, losses)
	s.checker.check()
	return nil
}

// A delayingDriver holds back the first write to an item's home, and says that its outcome is unknown.
type delayingDriver struct {
	driver
	delayed *kv.Command
}

func (d delayingDriver) Exec(table inventory.Table, cmd kv.Command) kv.Result {
	if table == inventory.Items && cmd.Writes() && d.delayed.Ops == nil {
		*d.delayed = cmd
		return kv.Result{Code: kv.Interrupted}
	}
	return d.driver.Exec(table, cmd)
}

func (d delayingDriver) Each(n int, f func(inventory.Driver, int)) {
	d.driver.Each(n, func(branch inventory.Driver, i int) { f(delayingDriver{branch.(driver), d.delayed}, i) })
}

// A first grant to a shard brings the home's counters back to the values that the late write expects.
func TestALateWriteOfARepairMakesNoUnits(t *testing.T) {
	tell(t, twoCells, func(st story) {
		st.stock("mug", 10)
		home := st.span(inventory.Items, "mug")
		st.loseUnitsAt(home, "{mug}/free", 6)
		d := delayingDriver{st.driver(), new(kv.Command)}
		st.requireCode("", errorIn(st.inv.Repair(d, d.list, false)))
		st.requireCode("", st.repair(st.driver(), false))
		st.requireCode("", st.buy(east, mugs(6)))
		st.deliver(home, *d.delayed, func() {}, func(kv.Result) {})
		st.requireCode(inventory.SoldOut, st.buy(west, mugs(5)))
	})
}

func TestARepairDoesNotRelyOnAnEarlierOnesWriteThatTheStandbyLacks(t *testing.T) {
	tell(t, twoCells, func(st story) {
		st.stock("mug", 10)
		home := st.span(inventory.Items, "mug")
		st.loseUnitsAt(home, "{mug}/free", -5)
		st.stalled[home] = st.now + 2*time.Second
		first := st.task.Go(func(t *actor.Task) { st.repair(st.call(t, t), false) })
		st.task.Until(time.Second, func() bool { return len(home.backlog) > 0 })
		first.Stop()
		st.requireCode("", st.repair(st.driver(), false))
		home.failOver(0)
		st.requireCode(inventory.SoldOut, st.buy(west, mugs(11)))
	})
}
