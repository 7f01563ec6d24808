package stream

import (
	"fmt"
	"slices"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// A log is a run of batches, each of which has some answers of the home's ranges, as they came. A batch takes one row or
// more. The rows share a tag with the head, so they can only go back together with it.

const (
	logFormat = 1

	// defaultLogSize is the room for all the logs that one node leads. One with a working standby stays nearly empty.
	defaultLogSize = 4 << 30

	// batchSize ends a batch. With the answer that passes it, that makes at most maxBatchRows.
	batchSize    = 4 << 20
	maxBatchRows = (batchSize+2*eval.MaxPulledSize)/partSize + 1

	maxMilestones = 64
)

// The flags that begin a row.
const (
	beginsBatch = 1 << iota
	endsBatch
)

// logRows is what a head says of its rows.
type logRows struct {
	// The rows are numbered from First up to Next. Those before Needed are only waiting to be deleted.
	First  uint64 `json:"first,omitempty"`
	Needed uint64 `json:"needed,omitempty"`
	Next   uint64 `json:"next,omitempty"`

	// Bytes, since the log began.
	Stored uint64 `json:"stored,omitempty"`
	Freed  uint64 `json:"freed,omitempty"`

	Milestones []milestone `json:"milestones,omitempty"`
}

// A milestone is the end of a batch, up to which the log can be trimmed.
type milestone struct {
	Next   uint64       `json:"next"`
	Stored uint64       `json:"stored"`
	Entry  kv.Timestamp `json:"entry"` // No earlier row has a later one.
}

func logTag(log keyspace.TableID) string { return fmt.Sprintf("{log-%d}", log) }

func logRowKey(log keyspace.TableID, row uint64) []byte {
	return fmt.Appendf(nil, "%srow-%016x", logTag(log), row)
}

// LogAddress returns where a log's keeper runs.
func LogAddress(k fleet.Copy) actor.Address {
	return actor.Address{Cell: k.Cell, Table: fleet.StreamTable, Position: keyspace.PositionOf([]byte(logTag(k.Table)))}
}

func (l *logRows) size() uint64 { return l.Stored - l.Freed }

// add returns the operations that store a batch, whose last entry has some clock.
func (l *logRows) add(log keyspace.TableID, batch []byte, entry kv.Timestamp) (puts []kv.Op) {
	if len(batch) == 0 {
		return nil
	}
	for start := 0; start < len(batch); start += partSize {
		end := min(start+partSize, len(batch))
		flags := codec.Flag(start == 0, beginsBatch) | codec.Flag(end == len(batch), endsBatch)
		puts = append(puts, kv.Op{Kind: kv.Put, Key: logRowKey(log, l.Next), Value: append([]byte{byte(flags)}, batch[start:end]...)})
		l.Next++
	}
	l.Stored += uint64(len(batch))
	l.Milestones = slices.Clone(l.Milestones)
	if n := len(l.Milestones); n > 0 {
		entry = max(entry, l.Milestones[n-1].Entry)
	}
	if len(l.Milestones) == maxMilestones { // Losing one only delays a trim.
		for i := range maxMilestones / 2 {
			l.Milestones[i] = l.Milestones[2*i+1]
		}
		l.Milestones = l.Milestones[:maxMilestones/2]
	}
	l.Milestones = append(l.Milestones, milestone{Next: l.Next, Stored: l.Stored, Entry: entry})
	return puts
}

// trim gives up the batches that have no entry beyond a clock. It returns as many of their deletes as fit beside the head.
func (l *logRows) trim(log keyspace.TableID, spare kv.Timestamp) (deletes []kv.Op) {
	for ; len(l.Milestones) > 0 && l.Milestones[0].Entry <= spare; l.Milestones = l.Milestones[1:] {
		l.Needed, l.Freed = l.Milestones[0].Next, l.Milestones[0].Stored
	}
	for ; l.First < l.Needed && len(deletes) < kv.MaxOps-2; l.First++ {
		deletes = append(deletes, kv.Op{Kind: kv.Delete, Key: logRowKey(log, l.First)})
	}
	return deletes
}

// appendAnswer adds to a batch the deflated entries of some bounds.
func appendAnswer(batch []byte, bounds keyspace.Bounds, deflated []byte) []byte {
	return codec.AppendBytes(codec.AppendWord(codec.AppendWord(batch, bounds.First), bounds.Last), deflated)
}
