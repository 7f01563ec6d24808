package raftlog

// A sync that lengthens a file must also write the file's extents and its inode, which doubles its waits for the disk. Until
// the log has spares to write over, a batch therefore brings zeros for the next ones to write over. See journal/3801.
const (
	batchesAhead = 32
	mostAhead    = 512 << 10
)

var zeros [mostAhead]byte

// ExtendAhead lets the Write add such zeros. They double the bytes that are written, so the disk should be quick and have room.
// Beside a large batch they would save little.
func (w *Write) ExtendAhead() {
	if len(w.data) <= mostAhead/8 {
		w.ahead = int(min(int64(min(batchesAhead*len(w.data), mostAhead)), w.roomAhead))
	}
}

// extend adds zeros after a batch that has lengthened the head.
func (f *files) extend(end int64, ahead int) error {
	if ahead <= 0 || end <= f.length {
		return nil
	}
	f.length = end + int64(ahead)
	_, err := f.head.WriteAt(zeros[:ahead], end)
	return err
}
