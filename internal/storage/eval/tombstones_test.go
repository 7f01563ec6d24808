package eval_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

func remove(key string) kv.Op { return kv.Op{Kind: kv.Delete, Key: []byte(key)} }

// tombstone stores the row that a delete could leave in folder format 6.
func tombstone(key string) kv.Op {
	return kv.Op{Kind: kv.Put, Key: []byte(key), TTL: eval.TombstoneTTL}
}

func TestOnlyATestCanStoreATombstone(t *testing.T) {
	r := newHome(t)
	results := r.batch(command(tombstone("old")), command(kv.Op{Kind: kv.Put, Key: []byte("empty"), Until: 1}))
	if old, empty := results[0].Items[0].Expires, results[1].Items[0].Expires; old != 1 || empty != 2 {
		t.Errorf("the tombstone expires at %d, and the empty value at %d", old, empty)
	}
	cmd := kv.Command{Table: 4, Ops: []kv.Op{tombstone("old")}}
	if err := cmd.Validate(); err == nil || !strings.Contains(err.Error(), "a ttl is between") {
		t.Errorf("a client's tombstone gave %v", err)
	}
}

// retireAndSalvage returns every page of a salvage, as each key and whether it was deleted.
func (r copyRig) retireAndSalvage(s eval.Salvage) (listed []string, uncertain bool) {
	r.assign(eval.Role{Epoch: 2, Revision: 9, Mode: eval.Retired})
	s.Bounds = wholeCopy
	for more := true; more; more = len(s.Place) > 0 {
		answer, _ := control[eval.Salvaged](r, eval.Control{Salvage: &s})
		for _, w := range answer.Writes {
			listed = append(listed, fmt.Sprintf("%s deleted=%t", w.Key, w.Deleted))
		}
		uncertain = uncertain || answer.Uncertain
		s.Place = answer.Place
	}
	slices.Sort(listed)
	return listed, uncertain
}

func TestATombstoneLooksLikeAMissingKey(t *testing.T) {
	r := newHome(t)
	before := r.write("{a}gone", "v").Items[0].Version
	r.write("{a}kept", "v")
	r.batch(command(tombstone("{a}gone")))

	scan := kv.Op{Kind: kv.Scan, Key: []byte("{a}"), Limit: 10}
	untouched := kv.Op{Kind: kv.Check, Key: []byte("{a}gone"), If: kv.Condition{Test: kv.IfAbsentSince, Version: before}}
	results := r.batch(command(get("{a}gone")), command(remove("{a}gone")), command(scan), command(untouched))
	if results[0].Items[0].Found || results[1].Items[0].Found || len(results[2].Items) != 1 || results[3].Code != kv.ConditionFailed {
		t.Errorf("got %+v", results)
	}

	add := kv.Op{Kind: kv.Add, Key: []byte("{a}gone"), By: 2}
	if item := r.batch(command(add))[0].Items[0]; string(item.Value) != "2" || item.Expires != 0 {
		t.Errorf("an add over a tombstone gave %+v", item)
	}
	if keys := r.expiring(); len(keys) > 0 {
		t.Errorf("the expiry index still has %q", keys)
	}
}

func TestATombstoneIsKeptUntilItsRangeReopens(t *testing.T) {
	r := newHome(t)
	r.batch(command(tombstone("k")))
	isKept := func() bool {
		r.wait(time.Minute)
		r.sweep()
		r.catchUp()
		return len(r.expiring()) > 0
	}
	if r.restartCold(); !isKept() {
		t.Error("it was freed while the range was cold")
	}
	if r.leader.SetCold(false); isKept() {
		t.Error("it was never freed")
	}
}

func TestASalvageListsATombstoneAsADelete(t *testing.T) {
	r := newHome(t)
	r.write("deleted", "v")
	r.batch(command(tombstone("deleted")))
	r.restartCold()
	listed, _ := r.retireAndSalvage(eval.Salvage{Stray: true})
	r.wait(time.Minute)
	if due, _ := r.sweep(); due || !slices.Equal(listed, []string{"deleted deleted=true"}) {
		t.Errorf("the salvage lists %q, and a sweep is due: %v", listed, due)
	}
}

// Only the cell's map has gone back to a time with no follower, so the range has a backlog.
func TestASalvageOfAStrayListsTheDeletesInItsBacklog(t *testing.T) {
	r := newHome(t, standbyCopy)
	r.write("deleted", "v")
	r.write("deleted before", "v")
	r.write("recreated", "v")
	cut := r.batch(command(remove("deleted before")))[0].Clock
	r.batch(command(remove("deleted")), command(remove("recreated")))
	r.write("recreated", "again")
	listed, _ := r.retireAndSalvage(eval.Salvage{Cut: cut, Stray: true})
	if want := []string{"deleted deleted=true", "recreated deleted=false", "recreated deleted=true"}; !slices.Equal(listed, want) {
		t.Errorf("got %q, want %q", listed, want)
	}
}

func TestASalvageDoubtsOnlyACutThatReachesBeyondWhatTheNewHomeWasSent(t *testing.T) {
	for _, sent := range []bool{true, false} {
		r := newHome(t, standbyCopy)
		cut := r.write("k", "v").Clock
		if sent {
			r.pull(eval.Pull{Follower: standbyCopy, Close: true, Limit: 1 << 10})
		}
		listed, uncertain := r.retireAndSalvage(eval.Salvage{Cut: cut, NewHome: standbyCopy})
		if uncertain == sent || (len(listed) == 0) != sent {
			t.Errorf("the write was sent: %v; the salvage lists %q, and is uncertain: %v", sent, listed, uncertain)
		}
	}
}
