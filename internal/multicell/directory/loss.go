package directory

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// describeStreams sums up the streams that carry some spans' standbys, in order
// of home and standby. A sighting must have been taken no earlier than it says.
// Those of jobs and of stock are left out: no accepted job or change of stock is within their lag.
func (d *draft) describeStreams(spans []fleet.Span, sightings map[string]sighting) []adminapi.StreamStatus {
	return d.describeLane(fleet.DataLane, spans, sightings)
}

// describePromoted is describeStreams for a failover. That must name every new home, so it lists a stream of stock if no
// other goes to the same cell.
func (d *draft) describePromoted(spans []fleet.Span, sightings map[string]sighting) []adminapi.StreamStatus {
	streams := d.describeStreams(spans, sightings)
	for _, stock := range d.describeLane(fleet.StockLane, spans, sightings) {
		if !slices.ContainsFunc(streams, func(s adminapi.StreamStatus) bool { return s.Standby == stock.Standby }) {
			stock.Loss = new(adminapi.Millis)
			streams = append(streams, stock)
		}
	}
	return streams
}

func (d *draft) describeLane(lane fleet.Lane, spans []fleet.Span, sightings map[string]sighting) []adminapi.StreamStatus {
	streams, order := map[fleet.StreamID][]fleet.Span{}, []fleet.StreamID{}
	for _, s := range spans {
		if s.Standby == nil || s.Lane() != lane {
			continue
		}
		if streams[s.Standby.Stream] == nil {
			order = append(order, s.Standby.Stream)
		}
		streams[s.Standby.Stream] = append(streams[s.Standby.Stream], s)
	}
	statuses := make([]adminapi.StreamStatus, len(order))
	for i, id := range order {
		statuses[i] = d.describeStream(streams[id], sightings[streams[id][0].Standby.Cell])
	}
	slices.SortStableFunc(statuses, func(a, b adminapi.StreamStatus) int {
		return cmp.Or(cmp.Compare(a.Home, b.Home), cmp.Compare(a.Standby, b.Standby))
	})
	return statuses
}

func (d *draft) describeStream(spans []fleet.Span, seen sighting) adminapi.StreamStatus {
	status := adminapi.StreamStatus{Home: spans[0].Home.Cell, Standby: spans[0].Standby.Cell, Spans: len(spans), State: adminapi.StreamUnknown}
	report, heard := seen.streams[spans[0].Standby.Stream]
	if !heard {
		return status
	}
	lag, cutOff := d.exposure(spans, seen)
	status.Loss = d.possibleLoss(spans, lag, report.RenewedAgo, seen.at)
	status.State, status.CutOff, status.Bytes = adminapi.StreamFlowing, time.UnixMicro(int64(cutOff)).UTC(), report.Bytes
	if lag != kv.LagUnknown {
		status.Lag = new(adminapi.MillisOf(lag))
	}
	status.WentBack = report.WentBack
	status.Damaged = slices.ContainsFunc(spans, func(s fleet.Span) bool { return showsGap(seen, s) })
	if status.Damaged {
		status.Loss = nil // Not even a bound that a failover has stored still holds.
		status.CutOff = time.Time{}
	}
	current := lag != kv.LagUnknown && lag < fleet.StallAfter
	switch {
	case report.Broken:
		status.State = adminapi.StreamBroken
	case !current && !report.Advancing:
		status.State = adminapi.StreamStalled
	}
	return status
}

// possibleLoss is the time from a stream's cut-off to the end of the last lease that its
// home can hold, or nil. The lag and the standby's last renewal are as of asked, or later.
func (d *draft) possibleLoss(spans []fleet.Span, lag, renewedAgo, asked time.Duration) (bound *adminapi.Millis) {
	home := spans[0].Home.Cell
	renewed := d.lastRenewed(home)
	if t, under := d.Failovers[home]; under && !slices.ContainsFunc(spans, func(s fleet.Span) bool { return s.Phase != fleet.Fenced }) {
		renewed, bound = min(renewed, max(d.started, d.revised[spans[0].ID])-t.Unrenewed), t.Bound
	}
	loss := adminapi.MillisOf(max(0, lag+fleet.LeaseWait-min(renewedAgo, asked-renewed)))
	if lag == kv.LagUnknown || bound != nil && *bound < loss {
		return bound
	}
	return &loss
}

// exposure returns how far some spans' standbys are behind, or kv.LagUnknown, and
// up to when they have every write. No wall clock has a say in the lag.
func (d *draft) exposure(spans []fleet.Span, seen sighting) (lag time.Duration, cutOff kv.Timestamp) {
	cutOff, unknown := math.MaxInt64, false
	for _, s := range spans {
		st := seen.standing(s, *s.Standby)
		behind, known, upTo, marks := st.stream.Lag, true, st.stream.Watermark, st.stream.Marks
		switch {
		case showsGap(seen, s): // It may lack any write, however old.
			behind, known, upTo = 0, false, 0
		case !st.Ready: // It may have nothing of this epoch.
			upTo, marks = s.Began, fleet.Readings{d.Notes[s.ID].Began}
			behind, known = d.since(marks...)
		case behind == kv.LagUnknown:
			behind, known = d.since(marks...)
		}
		copied := marks.LatestDate()
		if known {
			copied = max(copied, d.wall.Add(seen.at-d.now-behind))
		}
		// A range's clock never goes back, so it stays ahead of the date if its cell's time ever was.
		if copied = min(cmp.Or(copied, d.wall), d.wall); upTo.Sub(copied) > kv.TimeTolerance {
			upTo = copied
		}
		lag, cutOff, unknown = max(lag, behind), min(cutOff, upTo), unknown || !known
	}
	if unknown {
		return kv.LagUnknown, cutOff
	}
	return lag, cutOff
}

// An assessment says what a failover of some of a cell's spans would do.
type assessment struct {
	adminapi.Failover
	promoted  []fleet.Span
	unaudited []fleet.SpanID // See awaitAudits.

	gapped, unverified []fleet.SpanID // Those for whose sake a stream says so.

	logFaults map[fleet.SpanID]logFault
}

// assess checks a failover against its terms, given fresh word from the standbys.
func (d *draft) assess(cellName string, spans []fleet.Span, t terms, sightings map[string]sighting) (a assessment, err error) {
	a.Cell = cellName
	// Any other cell may know that a standby was replaced, or may be the home by now. A mere repeat changes nothing.
	if c, _ := d.Map.Cell(cellName); len(spans) > 0 || c.Duty != fleet.Failed {
		if err := d.checkHeard(cellName); err != nil {
			return a, err
		}
	}
	for _, s := range spans {
		obstacle := d.obstacle(s, t, sightings)
		switch {
		case obstacle == nil:
			a.promoted = append(a.promoted, s)
		case t.Partial:
			a.LeftBehind = append(a.LeftBehind, describeSpan(s))
		default:
			return a, obstacle.Advise("%s", strings.TrimSpace(obstacle.Advice+" Add --partial to fail over the other spans, and leave such ones behind."))
		}
	}
	a.Spans, a.Streams = len(fleet.OfUsers(a.promoted)), d.describePromoted(a.promoted, sightings)
	a.noteGaps(func(s fleet.Span) bool { return showsGap(sightings[s.Standby.Cell], s) })
	a.Streams = append(a.Streams, describeFallbacks(a.promoted)...)
	if a.Loss, err = t.allow(a.Streams); err != nil { // A standby that is too far behind stays so, whatever else it has lost.
		return a, err
	}
	a.noteUnverified(func(s fleet.Span) (sighting, bool) { return sightings[s.Standby.Cell], true })
	a.noteLogFaults(sightings)
	a.Loss, err = t.allow(a.Streams)
	return a, err
}

// allow returns the greatest possible loss of some streams, or nil if any is unknown.
func (t terms) allow(streams []adminapi.StreamStatus) (*adminapi.Millis, error) {
	worst, unknown := adminapi.StreamStatus{Loss: new(adminapi.Millis)}, -1
	for i, s := range streams {
		if s.Loss == nil {
			unknown = i
		} else if *s.Loss > *worst.Loss {
			worst = s
		}
	}
	switch {
	case worst.Loss.Duration() > t.MaxLoss:
		return nil, tooMuchLoss(worst, t.MaxLoss)
	case unknown < 0:
		return worst.Loss, nil
	case !t.AcceptUnknown:
		return nil, t.unknownLoss(streams[unknown])
	}
	return nil, nil
}

// obstacle returns the reason that a span cannot be promoted at any --max-loss, or nil.
func (d *draft) obstacle(s fleet.Span, t terms, sightings map[string]sighting) *adminapi.Error {
	switch {
	case fallsBack(s):
		if obstacle := d.fallbackObstacle(s, t, sightings); obstacle != nil {
			return obstacle
		}
	case s.Standby == nil:
		return adminapi.Errorf(adminapi.Refused, "no_standby", "span %d of table %s has no standby", s.ID, s.Table)
	case !sightings[s.Standby.Cell].standing(s, *s.Standby).heard:
		return adminapi.Errorf(adminapi.Refused, "standby_unreachable", "%s, the standby for span %d of table %s, does not answer", s.Standby.Cell, s.ID, s.Table)
	}
	switch {
	case !d.trusts(s):
		return errUnconfirmed(d.unconfirmed(s))
	case d.mayHaveRival(s.Home.Cell):
		return adminapi.Errorf(adminapi.Refused, CodeUnconfirmed, "this directory took the place of another, which may still be "+
			"renewing leases in %s; if that directory or the cell is gone for good, run `%s`", s.Home.Cell, fleet.VouchCommand(s.Home.Cell))
	case s.Standby != nil:
		return logObstacle(s, t, sightings)
	}
	return nil
}

func tooMuchLoss(worst adminapi.StreamStatus, allowed time.Duration) error {
	loss := (worst.Loss.Duration() + time.Second - 1).Truncate(time.Second)
	err := adminapi.Errorf(adminapi.Refused, adminapi.CodeTooMuchLoss, "up to %v of acknowledged writes could be lost; --max-loss allows %v", loss, allowed)
	err.Action = fmt.Sprintf("fail over %s to %s", worst.Home, worst.Standby)
	return err.Advise("Wait for %s to return, or accept the loss with --max-loss=%v. If it is up, `cellstone cell drain` loses nothing.", worst.Home, loss)
}

func (t terms) unknownLoss(s adminapi.StreamStatus) error {
	var reason, accepted string
	switch {
	case s.Damaged && s.OfJobs():
		reason, accepted = s.Standby+" has gone back to older data, so accepted jobs may be missing", "that"
	case s.Damaged:
		reason, accepted = s.Standby+" has lost some of the writes that it had copied, and nobody can tell which", "a copy with gaps"
	case s.Unverified:
		reason = s.Standby + " may have gone back to older data, and has yet to be compared with its home, " +
			"so it may lack accepted jobs and writes that waited for it"
		accepted = "that"
	default:
		reason = fmt.Sprintf("nobody can tell how far %s is behind, so --max-loss cannot be checked; it has every write up to %s, by the clocks of %s",
			s.Standby, s.CutOff.Format(time.RFC3339), s.Home)
		accepted = "the loss of all that came later"
	}
	err := adminapi.Errorf(adminapi.Refused, adminapi.CodeUnknownLoss, "%s", reason)
	err.Action = fmt.Sprintf("fail over %s to %s", s.Home, s.Standby)
	if t.HomeWentBack {
		return err.Advise("%s has gone back to older data and stays closed, so this will not change. "+
			"Accept %s with --accept-unknown-loss, or go on from the older copy with `cellstone cell adopt %[1]s`.", s.Home, accepted)
	}
	return err.Advise("Wait for %s to return, or accept %s with --accept-unknown-loss.", s.Home, accepted)
}

// DescribeSpans returns spans as operators see them.
func DescribeSpans(spans []fleet.Span) []adminapi.SpanStatus {
	statuses := make([]adminapi.SpanStatus, len(spans))
	for i, s := range spans {
		statuses[i] = describeSpan(s)
	}
	return statuses
}

func describeSpan(s fleet.Span) adminapi.SpanStatus {
	status := adminapi.SpanStatus{
		ID: uint32(s.ID), Table: s.Table, First: fmt.Sprintf("%016x", uint64(s.First)), Last: fmt.Sprintf("%016x", uint64(s.Last)),
		Share: share(s), Epoch: uint64(s.Epoch), Phase: string(s.Phase), Home: s.Home.Cell,
	}
	if s.Standby != nil {
		status.Standby = s.Standby.Cell
	}
	if s.Incoming != nil {
		status.Incoming = s.Incoming.Cell
	}
	for _, r := range s.RetiredCopies {
		if !s.Outgoing(r) { // Nothing says that such a copy holds dropped writes.
			status.RetiredCopies = append(status.RetiredCopies, r.Cell)
		}
	}
	for _, r := range s.RetiredLogs {
		status.RetiredCopies = append(status.RetiredCopies, r.Cell)
	}
	if s.Keeper != nil && !s.Keeper.Candidate {
		status.Keeper = s.Keeper.Cell
	}
	if s.OldKeeper != nil {
		status.OldKeeper = s.OldKeeper.Cell
	}
	return status
}
