package directory

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/actor"
)

func TestALeaderThatWasDeposedDeniesNoTable(t *testing.T) {
	w := settledWorld(t, 1)
	if _, err := perform[*fleet.Map](w, MethodLocate, "orders"); err != nil {
		t.Fatalf("the leader cannot tell whether a table exists: %v", err)
	}
	deposed := w.current
	w.restart()
	w.until(time.Minute, func() bool { return w.current != nil })

	var err error
	answered := false
	w.scheduler.Go(func(task *actor.Task) {
		_, err = deposed.locate(task, "orders")
		answered = true
	})
	if !w.until(time.Minute, func() bool { return answered }) || err == nil {
		t.Errorf("the deposed leader answered: %v, with the error %v", answered, err)
	}
}
