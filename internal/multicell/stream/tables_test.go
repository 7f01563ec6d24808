package stream

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/actor"
)

// A receiver stores a segment, and stops halfway through the next. Its successor must know every range's landmarks and receipt.
func TestTheLandmarksAndReceiptsOfAnyNumberOfRangesOutlastTheirReceiver(t *testing.T) {
	for _, ranges := range []int{maxInHead / 2, maxInHead/2 + 1, 40_000} {
		var stored receipts
		for i := range ranges {
			const now = 1 << 50
			bounds := at(7, keyspace.Position(i))
			stored = append(stored, receipt{bounds: bounds, epoch: 1, number: now, newest: kv.Version(now - i)})
		}
		world := rowWorld{}
		scheduler := actor.NewScheduler(world)
		task := scheduler.Go(func(task *actor.Task) {
			must := func(err error) {
				if err != nil {
					t.Errorf("with %d ranges: %v", ranges, err)
				}
			}
			receiverSet := NewReceiverSet(task, Config{Rand: rand.New(rand.NewPCG(1, 2)), Logger: slog.New(slog.DiscardHandler)})
			own, err := receiverSet.claim(task, tag(1))
			must(err)
			r := &receiver{receiverSet: receiverSet, id: 1, rows: own}
			add := func(some receipts) {
				for i := range some {
					some[i].number++
					r.receipts.add(some[i])
					r.landmarks.byRange.add(some[i])
				}
			}
			for _, changed := range []receipts{stored, stored[:10]} {
				add(changed)
				next := own.record.Value
				next.Segment++
				must(r.storeSegment(task, &next, nil, stagedSegment{}))
			}
			if size := len(own.record.Value.Receipts); ranges > maxInHead && size > 1<<10 {
				t.Errorf("a head has %d bytes of receipts, though only ten have changed", size)
			}
			add(slices.Clone(stored))
			must(r.storeTables(task, new(own.record.Value), true))

			successor, err := receiverSet.open(task, 1, nil)
			must(err)
			if err == nil && (!slices.Equal(successor.landmarks.byRange.encode(), stored.encode()) || !slices.Equal(successor.receipts.encode(), stored.encode())) {
				t.Errorf("the successor has %d of %d landmarks, or has others", len(successor.landmarks.byRange.receipts), ranges)
			}
			if _, err := receiverSet.dismiss(task, request{Stream: 1}); err != nil || len(world) != 0 {
				t.Errorf("a stream of %d ranges left %d rows: %v", ranges, len(world), err)
			}
		})
		scheduler.Run(0, 0)
		if !task.Ended() {
			t.Error("the task did not end")
		}
		scheduler.Close()
	}
}
