package idrun

import (
	"bytes"
	"slices"
	"sort"
)

// A Span is the keys from Start up to, but without, End.
type Span struct{ Start, End []byte }

// SpanOf returns the span of one key, which it copies.
func SpanOf(key []byte) Span {
	end := append(bytes.Clone(key), 0)
	return Span{end[:len(key)], end}
}

func (s Span) overlaps(other Span) bool {
	return bytes.Compare(s.Start, other.End) < 0 && bytes.Compare(other.Start, s.End) < 0
}

// spans are in order, and neither overlap nor touch. They are never changed in place.
type spans []Span

// union sorts spans, and joins those that overlap or touch.
func union(all []Span) (joined spans) {
	for _, s := range slices.SortedFunc(slices.Values(all), func(a, b Span) int { return bytes.Compare(a.Start, b.Start) }) {
		if last := len(joined) - 1; last >= 0 && bytes.Compare(s.Start, joined[last].End) <= 0 {
			joined[last].End = later(joined[last].End, s.End)
		} else {
			joined = append(joined, s)
		}
	}
	return joined
}

// from returns those that end after a key.
func (ss spans) from(key []byte) spans {
	return ss[sort.Search(len(ss), func(i int) bool { return bytes.Compare(key, ss[i].End) < 0 }):]
}

func (ss spans) contain(key []byte) bool {
	rest := ss.from(key)
	return len(rest) > 0 && bytes.Compare(rest[0].Start, key) <= 0
}

func (ss spans) overlap(s Span) bool {
	rest := ss.from(s.Start)
	return len(rest) > 0 && rest[0].overlaps(s)
}

func (ss spans) within(bounds Span) (inside spans) {
	for _, s := range ss.from(bounds.Start) {
		if !s.overlaps(bounds) {
			break
		}
		inside = append(inside, Span{later(s.Start, bounds.Start), earlier(s.End, bounds.End)})
	}
	return inside
}

func (ss spans) without(hole Span) (left spans) {
	for _, s := range ss {
		if bytes.Compare(s.Start, hole.Start) < 0 {
			left = append(left, Span{s.Start, earlier(s.End, hole.Start)})
		}
		if bytes.Compare(hole.End, s.End) < 0 {
			left = append(left, Span{later(s.Start, hole.End), s.End})
		}
	}
	return left
}

// hull returns the least span that covers them all. There must be one at least.
func (ss spans) hull() Span { return Span{ss[0].Start, ss[len(ss)-1].End} }

func earlier(a, b []byte) []byte {
	if bytes.Compare(a, b) < 0 {
		return a
	}
	return b
}

func later(a, b []byte) []byte {
	if bytes.Compare(a, b) > 0 {
		return a
	}
	return b
}
