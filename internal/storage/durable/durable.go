// Package durable changes the names in a folder so that the change survives a loss of power. Until a folder is synced, a
// file system may lose any change to its names, even one that came before another that it keeps.
package durable

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// SyncDir makes the names in a folder durable.
func SyncDir(fs vfs.FS, path string) error {
	dir, err := fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// Rename gives a file or a folder another name in the same folder.
func Rename(fs vfs.FS, from, to string) error {
	if err := fs.Rename(from, to); err != nil {
		return err
	}
	return SyncDir(fs, fs.PathDir(to))
}

// Remove deletes a file, if it exists.
func Remove(fs vfs.FS, path string) error {
	if err := fs.RemoveAll(path); err != nil {
		return err
	}
	return SyncDir(fs, fs.PathDir(path))
}

// Replace leaves either the old file or the new one, whatever happens.
func Replace(fs vfs.FS, path string, data []byte) error {
	file, err := fs.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = file.Write(data); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return err
	}
	return Rename(fs, path+".new", path)
}
