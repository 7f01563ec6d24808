package eval_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/model/sharedtable"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

func take(id string) kv.Command {
	return withOwnID(id, kv.Op{Kind: kv.Add, Key: []byte("{t}stock"), By: -1})
}

// backUpAround returns the rows and then the own IDs of a backup, whose cut has passed when something happens.
func (r *rig) backUpAround(id uint64, happen func()) (all []eval.Keyed) {
	r.wait(time.Second)
	at := r.now.Wall.Add(time.Second)
	r.expect(eval.Done, eval.Step{Verb: eval.Mark, Backup: id, At: at})
	r.wait(2 * time.Second)
	r.catchUp()
	happen()
	r.step(eval.Step{Verb: eval.Await, Backup: id, At: at})
	r.catchUp()
	for _, ownIDs := range []bool{false, true} {
		for s := (eval.Step{Verb: eval.Read, Backup: id, At: at, OwnIDs: ownIDs}); ; {
			report, rows := r.step(s)
			if all = append(all, rows...); report.Verdict != eval.Done {
				r.t.Fatalf("a read got %+v", report)
			}
			if report.Next == nil {
				break
			}
			s.Bounds.First, s.Key = report.Next.Position, report.Next.Key
		}
	}
	r.step(eval.Step{Verb: eval.Release, Backup: id})
	r.catchUp()
	return all
}

func restoredFrom(t *testing.T, source *rig, backup []eval.Keyed) *rig {
	r := newRig(t)
	t.Cleanup(r.close)
	r.now.Wall = source.now.Wall
	for len(backup) > 0 {
		report, _ := r.step(eval.Step{Verb: eval.Load}, backup...)
		r.catchUp()
		backup = backup[report.Rows:]
	}
	return r
}

func TestARestoreAppliesEachOwnIDOnceOnEitherSideOfTheCut(t *testing.T) {
	source := newRig(t)
	defer source.close()
	source.answer(take("before"))
	first := source.backUpAround(1, func() { source.answer(take("during")) })
	second := source.backUpAround(2, func() {})

	r := restoredFrom(t, source, first)
	expectStock(t, r.answer(take("before")), "-1", true)
	expectStock(t, r.answer(take("during")), "-2", false)
	expectStock(t, restoredFrom(t, source, second).answer(take("during")), "-2", true)
}

func TestARestoredOwnIDEndsWhenItWouldHave(t *testing.T) {
	source := newRig(t)
	defer source.close()
	source.answer(take("expired"))
	source.idle(4 * time.Hour)
	source.answer(take("live"))
	source.idle(10 * time.Hour)
	r := restoredFrom(t, source, source.backUpAround(1, func() {}))
	expectStock(t, r.answer(take("expired")), "-3", false)
	r.idle(2 * time.Hour)
	expectStock(t, r.answer(take("live")), "-2", true)
	r.idle(2 * time.Hour)
	expectStock(t, r.answer(take("live")), "-4", false)
}

func TestABackupHasTheOwnIDsOfEverySlotAndPage(t *testing.T) {
	const ids = 15_000
	source := newRig(t)
	defer source.close()
	for part := range slices.Chunk(make([]kv.Command, ids), 1000) {
		for i := range part {
			part[i] = take(fmt.Sprint(source.now.Wall, "-", i))
		}
		source.run(part...)
		source.catchUp()
		source.idle(40 * time.Minute)
	}
	backup := source.backUpAround(1, func() {})
	slices.SortFunc(backup, func(a, b eval.Keyed) int { return bytes.Compare(a.Value, b.Value) })
	distinct := slices.CompactFunc(slices.Clone(backup), func(a, b eval.Keyed) bool { return bytes.Equal(a.Value, b.Value) })
	if len(backup) != ids+1 || len(distinct) != ids+1 {
		t.Errorf("the backup has %d rows and IDs, of which %d differ", len(backup), len(distinct))
	}
}

func TestARestoreFindsThatItsOwnIDsAreLostAndSparesAClients(t *testing.T) {
	source := newRig(t)
	defer source.close()
	source.answer(take("id"))
	id := source.backUpAround(1, func() {})[1]
	r := restoredFrom(t, source, nil)
	if report, _ := r.step(eval.Step{Verb: eval.Find}, id); !report.Lacks {
		t.Error("an ID that was never loaded is found")
	}
	other := withOwnID("id", put("{t}other", "v"))
	first := r.answer(other)
	r.step(eval.Step{Verb: eval.Load}, id)
	r.catchUp()
	expectFirstAnswer(t, r.answer(other), first)
	if report, _ := r.step(eval.Step{Verb: eval.Find}, id); report.Lacks {
		t.Error("the restore would load it for ever")
	}
}

func TestADamagedOwnIDIsRefused(t *testing.T) {
	source := newRig(t)
	defer source.close()
	source.answer(take("id"))
	id := source.backUpAround(1, func() {})[1]
	for size := range id.Value {
		cut := eval.Keyed{Row: eval.Row{Value: id.Value[:size]}}
		if _, err := eval.ParseBackedUp(eval.AppendBackedUp(nil, cut)); err == nil {
			t.Errorf("the first %d bytes pass for the whole", size)
		}
	}
}

func takeIn(table sharedtable.Owner, id string) kv.Command {
	cmd := take(id)
	if table.Name != "" {
		sharedtable.Rewrite(&cmd, table)
	}
	return cmd
}

func TestARestoredOwnIDIsNotAppliedAgainWhicheverTableTakesIt(t *testing.T) {
	var unshared sharedtable.Owner
	orders, again, other := sharedtable.Owner{Name: "orders"}, sharedtable.Owner{Name: "orders", Drops: 2}, sharedtable.Owner{Name: "copy", Drops: 1}
	third := sharedtable.Owner{Name: "orders", Drops: 3, Incarnation: 3}
	for _, c := range []struct{ from, to sharedtable.Owner }{
		{orders, third}, {third, orders}, {third, third}, {third, other},
		{orders, orders}, {orders, again}, {again, orders}, {orders, other}, {again, unshared}, {unshared, again},
	} {
		source := newRig(t)
		defer source.close()
		source.answer(takeIn(c.from, "id"))
		id := source.backUpAround(1, func() {})[1]
		if id.OwnIDSalt() != sharedtable.Salt(c.from.Name) {
			t.Fatalf("the record does not name the table %q", c.from.Name)
		}
		r := restoredFrom(t, source, []eval.Keyed{id.WithOwnIDMoved(c.from, c.to)})
		if again := r.answer(takeIn(c.to, "id")); c.from.Name == c.to.Name {
			expectStock(t, again, "-1", true)
		} else if again.Code != kv.TooOld {
			t.Errorf("from %v to %v, the repeat got %+v", c.from, c.to, again)
		}
		expectStock(t, r.answer(takeIn(sharedtable.Owner{Name: "another"}, "id")), "-1", false)
	}
}

func TestARestoredRangeAppliesNoDatedIDThatItsBackupMayHave(t *testing.T) {
	source := newRig(t)
	defer source.close()
	hasty := take("")
	hasty.ID = kv.RequestID{Born: source.now.Wall.Add(30 * time.Second), Session: 1, Seq: 1}
	source.answer(hasty)
	report, _ := source.step(eval.Step{Verb: eval.Await})

	r := restoredFrom(t, source, nil)
	r.expect(eval.Done, eval.Step{Verb: eval.Forget, At: report.NewestID})
	r.catchUp()
	r.restart(time.Second)
	if again := r.answer(hasty); again.Code != kv.TooOld {
		t.Errorf("the retry got %+v", again)
	}
	hasty.ID.Born++
	expectStock(t, r.answer(hasty), "-1", false)

	r = restoredFrom(t, source, nil)
	r.expect(eval.Done, eval.Step{Verb: eval.Forget, At: r.now.Wall.Add(day)})
	r.wait(time.Second)
	hasty.ID.Born = r.now.Wall
	expectStock(t, r.answer(hasty), "-1", false)
}

func (r *rig) disown() {
	for s := (eval.Step{Verb: eval.Disown}); ; {
		report, _ := r.step(s)
		if r.catchUp(); report.Next == nil {
			return
		}
		s.Key = report.Next.Key
	}
}

// Each round begins in another slot, so that an ID has several records.
func TestRestoresIntoAnEmptiedRangeAnswerOnlyForTheWritesThatItHolds(t *testing.T) {
	r := newRig(t)
	defer r.close()
	restore := func(backup []eval.Keyed) {
		r.answer(command(kv.Op{Kind: kv.Delete, Key: []byte("{t}stock")}))
		r.disown()
		r.step(eval.Step{Verb: eval.Load}, backup...)
		r.catchUp()
	}
	r.answer(take("first"))
	early := r.backUpAround(1, func() {})
	r.answer(take("second"))
	late := r.backUpAround(2, func() {})
	var many []kv.Command
	for i := range 3000 {
		many = append(many, withOwnID(fmt.Sprint(i), kv.Op{Kind: kv.Delete, Key: []byte("{t}other")}))
	}
	for part := range slices.Chunk(many, 500) {
		r.run(part...)
		r.catchUp()
	}
	r.idle(7 * time.Hour)
	for round := range uint64(2) {
		restore(late)
		expectStock(t, r.answer(take("second")), "-2", true)
		restore(early)
		expectStock(t, r.answer(take("first")), "-1", true)
		for _, cmd := range append(many, take("second")) {
			if again := r.answer(cmd); again.Code != kv.TooOld || again.Duplicate {
				t.Fatalf("the retry of a write that was undone got %+v", again)
			}
		}
		copied := restoredFrom(t, r, r.backUpAround(3+round, func() {}))
		expectStock(t, copied.answer(take("first")), "-1", true)
		expectStock(t, copied.answer(take("second")), "-2", false)
	}
	r.idle(7 * time.Hour)
	expectStock(t, r.answer(take("second")), "-2", false)
}
