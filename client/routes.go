package client

import (
	"math"
	"slices"
	"sort"

	"github.com/cellstone/cellstone/internal/keyspace"
	"github.com/cellstone/cellstone/internal/wire"
)

// A stretch is a run of positions, and the newest route heard for them.
//
// When one side of a split is heard of, the other side keeps the parent's
// route, whose bounds are then wider than the stretch. That route is still the
// best guess of where to send, and of whom to ask.
type stretch struct {
	first, last keyspace.Position
	route       wire.Route // Zero until one is heard. Its Term is its Leader's.
}

func (s *stretch) known() bool { return len(s.route.Replicas) > 0 }

// exact reports whether the stretch is all of a range.
func (s *stretch) exact() bool {
	return s.known() && s.first == s.route.Bounds.First && s.last == s.route.Bounds.Last
}

// leaderAddr returns where to send, or "" if that is not known.
func (s *stretch) leaderAddr() string {
	for _, replica := range s.route.Replicas {
		if replica.Name == s.route.Leader {
			return replica.Addr
		}
	}
	return ""
}

// A routeMap covers all of one table's positions, in order and without gaps.
// Stretches are only ever cut, and their routes only ever get newer, so it does
// not matter in what order answers arrive.
type routeMap []stretch

func newRouteMap() routeMap { return routeMap{{last: math.MaxUint64}} }

// find returns the index of the stretch that holds p.
func (m routeMap) find(p keyspace.Position) int {
	return sort.Search(len(m), func(i int) bool { return m[i].last >= p })
}

// learn takes whatever is news in a route, and reports whether anything was.
func (m *routeMap) learn(heard wire.Route) (changed bool) {
	first, last := heard.Bounds.First, heard.Bounds.Last
	if first > last || len(heard.Replicas) == 0 {
		return false
	}
	for i := m.find(first); i < len(*m) && (*m)[i].first <= last; i++ {
		route, news := newer((*m)[i].route, heard)
		if !news {
			continue
		}
		if (*m)[i].first < first {
			m.cut(i, first)
			i++
		}
		if (*m)[i].last > last {
			m.cut(i, last+1)
		}
		(*m)[i].route, changed = route, true
	}
	return changed
}

// cut makes two stretches of the i-th. The second starts at p.
func (m *routeMap) cut(i int, p keyspace.Position) {
	*m = slices.Insert(*m, i, (*m)[i])
	(*m)[i].last, (*m)[i+1].first = p-1, p
}

// newer combines two routes that overlap, and reports whether heard added
// anything. Within one range, the replicas and the leader are judged apart: a
// follower can know the new leader before it has applied the new generation.
func newer(have, heard wire.Route) (route wire.Route, news bool) {
	if len(have.Replicas) == 0 || have.Range != heard.Range {
		return heard, len(have.Replicas) == 0 || heard.Generation > have.Generation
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
