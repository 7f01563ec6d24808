package engine

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// A service's tasks go wherever their shards do, so a cell that is added, or that returns, leaves them uneven. The head then
// moves one at a time, while all are healthy. Whoever holds that task gives it notice, and passes it on.

// moveBackoff follows a move that did not take its task where it should have.
const moveBackoff = 10 * time.Minute

// A Move takes the task of one run to another cell.
type Move struct {
	Index int            `json:"index"`
	Epoch job.LeaseEpoch `json:"epoch"`
	To    ShardID        `json:"to,omitempty"` // As in Task.In.
	Cell  string         `json:"cell"`
	At    kv.Timestamp   `json:"at"`
}

// Spreading returns the services that are to be spread over cells, and are not being updated.
func (d *Shard) Spreading() (names []string) {
	for name, p := range d.parts {
		if p.spreads() {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

func (p *part) spreads() bool {
	return p.Spec.Kind == job.Service && p.Outcome == "" && len(p.Older) == 0 && p.Spec.Count > 1 && slices.Contains(p.Spec.Spread, job.OverCells) &&
		p.isHead() && p.shard.active()
}

// Uneven takes the status of all of a service's tasks. It returns a task of the cell that has the most, and those of some
// cells that have at least two fewer, the emptiest first and otherwise in their order. It returns no cell while no task may be moved.
func (d *Shard) Uneven(name string, tasks []adminapi.TaskStatus, cells []string) (moving adminapi.TaskStatus, to []string) {
	p := d.parts[name]
	if p == nil || !p.spreads() || len(tasks) != p.Spec.Count || slices.ContainsFunc(tasks, p.unsettled) {
		return moving, nil
	}
	if m := p.Move; m != nil && m.Index < len(tasks) && tasks[m.Index].Cell != m.Cell && d.board.wall.Sub(m.At) < moveBackoff {
		return moving, nil
	}
	counts, last := map[string]int{}, map[string]adminapi.TaskStatus{}
	for _, t := range tasks {
		counts[t.Cell]++
		last[t.Cell] = t
	}
	byCount := func(a, b string) int { return cmp.Or(counts[a]-counts[b], cmp.Compare(a, b)) }
	fullest := slices.MaxFunc(slices.Collect(maps.Keys(counts)), byCount)
	to = slices.DeleteFunc(slices.Clone(cells), func(c string) bool { return counts[c]+2 > counts[fullest] })
	slices.SortStableFunc(to, func(a, b string) int { return counts[a] - counts[b] })
	return last[fullest], to
}

// Move begins to take a task that Uneven has returned to a cell, and reports whether it could.
func (d *Shard) Move(name string, t adminapi.TaskStatus, cellName string, routes Routes) bool {
	p, into := d.parts[name], ShardID(0)
	if p == nil || !p.spreads() || !routes.Reachable(d.ID) {
		return false
	}
	if cellName != d.board.cell {
		if into = routes.Into(cellName, d.ID); into == 0 {
			return false
		}
	}
	j := p.Job
	j.Move = &Move{Index: t.Index, Epoch: t.LeaseEpoch, To: into, Cell: cellName, At: d.board.wall}
	p.revise(j)
	return true
}

// misplaced reports whether a task's last run is the one to move. A leader passes it on only once, so one that is recalled,
// or that comes back for lack of room, runs where it can.
func (t *task) misplaced() bool {
	m := t.part.Move
	return m != nil && m.Index == t.index && m.Epoch == t.Epoch && t.part.moved != t.Epoch && !t.lost() &&
		(m.To != t.part.place() || t.lease != nil && t.lease.node.remote())
}

// move is for a misplaced task that is queued. Only a head gives tasks to other shards.
func (t *task) move() {
	p := t.part
	if p.moved = t.Epoch; p.isHead() {
		t.pass(p.Move.To)
	} else {
		t.pass(0)
	}
}
