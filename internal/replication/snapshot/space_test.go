package snapshot

import (
	"testing"
	"time"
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

func TestAFullFollowerLeavesACopyInPiecesToTheOthers(t *testing.T) {
	w := newTrio(t, chunkSize)
	defer w.close()
	w.run(func() bool { return w.senders[3].RepairBytes > 0 })
	w.stores[3].store.SetShortOfSpace(true)
	w.stores[1].store.SetShortOfSpace(true)
	fullAt := w.now
	w.run(func() bool { return len(w.senders[3].frozen) == 0 })
	if w.now-fullAt > time.Second {
		t.Errorf("the follower kept its export for another %v", w.now-fullAt)
	}
	w.run(func() bool { return len(w.installed) > 0 && len(w.events) == 0 })
	if sent := w.senders[1].RepairBytes; !w.copied(1) || sent > largeSize*11/10 {
		t.Errorf("the leader sent %d bytes, and did not finish the copy that it had offered", sent)
	}
}

func TestAFullLeaderSendsALargeReplicaWhole(t *testing.T) {
	w := newTrio(t, chunkSize)
	defer w.close()
	w.stores[1].store.SetShortOfSpace(true)
	w.run(func() bool { return len(w.installed) > 0 && len(w.events) == 0 })
	if !w.copied(1) || w.count(Fetch) > 0 {
		t.Errorf("%d pieces were fetched", w.count(Fetch))
	}
}
