// Package mapsync passes the fleet's map around as changes.
//
// Whoever stores maps remembers the last few in a History. A party that wants the present one names those that it has, and is
// sent the changes since one of them. Only if the two have no map in common does a whole one travel.
package mapsync

import (
	"slices"

	"github.com/cellstone/cellstone/internal/model/fleet"
)

const (
	// A History has up to maxVersions maps. It has fewer, down to minVersions, if they would have over maxRecords records
	// in all, which take about 25 MB.
	maxVersions = 256
	minVersions = 17
	maxRecords  = 100_000

	// namedVersions is how many of its earlier maps a party names. The other may be a few behind.
	namedVersions = 16
)

// A Version is a map with its digest.
type Version struct {
	Map    *fleet.Map
	Digest fleet.Digest
}

// Empty is the one map that everybody has.
var Empty = VersionOf(new(fleet.Map))

// VersionOf reads the whole map.
func VersionOf(m *fleet.Map) Version { return Version{m, m.Digest()} }

// Next returns the Version of a map that has much in common with v's.
func (v Version) Next(m *fleet.Map) Version {
	return Version{m, v.Digest + v.Map.DigestChange(v.Map.ChangesTo(m))}
}

// Expand returns the map that a delta stands for, if its base is Empty or among some versions.
func Expand(delta *fleet.Delta, bases ...Version) (_ Version, ok bool) {
	base, found := find(bases, delta.Base)
	if !found {
		return Version{}, false
	}
	m, err := base.Map.With(delta.Changes)
	if err != nil || base.Digest+base.Map.DigestChange(delta.Changes) != delta.Result {
		return Version{}, false
	}
	return Version{m, delta.Result}, true
}

// find returns the version of the first of some digests that has one. It returns Empty if none has.
func find(versions []Version, digests ...fleet.Digest) (_ Version, found bool) {
	for _, digest := range digests {
		if digest == Empty.Digest {
			return Empty, true
		}
		if i := slices.IndexFunc(versions, func(v Version) bool { return v.Digest == digest }); i >= 0 {
			return versions[i], true
		}
	}
	return Empty, false
}

// Digests returns those of some versions.
func Digests(versions []Version) (digests []fleet.Digest) {
	for _, v := range versions {
		digests = append(digests, v.Digest)
	}
	return digests
}

// A History holds the maps that one party has stored lately. The zero History has none.
type History struct {
	versions []Version // The newest first. The list is replaced, and never changed.

	// These lead to the present map, and are found by their base.
	deltas map[fleet.Digest]*fleet.Delta
	packed map[fleet.Digest][]byte

	pace pace
}

// Present returns the newest map, or Empty.
func (h *History) Present() Version {
	if len(h.versions) == 0 {
		return Empty
	}
	return h.versions[0]
}

// Add makes a map the present one, and reports whether it differs from the last.
func (h *History) Add(m *fleet.Map) (changed bool) {
	next := h.Present().Next(m)
	if len(h.versions) > 0 && next.Digest == h.Present().Digest {
		return false
	}
	room := min(max(maxRecords/(1+len(m.Spans)+len(m.Tables)), minVersions), maxVersions)
	h.versions = slices.Concat([]Version{next}, h.versions[:min(len(h.versions), room-1)])
	h.deltas, h.packed = map[fleet.Digest]*fleet.Delta{}, map[fleet.Digest][]byte{}
	return true
}

// Recent returns the present map and a few before it, the newest first.
func (h *History) Recent() []Version { return h.versions[:min(len(h.versions), 1+namedVersions)] }

// Has reports whether a map is Empty, or one that is remembered.
func (h *History) Has(digest fleet.Digest) bool {
	_, found := find(h.versions, digest)
	return found
}

// Find returns the map with a digest, or the empty one if that is not remembered.
func (h *History) Find(digest fleet.Digest) *fleet.Map {
	v, _ := find(h.versions, digest)
	return v.Map
}

// IsNoOlder reports whether a map is remembered, and was added no earlier than another, which may have been forgotten since.
func (h *History) IsNoOlder(digest, than fleet.Digest) bool {
	i := slices.IndexFunc(h.versions, func(v Version) bool { return v.Digest == digest || v.Digest == than })
	return i >= 0 && h.versions[i].Digest == digest
}

// DeltaFrom returns what turns any map into the present one.
func (h *History) DeltaFrom(base Version) *fleet.Delta {
	delta := h.deltas[base.Digest]
	if delta == nil {
		delta = &fleet.Delta{Base: base.Digest, Result: h.Present().Digest, Changes: base.Map.ChangesTo(h.Present().Map)}
	}
	if h.Has(base.Digest) {
		h.deltas[base.Digest] = delta
	}
	return delta
}

// DeltaFor returns the present map for a party that has some others, the newest first.
func (h *History) DeltaFor(have ...fleet.Digest) *fleet.Delta {
	base, _ := find(h.versions, have...)
	return h.DeltaFrom(base)
}

// Expand returns the map that a delta stands for, if its base is remembered.
func (h *History) Expand(delta *fleet.Delta) (_ Version, ok bool) {
	return Expand(delta, h.versions...)
}

// Unpack gives a request the Map that its Delta stands for. If the base is forgotten, the request is left as one that had
// no map. Its sender sees from the answer that the two still differ, and sends a delta from the answer's map.
func (h *History) Unpack(req *fleet.RenewRequest) {
	if req.Delta == nil {
		return
	}
	if v, ok := h.Expand(req.Delta); ok {
		req.Map = v.Map
	}
}

// Renewal begins the answer to a request, with the present map.
func (h *History) Renewal(req fleet.RenewRequest) fleet.Renewal {
	answer := fleet.Renewal{Digest: h.Present().Digest}
	if answer.Digest != req.Digest {
		answer.Delta = h.DeltaFor(append([]fleet.Digest{req.Digest}, req.Earlier...)...)
	}
	return answer
}
