package loan

import (
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/jobs/scheduler/engine"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

func TestALentNodeThatDrainsIsReturnedOnlyOnceItIsEmpty(t *testing.T) {
	r := newRig(t)
	r.addCell("a", 2)
	r.tell(t, "create", []string{"sale", "1", "1h"})
	r.Pass(20 * time.Second)
	site := r.sites["a"]
	drained := site.node(r.lent()[0])
	drained.Draining = true
	if r.Pass(time.Minute); len(r.lent()) != 2 {
		t.Errorf("while %s has a task, the loan should have it and a spare, and has %v", drained.Name, r.lent())
	}
	drained.Tasks, site.clearAt[drained.Name] = 0, time.Hour
	if r.Pass(2 * time.Second); len(r.lent()) != 1 || slices.Contains(r.lent(), drained.Name) {
		t.Errorf("once %s is empty, the loan has %v", drained.Name, r.lent())
	}
}

func TestALoanIsNotActiveOnADrainedNode(t *testing.T) {
	r := newRig(t)
	r.addCell("a", 1)
	r.tell(t, "create", []string{"sale", "1", "1h"})
	r.Pass(20 * time.Second)
	for _, want := range []string{"lending", "active"} {
		draining := want == "lending"
		r.sites["a"].node(r.lent()[0]).Draining = draining
		r.Pass(20 * time.Second)
		if loans, err := call[[]adminapi.Loan](r, MethodList, nil); err != nil || string(loans[0].State) != want {
			t.Errorf("draining=%v: the loan should be %s: %+v, %v", draining, want, loans, err)
		}
	}
}

func TestNodesThatCannotRunImagesAreLentLast(t *testing.T) {
	spares := machines{
		{NodeStatus: engine.NodeStatus{Name: "bare", Domain: "a", NoImages: true}},
		{NodeStatus: engine.NodeStatus{Name: "busy", Domain: "b", Tasks: 5}},
		{NodeStatus: engine.NodeStatus{Name: "idle", Domain: "b"}},
	}
	if picked := spares.pick(3, nil, false).names(); !slices.Equal(picked, []string{"idle", "busy", "bare"}) {
		t.Errorf("they are lent in the order %v", picked)
	}
}
