package eval_test

import (
	"encoding/hex"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/model/release"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

func hold(key, value string) kv.Op {
	return kv.Op{Kind: kv.Put, Key: []byte(key), Value: []byte(value), TTL: time.Second}
}

// overflow makes the home give up its slowest follower. It writes only the key "filler".
func (r copyRig) overflow() {
	for range 5 {
		r.write("filler", strings.Repeat("x", 300<<10))
	}
}

// confirm has a follower say that it has the entries up to a clock, late enough for the home to trim them.
func (r copyRig) confirm(follower keyspace.TableID, clock kv.Timestamp) {
	r.wait(time.Second)
	r.pull(eval.Pull{Follower: follower, Copied: clock})
}

func (r copyRig) sweepExpired() {
	r.wait(time.Minute)
	for due := true; due; r.catchUp() {
		due, _ = r.sweep()
	}
}

func describeWrite(key, value []byte, deleted bool) string {
	if deleted {
		return "-" + string(key)
	}
	return fmt.Sprintf("%s=%.8s", key, value)
}

// logged returns all that the store has in the delete log.
func (r copyRig) logged() (all []string) {
	for slot := range eval.DeleteSlots {
		for c, err := range r.store.LoggedDeletes(wholeCopy, slot, eval.Change{}) {
			r.must(err)
			all = append(all, describeWrite(c.Key, c.Row.Value, c.Deleted))
		}
	}
	slices.Sort(all)
	return all
}

// dropped retires the range, and returns a salvage's writes in their order, without the filler.
func (r copyRig) dropped(s eval.Salvage) (writes []fleet.DroppedWrite, lacksDeletes bool) {
	r.assign(eval.Role{Epoch: 9, Revision: 99, Mode: eval.Retired})
	s.Bounds = wholeCopy
	for more := true; more; more = len(s.Place) > 0 {
		answer, _ := control[eval.Salvaged](r, eval.Control{Salvage: &s})
		writes = append(writes, answer.Writes...)
		lacksDeletes, s.Place = lacksDeletes || answer.LacksDeletes, answer.Place
	}
	return slices.DeleteFunc(writes, func(w fleet.DroppedWrite) bool { return string(w.Key) == "filler" }), lacksDeletes
}

func (r copyRig) mustDrop(s eval.Salvage, want ...string) {
	r.t.Helper()
	writes, _ := r.dropped(s)
	var got []string
	for _, w := range writes {
		got = append(got, describeWrite(w.Key, w.Value, w.Deleted))
	}
	if !slices.Equal(got, want) {
		r.t.Errorf("the salvage lists %q, and not %q", got, want)
	}
}

// An outage records what a home does while its standby falls behind.
type outage struct {
	copyRig
	writes []fleet.DroppedWrite // Those that a client could see.
	owed   map[kv.Version]bool  // The versions that a salvage must list if they are beyond its cut.
	last   map[string]fleet.DroppedWrite
}

func (o *outage) note(key string, value []byte, version kv.Version, expires bool) {
	w := fleet.DroppedWrite{Key: []byte(key), Value: value, Deleted: value == nil, Version: version}
	if expires {
		w.Expires = o.now.Wall.Add(time.Second)
	}
	old := o.last[key]
	if overwritten := !w.Deleted && !old.Deleted && (old.Expires == 0 || old.Expires > o.now.Wall); overwritten {
		delete(o.owed, old.Version)
	}
	o.writes, o.owed[version], o.last[key] = append(o.writes, w), true, w
}

// runBatch runs commands that each change one key, and so have a version of their own.
func (o *outage) runBatch(t *rapid.T) {
	o.wait(time.Millisecond)
	o.leader.Begin(o.now)
	for range rapid.IntRange(1, 4).Draw(t, "commands") {
		key, value := fmt.Sprint("key-", rapid.IntRange(0, 2).Draw(t, "key")), fmt.Sprint(len(o.writes))
		ops := rapid.SampledFrom([][]kv.Op{{put(key, value)}, {hold(key, value)}, {remove(key)}}).Draw(t, "ops")
		cmd := command(append(ops, put("filler", ""))...) // Its item has the version.
		result, err := o.leader.Run(&cmd, keyspace.PositionOf([]byte(key)), false)
		o.must(err)
		if result.Items[0].Found {
			o.note(key, ops[0].Value, result.Items[1].Version, ops[0].TTL != 0)
		}
	}
	o.seal()
	o.catchUp()
}

func TestASalvageListsEveryDeleteAndEveryLastValueWhateverOverflowed(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := copyRig{newRig(t)}
		defer r.close()
		r.state.Range.Bounds = wholeCopy
		r.elect()
		r.assign(eval.Role{Epoch: 1, Revision: 1, Mode: eval.Home}, standbyCopy)
		o := outage{copyRig: r, owed: map[kv.Version]bool{}, last: map[string]fleet.DroppedWrite{}}
		cut, clocks := r.state.Meta.Clock, []kv.Timestamp{r.state.Meta.Clock}
		t.Repeat(map[string]func(*rapid.T){
			"":         func(*rapid.T) { clocks = append(clocks, r.state.Meta.Clock) },
			"write":    o.runBatch,
			"again":    o.runBatch,
			"overflow": func(*rapid.T) { r.overflow() },
			"expire":   func(*rapid.T) { r.wait(2 * time.Second) },
			"sweep":    func(*rapid.T) { r.sweepExpired() },
			"elect":    func(*rapid.T) { r.elect() },
			"confirm": func(t *rapid.T) {
				if !r.standbyIsLost() {
					cut = max(cut, rapid.SampledFrom(clocks).Draw(t, "copied"))
					r.confirm(standbyCopy, cut)
				}
			},
		})
		listed, lacksDeletes := r.dropped(eval.Salvage{Cut: cut})
		if lacksDeletes {
			t.Errorf("the salvage needs a comparison")
		}
		newest := map[string]kv.Version{}
		for _, w := range listed {
			isIt := func(made fleet.DroppedWrite) bool { return reflect.DeepEqual(made, w) }
			if w.Version <= max(cut, newest[string(w.Key)]) || !slices.ContainsFunc(o.writes, isIt) {
				t.Errorf("%+v was kept, is out of order, or was never written", w)
			}
			newest[string(w.Key)] = w.Version
			delete(o.owed, w.Version)
		}
		for _, w := range o.writes {
			if w.Version > cut && o.owed[w.Version] {
				t.Errorf("the salvage leaves out %+v", w)
			}
		}
	})
}

func TestOnlyAStandbyThatHasTheDeletesTrimsThem(t *testing.T) {
	r := newHome(t, standbyCopy)
	for i := range 5 {
		r.write("k", "v")
		copied := r.batch(command(remove("k")))[0].Clock
		r.write(fmt.Sprint("next-", i), "v")
		r.confirm(standbyCopy, copied)
	}
	if logged := r.logged(); len(logged) > 0 {
		t.Fatalf("beside a healthy standby, the log has %q", logged)
	}

	r.batch(command(remove("next-0")))
	r.overflow()
	r.assign(eval.Role{Epoch: 1, Revision: 2, Mode: eval.Home}, standbyCopy, incomingCopy)
	r.confirm(incomingCopy, r.write("k", "v").Clock)
	if logged := r.logged(); !slices.Equal(logged, []string{"-next-0"}) {
		t.Fatalf("while the lost standby can still be promoted, the log has %q", logged)
	}
	r.assign(eval.Role{Epoch: 1, Revision: 3, Mode: eval.Home}, incomingCopy)
	if r.confirm(incomingCopy, 0); len(r.logged()) > 0 {
		t.Errorf("once it has been replaced, the log has %q", r.logged())
	}
}

func TestTheDeleteLogStaysShortBesideAStandbyThatIsAlwaysBehind(t *testing.T) {
	r := newHome(t, standbyCopy)
	var copied kv.Timestamp
	for range 20 {
		r.write("k", "v")
		next := r.batch(command(remove("k")))[0].Clock
		r.confirm(standbyCopy, copied)
		copied = next
	}
	if logged := r.logged(); len(logged) > 3*2 {
		t.Errorf("the standby lacks one round, and the log has %q", logged)
	}
}

// A stream's watermark can lie among the versions of an entry, which the standby then lacks as a whole.
func TestASalvageListsTheDeletesOfAnEntryThatStraddlesItsCut(t *testing.T) {
	r := newHome(t, standbyCopy)
	r.write("{t}voucher", "v")
	results := r.batch(command(put("{t}order", "paid"), remove("{t}voucher")), command(put("filler", "")), command(put("filler", "")))
	first := results[0].Items[0].Version
	r.confirm(standbyCopy, first+1)
	r.batch(command(remove("{t}order")))
	r.overflow()
	boundary := fleet.BoundaryEntry{First: wholeCopy.First, Last: wholeCopy.Last, From: first, At: results[2].Clock}
	r.mustDrop(eval.Salvage{Cut: first + 1, BoundaryEntries: []fleet.BoundaryEntry{boundary}}, "-{t}voucher", "{t}order=paid", "-{t}order")
}

func TestASalvageLeavesOutWhatATransactionUndid(t *testing.T) {
	r := newHome(t, standbyCopy)
	cut := r.write("{t}replaced", "old").Clock
	r.confirm(standbyCopy, cut)
	r.batch(command(remove("{t}replaced"), put("{t}replaced", "new"), put("{t}brief", "unseen"), remove("{t}brief")))
	r.write("{t}replaced", "newer")
	r.overflow()
	r.mustDrop(eval.Salvage{Cut: cut}, "-{t}brief", "{t}replaced=newer")
}

func (r copyRig) assignBesideFallback(epoch fleet.Epoch, revision fleet.Revision) {
	role := eval.Role{Epoch: epoch, Revision: revision, Mode: eval.Home}
	control[eval.Assigned](r, eval.Control{Assign: &eval.Assign{Bounds: wholeCopy, Role: role, HasFallback: true}})
}

func TestAHomeWithNoFollowerLogsDeletesForItsFallback(t *testing.T) {
	r := newHome(t, standbyCopy)
	r.confirm(standbyCopy, r.write("{t}voucher", "v").Clock)
	r.batch(command(remove("{t}voucher")))
	r.assignBesideFallback(2, 2) // An adoption.
	r.batch(command(put("{t}order", "paid")), command(remove("{t}order")), command(put("{t}order", "again")))
	r.mustDrop(eval.Salvage{Stray: true, Whole: true}, "-{t}voucher", "{t}order=paid", "-{t}order", "{t}order=again")
}

func TestARangeThatNoCopyCanReplaceKeepsNoDeleteLog(t *testing.T) {
	for name, role := range map[string]eval.Role{
		"a home alone": {Epoch: 1, Revision: 3, Mode: eval.Home},
		"a standby":    {Epoch: 2, Revision: 3, Mode: eval.Following, Source: 7},
	} {
		r := newHome(t, standbyCopy)
		r.assignBesideFallback(1, 2)
		r.batch(command(put("a", "v")), command(put("b", "v")), command(remove("a")))
		if len(r.logged()) == 0 {
			t.Fatal("nothing was logged")
		}
		r.assign(role)
		if r.batch(command(remove("b"))); len(r.logged()) > 0 {
			t.Errorf("%s keeps %q", name, r.logged())
		}
	}
}

// The range is as an earlier release left it, with a delete in its backlog and no log.
func TestASalvageStillComparesForTheDeletesFromBeforeTheLog(t *testing.T) {
	for _, overflows := range []bool{false, true} {
		r := newHome(t, standbyCopy)
		cut := r.write("{t}earlier", "v").Clock
		r.state.Meta.Span.DeleteLog = eval.DeleteLog{}
		r.elect()
		r.batch(command(remove("{t}earlier")), command(put("{t}later", "v")))
		r.assign(r.state.Meta.Span.Role, standbyCopy)
		r.batch(command(remove("{t}later")))
		want := []string{"-{t}earlier", "-{t}later"}
		if overflows {
			r.overflow()
			want = want[1:]
		}
		r.mustDrop(eval.Salvage{Cut: cut, Stray: true}, slices.Concat(want[len(want)-1:], want[:len(want)-1])...)
		if _, lacksDeletes := r.dropped(eval.Salvage{Cut: cut}); lacksDeletes != overflows {
			t.Errorf("the backlog overflowed: %v; the salvage compares: %v", overflows, lacksDeletes)
		}
	}
}

func TestADeleteFreesItsValueOnAFullDisk(t *testing.T) {
	r := newHome(t, standbyCopy)
	r.write("k", "v")
	r.leader.Begin(r.now)
	cmd := command(remove("k"))
	result, err := r.leader.Run(&cmd, cmd.Position(), true)
	r.must(err)
	r.seal()
	if r.catchUp(); result.Code != kv.OK || !slices.Equal(r.logged(), []string{"-k"}) {
		t.Errorf("got %v, and the log has %q", result.Code, r.logged())
	}
}

// Seal asserts that each entry is within its limit.
func TestLargeRowsGoInTheDeleteLogWithinTheLimitOfAnEntry(t *testing.T) {
	r := newHome(t, standbyCopy)
	large := strings.Repeat("x", kv.MaxValueSize)
	var deletes []kv.Op
	for i := range 8 {
		r.write(fmt.Sprint("{t}order-", i), large)
		deletes = append(deletes, remove(fmt.Sprint("{t}order-", i)))
		r.batch(command(hold(fmt.Sprint("hold-", i), large)))
	}
	if result := r.batch(command(deletes...))[0]; result.Code != kv.OK {
		t.Fatalf("the standby's lag made a request illegal: %+v", result)
	}
	r.sweepExpired()
	r.overflow()
	counts := map[string]int{}
	writes, _ := r.dropped(eval.Salvage{})
	for _, w := range writes {
		counts[describeWrite(w.Key[:len(w.Key)-2], w.Value, w.Deleted)]++
	}
	if want := map[string]int{"-{t}order": 8, "{t}order=xxxxxxxx": 4, "hold=xxxxxxxx": 8}; !reflect.DeepEqual(counts, want) {
		t.Errorf("the salvage lists %v, and not %v", counts, want)
	}
}

func TestAFollowerIsNotSentTheRowsOfTheDeleteLog(t *testing.T) {
	r := newHome(t, standbyCopy)
	written := r.write("k", noise(0, 100<<10)).Clock
	r.batch(command(remove("k")))
	pull := eval.Pull{Bounds: wholeCopy, Epoch: 1, Follower: standbyCopy, Limit: 1 << 20}
	_, both := control[eval.Pulled](r, eval.Control{Pull: &pull})
	pull.After = written
	if _, second := control[eval.Pulled](r, eval.Control{Pull: &pull}); len(both) < 50<<10 || len(second) > 1<<10 {
		t.Errorf("the write and the delete take %d bytes, and the delete %d", len(both), len(second))
	}
}

// After a failover, Row.Carried says only whether a key is older than that. A home that moved away later may have had others.
func TestAComparisonOffersAStrayTheRewrittenKeysThatAreNewerThanAFailover(t *testing.T) {
	r := newCopyRig(t)
	r.assign(eval.Role{Epoch: 2, Revision: 1, Mode: eval.Home, LossEpoch: 2})
	r.write("k", "v")
	r.assign(eval.Role{Epoch: 3, Revision: 2, Mode: eval.Home, LossEpoch: 2, LossBegan: start})
	r.write("k", "rewritten")
	for retired, want := range map[fleet.Epoch]int{1: 0, 2: 1} {
		list := eval.ListKeys{Comparison: eval.Comparison{Retired: retired, Home: 3}, Bounds: wholeCopy, Stray: true}
		if answer, _ := control[eval.KeyList](r, eval.Control{ListKeys: &list}); len(answer.Keys) != want {
			t.Errorf("a copy of epoch %d is offered %+v", retired, answer.Keys)
		}
	}
}

// Logs on disk hold these bytes.
func TestDeleteLogFormatIsStable(t *testing.T) {
	const want = "c801c80100000000000000818080200000000000000000000000000000000000b40100000000071309148006010000000000000006016203000000000100000000000000050161000290030176"
	effects := eval.Effects{Meta: eval.Meta{Clock: 100}, Changes: sampleEffects.Changes[1:]}
	effects.Meta.Span = eval.Span{
		Role: eval.Role{Mode: eval.Home}, Backlog: eval.Backlog{Floor: 90},
		DeleteLog: eval.DeleteLog{Open: true, Floor: 80, Slot: 1, Newest: [...]kv.Version{85, 100}},
	}
	effects.DeleteLog = eval.DeleteLogEffects{Clear: [...]bool{false, true}, Add: true, Gone: sampleEffects.Changes[:1]}
	encoded := eval.AppendEffects(nil, &effects)
	if got := hex.EncodeToString(encoded); got != want {
		t.Errorf("got %s, want %s", got, want)
	}
	var back eval.Effects
	if err := back.Parse(encoded); err != nil || !reflect.DeepEqual(back, effects) {
		t.Errorf("read back as %+v, with error %v", back, err)
	}
}

func TestADeleteLogGivesWayOnlyAfterTheBacklogAndTheSalvageSaysSo(t *testing.T) {
	release.Advance(release.Stage{Active: release.Protocol15})
	const size, share = 10 << 10, 100 << 10
	for sessions, lacks := range map[int]bool{8: false, 40: true} {
		r := newHome(t, standbyCopy)
		cut := r.state.Meta.Clock
		for i := range sessions {
			r.batch(command(hold(fmt.Sprint("session-", i), strings.Repeat("x", size))))
			r.leader.SetBacklogShare(share)
			r.sweepExpired()
			if logged := len(r.logged()) * size; logged > share+size {
				t.Fatalf("after %d sessions, the log has %d bytes", i, logged)
			}
		}
		writes, _ := r.dropped(eval.Salvage{Cut: cut})
		answer, _ := control[eval.Salvaged](r, eval.Control{Salvage: &eval.Salvage{Bounds: wholeCopy, Cut: cut}})
		if !answer.Partial || answer.LacksRemoved != lacks || answer.LacksDeletes != lacks || (len(writes) < sessions) != lacks {
			t.Errorf("of %d sessions, the salvage lists %d, and lacks removed keys: %v", sessions, len(writes), answer.LacksRemoved)
		}
	}
}

func TestTheSweepOfExhaustedDisksMovesNoValueToTheDeleteLog(t *testing.T) {
	r := newHome(t, standbyCopy)
	cut := r.state.Meta.Clock
	r.batch(command(hold("session", "v")))
	r.overflow()
	r.leader.SetThrift(eval.Stalled)
	if r.sweepExpired(); len(r.expiring()) != 1 {
		t.Fatal("a row was swept with no room to compact it away")
	}
	r.leader.SetThrift(eval.Sparing)
	if r.sweepExpired(); len(r.expiring())+len(r.logged()) > 0 {
		t.Errorf("the range still has %q, and its log %q", r.expiring(), r.logged())
	}
	r.dropped(eval.Salvage{Cut: cut})
	if answer, _ := control[eval.Salvaged](r, eval.Control{Salvage: &eval.Salvage{Bounds: wholeCopy, Cut: cut}}); !answer.LacksRemoved {
		t.Error("the salvage does not say that it lacks the session")
	}
}
