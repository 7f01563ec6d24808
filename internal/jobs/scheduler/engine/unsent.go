package engine

import (
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// A task that is owed to another docket may be taken back only if it has never been sent. Otherwise it could run in
// both cells. A lost task cannot wait for a standby that is behind, so its record says that it is unsent, and the next
// scheduler may take it back too. See journal/2440-a-new-scheduler-cannot-take-a-lost-task-back.md.
//
// The mark is stored in the same row as the decision to pass the task on. The task is sent only once the removal of the
// mark has been stored in the docket's own range, and a successor reads the docket only after it has fenced off such
// writes. So a mark that a successor reads is true, except in the cases that its fields guard against.

// An UnsentMark says that a task has not been sent to the docket that it is owed to.
type UnsentMark struct {
	// SpanEpoch is the docket's. The removal does not wait for the standby, so a new home may have a mark that is false.
	SpanEpoch fleet.Epoch `json:"span_epoch"`

	// Lineage is the Board's. A scheduler of an older version sends a task without removing its mark.
	Lineage uint64 `json:"lineage"`

	// TrustEpoch is that of the docket's range. A replica that an operator trusts may have the mark but not its removal.
	TrustEpoch cell.TrustEpoch `json:"trust_epoch,omitempty"`

	// At is when the mark was made, and Running are some processes of that time, in different domains. Old disks may have
	// a mark that was removed since. A restore restarts every voter of the metadata range, which also hold the dockets, so
	// it is ruled out by a voter that is older than the mark. Other nodes may run on through a restore.
	At      kv.Timestamp `json:"at"`
	Running [3]Process   `json:"running"`
}

// A Process is one run of a node.
type Process struct {
	Node string    `json:"node,omitempty"`
	Boot cell.Boot `json:"boot,omitempty"`
}

const (
	// unsentMarkTerm is how old a mark a successor believes. It is twice the time in which a lost task must run again.
	unsentMarkTerm = time.Minute

	// unsentMarkSkew allows for the difference between the clocks of two schedulers.
	unsentMarkSkew = time.Second
)

// SetLineage names the unbroken line of the cell's schedulers that remove a mark before they send its task, and says since
// when this one's process has been running. Call it before any docket is opened. Without a lineage, a Board makes no
// marks and believes none.
func (b *Board) SetLineage(lineage uint64, upSince time.Duration) {
	b.lineage = lineage
	b.upSince = upSince
}

// markUnsent must follow the change that passes a task on, before that change is stored.
func (t *task) markUnsent() {
	t.unsent = true
	if b := t.board(); t.lost() && b.lineage != 0 {
		d := t.part.docket
		t.Unsent = UnsentMark{
			SpanEpoch: d.header.SpanEpoch, Lineage: b.lineage, TrustEpoch: d.trustEpoch(), At: b.wall, Running: b.someProcesses(),
		}
	}
}

// trustEpoch returns that of the docket's range. A trusted range serves only once the cell's map has its new epoch.
func (d *Docket) trustEpoch() cell.TrustEpoch {
	if d.board.members == nil {
		return 0
	}
	p, _ := d.board.members.RangeHolding(d.Table, d.ID.Position())
	return p.TrustEpoch
}

// someProcesses returns those of a few live voters of the metadata range, in different domains.
func (b *Board) someProcesses() (processes [3]Process) {
	var domains []domainID
	for _, n := range b.nodes {
		if len(domains) == len(processes) {
			break
		}
		if n.live && n.voter && !slices.Contains(domains, n.domainID) {
			processes[len(domains)] = Process{n.name, n.fitness.Boot}
			domains = append(domains, n.domainID)
		}
	}
	return processes
}

// resumeLost takes over a lost task that an earlier scheduler of this cell left waiting.
func (t *task) resumeLost() {
	b, d, mark := t.board(), t.part.docket, t.Unsent
	if !t.lost() || !d.active() {
		return
	}
	age := b.wall.Sub(mark.At).Abs()
	sameLine := b.lineage != 0 && mark.Lineage == b.lineage && mark.SpanEpoch == d.header.SpanEpoch
	t.unsentUnlessRestored = t.Owed && sameLine && age < unsentMarkTerm
	t.unsent = t.unsentUnlessRestored && age+unsentMarkSkew < b.now-b.upSince
	t.inherited = t.unsentUnlessRestored || t.here()
	if t.unsentUnlessRestored {
		t.noteRoomElsewhere(0)
	}
}

// neverSent reports whether it is certain that the docket that a task is owed to has not heard of it.
func (t *task) neverSent() bool {
	if !t.unsentUnlessRestored {
		return t.unsent
	}
	if t.Unsent.TrustEpoch != t.part.docket.trustEpoch() {
		return false
	}
	return t.unsent || slices.ContainsFunc(t.Unsent.Running[:], t.board().hasCheckedIn)
}

// hasCheckedIn reports whether a process was the last of its node to check in with this leader.
func (b *Board) hasCheckedIn(p Process) bool {
	n := b.byName[p.Node]
	return n != nil && p.Boot != 0 && n.fitness.Boot == p.Boot
}
