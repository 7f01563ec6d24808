package store

import (
	"context"
	"errors"
	"fmt"
	iofs "io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cellstone/cellstone/internal/storage/store/tree"
)

// Pebble 2.1 panics on a blob file that it cannot finish, cannot find, or whose footer
// is damaged, and on any damage in one that it rewrites. All but the first would end
// every later process too, so it is shown none of them.

func isBlob(name string) bool { return strings.HasSuffix(name, ".blob") }

func (fs *orderedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if isBlob(name) {
		if err := checkBlob(fs.FS, name, nil); err != nil {
			return nil, err
		}
	}
	return fs.FS.Open(name, options...)
}

// checkBlob checks a file's footer, and then whatever more does.
func checkBlob(fs vfs.FS, name string, more func(*blob.FileReader) error) error {
	file, err := fs.Open(name)
	if err != nil {
		return disguise(name, err)
	}
	defer file.Close()
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return err
	}
	reader, err := blob.NewFileReader(context.Background(), readable, blob.FileReaderOptions{})
	if err == nil && more != nil {
		err = more(reader)
	}
	return disguise(name, err)
}

// rewriteCategory marks the output of a rewrite. Pebble runs one at a time, and names
// its input under its own lock, so that is checked a moment later, as the output is made.
const rewriteCategory vfs.DiskWriteCategory = "pebble-blob-file-rewrite"

func (fs *orderedFS) noteRewrite(info pebble.BlobFileRewriteInfo) {
	fs.rewriting.Store(new(info.Input.DiskFileNum.String() + ".blob"))
}

// checkRewritten reports an error itself, for Pebble would only try again.
func (fs *orderedFS) checkRewritten(dir string) error {
	err := checkBlob(fs.FS, fs.PathJoin(dir, *fs.rewriting.Load()), readEveryBlock)
	if err != nil {
		fs.failed(err)
	}
	return err
}

// readEveryBlock decodes the file's index itself, for Pebble exports no cheap way through it.
func readEveryBlock(reader *blob.FileReader) error {
	const headerSize, offsetsColumn = 4, 1
	index, err := reader.ReadIndexBlock(context.Background(), block.NoReadEnv, nil)
	if err != nil {
		return err
	}
	defer index.Release()
	columns := colblk.DecodeBlock(index.BlockData(), headerSize)
	offsets := colblk.DecodeColumn(&columns, offsetsColumn, columns.Rows()+1, colblk.DataTypeUint, colblk.DecodeUnsafeUints)
	for i := range columns.Rows() {
		handle := block.Handle{Offset: offsets.At(i), Length: offsets.At(i+1) - offsets.At(i) - block.TrailerLen}
		values, err := reader.ReadValueBlock(context.Background(), block.NoReadEnv, nil, handle)
		if err != nil {
			return err
		}
		values.Release()
	}
	return nil
}

// disguise reports damage in a way that Pebble does not know for damage.
func disguise(name string, err error) error {
	if pebble.IsCorruptionError(err) || errors.Is(err, iofs.ErrNotExist) {
		return tree.Corrupt(fmt.Errorf("%s: %s", name, err.Error()))
	}
	return err
}

// checkBlobCount makes up for Pebble's checking only that its tables are all there.
// Names are the folder's, from before it was opened.
func checkBlobCount(metrics func() *pebble.Metrics, names []string) error {
	m, found := metrics(), len(slices.DeleteFunc(names, func(name string) bool { return !isBlob(name) }))
	// Only a compaction can have added blob files since then. Metrics reads its count of compactions, waits for the
	// manifest, and then counts the files. So only a second call shows every compaction whose files the first counted.
	if uint64(found) < m.BlobFiles.LiveCount && metrics().Compact.Count == 0 {
		return tree.Corrupt(fmt.Errorf("it has %d of its %d blob files", found, m.BlobFiles.LiveCount))
	}
	return nil
}

// A blobFile returns no error. It reports one, and leaves its goroutine blocked while the node stops.
type blobFile struct {
	vfs.File
	failed func(error)
}

func (f blobFile) Close() error    { return f.must(f.File.Close()) }
func (f blobFile) Sync() error     { return f.must(f.File.Sync()) }
func (f blobFile) SyncData() error { return f.must(f.File.SyncData()) }

func (f blobFile) Write(p []byte) (int, error) {
	n, err := f.File.Write(p)
	return n, f.must(err)
}

func (f blobFile) SyncTo(length int64) (bool, error) {
	whole, err := f.File.SyncTo(length)
	return whole, f.must(err)
}

func (f blobFile) must(err error) error {
	if err != nil {
		f.failed(fmt.Errorf("%w: %w", ErrFailed, err))
		select {}
	}
	return nil
}
