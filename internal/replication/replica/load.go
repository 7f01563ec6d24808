package replica

import (
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
)

// segmentBytesPerCommand is how much of a stream's segments a leader stores in about the time that a command takes.
const segmentBytesPerCommand = 1 << 10

// load counts a leader's work, and samples where it is asked for.
type load struct {
	commands     uint64
	rows         uint64 // That a stream has changed.
	segmentBytes uint64 // Stored for receivers and keepers.
	demand       demand
}

func (l *load) noteStreamedRow(p keyspace.Position) {
	l.demand.note(p, 1)
	l.rows++
}

// streamed returns the work for streams, in commands' worth.
func (l *load) streamed() uint64 { return l.rows + l.segmentBytes/segmentBytesPerCommand }

const (
	sampleCount = 128
	leastStride = 8

	// A busy range's samples span two windows. One batch, or one segment of a stream, is no fair picture of it.
	sampleWindow = time.Second

	// One tag fills a range once it has fillsPercent of the samples, and until it has under emptiesPercent. Chance must not make
	// that flicker, since a split is never undone. Below that, the other tags take too much of the hot tag's leader.
	fillsPercent, emptiesPercent = 80, 67

	// A tag with less than this is not reported. The load of the others follows their width, because tags are hashed.
	leastTopPercent = 20
)

// demand samples the positions of the commands that a range is offered. Those that it serves would mislead, because an
// overloaded range refuses a hot tag first.
type demand struct {
	bounds  keyspace.Bounds
	samples [sampleCount]keyspace.Position // A ring.
	taken   int
	stride  int // From one sample to the next, beyond leastStride.
	passed  int // Since the last sample.

	windowEnd time.Duration
	inWindow  int

	filled bool // By one tag.
}

// advance starts afresh after a split, and suits the stride to the rate.
func (d *demand) advance(now time.Duration, bounds keyspace.Bounds) {
	if bounds != d.bounds {
		*d = demand{bounds: bounds}
	}
	if now >= d.windowEnd {
		d.stride = max(0, d.inWindow/(sampleCount/2)-leastStride)
		d.windowEnd, d.inWindow, d.passed = now+sampleWindow, 0, min(d.passed, d.stride+leastStride)
	}
}

// note counts some commands, of which p is a sample. So they are sampled once at most, however many they are.
func (d *demand) note(p keyspace.Position, commands int) {
	d.inWindow += commands
	stride := leastStride + d.stride
	if d.passed += commands; d.passed >= stride {
		d.passed %= stride
		d.samples[d.taken%sampleCount] = p
		d.taken++
	}
}

// shape returns the position that best halves the demand, and its busiest tag. The position is zero if one tag fills the range,
// or if one side would get under a fifth.
func (d *demand) shape(bounds keyspace.Bounds) (middle keyspace.Position, top cell.TagShare) {
	if d.taken < sampleCount || bounds != d.bounds {
		return 0, top
	}
	samples := d.samples
	slices.Sort(samples[:])
	smallerSide, runStart := sampleCount/5, 0
	for i := 1; i <= sampleCount; i++ {
		if i < sampleCount && samples[i] == samples[i-1] {
			continue
		}
		if percent := 100 * (i - runStart) / sampleCount; percent > top.Percent {
			top = cell.TagShare{Position: samples[runStart], Percent: percent}
		}
		if side := min(i, sampleCount-i); side > smallerSide && bounds.CanSplitAt(samples[i]) {
			middle, smallerSide = samples[i], side
		}
		runStart = i
	}
	if d.filled = top.Percent >= fillsPercent || d.filled && top.Percent >= emptiesPercent; d.filled {
		middle = 0
	}
	if top.Percent < leastTopPercent {
		return middle, cell.TagShare{}
	}
	top.Percent = (top.Percent + 5) / 10 * 10 // Each change makes a report longer.
	return middle, top
}
