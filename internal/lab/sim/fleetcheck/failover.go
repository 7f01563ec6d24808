package fleetcheck

import (
	"fmt"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// failovers is all that was said of what a failover might drop, or did.
type failovers struct {
	allowed    map[string]time.Duration // By cell: the most that anyone has accepted.
	unbounded  map[string]bool          // Cells for which anyone has accepted an unknown loss.
	statements map[route]adminapi.StreamStatus
	watermarks map[standby]fleet.Span
	reported   map[standby]kv.Timestamp
	salvaged   map[item]bool
	calledLost map[item]bool   // Salvaged, from a list that should have no kept writes.
	unreadable map[string]bool // Cells that are gone, with what they held.
}

// A route is the way from a cell that was failed over to one of its standby cells.
type route struct {
	failover string // The ID of the record.
	to       string
}

// A standby is one span's follower.
type standby struct {
	reign
	span fleet.SpanID
	copy fleet.Copy
}

func newFailovers() failovers {
	return failovers{
		allowed: map[string]time.Duration{}, statements: map[route]adminapi.StreamStatus{}, watermarks: map[standby]fleet.Span{},
		reported: map[standby]kv.Timestamp{}, salvaged: map[item]bool{}, unreadable: map[string]bool{}, unbounded: map[string]bool{},
		calledLost: map[item]bool{},
	}
}

func (f *failovers) noteWatermark(s fleet.Span, copy fleet.Copy, watermark kv.Timestamp) {
	key := standby{reignOf(s), s.ID, copy}
	f.watermarks[key], f.reported[key] = s, max(f.reported[key], watermark)
}

// Requested notes an operator's request for a failover.
func (c *Chronicle) Requested(req adminapi.FailoverRequest) {
	if !req.DryRun {
		c.failovers.allowed[req.Cell] = max(c.failovers.allowed[req.Cell], req.MaxLoss, 1)
		c.failovers.unbounded[req.Cell] = c.failovers.unbounded[req.Cell] || req.AcceptUnknown
	}
}

// MayLoseAnything reports whether an operator has accepted an unknown loss for a cell.
func (c *Chronicle) MayLoseAnything(cell string) bool { return c.failovers.unbounded[cell] }

// Stated notes what a reply said of failovers. Each statement is about the spans whose retired copies name that
// failover. A cell may store those only later, so they are looked up when the losses are checked.
func (c *Chronicle) Stated(f adminapi.Failover) {
	for _, record := range f.Records {
		for _, stream := range record.Streams {
			c.failovers.statements[route{failover: record.ID, to: stream.Standby}] = stream
		}
	}
}

// statementOf returns what was stated for the stream that a retired copy had, if anything.
func (f *failovers) statementOf(r fleet.RetiredCopy) adminapi.StreamStatus {
	return f.statements[route{failover: fmt.Sprintf("%016x", uint64(r.Failover)), to: r.NewHome.Cell}]
}

// Salvaged notes the writes that an old home has listed.
func (c *Chronicle) Salvaged(cell string, page fleet.SalvagePage) {
	for _, dropped := range page.Writes {
		for _, w := range c.marked(dropped.Value) {
			it := item{w, dropped.Version}
			c.failovers.salvaged[it] = true
			if !page.Uncertain || !c.hasNoCutOff(w.List, cell, dropped.Epoch) {
				c.failovers.calledLost[it] = true
			}
		}
	}
}

// hasNoCutOff reports whether a list's epoch was ended by a failover that could not audit the standby, and was told to go ahead.
func (c *Chronicle) hasNoCutOff(l *List, cell string, epoch fleet.Epoch) bool {
	for _, s := range c.records {
		unaudited := func(r fleet.RetiredCopy) bool { return r.Cell == cell && r.Epoch == epoch && r.Uncertain }
		if l.In(s) && slices.ContainsFunc(s.RetiredCopies, unaudited) {
			return c.failovers.unbounded[cell]
		}
	}
	return false
}

// Destroyed excuses a cell from listing what was dropped.
func (c *Chronicle) Destroyed(cell string) { c.failovers.unreadable[cell] = true }

// retiredCopyOf returns what a failover left of the reign in which a list was answered.
func (c *Chronicle) retiredCopyOf(a *answer) (retiredCopy fleet.RetiredCopy, found bool) {
	for _, s := range c.records {
		for _, r := range s.RetiredCopies {
			if a.List.In(s) && (reign{r.Copy, r.Epoch}) == reignOf(a.span) && !retiredCopy.CutKnown {
				retiredCopy, found = r, true
			}
		}
	}
	return retiredCopy, found
}

// checkLosses is P8.
func (c *Chronicle) checkLosses() (loss Loss, err error) {
	dropped := map[item]bool{}
	firstLost := map[fleet.Follower]*answer{} // By new home.
	for _, l := range c.Lists {
		for _, a := range l.answers {
			for i, it := range a.items {
				if l.kept(a.skipped+i, it) {
					if c.failovers.calledLost[it] {
						return loss, fmt.Errorf("%v was listed as dropped, and is there", it)
					}
					continue
				}
				if err := c.checkDropped(a, it); err != nil {
					return loss, fmt.Errorf("%v is lost: %w", it, err)
				}
				dropped[it] = true
			}
		}
	}
	for _, w := range c.writes {
		for _, ack := range w.runs {
			if r, _ := c.retiredCopyOf(ack); dropped[ack.items[0]] && (firstLost[r.NewHome] == nil || ack.at < firstLost[r.NewHome].at) {
				firstLost[r.NewHome] = ack
			}
		}
		if len(w.runs) > 1 {
			loss.Reapplied++
		}
	}
	loss.Dropped = len(dropped)
	return loss, c.checkRuns(dropped, firstLost)
}

// checkDropped returns an error unless a failover was allowed to drop an item
// that an answer has shown.
func (c *Chronicle) checkDropped(a *answer, it item) error {
	f := &c.failovers
	r, failed := c.retiredCopyOf(a)
	switch {
	case !failed || f.allowed[r.Cell] == 0:
		return fmt.Errorf("no failover ended the epoch of %v", a)
	case a.Remote && a.Copy == r.NewHome.Copy:
		return fmt.Errorf("the new home had shown it: %v", a)
	case !f.salvaged[it] && !f.unreadable[r.Cell]:
		return fmt.Errorf("the salvage of %s does not list it: %v, cut at %d", r.Cell, a, r.Cut)
	case a.Write == nil:
		return nil
	case a.Write.WaitRemote && !c.gaveUpLogs(a, r):
		return fmt.Errorf("it had waited for the standby: %v", a)
	case a.Write.WaitRemote && !f.salvaged[it] && !slices.ContainsFunc(c.keepersOf(a), func(k fleet.Keeper) bool { return f.unreadable[k.Cell] }):
		return fmt.Errorf("it had waited, and no keeper's salvage lists it: %v", a)
	case a.clock <= r.Cut:
		return fmt.Errorf("it is within the cut, %d: %v", r.Cut, a)
	}
	if stated := f.statementOf(r); !stated.CutOff.IsZero() && a.clock <= kv.TimestampOf(stated.CutOff) {
		return fmt.Errorf("it is within the stated cut-off, %d: %v", kv.TimestampOf(stated.CutOff), a)
	}
	var reported kv.Timestamp
	for key, s := range f.watermarks {
		if key.reign == reignOf(a.span) && key.copy == r.NewHome.Copy && a.List.In(s) {
			reported = max(reported, f.reported[key])
		}
	}
	if a.clock <= reported {
		return fmt.Errorf("the new home had reported a watermark of %d: %v", reported, a)
	}
	return nil
}

// gaveUpLogs reports whether an operator let a failover go ahead without the keeper that had confirmed a write.
func (c *Chronicle) gaveUpLogs(a *answer, r fleet.RetiredCopy) bool {
	retired := func(s fleet.Span) bool {
		return a.List.In(s) && slices.ContainsFunc(s.RetiredLogs, func(log fleet.RetiredLog) bool { return log.Epoch == r.Epoch })
	}
	return c.failovers.unbounded[r.Cell] && r.Fence == 0 && c.keeperHas(a) && slices.ContainsFunc(c.records, retired)
}

// keepersOf returns those that could confirm writes at any time in an answer's epoch.
func (c *Chronicle) keepersOf(a *answer) (keepers []fleet.Keeper) {
	for _, s := range c.records {
		if a.List.In(s) && reignOf(s) == reignOf(a.span) {
			keepers = append(keepers, s.WithoutCandidate().Keepers()...)
		}
	}
	return keepers
}

// checkRuns checks that what each new home lacks is one run of writes, no longer than
// was stated.
func (c *Chronicle) checkRuns(dropped map[item]bool, firstLost map[fleet.Follower]*answer) error {
	// A span that a partial failover leaves at its home keeps its writes, and a later failover cuts it elsewhere.
	type cutChain struct {
		chain
		by fleet.FailoverID

		// A span whose keeper's tail took it beyond its stream has a prefix of its own from there on.
		tail fleet.Copy
		cut  kv.Timestamp
	}
	gaps := map[cutChain]*answer{} // Each writer's first loss.
	for _, w := range c.writes {
		for _, ack := range w.runs {
			r, failed := c.retiredCopyOf(ack)
			shared, lost := cutChain{chain: chain{r.NewHome.Stream, w.Writer}, by: r.Failover}, dropped[ack.items[0]]
			key := shared
			if r.StreamedTo != 0 && ack.clock > r.StreamedTo && len(c.keepersOf(ack)) > 0 {
				key.tail, key.cut = r.Copy, r.Cut
			}
			if lost {
				if err := c.checkLength(r, firstLost[r.NewHome], ack); err != nil {
					return err
				}
			}
			switch gap := gaps[key]; {
			case !failed || ack != w.heard:
			case gap != nil && !lost:
				return fmt.Errorf("no prefix: a failover dropped %v, and kept the later %v", gap, ack)
			case lost:
				gaps[key], gaps[shared] = ack, ack
			}
		}
	}
	return nil
}

func (c *Chronicle) checkLength(r fleet.RetiredCopy, first, last *answer) error {
	limit, bounded := c.failovers.allowed[r.Cell], !c.failovers.unbounded[r.Cell]
	if stated := c.failovers.statementOf(r); stated.Loss != nil {
		limit, bounded = min(limit, stated.Loss.Duration()), true
	} else if stated.Lag != nil { // Its standby had started cold.
		limit, bounded = min(limit, stated.Lag.Duration()+fleet.LeaseWait), true
	}
	if last.acknowledgedAt()-first.at > limit && bounded {
		return fmt.Errorf("loss understated: %v was stated or allowed, and all from %v to %v is lost", limit, first, last)
	}
	return nil
}

// acknowledgedAt returns the time of a write's answer. No node can prevent an answer from being held up by a freeze of all
// its clocks, since that may begin after its last check. So such an answer dates from when the same home had given it to a
// retry, if it had. See journal/1840.
func (a *answer) acknowledgedAt() time.Duration {
	at := a.at
	for _, repeat := range a.Write.repeats {
		if a.Frozen && reignOf(repeat.span) == reignOf(a.span) && repeat.items[0] == a.items[0] {
			at = min(at, repeat.at)
		}
	}
	return at
}
