package fleet

import (
	"slices"

	"github.com/cellstone/cellstone/internal/model/keyspace"
)

// The codes of a Wait, which are also those of its problem in a status.
const (
	CodeCold     = "cold"      // The disks may be old, and somebody has yet to confirm that they are not.
	CodeWentBack = "went_back" // A home has lost writes.

	CodeUncounted    = "uncounted"    // Homes of an inventory's items or archive wait for a repair. See Span.Uncounted.
	CodeUnregistered = "unregistered" // The cell is new, and the directory has yet to take it in.
)

// A Wait says why some of a cell's homes are closed.
type Wait struct {
	Code string `json:"code"`

	// Message names whom they wait for, and the command that ends the wait. Clients are given it too.
	Message string `json:"message"`

	// Homes are the copies that wait. If there are none, the whole cell does.
	Homes []keyspace.Bounds `json:"homes,omitempty"`
}

// VouchCommand returns the command that ends a restarted directory's wait for a cell.
func VouchCommand(cellName string) string {
	return "cellstone cell vouch " + cellName + " --accept-loss"
}

// RetireCommand returns the command that ends every wait for a cell that has stopped, and keeps its copies. Without
// --partial, a span that a failover leaves behind would have it refused. A first failover may lose writes, and so needs a bound.
func RetireCommand(c Cell) string {
	loss := "0"
	if c.Duty != Failed {
		loss = "DURATION --accept-unknown-loss"
	}
	return "cellstone cell failover " + c.Name + " --stopped --max-loss " + loss + " --partial"
}

// Covers reports whether a range of the cell is among those that wait.
func (w Wait) Covers(b keyspace.Bounds) bool {
	return len(w.Homes) == 0 || slices.ContainsFunc(w.Homes, b.Overlaps)
}

// CoversJobs reports whether any of the cell's jobs are among those that wait.
func (w Wait) CoversJobs() bool {
	return len(w.Homes) == 0 || slices.ContainsFunc(w.Homes, func(b keyspace.Bounds) bool { return IsSystem(b.Table) })
}
