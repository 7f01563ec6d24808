package eval

import (
	"math/bits"
	"reflect"
	"testing"

	"github.com/cellstone/cellstone/internal/lab/golden"
	"github.com/cellstone/cellstone/internal/model/codec"
)

// The numbers are written out, because disks have them. The compiler refuses a map that has one of them twice.
func TestEachSpanFlagHasItsOwnNumber(t *testing.T) {
	all := uint64(modeBits)
	for flag, bit := range map[uint64]int{
		withEpochSum: 3, withCut: 4, incomplete: 5, withLead: 6, withFirstWrites: 7, withFormat6Figure: 8, withFormer: 9,
		withFormat6Reporters: 10, withReopenings: 11, withReplaced: 12, withLossEpoch: 13, withGaps: 14, withShownExpired: 15,
		needsLease: 16, withLastWrite: 17, belowMark: 18, frozenCold: 19, waitsForStandby: 20, hasCandidate: 21, withLossBegan: 22,
		withBackfill: 23, withFeed: 24, withPurge: 25, withDeleteLog: 26, withReopenedAt: 27, withKeepers: 28, standbyLeaving: 29,
		held: 30, withFill: 31, withWord: 32,
	} {
		if all |= flag; flag != 1<<bit {
			t.Errorf("the flag of bit %d has moved to bit %d", bit, bits.TrailingZeros64(flag))
		}
	}
	if all != spanBits {
		t.Errorf("the flags %#x are missing from this test", spanBits&^all)
	}
}

func TestASpanWithEveryFlagIsReadBack(t *testing.T) {
	span := golden.Full[Span]()
	span.Role.Mode, span.Backfill.Done, span.DeleteLog.Slot = Home, false, 1
	span.Replaced.Tail.Runs[0].FirstWrite = 0 // The first run has none.
	if lacking := spanBits &^ (modeBits | withFormat6Figure | withFormat6Reporters | span.flags()); lacking != 0 {
		t.Errorf("a span with every field set lacks the flags %#x", lacking)
	}
	r := codec.NewReader(appendSpan(nil, &span))
	if got := readSpan(r); r.Finish() != nil || !reflect.DeepEqual(got, span) {
		t.Errorf("got %+v (%v), want %+v", got, r.Err(), span)
	}
}
