// Package raftlog keeps the Raft logs of all of a node's replicas in one
// sequence of files, so that a single sync serves them all.
//
// Appending only fills a buffer. The owner takes the buffer as a Write,
// performs it on any goroutine, and reports it synced; one Write is under way
// at a time, and everything else runs on the owner's goroutine.
//
// Damage never stops a node from starting. A torn tail and a flipped bit both
// come back as a log that has forgotten something, which is also how an old
// disk looks, and package rejoin makes all three safe. Where the log can tell
// that it has forgotten, it says so: see WasEmpty, NoteGap and Damaged.
package raftlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/cellstone/cellstone/internal/model/cell"
)

// Options configure a Log.
type Options struct {
	FS     vfs.FS
	Dir    string
	Logger *slog.Logger

	// Size is how much log to keep. A replica that falls further behind than
	// this needs a snapshot.
	Size int64

	// Extends enables Write.ExtendAhead. The FS must then support WriteAt, which the simulation's does not.
	Extends bool
}

const (
	// segmentsKept divides Options.Size. Trim drops a quarter of them at a time.
	segmentsKept = 32

	// stretch is how many times its size the log may reach for a snapshot's sake.
	stretch = 8

	// maxReaders bounds the files that stay open for reading. The log of a long copy can have thousands.
	maxReaders = 2 * segmentsKept

	// entryWeight is what an entry counts for beyond its bytes. Each has a slot
	// in memory, so a log of tiny entries must be a shorter one.
	entryWeight = 256
)

// SegmentSize returns the size at which a log of the given Options.Size starts a new file. The write that reaches that
// size is not divided, so a file can be longer.
func SegmentSize(logSize int64) int64 { return logSize / segmentsKept }

// A Log is the shared log.
type Log struct {
	options Options
	ranges  map[cell.RangeID]*RangeLog
	files   *files
	readers map[segment]vfs.File

	wasEmpty bool
	damaged  bool

	oldest segment
	head   location // Where the buffer will go.
	synced location // All before it is on disk.
	weight int64    // Of the head segment.

	buffer []byte // A batch, with room for its header; empty if there is nothing to write.
	spent  []byte // The last Write's buffer, for reuse.
	retire []segment
}

// A segment is one file of the log. They are numbered from 1.
type segment uint32

type location struct {
	segment segment
	offset  uint32
}

func (a location) before(b location) bool {
	return a.segment < b.segment || a.segment == b.segment && a.offset < b.offset
}

// Close closes the files. No Write may be under way.
func (l *Log) Close() error {
	err := l.files.close()
	for _, reader := range l.readers {
		err = errors.Join(err, reader.Close())
	}
	return err
}

// WasEmpty reports whether Open found no record of any range, and no mark.
func (l *Log) WasEmpty() bool { return l.wasEmpty }

// MarkInUse appends a record of no range, which stays, so that the log is never taken for one that was deleted.
func (l *Log) MarkInUse() { l.rangeLog(0, 0).writeState() }

// Dirty reports whether anything has been appended since the last Take.
func (l *Log) Dirty() bool { return len(l.buffer) > 0 }

// Untaken returns the bytes that have been appended since the last Take.
func (l *Log) Untaken() int64 { return int64(len(l.buffer)) }

// Room returns the Weight that can still be appended before the Log starts a new file.
func (l *Log) Room() int64 { return l.SegmentSize() - l.weight - l.Untaken() }

// Weight estimates how much of a segment some entries take.
func Weight(entries []*pb.Entry) (weight int64) {
	const recordHeader = 32
	for _, entry := range entries {
		weight += int64(len(entry.Data)) + recordHeader + entryWeight
	}
	return weight
}

// SegmentSize returns the size at which the Log starts a new file.
func (l *Log) SegmentSize() int64 { return SegmentSize(l.options.Size) }

// A Write is a batch on its way to the disk. It is read back whole or not at all.
type Write struct {
	files  *files
	at     location
	data   []byte
	retire []segment

	// See ExtendAhead.
	ahead     int
	roomAhead int64
}

// Take returns all that has been appended. The Log must be Dirty.
func (l *Log) Take() *Write {
	l.weight += int64(len(l.buffer))
	full := l.weight >= SegmentSize(l.options.Size)
	if full {
		l.buffer = append(l.buffer, recordSeal)
	}
	w := &Write{files: l.files, at: l.head, data: l.buffer, retire: l.retire}
	if l.options.Extends {
		w.roomAhead = l.SegmentSize() - l.weight
	}
	l.head.offset += uint32(len(l.buffer))
	l.buffer, l.spent, l.retire = l.spent[:0], nil, nil
	if full {
		l.startSegment(l.head.segment + 1)
	}
	return w
}

// Size returns the bytes that the batch takes on the disk.
func (w *Write) Size() int { return len(w.data) }

// Perform writes and syncs. After an error the Log must not be used again: the
// kernel may have dropped the pages, and a second sync would then lie.
func (w *Write) Perform() error {
	binary.BigEndian.PutUint32(w.data, uint32(len(w.data)-batchHeaderSize))
	binary.BigEndian.PutUint32(w.data[4:], batchChecksum(w.at, w.data[batchHeaderSize:]))
	if err := w.files.write(w.at, w.data, w.ahead); err != nil {
		return fmt.Errorf("writing the log: %w", err)
	}
	return w.files.retire(w.retire)
}

// Synced says that w has been performed.
func (l *Log) Synced(w *Write) {
	const keepBuffer = 1 << 20
	l.synced = location{w.at.segment, w.at.offset + uint32(len(w.data))}
	if cap(w.data) <= keepBuffer {
		l.spent = w.data
	}
}

// startSegment opens a segment with every range's hard state, so that nothing
// in it depends on the segments before.
func (l *Log) startSegment(s segment) {
	l.head, l.weight = location{segment: s}, 0
	l.begin(recordFormat)
	l.buffer = append(l.buffer, formatVersion)
	for _, id := range slices.Sorted(maps.Keys(l.ranges)) {
		l.ranges[id].writeState()
	}
}

// begin starts a record.
func (l *Log) begin(kind byte) {
	if len(l.buffer) == 0 {
		l.buffer = append(l.buffer, make([]byte, batchHeaderSize)...)
	}
	l.buffer = append(l.buffer, kind)
}

// Overgrown reports whether it is time to Trim.
func (l *Log) Overgrown() bool { return l.head.segment-l.oldest >= segmentsKept }

// Overstretched reports whether it is time to Trim even though a replica is
// catching up from a snapshot, and will have to start again. Extra is how many more bytes that replica is worth.
func (l *Log) Overstretched(extra uint64) bool {
	return uint64(l.head.segment-l.oldest) >= stretch*segmentsKept+extra/uint64(l.SegmentSize())
}

// Trim drops the oldest segments. Durable gives the index up to which each
// range's state is on disk without the log; a range that is not in it has none.
func (l *Log) Trim(durable map[cell.RangeID]uint64) error {
	keep := l.spareLaggards(l.head.segment-segmentsKept*3/4, durable)
	for _, id := range slices.Sorted(maps.Keys(l.ranges)) {
		if err := l.ranges[id].trim(keep, durable[id]); err != nil {
			return err
		}
	}
	// The files go after the next Write, which holds the entries that moved.
	l.begin(recordPadding)
	for ; l.oldest < keep; l.oldest++ {
		l.closeReader(l.oldest)
		l.retire = append(l.retire, l.oldest)
	}
	return nil
}

// cheapMove is how many bytes of entries Trim moves without a second thought. Its caller's event loop waits for that.
const cheapMove = 4 << 20

// spareLaggards returns the first segment to keep, which is before wanted if too much would otherwise have to move. A range
// whose store is merely behind, as after a slow flush, needs its entries only until the next one. Only a range that has not
// advanced by then has stalled, and must let the segments go.
func (l *Log) spareLaggards(wanted segment, durable map[cell.RangeID]uint64) (keep segment) {
	var laggards []*RangeLog
	var weight uint64
	for id, r := range l.ranges {
		if needed := max(durable[id], r.base.Index) + 1; needed <= r.Last().Index && r.slot(needed).at.segment < wanted && needed != r.sparedAt {
			laggards, weight = append(laggards, r), weight+r.Weight(needed-1)
		}
	}
	if keep = wanted; weight > cheapMove {
		for _, r := range laggards {
			r.sparedAt = max(durable[r.id], r.base.Index) + 1
			keep = min(keep, r.slot(r.sparedAt).at.segment)
		}
	}
	return keep
}

// Prune forgets the log of every range that keep turns down.
func (l *Log) Prune(keep func(cell.RangeID) bool) {
	maps.DeleteFunc(l.ranges, func(id cell.RangeID, _ *RangeLog) bool { return !keep(id) })
}

func (l *Log) readAt(at location, size uint32) ([]byte, error) {
	reader := l.readers[at.segment]
	if reader == nil {
		if len(l.readers) == maxReaders {
			l.closeReader(slices.Min(slices.Collect(maps.Keys(l.readers))))
		}
		var err error
		if reader, err = l.options.FS.Open(l.files.path(at.segment)); err != nil {
			return nil, err
		}
		l.readers[at.segment] = reader
	}
	data := make([]byte, size)
	_, err := reader.ReadAt(data, int64(at.offset))
	return data, err
}

func (l *Log) closeReader(s segment) {
	if reader := l.readers[s]; reader != nil {
		reader.Close()
		delete(l.readers, s)
	}
}
