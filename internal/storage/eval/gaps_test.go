package eval_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
	"github.com/cellstone/cellstone/internal/storage/store"
)

// gapsInATag is how many gaps the deleted keys of withDeletedKeys make, at least.
const gapsInATag = 2

// withDeletedKeys runs a test on a tag whose keys all had a ttl, and are deleted except for some. It does so once with
// the deletions in the store's write buffer, and once with them in Pebble.
func withDeletedKeys(t *testing.T, spared []int, test func(t *testing.T, r *rig, live []string)) {
	for name, apply := range map[string]func(*rig){"buffered": (*rig).buffer, "in Pebble": (*rig).catchUp} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			defer r.close()
			var puts, deletes []kv.Command
			var live []string
			for i := range gapsInATag*store.GapKeys + 100 {
				op := put(fmt.Sprintf("{t}%05d", i), "v")
				op.TTL = time.Hour
				puts = append(puts, command(op))
				if slices.Contains(spared, i) {
					live = append(live, string(op.Key))
				} else {
					deletes = append(deletes, command(kv.Op{Kind: kv.Delete, Key: op.Key}))
				}
			}
			r.run(puts...)
			r.catchUp()
			r.run(deletes...)
			apply(r)
			test(t, r, live)
		})
	}
}

// aroundGaps are keys just before, at and just after the places where a read would end a page, and the last one.
var aroundGaps = []int{store.GapKeys - 1, store.GapKeys, store.GapKeys + 2, gapsInATag*store.GapKeys + 99}

func expectInPages(t *testing.T, what string, got, want []string, pages int) {
	t.Helper()
	if !slices.Equal(got, want) {
		t.Errorf("%s found %q, want %q", what, got, want)
	}
	if pages <= gapsInATag {
		t.Errorf("%s passed %d deleted keys in %d pages", what, gapsInATag*store.GapKeys, pages)
	}
}

func TestEveryOrderedReadEndsItsPagesAmongDeletedKeysAndMissesNoRow(t *testing.T) {
	withDeletedKeys(t, aroundGaps, func(t *testing.T, r *rig, live []string) {
		got, pages := r.scanAll("{t}")
		expectInPages(t, "a scan", got, live, pages)

		got, pages = r.dumpAll()
		expectInPages(t, "a dump", got, live, pages)

		at := r.now.Wall.Add(time.Second)
		r.expect(eval.Done, eval.Step{Verb: eval.Mark, Backup: 1, At: at})
		r.wait(2 * time.Second)
		r.run(command(kv.Op{Kind: kv.Delete, Key: []byte(live[2])})) // The range keeps it for the backup.
		r.buffer()
		pages = 0
		got = slices.Sorted(maps.Keys(r.readCut(1, at, func() { pages++ })))
		expectInPages(t, "a backup", got, live, pages)
		r.expect(eval.Done, eval.Step{Verb: eval.Release, Backup: 1})

		got, pages = nil, 0
		r.wait(2 * time.Hour)
		for due, effects := r.sweep(); due; due, effects = r.sweep() {
			pages++
			for i := 0; effects != nil && i < len(effects.Changes); i++ {
				got = append(got, string(effects.Changes[i].Key))
			}
		}
		expectInPages(t, "a sweep", got, slices.Delete(live, 2, 3), pages)
	})
}

func (r *rig) scanAll(prefix string) (keys []string, pages int) {
	for scan, more := (kv.Op{Kind: kv.Scan, Key: []byte(prefix), Limit: 10}), true; more; pages++ {
		results, _ := r.run(command(scan))
		for _, item := range results[0].Items {
			scan.After = item.Key
			if item.Found {
				keys = append(keys, string(item.Key))
			}
		}
		more = results[0].More
	}
	return keys, pages
}

func (r *rig) dumpAll() (keys []string, pages int) {
	var all eval.Effects
	for place := []byte{}; place != nil; pages++ {
		var err error
		place, err = r.store.Dump(r.state.Range.Bounds, place, 64<<10, &all)
		r.must(err)
	}
	for _, c := range all.Changes {
		keys = append(keys, string(c.Key))
	}
	return keys, pages
}

func TestALookForRowsGoesOnPastDeletedKeys(t *testing.T) {
	for _, spared := range [][]int{nil, aroundGaps[3:]} {
		withDeletedKeys(t, spared, func(t *testing.T, r *rig, live []string) {
			pages := 1
			report, _ := r.step(eval.Step{Verb: eval.Look})
			for ; report.Next != nil; pages++ {
				s := eval.Step{Verb: eval.Look, Key: report.Next.Key}
				s.Bounds.First = report.Next.Position
				report, _ = r.step(s)
			}
			if report.HasRows != (len(live) > 0) || pages <= gapsInATag {
				t.Errorf("with the rows %q, %d steps ended in %+v", live, pages, report)
			}
		})
	}
}
