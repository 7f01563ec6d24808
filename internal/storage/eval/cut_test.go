package eval_test

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
	"github.com/cellstone/cellstone/internal/storage/store"
)

// step takes a step, with a fence that holds no load back.
func (r *rig) step(s eval.Step, in ...eval.Keyed) (report eval.Report, out []eval.Keyed) {
	s.Fence = eval.Fence{Last: math.MaxUint64, Clock: kv.MaxTimestamp}
	return r.stepAsGiven(s, in...)
}

func (r *rig) stepAsGiven(s eval.Step, in ...eval.Keyed) (report eval.Report, out []eval.Keyed) {
	var encoded []byte
	for _, row := range in {
		encoded = eval.AppendBackedUp(encoded, row)
	}
	s.Bounds = keyspace.Bounds{Table: table, First: s.Bounds.First, Last: r.state.Range.Bounds.Last}
	results, _ := r.run(s.Command(encoded))
	encoded, err := eval.ParseAnswer(results[0], &report)
	r.must(err)
	out, err = eval.ParseBackedUp(encoded)
	r.must(err)
	return report, out
}

func (r *rig) expect(want eval.Verdict, s eval.Step) {
	r.t.Helper()
	if report, _ := r.step(s); report.Verdict != want {
		r.t.Fatalf("%+v: got %s, want %s", s, report.Verdict, want)
	}
}

// buffer is catchUp, but leaves the entries in the store's memory.
func (r *rig) buffer() {
	for _, entry := range r.pending {
		r.state.Index, r.state.Meta = r.state.Index+1, eval.ReadMeta(codec.NewReader(entry))
		r.must(r.store.Apply([]store.Update{{State: r.state, Effects: [][]byte{entry}}}))
	}
	r.pending = nil
	r.leader.Stored(r.state.Index)
}

// readCut calls between before each step.
func (r *rig) readCut(backup uint64, at kv.Timestamp, between func()) map[string]string {
	rows := map[string]string{}
	for s := (eval.Step{Verb: eval.Read, Backup: backup, At: at}); ; {
		between()
		report, page := r.step(s)
		for _, row := range page {
			if _, again := rows[string(row.Key)]; again {
				r.t.Fatalf("%s came twice", row.Key)
			}
			rows[string(row.Key)] = string(row.Value)
		}
		switch {
		case report.Verdict == eval.Early:
			r.buffer()
		case report.Verdict != eval.Done:
			r.t.Fatalf("a read was %s", report.Verdict)
		case report.Next == nil:
			return rows
		default:
			s.Bounds.First, s.Key = report.Next.Position, report.Next.Key
		}
	}
}

func (r *rig) keptRows() (n int) {
	for _, err := range r.store.Kept(r.state.Range.Bounds, nil) {
		r.must(err)
		n++
	}
	return n
}

// disturb writes at random, and lets the range do anything that loses no write.
func disturb(t *rapid.T, r *rig, model map[string]string) {
	for range rapid.IntRange(0, 8).Draw(t, "commands") {
		tag, cmd := rapid.IntRange(0, 3).Draw(t, "tag"), kv.Command{}
		for range rapid.IntRange(1, 3).Draw(t, "ops") {
			key := fmt.Sprintf("{%d}%d", tag, rapid.IntRange(0, 3).Draw(t, "key"))
			if size := rapid.SampledFrom([]int{-1, 0, 1, 30 << 10}).Draw(t, "size"); size < 0 {
				cmd.Ops = append(cmd.Ops, kv.Op{Kind: kv.Delete, Key: []byte(key)})
				delete(model, key)
			} else {
				model[key] = strings.Repeat(rapid.StringMatching("[a-z]").Draw(t, "letter"), size)
				cmd.Ops = append(cmd.Ops, put(key, model[key]))
			}
		}
		failing := command(put(string(cmd.Ops[0].Key), "never"), kv.Op{Kind: kv.Check, Key: cmd.Ops[0].Key, If: kv.Condition{Test: kv.IfAbsent}})
		r.run(failing, cmd)
		switch rapid.IntRange(0, 4).Draw(t, "then") {
		case 1:
			r.buffer()
		case 2:
			r.catchUp()
		case 3:
			r.buffer()
			r.elect()
		}
	}
}

func TestABackupReadsTheRowsAsTheyWereAtItsCut(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r, model := newRig(t), map[string]string{}
		defer r.close()
		for backup := uint64(1); backup <= 3; backup++ {
			disturb(t, r, model)
			at := r.now.Wall.Add(time.Second)
			r.expect(eval.Done, eval.Step{Verb: eval.Mark, Backup: backup, At: at})
			disturb(t, r, model)
			r.expect(eval.Early, eval.Step{Verb: eval.Read, Backup: backup, At: at})
			want := maps.Clone(model)
			r.wait(time.Second)
			if got := r.readCut(backup, at, func() { disturb(t, r, model) }); !maps.Equal(got, want) {
				t.Fatalf("got %.4q, want %.4q", got, want)
			}
			r.expect(eval.Done, eval.Step{Verb: eval.Release, Backup: backup})
		}
		if r.buffer(); r.keptRows() > 0 {
			t.Fatal("rows are still kept")
		}
	})
}

func TestAWriteAfterOneBeyondTheCutIsBeyondItWhateverTheClocks(t *testing.T) {
	ahead, behind, at := newRig(t), newRig(t), start.Add(time.Second)
	defer ahead.close()
	defer behind.close()
	ahead.expect(eval.Done, eval.Step{Verb: eval.Mark, Backup: 1, At: at})
	behind.expect(eval.Done, eval.Step{Verb: eval.Mark, Backup: 1, At: at})
	ahead.wait(2 * time.Second)

	a, b := command(put("a", "1")), command(put("b", "1"))
	results, _ := ahead.run(a)
	ahead.leader.Annotate(&a, &results[0])
	answer := kv.ReadResult(codec.NewReader(kv.AppendResult(nil, &results[0])))
	b.Seen, b.SeenSignature = answer.Clock, answer.ClockSignature
	b = kv.ReadCommand(codec.NewReader(kv.AppendCommand(nil, &b)))
	behind.run(b)
	behind.wait(2 * time.Second)
	if first, second := ahead.readCut(1, at, func() {}), behind.readCut(1, at, func() {}); len(first)+len(second) > 0 {
		t.Errorf("the backup has %v and %v", first, second)
	}
}

// A pull in the middle of a batch raises the range's clock only as the next batch begins.
func TestAWriteComesAfterWhatItsClientHasSeenThoughAPullSharesItsBatch(t *testing.T) {
	r, seen := newHome(t, standbyCopy), start.Add(time.Second)
	pull := eval.Pull{Bounds: wholeCopy, Epoch: 1, Follower: standbyCopy, Limit: 1 << 20, AtLeast: seen}
	write := command(put("b", "1"))
	write.Seen, write.SeenSignature = seen, clockKey("ours").Sign(seen)
	results := r.batch(command(put("a", "1")), eval.Control{Pull: &pull}.Command(wholeCopy, nil), write)
	if version := results[2].Items[0].Version; version <= seen {
		t.Errorf("the write has the version %v, and its client had seen %v", version, seen)
	}
}

func TestARangeMovesUpOnlyToAClockThatItsCellHasSigned(t *testing.T) {
	r := newRig(t)
	defer r.close()
	versionAfter := func(seen kv.Timestamp, signature kv.ClockSignature) kv.Version {
		write := command(put("k", "v"))
		write.Seen, write.SeenSignature = seen, signature
		results, _ := r.run(write)
		return results[0].Items[0].Version
	}
	soon, farAhead := start.Add(time.Millisecond), start.Add(20*365*24*time.Hour)
	for _, seen := range []kv.Timestamp{soon, farAhead} {
		for name, forgery := range map[string]kv.ClockSignature{
			"no signature":    0,
			"another clock's": clockKey("ours").Sign(start),
			"another cell's":  clockKey("theirs").Sign(seen),
		} {
			if versionAfter(seen, forgery) >= soon {
				t.Fatalf("the range took a clock with %s", name)
			}
		}
	}
	if versionAfter(farAhead, clockKey("ours").Sign(farAhead)) <= farAhead {
		t.Error("a write was not ordered after a clock that its cell had stated")
	}
}

func TestNoWriterCanRunARangesClockOut(t *testing.T) {
	r, hostile := newRig(t), command(put("a", "1"))
	defer r.close()
	hostile.Seen = kv.MaxTimestamp
	results, _ := r.run(hostile)

	honest := command(put("b", "1"))
	honest.Seen = results[0].Items[0].Version
	r.must(honest.Validate())
	r.expect(eval.Done, eval.Step{Verb: eval.Mark, Backup: 1, At: honest.Seen.Add(time.Second), AtLeast: honest.Seen})
}

func TestACutIsHeldByOneBackupUntilItLapses(t *testing.T) {
	r, at := newRig(t), start.Add(time.Second)
	defer r.close()
	r.run(command(put("k", "old")))
	r.expect(eval.Missed, eval.Step{Verb: eval.Mark, Backup: 1, At: start})
	r.expect(eval.Done, eval.Step{Verb: eval.Mark, Backup: 1, At: at})
	r.wait(eval.CutLife - time.Second)
	r.run(command(put("k", "new")))
	r.expect(eval.Done, eval.Step{Verb: eval.Mark, Backup: 1, At: at})
	r.wait(eval.CutLife - time.Second)
	r.expect(eval.Taken, eval.Step{Verb: eval.Mark, Backup: 2, At: r.now.Wall.Add(time.Second)})
	r.expect(eval.Done, eval.Step{Verb: eval.Release, Backup: 2})
	if r.catchUp(); r.keptRows() != 1 {
		t.Fatal("the old row is not kept")
	}
	r.wait(time.Second)
	r.sweep()
	if r.catchUp(); r.keptRows() != 0 {
		t.Fatal("the old row outlives the cut")
	}
	r.expect(eval.Missed, eval.Step{Verb: eval.Mark, Backup: 1, At: at})
	r.expect(eval.Missed, eval.Step{Verb: eval.Read, Backup: 1, At: at})
}

func TestALoadKeepsExpiriesAndReplacesNothing(t *testing.T) {
	r, cut := newRig(t), start.Add(time.Hour)
	defer r.close()
	if report, _ := r.step(eval.Step{Verb: eval.Look}); report.HasRows {
		t.Error("a new range has rows")
	}
	r.run(command(put("taken", "mine")))
	if report, _ := r.step(eval.Step{Verb: eval.Look}); !report.HasRows {
		t.Error("a row that is not yet stored was overlooked")
	}
	row := func(key string, expires kv.Timestamp) eval.Keyed {
		return eval.Keyed{Key: []byte(key), Row: eval.Row{Value: []byte("theirs"), Version: cut, Expires: expires}}
	}
	r.full = true
	r.expect(eval.Full, eval.Step{Verb: eval.Load})
	r.full = false
	report, _ := r.step(eval.Step{Verb: eval.Load, AtLeast: cut}, row("taken", 0), row("expired", start-1), row("expiring", start+5))
	r.catchUp()
	got, _ := r.run(command(get("taken")), command(get("expired")), command(get("expiring")))
	taken, expired, expiring := got[0].Items[0], got[1].Items[0], got[2].Items[0]
	if report.Rows != 3 || string(taken.Value) != "mine" || expired.Found || expiring.Expires != start+5 || expiring.Version <= cut || len(r.expiring()) != 1 {
		t.Errorf("%+v left %+v", report, got)
	}
}

func TestARangeSaysWhetherItLacksRowsThatWereLoaded(t *testing.T) {
	r := newRig(t)
	defer r.close()
	loaded := eval.Keyed{Key: []byte("loaded")}
	r.step(eval.Step{Verb: eval.Load}, loaded)
	for _, c := range []struct {
		row   eval.Keyed
		lacks bool
	}{
		{eval.Keyed{Key: []byte("expired"), Row: eval.Row{Expires: start - 1}}, false},
		{eval.Keyed{Key: []byte("expiring"), Row: eval.Row{Expires: start.Add(time.Hour)}}, true},
		{eval.Keyed{Key: []byte("lasting")}, true},
	} {
		report, _ := r.step(eval.Step{Verb: eval.Find}, c.row, loaded)
		if report.Lacks != c.lacks || report.Rows != 2 {
			t.Errorf("with the absent key %s, it reported %+v", c.row.Key, report)
		}
	}
}

func TestALoadSaysWhichOfItsRowsWereStoredTogether(t *testing.T) {
	r := newRig(t)
	defer r.close()
	var rows []eval.Keyed
	for _, key := range []string{"a", "b", "c", "d", "e"} {
		rows = append(rows, eval.Keyed{Key: []byte(key)})
	}
	if report, _ := r.step(eval.Step{Verb: eval.Load}, rows[:2]...); len(report.Breaks) > 0 {
		t.Errorf("the first load reported %+v", report)
	}
	r.step(eval.Step{Verb: eval.Load}, rows[2])
	if report, _ := r.step(eval.Step{Verb: eval.Load}, rows...); !slices.Equal(report.Breaks, []int{2, 3}) {
		t.Errorf("the repeat reported %+v", report)
	}
}

func TestALateLoadUndoesNoDelete(t *testing.T) {
	order := eval.Keyed{Key: []byte("order")}
	remove := func(r *rig) { r.run(command(kv.Op{Kind: kv.Delete, Key: order.Key})) }
	for name, meanwhile := range map[string]func(*rig){
		"a delete":                  remove,
		"a delete and a new leader": func(r *rig) { remove(r); r.catchUp(); r.elect() },
		"an expiry": func(r *rig) {
			r.run(command(kv.Op{Kind: kv.Expire, Key: order.Key, TTL: time.Second}))
			r.wait(time.Minute)
		},
	} {
		r := newRig(t)
		r.run(command(put("other", "v")))
		r.catchUp()
		r.elect()
		first, _ := r.stepAsGiven(eval.Step{Verb: eval.Load}, order)
		load := eval.Step{Verb: eval.Load, Fence: first.Fence}
		if report, _ := r.stepAsGiven(load, order); report.Rows != 1 {
			t.Fatalf("the load reported %+v", report)
		}
		meanwhile(r)
		late, _ := r.stepAsGiven(load, order)
		if got, _ := r.run(command(get("order"))); late.Verdict != eval.Fenced || got[0].Items[0].Found {
			t.Errorf("after %s, the same load reported %+v, and left %+v", name, late, got)
		}
		r.close()
	}
}

// A restore sends one row at a time until it has a fence, and one that is resumed finds many rows stored.
func TestALoadOfStoredRowsIsGivenAFence(t *testing.T) {
	r := newRig(t)
	defer r.close()
	r.run(command(put("order", "v")))
	if report, _ := r.stepAsGiven(eval.Step{Verb: eval.Load}, eval.Keyed{Key: []byte("order")}); report.Verdict != eval.Fenced {
		t.Errorf("with no fence, it reported %+v", report)
	}
}

func TestAForgetVoidsTheFencesOfEveryEarlierRun(t *testing.T) {
	r := newRig(t)
	defer r.close()
	order := eval.Keyed{Key: []byte("order")}
	first, _ := r.stepAsGiven(eval.Step{Verb: eval.Disown, Fence: eval.VoidFence})
	if report, _ := r.stepAsGiven(eval.Step{Verb: eval.Forget, Fence: first.Fence}); first.Verdict != eval.Fenced || report.Verdict != eval.Done {
		t.Fatalf("the steps reported %+v and %+v", first, report)
	}
	for _, verb := range []eval.Verb{eval.Disown, eval.Forget, eval.Load} {
		if late, _ := r.stepAsGiven(eval.Step{Verb: verb, Fence: first.Fence}, order); late.Verdict != eval.Fenced {
			t.Errorf("a late %s reported %+v", verb, late)
		}
	}
}
