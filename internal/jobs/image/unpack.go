package image

import (
	"archive/tar"
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"strings"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"golang.org/x/sys/unix"
)

// A layer marks a deleted file with this prefix, and a folder that hides all below it with this name.
const (
	whiteoutPrefix = ".wh."
	opaqueMarker   = ".wh..wh..opq"
)

// unpack makes a folder for overlayfs from a layer. Every path goes through an os.Root, so none leads out of the folder.
//
// Each run has a user ID of its own, and all share the layer. So every file belongs to the node, whose group has the rights
// that the file's owner had. A container is in that group. No file is setuid, or a device.
func (s *Store) unpack(packed io.Reader, dir string) error {
	plain, err := decompress(bufio.NewReader(packed))
	if err != nil {
		return err
	}
	defer plain.Close()
	if err := os.Mkdir(dir, 0o755); err != nil {
		return err
	}
	root, err := os.OpenRoot(dir)
	if err != nil {
		return err
	}
	defer root.Close()
	archive := tar.NewReader(&meter{Reader: plain, store: s, progress: func() {}})
	written := &meter{Reader: archive, store: s, progress: func() {}} // Sparse files and folders take more room than in the archive.
	for {
		header, err := archive.Next()
		if err == io.EOF {
			return nil
		} else if err != nil {
			return fmt.Errorf("a layer cannot be read: %w", err)
		}
		if err := place(root, header, written); err != nil {
			return fmt.Errorf("a layer's %.100q cannot be unpacked: %w", header.Name, cmp.Or(errors.Unwrap(err), err))
		}
	}
}

func decompress(packed *bufio.Reader) (io.ReadCloser, error) {
	switch magic, _ := packed.Peek(4); {
	case bytes.HasPrefix(magic, []byte("\x1f\x8b")):
		return gzip.NewReader(packed)
	case bytes.Equal(magic, []byte("\x28\xb5\x2f\xfd")):
		reader, err := zstd.NewReader(packed, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(128<<20))
		return reader.IOReadCloser(), err
	}
	return io.NopCloser(packed), nil
}

// within returns an archive's path relative to the root.
func within(name string) string { return path.Clean(strings.TrimLeft(name, "/")) }

func place(root *os.Root, h *tar.Header, contents *meter) error {
	name := within(h.Name)
	if name == "." {
		return nil
	}
	if len(name) >= unix.PathMax {
		return unix.ENAMETOOLONG
	}
	if err := contents.charge(blockSize); err != nil {
		return err
	}
	parent, base := path.Dir(name), path.Base(name)
	if err := makeFolders(root, parent, contents); err != nil {
		return err
	}
	if strings.HasPrefix(base, whiteoutPrefix) {
		return hide(root, parent, base)
	}
	if old, err := root.Lstat(name); err == nil && !(old.IsDir() && h.Typeflag == tar.TypeDir) {
		if err := root.RemoveAll(name); err != nil {
			return err
		}
	}
	mode := fs.FileMode(h.Mode).Perm()
	mode |= mode & 0o700 >> 3
	switch h.Typeflag {
	case tar.TypeDir:
		return cmp.Or(makeFolders(root, name, contents), root.Chmod(name, mode|0o770))
	case tar.TypeSymlink:
		return root.Symlink(h.Linkname, name)
	case tar.TypeLink:
		return root.Link(within(h.Linkname), name)
	case tar.TypeReg, tar.TypeGNUSparse:
		file, err := root.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
		if err != nil {
			return err
		}
		_, err = io.Copy(file, contents)
		return cmp.Or(err, file.Chmod(mode), file.Close(), root.Chtimes(name, h.ModTime, h.ModTime))
	}
	return nil
}

// makeFolders is for those that an archive leaves out. The umask must not take the group's rights from them.
func makeFolders(root *os.Root, name string, written *meter) error {
	if _, err := root.Stat(name); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := written.charge(blockSize); err != nil {
		return err
	}
	return cmp.Or(makeFolders(root, path.Dir(name), written), root.Mkdir(name, 0o775), root.Chmod(name, 0o775))
}

// hide turns a layer's marker into that of overlayfs.
func hide(root *os.Root, parent, marker string) error {
	folder, err := root.Open(parent)
	if err != nil {
		return err
	}
	defer folder.Close()
	if marker == opaqueMarker {
		return unix.Fsetxattr(int(folder.Fd()), "trusted.overlay.opaque", []byte("y"), 0)
	}
	return unix.Mknodat(int(folder.Fd()), strings.TrimPrefix(marker, whiteoutPrefix), unix.S_IFCHR, 0)
}
