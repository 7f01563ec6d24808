package redis

import (
	"maps"
	"slices"
)

const MaxPerConn = maxPerConn

func (d *Listener) Held() int64 { return d.budget.Held() }

// Waiting counts the units that are in a lane, behind its batch.
func (d *Listener) Waiting() (n int) {
	d.lanes.mu.Lock()
	defer d.lanes.mu.Unlock()
	for _, lane := range d.lanes.busy {
		n += len(lane.waiting)
	}
	return n
}

func Commands() []string { return slices.Sorted(maps.Keys(commands)) }

// StopBeating keeps the listener from seeing that its process runs, until the function that it returns is called.
func (d *Listener) StopBeating() (resume func()) {
	d.pauses.mu.Lock()
	return d.pauses.mu.Unlock
}
