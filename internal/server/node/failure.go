package node

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cellstone/cellstone/internal/storage/raftlog"
	"github.com/cellstone/cellstone/internal/storage/store"
)

// This file has the one path that every error of the log and the store takes. The process ends without closing either,
// and first sets aside a store that would only fail the next process too. See journal/bugs/5125.

const (
	probeFile = "probe.tmp"

	// A read counts as damage if it fails again so many times, after such pauses.
	rereads     = 3
	rereadPause = time.Second

	// lastFlushTimeout limits the flush of a node whose log has failed.
	lastFlushTimeout = 5 * time.Second
)

// noteFailure takes an error of the running log or store. Whatever the system has refused them is the disk's failure.
func (p *plane) noteFailure(err error) error {
	if _, fromSystem := errors.AsType[syscall.Errno](err); !fromSystem && !isDiskFailure(err) {
		return err
	}
	err = fmt.Errorf("%w: %w", ErrDisk, err)
	select {
	case p.diskFailed <- err:
	default:
	}
	return err
}

// isDiskFailure knows the errors that mean a disk's failure wherever they come from.
func isDiskFailure(err error) bool {
	for _, failure := range []error{
		syscall.EIO, syscall.ENOSPC, syscall.EDQUOT, syscall.EUCLEAN, syscall.EBADMSG,
		store.ErrCorrupt, store.ErrFailed, raftlog.ErrDamaged,
	} {
		if errors.Is(err, failure) {
			return true
		}
	}
	return false
}

// setAsideIfDamaged lets the next process start without a store that is corrupt or cannot be read.
func (p *plane) setAsideIfDamaged(cause error) error {
	switch {
	case errors.Is(cause, store.ErrCorrupt):
		return p.setStoreAside(nil)
	case errors.Is(cause, raftlog.ErrDamaged):
		p.flushIfPossible() // The log may have been the only other place that has the store's latest writes.
	default:
		if read := p.findBadSectorOfStore(); read != nil {
			return p.setStoreAside(read)
		}
	}
	return nil
}

func (p *plane) flushIfPossible() {
	done := make(chan error, 1)
	go func() { done <- p.store.Flush() }()
	select {
	case <-done:
	case <-time.After(lastFlushTimeout):
	}
}

// findBadSectorOfStore returns a read of the store that keeps failing on a disk that otherwise works, or nil.
func (p *plane) findBadSectorOfStore() *failedRead {
	reads := p.reads.failuresWithin(p.pathOf(storeDir))
	for i := 0; i < rereads && len(reads) > 0; i++ {
		time.Sleep(rereadPause)
		reads = slices.DeleteFunc(reads, func(read failedRead) bool { return !isUnreadable(read.repeat(p.fs)) })
		if probe(p.fs, p.pathOf(probeFile)) != nil {
			return nil
		}
	}
	if len(reads) == 0 {
		return nil
	}
	return &reads[len(reads)-1]
}

// probe writes, syncs and reads a small file.
func probe(fs vfs.FS, path string) error {
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, writeErr := file.Write([]byte{1})
	syncErr := file.Sync()
	_, readErr := file.ReadAt(make([]byte, 1), 0)
	return errors.Join(writeErr, syncErr, readErr, file.Close(), fs.Remove(path))
}
