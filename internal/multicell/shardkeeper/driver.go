package shardkeeper

import (
	"time"

	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/actor"
)

// A TaskDriver runs one call of the inventory protocol on an actor's tasks. It is an inventory.Driver.
type TaskDriver struct {
	*actor.Task
	Deadline   time.Duration
	Send       func(*actor.Task, inventory.Table, kv.Command) kv.Result
	Background func(func(inventory.Driver)) // Nil drops such work. Only a sale starts any.
}

func (s *keptShard) driver(t *actor.Task, timeout time.Duration) TaskDriver {
	return TaskDriver{Task: t, Deadline: t.Now() + timeout, Send: s.send}
}

// send relies on an actor.World never to repeat a command whose outcome is unknown.
func (s *keptShard) send(t *actor.Task, table inventory.Table, cmd kv.Command) kv.Result {
	home, known := s.keeper.maps.homeOf(table.Name(s.Inventory), cmd.Position())
	if !known {
		return kv.Result{Code: kv.UnknownTable}
	}
	cmd.Table = home.Table
	return t.Exec(home.Cell, cmd, cmd.Timeout)
}

func (d TaskDriver) Exec(table inventory.Table, cmd kv.Command) kv.Result {
	return d.Send(d.Task, table, cmd)
}

func (d TaskDriver) Each(n int, f func(inventory.Driver, int)) {
	indexes := make([]int, n)
	for i := range indexes {
		indexes[i] = i
	}
	actor.Each(d.Task, indexes, func(t *actor.Task, i int) {
		branch := d
		branch.Task = t
		f(branch, i)
	})
}

func (d TaskDriver) Go(f func(inventory.Driver)) {
	if d.Background != nil {
		d.Background(f)
	}
}

func (d TaskDriver) Wait(done <-chan struct{}, limit time.Duration) {
	d.Until(limit, func() bool {
		select {
		case <-done:
			return true
		default:
			return false
		}
	})
}

func (d TaskDriver) Remaining() time.Duration { return d.Deadline - d.Now() }
