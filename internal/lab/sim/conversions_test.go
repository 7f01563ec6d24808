package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

func TestCopiesOfARowMayDifferOnlyByAConversionThatWasSeen(t *testing.T) {
	sent := kv.TimestampOf(epoch)
	c := conversions{}
	c.addChanges([]eval.Change{{Key: []byte("k"), Row: eval.Row{Version: 1, Expires: sent}}}, time.Minute, time.Minute+ms)
	row := func(expires kv.Timestamp) string {
		return string(eval.AppendRow(nil, eval.Row{Version: 1, Expires: expires}))
	}
	for _, test := range []struct {
		key           string
		home, standby kv.Timestamp
		same          bool
	}{
		{"k", sent.Add(time.Minute), sent, true},
		{"other", sent.Add(time.Minute), sent, false},
		{"k", sent.Add(time.Minute), sent + 1, false},
		{"k", sent.Add(time.Minute + 2*ms), sent, false},
		{"k", sent.Add(-time.Minute), sent, false},
		{"k", 0, sent, false},
	} {
		if c.sameRow(test.key, row(test.home), row(test.standby)) != test.same {
			t.Errorf("got the wrong answer for %+v", test)
		}
	}
}

// The home's ranges keep a lead of two minutes. It then becomes the standby, with its own rows, and the home again.
func TestStoryExpiriesSurviveADrainOfACellWhoseClocksWereAhead(t *testing.T) {
	tellOfGoingBack(t, 3, func(l *orderLog, home, _ *site) {
		l.victim = home
		run := func(op kv.Op) (item kv.Item) {
			l.await("a command", func() error {
				answered := false
				l.send(l.spanOf(op.Key).Home, kv.Command{Ops: []kv.Op{op}}, func(result kv.Result) {
					if result.Code == kv.OK {
						item, answered = result.Items[0], true
					}
				})
				if !l.until(time.Second, func() bool { return answered }) {
					return errors.New("it was not answered")
				}
				return nil
			})
			return item
		}
		home.misleadOperator(2*time.Minute, 3*time.Second)
		l.placeAndWait("1")
		home.each(func(m *machine) { m.stepClock(0) })
		l.wait(voteLifetime)

		expires := l.trueDate().Add(time.Hour)
		before, during := []byte(watchedOrder+"before"), []byte(watchedOrder+"during")
		run(kv.Op{Kind: kv.Put, Key: before, Until: expires})
		l.drain(home)
		run(kv.Op{Kind: kv.Put, Key: during, Until: expires})
		l.insist(directory.MethodFailback, adminapi.CellRequest{Cell: home.name})
		back := l.until(fleetPatience, func() bool { return l.spanOf(before).Home.Cell == home.name })
		l.must(back, "the span did not return")
		for _, key := range [][]byte{before, during} {
			late := run(kv.Op{Kind: kv.Get, Key: key}).Expires.Sub(expires)
			l.must(late.Abs() <= largestUnconvertedLead, "%s expires %v late", key, late)
		}
	})
}

// The directory and the standby's cell have the right time throughout.
func TestStoryAKeyOutlivesAJumpOfItsHomesClocks(t *testing.T) {
	tellOfGoingBack(t, 3, func(l *orderLog, home, _ *site) {
		l.victim = home
		l.mustRun(l.watched().Home, "hold", kv.Op{Kind: kv.Put, Value: []byte("1"), TTL: 90 * time.Second})
		home.each(func(m *machine) { m.stepClock(2 * time.Minute) })
		l.wait(15 * time.Second)
		home.each(func(m *machine) { m.stepClock(0) })
		l.must(l.rows(l.watched(), l.watched().Home)[watchedOrder+"hold"] != "", "the key has expired early")
	})
}
