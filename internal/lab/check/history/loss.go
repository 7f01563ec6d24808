package history

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// A Loss sets what a failover dropped from one stream against what it had stated.
type Loss struct {
	Home    string `json:"home"`
	NewHome string `json:"heir"`
	Appends int    `json:"appends"` // That had been acknowledged.

	// Run is from the first of their acknowledgments to the last of their sendings.
	Run    time.Duration `json:"run_ns"`
	Stated time.Duration `json:"stated_ns"` // Negative if no reply in the record says.
}

func (l Loss) String() string {
	text := fmt.Sprintf("%s to %s: %d acknowledged appends were dropped, in a run of %.1f s", l.Home, cmp.Or(l.NewHome, "a new home that was never heard from"), l.Appends, l.Run.Seconds())
	if l.Stated >= 0 {
		text += fmt.Sprintf("; the failover stated %.1f s", l.Stated.Seconds())
	}
	return text
}

// A promotion is the end of one stream in a failover.
type promotion struct {
	home, newHome string
	opened        time.Duration // When the new home first answered.
	asked         []*Failover   // Empty if somebody else asked.
	lost, kept    []*entry      // That were acknowledged in the epochs that it ended.

	list  *list // With the first of those epochs.
	reign *reign
}

// checkLosses demands a failover for every entry that is gone, and holds the failover to what it said.
//
// A span that moves to a cell after that cell's failover was asked for is a late arrival. The failover may leave it
// alone, and it may then go to the same new home by a planned move. If it does, it is no part of the failover's cut,
// but it may lose nothing. A record does not always show which of the two happened. So the record is judged under
// both assumptions, and must pass under both: a doubt never excuses a loss or a torn cut. See journal/560.
func (c *checker) checkLosses(lists []*list) []Loss {
	c.checkReportsAgree()
	losses := c.checkLossesAssuming(lists, doubtfulSpansFailedOver)
	second := &checker{Record: c.Record}
	second.checkLossesAssuming(lists, doubtfulSpansMoved)
	for _, finding := range second.found {
		if !c.found.Has(finding.Check) {
			c.found = append(c.found, finding)
		}
	}
	return losses
}

// An assumption decides how a span left its cell when the record allows both a failover and a planned move.
type assumption int

const (
	doubtfulSpansFailedOver assumption = iota // They belong to the failover's cut.
	doubtfulSpansMoved                        // They may lose nothing.
)

func (c *checker) checkLossesAssuming(lists []*list, assumed assumption) (losses []Loss) {
	promotions, ends := c.promotions(lists, assumed)
	salvaged := c.salvaged()
	for _, l := range lists {
		c.checkSeenLater(l)
		for _, e := range inOrder(l.entries) {
			c.checkFate(e, ends[e.born], salvaged)
		}
	}
	for _, p := range promotions {
		c.checkCut(p)
		loss := c.checkStatement(p)
		c.checkRetriedReport(p, &loss)
		if loss.NewHome != "" || loss.Appends > 0 {
			losses = append(losses, loss)
		}
	}
	return losses
}

// promotions returns them in order of time, and by the reigns that they ended.
func (c *checker) promotions(lists []*list, assumed assumption) (all []*promotion, ends map[*reign]*promotion) {
	var ended []*reign
	ends = map[*reign]*promotion{}
	for _, l := range lists {
		for _, r := range l.reigns {
			if p, ok := c.promotionOf(l, r); ok {
				ended, ends[r] = append(ended, r), p
			}
		}
	}
	slices.SortStableFunc(ended, func(a, b *reign) int { return cmp.Compare(a.next.opened, b.next.opened) })
	for _, r := range ended {
		own := ends[r]
		alike := func(p *promotion) bool { return p.includes(r, own) }
		switch i := slices.IndexFunc(all, func(p *promotion) bool { return alike(p) && !c.spared(p, own, assumed) }); {
		case i >= 0:
			ends[r] = all[i]
		case slices.ContainsFunc(all, alike) && len(own.asked) <= 1 && !c.retiredCopyInNextEpoch(own):
			delete(ends, r) // It was a planned move, which may lose nothing.
		default:
			all = append(all, own)
		}
	}
	return all, ends
}

// includes reports whether a reign ended in the same promotion as others. If there
// may have been several requests, it did not if its home still answered afterward.
func (p *promotion) includes(r *reign, own *promotion) bool {
	sameRequest := own.asked == nil && p.asked == nil || own.asked != nil && slices.Contains(p.asked, own.asked[0])
	onlyRequest := len(own.asked) == 1 && len(p.asked) == 1
	return sameRequest && own.home == p.home && own.newHome == p.newHome && (onlyRequest || r.lastSent < p.opened)
}

// spared reports whether the promotion p left alone the span whose epoch ended in own. That needs a span that may
// be a late arrival, and a status that shows it still serving in the old home when p was over.
func (c *checker) spared(p, own *promotion, assumed assumption) bool {
	if p.asked == nil || c.beganBy(own, p.asked[0].Sent) {
		return false
	}
	if assumed == doubtfulSpansFailedOver {
		promotedLate := c.retiredCopyInAnyLaterEpoch(own) && !c.mayHaveFollowed(own)
		if promotedLate || !c.shownInEarlierEpoch(own) {
			return false
		}
	}
	return slices.ContainsFunc(c.Polls, func(s Poll) bool {
		span := c.spanOf(own.list, &s)
		stillServing := span.Epoch == own.reign.epoch && span.Home == own.home && span.Phase == "serving"
		return stillServing && c.spanOf(p.list, &s).Epoch > p.reign.epoch
	})
}

// beganBy reports whether the epoch that p ended is known to have begun by then. A list may be younger than its
// epoch, so a status counts as well as an answer.
func (c *checker) beganBy(p *promotion, then time.Duration) bool {
	return p.reign.opened <= then || slices.ContainsFunc(c.Polls, func(s Poll) bool {
		return s.Returned <= then && c.spanOf(p.list, &s).Epoch == p.reign.epoch
	})
}

// shownInEarlierEpoch reports whether a status shows the span before the epoch that p ended.
func (c *checker) shownInEarlierEpoch(p *promotion) bool {
	return slices.ContainsFunc(c.Polls, func(s Poll) bool {
		epoch := c.spanOf(p.list, &s).Epoch
		return 0 < epoch && epoch < p.reign.epoch
	})
}

// retiredCopyCounts returns, for each epoch of p's span, how many retired copies each status showed in the home that p replaced.
func (c *checker) retiredCopyCounts(p *promotion) map[uint64][]int {
	counts := map[uint64][]int{}
	for _, s := range c.Polls {
		span := c.spanOf(p.list, &s)
		inHome := slices.DeleteFunc(slices.Clone(span.RetiredCopies), func(cell string) bool { return cell != p.home })
		counts[span.Epoch] = append(counts[span.Epoch], len(inHome))
	}
	return counts
}

// retiredCopyInNextEpoch reports whether status showed a new retired copy in the old home right after the epoch that p ended.
// Only this proves that a failover ended that epoch, so only this can excuse a loss.
func (c *checker) retiredCopyInNextEpoch(p *promotion) bool {
	counts := c.retiredCopyCounts(p)
	before := slices.Max(append(counts[p.reign.epoch], 0))
	return slices.ContainsFunc(counts[p.reign.epoch+1], func(n int) bool { return n > before })
}

// retiredCopyInAnyLaterEpoch reports whether status showed a new retired copy in the old home that the epoch which p ended
// may have left. Status is sampled, so it can miss an epoch. The search stops where a later failover could have
// left the retired copy instead.
func (c *checker) retiredCopyInAnyLaterEpoch(p *promotion) bool {
	counts := c.retiredCopyCounts(p)
	lastEpoch := c.nextEpochAtRisk(p)
	fewest := math.MaxInt
	for _, epoch := range slices.Sorted(maps.Keys(counts)) {
		if epoch < p.reign.epoch || epoch > lastEpoch {
			continue
		}
		if slices.Max(counts[epoch]) > fewest {
			return true
		}
		fewest = min(fewest, slices.Min(counts[epoch]))
	}
	return false
}

// nextEpochAtRisk returns the first later epoch in which p's span was back in the same home and could have been
// failed over again, or math.MaxUint64 if there is none.
func (c *checker) nextEpochAtRisk(p *promotion) uint64 {
	askedAgain := slices.ContainsFunc(c.Failovers, func(f Failover) bool {
		return f.Request.Cell == p.home && f.Outcome != Refused && !f.Request.DryRun && f.Sent >= p.opened
	})
	first := uint64(math.MaxUint64)
	if c.SoleOperator && !askedAgain {
		return first
	}
	for r := p.reign.next; r != nil; r = r.next {
		if r.home == p.home {
			first = min(first, r.epoch)
		}
	}
	for _, s := range c.Polls {
		if span := c.spanOf(p.list, &s); span.Epoch > p.reign.epoch && span.Home == p.home {
			first = min(first, span.Epoch)
		}
	}
	return first
}

// mayHaveFollowed reports whether a span that one promotion spared may have had another.
func (c *checker) mayHaveFollowed(own *promotion) bool {
	return len(own.asked) > 1 || !c.SoleOperator && c.retiredCopyInNextEpoch(own)
}

// endOf returns the time by which a failover was over. One that got no reply may
// go on until the same cell's is next seen through.
func (c *checker) endOf(f Failover) time.Duration {
	end := forever
	for _, later := range c.Failovers {
		if later.Request.Cell == f.Request.Cell && later.Outcome == OK && !later.Request.DryRun && later.Sent >= f.Sent {
			end = min(end, later.Returned)
		}
	}
	return end
}

// failedByOthers returns the cells that status shows to have been failed over.
func (c *checker) failedByOthers() (cells []string) {
	for _, poll := range c.Polls {
		for _, span := range poll.Spans {
			if !c.SoleOperator {
				cells = append(cells, span.RetiredCopies...)
			}
		}
	}
	slices.Sort(cells)
	return slices.Compact(cells)
}

// promotionOf returns the failover that may have ended a reign.
func (c *checker) promotionOf(l *list, r *reign) (*promotion, bool) {
	if r.next == nil {
		return nil, false
	}
	p := &promotion{home: r.home, opened: r.next.opened, list: l, reign: r}
	if r.next.epoch == r.epoch+1 {
		p.newHome = r.next.home
	}
	for i, f := range c.Failovers {
		if c.leftBehind(f, l, r) {
			continue // Whatever ended this reign, it was not f, and f excuses no loss in it.
		}
		if f.Request.Cell == r.home && f.Outcome != Refused && !f.Request.DryRun && f.Sent < r.next.opened && c.endOf(f) > r.opened {
			p.asked = append(p.asked, &c.Failovers[i])
		}
	}
	return p, p.asked != nil || !c.SoleOperator && slices.ContainsFunc(c.Polls, func(s Poll) bool {
		span := c.spanOf(l, &s)
		return span.Epoch == r.epoch+1 && slices.Contains(span.RetiredCopies, r.home)
	})
}

// leftBehind reports whether a failover said that it spared a reign, and a later status bore that out.
func (c *checker) leftBehind(f Failover, l *list, r *reign) bool {
	return c.spanOf(l, &Poll{Spans: f.Reply.LeftBehind}).Epoch == r.epoch && slices.ContainsFunc(c.Polls, func(s Poll) bool {
		span := c.spanOf(l, &s)
		return s.Sent > f.Returned && span.Epoch == r.epoch && span.Home == r.home
	})
}

// checkSeenLater finds an entry that outlived its epoch and was lost afterward.
// Every standby starts from the whole of the epoch before.
func (c *checker) checkSeenLater(l *list) {
	for _, v := range l.views {
		if !v.kept && v.reign != v.born {
			c.found.Add(DroppedReturned, "%v was not read back; yet a later epoch had it: %v", v.entry, v)
		}
	}
}

func (c *checker) checkFate(e *entry, p *promotion, salvaged map[Item]*Salvage) {
	switch listing := salvaged[Item{Key: e.key, Version: e.version}]; {
	case e.kept && listing != nil && e.key != "":
		c.found.Add(SalvageWrong, "the salvage of %s lists version %d of %s, which was read back", listing.Cell, e.version, e.key)
	case e.kept && p != nil && e.ack != nil:
		p.kept = append(p.kept, e)
	case e.kept:
	case p == nil:
		c.found.Add(WriteLost, "%v; it is gone, and no failover ended epoch %d", e, e.born.epoch)
	default:
		c.checkDropped(e, p)
		c.checkSalvaged(e, p, listing != nil)
	}
}

// checkDropped holds a dropped entry against all that was ever said of its new home.
func (c *checker) checkDropped(e *entry, p *promotion) {
	if c.counts.Cells.Dropped++; e.waited {
		c.found.Add(WaitingWriteLost, "%v", e)
	}
	if e.ack != nil {
		p.lost = append(p.lost, e)
	}
	if p.newHome == "" {
		return
	}
	if claim := at(e.born.claims, p.newHome).upTo.before(forever); e.version <= claim.level {
		c.found.Add(CutOffBroken, "%v said that all up to %d was copied; but %s dropped %v", claim.by, claim.level, p.newHome, e)
	}
	if claim := e.born.fresh(p.newHome, forever); e.ack != nil && int64(e.ack.Returned) < claim.level {
		c.found.Add(LagUnderstated, "%v put the standby at %.3f s or later; but %s dropped %v", claim.by, time.Duration(claim.level).Seconds(), p.newHome, e)
	}
	for i := range c.Failovers {
		f := &c.Failovers[i]
		about := slices.Contains(p.asked, f) || f.Request.DryRun && f.Returned < e.born.next.opened
		stream, ok := streamOf(c.ownStreams(f, p), p.home, p.newHome)
		if about && ok && e.version <= stream.CutOff.UnixMicro() {
			c.found.Add(CutOffBroken, "%v stated the cut-off %d; but it dropped %v", f, stream.CutOff.UnixMicro(), e)
		}
	}
}

// salvaged indexes the entries in all salvages, with their keys and without.
func (c *checker) salvaged() map[Item]*Salvage {
	listed := map[Item]*Salvage{}
	for i, s := range c.Salvages {
		for _, item := range s.Entries {
			listed[Item{Key: item.Key, Version: item.Version}], listed[Item{Version: item.Version}] = &c.Salvages[i], &c.Salvages[i]
		}
	}
	return listed
}

func (c *checker) checkSalvaged(e *entry, p *promotion, listed bool) {
	over := e.born.next.opened
	for _, f := range p.asked {
		over = min(over, c.endOf(*f))
	}
	if listed {
		c.counts.Cells.Salvaged++
	} else if slices.ContainsFunc(c.Salvages, func(s Salvage) bool { return s.Cell == p.home && s.Sent > over }) {
		c.found.Add(SalvageWrong, "the salvage of %s leaves out %v", p.home, e)
	}
}

// checkCut demands that a new home start from a prefix of each client's writes,
// across all the lists in its stream.
func (c *checker) checkCut(p *promotion) {
	latest := map[string]*entry{}
	for _, e := range p.kept {
		if other := latest[e.ack.Caller]; e.alone && (other == nil || e.asked > other.asked) {
			latest[e.ack.Caller] = e
		}
	}
	for _, e := range p.lost {
		if kept := latest[e.ack.Caller]; kept != nil && e.ack.Returned < kept.asked && p.newHome != "" && p.asked != nil {
			c.found.Add(NotAPrefix, "%s dropped %v; but it kept %v", p.newHome, e, kept)
		}
	}
}

// checkStatement sets the run of lost writes against what was stated and allowed.
func (c *checker) checkStatement(p *promotion) Loss {
	loss := Loss{Home: p.home, NewHome: p.newHome, Appends: len(p.lost), Stated: -1}
	first, last, allowed := forever, time.Duration(0), time.Duration(0)
	for _, e := range p.lost {
		first, last = min(first, e.ack.Returned), max(last, e.ack.Sent)
	}
	loss.Run = max(0, last-first)
	for _, f := range p.asked {
		allowed = max(allowed, f.Request.MaxLoss)
		streams := c.ownStreams(f, p)
		stream, bounded := streamOf(streams, p.home, p.newHome)
		unknown := slices.ContainsFunc(streams, func(s adminapi.StreamStatus) bool { return s.Home == p.home && s.Standby == p.newHome && s.Loss == nil })
		switch {
		case bounded && unknown && f.Request.AcceptUnknown: // A standby that has started cold still states its lag, and --max-loss holds.
			if loss.Stated = stream.Lag.Duration() + fleet.LeaseWait; loss.Run > loss.Stated {
				c.found.Add(LossUnderstated, "%v, with a lag of %v: %v", f, stream.Lag, loss)
			}
		case bounded && !unknown:
			if loss.Stated = stream.Loss.Duration(); loss.Run > loss.Stated || loss.Stated > f.Request.MaxLoss {
				c.found.Add(LossUnderstated, "%v, with --max-loss=%v: %v", f, f.Request.MaxLoss, loss)
			}
		case f.Request.AcceptUnknown && f.Reply.Loss == nil:
			allowed = forever
		case unknown:
			c.found.Add(LossUnderstated, "%v went ahead with an unknown loss that nobody had accepted: %v", f, loss)
		}
	}
	if p.asked != nil && loss.Run > allowed {
		c.found.Add(LossUnderstated, "with --max-loss=%v: %v", allowed, loss)
	}
	return loss
}
