package fleetcheck

import (
	"fmt"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// oldestMissing returns the first acknowledgment in a span, up to a time, of a
// write that a test finds missing.
func (c *Chronicle) oldestMissing(s fleet.Span, before time.Duration, missing func(*answer) bool) *answer {
	for _, ack := range c.acked[reignOf(s)] {
		if ack.at >= before {
			break
		}
		if missing(ack) && ack.List.In(s) {
			return ack
		}
	}
	return nil
}

// checkRemoteLag is P6 for a remote read, which must also hold all up to its clock.
func (c *Chronicle) checkRemoteLag(a *answer) error {
	ack := c.oldestMissing(a.span, a.at, func(ack *answer) bool { return ack.List == a.List && ack.length() > a.length() })
	switch {
	case ack == nil:
	case a.lag != kv.LagUnknown && ack.at < a.Arrived-a.lag:
		return fmt.Errorf("lag understated: %v said %v, and lacks %v", a, a.lag, ack)
	case ack.clock <= a.clock:
		return fmt.Errorf("no prefix: %v lacks %v", a, ack)
	}
	return nil
}

// checkHomeLag is P6 for a home's answer. A home may be behind on which of its
// followers is the standby, so any will do.
func (c *Chronicle) checkHomeLag(a *answer) error {
	if a.lag <= 0 {
		return nil
	}
	if ack := c.oldestMissing(a.span, a.Arrived-a.lag, func(ack *answer) bool { return len(ack.Write.copies) == 0 }); ack != nil {
		return fmt.Errorf("lag understated: %v said %v, and no follower has %v", a, a.lag, ack)
	}
	return nil
}

// checkLagLimit is P15: a span takes no write while it has one waiting that is
// older than its table allows.
func (c *Chronicle) checkLagLimit(a *answer) {
	table, _ := c.Map.Table(a.List.Table)
	if table.LagLimit == 0 || a.lag == 0 && c.waived(a) || c.overLimit != nil {
		return
	}
	waiting := func(ack *answer) bool { return len(ack.Write.copies) == 0 && !c.keeperHas(ack) }
	if ack := c.oldestMissing(a.span, a.Arrived-table.LagLimit, waiting); ack != nil {
		c.overLimit = fmt.Errorf("beyond the lag limit of %v: %v, while no follower had %v", table.LagLimit, a, ack)
	}
}

// waived reports whether a span has been allowed, in an answer's epoch, to take writes with no standby.
func (c *Chronicle) waived(a *answer) bool {
	return slices.ContainsFunc(c.records, func(s fleet.Span) bool {
		return a.List.In(s) && s.Epoch == a.span.Epoch && s.Standby == nil && !s.AwaitsStandby
	})
}

// Reported is P6 for a standby's report, made no earlier than at. It also notes
// the watermark, which a promotion of that standby must keep.
func (c *Chronicle) Reported(cell string, r fleet.StreamReport, at time.Duration) error {
	for _, m := range r.Members {
		i := slices.IndexFunc(c.records, func(s fleet.Span) bool { return s.ID == m.Span && s.Epoch == m.Epoch })
		if i < 0 || !m.Ready {
			continue
		}
		c.failovers.noteWatermark(c.records[i], fleet.Copy{Cell: cell, Table: m.Copy}, r.Watermark)
		lacks := func(ack *answer) bool { return !slices.Contains(ack.Write.copies, m.Copy) }
		if ack := c.oldestMissing(c.records[i], at-r.Lag, lacks); ack != nil && r.Lag != kv.LagUnknown {
			return fmt.Errorf("lag understated: %s reported %v for stream %d, and lacks %v", cell, r.Lag, r.Stream, ack)
		}
	}
	return nil
}

// checkPrefixes is P5 across ranges. Once a stream has shown one of a writer's
// writes, no later read of that stream lacks an earlier one.
func (c *Chronicle) checkPrefixes() error {
	shown := map[chain][]showing{}
	for a := range c.remoteReads {
		for _, it := range a.items {
			if b := it.write.heard; b != nil && b.span.Epoch == a.span.Epoch {
				key := chain{a.stream(), it.write.Writer}
				shown[key] = addShowing(shown[key], showing{a, it.write})
			}
		}
	}
	for a := range c.remoteReads {
		for _, ack := range a.List.answers {
			if ack.Write == nil || ack.Write.heard != ack || ack.span.Epoch != a.span.Epoch || ack.length() <= a.length() {
				continue
			}
			for _, s := range shown[chain{a.stream(), ack.Write.Writer}] {
				if s.read.at < a.Arrived && s.write.number > ack.Write.number {
					return fmt.Errorf("no prefix: %v showed %v, and then %v lacked the earlier %v", s.read, s.write, a, ack)
				}
			}
		}
	}
	return nil
}

// A chain is one writer's writes, as one stream carries them.
type chain struct {
	stream fleet.StreamID
	writer uint64
}

type showing struct {
	read  *answer
	write *Write
}

// addShowing leaves out one that says no more than the last.
func addShowing(all []showing, s showing) []showing {
	if n := len(all); n > 0 && all[n-1].read.at <= s.read.at && all[n-1].write.number >= s.write.number {
		return all
	}
	return append(all, s)
}

func (c *Chronicle) remoteReads(yield func(*answer) bool) {
	for _, l := range c.Lists {
		for _, a := range l.answers {
			if a.Remote && !yield(a) {
				return
			}
		}
	}
}

// stream returns the one that a remote read's copy is in.
func (a *answer) stream() fleet.StreamID {
	followers := a.span.Followers()
	return followers[slices.IndexFunc(followers, func(f fleet.Follower) bool { return f.Copy == a.Copy })].Stream
}
