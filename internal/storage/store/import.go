package store

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/storage/store/retries"
	"github.com/cellstone/cellstone/internal/storage/store/tree"
)

// ErrBadImport reports chunks that no Export of the range could have made. The
// store is unharmed.
var ErrBadImport = errors.New("the snapshot is damaged")

// importFileSize bounds a staged file, and with it the index and filter that
// its writer holds in memory.
const importFileSize = 32 << 20

// An Import gathers an Export's chunks in files beside the store, which does
// not change until Install. Each file deletes whatever it covers, so that
// installing replaces a replica's old data in the same step.
type Import struct {
	store  *Store
	name   string
	state  State
	left   []tree.Extent // The first starts where the open file does.
	file   *sstable.Writer
	size   int
	last   []byte
	paths  []string
	digest *xxhash.Digest

	isPiece bool          // See pieces.go.
	covered []tree.Extent // By the files that are finished.

	category vfs.DiskWriteCategory // Of the next file. It is stagingCategory until Install, which cannot be given up.
}

// Import starts to receive a replica. No two imports may share an id.
func (s *Store) Import(id uint64, state State) *Import {
	return &Import{
		store: s, name: fmt.Sprint(id), state: state, left: tree.ExtentsOf(state.Range.Bounds), digest: xxhash.New(),
		category: stagingCategory,
	}
}

// Add takes the next chunk. If it or Finish fails for lack of space, the store is unharmed, and the import must be discarded.
func (im *Import) Add(chunk []byte) error {
	im.digest.Write(chunk)
	for r := codec.NewReader(chunk); r.More(); {
		key, value := r.Bytes(), r.Bytes()
		if r.Err() != nil || bytes.Compare(key, im.last) <= 0 || len(key) <= tree.DataPrefixSize {
			return ErrBadImport
		}
		if err := im.advanceTo(key); err != nil {
			return err
		}
		if err := im.file.Set(key, value); err != nil {
			return err
		}
		im.last, im.size = key, im.size+len(key)+len(value)
	}
	return nil
}

// advanceTo leaves a file open that key belongs in.
func (im *Import) advanceTo(key []byte) error {
	for len(im.left) > 0 && bytes.Compare(key, im.left[0].End) >= 0 {
		if err := im.finishExtent(); err != nil {
			return err
		}
	}
	if len(im.left) == 0 || bytes.Compare(key, im.left[0].Start) < 0 {
		return ErrBadImport
	}
	if im.size >= importFileSize {
		key = bytes.Clone(key) // The chunk is not kept.
		if err := im.finishFile(tree.Extent{Start: im.left[0].Start, End: key}); err != nil {
			return err
		}
		im.left[0].Start = key
	}
	return im.openFile()
}

func (im *Import) openFile() error {
	if im.file != nil {
		return nil
	}
	options := im.store.options
	path := options.FS.PathJoin(im.store.staging, fmt.Sprintf("%s-%d.sst", im.name, len(im.paths)))
	file, err := options.FS.Create(path, im.category)
	if err != nil {
		return err
	}
	// Syncing as it goes keeps a large last sync from holding up the log's.
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: options.BytesPerSync})
	im.paths = append(im.paths, path)
	im.file = sstable.NewWriter(objstorageprovider.NewFileWritable(file), options.MakeWriterOptions(0, im.store.db.TableFormat()))
	return nil
}

func (im *Import) finishExtent() error {
	covered := im.left[0]
	im.left = im.left[1:]
	return im.finishFile(covered)
}

func (im *Import) finishFile(covered tree.Extent) error {
	if err := im.openFile(); err != nil {
		return err
	}
	im.covered = append(im.covered, covered)
	return im.closeFile(im.file.DeleteRange(covered.Start, covered.End))
}

func (im *Import) closeFile(err error) error {
	err = errors.Join(err, im.file.Close())
	im.file, im.size = nil, 0
	return err
}

// Finish checks the chunks against the sender's digest, and completes the
// files.
func (im *Import) Finish(digest uint64) error {
	if digest != im.digest.Sum64() {
		return ErrBadImport
	}
	for len(im.left) > 0 {
		if err := im.finishExtent(); err != nil {
			return err
		}
	}
	if im.isPiece {
		return nil
	}
	return im.writeState()
}

func (im *Import) writeState() error {
	if err := im.openFile(); err != nil {
		return err
	}
	id := im.state.Range.ID
	return im.closeFile(errors.Join(
		im.file.Set(tree.RangeKey(tree.Applied, id), encodeApplied(&im.state)),
		im.file.Set(tree.RangeKey(tree.Range, id), encodeRange(im.state.Range)),
	))
}

// Install makes the replica durable and visible, in one step. Replaces are the
// bounds of the replica that it succeeds; what that held beyond the new bounds
// is deleted. Nothing may be applied within either meanwhile.
func (im *Import) Install(replaces keyspace.Bounds) error {
	im.category = vfs.WriteCategoryUnspecified
	deleted := tree.ExtentsOf(im.state.Range.Bounds)
	if bounds := im.state.Range.Bounds; replaces.Last > bounds.Last {
		_, shed := replaces.SplitAt(bounds.Last + 1)
		deleted = append(deleted, tree.ExtentsOf(shed)...)
		for _, e := range tree.ExtentsOf(shed) {
			if err := im.finishFile(e); err != nil {
				return err
			}
		}
	}
	// Ingested files are durable at once. Unless all that came before them is
	// too, a crash could bring back a replica that overlaps this one.
	if err := im.store.Flush(); err != nil {
		return err
	}
	im.store.writing.Lock()
	defer im.store.writing.Unlock()
	edit, err := im.deleteRetries(deleted)
	if err != nil {
		return err
	}
	im.store.forget(replaces)
	im.store.forget(im.state.Range.Bounds)
	im.store.yield(ReplicaDropped)
	defer im.store.noteErased(replaces)
	return im.store.ingest(im.paths, edit)
}

// deleteRetries notes what the files delete. If runs of own IDs have any part of that, it stages one more, which takes it
// out of those. The caller has the store's writing.
//
// A table's last description may still be in the memtable, with the changes that it rests on. Pebble flushes those before
// it ingests a file that has the same key.
func (im *Import) deleteRetries(deleted []tree.Extent) (retries.Edit, error) {
	for _, e := range deleted {
		im.store.retries.NoteDeleted(e)
	}
	edit := im.store.retries.TakeEdit()
	if edit.Empty() {
		return edit, nil
	}
	if err := im.openFile(); err != nil {
		return edit, err
	}
	return edit, im.closeFile(edit.Write(im.file.Set, im.file.Delete))
}

// Discard deletes the files of an import that will not be installed.
func (im *Import) Discard() (err error) {
	if im.file != nil {
		im.closeFile(nil) // What it failed to write does not matter.
	}
	for _, path := range im.paths {
		err = errors.Join(err, im.store.options.FS.Remove(path))
	}
	return err
}
