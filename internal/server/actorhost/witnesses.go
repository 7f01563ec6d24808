package actorhost

import (
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/replication/celltime"
)

// methodTime is served by the leader of every cell and of the directory: nothing, and a celltime.Testimony.
const methodTime = "time"

// maxWitnessCells bounds the cells that one round asks, besides the directory. Later rounds ask the others.
const maxWitnessCells = 4

// A timeChecker asks other cells for the time, whenever its node wants witnesses. See package celltime.
type timeChecker struct {
	cell  string
	clock *celltime.Published
	judge func([]celltime.Testimony)

	cells []fleet.Cell // From the latest map that the node has. In the directory, only a leader has one.
	next  int          // Where in cells the next round begins.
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
	for range c.cells {
		c.next = (c.next + 1) % len(c.cells)
		if other := c.cells[c.next]; other.Name != c.cell && !other.Retired {
			names = append(names, other.Name)
		}
		if len(names) == maxWitnessCells {
			break
		}
	}
	if c.cell != fleet.DirectoryCell {
		names = append(names, fleet.DirectoryCell)
	}
	return names
}

// ask waits long for the first answer, since a link may be saturated, and briefly for the rest, since a cell may be down.
func (c *timeChecker) ask(t *actor.Task, witnesses []string) (answers []celltime.Testimony) {
	asking := t.Go(func(t *actor.Task) {
		actor.Each(t, witnesses, func(t *actor.Task, name string) {
			answer, err := actor.Call[celltime.Testimony](t, actor.CellLeader(name), methodTime, nil, fleet.LeaseTerm)
			if err == nil {
				answer.Arrived = t.Now()
				answers = append(answers, answer)
			}
		})
	})
	defer asking.Stop()
	t.Until(actor.Forever, func() bool { return asking.Ended() || len(answers) > 0 })
	t.Until(fleet.SlowRoundTrip, asking.Ended)
	return answers
}
