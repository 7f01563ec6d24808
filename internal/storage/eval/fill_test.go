package eval_test

import (
	"math"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/model/sharedtable"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

func (r copyRig) assignFill(fill kv.Fill) {
	control[eval.Assigned](r, eval.Control{Assign: &eval.Assign{Bounds: wholeCopy, Role: homeIn(1, 2), Fill: fill}})
}

func TestARangeTakesEitherLoadsOrDeletes(t *testing.T) {
	r := newHome(t)
	for _, c := range []struct {
		told  kv.Fill
		loads bool
	}{{0, false}, {1, true}, {0, true}, {2, false}, {1, false}, {3, true}} { // Old news changes nothing.
		r.assignFill(c.told)
		r.catchUp()
		r.elect()
		load := eval.Step{Verb: eval.Load, Bounds: wholeCopy, NeedsFill: true, Fence: eval.Fence{Epoch: 1, Last: math.MaxUint64, Clock: kv.MaxTimestamp}}
		if report, _ := control[eval.Report](r, eval.Control{Step: &load}); (report.Verdict == eval.Done) != c.loads {
			t.Errorf("after the fill %d, a load got %q", c.told, report.Verdict)
		}
		for _, op := range []kv.Op{{Kind: kv.Delete}, {Kind: kv.Put, TTL: time.Hour}, {Kind: kv.Expire, Until: 5}, {Kind: kv.Put}} {
			op.Key = []byte("coupon")
			removes := op.Kind != kv.Put || op.TTL != 0
			if code := r.batch(command(op))[0].Code; (code == kv.Forbidden) != (c.loads && removes) {
				t.Errorf("after the fill %d, %+v got %v", c.told, op, code)
			}
		}
	}
}

func TestAShardThatIsBeingFilledCanBeRepairedAndKeepsItsCarts(t *testing.T) {
	r := newHome(t)
	r.assignFill(1)
	for row, want := range map[string]kv.Code{"due/1/a": kv.OK, "repairing/mug": kv.OK, "cart/a": kv.Forbidden, "own/ann/payment": kv.Forbidden} {
		cmd := command(kv.Op{Kind: kv.Delete, Key: []byte("{east/0}/" + row)})
		cmd.OfInventory = true
		if got := r.batch(cmd)[0].Code; got != want {
			t.Errorf("a delete of %s got %v", row, got)
		}
	}
}

func TestAGroupThatIsBeingFilledTakesOtherTablesDeletesFromANodeThatKnowsOfIt(t *testing.T) {
	r := newHome(t)
	r.assignFill(3)
	for _, c := range []struct {
		own, group kv.Fill
		want       kv.Code
	}{{3, 3, kv.Forbidden}, {0, 3, kv.OK}, {2, 3, kv.OK}, {2, 2, kv.NotHome}, {4, 4, kv.OK}} {
		cmd := command(kv.Op{Kind: kv.Delete, Key: []byte("coupon")})
		sharedtable.Rewrite(&cmd, sharedtable.Owner{Name: "coupons"})
		cmd.SharedFill, cmd.GroupFill = c.own, c.group
		if got := r.batch(cmd)[0].Code; got != c.want {
			t.Errorf("%+v got %v", c, got)
		}
	}
}
