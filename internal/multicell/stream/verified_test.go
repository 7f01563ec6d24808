package stream

import (
	"testing"

	"github.com/cellstone/cellstone/internal/storage/eval"
)

// The home's new leader does not know how far the copy had come, and so finds no loss.
func TestACopyIsVerifiedOnlyOnceItHasAllThatItWasSent(t *testing.T) {
	r := &receiver{run: 2}
	quiet, busy := new(feed), new(feed)
	m := &member{progress: progress{VerifiedIn: 1}, applied: progress{Through: 100}, feeds: []*feed{quiet, busy}}
	r.members = []*member{m}
	answer := func(f *feed, pulled eval.Pulled) { f.claim.note(&pulled) }
	expect := func(want bool, when string) {
		t.Helper()
		if r.verifyMembers(); r.verified(m.progress) != want {
			t.Fatalf("%s, verified is %v", when, !want)
		}
	}

	answer(quiet, eval.Pulled{Sent: 300, Last: 50})
	expect(false, "before every range has answered")
	answer(busy, eval.Pulled{Sent: 100, Last: 100, Doubtful: true})
	expect(false, "on the word of a range that may have gone back too")
	answer(busy, eval.Pulled{Sent: 200, Last: 900})
	expect(false, "before it has what it was sent")
	answer(busy, eval.Pulled{Sent: 800, Last: 900})
	m.applied.Through = 200
	expect(true, "although it is far behind")
}
