package actor

import (
	"testing"
	"time"
)

func TestALongFreezeKeepsItsPlaceAmongManyShortOnes(t *testing.T) {
	var freezes Freezes
	freezes = freezes.With(time.Second, time.Hour)
	const count = 10 * maxFreezes
	for i := range time.Duration(count) {
		freezes = freezes.With((i+2)*time.Second, time.Millisecond)
	}
	if len(freezes) > maxFreezes || freezes.Since(0) != time.Hour+count*time.Millisecond {
		t.Fatalf("%d freezes add up to %v", len(freezes), freezes.Since(0))
	}
	for i := range time.Duration(count) {
		least := (count - i) * time.Millisecond
		if got := freezes.Since((i + 2) * time.Second); got < least || got > least+time.Second {
			t.Fatalf("%v was missed since a moment, and the list says %v", least, got)
		}
	}
}
