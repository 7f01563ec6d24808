package sim

import (
	"io"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
)

// Ranges merge and split again and again, under all the faults of TestSeeds.
func TestMergeSeeds(t *testing.T) {
	const seeds = 16
	wanted := Happenings{mergeOrdered, rangeSealed, rangeUnsealed, rangeMerged, boundaryRemade, absorbedDiscarded, stuckAtMerge}
	sweep(t, runWithMerges, seedsToRun(seeds), seeds, wanted)
}

func runWithMerges(seed uint64, trace io.Writer) Outcome {
	return runAdjusted(seed, trace, func(s *settings) {
		s.policy.RangesPerNode, s.policy.Merges = 0, true
		s.copiesInPieces = seed%4 == 0
	})
}

// A table with many small ranges, as an earlier version left it, merges down to one under load.
func TestStoryManySmallRangesMergeIntoOne(t *testing.T) {
	settings := threeNodes()
	settings.policy.RangesPerNode, settings.policy.Merges, settings.policy.SplitSize = 0, true, 1<<30
	tell(t, settings, func(st *stage) {
		st.clients.start()
		for m := newMeddler(st.site); len(st.ranges.all) <= 16; st.wait(100 * ms) {
			st.unguided = true
			h := pick(st.dice, st.ranges.all[1:]...)
			m.split(h, h.Bounds.Middle())
		}
		st.unguided = false
		st.must(st.until(patience, func() bool { return len(st.ranges.all) == 2 }), "some ranges did not merge")
		st.finish()
		st.must(st.tally[rangeUnsealed]+st.tally[stuckAtMerge]+st.tally[outcomeUnknown] == 0, "merges with no fault were troubled: %v", st.tally)
	})
}

// The left side has had no write since, so nothing that it knows by itself shows the request id to be old.
func TestStoryARetryFindsItsRecordAfterAMerge(t *testing.T) {
	tell(t, threeNodes(), func(st *stage) {
		left := st.splitOff()
		st.wait(time.Second)
		request := st.client.request(st.family, count(st.family))
		st.answered(st.send(request, st.leader()))
		st.command(st.watched(), cell.Order{MergeInto: left.Generation}, func() bool { return st.watched() == left })
		recalled := st.tally[retryRecalled]
		st.answered(st.send(request, st.leader()))
		st.must(st.tally[retryRecalled] > recalled, "the retry did not get its first answer")
	})
}
