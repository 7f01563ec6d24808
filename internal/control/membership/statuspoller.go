package membership

import (
	"context"

	"github.com/cellstone/cellstone/internal/model/cell"
)

// A statusPoller asks the plane for one status report at a time, so that a hung plane
// strands only one goroutine.
type statusPoller struct {
	plane Plane
	idle  chan struct{} // Holds a token unless a status report is being taken, or waits in taken.
	taken chan polled
}

type polled struct {
	cell.StatusReport
	err error
}

func newStatusPoller(plane Plane) statusPoller {
	s := statusPoller{plane: plane, idle: make(chan struct{}, 1), taken: make(chan polled, 1)}
	s.idle <- struct{}{}
	return s
}

// statusReport returns when ctx ends, even if the plane is in a system call that does
// not. The node must go on reporting, to say that it is stuck.
//
// A status report that comes too late goes to the next caller. If it were thrown away, a
// node that is always slow would always be stuck, and soon dead.
func (s statusPoller) statusReport(ctx context.Context) (cell.StatusReport, error) {
	for {
		select {
		case <-s.idle:
			go func() {
				statusReport, err := s.plane.StatusReport(context.WithoutCancel(ctx))
				s.taken <- polled{statusReport, err}
			}()
		case result := <-s.taken:
			s.idle <- struct{}{}
			return result.StatusReport, result.err
		case <-ctx.Done():
			return cell.StatusReport{}, ctx.Err()
		}
	}
}
