package image

import (
	"archive/tar"
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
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

// A tree is the folder to which an image's layers are applied, in order. What a layer means depends on those below it, so
// images share no unpacked files. Every path goes through an os.Root, so none leads out of the folder. See journal/6151.
//
// Each run has a user ID of its own, and all share the tree. So every file belongs to the node, whose group has the rights
// that the file's owner had. A container is in that group. No file is setuid, or a device.
type tree struct {
	root    *os.Root
	written *meter // Sparse files and folders take more room than in an archive.

	// own has the hashes of the paths that the present layer has made, or has put something below.
	own  map[uint64]bool
	seed maphash.Seed

	// lastFolder spares most entries the search for their folder. It is forgotten whenever anything is removed.
	lastFolder struct{ name, real string }
}

func (s *Store) newTree(dir string) (*tree, error) {
	if err := os.Mkdir(dir, 0o755); err != nil {
		return nil, err
	}
	root, err := os.OpenRoot(dir)
	return &tree{root: root, written: &meter{store: s, progress: func() {}}, own: map[uint64]bool{}, seed: maphash.MakeSeed()}, err
}

// apply adds one layer.
func (t *tree) apply(packed io.Reader) error {
	plain, err := decompress(bufio.NewReader(packed))
	if err != nil {
		return err
	}
	defer plain.Close()
	archive := tar.NewReader(&meter{Reader: plain, store: t.written.store, progress: func() {}})
	t.written.Reader, t.lastFolder.name = archive, ""
	for clear(t.own); ; {
		header, err := archive.Next()
		if err == io.EOF {
			return nil
		} else if err != nil {
			return fmt.Errorf("a layer cannot be read: %w", err)
		}
		if err := t.place(header); err != nil {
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
func within(name string) (string, error) {
	switch name = path.Clean(strings.TrimLeft(name, "/")); {
	case len(name) >= unix.PathMax:
		return "", unix.ENAMETOOLONG
	case !filepath.IsLocal(name):
		return "", errors.New("it leads out of the image")
	}
	return name, nil
}

func (t *tree) place(h *tar.Header) error {
	name, err := within(h.Name)
	if err != nil || name == "." || h.Typeflag == tar.TypeXGlobalHeader {
		return err
	}
	if err := t.written.charge(blockSize); err != nil {
		return err
	}
	parent, err := t.folder(path.Dir(name))
	if err != nil {
		return err
	}
	switch hidden, isWhiteout := strings.CutPrefix(path.Base(name), whiteoutPrefix); {
	case path.Base(name) == opaqueMarker:
		return t.hideContents(parent)
	case isWhiteout && (hidden == "" || hidden == "." || hidden == ".."):
		return unix.EINVAL
	case isWhiteout:
		return t.hide(path.Join(parent, hidden))
	}
	name = path.Join(parent, path.Base(name))
	if old, err := t.root.Lstat(name); err == nil && !(old.IsDir() && h.Typeflag == tar.TypeDir) {
		if err := t.remove(name); err != nil {
			return err
		}
	}
	t.own[maphash.String(t.seed, name)] = true
	return t.create(name, h)
}

func (t *tree) create(name string, h *tar.Header) error {
	mode := fs.FileMode(h.Mode).Perm()
	mode |= mode & 0o700 >> 3
	switch h.Typeflag {
	case tar.TypeDir:
		if err := t.root.Mkdir(name, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
		return t.root.Chmod(name, mode|0o770|h.FileInfo().Mode()&fs.ModeSticky)
	case tar.TypeSymlink:
		return t.root.Symlink(h.Linkname, name)
	case tar.TypeLink:
		return t.link(h.Linkname, name)
	case tar.TypeFifo:
		return cmp.Or(t.makePipe(name), t.root.Chmod(name, mode))
	case tar.TypeChar, tar.TypeBlock:
		return nil
	case tar.TypeReg, tar.TypeGNUSparse, tar.TypeCont:
		file, err := t.root.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
		if err != nil {
			return err
		}
		_, err = io.Copy(file, t.written)
		return cmp.Or(err, file.Chmod(mode), file.Close(), t.root.Chtimes(name, h.ModTime, h.ModTime))
	}
	return fmt.Errorf("its type is %q", h.Typeflag)
}

func (t *tree) link(to, name string) error {
	to, err := within(to)
	if err != nil {
		return err
	}
	parent, err := t.resolve(path.Dir(to), func(string) error { return unix.ENOENT })
	if err != nil {
		return err
	}
	return t.root.Link(path.Join(parent, path.Base(to)), name)
}

func (t *tree) makePipe(name string) error {
	parent, err := t.root.Open(path.Dir(name))
	if err != nil {
		return err
	}
	defer parent.Close()
	return unix.Mkfifoat(int(parent.Fd()), path.Base(name), 0o600)
}

// folder returns the real path of a folder, and makes what an archive has left out of it.
func (t *tree) folder(name string) (string, error) {
	if t.lastFolder.name == name {
		return t.lastFolder.real, nil
	}
	real, err := t.resolve(name, func(missing string) error {
		// The umask must not take the group's rights.
		return cmp.Or(t.written.charge(blockSize), t.root.Mkdir(missing, 0o775), t.root.Chmod(missing, 0o775))
	})
	if err != nil {
		return "", err
	}
	for above := real; above != "."; above = path.Dir(above) {
		t.own[maphash.String(t.seed, above)] = true
	}
	t.lastFolder.name, t.lastFolder.real = name, real
	return real, nil
}

// resolve follows the links in a folder's path as a container would, for which the tree is the root.
func (t *tree) resolve(name string, onMissing func(string) error) (real string, _ error) {
	const mostLinks = 40
	real = "."
	for links := 0; name != ""; {
		var step string
		step, name, _ = strings.Cut(name, "/")
		next := path.Join(".", path.Join("/", real, step))
		switch info, err := t.root.Lstat(next); {
		case errors.Is(err, fs.ErrNotExist):
			if err := onMissing(next); err != nil {
				return "", err
			}
		case err != nil:
			return "", err
		case info.Mode().Type() == fs.ModeSymlink:
			target, err := t.root.Readlink(next)
			if links++; err != nil || links > mostLinks {
				return "", cmp.Or(err, error(unix.ELOOP))
			}
			if name, next = target+"/"+name, real; path.IsAbs(target) {
				next = "."
			}
		case !info.IsDir():
			return "", unix.ENOTDIR
		}
		if real = next; len(real) >= unix.PathMax {
			return "", unix.ENAMETOOLONG
		}
	}
	return real, nil
}

func (t *tree) remove(name string) error {
	t.lastFolder.name = ""
	return t.root.RemoveAll(name)
}

// hide removes what the layers below have at a path. A whiteout never applies to its own layer, wherever it stands in that.
func (t *tree) hide(name string) error {
	if !t.own[maphash.String(t.seed, name)] {
		return t.remove(name)
	}
	if info, err := t.root.Lstat(name); err != nil || !info.IsDir() {
		return nil // The layer has replaced it.
	}
	return t.hideContents(name)
}

func (t *tree) hideContents(name string) error {
	folder, err := t.root.Open(name)
	if err != nil {
		return err
	}
	children, err := folder.Readdirnames(0)
	folder.Close()
	for i := 0; i < len(children) && err == nil; i++ {
		err = t.hide(path.Join(name, children[i]))
	}
	return err
}
