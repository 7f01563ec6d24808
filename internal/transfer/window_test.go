package transfer

import (
	"strconv"
	"testing"
	"time"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/lab/bubble"
	"github.com/cellstone/cellstone/internal/transfer/rowfile"
)

func TestAWindowFillsACellAndLeavesItAShortQueue(t *testing.T) {
	const rows, each = 200_000, 30 * time.Microsecond
	for _, distance := range []time.Duration{time.Millisecond, 80 * time.Millisecond} {
		bubble.Test(t, func(t *testing.T) {
			w, start := newWindow(false), time.Now()
			var busyUntil, longestQueue time.Duration
			for n := range rows {
				row := rowfile.Row{Key: strconv.Itoa(n)}
				w.enter(row)
				began, queue := time.Now(), max(busyUntil-time.Since(start), 0)+each
				busyUntil, longestQueue = time.Since(start)+queue, max(longestQueue, queue)
				time.AfterFunc(queue+distance, func() { w.finish(row, "cell", began, time.Since(began)) })
			}
			if w.drain(); time.Since(start) > rows*each*5/4 || longestQueue > maxDelay*5/4+min(5*distance, 60*time.Millisecond) {
				t.Errorf("at a distance of %v, %v of work took %v, with a queue of up to %v", distance, rows*each, time.Since(start), longestQueue)
			}
		})
	}
}

func TestRefusalsEndAnImportOnlyWhenNothingIsAnswered(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, row := newWindow(false), rowfile.Row{Key: "k"}
		for range 3 {
			if time.Sleep(patience - time.Second); !w.mayRetry() {
				t.Fatal("it gave up while writes were being answered")
			}
			w.enter(row)
			w.finish(row, "cell", time.Now(), 0)
		}
		if time.Sleep(patience); w.mayRetry() {
			t.Error("it goes on for ever")
		}
	})
}

func TestAWriteThatMayHaveTakenEffectOutranksEveryRefusal(t *testing.T) {
	refused, unknown := &client.Error{Outcome: client.ErrRefused}, &client.Error{Outcome: client.ErrUnknown}
	w, failures := newWindow(false), []error{refused, unknown, refused}
	for i := range failures {
		w.enter(rowfile.Row{Key: strconv.Itoa(i)})
	}
	for i, err := range failures {
		w.fail(rowfile.Row{Key: strconv.Itoa(i)}, err)
	}
	if err := w.drain(); err != error(unknown) {
		t.Errorf("the import ended with %v", err)
	}
}
