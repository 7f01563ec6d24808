package eval_test

import (
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

var createBig = kv.Op{Kind: kv.Put, Key: []byte("{t}big"), If: kv.Condition{Test: kv.IfAbsent}}

func TestAStandbyKeepsASharedValueWhileItsStreamHasStopped(t *testing.T) {
	const size = 100 << 10
	for before := time.Duration(0); before < retryWindow; before += 5 * time.Second {
		p := newCopyPair(t, 0)
		pass := func(d time.Duration) {
			for range d / (5 * time.Second) {
				p.wait(5 * time.Second)
				p.standby.sweep()
				p.standby.catchUp()
			}
		}
		p.home.write("{t}big", strings.Repeat("x", size))
		p.home.batch(withOwnID("fills the slots", get("{t}big"), put("{t}other", "v")))
		p.ship(false)
		pass(before) // This decides when the standby's slots turn.
		p.home.batch(withOwnID("first", createBig))
		p.ship(false)
		pass(55 * time.Second)
		p.home.batch(withOwnID("last", createBig))
		p.home.write("{t}big", "replaced")
		pass(retryWindow - 5*time.Second)
		p.ship(false)
		p.promote()
		if again := p.standby.batch(withOwnID("last", createBig))[0]; !again.Duplicate || len(again.Items[0].Value) != size {
			t.Fatalf("after %v, the standby answered the repeat with %v: %s", before, again.Code, again.Detail)
		}
	}
}

var datedCreate = kv.Command{ID: kv.RequestID{Born: start, Session: 1, Seq: 1}, Ops: []kv.Op{createBig}}

// Folder format 6 recorded a failed condition without the value that it found.
func TestARepeatOfAFailedConditionFromFormat6ReportsNoEmptyValue(t *testing.T) {
	r := newRig(t)
	defer r.close()
	r.answer(command(put("{t}big", "hello")))
	results, effects := r.run(datedCreate)
	first, old := results[0], results[0]
	old.Items = []kv.Item{{Found: true, Version: first.Items[0].Version}}
	print := codec.NewReader(effects.Retries[0].Record).Word()
	effects.Retries[0].Record = kv.AppendResult(codec.AppendWord(nil, print), &old)
	r.pending = [][]byte{eval.AppendEffects(nil, effects)}
	r.catchUp()
	r.elect()

	expectFirstAnswer(t, r.answer(datedCreate), first)
	r.answer(command(put("{t}big", "replaced")))
	if again := r.answer(datedCreate); again.Code != kv.IDReused {
		t.Errorf("once the value was gone, a repeat got %+v", again)
	}
}

func TestARepeatOfAConditionThatFailedOnAnEmptyValueGetsItsFirstAnswer(t *testing.T) {
	r := newRig(t)
	defer r.close()
	version := r.answer(command(put("{t}big", ""))).Items[0].Version
	r.answer(datedCreate)
	r.answer(command(put("{t}big", "replaced")))
	again := r.answer(datedCreate)
	if again.Code != kv.ConditionFailed || !again.Duplicate || again.Items[0].Version != version || len(again.Items[0].Value)+len(again.Items[0].Key) > 0 {
		t.Errorf("a repeat got %+v", again)
	}
}
