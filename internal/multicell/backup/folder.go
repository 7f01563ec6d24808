package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// A Store holds the files of one backup. It is a Folder or a Bucket.
type Store interface {
	fmt.Stringer

	// claim fails unless the store is empty. Of two backups that try at once, one fails.
	claim(context.Context) error

	// fill writes a file for each of a reader's parts, and notes in it what it holds.
	fill(context.Context, *reader, []File) error

	// saveManifest makes the backup whole, and durable.
	saveManifest(context.Context, []byte) error

	// write stores a small file whole, in place of any other with its name.
	write(ctx context.Context, name string, contents []byte) error

	// within returns the store in a folder of this one, which need not exist.
	within(name string) Store

	// list returns the names of the store's own files and folders, if it exists.
	list(context.Context) ([]string, error)

	// sizes returns the size of each of those files.
	sizes(context.Context) (map[string]int64, error)

	// remove deletes a file, if it exists.
	remove(ctx context.Context, name string) error

	// clear deletes the claim and all that was written since. No manifest may have been sent.
	clear(context.Context) error

	// These fail with fs.ErrNotExist if there is no such store, or no such file.
	check(context.Context) error
	open(ctx context.Context, name string) (io.ReadCloser, error)
}

// A Folder is a path on the machine that runs the command, through which all the rows pass.
type Folder string

func (d Folder) String() string          { return string(d) }
func (d Folder) path(name string) string { return filepath.Join(string(d), name) }

func (d Folder) claim(context.Context) error {
	if err := os.MkdirAll(string(d), 0o700); err != nil {
		return err
	}
	entries, err := os.ReadDir(string(d))
	if err != nil {
		return err
	}
	if slices.ContainsFunc(entries, func(e fs.DirEntry) bool { return e.Name() != "lost+found" }) {
		return errInUse(d)
	}
	if err := syncName(string(d)); err != nil {
		return err
	}
	return os.Mkdir(d.path(rowsFolder), 0o700)
}

// syncName makes the path to a folder durable. If a folder above cannot be synced, as when it may be entered but not
// listed, the whole file system is.
func syncName(dir string) error {
	path, err := filepath.Abs(dir)
	for err == nil && path != filepath.Dir(path) {
		path = filepath.Dir(path)
		err = syncPath(path)
	}
	if err == nil {
		return nil
	}
	folder, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(os.NewSyscallError("syncfs", unix.Syncfs(int(folder.Fd()))), folder.Close())
}

func errInUse(s Store) error {
	return adminapi.Errorf(adminapi.Invalid, CodeFolderInUse, "%s is not empty", s).Advise("Give each backup a folder of its own, or add to the one there with --incremental.")
}

func (d Folder) fill(ctx context.Context, r *reader, files []File) error {
	return r.eachPart(ctx, readsAtOnce, func(ctx context.Context, i int, c *Cursor) error {
		return d.writeRows(&files[i], func(add func([]byte, int) error) error {
			for !c.Done {
				before := c.Part
				page, err := c.next(ctx, r.fleet, r.pacer, time.Now())
				if err == nil {
					err = add(page.Data, page.Rows)
				}
				if err != nil {
					return err
				}
				r.count(before, c, page.Rows, len(page.Data))
			}
			return nil
		})
	})
}

// writeRows creates a file from the pages that fill adds.
func (d Folder) writeRows(f *File, fill func(add func(rows []byte, n int) error) error) error {
	file, err := os.OpenFile(d.path(f.Name), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	var contents Tally
	if err := fill(func(rows []byte, n int) error { return contents.write(file, blockOf(rows), n) }); err != nil {
		return err
	}
	return errors.Join(contents.describe(f), file.Sync())
}

func (d Folder) saveManifest(_ context.Context, text []byte) error {
	draft := d.path(filepath.Join(rowsFolder, manifestFile))
	if err := os.WriteFile(draft, text, 0o600); err != nil {
		return err
	}
	if err := errors.Join(syncPath(draft), syncPath(filepath.Dir(draft))); err != nil {
		return err
	}
	return errors.Join(os.Rename(draft, d.path(manifestFile)), syncPath(string(d)))
}

func (d Folder) write(_ context.Context, name string, contents []byte) error {
	folder := filepath.Dir(d.path(name))
	draft, err := os.CreateTemp(folder, "draft-")
	if err != nil {
		return err
	}
	_, err = draft.Write(contents)
	if err = errors.Join(err, draft.Sync(), draft.Close()); err != nil {
		return errors.Join(err, os.Remove(draft.Name()))
	}
	return errors.Join(os.Rename(draft.Name(), d.path(name)), syncPath(folder))
}

func (d Folder) within(name string) Store { return Folder(d.path(name)) }

func (d Folder) list(context.Context) (names []string, _ error) {
	entries, err := os.ReadDir(string(d))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names, err
}

func (d Folder) sizes(ctx context.Context) (map[string]int64, error) {
	names, err := d.list(ctx)
	sizes := map[string]int64{}
	for _, name := range names {
		if info, err := os.Stat(d.path(name)); err == nil {
			sizes[name] = info.Size()
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return sizes, err
}

func syncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

func (d Folder) remove(_ context.Context, name string) error { return os.RemoveAll(d.path(name)) }

func (d Folder) clear(context.Context) error { return os.RemoveAll(d.path(rowsFolder)) }

func (d Folder) check(context.Context) error {
	_, err := os.Stat(string(d))
	return err
}

func (d Folder) open(_ context.Context, name string) (io.ReadCloser, error) {
	return os.Open(d.path(name))
}
