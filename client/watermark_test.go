package client

import (
	"context"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

// readRemote returns the result of a remote read, and whether a standby answered it within a second.
func readRemote(t *testing.T, table *Table, key string) (Result, bool) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	res, err := table.Get(ctx, key, Remote())
	return res, err == nil
}

// The prefix is that of a whole stream. A client that has seen write B in one range must not then miss the earlier
// write A in another range of the same span. Here the client is nearest to the incoming standby, so it hears of the
// change from that cell, together with the new copy's ranges.
func TestRemoteReadsOfTwoRangesDoNotGoBackwardWhenTheStandbyIsReplaced(t *testing.T) {
	fleetStory(t, func(t *testing.T, f *fakeFleet) {
		replaced := homed(0, half-1, 1, "east", "north")
		replaced.Revision++
		moving := homed(0, half-1, 1, "east", "west")
		moving.Incoming = replaced.Standby
		f.tell(moving, "east", "west", "north")

		table := f.table(Config{}, "north/1")
		keyA, keyB := keyIn(0, half/4-1), keyIn(half/4, half/2-1)
		f.with("east", func(c *fleetCell) { c.roundTrip = far })
		f.with("west", func(c *fleetCell) { c.clock, c.roundTrip = 2000, far })
		f.with("north", func(c *fleetCell) { c.clock = 1000 })
		first := answeredBy(t, "west", 1)(table.Get(t.Context(), keyB, Remote()))

		f.tell(replaced, "east", "west", "north")
		if second, ok := readRemote(t, table, keyA); ok && second.Watermark < first.Watermark {
			t.Fatalf("one client read at watermark %d in %s, and then at %d in %s, both in epoch %d",
				first.Watermark, first.Cell, second.Watermark, second.Cell, second.Epoch)
		}
	})
}

// A planned move keeps the standby, which goes on answering in the new epoch. So a client that only reads remotely has
// no reason to look the span up, and learns of the new epoch only when the standby is replaced.
func TestRemoteReadsOfOneKeyDoNotGoBackwardAfterAMoveThatTheClientMissed(t *testing.T) {
	fleetStory(t, func(t *testing.T, f *fakeFleet) {
		table := f.table(Config{}, "east/1")
		answeredBy(t, "west", 1)(table.Get(t.Context(), leftKey, Remote()))

		f.tell(homed(0, half-1, 2, "north", "west"), "east", "west", "north")
		f.with("west", func(c *fleetCell) { c.clock = 2000 })
		f.with("east", func(c *fleetCell) { c.clock = 1000 })
		first := answeredBy(t, "west", 2)(table.Get(t.Context(), leftKey, Remote()))

		replaced := homed(0, half-1, 2, "north", "east")
		replaced.Revision++
		f.tell(replaced, "east", "west", "north")
		if second, ok := readRemote(t, table, leftKey); ok && second.Watermark < first.Watermark {
			t.Fatalf("one client read a key at watermark %d in %s, and then at %d in %s, both in epoch %d",
				first.Watermark, first.Cell, second.Watermark, second.Cell, second.Epoch)
		}
	})
}

// A standby whose whole cell is restored from old disks keeps its place and its epoch.
func TestRemoteReadsWaitForAStandbyThatWentBack(t *testing.T) {
	fleetStory(t, func(t *testing.T, f *fakeFleet) {
		table := f.table(Config{}, "east/1")
		f.with("west", func(c *fleetCell) { c.clock = 2000 })
		answeredBy(t, "west", 1)(table.Get(t.Context(), leftKey, Remote()))

		f.with("west", func(c *fleetCell) { c.clock = 1000 })
		if res, ok := readRemote(t, table, leftKey); ok {
			t.Fatalf("one client read at watermark 2000, and then at %d", res.Watermark)
		}
		answeredBy(t, "east", 1)(table.Get(t.Context(), rightKey, Remote())) // Another stream is not held to it.

		time.AfterFunc(time.Second, func() { f.with("west", func(c *fleetCell) { c.clock = 2000 }) })
		want(t, "watermark", answeredBy(t, "west", 1)(table.Get(t.Context(), leftKey, Remote())).Watermark, 2000)

		// Nor is another epoch.
		f.tell(homed(0, half-1, 2, "north", "west"), "east", "west", "north")
		f.with("west", func(c *fleetCell) { c.clock = 500 })
		want(t, "watermark", answeredBy(t, "west", 2)(table.Get(t.Context(), leftKey, Remote())).Watermark, 500)
	})
}

// A gateway has a client for each token, and closes those that are idle.
func TestRemoteReadsOfClientsThatShareWatermarksDoNotGoBackward(t *testing.T) {
	fleetStory(t, func(t *testing.T, f *fakeFleet) {
		cfg := Config{Watermarks: new(Watermarks)}
		f.with("west", func(c *fleetCell) { c.clock = 2000 })
		f.with("north", func(c *fleetCell) { c.clock = 1000 })
		answeredBy(t, "west", 1)(f.table(cfg, "east/1").Get(t.Context(), leftKey, Remote()))

		replaced := homed(0, half-1, 1, "east", "north")
		replaced.Revision++
		f.tell(replaced, "east", "west", "north")
		time.AfterFunc(time.Second, func() { f.with("north", func(c *fleetCell) { c.clock = 2001 }) })
		res := answeredBy(t, "north", 1)(f.table(cfg, "east/1").Get(t.Context(), leftKey, Remote()))
		want(t, "watermark", res.Watermark, 2001)
	})
}

func TestAClientThatMissedASplitDoesNotRaiseTheOtherHalfsWatermark(t *testing.T) {
	var w Watermarks
	whole, right := &span{last: end}, &span{first: half, last: end}
	w.seenAt("default", whole, 0)
	w.raise("default", 0, 1, 1000)
	want(t, "watermark at the split", w.seenAt("default", right, half).in(1), 1000)
	w.seenAt("default", whole, 0)
	w.raise("default", 0, 1, 2000)
	want(t, "watermark after the split", w.seenAt("default", right, half).in(1), 1000)
}

// Both spans are in one stream before and after the change, so the first read's watermark holds for both.
func TestRemoteReadsOfTwoSpansShowOnePrefixWhenTheirStandbyIsReplaced(t *testing.T) {
	fleetStory(t, func(t *testing.T, f *fakeFleet) {
		keepIn := func(standby string, revision uint64) {
			left, right := homed(0, half-1, 2, "east", standby), homed(half, end, 2, "east", standby)
			left.Revision += revision
			right.Revision += revision
			for _, name := range []string{"east", "west", "north"} {
				f.with(name, func(c *fleetCell) { c.spans = []wire.Span{left, right} })
			}
		}
		keepIn("west", 0)
		f.with("west", func(c *fleetCell) { c.clock = 2000 })
		f.with("north", func(c *fleetCell) { c.clock = 1000 })
		table := f.table(Config{}, "east/1")
		first := answeredBy(t, "west", 2)(table.Get(t.Context(), leftKey, Remote()))

		keepIn("north", 1)
		if second, ok := readRemote(t, table, rightKey); ok && second.Watermark < first.Watermark {
			t.Fatalf("one client read a span at watermark %d in %s, and then another at %d in %s, in the same stream",
				first.Watermark, first.Cell, second.Watermark, second.Cell)
		}
	})
}

// homeBothInEast gives each half of the table a standby. West is at watermark 2000, and north at 1000.
func (f *fakeFleet) homeBothInEast(leftStandby, rightStandby string, replaced bool) {
	spans := []wire.Span{homed(0, half-1, 2, "east", leftStandby), homed(half, end, 2, "east", rightStandby)}
	for i := range spans {
		spans[i].StandbyReplaced = replaced
	}
	for name, clock := range map[string]kv.Timestamp{"east": 3000, "west": 2000, "north": 1000} {
		f.with(name, func(c *fleetCell) { c.spans, c.clock = spans, clock })
	}
}

func TestRemoteReadsOfTwoSpansShowOnePrefixWhenTheirStandbyIsRestored(t *testing.T) {
	fleetStory(t, func(t *testing.T, f *fakeFleet) {
		f.homeBothInEast("west", "west", false)
		table := f.table(Config{}, "east/1")
		answeredBy(t, "west", 2)(table.Get(t.Context(), leftKey, Remote()))
		f.with("west", func(c *fleetCell) { c.clock = 1000 })
		if res, ok := readRemote(t, table, rightKey); ok {
			t.Fatalf("one client read a span at watermark 2000, and then another at %d", res.Watermark)
		}
		f.with("west", func(c *fleetCell) { c.clock = 2000 })
		answeredBy(t, "west", 2)(table.Get(t.Context(), rightKey, Remote()))
	})
}

func TestATableThatIsFirstUsedAfterItsStandbyWasReplacedShowsThePrefixToo(t *testing.T) {
	fleetStory(t, func(t *testing.T, f *fakeFleet) {
		cfg := Config{Watermarks: new(Watermarks)}
		f.homeBothInEast("west", "west", false)
		answeredBy(t, "west", 2)(f.table(cfg, "east/1").Get(t.Context(), leftKey, Remote()))

		f.homeBothInEast("north", "north", true)
		other := f.client(cfg, "east/1").Table("orders")
		if res, ok := readRemote(t, other, rightKey); ok {
			t.Fatalf("one table was read at watermark 2000, and then another at %d", res.Watermark)
		}
		f.with("north", func(c *fleetCell) { c.clock = 2000 })
		answeredBy(t, "north", 2)(other.Get(t.Context(), rightKey, Remote()))
	})
}

func TestAStalledStreamIsNotHeldToAnotherFromTheSameHome(t *testing.T) {
	for _, replaced := range []bool{false, true} {
		fleetStory(t, func(t *testing.T, f *fakeFleet) {
			f.homeBothInEast("west", "north", replaced)
			table := f.table(Config{}, "east/1")
			for range 2 {
				answeredBy(t, "west", 2)(table.Get(t.Context(), leftKey, Remote()))
				answeredBy(t, "north", 2)(table.Get(t.Context(), rightKey, Remote()))
			}
		})
	}
}

func TestATableThatIsFirstUsedLaterIsNotHeldToAnotherStream(t *testing.T) {
	fleetStory(t, func(t *testing.T, f *fakeFleet) {
		f.homeBothInEast("west", "north", false)
		c := f.client(Config{}, "east/1")
		answeredBy(t, "west", 2)(c.Table("default").Get(t.Context(), leftKey, Remote()))
		answeredBy(t, "north", 2)(c.Table("orders").Get(t.Context(), rightKey, Remote()))
	})
}

// The standby's watermark is then on the new home's clock, which says nothing of the old home's stream.
func TestAReadAfterAPlannedMoveDoesNotHoldBackTheOldHomesStream(t *testing.T) {
	fleetStory(t, func(t *testing.T, f *fakeFleet) {
		f.homeBothInEast("west", "west", false)
		table := f.table(Config{}, "east/1")
		answeredBy(t, "west", 2)(table.Get(t.Context(), leftKey, Remote()))

		moved := []wire.Span{homed(0, half-1, 3, "north", "west"), homed(half, end, 2, "east", "west")}
		f.with("west", func(c *fleetCell) { c.spans, c.clock = moved, 9000 })
		answeredBy(t, "west", 3)(table.Get(t.Context(), leftKey, Remote()))
		f.with("west", func(c *fleetCell) { c.clock = 2000 })
		answeredBy(t, "west", 2)(table.Get(t.Context(), rightKey, Remote()))
	})
}
