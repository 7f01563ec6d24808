package routecache

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

const end = ^keyspace.Position(0)

func testRoute(id, generation uint64, first, last keyspace.Position, replicas, leader string, term uint64) wire.Route {
	r := wire.Route{Range: id, Generation: generation, Bounds: keyspace.Bounds{First: first, Last: last}, Leader: leader, Term: term}
	for _, name := range replicas {
		r.Replicas = append(r.Replicas, wire.Endpoint{Name: string(name), Addr: string(name)})
	}
	return r
}

func (m Map) String() string {
	var parts []string
	for _, s := range m {
		parts = append(parts, fmt.Sprintf("%d:r%d@%s", s.First, s.Route.Range, s.LeaderAddr()))
	}
	return strings.Join(parts, " ")
}

func TestRouteMapStory(t *testing.T) {
	m := NewMap()
	for _, tc := range []struct {
		story string
		heard wire.Route
		news  bool
		want  string
	}{
		{"the first route", testRoute(2, 1, 0, end, "abc", "a", 1), true, "0:r2@a"},
		{"the same again", testRoute(2, 1, 0, end, "abc", "a", 1), false, "0:r2@a"},
		{"an election under way", testRoute(2, 1, 0, end, "abc", "", 2), false, "0:r2@a"},
		{"its winner", testRoute(2, 1, 0, end, "abc", "b", 2), true, "0:r2@b"},
		{"the deposed leader's view", testRoute(2, 1, 0, end, "abc", "a", 1), false, "0:r2@b"},
		{"a node that cannot name the leader", testRoute(2, 1, 0, end, "ac", "", 2), false, "0:r2@b"},
		{"the middle of two splits", testRoute(3, 3, 10, 19, "abc", "c", 1), true, "0:r2@b 10:r3@c 20:r2@b"},
		{"a new leader, from a lagging follower", testRoute(2, 1, 0, end, "abc", "a", 3), true, "0:r2@a 10:r3@c 20:r2@a"},
		{"the left side, with an old leader", testRoute(2, 2, 0, 9, "abc", "b", 2), true, "0:r2@a 10:r3@c 20:r2@a"},
		{"the leader leaves its range", testRoute(3, 5, 10, 19, "abd", "", 1), true, "0:r2@a 10:r3@ 20:r2@a"},
		{"backward bounds", testRoute(9, 9, 5, 4, "abc", "a", 9), false, "0:r2@a 10:r3@ 20:r2@a"},
		{"no replicas", testRoute(9, 9, 0, end, "", "a", 9), false, "0:r2@a 10:r3@ 20:r2@a"},
	} {
		if news := m.Learn(tc.heard); news != tc.news || m.String() != tc.want {
			t.Fatalf("%s: got %q and news %v, want %q and %v", tc.story, m, news, tc.want, tc.news)
		}
	}
}

// The range had moved to d, e and f in writes that an operator gave up, so its generation has gone back.
func TestARouteFromAfterATrustReplacesOneThatWasGivenUp(t *testing.T) {
	givenUp := testRoute(2, 9, 0, end, "def", "d", cell.TermsPerTrust-1)
	trusted := testRoute(2, 1, 0, end, "abc", "a", cell.TermsPerTrust)
	for _, order := range [][]wire.Route{{givenUp, trusted}, {trusted, givenUp}} {
		m := NewMap()
		m.Learn(order[0])
		m.Learn(order[1])
		if got := m.String(); got != "0:r2@a" {
			t.Errorf("after the generations %d and %d, the map is %q", order[0].Generation, order[1].Generation, got)
		}
	}
}

// An operator also trusts replicas that had been moved away. Such a replica has a later epoch than its range ever will.
func TestATrustedReplicaWithNoLeaderDoesNotHideAWorkingRoute(t *testing.T) {
	working := testRoute(2, 9, 0, end, "def", "d", 7)
	leftover := testRoute(2, 1, 0, end, "abc", "", cell.TermsPerTrust)
	for _, order := range [][]wire.Route{{working, leftover}, {leftover, working}} {
		m := NewMap()
		m.Learn(order[0])
		m.Learn(order[1])
		if got := m[0].Route; m[0].LeaderAddr() == "" || got.Leader != "d" {
			t.Errorf("after the generations %d and %d, the route is %+v", order[0].Generation, order[1].Generation, got)
		}
	}
}

// drawHistory returns every route that a table has had, and the present ones.
func drawHistory(t *rapid.T) (history, present []wire.Route) {
	present = []wire.Route{testRoute(2, 1, 0, end, "abc", "a", 1)}
	history = slices.Clone(present)
	for range rapid.IntRange(0, 20).Draw(t, "changes") {
		i := rapid.IntRange(0, len(present)-1).Draw(t, "range")
		route := &present[i]
		if at := keyspace.Position(rapid.Uint64().Draw(t, "at")); route.Bounds.CanSplitAt(at) {
			route.Generation++
			right := *route
			right.Range, right.Term = uint64(len(history))+2, 1
			route.Bounds, right.Bounds = route.Bounds.SplitAt(at)
			history = append(history, *route, right)
			present = slices.Insert(present, i+1, right)
		} else if i+1 < len(present) && rapid.Bool().Draw(t, "merges") {
			right := present[i+1]
			route.Generation, route.Bounds.Last = max(route.Generation, right.Generation)+1, right.Bounds.Last
			history = append(history, *route)
			present = slices.Delete(present, i+1, i+2)
		} else {
			route.Leader, route.Term = rapid.SampledFrom([]string{"a", "b", "c"}).Draw(t, "leader"), route.Term+1
			history = append(history, *route)
		}
	}
	return history, present
}

func TestRouteMapIgnoresTheOrderOfAnswers(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		history, present := drawHistory(t)
		got, want := NewMap(), Map{}
		for _, route := range rapid.Permutation(history).Draw(t, "order") {
			got.Learn(route)
		}
		for _, route := range present {
			want = append(want, Stretch{route.Bounds.First, route.Bounds.Last, route})
		}
		if got.String() != want.String() || slices.ContainsFunc(got, func(s Stretch) bool { return !s.Exact() }) {
			t.Fatalf("got %v, want %v", got, want)
		}
	})
}
