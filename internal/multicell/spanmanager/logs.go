package spanmanager

import (
	"slices"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/multicell/stream"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// This file reports the keepers' logs in this cell, and frees them.
//
// The directory drops a log on its home's word, and the cell frees it once the span's present home is open. But a log also
// loses its place if the directory forgets this cell, or is restored. That one is freed only if its span has since lost no
// write that waited. Otherwise the cell reports it as a stray, and the directory retires it for a salvage.

// A heldLog is a span's part of a log that the map no longer names.
type heldLog struct {
	fleet.RetiredLog
	Name        string            `json:"name"` // Of the table.
	Incarnation fleet.Incarnation `json:"incarnation,omitempty"`
	First       keyspace.Position `json:"first"`
	Last        keyspace.Position `json:"last"`

	LossEpoch fleet.Epoch `json:"loss_epoch,omitempty"` // The span's, while the log was written.
	Salvaged  bool        `json:"salvaged,omitempty"`   // It was a RetiredLog, which only an operator drops.
	Unproven  bool        `json:"unproven,omitempty"`   // It may have lost its place with no word from its home.
}

func (l heldLog) isOf(s fleet.Span) bool {
	return s.Table == l.Name && s.Incarnation == l.Incarnation && s.First <= l.Last && l.First <= s.Last
}

func (l heldLog) isNamedBy(s fleet.Span) bool {
	return l.isOf(s) && slices.ContainsFunc(s.Logs(), func(k fleet.Keeper) bool { return k.Copy == l.Copy })
}

// logSpans returns the spans that have a log in this cell.
func (e *Manager) logSpans() (spans []fleet.Span) {
	for _, s := range e.fleet.Spans {
		if s.HasLogIn(e.config.Name) && e.is(e.config.Name, e.config.CellID) && !s.Disowns(e.config.Name, e.config.CellID) {
			spans = append(spans, s)
		}
	}
	return spans
}

func (e *Manager) logsOf(s fleet.Span) (logs []heldLog) {
	add := func(k fleet.Keeper, epoch fleet.Epoch, l heldLog) {
		if k.Cell == e.config.Name {
			l.RetiredLog = fleet.RetiredLog{Keeper: k, Epoch: epoch}
			l.Name, l.Incarnation, l.First, l.Last = s.Table, s.Incarnation, s.First, s.Last
			logs = append(logs, l)
		}
	}
	for _, k := range slices.Concat(s.EarlierKeepers, s.Keepers()) {
		add(k, s.Epoch, heldLog{LossEpoch: s.LossEpoch})
	}
	for _, r := range s.RetiredCopies {
		for _, k := range r.Keepers {
			add(k, r.Epoch, heldLog{LossEpoch: r.PriorLoss})
		}
	}
	for _, r := range s.RetiredLogs {
		add(r.Keeper, r.Epoch, heldLog{Salvaged: true})
	}
	return logs
}

func (e *Manager) watchLogs(t *actor.Task) {
	latest := map[fleet.SpanID][]fleet.LogReport{}
	actor.Each(t, e.logSpans(), func(t *actor.Task, s fleet.Span) {
		for _, l := range e.logsOf(s) {
			if report, err := stream.ReportLog(t, l.Copy, s); err == nil {
				latest[s.ID] = append(latest[s.ID], report)
			}
		}
	})
	e.logs = latest
}

// reportLogs adds the logs to the reports of the spans that have copies here.
func (e *Manager) reportLogs(reports []fleet.SpanReport) []fleet.SpanReport {
	of := func(s fleet.Span) *fleet.SpanReport {
		i := slices.IndexFunc(reports, func(r fleet.SpanReport) bool { return r.Span == s.ID })
		if i < 0 {
			i, reports = len(reports), append(reports, fleet.SpanReport{Span: s.ID, Revision: s.Revision, Enacted: true})
		}
		return &reports[i]
	}
	for _, s := range e.logSpans() {
		of(s).Logs = e.logs[s.ID]
	}
	for _, l := range e.strayLogs {
		for _, s := range e.fleet.Spans {
			if l.isOf(s) && slices.Contains(e.record.Value.Logs, l) { // It is held otherwise once it has been retired.
				report := of(s)
				report.StrayLogs = append(slices.Clip(report.StrayLogs), l.RetiredLog)
			}
		}
	}
	return reports
}

// logsAfter returns the logs that are held without being named, once a map is stored.
func (e *Manager) logsAfter(m *fleet.Map) []heldLog {
	held := slices.Clone(e.record.Value.Logs)
	before, _ := e.fleet.Cell(e.config.Name)
	now, _ := m.Cell(e.config.Name)
	for _, s := range e.logSpans() {
		for _, l := range e.logsOf(s) {
			l.Unproven = now.Forgotten != before.Forgotten || m.Era != e.fleet.Era
			// The last record of a log says most about it.
			held = append(slices.DeleteFunc(held, func(other heldLog) bool { return other.Copy == l.Copy && other.isOf(s) }), l)
		}
	}
	return slices.DeleteFunc(held, func(l heldLog) bool { return slices.ContainsFunc(m.Spans, l.isNamedBy) })
}

// keepFreeingLogs deletes each log of which every part is spare.
func (e *Manager) keepFreeingLogs(t *actor.Task) {
	for {
		t.Until(actor.Forever, func() bool { return len(e.record.Value.Logs) > 0 })
		held := e.record.Value.Logs
		t.Sleep(sweepAfter)
		verdicts := map[fleet.Copy]verdict{}
		var strays []heldLog
		actor.Each(t, held, func(t *actor.Task, l heldLog) {
			v := e.judgeLog(t, l)
			if verdicts[l.Copy] = max(verdicts[l.Copy], v); v == mayHaveMore {
				strays = append(strays, l)
			}
		})
		e.strayLogs = strays
		actor.Each(t, held, func(t *actor.Task, l heldLog) {
			if verdicts[l.Copy] != spare || !slices.Equal(held, e.record.Value.Logs) {
				verdicts[l.Copy] = undecided
			} else if !slices.Contains(stream.LogsIn(e.fleet, l.Cell), l.Table) && stream.FreeLog(t, l.Copy) != nil {
				verdicts[l.Copy] = undecided
			}
		})
		if e.forgetLogs(t, func(l heldLog) bool { return slices.Contains(held, l) && verdicts[l.Copy] == spare }) != nil {
			return // The span manager is deposed.
		}
	}
}

func (e *Manager) forgetLogs(t *actor.Task, freed func(heldLog) bool) error {
	defer e.learning.Enter(t)()
	next := e.record.Value
	if !slices.ContainsFunc(next.Logs, freed) {
		return nil
	}
	next.Logs = slices.DeleteFunc(slices.Clone(next.Logs), freed)
	return e.record.Save(t, next)
}

func (e *Manager) judgeLog(t *actor.Task, l heldLog) (whole verdict) {
	if l.Salvaged || e.fleet.HasDropped(l.Name, l.Incarnation) {
		return spare
	}
	for _, s := range e.fleet.Spans {
		if !l.isOf(s) {
			continue
		}
		isOpen := func(a eval.Account) bool { return a.Open && a.Role.Epoch == s.Epoch }
		switch {
		case s.AwaitsCut():
			return undecided
		case l.Unproven && !s.WholeSince(l.LossEpoch):
			if report, err := stream.ReportLog(t, l.Copy, s); err != nil {
				return undecided
			} else if report.Bytes > 0 {
				whole = mayHaveMore
			}
		case !eachAccount(t, s.Home.Cell, s.Bounds(s.Home), l.Copy, isOpen):
			return undecided
		}
	}
	return whole
}
