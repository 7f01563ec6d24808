package eval

import (
	"time"

	"github.com/cellstone/cellstone/internal/kv"
)

const (
	sweepPage  = 256              // Rows looked at in one batch.
	sweepPause = 10 * time.Second // Between passes.
)

// A sweep is a pass over a range's expiring rows that deletes the expired.
// It only frees space: reads ignore an expired row whether or not it is there.
type sweep struct {
	running bool
	at      Keyed        // Where the next page starts.
	next    kv.Timestamp // The earliest expiry that this pass will leave.
	rest    time.Duration
}

// SweepDue reports whether Sweep has work, at the time of the last Begin.
func (e *Evaluator) SweepDue() bool { return e.cutLapsed() || e.expiriesDue() }

func (e *Evaluator) expiriesDue() bool {
	meta := e.batch.Meta
	if mode := meta.Span.Role.Mode; mode != Unassigned && mode != Home {
		return false // Its home's deletes will come by the stream.
	}
	return e.sweep.running || meta.NextExpiry != 0 && meta.NextExpiry <= meta.Time && e.now.Mono >= e.sweep.rest
}

// Sweep adds one page of the sweep to the batch.
func (e *Evaluator) Sweep() error {
	if e.cutLapsed() {
		e.dropCut()
	}
	if !e.expiriesDue() {
		return nil
	}
	if !e.sweep.running {
		e.sweep = sweep{running: true, at: Keyed{Position: e.bounds.First}}
		for _, c := range e.view.changes {
			e.sweep.next = earliest(e.sweep.next, c.Row.Expires)
		}
	}
	ahead := e.bounds
	ahead.First = e.sweep.at.Position
	seen := 0
	for row, err := range e.view.reader.Expiring(ahead, e.sweep.at.Key) {
		if err != nil {
			return err
		}
		if seen++; seen > sweepPage {
			e.sweep.at = row
			return nil
		}
		e.sweepRow(row)
	}
	e.batch.Meta.NextExpiry, e.stamp = e.sweep.next, true
	e.sweep = sweep{rest: e.now.Mono + sweepPause}
	return nil
}

func (e *Evaluator) sweepRow(row Keyed) {
	if _, rewritten := e.view.changes[string(row.Key)]; rewritten {
		return // The write has counted its own expiry.
	}
	if row.expiredAt(e.batch.Meta.Time) {
		e.write(Change{Position: row.Position, Key: row.Key, Row: Row{Version: e.batch.Meta.Clock}, Deleted: true, WasExpiring: true})
	} else {
		e.sweep.next = earliest(e.sweep.next, row.Expires)
	}
}
