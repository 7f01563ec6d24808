package eval_test

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

func scanOfAllTags(prefix string, limit int) kv.Op {
	return kv.Op{Kind: kv.Scan, Key: []byte(prefix), Value: kv.Segment{Last: math.MaxUint64}.Encode(), Limit: limit}
}

// turnPage returns the keys of one page, and moves the scan on.
func (r *rig) turnPage(scan *kv.Op) (keys []string, more bool) {
	results, _ := r.run(command(*scan))
	for _, item := range results[0].Items {
		if item.Found {
			keys = append(keys, string(item.Key))
		} else {
			scan.After, scan.Value = item.Key, item.Value
		}
	}
	return keys, results[0].More
}

func TestAScanAcrossTagsListsEachLastingKeyOnceAmidWrites(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := newRig(t)
		defer r.close()
		present, lasting := map[string]bool{}, map[string]bool{}
		writeSome := func(most int) {
			for _, key := range rapid.SliceOfN(rapid.StringMatching(`[ab](\{[x-z]\})?[0-3]`), 0, most).Draw(t, "keys") {
				if present[key] = rapid.IntRange(0, 3).Draw(t, "kind") < 3; present[key] {
					r.run(command(put(key, "v")))
				} else {
					r.run(command(kv.Op{Kind: kv.Delete, Key: []byte(key)}))
					delete(lasting, key)
				}
			}
			r.apply(rapid.IntRange(0, len(r.pending)).Draw(t, "entries"))
		}
		writeSome(40)
		lasting = maps.Clone(present)
		prefix := rapid.SampledFrom([]string{"", "a", "b{x}"}).Draw(t, "prefix")
		scan, listed := scanOfAllTags(prefix, rapid.IntRange(1, 5).Draw(t, "limit")), map[string]bool{}
		for more := true; more; writeSome(2) {
			var keys []string
			keys, more = r.turnPage(&scan)
			for _, key := range keys {
				if listed[key] || !present[key] || !strings.HasPrefix(key, prefix) {
					t.Fatalf("%s is listed; listed before: %v; present: %v", key, listed[key], present[key])
				}
				listed[key] = true
			}
		}
		for key, there := range lasting {
			if there && strings.HasPrefix(key, prefix) && !listed[key] {
				t.Fatalf("%s is not listed", key)
			}
		}
	})
}

func TestAScanAcrossTagsEndsAPageAtTheEdgeOfItsRange(t *testing.T) {
	r := newRig(t)
	defer r.close()
	left, right := keyspace.Whole(table).SplitAt(1 << 63)
	var want []string
	for i := range 50 {
		key := fmt.Sprint("k", i)
		if r.run(command(put(key, "v"))); left.Contains(table, keyspace.PositionOf([]byte(key))) {
			want = append(want, key)
		}
	}
	r.apply(25)
	r.leader.Shrink(left)
	scan := scanOfAllTags("", 100)
	got, more := r.turnPage(&scan)
	slices.Sort(got)
	slices.Sort(want)
	if rest, _ := kv.ParseSegment(scan.Value); !slices.Equal(got, want) || !more || rest.First != right.First || len(scan.After) > 0 {
		t.Errorf("the page has %q, and goes on at %x after %q; want %q", got, rest.First, scan.After, want)
	}
}

func TestAPageAcrossTagsReadsOnlySoMuch(t *testing.T) {
	for _, c := range []struct{ rows, size, pages int }{{5000, 1, 3}, {6, 200 << 10, 3}, {3, kv.MaxValueSize, 3}} {
		r := newRig(t)
		for i := range c.rows {
			r.run(command(put(fmt.Sprint("k", i), strings.Repeat("v", c.size))))
		}
		r.catchUp()
		scan, pages := scanOfAllTags("no key has this", 10), 0
		for more := true; more; pages++ {
			_, more = r.turnPage(&scan)
		}
		if r.close(); pages != c.pages {
			t.Errorf("%d rows of %d bytes took %d pages, and not %d", c.rows, c.size, pages, c.pages)
		}
	}
}
