package controller_test

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/control/controller"
	"github.com/cellstone/cellstone/internal/lab/bubble"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// verdicts records the controller's changes of mind about nodes.
type verdicts struct {
	slog.Handler
	suspects atomic.Int64
	deadAt   atomic.Pointer[time.Time]
}

func (v *verdicts) Enabled(context.Context, slog.Level) bool { return true }

func (v *verdicts) Handle(_ context.Context, r slog.Record) error {
	switch r.Message {
	case "a node is suspect":
		v.suspects.Add(1)
	case "a node is dead":
		v.deadAt.CompareAndSwap(nil, &r.Time)
	}
	return nil
}

// openRunner opens a Runner over a metadata range that takes no time.
func openRunner(tb testing.TB, m *cell.Map) (*controller.Runner, *verdicts) {
	var latest atomic.Pointer[cell.Map]
	exec := func(_ context.Context, cmd kv.Command) kv.Result {
		if cmd.Ops[0].Kind == kv.Get {
			return kv.Result{Items: []kv.Item{{Found: true, Value: fmt.Append(nil, latest.Load().Version)}}}
		}
		return kv.Result{}
	}
	log := &verdicts{Handler: slog.DiscardHandler}
	runner, err := controller.Open(tb.Context(), controller.Config{
		Exec: exec, Logger: slog.New(log), Seed: m,
		Publish:  func(m *cell.Map) error { latest.Store(m); return nil },
		CellTime: func() (time.Time, bool) { return time.Now(), true },
	})
	if err != nil {
		tb.Fatal(err)
	}
	return runner, log
}

// noteDeath changes a node's status report as the death of another would.
func noteDeath(statusReport *cell.StatusReport, dead cell.NodeID) {
	for i := range statusReport.Replicas {
		s := &statusReport.Replicas[i]
		if _, shared := s.Range.ReplicaOn(dead); shared && !slices.Contains(statusReport.Silent, dead) {
			statusReport.Silent = append(statusReport.Silent, dead)
		}
		if s.Leader == dead {
			other := slices.IndexFunc(s.Range.Replicas, func(r cell.Replica) bool { return r.ID.Node() != dead })
			s.Leader, s.Term = s.Range.Replicas[other].ID.Node(), s.Term+1
		}
	}
}

// Each inspection holds the Core for 4 s, and the next begins at once.
func TestANodeIsFoundDeadAndRepairedHoweverBusyTheControllerIs(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const victim = 7
		m, reports := syntheticCell(12, 24)
		runner, log := openRunner(t, m)
		ctx, stop := context.WithTimeout(t.Context(), 100*time.Second)
		defer stop()
		died := time.Now().Add(10 * time.Second)
		var repairing atomic.Bool
		var all sync.WaitGroup
		all.Go(func() { runner.Run(ctx) })
		all.Go(func() {
			for ctx.Err() == nil {
				runner.Inspect(ctx, func(*controller.Core, time.Time) { time.Sleep(4 * time.Second) })
			}
		})
		for i, r := range reports {
			all.Go(func() {
				for time.Sleep(time.Duration(i) * time.Second / 12); ctx.Err() == nil; {
					sent := time.Now()
					if sent.After(died) {
						if r.Node == victim {
							return
						}
						r.StatusReport.Replicas = slices.Clone(r.StatusReport.Replicas)
						noteDeath(&r.StatusReport, victim)
					}
					reply := runner.Report(r)
					if took := time.Since(sent); took > time.Second/2 {
						t.Errorf("a report waited for %v", took)
						return
					}
					if slices.ContainsFunc(reply.Orders, func(o cell.Order) bool { return o.Repair }) {
						repairing.Store(true)
					}
					time.Sleep(reply.Next)
				}
			})
		}
		all.Wait()
		if at := log.deadAt.Load(); at == nil || at.Sub(died) < 59*time.Second || at.Sub(died) > 70*time.Second {
			t.Errorf("the node died at %v, and was found dead at %v", died, at)
		}
		if log.suspects.Load() != 1 || !repairing.Load() {
			t.Errorf("%d nodes were suspected, and repair was ordered: %v", log.suspects.Load(), repairing.Load())
		}
	})
}
