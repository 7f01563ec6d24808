package replica

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/keyspace"
)

const hotPosition = keyspace.Position(1 << 62)

// offer gives a range a second of commands, at 100,000 a second.
func offer(d *demand, second int, position func(i int) keyspace.Position) {
	for i := range 100_000 {
		d.advance(time.Duration(second)*time.Second+time.Duration(i)*10*time.Microsecond, keyspace.Whole(1))
		d.note(position(i), 1)
	}
}

// withHotTag gives one tag a share of the commands, and spreads the rest evenly.
func withHotTag(random *rand.Rand, percent int) func(int) keyspace.Position {
	return func(int) keyspace.Position {
		if random.IntN(100) < percent {
			return hotPosition
		}
		return keyspace.Position(random.Uint64())
	}
}

func TestChanceDoesNotKeepAHotTagWithManyOthers(t *testing.T) {
	const seconds = 60
	random, d, splittable := rand.New(rand.NewPCG(1, 2)), new(demand), 0
	for second := range seconds {
		offer(d, second, withHotTag(random, 62))
		if middle, _ := d.shape(keyspace.Whole(1)); middle != 0 {
			splittable++
		}
	}
	if splittable < seconds*3/4 {
		t.Errorf("the range could be split in only %d seconds of %d", splittable, seconds)
	}
}

func TestARangeThatOneTagFillsHasNoMiddleUntilTheTagCools(t *testing.T) {
	random, d, second := rand.New(rand.NewPCG(1, 2)), new(demand), 0
	for _, step := range []struct {
		percent int
		filled  bool
	}{{5, false}, {50, false}, {90, true}, {78, true}, {50, false}, {35, false}} {
		for settled := second + 3; second < settled+20; second++ {
			offer(d, second, withHotTag(random, step.percent))
			middle, top := d.shape(keyspace.Whole(1))
			knowsTop := step.percent < leastTopPercent && top.Percent == 0 || top.Position == hotPosition && max(top.Percent-step.percent, step.percent-top.Percent) <= 20
			if second >= settled && ((middle == 0) != step.filled || !knowsTop) {
				t.Fatalf("with %+v, the middle is %x and the top tag %+v", step, middle, top)
			}
		}
	}
}

func TestTheMiddleOfAStandbyIsNotThatOfItsLastSegment(t *testing.T) {
	const segment = 5000
	d, whole := new(demand), keyspace.Whole(1)
	for second := range 3 {
		offer(d, second, func(i int) keyspace.Position { return whole.Last / segment * keyspace.Position(i%segment) })
	}
	if middle, _ := d.shape(whole); middle < whole.Last/5*2 || middle > whole.Last/5*3 {
		t.Errorf("the middle is %x", middle)
	}
}
