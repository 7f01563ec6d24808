package eval_test

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

func TestAValueIsConfirmedOnceNoStandbyCanLackItsEntry(t *testing.T) {
	r := newHome(t)
	expect := func(key string, want bool) {
		t.Helper()
		result := r.batch(command(kv.Op{Kind: kv.Check, Key: []byte(key), If: kv.Condition{Test: kv.IfConfirmed}}))[0]
		if (result.Code == kv.OK) != want {
			t.Errorf("the test of %s gave %v", key, result.Code)
		}
	}
	r.write("early", "v")
	expect("early", true)
	r.assign(homeIn(1, 2), standbyCopy)
	entry := r.batch(command(put("first", "v")), command(put("second", "v")))
	expect("early", true)
	expect("missing", true)
	expect("first", false)

	r.pull(eval.Pull{Follower: standbyCopy, Copied: entry[0].Items[0].Version}) // A stream's cut may fall within an entry.
	expect("first", false)
	r.write("later", "v")
	r.pull(eval.Pull{Follower: standbyCopy, Copied: entry[1].Clock})
	expect("first", true)
	expect("second", true)
	expect("later", false)

	rewritten := r.batch(command(put("second", "w")))[0].Items[0].Version
	for version, want := range map[kv.Version]kv.Code{entry[1].Items[0].Version: kv.OK, rewritten: kv.ConditionFailed} {
		upTo := kv.Op{Kind: kv.Check, Key: []byte("second"), If: kv.Condition{Test: kv.IfConfirmed, Version: version}}
		if got := r.batch(command(upTo))[0].Code; got != want {
			t.Errorf("the test of version %d gave %v", version, got)
		}
	}
}

func TestTheFeedOfADurableShardStopsAtWhatTheStandbyHas(t *testing.T) {
	r := &feedRig{copyRig: newHome(t, standbyCopy)}
	r.settings = r.settings.WithRetention(time.Minute, r.now.Wall)
	r.settings.CartsOnly = true
	assign := eval.Assign{Bounds: wholeCopy, Role: homeIn(1, 2), Followers: [2]keyspace.TableID{standbyCopy}, Feed: r.settings}
	control[eval.Assigned](r.copyRig, eval.Control{Assign: &assign})
	r.startNow()
	expect := func(want int) {
		t.Helper()
		if changes, err := r.changes(); len(changes) != want || err != nil {
			t.Errorf("the feed gave %v, %v; want %d changes", changes, err, want)
		}
	}
	r.write("{east/0}/cart/plain", "v")
	expect(1)
	r.write("{east/0}/durable", "on")
	first := r.write("{east/0}/cart/first", "v").Clock
	r.write("{east/0}/cart/second", "v")
	expect(0)
	if page, _ := r.part.Advance(&r.batch(command(r.part.Request(1)))[0]); page.Withheld != 2 || page.Backlog.End != 0 {
		t.Errorf("two records are withheld, and the page is %+v", page)
	}
	r.pull(eval.Pull{Follower: standbyCopy, Copied: first})
	expect(1)
	r.batch(command(kv.Op{Kind: kv.Delete, Key: []byte("{east/0}/durable")}))
	expect(1)
}
