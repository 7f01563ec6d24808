package stream

import (
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/model/stats"
	"github.com/cellstone/cellstone/internal/multicell/backfill"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// This file is a receiver's part in a backfill. The rows do not pass through it; see package backfill.

// backfillState is what a head keeps of an unfinished backfill. The copy's ranges keep their own progress.
type backfillState struct {
	// Streamed is a time at which the stream had begun in every range of the home, or zero. See eval.PageRequest.
	Streamed kv.Version `json:"streamed,omitempty"`

	Share float64 `json:"share,omitempty"` // That is known to be done.
}

// backfillMemoryDivisor gives the memory for the pages of a node's backfills, as a fraction of Config.Memory.
const backfillMemoryDivisor = 2

// patience is how long a backfill takes to reach its full lead. By then adopted traffic has had its turn.
const patience = 2 * time.Minute

// runBackfill begins once the stream has passed the time at which each range of the home began to count the member. Every
// range has then been compared with it, and no page has a row from before that time that the stream has yet to reach.
func (r *receiver) runBackfill(t *actor.Task, m *member) {
	stopped := func() bool { return r.broken || m.Lost }
	t.Until(actor.Forever, func() bool { return m.applied.Backfilling.Streamed != 0 })
	began, config := t.Now(), r.receiverSet.config
	m.backfill = &backfill.Coordinator{
		Cell:  config.Cell,
		Copy:  backfill.Copy{Bounds: m.Bounds, Epoch: m.Epoch, Stream: r.id, HomeCell: r.home, HomeTable: m.Home},
		Nodes: func() int { return r.receiverSet.nodes(t.Now()) },
		Terms: func() backfill.Terms { return r.backfillTerms(m, t.Now()-began, t.Now()) },
	}
	running := t.Go(func(t *actor.Task) {
		m.backfill.Run(t)
		m.awaitsSeal = true
		r.rouse(t) // The directory goes by the lag to make it the standby, and a stream at rest overstates that.
	})
	t.Until(actor.Forever, func() bool { return running.Ended() || stopped() })
}

func (r *receiver) backfillTerms(m *member, age, now time.Duration) backfill.Terms {
	return backfill.Terms{
		Budget: r.receiverSet.backfillBudget(now), Least: r.pace.leastForBackfill(m.writeRate(now), age), Period: r.pace.flight(now),
		Streamed: m.Backfilling.Streamed,
	}
}

// backfillBudget returns one span's equal part of the bytes a second that may be backfilled into the cell.
func (d *ReceiverSet) backfillBudget(now time.Duration) int {
	budget, spans := d.config.BackfillRate, 0
	if budget == 0 {
		budget = backfill.DefaultBudgetPerNode * d.nodes(now)
	}
	for _, s := range d.fleet.Spans {
		if s.Incoming != nil && s.Incoming.Backfill && s.Incoming.Cell == d.config.Cell {
			spans++
		}
	}
	return budget / max(1, spans)
}

// leastForBackfill returns the bytes a second below which a backfill no longer gives way, if its span is written to at
// some pace. It rises to four times that pace, so that a cell which is always busy still gets its standbys. If the
// stream's entries alone are too much for the standby, the backfill only keeps pace with them.
func (p *pace) leastForBackfill(written int, age time.Duration) int {
	lead := 4.0
	if p.burden.careful(p.heardAt) && p.ownRound > slowSegment {
		lead = 1
	}
	return int(lead * float64(written) * min(1, float64(age)/float64(patience)))
}

// advanceBackfill brings a member's backfillState up to date for a segment. Once every range has all its rows, it returns
// the shipment that seals the backfill. A range takes that only if it still has them, and from then on, its receipt shows
// whether it has gone back.
func (m *member) advanceBackfill(now time.Duration) []shipment {
	if m.Backfilling == nil {
		return nil
	}
	if m.awaitsSeal {
		m.Backfilling, m.awaitsSeal, m.written = nil, false, stats.RecentBytes{}
		empty := eval.AppendEffects(nil, &eval.Effects{Meta: eval.Meta{Clock: m.Through}})
		return []shipment{{at: m.Through, bounds: m.Bounds, epoch: m.Epoch, page: true, seals: true, effects: empty}}
	}
	state := *m.Backfilling // Heads share it.
	if state.Streamed == 0 && !slices.ContainsFunc(m.feeds, func(f *feed) bool { return !f.acknowledged }) {
		state.Streamed = m.applied.Through
	}
	state.Share, _ = m.backfillProgress(&state, now)
	m.Backfilling = &state
	return nil
}

// backfillProgress returns the share of the copy that is done, and the time that the rest will take, or zero if unknown.
func (m *member) backfillProgress(stored *backfillState, now time.Duration) (share float64, left time.Duration) {
	switch {
	case stored == nil:
		return 1, 0
	case m == nil || m.backfill == nil:
		return stored.Share, 0
	}
	share, left = m.backfill.Progress(now)
	return max(share, stored.Share), left
}
