package snapshot

import (
	"testing"

	"github.com/cellstone/cellstone/internal/lab/knownbug"
)

// A node stops wanting snapshots when its disk is low on space, and it is the staged files that use that space up. If it
// went on to the last chunk, it would fill the disk, and the write that then waits for space would keep the files for ever.
func TestAReceiverStopsStagingASnapshotThatItsNodeNoLongerWants(t *testing.T) {
	if knownbug.Expect(t, knownbug.Bug{ID: "storage-1", Symptom: `the receiver went on to stage`}) {
		return
	}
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
