package eval_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
)

func TestAScanThatIsSentAgainPastExpiredKeysShowsOneMoment(t *testing.T) {
	for _, movedTo := range []string{"{q}active", "{q}hold-3000", "{q}hold-9000", "{q}ready"} {
		r := newRig(t)
		defer r.close()
		for first := 0; first < 10_000; first += 100 {
			var holds kv.Command
			for i := range 100 {
				holds.Ops = append(holds.Ops, kv.Op{Kind: kv.Put, Key: fmt.Appendf(nil, "{q}hold-%04d", first+i), TTL: time.Second})
			}
			r.answer(holds)
		}
		r.answer(command(put("{q}waiting", "order")))
		r.wait(2 * time.Second)

		scan := command(kv.Op{Kind: kv.Scan, Key: []byte("{q}"), Limit: 10})
		page, reads := r.answer(scan), 1
		for ; !page.Items[0].Found && reads < 10; reads++ {
			if reads == 2 {
				r.answer(command(kv.Op{Kind: kv.Delete, Key: []byte("{q}waiting")}, put(movedTo, "order")))
			}
			var churn []kv.Command
			for i := range 200 {
				key := fmt.Sprint("{q}brief-", i)
				churn = append(churn, command(put(key, "v")), command(kv.Op{Kind: kv.Delete, Key: []byte(key)}))
			}
			r.run(churn...)
			page = r.answer(scan)
		}
		if item := page.Items[0]; !item.Found || string(item.Key) != movedTo {
			t.Errorf("the order is in %s, and after %d reads the page has %s, found: %v", movedTo, reads, item.Key, item.Found)
		}
	}
}

func TestAStandbyExpiresNoKeyThatItsHomeMayHaveRenewed(t *testing.T) {
	p := newCopyPair(t, 0)
	p.home.batch(command(kv.Op{Kind: kv.Put, Key: []byte("{t}hold"), TTL: 5 * time.Second}))
	p.ship(false)
	p.wait(time.Minute)
	for _, c := range []struct {
		completeUntil kv.Timestamp
		found         bool
	}{{0, true}, {start.Add(4 * time.Second), true}, {start.Add(6 * time.Second), false}, {start.Add(4 * time.Second), false}, {0, false}} {
		p.standby.elect()
		for _, op := range []kv.Op{get("{t}hold"), {Kind: kv.Scan, Key: []byte("{t}"), Limit: 1}} {
			items := p.standby.batch(kv.Command{Ops: []kv.Op{op}, Remote: true, Vouched: true, Seen: c.completeUntil})[0].Items
			if found := len(items) == 1 && items[0].Found; found != c.found {
				t.Errorf("with a stream that is complete until %d, a read got %+v", c.completeUntil, items)
			}
		}
	}
}

func TestAStandbyShowsNoExpiredKeyBesideALaterWrite(t *testing.T) {
	p := newCopyPair(t, 0)
	p.home.batch(command(kv.Op{Kind: kv.Put, Key: []byte("{t}hold-1"), TTL: time.Second}))
	p.wait(2 * time.Second)
	p.home.write("{t}hold-2", "v")
	p.ship(false)
	read := kv.Command{Ops: []kv.Op{get("{t}hold-1"), get("{t}hold-2")}, Remote: true, Vouched: true, Seen: start}
	if items := p.standby.batch(read)[0].Items; items[0].Found || !items[1].Found {
		t.Errorf("the standby shows %+v", items)
	}
}

func TestAWatchOfAMissingKeyFailsAtANewHomeWhoseClockIsBehind(t *testing.T) {
	p := newCopyPair(t, -50*time.Second)
	watched := p.home.batch(command(kv.Op{Kind: kv.Watch, Key: []byte("k")}))[0].Items[0]
	p.promote()
	p.standby.batch(command(put("k", "v")), command(kv.Op{Kind: kv.Delete, Key: []byte("k")}))
	write := put("k", "watcher's")
	write.If = kv.Condition{Test: kv.IfAbsentSince, Version: watched.Version}
	if got := p.standby.batch(command(write))[0]; got.Code != kv.ConditionFailed {
		t.Errorf("the key came and went, and the watcher's write got %v", got.Code)
	}
}

// scansPastExpiredKeys fills a tag with more expired keys than one scan steps over, and returns scans that must pass them.
func scansPastExpiredKeys(r *rig) (scans []kv.Command) {
	for first := 0; first < 3000; first += 100 {
		var holds kv.Command
		for i := range 100 {
			holds.Ops = append(holds.Ops, kv.Op{Kind: kv.Put, Key: fmt.Appendf(nil, "{q}hold-%04d", first+i), TTL: time.Second})
		}
		r.answer(holds)
	}
	r.answer(command(put("{q}waiting", "order")))
	r.wait(2 * time.Second)

	for i := range 150 {
		scans = append(scans, command(kv.Op{Kind: kv.Scan, Key: []byte("{q}"), After: fmt.Appendf(nil, "{q}a%d", i), Limit: 10}))
	}
	return scans
}

func TestAbandonedScansHoldUpNoOther(t *testing.T) {
	for _, timedOut := range []bool{false, true} {
		r := newRig(t)
		defer r.close()
		scans := scansPastExpiredKeys(r)
		run := func(scan kv.Command) kv.Item { // All go in one batch, so that no sweep comes between them.
			scan.Table = table
			page, err := r.leader.Run(&scan, scan.Position(), false)
			r.must(err)
			return page.Items[0]
		}
		r.leader.Begin(r.now)
		for _, scan := range scans[1:] {
			if reached := run(scan); !timedOut {
				scan.Ops[0].After = reached.Key
				run(scan)
			}
		}
		if timedOut {
			r.wait(time.Second)
			r.leader.Begin(r.now)
		}
		if run(scans[0]); !run(scans[0]).Found {
			t.Errorf("a scan made no progress; the others had timed out: %t", timedOut)
		}
	}
}

func TestManyScansPastExpiredKeysAllEnd(t *testing.T) {
	r := newRig(t)
	defer r.close()
	scans := scansPastExpiredKeys(r)
	var batch []kv.Command // One batch, so that no sweep comes between the rounds.
	for range 6 {
		batch = append(batch, scans...)
	}
	results, _ := r.run(batch...)
	ended := map[int]bool{}
	for i, page := range results {
		if page.Items[0].Found {
			ended[i%len(scans)] = true
		}
	}
	if len(ended) < len(scans) {
		t.Errorf("after six rounds, %d of %d scans have ended", len(ended), len(scans))
	}
}
