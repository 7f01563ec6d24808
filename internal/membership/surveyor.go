package membership

import (
	"context"
	"reflect"
	"sync"

	"github.com/cellstone/cellstone/internal/cell"
	"github.com/cellstone/cellstone/internal/steward"
)

// A surveyor gets surveys from the plane, and remembers which the steward has.
type surveyor struct {
	plane Plane
	turn  chan struct{} // Held while the plane is asked, so a hung one strands only one goroutine.

	mu     sync.Mutex
	last   cell.Survey
	serial uint64 // Of last.
	has    uint64 // What the steward said that it holds.
}

// survey returns when ctx ends, even if the plane is in a system call that does
// not. The node must go on reporting, to say that it is stuck.
func (s *surveyor) survey(ctx context.Context) (cell.Survey, error) {
	select {
	case s.turn <- struct{}{}:
	case <-ctx.Done():
		return cell.Survey{}, ctx.Err()
	}
	var survey cell.Survey
	done := make(chan error, 1)
	go func() {
		var err error
		survey, err = s.plane.Survey(ctx)
		<-s.turn
		done <- err
	}()
	select {
	case err := <-done:
		return survey, err
	case <-ctx.Done():
		return cell.Survey{}, ctx.Err()
	}
}

// abridge numbers a report's survey, and leaves it out if the steward has it.
func (s *surveyor) abridge(r *steward.Report) {
	if r.Stuck != "" {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.serial == 0 || !reflect.DeepEqual(r.Survey, s.last) {
		s.last, s.serial = r.Survey, s.serial+1
	}
	if r.Serial, r.Same = s.serial, s.has == s.serial; r.Same {
		r.Survey = cell.Survey{}
	}
}

func (s *surveyor) delivered(serial uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.has = serial
}
