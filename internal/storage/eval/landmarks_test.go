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
