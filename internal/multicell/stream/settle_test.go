package stream

import (
	"log/slog"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/platform/actor"
)

// A pull can find a copy lost while a segment is being stored. That segment still calls the copy ready, and reports
// are made from it. So the lag must go on counting the copy, until another segment has recorded the loss.
func TestACopyThatIsLostDuringASegmentStillCountsInTheLag(t *testing.T) {
	currentAsOf := func(at time.Duration) *member {
		p := progress{Through: 100}
		return &member{progress: p, applied: p, feeds: []*feed{{closed: 100, fresh: moment{at: at, known: true}}}}
	}
	healthy, lost := currentAsOf(5*time.Second), currentAsOf(time.Second)
	r := &receiver{witnesses: new(witnesses),
		receiverSet: new(ReceiverSet), log: slog.New(slog.DiscardHandler), rows: rows{record: new(actor.Record[head])},
		members: []*member{healthy, lost},
	}
	segment := head{Watermark: 100, Members: []progress{healthy.progress, lost.progress}}
	r.lose(lost)
	r.settle(segment, 0)

	if r.fresh.at != time.Second {
		t.Errorf("the lag counts from %v, though a copy that is reported ready has had nothing since 1s", r.fresh.at)
	}
	if !r.due() {
		t.Error("no segment is due to record that the copy is lost")
	}
}
