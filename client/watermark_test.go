package client

import (
	"context"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/knownbug"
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
	bug := knownbug.Bug{ID: "clients-3", Symptom: `at watermark 2000 in west, and then at 1000 in north`}
	if knownbug.Expect(t, bug) {
		return
	}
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
	bug := knownbug.Bug{ID: "clients-3", Symptom: `at watermark 2000 in west, and then at 1000 in east`}
	if knownbug.Expect(t, bug) {
		return
	}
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
