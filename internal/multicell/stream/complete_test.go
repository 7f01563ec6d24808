package stream

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// entry returns a shipment that is stamped at one time, and has writes from another.
func entry(first, at kv.Timestamp) *parsed {
	effects := eval.Effects{Meta: eval.Meta{Clock: at}, Changes: []eval.Change{{Key: []byte("k"), Row: eval.Row{Version: first}}}}
	return summarizeEffects(&shipment{at: at, effects: eval.AppendEffects(nil, &effects)}, &effects)
}

// Two of the home's ranges write at once, so their entries' versions interleave.
func TestNoWatermarkPassesAVersionThatIsStillToCome(t *testing.T) {
	waiting := &member{feeds: []*feed{{waiting: []shipment{*entry(28, 35).shipment}}, {}}}
	upTo := complete([]*member{waiting}, 30)
	segment := []*parsed{entry(5, 10), entry(12, 20), entry(18, 25), entry(26, 30)}
	markComplete(segment, upTo)
	var shown []kv.Timestamp
	for _, s := range segment {
		shown = append(shown, s.at)
	}
	if want := []kv.Timestamp{10, 17, 25, 27}; upTo != 27 || !slices.Equal(shown, want) {
		t.Errorf("the stream is complete to %d, and its ranges show %v; want 27 and %v", upTo, shown, want)
	}
}

// A segment ends between an entry's first write and its stamp. The receiver is then replaced, so that entry is no longer
// waiting, and the next segment is cut before it has been pulled again.
func TestNoWatermarkPassesAnEntryThatAnEarlierReceiverLeftWaiting(t *testing.T) {
	first := &member{
		progress: progress{Standby: true},
		feeds:    []*feed{{closed: 35, waiting: []shipment{*entry(28, 35).shipment}}, {closed: 30}},
	}
	var next head
	(&receiver{members: []*member{first}}).cut(&next, 0)

	second := &member{progress: first.progress, feeds: []*feed{{closed: 30}, {closed: 40}}}
	successor := &receiver{members: []*member{second}}
	successor.cut(&next, 0)
	if next.Complete != 27 {
		t.Errorf("the stream is complete to %d without the write of version 28", next.Complete)
	}

	second.feeds[0] = &feed{closed: 40, waiting: []shipment{*entry(28, 35).shipment}}
	successor.cut(&next, 0)
	if next.Complete != 40 {
		t.Errorf("the stream is complete only to %d, though it has every write up to 40", next.Complete)
	}
}

// Three ranges write at once. Their answers come in any order, and the receiver is replaced at any moment.
func TestNoWatermarkPassesAWriteWheneverItsReceiverIsReplaced(t *testing.T) {
	const ranges, end = 3, 400
	for backfill := range uint64(300) {
		dice := rand.New(rand.NewPCG(backfill, 0))
		var logs [ranges][]*parsed
		lacking := map[kv.Timestamp]int{} // The first versions of the entries that are in no segment yet.
		for i := range logs {
			for first := kv.Timestamp(1 + dice.IntN(20)); first < end-50; {
				at := first + kv.Timestamp(dice.IntN(30))
				logs[i] = append(logs[i], entry(first, at))
				lacking[first]++
				first = at + 1 + kv.Timestamp(dice.IntN(10))
			}
		}
		m := &member{progress: progress{Standby: true}}
		for next := (head{}); next.Watermark < end; {
			if m.feeds == nil || dice.IntN(4) == 0 {
				m = &member{progress: m.progress}
				for range logs {
					m.feeds = append(m.feeds, &feed{closed: m.Through})
				}
			}
			i := dice.IntN(ranges)
			f := m.feeds[i]
			if j := slices.IndexFunc(logs[i], func(e *parsed) bool { return e.shipment.at > f.closed }); j < 0 {
				f.closed = end
			} else {
				f.closed = logs[i][j].shipment.at
				f.waiting = append(f.waiting, *logs[i][j].shipment)
			}
			for _, s := range (&receiver{members: []*member{m}}).cut(&next, 0) {
				taken, _ := (&feed{waiting: []shipment{s}}).nextEntry()
				lacking[taken.From]--
			}
			for version, count := range lacking {
				if count != 0 && version <= next.Complete {
					t.Fatalf("backfill %d: the stream is complete to %d without version %d", backfill, next.Complete, version)
				}
			}
			if next.Watermark == end && next.Complete != end {
				t.Fatalf("backfill %d: the stream has every write, and is complete only to %d", backfill, next.Complete)
			}
		}
	}
}

func (r *receiver) cut(next *head, now time.Duration) []shipment {
	return r.takeCut(next, r.planCut(stagedSegment{}), now)
}
