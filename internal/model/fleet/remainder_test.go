package fleet

import (
	"testing"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// Whatever a failover's record says, everybody who reads it must agree on what it left.
func TestEveryReaderAgreesOnWhatAFailoverLeft(t *testing.T) {
	const (
		followed = 1 << iota
		backfilled
		cutKnown
		copiedSome
		fenced
		uncertain
		stray
		emptied
		combinations
	)
	seen := map[Remainder]int{}
	for inputs := range combinations {
		has := func(input int) bool { return inputs&input != 0 }
		r := RetiredCopy{
			Epoch: 1, Failover: 1, NewHome: Follower{Stream: StreamID(codec.Flag(has(followed), 7)), Backfill: has(backfilled)},
			CutKnown: has(cutKnown), Cut: kv.Timestamp(codec.Flag(has(copiedSome), 100)), Fence: Revision(codec.Flag(has(fenced), 3)),
			Uncertain: has(uncertain), Stray: has(stray), Whole: has(emptied),
		}
		hasEarlierEpochs := !has(backfilled) || !has(cutKnown) || has(copiedSome)
		isPrefix := has(followed) && hasEarlierEpochs && !has(uncertain) && !has(emptied)
		isWhole := isPrefix && has(fenced) && !has(stray)
		seen[r.Left()]++

		s := Span{Epoch: 2, LossEpoch: 2, RetiredCopies: []RetiredCopy{r}}
		s.NoteCut(r)
		replayed, left := PlacedShard{Span: s}.DroppedSince(0)
		_, hasCut := s.FirstCutSince(1)
		earlier := RetiredCopy{Epoch: 0, Failover: 2, CutKnown: true}
		for question, answers := range map[string][2]bool{
			"is it a prefix":                    {r.Left() >= LeftPrefix, isPrefix},
			"is it whole":                       {r.Left() == LeftWhole, isWhole},
			"does the span claim waited writes": {s.WholeSince(0), isWhole},
			"may a shard replay":                {replayed != nil, isPrefix},
			"may a shard give up its writes":    {left == LeftWhole, isWhole},
			"must items be counted":             {s.FindsLossAfter(Span{}), !isWhole},
			"must they be counted once more":    {s.FindsLossAfter(s), false},
			"does its cut free a copy":          {hasCut, isPrefix && has(cutKnown)},
			"is an earlier cut doubted":         {s.Doubts(earlier), !isPrefix},
		} {
			if answers[0] != answers[1] {
				t.Errorf("%s: %v, for %+v", question, answers[0], r)
			}
		}
	}
	if len(seen) != 3 {
		t.Errorf("the records left only %v", seen)
	}
}

func TestItemsAreCountedAgainOnceAWholeFailoverShowsAGap(t *testing.T) {
	promoted := RetiredCopy{Epoch: 1, Failover: 1, NewHome: Follower{Stream: 7}, Fence: 3}
	before := Span{RetiredCopies: []RetiredCopy{promoted}}
	for _, cut := range []Cut{{At: 100}, {Uncertain: true}} {
		if after := (Span{RetiredCopies: []RetiredCopy{promoted.WithCut(cut)}}); after.FindsLossAfter(before) != cut.Uncertain {
			t.Errorf("the cut %+v finds a loss: %v", cut, !cut.Uncertain)
		}
	}
}
