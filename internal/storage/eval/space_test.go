package eval_test

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

func TestARangeOnItsReserveLogsAnExpiryOnceAndAtLastRefusesTo(t *testing.T) {
	r := newRig(t)
	defer r.close()
	for key, ttl := range map[string]time.Duration{"first": time.Second, "second": time.Minute, "lasting": 0} {
		op := put(key, "v")
		op.TTL = ttl
		r.run(command(op))
	}
	r.catchUp()
	expect := func(key string, code kv.Code, found, logged bool) {
		t.Helper()
		results, effects := r.run(command(get(key)))
		got := results[0]
		if got.Code != code || (effects != nil) != logged || code == kv.OK && got.Items[0].Found != found {
			t.Errorf("a read of %s got %+v, and made the entry %v", key, got, effects)
		}
	}

	r.wait(2 * time.Second)
	r.leader.SetThrift(eval.Sparing)
	expect("first", kv.OK, false, true)
	r.wait(time.Second)
	expect("first", kv.OK, false, false)

	r.catchUp()
	r.now.Wall = start // The next leader's clock is behind.
	r.elect()
	r.leader.SetThrift(eval.Refusing)
	expect("first", kv.OK, false, false)
	expect("second", kv.OK, true, false)

	r.wait(time.Hour)
	expect("second", kv.DiskFull, false, false)
	expect("lasting", kv.OK, true, false)
}

func TestAHomeThatHasSpentItsRationMakesNoEntryForABusyStream(t *testing.T) {
	r := newHome(t, standbyCopy)
	r.write("k", "v")
	pull := eval.Pull{Bounds: wholeCopy, Epoch: 1, Follower: standbyCopy, Limit: 1 << 20, Close: true}
	sent, _ := r.pull(pull)
	pull.After = sent.To
	r.leader.SetThrift(eval.Refusing)

	index := r.state.Index
	if got := r.batch(eval.Control{Pull: &pull}.Command(wholeCopy, nil))[0]; got.Code != kv.DiskFull || r.state.Index != index {
		t.Errorf("a busy stream's pull got %v, and made %d entries", got.Code, r.state.Index-index)
	}
	pull.Close = false
	if answer, _ := r.pull(pull); !answer.Ready || r.state.Index != index {
		t.Errorf("a resting stream's pull got %+v, and made %d entries", answer, r.state.Index-index)
	}
}

// A new receiver applies the last segment again, and the standby can be promoted only after that.
func TestAStandbyThatHasSpentItsRationTakesOnlyShipmentsThatItHas(t *testing.T) {
	r := newCopyRig(t)
	r.assign(eval.Role{Epoch: 1, Revision: 1, Mode: eval.Following, Source: 7})
	applies := func(number uint64) bool {
		change := eval.Change{Position: keyspace.PositionOf([]byte("k")), Key: []byte("k")}
		shipment := eval.AppendShipment(nil, number, kv.Timestamp(number), &eval.Effects{Changes: []eval.Change{change}})
		var answer eval.Applied
		_, err := eval.ParseAnswer(r.batch(eval.Control{Apply: &eval.Apply{Bounds: wholeCopy, Epoch: 1, Stream: 7}}.Command(wholeCopy, shipment))[0], &answer)
		r.must(err)
		return answer.Done
	}
	applies(2)
	r.leader.SetThrift(eval.Refusing)
	if again, next := applies(2), applies(3); !again || next {
		t.Errorf("it took the same shipment again: %v, and the next one: %v", again, next)
	}
	if r.leader.SetThrift(eval.Free); !applies(3) {
		t.Error("with space again, it did not take the next shipment")
	}
}
