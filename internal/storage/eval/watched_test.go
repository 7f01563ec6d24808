package eval_test

import (
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

func expectUnknown(t *testing.T, got kv.Result) {
	t.Helper()
	if got.Code != kv.TooOld || got.Duplicate {
		t.Fatalf("got %+v; want the outcome to be unknown", got)
	}
}

func TestAStartWithTheClocksAheadFreesNoOwnID(t *testing.T) {
	for name, putRight := range map[string]func(*rig){
		"while it runs": func(r *rig) { r.now.Wall = r.now.Wall.Add(-day) },
		"by a restart":  func(r *rig) { r.restart(-day) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			defer r.close()
			expectStock(t, r.answer(restock), "100", false)
			for range 4 { // That would be enough to drop every slot.
				r.restart(day / 4)
				r.answer(command(put("other", "v")))
			}
			expectUnknown(t, r.answer(restock))
			putRight(r)
			r.idle(12 * time.Hour)
			expectStock(t, r.answer(restock), "100", true)
			r.idle(time.Hour)
			expectStock(t, r.answer(restock), "200", false)
		})
	}
}

func TestALongOutageSwallowsNoNewUseOfAnOwnID(t *testing.T) {
	r := newRig(t)
	defer r.close()
	r.answer(restock)
	r.idle(5 * time.Hour)
	r.restart(19 * time.Hour)
	expectUnknown(t, r.answer(restock))

	later := withOwnID("after the outage", restock.Ops...)
	expectStock(t, r.answer(later), "200", false)
	r.idle(8 * time.Hour)
	expectStock(t, r.answer(later), "200", true)
	expectStock(t, r.answer(restock), "300", false)
}

func TestADailyOwnIDIsFreeThoughItsQuietRangeRestarts(t *testing.T) {
	r := newRig(t)
	defer r.close()
	r.answer(restock)
	for range 4 {
		r.idle(6*time.Hour - 10*time.Minute)
		r.restart(10 * time.Minute)
	}
	expectStock(t, r.answer(restock), "200", false)
	r.idle(day)
	if entries := r.idle(day); entries > 0 {
		t.Errorf("a range whose records have all gone made %d entries", entries)
	}
}

func TestAStandbyThatStartsWithItsClocksAheadKeepsItsOwnIDs(t *testing.T) {
	p := newCopyPair(t, 0)
	p.home.batch(restock)
	p.ship(false)
	p.standby.restart(day)
	p.home.write("other", "v")
	p.ship(false)
	p.standby.now.Wall = p.standby.now.Wall.Add(-day)
	p.promote()
	expectStock(t, p.standby.batch(restock)[0], "100", true)
}

// The two records of a large answer are in different rings, so they may come in different pages of a backfill.
func TestAStandbyPrefersAWholeAnswerToAShortOneThatCameLater(t *testing.T) {
	p := newCopyPair(t, 0)
	p.home.write("{t}page", strings.Repeat("x", 4096))
	visit := withOwnID("visit", get("{t}page"), put("{t}page", "small"))
	p.home.batch(visit)
	records := p.ship(false)
	p.standby.wait(time.Second)
	short := eval.AppendShipment(nil, p.shipped+1, p.after, &eval.Effects{Retries: records[1:]})
	p.standby.batch(eval.Control{Apply: &eval.Apply{Bounds: wholeCopy, Epoch: 1, Stream: 1}}.Command(wholeCopy, short))
	p.promote()
	if again := p.standby.batch(visit)[0]; again.Code != kv.OK || len(again.Items[0].Value) != 4096 {
		t.Errorf("the standby answered the repeat with %v: %s", again.Code, again.Detail)
	}
}

// Whatever the clocks say, an ID is applied again only after its window. If they never hide an outage, no use that comes
// over 13 hours after the last is taken for a repeat.
func TestNoClockFreesAnOwnIDEarly(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := newRig(t)
		defer r.close()
		sizes := rapid.SampledFrom([]time.Duration{time.Second, 2 * time.Minute, 5 * time.Hour, 14 * time.Hour, 400 * day})
		var sinceUse time.Duration
		clocksWereRight := true
		r.answer(restock)
		t.Repeat(map[string]func(*rapid.T){
			"idle": func(t *rapid.T) {
				d := time.Duration(rapid.IntRange(1, 300).Draw(t, "minutes")) * time.Minute
				r.idle(d)
				sinceUse += d
			},
			"outage": func(t *rapid.T) {
				d := min(sizes.Draw(t, "length"), day)
				r.restart(d)
				sinceUse += d
			},
			"step": func(t *rapid.T) {
				by := sizes.Draw(t, "by") * rapid.SampledFrom([]time.Duration{-1, 1}).Draw(t, "sign")
				clocksWereRight = false
				if rapid.Bool().Draw(t, "seen") {
					r.now.Wall = r.now.Wall.Add(by)
				} else {
					r.restart(by)
				}
			},
			"elect": func(*rapid.T) { r.elect() },
			"write": func(*rapid.T) { r.answer(command(put("other", "v"))) },
			"use": func(t *rapid.T) {
				switch got := r.answer(restock); {
				case got.Code == kv.TooOld:
					if clocksWereRight && sinceUse < 13*time.Hour {
						t.Fatalf("a repeat after %v was refused", sinceUse)
					}
				case got.Duplicate:
					if clocksWereRight && sinceUse > 13*time.Hour {
						t.Fatalf("a use after %v was taken for a repeat", sinceUse)
					}
				case sinceUse < 13*time.Hour:
					t.Fatalf("a repeat after %v got %+v", sinceUse, got)
				default:
					sinceUse = 0
				}
			},
		})
	})
}
