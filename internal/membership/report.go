package membership

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cellstone/cellstone/internal/cell"
	"github.com/cellstone/cellstone/internal/steward"
)

// keepReporting reports when the steward asks, and early if something changes.
// It ends with an error only if the map shows that this process must stop.
func (m *Member) keepReporting(ctx context.Context) error {
	interval := m.cfg.Policy.ReportInterval
	due, retry := time.NewTimer(0), time.Duration(0)
	defer due.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-due.C:
		case <-m.report:
			sleep(ctx, interval/20) // One event changes many ranges; let them gather.
		}
		m.recheck.raise()
		next, err := m.sendReport(ctx)
		if err == nil {
			retry = 0
		} else {
			m.search(ctx)
			next, retry = retry, min(2*retry+interval/20, interval/2)
		}
		due.Reset(min(next, interval))
		if err := m.checkStanding(ctx); err != nil {
			return err
		}
	}
}

// sendReport returns when the next report is due.
func (m *Member) sendReport(ctx context.Context) (time.Duration, error) {
	to := m.whereIsSteward()
	if to == 0 {
		return 0, errNoSteward
	}
	report := m.makeReport(ctx, m.cfg.Policy.ReportInterval)
	m.surveyor.abridge(&report)
	var reply steward.Reply
	err := m.callSteward(ctx, m.cfg.Policy.ReportInterval*3/4, to, "report", report, &reply)
	if err != nil {
		return 0, err
	}
	m.surveyor.delivered(reply.Has)
	m.learn(reply.Delta)
	for _, order := range reply.Orders {
		m.plane.Order(order)
	}
	return reply.Next, nil
}

func (m *Member) makeReport(ctx context.Context, timeout time.Duration) steward.Report {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	report := steward.Report{Node: m.self, Boot: cell.Boot(m.boot.Load()), Addr: m.cfg.Addr, Version: m.Map().Version, Leaving: m.leaving.Load()}
	switch survey, err := m.surveyor.survey(ctx); {
	case err != nil:
		report.Stuck = fmt.Sprintf("its replicas do not answer (%v)", err)
	case survey.DiskHung:
		report.Stuck = "its disk hangs"
	default:
		report.Survey = survey
	}
	return report
}

// checkStanding fails if the node was removed, or a later process has its name.
func (m *Member) checkStanding(ctx context.Context) error {
	current := m.Map()
	n, err := m.ownRow(current, m.self)
	if err != nil || n.Boot <= cell.Boot(m.boot.Load()) {
		return err
	}
	switch err := m.checkVacant(ctx, current, n); {
	case errors.Is(err, ErrNameInUse):
		return err
	case err == nil:
		m.boot.Store(int64(n.Boot) + 1) // That process has ended, so this one is the latest.
	}
	return nil
}
