package scheduler

import (
	"slices"
	"strings"
	"testing"
)

func (s *story) namesakes(t *testing.T, name, team string) Namesakes {
	t.Helper()
	n, err := call[Namesakes](s.world, s.homeOf(strings.ToLower(name)), MethodSpelling, Spelling{name, team})
	if err != nil {
		t.Fatal(err)
	}
	return n
}

func TestOfTwoTeamsThatSubmitOneNameTogetherTheSecondHearsOfTheFirst(t *testing.T) {
	s := newStory(t, "found 1 east west")
	if first, second := s.namesakes(t, "Shop", "a"), s.namesakes(t, "shop", "b"); len(first.Intended) > 0 || !slices.Equal(second.Intended, []string{"Shop"}) {
		t.Errorf("the first has heard of %v, and the second of %v", first.Intended, second.Intended)
	}
	if s.play("pass 1m"); len(s.namesakes(t, "shop", "b").Intended) > 0 {
		t.Error("a submission that made no job still has the name")
	}
}

func TestANamesakeIsKnownWhileItsCellIsSilent(t *testing.T) {
	s, name := newStory(t, "found 1 east west north"), "Shop"
	for s.homeOf(name) != "north" || s.homeOf(strings.ToLower(name)) != "east" {
		name += "x"
	}
	s.play("run name: "+name+", kind: service, ports: http, command: [serve]", "kill-leader east", "pass 3s")
	if n := s.namesakes(t, strings.ToLower(name), "other"); n.Complete {
		t.Errorf("a new scheduler vouches for %+v", n)
	}
	s.play("pass 10s", "cut north", "pass 5m")
	if n := s.namesakes(t, strings.ToLower(name), "other"); !n.Complete || !slices.Equal(n.Known, []string{name}) {
		t.Errorf("the namesakes are %+v", n)
	}
}
