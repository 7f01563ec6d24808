package eval

import (
	"fmt"
	"strings"

	"github.com/cellstone/cellstone/internal/model/kv"
)

// This file is the one place that bounds the size of a Raft entry. An entry is never divided: it must fit in one frame
// to a follower, in one answer to a standby's pull, in one command to the standby's range, and in one chunk of a
// snapshot. An entry that did not fit would stop its range or its stream for good, because it is in the log before
// anybody finds out. See journal/510-one-bound-on-an-entry.md.
//
// The bound has three parts.
//
//  1. Evaluator.size counts everything that a batch adds to its entry, and is never less than the encoded bytes.
//  2. A batch takes no further command once it is Full.
//  3. One command adds at most kv.MaxWriteSize. A client's command that would add more is refused before it has
//     changed anything. The sweep and a restore's load stop early, and go on in a later batch.
//
// A standby's apply is the exception to the third part. It must keep each of the home's entries whole, and such an
// entry may be a full batch and a command. So it asks hasRoomFor, and an empty batch has room for any entry.
//
// A command's limit leaves out the feed's copies of its values, which the encoding shares with the rows if it must (see
// borrowed.go). Evaluator.size counts those, and so may pass the bound, although the entry does not.
const (
	// BatchSize is the size at which a batch is Full. It is large enough that the cost of a Raft round no longer
	// matters, and small enough that an entry holds up a gigabit link for only 4 ms.
	BatchSize = 512 << 10

	// MaxEntrySize bounds the encoded Effects of one batch.
	MaxEntrySize = maxHeaderSize + maxBatchContents

	// The last term is what a caller's own ID adds: the ends of its record, and a short record beside a large one.
	maxBatchContents = BatchSize + kv.MaxWriteSize + (recordEndsSize + maxLastingRecord + retryOverhead)
)

// These bound what the encodings in effects.go add to keys, values and records. A test checks them against the
// encodings, with the widest possible numbers.
const (
	maxHeaderSize  = 1270 + maxPlaceSize // Meta, the flags, and the lengths of the lists.
	changeOverhead = 32
	retryOverhead  = 40

	maxRowSize = kv.MaxStoredKeySize + kv.MaxValueSize + changeOverhead
)

// changeSize bounds the encoding of a row that is written, deleted, or kept for a backup.
func changeSize(key, value []byte) int { return len(key) + len(value) + changeOverhead }

// retrySize bounds the encoding of a dedup record.
func retrySize(record []byte) int { return len(record) + retryOverhead }

// contentsSize is what a batch would count for the changes and dedup records of another range's effects.
func contentsSize(effects *Effects) (size int) {
	for i := range effects.Changes {
		size += changeSize(effects.Changes[i].Key, effects.Changes[i].Row.Value)
	}
	for i := range effects.Retries {
		size += retrySize(effects.Retries[i].Record)
	}
	return size
}

// Size bounds the bytes that the batch has added to its entry so far.
func (e *Evaluator) Size() int { return e.size }

// Full reports whether the batch must be sealed before another command is run.
func (e *Evaluator) Full() bool { return e.size >= BatchSize }

// hasRoomFor reports whether the entry would stay within MaxEntrySize if it grew by size.
func (e *Evaluator) hasRoomFor(size int) bool { return e.size+size <= maxBatchContents }

// A writeSize adds up all that one command will store. It does not depend on the rest of the batch, so load never
// changes which requests are legal.
type writeSize struct {
	written int // The rows that it puts, deletes or gives a new expiry.
	kept    int // The rows that those replace, if a backup still needs them.
	answer  int // Its dedup record.
	feed    int // The copy of its changes in the table's change feed. See feedCopySize.
}

// newWriteSize begins the sum for a command, which is recorded if it will have a dedup record.
func newWriteSize(recorded bool) writeSize {
	const recordOverhead = 16 // The fingerprint, and the result's flags, code and count.
	if recorded {
		return writeSize{answer: retryOverhead + recordOverhead}
	}
	return writeSize{}
}

// addItem counts one operation's part of the dedup record.
func (w *writeSize) addItem(item kv.Item) {
	const itemOverhead = 24 // Flags, the value's length, a version and an expiry.
	if w.answer > 0 {
		w.answer += len(item.Value) + itemOverhead
	}
}

func (w *writeSize) fits() bool { return w.written+w.kept+w.answer+w.feed <= kv.MaxWriteSize }

// refusal explains that the command passed the limit at the operation with an index.
func (w *writeSize) refusal(index int) kv.Result {
	parts := []string{fmt.Sprintf("%d in rows (a change of ttl writes the value again)", w.written)}
	advice := "split it into smaller requests"
	if w.kept > 0 {
		parts = append(parts, fmt.Sprintf("%d in old rows that a running backup needs", w.kept))
		advice += ", or send it with a new request id after the backup"
	}
	if w.feed > 0 {
		parts = append(parts, fmt.Sprintf("%d in the change feed", w.feed))
	}
	if w.answer > 0 {
		parts = append(parts, fmt.Sprintf("%d in the answer that is kept for a retry", w.answer))
	}
	return kv.Failure(kv.BadRequest, "the request is too large: it may store %d bytes, and its first %d operations "+
		"would store %s; %s", kv.MaxWriteSize, index+1, strings.Join(parts, ", and "), advice)
}

// assertBounded stops the process rather than propose an entry that could never be sent.
func assertBounded(encoded, counted int) {
	if encoded > min(counted+maxHeaderSize, MaxEntrySize) {
		panic(fmt.Sprintf("eval: an entry of %d bytes was counted as %d, and the limit is %d",
			encoded, counted, MaxEntrySize))
	}
}
