package loan

import (
	"slices"
	"testing"

	"github.com/cellstone/cellstone/internal/jobs/scheduler/engine"
)

func TestNodesThatCannotRunImagesAreLentLast(t *testing.T) {
	spares := machines{
		{NodeStatus: engine.NodeStatus{Name: "bare", Domain: "a", NoImages: true}},
		{NodeStatus: engine.NodeStatus{Name: "busy", Domain: "b", Tasks: 5}},
		{NodeStatus: engine.NodeStatus{Name: "idle", Domain: "b"}},
	}
	if picked := spares.pick(3, nil).names(); !slices.Equal(picked, []string{"idle", "busy", "bare"}) {
		t.Errorf("they are lent in the order %v", picked)
	}
}
