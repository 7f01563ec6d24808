package actorhost

import (
	"testing"

	"github.com/cellstone/cellstone/internal/platform/actor"
)

func TestACellThatRunsJobsIsAskedForTheTimeAtItsHost(t *testing.T) {
	cmd := actor.CallCommand(actor.CellLeader("east-1"), methodTime, nil)
	if !Handles(&cmd) || IsForReceivers(&cmd) || IsForSchedulers("east-1", &cmd) {
		t.Error("the call does not reach the cell's leader, which serves it")
	}
}
