// Package routecache remembers where a table's ranges are, for those who send them
// commands. Answers come from many nodes, late and out of order; a Map keeps the
// newest of all that it has heard.
package routecache

import (
	"math"
	"slices"
	"sort"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

// A Stretch is a run of positions, and the newest route heard for them.
//
// When one side of a split is heard of, the other side keeps the parent's
// route, whose bounds are then wider than the stretch. That route is still the
// best guess of where to send, and of whom to ask.
type Stretch struct {
	First, Last keyspace.Position
	Route       wire.Route // Zero until one is heard. Its Term is its Leader's.
}

// Known reports whether any route has been heard.
func (s *Stretch) Known() bool { return len(s.Route.Replicas) > 0 }

// Exact reports whether the stretch is all of a range.
func (s *Stretch) Exact() bool {
	return s.Known() && s.First == s.Route.Bounds.First && s.Last == s.Route.Bounds.Last
}

// LeaderAddr returns where to send, or "" if that is not known.
func (s *Stretch) LeaderAddr() string {
	for _, replica := range s.Route.Replicas {
		if replica.Name == s.Route.Leader {
			return replica.Addr
		}
	}
	return ""
}

// A Map covers all of one table's positions, in order and without gaps.
// Its routes only ever get newer, so it does not matter in what order answers arrive.
type Map []Stretch

// NewMap returns a Map that has heard nothing.
func NewMap() Map { return Map{{Last: math.MaxUint64}} }

// Find returns the index of the stretch that holds p.
func (m Map) Find(p keyspace.Position) int {
	return sort.Search(len(m), func(i int) bool { return m[i].Last >= p })
}

// Learn takes whatever is news in a route, and reports whether anything was.
func (m *Map) Learn(heard wire.Route) (changed bool) {
	first, last := heard.Bounds.First, heard.Bounds.Last
	if first > last || len(heard.Replicas) == 0 {
		return false
	}
	for i := m.Find(first); i < len(*m) && (*m)[i].First <= last; i++ {
		route, news := newer((*m)[i].Route, heard)
		if !news {
			continue
		}
		if (*m)[i].First < first {
			m.cut(i, first)
			i++
		}
		if (*m)[i].Last > last {
			m.cut(i, last+1)
		}
		(*m)[i].Route, changed = route, true
	}
	if changed {
		m.join(first, last)
	}
	return changed
}

// join makes one stretch of those neighbors, among some positions and beside them, that have the same generation of
// one range, as after a merge, or that have no route.
func (m *Map) join(first, last keyspace.Position) {
	from, to := max(m.Find(first)-1, 0), min(m.Find(last)+2, len(*m))
	kept := from
	for _, s := range (*m)[from+1 : to] {
		left := &(*m)[kept]
		if a, b := &left.Route, &s.Route; a.Range == b.Range && a.Generation == b.Generation && a.Bounds == b.Bounds {
			left.Last = s.Last
			left.Route, _ = newer(left.Route, s.Route)
		} else {
			kept++
			(*m)[kept] = s
		}
	}
	*m = slices.Delete(*m, kept+1, to)
}

// Forget drops the routes of the stretches that overlap some positions, so that any route that is heard next will do.
// That saves memory, and is needed after a cell is restored from old disks, since its generations and terms have gone back.
func (m *Map) Forget(first, last keyspace.Position) {
	for i := m.Find(first); i < len(*m) && (*m)[i].First <= last; i++ {
		(*m)[i].Route = wire.Route{}
	}
	m.join(first, last)
}

// cut makes two stretches of the i-th. The second starts at p.
func (m *Map) cut(i int, p keyspace.Position) {
	*m = slices.Insert(*m, i, (*m)[i])
	(*m)[i].Last, (*m)[i+1].First = p-1, p
}

// termsPerTrust is cell.TermsPerTrust, which this layer may not import.
const termsPerTrust = 1 << 20

// newer combines two routes that overlap, and reports whether heard added
// anything. Within one range, the replicas and the leader are judged apart: a
// follower can know the new leader before it has applied the new generation.
func newer(have, heard wire.Route) (route wire.Route, news bool) {
	if len(have.Replicas) == 0 || have.Range != heard.Range {
		return heard, len(have.Replicas) == 0 || heard.Generation > have.Generation
	}
	// An operator's trust can take a range's generation back, so routes of different trust epochs are not combined.
	// A later epoch counts only with a leader, because the trusted replica may be one that its range had already dropped.
	switch haveEpoch, heardEpoch := have.Term/termsPerTrust, heard.Term/termsPerTrust; {
	case heardEpoch > haveEpoch && heard.Leader != "":
		return heard, true
	case heardEpoch < haveEpoch && heard.Term != 0:
		if have.Leader == "" && heard.Leader != "" {
			return heard, true
		}
		return have, false
	}
	route = have
	// Within a generation, a node can restart at another address, and a node
	// whose map is behind leaves out the replicas that it cannot name.
	readdressed := len(heard.Replicas) >= len(have.Replicas) && !slices.Equal(heard.Replicas, have.Replicas)
	if heard.Generation > have.Generation || heard.Generation == have.Generation && readdressed {
		route.Bounds, route.Generation, route.Replicas, news = heard.Bounds, heard.Generation, heard.Replicas, true
	}
	if heard.Leader != "" && (heard.Term > have.Term || have.Leader == "") {
		route.Leader, route.Term, news = heard.Leader, heard.Term, true
	}
	return route, news
}
