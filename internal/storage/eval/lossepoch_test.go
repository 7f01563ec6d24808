package eval_test

import (
	"testing"

	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

func TestIfLossEpochHoldsUntilTheNextLoss(t *testing.T) {
	r := newHome(t)
	check := kv.Op{Kind: kv.Check, Key: []byte("{s}open"), If: kv.Condition{Test: kv.IfLossEpoch}}
	expect := func(when string, want kv.Code, ops ...kv.Op) {
		t.Helper()
		if got := r.batch(command(ops...))[0]; got.Code != want {
			t.Errorf("%s: got %v, want %v", when, got.Code, want)
		}
	}
	expect("with no key and no loss", kv.OK, check)
	expect("with text in the key", kv.ConditionFailed, put("{s}open", "no number"), check)

	r.assign(eval.Role{Epoch: 2, Revision: 2, Mode: eval.Home, LossEpoch: 2})
	expect("with no key, after a failover", kv.ConditionFailed, check, put("{s}cart", "placed"))
	if r.batch(command(get("{s}cart")))[0].Items[0].Found {
		t.Error("a command whose condition failed has written")
	}
	expect("with an earlier epoch", kv.ConditionFailed, put("{s}open", "1"), check)
	expect("with a later epoch", kv.ConditionFailed, put("{s}open", "3"), check)
	expect("with the failover's epoch", kv.OK, put("{s}open", "2"), check)

	r.elect()
	expect("under a new leader", kv.OK, check)
	r.assign(eval.Role{Epoch: 3, Revision: 3, Mode: eval.Home, LossEpoch: 2})
	expect("after a move", kv.OK, check)
	r.assign(eval.Role{Epoch: 4, Revision: 4, Mode: eval.Home, LossEpoch: 4})
	expect("after a second failover", kv.ConditionFailed, check)
}
