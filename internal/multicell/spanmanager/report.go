package spanmanager

import (
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/control/placement"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/multicell/stream"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// streamNews is a receiver's last report.
type streamNews struct {
	fleet.StreamReport
	askedAt time.Duration
}

// showsFirstProgress reports whether a backfill has got under way since an earlier report. Until the directory hears of that, it
// gives the copy up at the first outage.
func (n streamNews) showsFirstProgress(last streamNews) bool {
	return slices.ContainsFunc(n.Members, func(m fleet.MemberReport) bool {
		wasTimed := func(old fleet.MemberReport) bool { return old.Copy == m.Copy && old.TimeLeft > 0 }
		return m.TimeLeft > 0 && !slices.ContainsFunc(last.Members, wasTimed)
	})
}

// keepReporting does not wait long for an answer before it sends the next report, and still takes a late one. Across a
// link with a full queue, the directory would otherwise take the cell for silent between two reports, and the streams
// would get no readings of its clock. See journal/bugs/1243-status-across-a-saturated-link.md.
func (e *Manager) keepReporting(t *actor.Task) {
	p := renewer{grantor: fleet.DirectoryCell}
	for {
		serial, news, since, wasBehind := e.serial, e.news, t.LeaseNow(), p.behind
		asking := t.Go(func(t *actor.Task) {
			err := e.ask(t, &p, func(renewRequest fleet.RenewRequest) (fleet.Renewal, error) {
				return actor.Call[fleet.Renewal](t, actor.CellLeader(fleet.DirectoryCell), fleet.MethodReport, e.report(t, renewRequest), fleet.LeaseTerm)
			})
			if e.noteRefusal(err); err != nil {
				e.config.Logger.Debug("the directory did not take the report", "error", err)
				t.Sleep(10 * retryAfter)
			}
		})
		wait := overdue
		if wasBehind {
			wait = actor.Timeout // The report may carry a whole map.
		}
		t.Until(wait, asking.Ended)
		if !p.behind || wasBehind {
			waitUntil(t, since+fleet.RenewEvery, func() bool { return e.serial != serial || e.news != news })
		}
	}
}

func (e *Manager) report(t *actor.Task, renewRequest fleet.RenewRequest) fleet.Report {
	report := fleet.Report{RenewRequest: renewRequest, Region: e.config.Region, Run: e.run, Strays: e.record.Value.Strays}
	report.WantsMarks = !e.marks.fetched
	report.Slow = e.leases.slowGrantors(t.LeaseNow())
	report.RoundTrip = e.leases.slow[fleet.DirectoryCell].took
	report.Addrs, report.Nodes = e.config.Cell.Roster()
	report.ReplicaLimit = placement.ReplicaLimit(e.config.Cell.CellMap())
	for _, s := range e.spans {
		progress := fleet.SpanReport{Span: s.ID, Revision: s.Revision}
		if d := e.duties[s.ID]; d.isFor(s) {
			progress = d.report
		}
		if s.System() {
			progress.WarmRun = e.run + e.coldJobs[s.ID]
		}
		e.reportFreed(s, &progress)
		report.Spans = append(report.Spans, progress)
	}
	report.Spans = e.reportLogs(report.Spans)
	for _, id := range stream.Into(e.fleet, e.config.Name) {
		if news, ok := e.streams[id]; ok {
			if news.Lag != kv.LagUnknown {
				news.Lag += t.AgeOf(news.askedAt)
			}
			news.RenewedAgo = t.Now() - max(e.started, e.renewed[news.Home])
			report.Streams = append(report.Streams, news.StreamReport)
		}
	}
	return report
}

func (e *Manager) keepWatchingStreams(t *actor.Task) {
	for {
		serial, since := e.serial, t.LeaseNow()
		e.watchStreams(t)
		e.waitForMap(t, serial, since)
	}
}

// watchStreams asks each receiver and each keeper for its report, as of the present map.
func (e *Manager) watchStreams(t *actor.Task) {
	watchingLogs := t.Go(e.watchLogs)
	latest := map[fleet.StreamID]streamNews{}
	actor.Each(t, stream.Into(e.fleet, e.config.Name), func(t *actor.Task, id fleet.StreamID) {
		news := streamNews{askedAt: t.Now()}
		at := stream.Address(e.config.Name, id).Position
		clocks := stream.Clocks{Latest: e.clocks.forStreamAt(at)}
		if last, heard := e.streams[id]; !heard || last.Lag == kv.LagUnknown {
			clocks.Near = e.clocks.nearStreamAt(t, at)
		}
		var err error
		if news.StreamReport, err = stream.Report(t, e.config.Name, id, e.serial, clocks); err == nil {
			latest[id] = news
			if news.showsFirstProgress(e.streams[id]) {
				e.news++
			}
		}
	})
	for id, news := range e.streams {
		if _, asked := latest[id]; asked && news.askedAt > latest[id].askedAt { // A later round has ended first.
			latest[id] = news
		}
	}
	e.streams = latest
	t.Until(actor.Forever, watchingLogs.Ended)
}

func (e *Manager) tell(t *actor.Task, m *fleet.Map) (fleet.Report, error) {
	if err := e.learn(t, m, fleet.DirectoryCell); err != nil {
		return fleet.Report{}, err
	}
	return e.confirmedReport(t)
}

func (e *Manager) tellDelta(t *actor.Task, delta fleet.Delta) (fleet.Report, error) {
	told, ok := e.history.Expand(&delta)
	if !ok {
		return fleet.Report{}, adminapi.Errorf(adminapi.Refused, fleet.CodeUnknownBase, "%s lacks the map that these changes are for", e.config.Name)
	}
	return e.tell(t, told.Map)
}

func (e *Manager) poll(t *actor.Task, _ *struct{}) (fleet.Report, error) {
	e.watchStreams(t)
	return e.confirmedReport(t)
}

// confirmedReport is a report that no successor has overtaken, whose renewals
// this span manager would not know of.
func (e *Manager) confirmedReport(t *actor.Task) (fleet.Report, error) {
	if err := e.record.Confirm(t); err != nil {
		return fleet.Report{}, err
	}
	return e.report(t, e.renewRequest()), nil
}

// probe serves fleet.MethodProbe. A range that was given its role may have lost its majority since. An assignment with
// no role changes nothing, and like a read, it is answered only by a leader that has confirmed its majority.
func (e *Manager) probe(t *actor.Task, all []keyspace.Bounds) (none struct{}, _ error) {
	probing := t.Go(func(t *actor.Task) {
		actor.Each(t, all, func(t *actor.Task, bounds keyspace.Bounds) { e.assignAll(t, eval.Assign{Bounds: bounds}, nil) })
	})
	defer probing.Stop()
	if !t.Until(fleet.ProbeTimeout, probing.Ended) {
		return none, adminapi.Errorf(adminapi.Refused, adminapi.CodeNoQuorum, "a range of %s does not answer", e.config.Name)
	}
	return none, nil
}
