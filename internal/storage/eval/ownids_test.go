package eval_test

import (
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

func withOwnID(id string, ops ...kv.Op) kv.Command {
	return kv.Command{ID: kv.ParseRequestID(id), Ops: ops}
}

var restock = withOwnID("daily-restock", kv.Op{Kind: kv.Add, Key: []byte("{t}stock"), By: 100})

// answer runs one command, and has the store take it in.
func (r *rig) answer(cmd kv.Command) kv.Result {
	results, _ := r.run(cmd)
	r.catchUp()
	return results[0]
}

// idle lets time pass with no requests, and counts the entries that the range makes by itself.
func (r *rig) idle(d time.Duration) (entries int) {
	for range d / time.Minute {
		r.wait(time.Minute)
		if _, effects := r.sweep(); effects != nil {
			entries++
		}
		r.catchUp()
	}
	return entries
}

func expectStock(t *testing.T, got kv.Result, stock string, duplicate bool) {
	t.Helper()
	if got.Code != kv.OK || string(got.Items[0].Value) != stock || got.Duplicate != duplicate {
		t.Fatalf("got %+v; want a stock of %s, and duplicate to be %v", got, stock, duplicate)
	}
}

func expectFirstAnswer(t *testing.T, got, first kv.Result) {
	t.Helper()
	if first.Duplicate = true; !reflect.DeepEqual(got, first) {
		t.Fatalf("a repeat got %.300s; want %.300s", fmt.Sprint(got), fmt.Sprint(first))
	}
}

func TestAnOwnIDIsRememberedFor12HoursAndIsFreeTheNextDay(t *testing.T) {
	for name, passAnHour := range map[string]func(*rig){
		"quiet":       func(r *rig) { r.idle(time.Hour) },
		"new leaders": func(r *rig) { r.wait(time.Hour); r.elect() },
		"busy": func(r *rig) {
			for range 12 {
				r.wait(5 * time.Minute)
				r.answer(command(put("other", "v")))
			}
			r.must(r.store.Spill())
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			defer r.close()
			for _, stock := range []string{"100", "200", "300"} {
				expectStock(t, r.answer(restock), stock, false)
				for hour := 1; hour <= 14; hour++ {
					if passAnHour(r); hour <= 12 {
						expectStock(t, r.answer(restock), stock, true)
					}
				}
			}
		})
	}
}

// A copyPair is a home and its standby, between which the test is the stream.
type copyPair struct {
	home, standby copyRig
	shipped       uint64
	after         kv.Timestamp
}

var followingEpoch1 = eval.Role{Epoch: 1, Revision: 1, Mode: eval.Following, Source: 1}

func newCopyPair(t *testing.T, standbyAhead time.Duration) *copyPair {
	p := &copyPair{home: newHome(t, standbyCopy), standby: newCopyRig(t)}
	p.standby.now.Wall = p.standby.now.Wall.Add(standbyAhead)
	p.standby.elect()
	p.standby.assign(followingEpoch1)
	return p
}

func (p *copyPair) wait(d time.Duration) {
	p.home.wait(d)
	p.standby.wait(d)
}

// ship sends the home's new entries, and then a backfill if one is wanted.
func (p *copyPair) ship(backfill bool) (records []eval.Retry) {
	pull := eval.Pull{Bounds: wholeCopy, Epoch: 1, Follower: standbyCopy, After: p.after, Limit: 1 << 20, Now: p.standby.now.Wall}
	if backfill {
		pull.Page = &wholeCopy
	}
	answer, deflated := control[eval.Pulled](p.home, eval.Control{Pull: &pull})
	entries, err := eval.Inflate(deflated)
	p.home.must(err)
	p.after = answer.To
	for reader := codec.NewReader(entries); reader.More(); {
		var effects eval.Effects
		p.home.must(effects.Parse(reader.Bytes()))
		records = append(records, effects.Retries...)
		p.shipped++
		shipment := eval.AppendShipment(nil, p.shipped, effects.Meta.Clock, &effects)
		p.standby.batch(eval.Control{Apply: &eval.Apply{Bounds: wholeCopy, Epoch: 1, Stream: 1}}.Command(wholeCopy, shipment))
	}
	p.standby.must(p.standby.store.Spill())
	return records
}

func (p *copyPair) promote() {
	home := eval.Role{Epoch: 2, Revision: 2, Mode: eval.Home}
	control[eval.Assigned](p.standby, eval.Control{Assign: &eval.Assign{Bounds: wholeCopy, Role: home, Released: followingEpoch1}})
}

func TestAStandbyForgetsAnOwnIDWhenItsHomeDoes(t *testing.T) {
	for _, standbyAhead := range []time.Duration{0, day, -day} {
		t.Run(standbyAhead.String(), func(t *testing.T) {
			p := newCopyPair(t, standbyAhead)
			p.home.batch(restock)
			for range 5 {
				p.wait(time.Hour)
				p.home.write("other", "v")
			}
			p.ship(false)
			p.promote()
			for hour := 5; hour < 24; hour++ {
				atHome := p.home.batch(restock)[0]
				expectStock(t, p.standby.batch(restock)[0], string(atHome.Items[0].Value), atHome.Duplicate)
				p.wait(time.Hour + time.Second)
			}
		})
	}
}

func TestAStandbyAnswersForTheLatestUseOfAnOwnID(t *testing.T) {
	for _, backfill := range []bool{false, true} {
		// The hour of the first use decides in which slots the two records are.
		for firstUse := range 24 {
			p := newCopyPair(t, 0)
			for hour := range firstUse + 15 {
				p.wait(time.Hour)
				p.home.write("other", "v")
				if hour == firstUse || hour == firstUse+14 {
					p.home.batch(restock)
				}
				if hour == firstUse && !backfill {
					p.ship(false)
				}
			}
			p.ship(backfill)
			p.promote()
			expectStock(t, p.standby.batch(restock)[0], "200", true)
		}
	}
}

func TestALargeAnswerLeavesOnlyAShortRecord(t *testing.T) {
	r := newRig(t)
	defer r.close()
	r.answer(command(put("{t}page", strings.Repeat("x", 100<<10))))
	before := r.storedBytes()
	visit := withOwnID("visit", get("{t}page"), restock.Ops[0])
	cart := withOwnID("cart")
	for i := range 60 {
		cart.Ops = append(cart.Ops, put("{t}cart", fmt.Sprint(i)))
	}
	visited, filled := r.answer(visit), r.answer(cart)
	r.idle(retryWindow)
	expectFirstAnswer(t, r.answer(cart), filled)

	r.idle(retryWindow)
	if grown := r.storedBytes() - before; grown > 512 {
		t.Fatalf("two records and two small rows still take %d bytes", grown)
	}
	if entries := r.idle(11 * time.Hour); entries > 11 {
		t.Errorf("a range with next to no records made %d entries in 11 idle hours", entries)
	}
	expectFirstAnswer(t, r.answer(visit), visited)
	r.answer(command(put("{t}page", "another")))
	for _, cmd := range []kv.Command{visit, cart} {
		if results, effects := r.run(cmd); results[0].Code != kv.TooOld || !results[0].Duplicate || effects != nil {
			t.Errorf("a repeat whose answer is gone got %+v, with the effects %+v", results[0], effects)
		}
	}
}

func TestAQuietStandbyDropsItsLargeRecords(t *testing.T) {
	p := newCopyPair(t, 0)
	p.home.write("{t}page", strings.Repeat("x", 100<<10))
	p.home.batch(withOwnID("visit", get("{t}page"), put("{t}page", "small")))
	p.ship(false)
	held := p.standby.storedBytes()
	p.standby.idle(2 * retryWindow)
	if left := p.standby.storedBytes(); held < 100<<10 || left > 512 {
		t.Errorf("the standby had %d bytes, and still has %d", held, left)
	}
}

func TestWritesThatChangeNothingShareOneCopyOfALargeValue(t *testing.T) {
	large, other := strings.Repeat("x", 100<<10), strings.Repeat("y", 100<<10)
	ifAbsent := kv.Op{Kind: kv.Put, Key: []byte("{t}big"), If: kv.Condition{Test: kv.IfAbsent}}
	remove := func(key string) kv.Op { return kv.Op{Kind: kv.Delete, Key: []byte(key)} }
	for name, c := range map[string]struct {
		ops     []kv.Op
		unblock kv.Op // After this, they would change something.
	}{
		"a failed condition":  {[]kv.Op{ifAbsent}, remove("{t}big")},
		"a delete of nothing": {[]kv.Op{get("{t}big"), remove("{t}none")}, put("{t}none", "v")},
	} {
		for _, id := range []kv.RequestID{kv.ParseRequestID("mine"), {Born: start, Session: 1, Seq: 1}} {
			t.Run(name, func(t *testing.T) {
				r, cmd := newRig(t), kv.Command{ID: id, Ops: c.ops}
				defer r.close()
				r.answer(command(put("{t}big", large)))
				r.answer(withOwnID("earlier", c.ops...))
				before := r.storedBytes()
				r.idle(4 * time.Minute)
				first := r.answer(cmd)
				if grown := r.storedBytes() - before; grown > 256 || string(first.Items[0].Value) != large {
					t.Fatalf("it stored %d bytes, and answered with %d", grown, len(first.Items[0].Value))
				}
				r.answer(command(put("{t}big", other), c.unblock))
				r.idle(retryWindow)
				r.elect()
				expectFirstAnswer(t, r.answer(cmd), first)

				r.idle(retryWindow)
				if results, effects := r.run(cmd); results[0].Code != kv.TooOld && results[0].Code != kv.IDReused || results[0].Duplicate || effects != nil {
					t.Errorf("once the value was gone, a repeat got %+v, with the effects %+v", results[0], effects)
				}
			})
		}
	}
}

func TestARepeatShowsTheLargeValueThatOnlyItsOwnRequestHad(t *testing.T) {
	r := newRig(t)
	defer r.close()
	cmd := withOwnID("mine", put("k", strings.Repeat("x", 4096)), kv.Op{Kind: kv.Check, Key: []byte("k"), If: kv.Condition{Test: kv.IfAbsent}})
	first := r.answer(cmd)
	r.answer(command(put("k", strings.Repeat("y", 4096))))
	expectFirstAnswer(t, r.answer(cmd), first)
}

func TestAStandbyKeepsALargeValueForAsLongAsTheRecordsThatShareIt(t *testing.T) {
	for ahead := time.Duration(0); ahead < retryWindow/2; ahead += time.Minute {
		p := newCopyPair(t, 0)
		p.home.write("{t}big", strings.Repeat("x", 100<<10))
		p.ship(false)
		p.standby.idle(ahead) // Its slots turn at other times than the home's.
		p.home.wait(ahead)
		p.home.elect()
		ifAbsent := kv.Op{Kind: kv.Put, Key: []byte("{t}big"), If: kv.Condition{Test: kv.IfAbsent}}
		pass := func(d time.Duration) {
			for ; d > 0; d -= time.Minute {
				p.home.idle(time.Minute)
				p.standby.idle(time.Minute)
				p.home.write("{t}other", "v")
				p.ship(false)
			}
		}
		p.home.batch(withOwnID("first", ifAbsent))
		pass(4 * time.Minute)
		p.home.batch(withOwnID("last", ifAbsent))
		p.home.write("{t}big", "replaced")
		pass(retryWindow - time.Minute)
		p.promote()
		if again := p.standby.batch(withOwnID("last", ifAbsent))[0]; !again.Duplicate || len(again.Items[0].Value) != 100<<10 {
			t.Errorf("a standby whose slots were %v older answered the repeat with %v: %s", ahead, again.Code, again.Detail)
		}
	}
}

// A page of a backfill can have this many records, and comes after the pages that have their values.
func TestAStandbyTakesAShipmentWhoseRecordsShareManyValues(t *testing.T) {
	const orders, perBatch = 7000, 250
	p := newCopyPair(t, 0)
	var page eval.Effects
	for first := 0; first < orders; first += perBatch {
		var puts, repeats []kv.Command
		for i := first; i < first+perBatch; i++ {
			put := kv.Op{Kind: kv.Put, Key: fmt.Append(nil, i), Value: fmt.Appendf(nil, "%2000d", i), If: kv.Condition{Test: kv.IfAbsent}}
			puts, repeats = append(puts, kv.Command{Ops: []kv.Op{put}}), append(repeats, withOwnID(fmt.Sprint(i), put))
		}
		p.home.pull(eval.Pull{Follower: standbyCopy, After: p.after, Copied: p.after}) // This frees the backlog.
		p.home.batch(puts...)
		p.ship(false)
		p.home.batch(repeats...)
		for _, retry := range p.ship(false) {
			if retry.Lasting {
				page.Retries = append(page.Retries, retry)
			}
		}
	}
	if len(page.Retries) != orders {
		t.Fatalf("the home shipped %d records", len(page.Retries))
	}
	apply := eval.Control{Apply: &eval.Apply{Bounds: wholeCopy, Epoch: 1, Stream: 1}}.Command(wholeCopy, eval.AppendShipment(nil, p.shipped+1, p.after, &page))
	var applied eval.Applied
	for attempts := 0; !applied.Done; attempts++ {
		if attempts == 10 {
			t.Fatalf("the standby has not taken the shipment in %d attempts", attempts)
		}
		_, err := eval.ParseAnswer(p.standby.batch(apply)[0], &applied)
		p.standby.must(err)
	}
}

func TestAStandbyIsSentASharedValueAgainAfterAQuietTime(t *testing.T) {
	const size = 9 << 10 // One copy is too little for a range to turn its slots for, and the standby's two are enough.
	p := newCopyPair(t, 0)
	p.home.write("{t}big", strings.Repeat("x", size))
	ifAbsent := kv.Op{Kind: kv.Put, Key: []byte("{t}big"), If: kv.Condition{Test: kv.IfAbsent}}
	p.home.batch(withOwnID("first", ifAbsent))
	p.home.batch(withOwnID("second", ifAbsent))
	p.ship(false)
	for d := time.Duration(0); d < 2*retryWindow; d += time.Minute {
		p.home.idle(time.Minute)
		p.standby.idle(time.Minute)
	}
	p.home.batch(withOwnID("last", ifAbsent))
	p.home.write("{t}big", "replaced")
	p.ship(false)
	p.promote()
	if again := p.standby.batch(withOwnID("last", ifAbsent))[0]; !again.Duplicate || len(again.Items[0].Value) != size {
		t.Errorf("the standby answered the repeat with %v: %s", again.Code, again.Detail)
	}
}
