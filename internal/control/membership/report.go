package membership

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cellstone/cellstone/internal/control/controller"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/release"
)

// A reporter is the state of keepReporting, and belongs to its goroutine.
type reporter struct {
	*Member
	line     *line
	abridger controller.Abridger
	slow     int // How often the time that a reply is given has been doubled.
}

// outOfTouchAfter is in intervals between reports. It allows for an election of the controller.
const outOfTouchAfter = 3

// IsOutOfTouch reports whether the node's reports have gone unanswered for some seconds.
func (m *Member) IsOutOfTouch() bool { return m.unheard.Load() }

// keepReporting reports when the controller asks, and early if something changes.
// It ends with an error only if the map or the controller says that this process must stop.
func (m *Member) keepReporting(ctx context.Context) error {
	interval := m.cfg.Policy.ReportInterval
	due, retry := time.NewTimer(0), time.Duration(0)
	defer due.Stop()
	answeredAt := time.Now()
	r := &reporter{Member: m}
	defer r.hangUp()
	m.makeReport(ctx, interval) // The first search must know of any trust in the log; see rival.go.
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-due.C:
		case <-m.report:
			sleep(ctx, interval/20) // One event changes many ranges; let them gather.
		}
		m.recheck.raise()
		next, err := r.send(ctx)
		if errors.Is(err, errLostHistory) {
			return err
		}
		if err == nil {
			retry, answeredAt = 0, time.Now()
		}
		if m.unheard.Store(time.Since(answeredAt) > outOfTouchAfter*interval); err != nil {
			m.search(ctx)
			m.confirmWithoutReports()
			next, retry = retry, min(2*retry+interval/20, interval/2)
		}
		due.Reset(next)
		if err := m.checkStanding(ctx); err != nil {
			return err
		}
	}
}

// send makes a report and acts on the reply. It returns when the next is due.
func (r *reporter) send(ctx context.Context) (time.Duration, error) {
	to := r.whereIsController()
	if r.addressOf(to) == "" {
		return 0, errNoController
	}
	report := r.abridger.Abridge(r.makeReport(ctx, r.cfg.Policy.ReportInterval))
	if err := ctx.Err(); err != nil {
		return 0, err // The node is stopping, so a report that was cut short does not show that it is stuck.
	}
	sent := time.Now()
	reply, err := r.deliver(ctx, to, report)
	if r.finder.called(to, err == nil); err != nil {
		r.hangUp()
		return 0, err
	}
	if reply.Stop != "" {
		return 0, fmt.Errorf("%w: %s", errLostHistory, reply.Stop)
	}
	if reply.CellTime != 0 {
		r.plane.FollowCellTime(reply.CellTime, sent)
	}
	r.abridger.Acknowledge(reply.Has)
	if reply.Deferred {
		return reply.Next, nil
	}
	if err := r.Advance(reply.Stage); err != nil {
		r.log.Warn("this node holds up an upgrade", "error", err)
	}
	r.takeNews(reply.News)
	for _, order := range reply.Orders {
		r.plane.Order(order)
	}
	if report.Leaving {
		r.farewell.raise()
	}
	return reply.Next, nil
}

// deliver gives a controller longer each time that it has been too slow. Otherwise one
// that is merely busy would get a new connection and a search for every report,
// and none of its orders would arrive.
func (r *reporter) deliver(ctx context.Context, to cell.NodeID, report controller.Report) (_ controller.Reply, err error) {
	const mostDoublings = 3
	began, usual := time.Now(), r.cfg.Policy.ReportInterval*3/4
	deadline := began.Add(usual << r.slow)
	defer func() {
		if now := time.Now(); !now.Before(deadline) {
			r.slow = min(r.slow+1, mostDoublings)
		} else if now.Sub(began) < usual/8 {
			r.slow = max(r.slow-1, 0)
		}
	}()
	if r.line == nil || r.line.to != to {
		r.hangUp()
		if r.line, err = r.openLine(ctx, to, deadline); err != nil {
			return controller.Reply{}, err
		}
	}
	return r.line.exchange(report, deadline)
}

func (r *reporter) hangUp() {
	r.line.close()
	r.line = nil
	r.abridger.Acknowledge(0)
}

func (m *Member) makeReport(ctx context.Context, timeout time.Duration) controller.Report {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	report := controller.Report{Node: m.self, Boot: m.Boot(), Addr: m.cfg.Addr, Version: m.Map().Version, Leaving: m.leaving.Load()}
	switch statusReport, err := m.statusPoller.statusReport(ctx); {
	case err != nil:
		report.Stuck = fmt.Sprintf("its replicas do not answer (%v)", err)
	case statusReport.DiskHung && !statusReport.SlowTogether:
		report.Stuck = "its disk hangs"
	default:
		statusReport.Build, _ = release.Build()
		statusReport.Protocols = release.Own()
		report.StatusReport = statusReport
		m.trusts.noteStatusReport(&statusReport)
	}
	return report
}
