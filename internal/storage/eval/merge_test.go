package eval

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/cellstone/cellstone/internal/model/kv"
)

// dropTimes returns how soon each slot is dropped, if entries come all the time.
func dropTimes(w Window, window time.Duration) (after [Slots]time.Duration) {
	for elapsed, turns := time.Duration(0), 0; turns < Slots; elapsed, w.Age = elapsed+time.Second, w.Age+time.Second {
		if w.dueToTurn(kv.MaxTimestamp, window) {
			w.turn()
			after[w.Slot] = elapsed
			turns++
		}
	}
	return after
}

func TestAMergeDropsNoRetryRecordBeforeItsWindowIsOver(t *testing.T) {
	const window, period = time.Minute, time.Minute / (Slots - 1)
	anyWindow := rapid.Custom(func(t *rapid.T) Window {
		return Window{Slot: rapid.IntRange(0, Slots-1).Draw(t, "slot"), Age: time.Duration(rapid.IntRange(0, 90).Draw(t, "age")) * time.Second}
	})
	rapid.Check(t, func(t *rapid.T) {
		sides := rapid.SliceOfN(anyWindow, 2, 4).Draw(t, "sides")
		merged := Meta{Window: sides[0]}
		for _, side := range sides[1:] {
			if other := (Meta{Window: side}); rapid.Bool().Draw(t, "to the left") {
				merged = other.Absorb(merged, window)
			} else {
				merged = merged.Absorb(other, window)
			}
		}
		dropped := dropTimes(merged.Window, window)
		for _, side := range sides {
			// These are the least ages of the newest records, in the slot that is filling and in those before it.
			for back, age := range [Slots]time.Duration{0, side.Age, side.Age + period} {
				if slot := (side.Slot + Slots - back) % Slots; age+dropped[slot] < window {
					t.Fatalf("slot %d of %+v is dropped %v after the merge", slot, side, dropped[slot])
				}
			}
		}
	})
}

func TestOnlyRangesWithNoRoleCutOrLeadMerge(t *testing.T) {
	e := &Evaluator{now: Time{Wall: 100}}
	for name, other := range map[string]Meta{
		"a home":    {Span: Span{Role: Role{Mode: Home}}},
		"a standby": {Span: Span{Role: Role{Mode: Following}}},
		"a backup":  {Span: Span{Cut: Cut{At: 1}}},
		"a lead":    {Time: 101},
	} {
		if e.CanAbsorb(other) || New(nil, e.bounds, other, Limits{}, e.now).CanAbsorb(Meta{}) {
			t.Errorf("%s does not prevent a merge", name)
		}
	}
	if !e.CanAbsorb(Meta{Time: 100}) {
		t.Error("two plain ranges cannot merge")
	}
}
