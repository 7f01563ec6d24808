package history

import (
	"cmp"
	"encoding/json"
	"reflect"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// ReportsDiffer is the check that every report of one failover gives the same figures.
const ReportsDiffer Check = "failover_reports_differ"

// ownStreams returns the streams that the request f promoted, or in a dry run would have. A reply also
// lists those of earlier failovers, to which the request's own limit did not apply.
//
// A reply that calls itself a repeat has promoted none, but that is believed only if some other request can have made
// the promotion p. Otherwise a reply could escape every check of its figures by setting one field.
func (c *checker) ownStreams(f *Failover, p *promotion) []adminapi.StreamStatus {
	onlyCause := c.SoleOperator && len(p.lost) > 0 && slices.Equal(p.asked, []*Failover{f})
	switch records := f.Reply.Records; {
	case f.Reply.Repeat && !onlyCause:
		return nil
	case len(records) > 0:
		return records[len(records)-1].Streams
	}
	return f.Reply.Streams
}

// checkRetriedReport holds the first repeats after a promotion against what was really lost. For an
// operator whose first request got no reply, a repeat is the only report.
func (c *checker) checkRetriedReport(p *promotion, loss *Loss) {
	// With other operators, a report may be of a later promotion between the same cells.
	if !c.SoleOperator || p.newHome == "" {
		return
	}
	for _, retry := range []*Failover{p.lastRequestBeforeOpening(), c.firstRequestAfterOpening(p)} {
		if retry != nil && retry.Reply.Repeat {
			c.checkRepeat(retry, p, loss)
		}
	}
}

// lastRequestBeforeOpening returns the last request that was sent before the new home first answered, if its
// reply must cover the promotion. An earlier request may have been answered before the promotion was asked for.
func (p *promotion) lastRequestBeforeOpening() *Failover {
	if len(p.asked) == 0 {
		return nil
	}
	last := slices.MaxFunc(p.asked, func(a, b *Failover) int { return cmp.Compare(a.Sent, b.Sent) })
	if len(last.Reply.LeftBehind) > 0 {
		return nil
	}
	return last
}

// firstRequestAfterOpening returns the first request that was sent after the new home first answered, or nil.
func (c *checker) firstRequestAfterOpening(p *promotion) *Failover {
	var first *Failover
	for i := range c.Failovers {
		f := &c.Failovers[i]
		if f.Request.Cell != p.home || f.Request.DryRun || f.Outcome == Refused || f.Sent < p.opened {
			continue
		}
		if f.Outcome == Unknown && f.Request.MaxLoss == 0 && !f.Request.AcceptUnknown {
			continue // It allowed no loss, so it cannot have made a later promotion for the repeat to report.
		}
		if first == nil || f.Sent < first.Sent {
			first = f
		}
	}
	return first
}

// checkRepeat demands that a repeat report the promotion p truly. A reply with several records may have a stream
// between the same two cells in each, and does not say which is that of p. One of them must then pass.
func (c *checker) checkRepeat(retry *Failover, p *promotion, loss *Loss) {
	records := retry.Reply.Records
	if len(records) == 0 {
		records = []adminapi.FailoverRecord{{Streams: retry.Reply.Streams}}
	}
	var streams []adminapi.StreamStatus
	for _, record := range records {
		if stream, _ := streamOf(record.Streams, p.home, p.newHome); stream.Home != "" {
			streams = append(streams, stream)
		}
	}
	if len(streams) == 0 {
		if len(p.lost) > 0 {
			c.found.Add(LossUnderstated, "%v left out a stream: %v", retry, *loss)
		}
		return
	}
	stream := streams[0]
	for _, candidate := range streams {
		var found Findings
		c.checkRepeatedStream(&found, retry, candidate, p, *loss)
		if len(found) == 0 {
			stream = candidate
		}
	}
	if stream.Loss != nil {
		loss.Stated = stream.Loss.Duration()
	}
	c.checkRepeatedStream(&c.found, retry, stream, p, *loss)
}

// checkRepeatedStream holds one stream of a repeat against the writes that p dropped, and against what was allowed.
func (c *checker) checkRepeatedStream(
	found *Findings, retry *Failover, stream adminapi.StreamStatus, p *promotion, loss Loss,
) {
	maxLoss, acceptUnknown := p.allowed()
	if stream.Loss == nil {
		if !acceptUnknown {
			found.Add(LossUnderstated, "the repeat %v reported an unknown loss that nobody had accepted: %v", retry, loss)
		}
		return
	}
	loss.Stated = stream.Loss.Duration()
	if loss.Run > loss.Stated || loss.Stated > maxLoss {
		found.Add(LossUnderstated, "the repeat %v, after requests that allowed %v: %v", retry, maxLoss, loss)
	}
	for _, e := range p.lost {
		if e.version <= stream.CutOff.UnixMicro() {
			found.Add(CutOffBroken, "the repeat %v stated the cut-off %d; but it dropped %v",
				retry, stream.CutOff.UnixMicro(), e)
		}
	}
}

// allowed returns the most that was allowed by any request that can have made the promotion.
func (p *promotion) allowed() (maxLoss time.Duration, acceptUnknown bool) {
	for _, f := range p.asked {
		maxLoss = max(maxLoss, f.Request.MaxLoss)
		acceptUnknown = acceptUnknown || f.Request.AcceptUnknown
	}
	return maxLoss, acceptUnknown
}

// checkReportsAgree demands that all replies which name one failover give the same figures for it. The other checks
// read a reply's records, while an operator is shown its streams, so those two must agree as well.
func (c *checker) checkReportsAgree() {
	first := map[string]string{}
	for i := range c.Failovers {
		reply := &c.Failovers[i].Reply
		var recorded []adminapi.StreamStatus
		for _, record := range reply.Records {
			recorded = append(recorded, record.Streams...)
			text, _ := json.Marshal(record) // Plain data.
			if first[record.ID] == "" {
				first[record.ID] = string(text)
			} else if first[record.ID] != string(text) {
				c.found.Add(ReportsDiffer, "%v reported %s; an earlier reply had %s",
					&c.Failovers[i], text, first[record.ID])
			}
		}
		if len(reply.Records) > 0 && !reply.DryRun && !slices.EqualFunc(reply.Streams, recorded, sameStream) {
			c.found.Add(ReportsDiffer, "%v listed the streams %+v; its records have %+v",
				&c.Failovers[i], reply.Streams, recorded)
		}
	}
}

func sameStream(a, b adminapi.StreamStatus) bool { return reflect.DeepEqual(a, b) }
