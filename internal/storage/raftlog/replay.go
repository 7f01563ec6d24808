package raftlog

import (
	"errors"
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/storage/durable"
)

// ErrFormat reports an intact log that this build cannot read.
var ErrFormat = errors.New("the log is in a format that this version does not know")

// Open reads the log in a folder, or creates it.
func Open(o Options) (*Log, error) {
	l := &Log{
		options: o,
		ranges:  map[cell.RangeID]*RangeLog{},
		files:   &files{fs: o.FS, dir: o.Dir},
		readers: map[segment]vfs.File{},
	}
	if err := o.FS.MkdirAll(o.Dir, 0o700); err != nil {
		return nil, err
	}
	if err := errors.Join(durable.SyncDir(o.FS, o.FS.PathDir(o.Dir)), l.replay()); err != nil {
		return nil, errors.Join(err, l.Close())
	}
	l.wasEmpty = len(l.ranges) == 0
	return l, nil
}

func (l *Log) replay() error {
	segments, err := l.files.list()
	l.damaged = l.files.hadDamageMark
	if err != nil || len(segments) == 0 {
		l.oldest = 1
		l.startSegment(1)
		return err
	}
	var intact []byte
	sealed := false
	for i, s := range segments {
		if i == 0 || !sealed || s != l.head.segment+1 {
			if err := l.restartAt(s, segments[:i]); err != nil {
				return err
			}
		}
		contents, err := l.files.read(s)
		if err != nil {
			return err
		}
		if sealed, err = l.replaySegment(s, contents); err != nil {
			return err
		}
		intact = contents[:l.head.offset]
		if i == len(segments)-1 && !sealed && hasBatchAfter(contents, l.head) {
			l.options.Logger.Warn("dropping the end of the log because of damage", "file", l.files.path(s), "offset", l.head.offset)
			l.noteDamage()
		}
	}
	if err := l.files.rewrite(l.head.segment, intact); err != nil {
		return err
	}
	l.synced, l.weight = l.head, int64(len(intact))
	if sealed {
		l.startSegment(l.head.segment + 1)
	} else if len(intact) == 0 {
		l.startSegment(l.head.segment)
	}
	return nil
}

// restartAt gives up the entries before segment s, because some that came
// between are lost, and may have replaced them.
func (l *Log) restartAt(s segment, earlier []segment) error {
	for _, lost := range earlier {
		if lost >= l.oldest {
			l.options.Logger.Warn("dropping a log segment because of damage in or after it", "file", l.files.path(lost))
			l.noteDamage()
			if err := l.options.FS.Remove(l.files.path(lost)); err != nil {
				return err
			}
		}
	}
	for _, r := range l.ranges {
		r.slots = nil
	}
	l.oldest = s
	return nil
}

// replaySegment takes in batches until one is not whole, and leaves head there.
func (l *Log) replaySegment(s segment, contents []byte) (sealed bool, err error) {
	l.head = location{segment: s}
	for !sealed && err == nil {
		records := batchAt(contents, l.head)
		if records == nil {
			break
		}
		l.head.offset += uint32(batchHeaderSize + len(records))
		sealed, err = l.replayBatch(codec.NewReader(records))
	}
	return sealed, err
}

// replayBatch takes in the batch that ends at head.
func (l *Log) replayBatch(r *codec.Reader) (sealed bool, err error) {
	for r.More() {
		switch kind := byte(r.UintUpTo(math.MaxUint8)); kind {
		case recordFormat:
			if version := r.Uint(); version != formatVersion {
				return false, fmt.Errorf("%w: version %d", ErrFormat, version)
			}
		case recordSeal:
			sealed = true
		case recordPadding:
		case recordState, recordEntry, recordReset:
			l.rangeLog(cell.RangeID(r.Uint()), cell.ReplicaID(r.Uint())).replay(kind, r)
		default:
			r.Fail()
		}
	}
	if r.Err() != nil {
		return false, ErrFormat
	}
	return sealed, nil
}

func (r *RangeLog) replay(kind byte, fields *codec.Reader) {
	switch kind {
	case recordState:
		r.state = hardState{term: fields.Uint(), vote: fields.Uint(), commit: fields.Uint()}
	case recordReset:
		r.slots = nil
	case recordEntry:
		index, term, entryType := fields.Uint(), fields.Uint(), pb.EntryType(fields.UintUpTo(math.MaxUint8))
		data := fields.Bytes()
		at := r.log.head
		at.offset -= uint32(fields.Len() + len(data))
		if len(r.slots) == 0 || index <= r.base.Index || index > r.Last().Index+1 {
			r.base, r.slots = Position{Index: index - 1}, nil // Attach finds the term.
		}
		r.place(index, newSlot(term, entryType, at, data))
	}
}
