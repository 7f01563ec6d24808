package eval_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/model/sharedtable"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

func TestEachSharedTableHasItsOwnBoundOnAnswersWhichPassesInTime(t *testing.T) {
	const size, room = 20_000, 10
	r := newHome(t)
	limits := eval.Limits{RetryWindow: retryWindow, AnswerSpace: &eval.AnswerSpace{Free: 3 * room * size}}
	r.leader = eval.New(r.store, wholeCopy, r.state.Meta, limits, r.now)
	ids := 0
	run := func(table string, ops ...kv.Op) kv.Result {
		ids++
		cmd := withOwnID(fmt.Sprint(ids), ops...)
		sharedtable.Rewrite(&cmd, sharedtable.Owner{Name: table})
		return r.batch(cmd)[0]
	}
	visit := func(table string) kv.Result { return run(table, get("{t}page"), put("{t}seen", "1")) }
	for _, table := range []string{"pages", "carts"} {
		run(table, put("{t}page", strings.Repeat("x", size)))
		taken := 0
		for taken <= room && visit(table).Code == kv.OK {
			taken++
		}
		if taken != room-1 || visit(table).Detail != kv.NoRoomForAnswer {
			t.Errorf("%s stored %d answers, where just under %d fit", table, taken, room)
		}
		if result := run(table, put("{t}order", "1")); result.Code != kv.OK {
			t.Errorf("a write with a small answer got %v", result.Code)
		}
	}
	if r.wait(2 * retryWindow); visit("pages").Code != kv.OK {
		t.Error("the bound has outlasted the records")
	}
}
