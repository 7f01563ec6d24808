package fairshare

import (
	"fmt"
	"testing"
)

func TestGreedyCallersLeaveRoomForOthersWithinABound(t *testing.T) {
	const limit = 800
	b := NewBudget(limit)
	var shares []*Share
	for i, want := range []int64{limit, limit / 8, limit / 8, limit / 8, 0} {
		s := b.Open(fmt.Sprint(i))
		shares = append(shares, s)
		for s.Take(1) {
		}
		if got := s.held.Load(); got != want || !s.IsTight() {
			t.Errorf("caller %d took %d bytes, and not %d", i, got, want)
		}
	}
	for _, s := range shares {
		s.Charge(-s.held.Load())
		s.Close()
	}
	if b.Held() != 0 || b.small.Load() != 0 || len(b.shares) != 0 {
		t.Errorf("%d bytes, %d of the reserve and %d shares are left", b.Held(), b.small.Load(), len(b.shares))
	}
}
