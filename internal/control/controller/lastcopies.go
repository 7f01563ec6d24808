package controller

import (
	"cmp"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
)

// A replica that missed a split takes a snapshot from after it only once the keys that the snapshot lacks are safe. The
// controller tells it which of them have a later copy. If it has the last copy of a part, it keeps that until the part is
// back, or until an operator trusts it, and the part is then revived from it. See journal/bugs/1417.

// A laggard is a replica that has missed a split.
type laggard struct {
	*cell.ReplicaStatusReport
	node    cell.NodeID
	from    keyspace.Position // The first that it is to lose.
	trusted bool
	since   time.Time // When it was first reported.

	safe    []keyspace.Bounds // See cell.Shed.
	exposed []keyspace.Bounds // The other keys that it is to lose, in order, and divided as the map divides them.

	// doubtful are later copies that nothing can rest on. Their ranges have dropped them, or their nodes have not reported
	// since the laggard first did, and may have been lost just before. Or they are learners, which need an adoption.
	doubtful []keyspace.Bounds
}

// A hearing is when a node last reported, and when its present process first reported each of its laggards.
type hearing struct {
	boot     cell.Boot
	at       time.Time
	laggards map[cell.RangeID]time.Time
}

// noteLaggards takes in a node's report, and returns the laggards in it. Those include a restarted replica that has yet to
// be offered its snapshot, so that the order is on its way by then.
func (c *Core) noteLaggards(now time.Time, r *Report) (found []*laggard) {
	last, heard := c.hearings[r.Node], hearing{boot: r.Boot, at: now}
	for own := range copiesIn(&r.StatusReport) {
		shrinking, ok := shrinkingOf(&r.StatusReport, own.Range.ID)
		if !ok && own.Recovering {
			if w := c.ranges.byID[own.Range.ID]; w != nil && w.newest.Bounds.Last < own.Range.Bounds.Last {
				shrinking.From, ok = w.newest.Bounds.Last+1, true
			}
		}
		if !ok || !own.Range.Bounds.CanSplitAt(shrinking.From) {
			continue
		}
		since, known := last.laggards[own.Range.ID]
		if !known || last.boot != r.Boot {
			since = now
		}
		if heard.laggards == nil {
			heard.laggards = map[cell.RangeID]time.Time{}
		}
		heard.laggards[own.Range.ID] = since
		found = append(found, c.examine(now, since, r.Node, own, shrinking))
	}
	c.hearings[r.Node] = heard
	return found
}

// shedOrders returns the orders for some laggards.
func (c *Core) shedOrders(now time.Time, laggards []*laggard) (orders []cell.Order) {
	for _, l := range laggards {
		if c.isInDoubt(now, l) {
			continue // A new controller must not take back what the last one allowed.
		}
		shed := &cell.Shed{Safe: l.safe}
		for _, bounds := range l.exposed {
			p, mapped := c.m.RangeAt(bounds)
			if w := c.ranges.byID[p.ID]; mapped && w.newest.Bounds == bounds && c.ranges.leaderOf(now, w) == 0 && c.mayRevive(now, l) {
				shed.Revive = append(shed.Revive, c.revived(now, l, w))
			}
		}
		orders = append(orders, cell.Order{Range: l.Range.ID, Generation: l.Range.Generation, Shed: shed})
	}
	return orders
}

// copiesIn yields a node's replicas, and then its former voters.
func copiesIn(statusReport *cell.StatusReport) iter.Seq[*cell.ReplicaStatusReport] {
	return func(yield func(*cell.ReplicaStatusReport) bool) {
		for _, list := range [][]cell.ReplicaStatusReport{statusReport.Replicas, statusReport.FormerVoters} {
			for i := range list {
				if !yield(&list[i]) {
					return
				}
			}
		}
	}
}

// isFormerVoter reports whether a node has a range only as a former voter.
func (c *Core) isFormerVoter(node cell.NodeID, id cell.RangeID) bool {
	return slices.ContainsFunc(c.reports[node].StatusReport.FormerVoters, func(s cell.ReplicaStatusReport) bool { return s.Range.ID == id })
}

func shrinkingOf(statusReport *cell.StatusReport, id cell.RangeID) (cell.Shrinking, bool) {
	if i := slices.IndexFunc(statusReport.Shrinking, func(s cell.Shrinking) bool { return s.Range == id }); i >= 0 {
		return statusReport.Shrinking[i], true
	}
	return cell.Shrinking{}, false
}

// laggards returns the replicas of live nodes that are being offered snapshots with fewer keys.
func (c *Core) laggards(now time.Time) (found []*laggard) {
	for _, n := range c.m.Nodes {
		report := c.reports[n.ID]
		if report == nil || len(report.StatusReport.Shrinking) == 0 || !c.health.of(now, n.ID).Live() {
			continue
		}
		for own := range copiesIn(&report.StatusReport) {
			if shrinking, ok := shrinkingOf(&report.StatusReport, own.Range.ID); ok && own.Range.Bounds.CanSplitAt(shrinking.From) {
				found = append(found, c.examine(now, c.hearings[n.ID].laggards[own.Range.ID], n.ID, own, shrinking))
			}
		}
	}
	return found
}

// examine finds out which of the keys that a replica is to lose are safe.
func (c *Core) examine(now, since time.Time, node cell.NodeID, own *cell.ReplicaStatusReport, shrinking cell.Shrinking) *laggard {
	l := &laggard{ReplicaStatusReport: own, node: node, from: shrinking.From, trusted: shrinking.Trusted, since: since}
	_, rest := own.Range.Bounds.SplitAt(shrinking.From)
	copies := c.findLaterCopies(now, l, rest)
	for {
		piece := c.firstPiece(rest)
		_, mapped := c.m.RangeHolding(rest.Table, rest.First)
		if i := slices.IndexFunc(copies, func(b keyspace.Bounds) bool { return b.Contains(rest.Table, rest.First) }); i >= 0 {
			piece.Last = min(copies[i].Last, rest.Last)
			l.safe = append(l.safe, piece)
		} else if !mapped && c.m.Abandons(piece) {
			l.safe = append(l.safe, piece)
		} else {
			for _, b := range copies {
				if piece.CanSplitAt(b.First) { // The map has yet to show that split.
					piece, _ = piece.SplitAt(b.First)
				}
			}
			l.exposed = append(l.exposed, piece)
		}
		if piece.Last == rest.Last {
			return l
		}
		rest.First = piece.Last + 1
	}
}

// firstPiece returns the first keys of some bounds, as far as the end of the map's range there, or of the map's gap.
func (c *Core) firstPiece(bounds keyspace.Bounds) keyspace.Bounds {
	if p, ok := c.m.RangeHolding(bounds.Table, bounds.First); ok {
		bounds.Last = min(bounds.Last, p.Bounds.Last)
		return bounds
	}
	for _, p := range c.m.RangesIn(bounds) {
		if bounds.CanSplitAt(p.Bounds.First) {
			bounds, _ = bounds.SplitAt(p.Bounds.First)
		}
	}
	return bounds
}

// findLaterCopies returns the bounds of the voters' replicas that have some keys in a later state than a laggard has.
// It fills in l.doubtful too.
func (c *Core) findLaterCopies(now time.Time, l *laggard, keys keyspace.Bounds) (copies []keyspace.Bounds) {
	for _, n := range c.m.Nodes {
		report := c.reports[n.ID]
		if report == nil || n.ID == l.node {
			continue
		}
		for i := range report.StatusReport.FormerVoters {
			if other := &report.StatusReport.FormerVoters[i]; l.precedes(n.ID, other) && c.hasAnswered(now, l, n.ID) {
				l.doubtful = append(l.doubtful, other.Range.Bounds)
			}
		}
		for i := range report.StatusReport.Replicas {
			other := &report.StatusReport.Replicas[i]
			if other.Range.Bounds.Overlaps(keys) && c.isElectableLearner(n.ID, &other.Range) &&
				l.precedes(n.ID, other) && c.hasAnswered(now, l, n.ID) {
				l.doubtful = append(l.doubtful, other.Range.Bounds)
			}
			if !other.Range.Bounds.Overlaps(keys) || !l.precedes(n.ID, other) || !votesIn(&other.Range, n.ID) || !c.hasAnswered(now, l, n.ID) {
				continue
			}
			member, _ := other.Range.ReplicaOn(n.ID)
			w := c.ranges.byID[other.Range.ID]
			if !c.hearings[n.ID].at.After(l.since) || w != nil && cmp.Or(w.trusted, &w.newest).Dropped(member.ID) {
				l.doubtful = append(l.doubtful, other.Range.Bounds)
			} else {
				copies = append(copies, other.Range.Bounds)
			}
		}
	}
	return copies
}

// precedes reports whether another replica with some of the same keys is the later. No two are equal, so that two
// laggards never rely on each other, and never revive the same part.
func (l *laggard) precedes(node cell.NodeID, other *cell.ReplicaStatusReport) bool {
	return cmp.Or(
		// A range begins after the one that it split from. That one's trust epoch says nothing of the keys that split off.
		cmp.Compare(l.Range.Bounds.First, other.Range.Bounds.First),
		cmp.Compare(l.AppliedEpoch, other.AppliedEpoch),
		// A revival takes the writes in the log too, but none from after a split that is still only there.
		cmp.Compare(other.Range.Bounds.Last, l.Range.Bounds.Last),
		cmp.Compare(l.LoggedTerm, other.LoggedTerm),
		cmp.Compare(l.Logged, other.Logged),
		cmp.Compare(l.node, node),
	) < 0
}

// isInDoubt reports whether some of a laggard's exposed keys may have a later copy after all.
func (c *Core) isInDoubt(now time.Time, l *laggard) bool {
	return slices.ContainsFunc(l.exposed, func(keys keyspace.Bounds) bool {
		return slices.ContainsFunc(l.doubtful, keys.Overlaps) || !c.knowsEveryReplica(now)
	})
}

// mayRevive reports whether the exposed keys are known to be lost, and an operator has accepted the laggard's copy.
func (c *Core) mayRevive(now time.Time, l *laggard) bool {
	return l.trusted && len(c.awaitedBy(now, l)) == 0 && !c.isInDoubt(now, l)
}

// revived returns the generation in which a lost range starts again. It has the same voters, but that the laggard's node
// takes the place of one, in its own domain if it can. The new trust epoch outranks all that the range has had.
func (c *Core) revived(now time.Time, l *laggard, lost *watch) cell.Range {
	nodes := nodesOf(lost.newest.With(cell.Voter, cell.Incoming))
	domainOf := func(id cell.NodeID) string {
		n, _ := c.m.Node(id)
		return n.Domain
	}
	i := slices.Index(nodes, l.node)
	if i < 0 {
		i = max(0, slices.IndexFunc(nodes, func(id cell.NodeID) bool { return domainOf(id) == domainOf(l.node) }))
	}
	part := cell.Range{ID: lost.newest.ID, Bounds: lost.newest.Bounds, Generation: max(lost.newest.Generation, l.Range.Generation) + 1}
	for _, node := range slices.Insert(slices.Delete(nodes, i, i+1), 0, l.node) {
		part.Replicas = append(part.Replicas, cell.Replica{ID: cell.NewReplicaID(part.Generation, node), Role: cell.Voter})
	}
	epoch := max(lost.termEpoch, lost.newest.TrustEpoch, cell.TrustEpochOf(l.Term))
	part.TrustEpoch = cell.TrustEpochOf(cell.TermAfterTrust(uint64(epoch)*cell.TermsPerTrust, c.date(now)))
	return part
}

// nameGapOfLastCopy is like nameLostPart, for a part that is to be revived.
func (c *Core) nameGapOfLastCopy(now time.Time) *cell.Delta {
	for _, l := range c.laggards(now) {
		for _, gap := range l.exposed {
			if _, mapped := c.m.RangeHolding(gap.Table, gap.First); mapped || !c.mayRevive(now, l) {
				continue
			}
			d := c.m.Next()
			d.Rows.Ledger.LastRange = c.lastRangeID() + 1
			part := l.Range
			part.ID, part.Bounds, part.Generation = d.Rows.Ledger.LastRange, gap, l.Range.Generation+1
			d.PutRange(cell.Placement{Range: part, Started: true})
			return d
		}
	}
	return nil
}

// spareLastCopies withholds the orders that would move a range away from a laggard with exposed keys, and so erase them.
func (c *Core) spareLastCopies(now time.Time) {
	for _, l := range c.laggards(now) {
		if w := c.ranges.byID[l.Range.ID]; w != nil && len(l.exposed) > 0 && !c.isFormerVoter(l.node, l.Range.ID) {
			leader := c.ranges.leaderOf(now, w)
			c.orders[leader] = slices.DeleteFunc(slices.Clone(c.orders[leader]), func(o cell.Order) bool {
				return o.Range == l.Range.ID && len(o.Voters) > 0 && !slices.Contains(o.Voters, l.node)
			})
		}
	}
}

// noteSplitsThatOffersShow is for a map that missed the same split as a trusted laggard. The offered snapshot may be the
// only trace of that split, and no part can be revived while the map gives its keys to the laggard's range.
func (c *Core) noteSplitsThatOffersShow(now time.Time) {
	for _, l := range c.laggards(now) {
		w := c.ranges.byID[l.Range.ID]
		if w != nil && w.trusted == nil && w.newest.Bounds.CanSplitAt(l.from) && len(l.exposed) > 0 && c.mayRevive(now, l) {
			w.newest, _ = w.newest.SplitBy(cell.Split{At: l.from})
		}
	}
}

// hasAnswered is isPresent, but that a node may be in doubt for the laggard's own range. The snapshot ends that doubt,
// by bringing the trusted laggard into the same history.
func (c *Core) hasAnswered(now time.Time, l *laggard, node cell.NodeID) bool {
	r := c.reports[node]
	if r == nil || r.StatusReport.Replaying || !c.health.of(now, node).Live() {
		return false
	}
	givenUp, certain := c.checkHistory(&r.StatusReport)
	return givenUp == 0 || givenUp == l.Range.ID && !certain
}

// awaitedBy returns the storage nodes that may have a later copy than a laggard, and have not said so.
func (c *Core) awaitedBy(now time.Time, l *laggard) []cell.NodeID {
	return slices.DeleteFunc(c.unaskedNodes(now), func(node cell.NodeID) bool { return c.hasAnswered(now, l, node) })
}

// checkLastCopies reports each laggard that keeps exposed keys, and says what it waits for.
func (s *inspection) checkLastCopies() {
	for _, l := range s.laggards(s.now) {
		if len(l.exposed) == 0 || s.isInDoubt(s.now, l) {
			continue
		}
		waits := "range %d does not catch up on %s, which missed a split and has the only running copy of the part that split off; "
		if s.isFormerVoter(l.node, l.Range.ID) {
			waits = "range %d has left %s, which missed a split and has the only running copy of the part that split off; "
		}
		if unasked := s.names(s.awaitedBy(s.now, l)); len(unasked) > 0 {
			s.problems.add(codeMissedSplit, l.Range.ID, unasked, waits+"start %s, with an empty disk if its own is gone",
				l.Range.ID, s.name(l.node), strings.Join(unasked, " and "))
		} else {
			s.problems.add(codeMissedSplit, l.Range.ID, nil, waits+"put a later disk back, or accept that copy with `cellstone node trust %[2]s`",
				l.Range.ID, s.name(l.node))
		}
	}
}
