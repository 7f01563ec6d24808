package scheduler

import (
	"slices"
	"testing"

	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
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

func TestARunOutlivesARevocationThatOnlyTheNodeWhichTookItsCommandHasHeardOf(t *testing.T) {
	s := newStory(t, "found 1 east")
	spec, err := job.Parse([]byte("{name: web, kind: service, count: 1, cpu: 0.1, command: [serve]}"))
	if err != nil {
		t.Fatal(err)
	}
	for _, command := range []struct {
		method  string
		request any
	}{
		{MethodSubmit, Submission{SubmitRequest: adminapi.SubmitRequest{Spec: spec}, Revocations: 1}},
		{MethodScale, Scaling{ScaleRequest: adminapi.ScaleRequest{Name: "web", Count: 2}, Revocations: 2}},
	} {
		if _, err := call[struct{}](s.world, s.homeOf("web"), command.method, command.request); err != nil {
			t.Fatal(err)
		}
		s.play("pass 10s")
	}
	if got := slices.Compact(s.machineNamed("e1").outlived); !slices.Equal(got, []int{1, 2}) {
		t.Errorf("the tokens outlive %v revocations, and not 1 and then 2", got)
	}
}
