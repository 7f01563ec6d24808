package eval_test

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
)

func (r *rig) isFound(key string) bool {
	result := r.answer(command(get(key)))
	if result.Code != kv.OK {
		r.t.Fatalf("a read of %s got %v", key, result.Code)
	}
	return result.Items[0].Found
}

func TestARangeWhoseTimeIsInDoubtAnswersOnlyWhatBothTimesAgreeOn(t *testing.T) {
	for name, c := range map[string]struct {
		doubt   func(*rig)
		refusal kv.Code
	}{
		"a step":  {func(r *rig) { r.now.Doubt = day }, kv.ClockSkew},
		"a start": {func(r *rig) { r.now.Unconfirmed = true; r.restart(day) }, kv.NoLease},
	} {
		for _, later := range []time.Duration{0, day} {
			t.Run(name+", and the true time is later by "+later.String(), func(t *testing.T) {
				r := newRig(t)
				defer r.close()
				first := withOwnID("first", putFor("{a}hold", "1", time.Hour))
				r.answer(first)
				r.answer(command(putFor("{b}lease", "1", 2*day), putFor("{b}brief", "1", time.Minute), put("{b}stock", "1")))
				began := r.now.Wall
				c.doubt(r)
				r.idle(2 * time.Minute)

				scan := func(prefix string) kv.Op { return kv.Op{Kind: kv.Scan, Key: []byte(prefix), Limit: 10} }
				take := withOwnID("take", kv.Op{Kind: kv.Add, Key: []byte("{a}hold"), By: 1})
				for _, cmd := range []kv.Command{command(get("{a}hold")), command(scan("{a}")), command(putFor("new", "1", time.Hour)), take} {
					if results, effects := r.run(cmd); results[0].Code != c.refusal || effects != nil {
						t.Errorf("%+v got %+v, with the effects %+v", cmd.Ops, results[0], effects)
					}
				}
				if page := r.answer(command(scan("{b}"))); len(page.Items) != 2 || !r.isFound("{b}lease") || r.isFound("{b}brief") {
					t.Errorf("keys that are not in doubt were scanned as %+v", page)
				}
				if result := r.answer(command(put("{b}stock", "2"))); result.Code != kv.OK {
					t.Errorf("a write with no ttl got %+v", result)
				}

				r.now.Wall, r.now.Doubt, r.now.Unconfirmed = began.Add(2*time.Minute+later), 0, false
				if found := r.isFound("{a}hold"); found != (later == 0) {
					t.Errorf("whether a key with a ttl of an hour is found is %v", found)
				}
				if result := r.answer(take); result.Code != kv.OK || result.Duplicate {
					t.Errorf("the request that was refused then got %+v", result)
				}
			})
		}
	}
}

func TestARangeSetsNoTTLByATimeThatMayBeBehind(t *testing.T) {
	r := newRig(t)
	defer r.close()
	r.answer(command(put("other", "v")))
	r.now.Unconfirmed = true
	r.restart(0)
	if results, _ := r.run(command(putFor("hold", "1", time.Hour))); results[0].Code != kv.NoLease {
		t.Errorf("a put with a ttl got %+v", results[0])
	}
}

func TestAQuietRangeThatIsElectedWhileItsClocksAreBehindExpiresNothingEarly(t *testing.T) {
	r := newRig(t)
	defer r.close()
	r.answer(command(put("other", "v")))
	r.wait(5 * time.Hour)
	r.now.Wall = r.now.Wall.Add(-day)
	r.elect()
	r.answer(command(putFor("hold", "1", time.Hour)))
	r.now.Wall = r.now.Wall.Add(day)
	if !r.isFound("hold") {
		t.Error("the key expired when the clocks were put right")
	}
}
