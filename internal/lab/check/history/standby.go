package history

import (
	"slices"
	"sort"
	"strconv"
	"time"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// claims are what the fleet has said that a standby holds of a list.
type claims struct {
	fresh marks // Every write that was acknowledged before a time.
	upTo  marks // Every write up to a version.
}

// A LagSample sets what a remote read said against what it showed.
type LagSample struct {
	At       time.Duration
	Reported time.Duration // Negative if unknown.
	True     time.Duration // The age of the oldest acknowledged append that it lacked.
}

// gatherClaims enters every lag, watermark and cut-off that bears on a list.
func (c *checker) gatherClaims(l *list) {
	for _, v := range l.views {
		if v.Standby {
			at(v.reign.claims, v.Cell).upTo.add(v.Returned, max(v.Watermark, v.version), v)
		}
		if fresh := int64(v.Sent - v.Lag); v.Standby && v.Lag >= 0 {
			v.reign.claims[v.Cell].fresh.add(v.Returned, fresh, v)
		} else if v.Lag > 0 {
			v.reign.acks.fresh.add(v.Returned, fresh, v)
		}
	}
	for i := range c.Polls {
		poll := &c.Polls[i]
		span := c.spanOf(l, poll)
		for _, r := range l.reigns {
			// A node that cannot reach the directory goes by its own map, which may be of an epoch that is over.
			if r.epoch == span.Epoch && span.Standby != "" && (r.next == nil || poll.Returned < r.next.opened) {
				at(r.claims, span.Standby).enter(poll, span)
			}
		}
	}
}

// checkPolls finds a status that lists fewer spans than its streams say that they carry. What such a status claims
// of the missing spans could not be checked.
func (c *checker) checkPolls() {
	type route struct{ home, standby string }
	for i := range c.Polls {
		poll, unclaimed := &c.Polls[i], map[route]int{}
		for _, span := range poll.Spans {
			unclaimed[route{span.Home, span.Standby}]++
		}
		for _, stream := range poll.Streams {
			r := route{stream.Home, stream.Standby}
			if unclaimed[r] -= stream.Spans; unclaimed[r] < 0 {
				c.found.Add(Unverified, "%v lists fewer spans than its streams from %s to %s carry", poll, r.home, r.standby)
			}
		}
	}
}

func (c *checker) spanOf(l *list, poll *Poll) adminapi.SpanStatus {
	p := uint64(keyspace.PositionOf([]byte(l.tag)))
	for _, span := range poll.Spans {
		first, _ := strconv.ParseUint(span.First, 16, 64)
		last, _ := strconv.ParseUint(span.Last, 16, 64)
		if len(l.views) > 0 && span.Table == l.views[0].Table && first <= p && p <= last {
			return span
		}
	}
	return adminapi.SpanStatus{}
}

func (cl *claims) enter(poll *Poll, span adminapi.SpanStatus) {
	if stream, ok := streamOf(poll.Streams, span.Home, span.Standby); ok {
		cl.upTo.add(poll.Returned, stream.CutOff.UnixMicro(), poll)
		cl.fresh.add(poll.Returned, int64(poll.Sent-stream.Lag.Duration()), poll)
	}
}

// streamOf returns the stream between two cells. While one replaces another
// there may be two, and a span could be in either, so the worse one counts.
func streamOf(streams []adminapi.StreamStatus, home, standby string) (worst adminapi.StreamStatus, ok bool) {
	for _, s := range streams {
		switch {
		case s.Home != home || s.Standby != standby || s.OfJobs() && s.Lag == nil:
		case s.Lag == nil:
			return s, false
		case !ok || *s.Lag > *worst.Lag:
			worst, ok = s, true
		}
	}
	return worst, ok
}

// fresh returns the strongest claim, before a time, of how fresh a standby is.
func (r *reign) fresh(standby string, t time.Duration) mark {
	strongest := at(r.claims, standby).fresh.before(t)
	if acked := r.acks.fresh.before(t); len(r.claims) == 1 && acked.level > strongest.level {
		return acked
	}
	return strongest
}

// A backlog is the acknowledged entries that a list's standby should get in one epoch.
type backlog struct {
	entries []*entry // In order of version.
	oldest  []*entry // The first to be acknowledged, from each of those on.
	taken   marks    // When the appends that were applied were first sent.
}

func backlogOf(l *list, r *reign) *backlog {
	b := new(backlog)
	for _, e := range inOrder(l.entries) {
		if e.ack != nil && (e.kept || e.born == r) {
			b.entries = append(b.entries, e)
		}
		if e.ack != nil && e.born == r {
			b.taken.add(e.ack.Returned, int64(e.asked), e)
		}
	}
	b.oldest = slices.Clone(b.entries)
	for i := len(b.oldest) - 2; i >= 0; i-- {
		if b.oldest[i+1].ack.Returned < b.oldest[i].ack.Returned {
			b.oldest[i] = b.oldest[i+1]
		}
	}
	return b
}

func (b *backlog) after(version int64) int {
	return sort.Search(len(b.entries), func(i int) bool { return b.entries[i].version > version })
}

// A trail is one client's writes in one stream. Whatever the clocks do, they reach
// the standby in the order in which the client made them. With no caller it is
// everybody's writes, which keep their order only as far as the clocks agree.
type trail struct{ home, standby, caller string }
