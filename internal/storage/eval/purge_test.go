package eval_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/model/sharedtable"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

func (r copyRig) assignPurge(role eval.Role, purge sharedtable.Purge) (purged bool) {
	assign := eval.Assign{Bounds: wholeCopy, Role: role, Followers: [2]keyspace.TableID{standbyCopy}, Purge: purge}
	answer, _ := control[eval.Assigned](r, eval.Control{Assign: &assign})
	return answer.Purged
}

func (r copyRig) putShared(table, key string, purgesKnown uint32) kv.Code {
	cmd := command(put(key, strings.Repeat("x", 4000)))
	sharedtable.Rewrite(&cmd, sharedtable.Owner{Name: table})
	cmd.PurgesKnown = purgesKnown
	return r.batch(cmd)[0].Code
}

func TestAPurgeDeletesOneTablesKeysFromEveryCopyAndSparesABackup(t *testing.T) {
	const each = 90
	r := newHome(t, standbyCopy)
	for i := range each {
		r.putShared("a", fmt.Sprint(i), 0)
		r.putShared("ab", fmt.Sprint(i), 0)
	}
	r.beginBackup()
	purge, kept := sharedtable.Purge{Number: 1, Table: "a", Pending: true}, 0
	r.assignPurge(homeIn(1, 2), purge)
	for step := 0; r.leader.SweepDue(); step++ {
		if _, effects := r.sweep(); effects != nil {
			kept += len(effects.Kept)
		}
		if r.catchUp(); step == 0 {
			r.elect()
		}
	}
	left := map[string]int{}
	for row, err := range r.store.Within(wholeCopy, nil) {
		table, _, _ := sharedtable.ParseKey(row.Key)
		r.must(err)
		left[string(table)]++
	}
	if left["a"] != 0 || left["ab"] != each || kept != each {
		t.Errorf("the purge left %v, and kept %d rows for the backup", left, kept)
	}
	if r.assignPurge(homeIn(1, 2), purge) {
		t.Error("the range is purged while its standby has the keys")
	}
	if r.copyAll(standbyCopy); !r.assignPurge(homeIn(1, 2), purge) {
		t.Error("the range is never purged")
	}
}

func TestANodeThatHasMissedADropCannotWriteToTheNextTableOfThatName(t *testing.T) {
	r := newHome(t, standbyCopy)
	expect := func(want kv.Code, table string, purgesKnown uint32) {
		if t.Helper(); r.putShared(table, "k", purgesKnown) != want {
			t.Errorf("a write to %s by a node that knows of %d purges did not end in %v", table, purgesKnown, want)
		}
	}
	r.assignPurge(homeIn(1, 2), sharedtable.Purge{Number: 1, Table: "a", Pending: true})
	expect(kv.NotHome, "a", 1)
	expect(kv.OK, "b", 0)
	r.assignPurge(homeIn(1, 3), sharedtable.Purge{Number: 1, Table: "a"})
	expect(kv.NotHome, "a", 0)
	expect(kv.OK, "a", 1)
	r.assignPurge(homeIn(1, 4), sharedtable.Purge{Number: 2, Table: "b", Pending: true})
	r.elect()
	expect(kv.NotHome, "a", 0)
	expect(kv.OK, "a", 1)
}

func TestAPurgeOnASlowDiskGoesAFewRowsAtATime(t *testing.T) {
	const rows = 30
	r := newHome(t, standbyCopy)
	for i := range rows {
		r.putShared("a", fmt.Sprint(i), 0)
	}
	r.assignPurge(homeIn(1, 2), sharedtable.Purge{Number: 1, Table: "a", Pending: true})
	var now time.Duration
	afterEachRow := func() time.Duration { now += eval.SweepPageTime / 2; return now }
	r.leader = eval.New(r.store, wholeCopy, r.state.Meta, eval.Limits{RetryWindow: retryWindow, BacklogSize: 1 << 20, Stopwatch: afterEachRow}, r.now)
	deleted := 0
	for due, effects := r.sweep(); due; due, effects = r.sweep() {
		if r.catchUp(); len(effects.Changes) > 3 {
			t.Fatalf("one page read %d rows", len(effects.Changes))
		}
		deleted += len(effects.Changes)
	}
	if deleted != rows {
		t.Errorf("the purge deleted %d rows of %d", deleted, rows)
	}
}
