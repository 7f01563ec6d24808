package reserve

import (
	"bytes"
	"errors"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Each start of a node replaces some essential files by new ones, which on a full disk come from the reserve. The files
// that they replace go back to it, so there is no limit to the starts on a disk that stays full.
//
// Such a file is never truncated, because another program would take its blocks. It keeps its old contents while it is
// in the reserve, and they are overwritten with padding when it is taken again. See journal/bugs/1106.

// keepsBlocks reports whether a file keeps its unused blocks when it is closed, so that they can return to the reserve.
func (pool Pool) keepsBlocks(taken bool) bool { return taken && pool.Padding != nil }

// transitPath is the second name that keeps a file's blocks while it loses its first. It is never taken.
func (fs *FS) transitPath(pool Pool) string {
	return fs.PathJoin(fs.config.Dir, pool.Name+"-returning")
}

// vacancy returns the path of a file that a pool lacks, or "". The caller must hold mu.
func (fs *FS) vacancy(pool Pool) string {
	for i := 0; i < pool.Files && !fs.complete; i++ {
		if _, err := fs.Stat(fs.pathIn(pool, i)); errors.Is(err, os.ErrNotExist) {
			return fs.pathIn(pool, i)
		}
	}
	return ""
}

// recycle runs an operation that deletes or replaces a file, and puts the file in the reserve if that lacks one.
func (fs *FS) recycle(name string, operation func() error) error {
	pool, essential := fs.poolFor(name)
	if !essential || pool.Padding == nil {
		return operation()
	}
	fs.mu.Lock()
	defer fs.mu.Unlock()
	vacancy, transit := fs.vacancy(pool), fs.transitPath(pool)
	if vacancy == "" {
		return operation()
	}
	fs.FS.Remove(transit)
	if fs.FS.Link(name, transit) != nil {
		return operation()
	}
	defer fs.FS.Remove(transit)
	if err := operation(); err != nil {
		return err
	}
	// The file must have lost its name durably. Otherwise a power cut could bring it back after it has been overwritten.
	if err := fs.syncDir(fs.PathDir(name)); err != nil {
		return err
	}
	if fs.addToReserve(transit, pool.FileSize) == nil {
		fs.FS.Rename(transit, vacancy) // If this fails, the file is merely deleted.
	}
	return nil
}

func (fs *FS) syncDir(path string) error {
	dir, err := fs.FS.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// blank durably overwrites a used file of the reserve, at path, with the padding for its next name. It reports whether
// the file is now fit for that. One that has a second name may still be in use, and is left alone.
func (fs *FS) blank(pool Pool, path string, info os.FileInfo, name string) bool {
	stat, ok := info.Sys().(*syscall.Stat_t)
	if pool.Padding == nil || !ok || stat.Nlink != 1 {
		return false
	}
	f, err := fs.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return false
	}
	_, err = f.WriteAt(bytes.Repeat([]byte{pool.Padding(name)}, int(info.Size())), 0)
	return errors.Join(err, f.Sync(), f.Close()) == nil
}
