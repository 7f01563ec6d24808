package eval_test

import (
	"testing"

	"github.com/cellstone/cellstone/internal/storage/eval"
)

// The range has answered up to its third write, and has a new leader. Each follower has come as far as the second.
func TestAHomeChecksTheLandmarksOfAFollowerThatSeemsBehind(t *testing.T) {
	for name, c := range map[string]struct {
		alter   func(l *eval.Landmarks, afterFirst eval.Landmarks)
		differs bool
	}{
		"it is merely behind":      {func(*eval.Landmarks, eval.Landmarks) {}, false},
		"it knows no landmarks":    {func(l *eval.Landmarks, _ eval.Landmarks) { *l = eval.Landmarks{} }, false},
		"it skipped an entry":      {func(l *eval.Landmarks, afterFirst eval.Landmarks) { *l = afterFirst }, true},
		"it has another entry":     {func(l *eval.Landmarks, _ eval.Landmarks) { l.Entry-- }, true},
		"it knows another leader":  {func(l *eval.Landmarks, _ eval.Landmarks) { l.FirstWrite++ }, true},
		"it has received no entry": {func(l *eval.Landmarks, _ eval.Landmarks) { *l = eval.Landmarks{Entry: 1} }, true},
	} {
		t.Run(name, func(t *testing.T) {
			r := newHome(t, standbyCopy)
			writeAndPull := func() *eval.Pulled {
				r.write("k", "v")
				answer, _ := r.pull(eval.Pull{Follower: standbyCopy, Close: true})
				return &answer
			}
			afterFirst := eval.Landmarks{}.With(writeAndPull(), 0)
			second := writeAndPull()
			writeAndPull()
			r.elect()

			pull := eval.Pull{Follower: standbyCopy, After: second.To, Landmarks: afterFirst.With(second, 0)}
			c.alter(&pull.Landmarks, afterFirst)
			answer, _ := r.pull(pull)
			if answer.Ahead != c.differs || c.differs && answer.Sent >= afterFirst.FirstWrite {
				t.Errorf("%+v was answered with %+v", pull, answer)
			}
		})
	}
}

// Each leader writes twice, and the follower receives every write and acknowledges none.
func TestAReplacedStandbysHistoryHasEveryEntryThatItWasSentAndNoOther(t *testing.T) {
	r := newHome(t, standbyCopy, incomingCopy)
	var received []eval.Landmarks
	var latest eval.Landmarks
	for range eval.MaxFirstWrites {
		r.elect()
		for range 2 {
			r.write("k", "v")
			answer, _ := r.pull(eval.Pull{Follower: standbyCopy, Close: true})
			latest = latest.With(&answer, 0)
			received = append(received, latest)
		}
	}
	r.leader.SetCold(true)
	r.figures(homeIn(1, 2), incomingCopy, standbyCopy)
	r.elect()
	history := r.figures(homeIn(1, 2), incomingCopy, standbyCopy)[0].History
	tail, coarse := history.Tails()[0], history.Coarse().Tails()[0]
	for i, l := range received {
		named := i/2 < eval.MaxFirstWrites-1
		if tail.Has(l.Entry, l.FirstWrite) != named {
			t.Errorf("it is wrong about write %d, with %+v: %+v", i, l, tail)
		}
		if tail.Has(l.Entry, l.FirstWrite+1) || i%2 == 1 && tail.Has(l.Entry+1, l.FirstWrite) {
			t.Errorf("it has another history's entry in place of write %d: %+v", i, tail)
		}
		if coarse.Has(l.Entry, l.FirstWrite) {
			t.Errorf("the coarse history vouches for write %d", i)
		}
	}
}

// If the list were shortened, it would no longer show that a leader had been left out.
func TestAFullListOfFirstWritesStaysUntilTheLeadersThatItLeftOutAreCopied(t *testing.T) {
	r := newHome(t, standbyCopy)
	var answer eval.Pulled
	for range eval.MaxFirstWrites {
		r.elect()
		r.write("k", "v")
		answer, _ = r.pull(eval.Pull{Follower: standbyCopy, Close: true})
	}
	r.elect()
	r.write("k", "v")
	for _, leader := range []string{"the one that was left out", "a later one"} {
		copied := eval.Pull{Follower: standbyCopy, After: answer.To, Copied: answer.To}
		r.pull(copied)
		if later, _ := r.pull(copied); len(later.FirstWrites) != eval.MaxFirstWrites {
			t.Errorf("with %s as its leader, it tells of %v", leader, later.FirstWrites)
		}
		r.elect()
	}
}
