package scheduler

import (
	"errors"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

func TestAnUntrustedJobIsAcceptedOnlyIfAKnownNodeMayRunIt(t *testing.T) {
	for name, c := range map[string]struct {
		fault func(home, other *site)
		want  string
	}{
		"all answer":        {func(_, _ *site) {}, wire.RejectForbidden},
		"a cell is silent":  {func(_, other *site) { other.cut = true }, adminapi.CodeNotReady},
		"a machine is dead": {func(home, _ *site) { home.machines[0].kill() }, adminapi.CodeNotReady},
		"a cell is silent, and a node hides its keys": {func(home, other *site) {
			other.cut, home.machines[0].fitness.TrustedOnly = true, false
		}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(1, t.Errorf, t.Logf)
			defer w.close()
			w.found([]string{"east", "west", "north"}, 2)
			for _, s := range w.cells {
				for _, m := range s.machines {
					m.fitness.TrustedOnly = true
				}
			}
			home := w.homeOf("web")
			for i, s := range w.cells {
				if s.name == home {
					c.fault(s, w.cells[(i+2)%3]) // The next cell is the standby.
				}
			}
			w.pass(30 * time.Second)
			var req Submission
			req.Spec = job.Defaults()
			req.Spec.Name, req.Spec.Pool, req.Spec.Command = "web", cell.PoolBatch, job.Command{"serve"}
			req.Spec.Delegation.Untrusted = true
			_, err := call[adminapi.Acceptance](w, home, MethodSubmit, req)
			var got string
			if refusal, ok := errors.AsType[*adminapi.Error](err); ok {
				got = refusal.Code
			} else if err != nil {
				t.Fatal(err)
			}
			if got != c.want {
				t.Errorf("the error is %v, and want the code %q", err, c.want)
			}
		})
	}
}
