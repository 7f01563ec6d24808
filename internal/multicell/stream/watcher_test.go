package stream

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// The first requests of a watch can begin a watcher on two nodes. A later one goes by the reply of the first, and reaches the second.
func TestAWatcherNamesNoTimeThatItsRangeHasNotReached(t *testing.T) {
	m := newModel(2)
	defer m.close()
	m.depose(m.receiver)
	m.pass(time.Second)
	var afters []kv.Timestamp
	m.refuses = func(cmd kv.Command) bool {
		var control eval.Control
		if _, err := eval.ParseAnswer(kv.Result{Items: []kv.Item{{Value: cmd.Ops[0].Value}}}, &control); err == nil && control.Pull != nil {
			afters = append(afters, control.Pull.After)
		}
		return false
	}
	home := m.newNode("home", false)
	defer home.scheduler.Close()
	var reached kv.Timestamp
	home.scheduler.Go(func(task *actor.Task) {
		watched := watchedRange{bounds: m.bounds(100, 0), leadership: 1, closed: modelStart}
		req := watchRequest{Watch: 1, Round: 1, Pull: eval.Pull{Bounds: keyspace.Bounds{Table: 100}, Close: true}, Added: watched.append(nil)}
		reply, _ := home.set.serveWatch(task, req)
		reached = reply.Pulled.To
		req.Round, req.FirstAdded, req.Added, req.Pull.After = 2, 1, nil, reached.Add(time.Second)
		home.set.serveWatch(task, req)
	})
	home.runBy(m.now)
	if m.pass(time.Second); len(afters) != 2 || afters[1] != reached {
		t.Errorf("the range had closed up to %d, and was pulled after %d", reached, afters)
	}
}
