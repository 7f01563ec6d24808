package actorhost

import (
	"slices"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/replication/celltime"
)

// methodTime is served by the leader of every cell and of the directory: nothing, and a celltime.Testimony.
const methodTime = "time"

// maxWitnessCells bounds the cells that a cell's round asks, besides the directory. Later rounds ask the others. The directory
// asks them all, so after a start of a large fleet it settles the time first.
const maxWitnessCells = 4

// A timeChecker asks other cells for the time, whenever its node wants witnesses. See package celltime.
type timeChecker struct {
	cell  string
	clock *celltime.Published
	judge func(celltime.Round)

	cells []fleet.Cell // From the latest map that the node has. In the directory, only a leader has one.
	next  int          // Where among them the last round began.
}

func (c *timeChecker) setMap(m *fleet.Map) {
	if m != nil {
		c.cells = m.Cells
	}
}

func (c *timeChecker) testify(t *actor.Task, _ *struct{}) (celltime.Testimony, error) {
	return c.clock.Testify(t.Wall()), nil
}

func (c *timeChecker) run(t *actor.Task) {
	for {
		if t.Until(fleet.RenewEvery, c.clock.WantsWitnesses) {
			c.judge(c.ask(t, c.witnesses()))
			t.Sleep(fleet.RenewEvery)
		}
	}
}

func (c *timeChecker) witnesses() (names []string) {
	for _, other := range c.cells {
		if other.Name != c.cell && !other.Retired {
			names = append(names, other.Name)
		}
	}
	if c.cell == fleet.DirectoryCell {
		return names
	}
	if len(names) > maxWitnessCells {
		c.next = (c.next + maxWitnessCells) % len(names)
		names = slices.Concat(names[c.next:], names)[:maxWitnessCells]
	}
	return append(names, fleet.DirectoryCell)
}

// isEverybody reports whether the directory and every other cell are among those heard. A failover ends the wait for a cell.
func (c *timeChecker) isEverybody(heard map[string]bool) bool {
	isAwaited := func(other fleet.Cell) bool { return !heard[other.Name] && other.Duty != fleet.Failed }
	return heard[fleet.DirectoryCell] && len(c.cells) > 0 && !slices.ContainsFunc(c.cells, isAwaited)
}

// ask waits long for answers that can settle the time, since a link may be saturated, and briefly for the rest, since a cell may be down.
func (c *timeChecker) ask(t *actor.Task, witnesses []string) (round celltime.Round) {
	heard, settles := map[string]bool{c.cell: true}, false
	asking := t.Go(func(t *actor.Task) {
		actor.Each(t, witnesses, func(t *actor.Task, name string) {
			sent := t.Now()
			answer, err := actor.Call[celltime.Testimony](t, actor.CellLeader(name), methodTime, nil, fleet.LeaseTerm)
			if err == nil {
				answer.Sent, answer.Arrived = sent, t.Now()
				heard[name], settles = true, settles || answer.Steady || answer.Watched && c.clock.IsUnconfirmed()
				round = celltime.Round{Answers: append(round.Answers, answer), Complete: c.isEverybody(heard)}
			}
		})
	})
	defer asking.Stop()
	t.Until(actor.Forever, func() bool { return asking.Ended() || settles || round.Complete })
	t.Until(fleet.SlowRoundTrip, asking.Ended)
	return round
}
