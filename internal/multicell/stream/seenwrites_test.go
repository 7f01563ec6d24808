package stream

import (
	"testing"

	"github.com/cellstone/cellstone/internal/model/kv"
)

func TestALeaderThatHasBeenForgottenCountsAsUnseen(t *testing.T) {
	var seen seenWrites
	for version := range kv.Version(maxSeenWrites + 1) {
		seen.add(receipt{newest: version + 1})
	}
	if first := seen.firstUnseen([]kv.Version{1000, 1, 2}); len(seen.latest) != maxSeenWrites || first != 1 {
		t.Errorf("it keeps %d versions, and the first unseen one is %d", len(seen.latest), first)
	}
	if first := seen.firstUnseen([]kv.Version{2, 3}); first != 0 {
		t.Errorf("it has not seen %d", first)
	}
}
