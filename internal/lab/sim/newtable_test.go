package sim

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// A cell that has lost one machine serves, and its streams flow. A table that is created then may have to wait for that
// cell, or be refused, but the tables that exist must still be copied.
func TestStoryANewTableDoesNotStopTheStreamsOfTheOthers(t *testing.T) {
	leaveToFullRun(t)
	for name, c := range map[string]struct {
		nodes  int
		before time.Duration // From the death of the machine until the command.
	}{
		"a domain is down":        {nodes: 3, before: 5 * time.Second},
		"a machine has just died": {nodes: 6},
	} {
		t.Run(name, func(t *testing.T) {
			settings := plainFleet()
			settings.cell.nodes = c.nodes
			tellOfFleet(t, settings, func(sc *scene) {
				sc.standby.besides(sc.standby.cellLeader())[0].cutPower()
				sc.wait(c.before)
				sc.operator.command(directory.MethodCreateTable, adminapi.TableSpec{Name: "late", Replicas: 3})
				sc.wait(40 * time.Second)

				p := sc.write()
				p.cmd.WaitRemote, p.write.WaitRemote = true, true
				answer := sc.answerTo(p)
				sc.must(answer.Code == kv.OK, "40 s after a table was created, a write to another that waits for its standby ended in %v, and the lag is %v",
					answer.Code, sc.serve(sc.write()).Lag.Round(time.Second))
			})
		})
	}
}
