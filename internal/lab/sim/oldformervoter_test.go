package sim

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
)

// These tests keep to the assumption as docs/promises/assumptions.md words it: at most f of a range's present replicas have a bad
// disk. They pass only because a range whose majority has restarted waits for the cell controller. See journal/bugs/721.

// The range moves off b and the laggard c. Then a and b go back to before that, and the three meet behind a cut.
func TestStoryTwoOldDisksOfWhichOneHasLeftDoNotReviveARange(t *testing.T) {
	tell(t, plainSettings(6, 3), func(st *stage) {
		a, b, c, before := st.leaveALaggard()
		a.restore(before[a])
		b.restore(before[b])
		st.meetBehindACut(a, b, c)
		st.mustNotTakeAWrite(a, b, c)
	})
}

// One silent node can hide a move, so the word of all the others is no reason to go on. The range moves from {a, b, c} to
// {a, b, d}, and only a, c and d ever hear of it. They are also a majority of the metadata range. Then a and c go back in
// time and d dies. That is one bad disk of the range's three, and two of the metadata range's five. To the survivors it
// looks like a power cut that one node did not come back from.
func TestStoryAllNodesButOneCannotShowThatARangeHasNotMoved(t *testing.T) {
	tell(t, plainSettings(5, 5), func(st *stage) {
		a, b, c := st.cast()
		d, e := st.outsiders()[0], st.outsiders()[1]
		st.lead(st.ranges.byID[cell.GroupRange], a)
		st.wait(2 * time.Second)
		before := map[*machine]*drive{a: a.drive.image(), c: c.drive.image()}
		b.cutPower()
		e.cutPower()
		st.move(st.watched(), a, b, d)
		st.write()
		d.cutPower()
		kept := map[*machine]*drive{a: a.drive.image(), c: c.drive.image()}
		a.restore(before[a])
		c.restore(before[c])
		st.meetBehindACut(a, b, c, e)
		st.mustNotTakeAWrite(a, b, c)
		a.restore(kept[a])
		c.restore(kept[c])
	})
}

func TestOldFormerVoterSeeds(t *testing.T) { sweepReunions(t, presentVoters) }
