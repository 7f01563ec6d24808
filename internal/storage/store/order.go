package store

import (
	"cmp"
	"iter"
	"math/bits"
	"slices"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/storage/store/cpucache"
)

// A place is an item's position, and where in its list it is. Sorting these leaves the buffer fit to be read.
type place struct {
	position keyspace.Position
	index    uint32
	rank     uint32 // For a retry record, about when its ID was born, or the first bits of an undated one.
}

// sortPlaces sorts by position, and then by tie. It may reuse the memory of places for its result, or spoil it.
//
// Positions are hashes, so a radix sort on the highest bits in which they differ leaves little to compare.
func sortPlaces(places []place, tie func(a, b place) int) []place {
	const digitBits, digits, few = 11, 2, 1000
	compare := func(a, b place) int {
		if a.position != b.position {
			return cmp.Compare(a.position, b.position)
		}
		return tie(a, b)
	}
	if len(places) < few {
		slices.SortFunc(places, compare)
		return places
	}
	var differ keyspace.Position
	for _, p := range places {
		differ |= p.position ^ places[0].position
	}
	unsorted := max(0, bits.Len64(uint64(differ))-digits*digitBits)
	spare := make([]place, len(places))
	for digit := range digits {
		shift := unsorted + digit*digitBits
		var next [1<<digitBits + 1]uint32
		for _, p := range places {
			next[p.position>>shift%(1<<digitBits)+1]++
		}
		for i := 1; i < len(next); i++ {
			next[i] += next[i-1]
		}
		for _, p := range places {
			at := &next[p.position>>shift%(1<<digitBits)]
			spare[*at] = p
			*at++
		}
		places, spare = spare, places
	}
	for start, end := 0, 1; end <= len(places); end++ {
		if end == len(places) || places[end].position>>unsorted != places[start].position>>unsorted {
			if end-start > 1 {
				slices.SortFunc(places[start:end], compare)
			}
			start = end
		}
	}
	return places
}

// inOrder yields the items at some places. That order is random in memory, so it has the processor fetch each item, and
// then the start of its encoding, well ahead of its turn.
func (b *buffer) inOrder(items *list[item], places []place) iter.Seq[item] {
	const ahead = 8
	return func(yield func(item) bool) {
		for i, p := range places {
			if i+2*ahead < len(places) {
				cpucache.Prefetch(items.at(int(places[i+2*ahead].index)))
				b.prefetch(*items.at(int(places[i+ahead].index)), 128)
			}
			if !yield(*items.at(int(p.index))) {
				return
			}
		}
	}
}
