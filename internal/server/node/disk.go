package node

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cellstone/cellstone/internal/storage/checkpoint"
	"github.com/cellstone/cellstone/internal/storage/raftlog"
	"github.com/cellstone/cellstone/internal/storage/store"
)

// What the data folder holds, beside package membership's files.
const (
	lockFile      = "LOCK"
	logDir        = "log"
	storeDir      = "store"
	reserveDir    = "reserve"
	checkpointDir = "checkpoints"
)

func checkpointsIn(fs vfs.FS, cfg Config) checkpoint.Folder {
	return checkpoint.Folder{FS: fs, Dir: fs.PathJoin(cfg.DataDir, checkpointDir)}
}

func lockFolder(dir string) (io.Closer, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrBadConfig, err)
	}
	file, err := os.OpenFile(filepath.Join(dir, lockFile), os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return nil, classify(err)
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		file.Close()
		return nil, fmt.Errorf("%w: the data folder %s is in use by another process", ErrBadConfig, dir)
	}
	return file, nil
}

func holdsData(fs vfs.FS, dir string) bool {
	return slices.ContainsFunc([]string{logDir, storeDir}, func(name string) bool {
		_, err := fs.Stat(fs.PathJoin(dir, name))
		return err == nil
	})
}

// cachedFiles returns how many files Pebble may keep open for later use. Connections may take three quarters of the
// process's limit. That leaves an eighth for the log, for connections that the node makes, and for the files that
// readers and compactions are using.
func cachedFiles(files int) int { return min(files/8, 1<<15) }

func openDisk(fs vfs.FS, cfg Config, failed func(error)) (*raftlog.Log, *store.Store, error) {
	log, err := raftlog.Open(raftlog.Options{FS: fs, Dir: fs.PathJoin(cfg.DataDir, logDir), Size: int64(cfg.LogSize), Extends: true, Logger: cfg.Logger})
	if err != nil {
		return nil, nil, err
	}
	s, err := store.Open(storeOptions(fs, cfg, failed))
	if err != nil {
		return nil, nil, errors.Join(err, log.Close())
	}
	return log, s, nil
}

func storeOptions(fs vfs.FS, cfg Config, failed func(error)) store.Options {
	return store.Options{
		FS: fs, Dir: fs.PathJoin(cfg.DataDir, storeDir), Logger: cfg.Logger, Failed: failed, Sleep: time.Sleep,
		CompactionFloor: cfg.storeFloor(),
		CacheSize:       int64(cfg.cacheSize()), MemTableSize: uint64(cfg.memTableSize()), MaxOpenFiles: cachedFiles(fileLimit()),
		FetchMemory: int(cfg.fetchMemory()),
	}
}
