package steward

import (
	"time"

	"github.com/cellstone/cellstone/internal/cell"
)

// MaxClockOffset is how far a node's wall clock may be from the steward's before
// status says so. No answer in a cell depends on it. A standby's order between
// different clients' writes does, and so does the moment at which a key expires.
const MaxClockOffset = 100 * time.Millisecond

// A clockWatch keeps how far ahead each node's clock seemed in its last reports.
type clockWatch map[cell.NodeID][]time.Duration

const clockReadings = 4

func (w clockWatch) note(node cell.NodeID, sent, received time.Time) {
	if !sent.IsZero() {
		readings := append(w[node], sent.Round(0).Sub(received))
		w[node] = readings[max(0, len(readings)-clockReadings):]
	}
}

// astray returns a node's offset, if every reading puts it beyond the limit. A
// report that was slow on its way makes a clock look behind, but not every time.
func (w clockWatch) astray(node cell.NodeID) (offset time.Duration, ok bool) {
	for i, reading := range w[node] {
		if i == 0 || reading.Abs() < offset.Abs() {
			offset = reading
		}
	}
	return offset, len(w[node]) == clockReadings && offset.Abs() > MaxClockOffset
}
