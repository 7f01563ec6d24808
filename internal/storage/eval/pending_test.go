package eval

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestPendingItemsAgreeWithASlice(t *testing.T) {
	type entry struct{ key, number uint64 }
	rapid.Check(t, func(t *rapid.T) {
		var q pending[entry]
		var want []entry
		hashOf := func(key uint64) uint64 { return key / 2 * 4 } // Hashes and buckets both collide.
		t.Repeat(map[string]func(*rapid.T){
			"replace": func(t *rapid.T) {
				for _, key := range rapid.SliceOf(rapid.Uint64Max(30)).Draw(t, "keys") {
					e := entry{key, q.added + 1}
					want = append(slices.DeleteFunc(want, func(old entry) bool { return old.key == key }), e)
					q.replace(hashOf(key), e, func(old *entry) bool { return old.key == key })
				}
			},
			"drop": func(t *rapid.T) {
				through := rapid.Uint64Range(q.dropped, q.added).Draw(t, "through")
				want = slices.DeleteFunc(want, func(e entry) bool { return e.number <= through })
				q.dropThrough(through)
			},
			"": func(t *rapid.T) {
				var listed, found []entry
				for e := range q.all() {
					listed = append(listed, *e)
				}
				for key := range uint64(31) {
					if e := q.find(hashOf(key), func(e *entry) bool { return e.key == key }); e != nil {
						found = append(found, *e)
					}
				}
				slices.SortFunc(found, func(a, b entry) int { return int(a.number) - int(b.number) })
				if !slices.Equal(listed, want) || !slices.Equal(found, want) {
					t.Fatalf("it lists %v and finds %v, and should have %v", listed, found, want)
				}
			},
		})
	})
}
