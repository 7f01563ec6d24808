package eval

import (
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/model/release"
)

// A range knows the age of its own oldest waiting write, but not that of its neighbors'. So under a lag limit it also needs word,
// from the standby or the keeper, that the whole span had been copied as of the limit before a write arrived. That word grows
// old while they rest, so the leader first wakes them, and holds the write for a moment.
// See journal/bugs/9103-a-lag-limit-goes-by-the-whole-span.md.

// A LagVerdict says whether a write is within its table's lag limit, as far as the span's other ranges go.
type LagVerdict int

// The verdicts.
const (
	WithinLimit LagVerdict = iota
	AwaitsWord             // A standby or a keeper that is well will soon show that it is.
	BeyondLimit
)

// JudgeLag is for a write that has waited for some time. It may be called between batches.
func (e *Evaluator) JudgeLag(cmd *kv.Command, waited time.Duration, now Time) LagVerdict {
	span := &e.batch.Meta.Span
	// An inventory's limit only keeps its streams short. No call of its counts on a write that has not been confirmed.
	if span.Role.LagLimit == 0 || span.Role.Mode != Home || !cmd.Writes() || cmd.OfInventory {
		return WithinLimit
	}
	hasKeeper := span.keeperBoundsLoss()
	if !hasKeeper && !span.Backlog.protected() || hasKeeper && !release.IsActive(release.Protocol15) {
		return WithinLimit // See writeRefusal.
	}
	sinceBatch := max(now.Mono-e.now.Mono, now.Wall.Sub(e.now.Wall))
	excess := now.Mono - e.opened // A new leader has had no word.
	if lag := e.spanLag(hasKeeper); lag != kv.LagUnknown {
		if excess = lag + sinceBatch - waited - span.Role.LagLimit; excess <= 0 {
			return WithinLimit
		}
	}
	if excess > fleet.StallAfter || e.backlogAge() > span.Role.LagLimit {
		return BeyondLimit
	}
	return AwaitsWord
}

// spanLag bounds the age of the span's oldest write that a failover could drop, or returns kv.LagUnknown.
func (e *Evaluator) spanLag(hasKeeper bool) time.Duration {
	o, lag := &e.batch.Meta.Span.Backlog, kv.LagUnknown
	if o.protected() {
		lag = e.statedLag()
	}
	if hasKeeper && e.logged.copy == o.Keepers.Current.Log {
		if logged := e.elapsedSince(e.logged.at); lag == kv.LagUnknown || logged < lag {
			return logged
		}
	}
	return lag
}
