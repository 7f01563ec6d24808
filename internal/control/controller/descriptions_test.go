package controller_test

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/control/controller"
	"github.com/cellstone/cellstone/internal/control/placement"
	"github.com/cellstone/cellstone/internal/lab/bubble"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

const metadataRoundTrip = 10 * time.Millisecond

func openSettledRunner(t *testing.T) *controller.Runner {
	w := settledWorld(t, 3, 3, placement.Policy{})
	runner, err := controller.Open(t.Context(), controller.Config{
		Exec: func(ctx context.Context, cmd kv.Command) kv.Result {
			time.Sleep(metadataRoundTrip)
			return w.exec(ctx, cmd)
		},
		Logger:   slog.New(slog.DiscardHandler),
		Publish:  func(*cell.Map) error { return nil },
		CellTime: func() (time.Time, bool) { return time.Now(), true },
	})
	w.must(err)
	return runner
}

func TestNothingIsBegunForACallerThatHasLeft(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		runner := openSettledRunner(t)
		ctx, cancel := context.WithTimeout(t.Context(), metadataRoundTrip/2)
		defer cancel()
		if runner.Inspect(ctx, func(*controller.Core, time.Time) { t.Error("it was begun") }) == nil {
			t.Error("there is no error")
		}
	})
}

func TestCallersThatWaitTogetherShareAStatusThatIsNotStale(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		runner := openSettledRunner(t)
		firstNode := func() *adminapi.NodeStatus {
			status, err := runner.Status(t.Context())
			if err != nil {
				t.Error(err)
				return new(adminapi.NodeStatus)
			}
			return &status.Nodes[0]
		}
		var answers [100]*adminapi.NodeStatus
		var callers sync.WaitGroup
		for i := range answers {
			callers.Go(func() { answers[i] = firstNode() })
		}
		callers.Wait()
		made := map[*adminapi.NodeStatus]bool{}
		for _, a := range answers {
			made[a] = true
		}
		if len(made) > 2 {
			t.Errorf("%d statuses were made for %d callers", len(made), len(answers))
		}

		err := runner.Request(t.Context(), func(c *controller.Core, _ time.Time) (*cell.Delta, error) {
			return c.Drain(adminapi.DrainRequest{Node: answers[0].Name})
		})
		if err != nil || !firstNode().Draining {
			t.Errorf("the next status does not show a drain: %v", err)
		}
	})
}
