package scheduler

import (
	"slices"
	"strings"
	"testing"

	"github.com/cellstone/cellstone/internal/lab/knownbug"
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

// withNamesake runs a service in north, and returns its name, whose home in lower case is east.
func withNamesake(t *testing.T) (s *story, name string) {
	s, name = newStory(t, "found 1 east west north"), "Shop"
	for s.homeOf(name) != "north" || s.homeOf(strings.ToLower(name)) != "east" {
		name += "x"
	}
	s.play("run name: " + name + ", kind: service, ports: http, command: [serve]")
	return s, name
}

func (s *story) expectNamesake(t *testing.T, name string) {
	t.Helper()
	if n := s.namesakes(t, strings.ToLower(name), "other"); !n.Complete || !slices.Equal(n.Known, []string{name}) {
		t.Errorf("the namesakes are %+v", n)
	}
}

func TestANamesakeIsKnownWhileItsCellIsSilent(t *testing.T) {
	s, name := withNamesake(t)
	s.play("kill-leader east", "pass 3s")
	if n := s.namesakes(t, strings.ToLower(name), "other"); n.Complete {
		t.Errorf("a new scheduler vouches for %+v", n)
	}
	s.play("pass 10s", "cut north", "pass 5m")
	s.expectNamesake(t, name)
}

func TestANewSchedulerKnowsANamesakeWhoseCellIsSilent(t *testing.T) {
	if knownbug.Expect(t, knownbug.Bug{ID: "tasks-19", Symptom: `the namesakes are \{Known:\[\] `}) {
		return
	}
	s, name := withNamesake(t)
	s.play("pass 15s", "cut north", "kill-leader east", "pass 1m")
	s.expectNamesake(t, name)
}
