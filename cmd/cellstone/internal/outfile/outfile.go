// Package outfile writes the files that users name to commands.
//
// The data lands where the name leads, with nothing else in it. Links, owners and modes survive, and a file keeps its old
// contents until the new ones are whole.
package outfile

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// A File takes the new contents for a name. Call Commit once they are whole, and Close in any case.
type File struct {
	*os.File // A draft, or else the pipe, the device or the descriptor that the name stands for.

	path    string   // Where the draft is to go. It is empty if there is no draft.
	old     *os.File // The file that is there, if there is one.
	inPlace bool     // No new file could pass for the old one, so the draft must be copied into that.

	isOnlyCopy bool // That copying has failed half way.
}

// Create changes no file that exists. If there is none, the new one has a mode, less the umask.
func Create(name string, mode fs.FileMode) (*File, error) {
	path, err := follow(name)
	if err != nil {
		return nil, err
	}
	if descriptor, is := descriptorAt(path); is { // Opening it anew would lose its offset, and the >> of a shell.
		duplicate, err := unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD_CLOEXEC, 0)
		if err != nil {
			return nil, &fs.PathError{Op: "open", Path: name, Err: err}
		}
		return &File{File: os.NewFile(uintptr(duplicate), name)}, nil
	}
	f := &File{path: path}
	f.old, err = os.OpenFile(name, os.O_WRONLY, 0)
	if errors.Is(err, fs.ErrNotExist) {
		f.File, err = createDraft(filepath.Dir(path), mode)
	} else if err == nil {
		err = f.replaceOld()
	}
	if err != nil {
		f.Close()
		return nil, &fs.PathError{Op: "write", Path: name, Err: cmp.Or(errors.Unwrap(err), err)}
	}
	return f, nil
}

// Write gives a name new contents.
func Write(name string, data []byte, mode fs.FileMode) error {
	f, err := Create(name, mode)
	if err != nil {
		return err
	}
	defer f.Close()
	if _, err := f.Write(data); err != nil {
		return err
	}
	return f.Commit()
}

// follow returns the path that a name's symbolic links lead to, which need not exist. It stops at a descriptor.
func follow(name string) (string, error) {
	const maxLinks = 40
	path := name
	for range maxLinks {
		folder, base := filepath.Split(path)
		folder, err := filepath.EvalSymlinks(cmp.Or(folder, "."))
		if err != nil {
			return "", &fs.PathError{Op: "open", Path: name, Err: cmp.Or(errors.Unwrap(err), err)}
		}
		if base == "" {
			return "", &fs.PathError{Op: "open", Path: name, Err: syscall.EISDIR}
		}
		path = filepath.Join(folder, base)
		target, err := os.Readlink(path)
		if _, isDescriptor := descriptorAt(path); isDescriptor || err != nil {
			return path, nil
		}
		if path = target; !filepath.IsAbs(target) {
			path = folder + "/" + target // Join would take out a ".." before the links in front of it were followed.
		}
	}
	return "", &fs.PathError{Op: "open", Path: name, Err: syscall.ELOOP}
}

// descriptorAt returns the descriptor of this process that a path names, as /dev/fd/3 does.
func descriptorAt(path string) (descriptor int, is bool) {
	descriptors, _ := filepath.EvalSymlinks("/dev/fd")
	number, within := strings.CutPrefix(path, descriptors+"/")
	descriptor, err := strconv.Atoi(number)
	return descriptor, descriptors != "" && within && err == nil
}

func createDraft(folder string, mode fs.FileMode) (*os.File, error) {
	return os.OpenFile(filepath.Join(folder, ".cellstone-"+rand.Text()), os.O_RDWR|os.O_CREATE|os.O_EXCL, mode)
}

// replaceOld prepares to replace f.old.
func (f *File) replaceOld() error {
	info, err := f.old.Stat()
	if err != nil {
		return err
	}
	if !info.Mode().IsRegular() {
		*f = File{File: f.old}
		return nil
	}
	if f.File, err = createDraft(filepath.Dir(f.path), 0o600); errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS) {
		f.File, err = createDraft(os.TempDir(), 0o600)
		f.inPlace = true
	}
	if err == nil && !f.inPlace {
		f.inPlace = !f.passesForOld(info)
	}
	return err
}

// passesForOld gives the draft the old file's owner and rights, and reports whether it can then take that file's place.
func (f *File) passesForOld(old fs.FileInfo) bool {
	stat := old.Sys().(*syscall.Stat_t)
	const accessList = "system.posix_acl_access"
	for _, file := range []*os.File{f.old, f.File} { // The draft may have inherited one from its folder.
		if size, _ := unix.Fgetxattr(int(file.Fd()), accessList, nil); size > 0 {
			return false
		}
	}
	return stat.Nlink == 1 && f.Chown(int(stat.Uid), int(stat.Gid)) == nil && f.Chmod(old.Mode()) == nil
}

// Commit makes the new contents those of the name, durably.
func (f *File) Commit() error {
	if f.path == "" {
		return nil
	}
	if err := f.Sync(); err != nil {
		return err
	}
	if f.inPlace {
		return f.copyIntoOld()
	}
	err := os.Rename(f.Name(), f.path)
	if err != nil && f.old != nil { // It may be a mount point, as a container's files often are.
		return f.copyIntoOld()
	} else if err != nil {
		return err
	}
	return syncFolderOf(f.path)
}

func syncFolderOf(path string) error {
	if folder, err := os.Open(filepath.Dir(path)); err == nil { // One that cannot be read cannot be synced.
		defer folder.Close()
		return folder.Sync()
	}
	return nil
}

// copyIntoOld first writes the part that makes the file longer, so that a full disk leaves it as it was. No file can be
// overwritten atomically, so the draft is durable by then, and outlives a crash or a failure.
func (f *File) copyIntoOld() error {
	size, err := f.Seek(0, io.SeekEnd)
	oldSize, oldErr := f.old.Seek(0, io.SeekEnd)
	if err = cmp.Or(err, oldErr, syncFolderOf(f.Name())); err != nil {
		return err
	}
	copyPart := func(from, to int64) error {
		_, err := io.Copy(io.NewOffsetWriter(f.old, from), io.NewSectionReader(f.File, from, to-from))
		return cmp.Or(err, f.old.Sync())
	}
	shared := min(size, oldSize)
	if err := copyPart(shared, size); err != nil {
		return errors.Join(err, f.old.Truncate(oldSize))
	}
	if err = f.old.Truncate(size); err == nil {
		err = copyPart(0, shared)
	}
	if err != nil {
		f.isOnlyCopy = true
		return fmt.Errorf("%w; %s may be spoiled, and all its new contents are in %s", err, f.path, f.Name())
	}
	return nil
}

// Close discards the new contents, unless they have been committed or have gone down a pipe.
func (f *File) Close() {
	if f.File != nil && f.path != "" && !f.isOnlyCopy {
		os.Remove(f.Name()) // It is gone already if it has been renamed.
	}
	f.File.Close()
	f.old.Close()
}
