package directory

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// This file writes the record of a failover into the map, and reads it back for the command's reply,
// the status and the event log. Those three have no other source for the figures.

// recordFailover adds the record of a promotion to the draft that makes it. The cell is Failed already.
func (d *draft) recordFailover(cellName, orderedBy string, a assessment) fleet.FailoverID {
	promoted := a.promoted
	c, _ := d.Map.Cell(cellName)
	f := fleet.Failover{Cell: cellName, Outage: c.Outage, Number: 1, Time: d.wall, Spans: len(fleet.OfUsers(promoted)), OrderedBy: orderedBy, Whole: a.isWhole()}

	// Within an era, a span is promoted from a given revision only once.
	unique := fmt.Sprint(d.Map.Era, " ", promoted[0].ID, " ", promoted[0].Revision)
	f.ID = fleet.FailoverID(max(1, xxhash.Sum64String(unique)))

	for _, earlier := range d.Map.FailoversOf(cellName) {
		f.Outage = earlier.Outage // Greater than c.Outage only after a restore. The merge would drop a lesser one.
		f.Number = earlier.Number + 1
	}
	for _, s := range a.Streams {
		f.Streams = append(f.Streams, fleet.PromotedStream{
			Standby: s.Standby, Spans: s.Spans, State: s.State, Bytes: s.Bytes,
			CutOff: kv.TimestampOf(s.CutOff), Lag: durationOf(s.Lag), PossibleLoss: durationOf(s.Loss),
		})
	}
	d.Map = d.Map.Merge(&fleet.Map{Failovers: []fleet.Failover{f}})
	return f.ID
}

// withdrawWhole marks those of some failovers that were to be whole, and whose new home for a span has gone without a tail, or
// has a gap.
func withdrawWhole(failovers []fleet.Failover, s fleet.Span, now kv.Timestamp) {
	for _, r := range s.RetiredCopies {
		i := slices.IndexFunc(failovers, func(f fleet.Failover) bool { return f.ID == r.Failover })
		if i >= 0 && r.Left() == fleet.LeftGap && failovers[i].Whole && failovers[i].Withdrawn == 0 {
			failovers[i].Withdrawn = max(1, now)
		}
	}
}

// reportFailovers adds up the failovers that a command reports for a cell.
func reportFailovers(m *fleet.Map, cellName string) adminapi.Failover {
	report := adminapi.Failover{Cell: cellName, Records: DescribeFailovers(m.FailoversToReport(cellName))}
	for _, record := range report.Records {
		report.Spans += record.Spans
		report.Streams = append(report.Streams, record.Streams...)
	}
	report.Loss = greatestLoss(report.Streams)
	report.Whole = !slices.ContainsFunc(report.Records, func(r adminapi.FailoverRecord) bool { return !r.Whole })
	failovers := m.FailoversToReport(cellName)
	report.AwaitStandby = tablesOf(m.Spans, func(s fleet.Span) bool { return s.WaitsForStandby() && s.HasRetiredCopyOf(failovers) })
	return report
}

// DescribeFailovers returns failovers as operators see them.
func DescribeFailovers(failovers []fleet.Failover) (records []adminapi.FailoverRecord) {
	for _, f := range failovers {
		record := adminapi.FailoverRecord{
			ID: fmt.Sprintf("%016x", uint64(f.ID)), Cell: f.Cell, Time: timeOf(f.Time), Spans: f.Spans,
			Streams: []adminapi.StreamStatus{}, OrderedBy: f.OrderedBy, Whole: f.Whole && f.Withdrawn == 0,
		}
		for _, s := range f.Streams {
			record.Streams = append(record.Streams, adminapi.StreamStatus{
				Home: f.Cell, Standby: s.Standby, Spans: s.Spans, State: s.State, Bytes: s.Bytes,
				CutOff: timeOf(s.CutOff), Lag: millisOf(s.Lag), Loss: millisOf(s.PossibleLoss),
			})
		}
		record.Loss = greatestLoss(record.Streams)
		records = append(records, record)
	}
	return records
}

// FailoverEvents returns an event for each failover in a map, and another if it has ceased to be whole. Every node derives the
// same events, with the same IDs, so the event log has each once, and does not depend on the node that took the command.
func FailoverEvents(m *fleet.Map) (events []adminapi.Event) {
	for i, record := range DescribeFailovers(m.Failovers) {
		details := []string{fmt.Sprintf("spans=%d possible_loss=%s", record.Spans, describeLoss(record.Loss))}
		if record.OrderedBy != "" {
			details = append(details, "standing_order_of="+record.OrderedBy)
		}
		for _, s := range record.Streams {
			details = append(details, fmt.Sprintf("cut_off[%s]=%s", s.Standby, s.CutOff.Format(time.RFC3339Nano)))
		}
		f, promoted := m.Failovers[i], record
		promoted.Whole = f.Whole
		event := adminapi.Event{
			ID: "failover-" + record.ID, Time: record.Time, Actor: "(directory)", Node: fleet.DirectoryCell,
			Action: "cell failover", Subject: record.Cell, Detail: strings.Join(details, " "),
			Outcome: adminapi.OutcomePromoted, Failover: &promoted,
		}
		if events = append(events, event); f.Withdrawn != 0 {
			event.ID, event.Time, event.Outcome, event.Failover = event.ID+"-not-whole", timeOf(f.Withdrawn), adminapi.OutcomeNotWhole, &record
			events = append(events, event)
		}
	}
	return events
}

// greatestLoss returns nil if the possible loss of any stream is unknown.
func greatestLoss(streams []adminapi.StreamStatus) *adminapi.Millis {
	var greatest adminapi.Millis
	for _, s := range streams {
		if s.Loss == nil {
			return nil
		}
		greatest = max(greatest, *s.Loss)
	}
	return &greatest
}

func describeLoss(loss *adminapi.Millis) string {
	if loss == nil {
		return "unknown"
	}
	return loss.String()
}

func timeOf(t kv.Timestamp) time.Time { return time.UnixMicro(int64(t)).UTC() }

func durationOf(m *adminapi.Millis) *time.Duration {
	if m == nil {
		return nil
	}
	return new(m.Duration())
}

func millisOf(d *time.Duration) *adminapi.Millis {
	if d == nil {
		return nil
	}
	return new(adminapi.MillisOf(*d))
}
