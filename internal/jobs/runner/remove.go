package runner

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"syscall"
)

// namesAtOnce bounds the memory that one folder's list takes.
const namesAtOnce = 1024

// RemoveAll is os.RemoveAll, but also gets through folders that a task made read-only, or nested to any depth.
//
// os.RemoveAll holds a descriptor for each level, so a task could make it fail, and take the node's descriptors
// meanwhile. This never goes more than two levels down. It moves what is deeper to the top, and deletes it from there.
func RemoveAll(dir string) error {
	info, err := os.Lstat(dir)
	if err != nil || !info.IsDir() {
		return os.RemoveAll(dir)
	}
	dir = filepath.Clean(dir)
	parent, err := os.OpenRoot(filepath.Dir(dir))
	if err != nil {
		return err
	}
	defer parent.Close()
	parent.Chmod(filepath.Base(dir), 0o700)
	top, err := parent.OpenRoot(filepath.Base(dir))
	if err != nil {
		return err
	}
	defer top.Close()
	for changed := true; changed; {
		changed = false
		for _, name := range someNames(top, ".") {
			if removeOrFlatten(top, name) {
				changed = true
			}
		}
	}
	return parent.Remove(filepath.Base(dir))
}

// removeOrFlatten deletes an entry of top. If that is a folder, it first deletes some of the folder's entries, and moves
// those that it cannot delete up to top. It reports whether it changed anything.
func removeOrFlatten(top *os.Root, name string) (changed bool) {
	if top.Remove(name) == nil {
		return true
	}
	top.Chmod(name, 0o700)
	for _, child := range someNames(top, name) {
		path := filepath.Join(name, child)
		err := top.Remove(path)
		if err != nil {
			top.Chmod(path, 0o700) // Only a writable folder can be moved.
			err = top.Rename(path, rand.Text())
		}
		changed = changed || err == nil
	}
	return top.Remove(name) == nil || changed
}

// someNames returns the first names in a folder, and none if it is not a folder.
func someNames(top *os.Root, path string) []string {
	dir, err := top.OpenFile(path, os.O_RDONLY|syscall.O_DIRECTORY, 0)
	if err != nil {
		return nil
	}
	defer dir.Close()
	names, _ := dir.Readdirnames(namesAtOnce)
	return names
}
