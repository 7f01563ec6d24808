package replica

import (
	"slices"

	"github.com/cellstone/cellstone/internal/model/keyspace"
)

const (
	sampleEvery = 8

	// segmentBytesPerCommand is how much of a stream's segments a leader stores in about the time that a command takes.
	segmentBytesPerCommand = 1 << 10
)

// load counts a leader's work, and samples where the latest of it fell.
type load struct {
	commands     uint64
	rows         uint64 // That a stream has changed.
	segmentBytes uint64 // Stored for receivers and keepers.
	samples      [128]keyspace.Position
}

func (l *load) noteCommand(p keyspace.Position) {
	l.sample(p)
	l.commands++
}

func (l *load) noteStreamedRow(p keyspace.Position) {
	l.sample(p)
	l.rows++
}

func (l *load) sample(p keyspace.Position) {
	if n := l.commands + l.rows; n%sampleEvery == 0 {
		l.samples[n/sampleEvery%uint64(len(l.samples))] = p
	}
}

// streamed returns the work for streams, in commands' worth.
func (l *load) streamed() uint64 { return l.rows + l.segmentBytes/segmentBytesPerCommand }

// middle returns the position that best halves the load. It returns zero if
// one side would get under a fifth, as happens when a single tag is hot.
func (l *load) middle(bounds keyspace.Bounds) (best keyspace.Position) {
	if l.commands+l.rows < sampleEvery*uint64(len(l.samples)) {
		return 0
	}
	samples := l.samples
	slices.Sort(samples[:])
	smallerSide := len(samples) / 5
	for i := 1; i < len(samples); i++ {
		if side := min(i, len(samples)-i); side > smallerSide && samples[i] != samples[i-1] && bounds.CanSplitAt(samples[i]) {
			best, smallerSide = samples[i], side
		}
	}
	return best
}
