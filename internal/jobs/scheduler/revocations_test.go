package scheduler

import (
	"slices"
	"testing"
)

func TestANewRunOutlivesARevocationThatOnlyItsHomeHasHeardOf(t *testing.T) {
	s := newStory(t, "found 1 east west")
	s.siteNamed(s.homeOf("web")).revocations = 2
	s.play("run name: web, kind: service, count: 2, cpu: 1, command: [serve]", "pass 10s")
	for _, name := range []string{"e1", "w1"} {
		if got := slices.Compact(s.machineNamed(name).outlived); !slices.Equal(got, []int{2}) {
			t.Errorf("the tokens that %s made outlive %v revocations, and not 2", name, got)
		}
	}
}
