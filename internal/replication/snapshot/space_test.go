package snapshot

import (
	"testing"
)

// A node stops wanting snapshots when its disk is low on space, and it is the staged files that use that space up. If it
// went on to the last chunk, it would fill the disk, and the write that then waits for space would keep the files for ever.
func TestAReceiverStopsStagingASnapshotThatItsNodeNoLongerWants(t *testing.T) {
	const chunks, chunksThatFit = 40, 3
	w := newWorld(t, fast)
	defer w.close()
	w.network = func(*Message) bool {
		w.unwanted = w.count(Chunk) >= chunksThatFit
		return true
	}
	w.sender.Send(w.fill(1, chunks))
	w.runUntil(w.idle)
	if staged := w.count(Chunk); staged > chunksThatFit+1 {
		t.Errorf("the disk was low on space after %d chunks, and the receiver went on to stage %d", chunksThatFit, staged)
	}
}

func TestASnapshotThatDoesNotFitIsDeclinedUnlessItsRangeNeedsIt(t *testing.T) {
	w := newWorld(t, fast)
	defer w.close()
	req := w.fill(2, 4)
	w.must(w.from.store.Flush())
	w.room = 100
	w.sender.Send(req)
	w.runUntil(w.idle)
	if w.count(Chunk) > 0 {
		t.Errorf("the steps were %v", w.sent)
	}
	if got := w.receiver.NoRoomFor(); len(got) != 1 || got[0] != 2 {
		t.Errorf("the receiver reports no room for the ranges %v", got)
	}
	req.Needed = true
	w.sender.Send(req)
	w.runUntil(w.idle)
	if !w.copied(2) {
		t.Errorf("the steps were %v", w.sent)
	}
	if got := w.receiver.NoRoomFor(); len(got) > 0 {
		t.Errorf("the receiver has taken the snapshot, and reports no room for the ranges %v", got)
	}
}

// The offer gives too small a size, because the sender has not flushed the range. Closing the world checks for files.
func TestASnapshotThatRunsOutOfSpaceIsDeletedAndNotTakenAgainAtOnce(t *testing.T) {
	w := newWorld(t, fast)
	defer w.close()
	req := w.fill(2, 4)
	w.room = chunkSize
	w.full = true
	w.sender.Send(req)
	w.runUntil(w.idle)
	pulls := w.count(Pull)
	w.sender.Send(req)
	w.runUntil(w.idle)
	if pulls == 0 || w.count(Pull) > pulls || w.copied(2) {
		t.Errorf("the steps were %v", w.sent)
	}
	w.room = 100 * chunkSize
	w.full = false
	w.sender.Send(req)
	w.runUntil(w.idle)
	if !w.copied(2) {
		t.Errorf("with enough space, the steps were %v", w.sent)
	}
}
