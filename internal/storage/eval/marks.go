package eval

import (
	"bytes"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// This file is a range's part in a fleet.Mark.

// SetTrustEpoch gives the evaluator that of its Raft term.
func (e *Evaluator) SetTrustEpoch(epoch cell.TrustEpoch) { e.trustEpoch = epoch }

// noteLastWrite leaves out the changes whose loss takes nothing from any client. Those are the sweep's, and what the
// scheduler has written since its last seal. It writes as soon as it starts, also on disks that were restored by mistake.
func (e *Evaluator) noteLastWrite(c *Change) {
	span := &e.batch.Meta.Span
	unconfirmed := fleet.IsSystem(e.bounds.Table) && !bytes.HasSuffix(c.Key, []byte(fleet.JobSealSuffix))
	if span.Role.Mode != Unassigned && !c.Swept && !unconfirmed {
		span.LastWrite = max(span.LastWrite, c.Row.Version)
	}
}

// LastJobChange returns the LastWrite that a home's shipment passes on to a copy of a table. The directory compares those of
// two copies of jobs, and the rows alone would not give a backfilled copy what its home has inherited in a split.
func (m *Meta) LastJobChange(table keyspace.TableID) kv.Version {
	if !fleet.IsSystem(table) {
		return 0
	}
	return m.Span.LastWrite
}

// beginMarking gives a range that has not been written the lowest mark. Only disks in folder format 7, which has no
// LastWrite, are below that. They may lack any write from before the upgrade.
func (e *Evaluator) beginMarking() {
	if span := &e.batch.Meta.Span; span.LastWrite == 0 {
		span.LastWrite, e.stamp = 1, true
	}
}

// ownMark is true once the batch has committed, which is before any answer is released.
func (e *Evaluator) ownMark() fleet.Mark {
	span := &e.batch.Meta.Span
	return fleet.Mark{Bounds: e.bounds, Version: span.LastWrite, Epoch: span.Role.Epoch, TrustEpoch: e.trustEpoch}
}

func (e *Evaluator) isBelow(m fleet.Mark) bool {
	return m.Bounds.Overlaps(e.bounds) && m.Version > e.batch.Meta.Span.LastWrite
}

// checkMarks closes a home that has lost a write.
func (e *Evaluator) checkMarks(marks []fleet.Mark) {
	span := &e.batch.Meta.Span
	for _, m := range marks {
		switch {
		case span.BelowMark || m.Epoch != span.Role.Epoch || !e.isBelow(m):
		case m.TrustEpoch < e.trustEpoch:
			e.gate.trustedBelowMark = true
		default:
			span.BelowMark, e.stamp = true, true
		}
	}
}
