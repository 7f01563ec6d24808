package directory

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/admin"
	"github.com/cellstone/cellstone/internal/fleet"
	"github.com/cellstone/cellstone/internal/kv"
)

// describeStreams sums up the streams that carry some spans' standbys, in order
// of home and standby. A sighting must have been taken no earlier than it says.
// Those of jobs are left out: no accepted job is within their lag.
func (d *draft) describeStreams(spans []fleet.Span, sightings map[string]sighting) []admin.StreamStatus {
	streams, order := map[fleet.StreamID][]fleet.Span{}, []fleet.StreamID{}
	for _, s := range spans {
		if s.Standby == nil || s.System() {
			continue
		}
		if streams[s.Standby.Stream] == nil {
			order = append(order, s.Standby.Stream)
		}
		streams[s.Standby.Stream] = append(streams[s.Standby.Stream], s)
	}
	statuses := make([]admin.StreamStatus, len(order))
	for i, id := range order {
		statuses[i] = d.describeStream(streams[id], sightings[streams[id][0].Standby.Cell])
	}
	slices.SortStableFunc(statuses, func(a, b admin.StreamStatus) int {
		return cmp.Or(cmp.Compare(a.Home, b.Home), cmp.Compare(a.Standby, b.Standby))
	})
	return statuses
}

func (d *draft) describeStream(spans []fleet.Span, seen sighting) admin.StreamStatus {
	status := admin.StreamStatus{Home: spans[0].Home.Cell, Standby: spans[0].Standby.Cell, Spans: len(spans), State: admin.StreamUnknown}
	report, heard := seen.streams[spans[0].Standby.Stream]
	if !heard {
		return status
	}
	var lag time.Duration
	cutOff := kv.Timestamp(1 << 62)
	for _, s := range spans {
		behind, upTo, estimated := d.exposure(s, seen.standing(s, *s.Standby))
		lag, cutOff, status.Estimated = max(lag, behind), min(cutOff, upTo), status.Estimated || estimated
	}
	loss := d.possibleLoss(spans, lag, report.RenewedAgo, seen.at)
	status.Lag, status.Loss = new(admin.MillisOf(lag)), new(admin.MillisOf(loss))
	status.State, status.CutOff, status.Bytes = admin.StreamFlowing, time.UnixMicro(int64(cutOff)).UTC(), report.Bytes
	if report.Broken {
		status.State = admin.StreamBroken
	}
	return status
}

// possibleLoss is the time from a stream's cut-off to the end of the last lease that
// its home can hold. The lag and the standby's last renewal are as of asked, or later.
func (d *draft) possibleLoss(spans []fleet.Span, lag, renewedAgo, asked time.Duration) time.Duration {
	home := spans[0].Home.Cell
	renewed, bound := d.lastRenewed(home), time.Duration(math.MaxInt64)
	if t, under := d.Failovers[home]; under && !slices.ContainsFunc(spans, func(s fleet.Span) bool { return s.Phase != fleet.Fenced }) {
		renewed = min(renewed, max(d.started, d.revised[spans[0].ID])-t.Unrenewed)
		if t.Bound != nil {
			bound = t.Bound.Duration()
		}
	}
	return min(bound, max(0, lag+fleet.LeaseWait-min(renewedAgo, asked-renewed)))
}

// exposure returns how far one standby is behind, and up to when it has every write.
func (d *draft) exposure(s fleet.Span, st standing) (lag time.Duration, cutOff kv.Timestamp, estimated bool) {
	switch {
	case !st.Ready || st.stream.Estimated && st.stream.Watermark == 0: // It may have nothing of this epoch.
		cutOff = s.Began
	case st.stream.Lag >= 0:
		return st.stream.Lag, st.stream.Watermark, st.stream.Estimated
	default:
		cutOff = st.stream.Watermark
	}
	return max(0, time.Duration(d.wall-cutOff)*time.Microsecond), cutOff, true
}

// An assessment says what a failover of some of a cell's spans would do.
type assessment struct {
	admin.Failover
	promoted []fleet.Span
}

// assess checks a failover against its terms, given fresh word from the standbys.
func (d *draft) assess(cellName string, spans []fleet.Span, t terms, sightings map[string]sighting) (a assessment, err error) {
	a.Cell = cellName
	for _, s := range spans {
		obstacle := d.obstacle(s, sightings)
		switch {
		case obstacle == nil:
			a.promoted = append(a.promoted, s)
		case t.Partial:
			a.LeftBehind = append(a.LeftBehind, describeSpan(s))
		default:
			return a, obstacle.Advise("Add --partial to fail over the other spans, and leave such ones behind.")
		}
	}
	a.Spans, a.Streams = len(fleet.OfUsers(a.promoted)), d.describeStreams(a.promoted, sightings)
	if len(a.Streams) == 0 {
		return a, nil
	}
	worst := slices.MaxFunc(a.Streams, func(a, b admin.StreamStatus) int { return cmp.Compare(*a.Loss, *b.Loss) })
	if a.Loss = *worst.Loss; a.Loss.Duration() > t.MaxLoss {
		return a, tooMuchLoss(worst, t.MaxLoss)
	}
	return a, nil
}

// obstacle returns the reason that a span cannot be promoted at any loss, or nil.
func (d *draft) obstacle(s fleet.Span, sightings map[string]sighting) *admin.Error {
	switch {
	case s.Standby == nil:
		return admin.Errorf(admin.Refused, "no_standby", "span %d of table %s has no standby", s.ID, s.Table)
	case !sightings[s.Standby.Cell].standing(s, *s.Standby).heard:
		return admin.Errorf(admin.Refused, "standby_unreachable", "%s, the standby for span %d of table %s, does not answer", s.Standby.Cell, s.ID, s.Table)
	case !d.trusts(s):
		return admin.Errorf(admin.Refused, "unconfirmed", "the directory was restarted, and has not heard since from %s, which follows span %d of table %s", d.unconfirmed(s), s.ID, s.Table)
	}
	return nil
}

func tooMuchLoss(worst admin.StreamStatus, allowed time.Duration) error {
	loss, bound := (worst.Loss.Duration() + time.Second - 1).Truncate(time.Second), "up to"
	if worst.Estimated {
		bound = "an estimated"
	}
	err := admin.Errorf(admin.Refused, admin.CodeTooMuchLoss, "%s %v of acknowledged writes could be lost; --max-loss allows %v", bound, loss, allowed)
	err.Action = fmt.Sprintf("fail over %s to %s", worst.Home, worst.Standby)
	return err.Advise("Wait for %s to return, or accept the loss with --max-loss=%v. If it is up, `cellstone cell drain` loses nothing.", worst.Home, loss)
}

// DescribeSpans returns spans as operators see them.
func DescribeSpans(spans []fleet.Span) []admin.SpanStatus {
	statuses := make([]admin.SpanStatus, len(spans))
	for i, s := range spans {
		statuses[i] = describeSpan(s)
	}
	return statuses
}

func describeSpan(s fleet.Span) admin.SpanStatus {
	status := admin.SpanStatus{
		ID: uint32(s.ID), Table: s.Table, First: fmt.Sprintf("%016x", uint64(s.First)), Last: fmt.Sprintf("%016x", uint64(s.Last)),
		Share: share(s), Epoch: uint64(s.Epoch), Phase: string(s.Phase), Home: s.Home.Cell,
	}
	if s.Standby != nil {
		status.Standby = s.Standby.Cell
	}
	if s.Incoming != nil {
		status.Incoming = s.Incoming.Cell
	}
	for _, r := range s.Remnants {
		status.Remnants = append(status.Remnants, r.Cell)
	}
	return status
}
