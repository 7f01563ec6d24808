package store

import (
	"bytes"
	"cmp"
	"slices"
)

// sortRows sorts by position, and then by key. Like sortPlaces, it may spoil its argument.
//
// The rows of one tag share a position, and a shard of carts has thousands in each spill. Their keys are scattered over the
// entries, so comparing them there would miss the processor's cache every time. Each is copied out once instead.
func sortRows(places []place, keyAt func(place) []byte) []place {
	type row struct{ index, start, end uint32 }
	var rows []row
	var keys []byte
	places = sortPlaces(places, func(a, b place) int { return cmp.Compare(a.index, b.index) })
	for start, end := 0, 1; end <= len(places); end++ {
		if end < len(places) && places[end].position == places[start].position {
			continue
		}
		if tag := places[start:end]; len(tag) > 1 {
			rows, keys = slices.Grow(rows[:0], len(tag)), slices.Grow(keys[:0], len(tag)*min(64, len(keyAt(tag[0]))))
			for _, p := range tag {
				from := len(keys)
				keys = append(keys, keyAt(p)...)
				rows = append(rows, row{p.index, uint32(from), uint32(len(keys))})
			}
			slices.SortFunc(rows, func(a, b row) int { return bytes.Compare(keys[a.start:a.end], keys[b.start:b.end]) })
			for i := range tag {
				tag[i].index = rows[i].index
			}
		}
		start = end
	}
	return places
}
