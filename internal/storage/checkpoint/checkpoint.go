// Package checkpoint keeps the rows of replicas that an operator's trust has overwritten or discarded, for a salvage.
//
// Each checkpoint is one of Pebble's sorted tables, in a folder beside the store. It gets its final name only once it is
// synced, so after a crash it is whole or absent. Nothing deletes it but Forget.
package checkpoint

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/durable"
	"github.com/cellstone/cellstone/internal/storage/eval"
	"github.com/cellstone/cellstone/internal/storage/store"
)

var (
	// ErrNoRoom says that a checkpoint was not saved because it does not fit on the disk.
	ErrNoRoom = errors.New("the disk has no room for the checkpoint")

	// ErrNotFound says that the folder has no checkpoint with some ID.
	ErrNotFound = errors.New("there is no such checkpoint")
)

const (
	suffix         = ".sst"
	unfinishedName = "unfinished"
)

// A Folder holds a node's checkpoints. It is safe for concurrent use, but calls to Save must not overlap.
type Folder struct {
	FS  vfs.FS
	Dir string // The first Save creates it.
}

func (f Folder) path(id string) string { return f.FS.PathJoin(f.Dir, id+suffix) }

// Open deletes what a crash has left of an unfinished checkpoint, and lists the others in order of ID.
func (f Folder) Open() (list []cell.Checkpoint, _ error) {
	if err := f.removeUnfinished(); err != nil {
		return nil, err
	}
	ids, err := f.ids()
	if err != nil || len(ids) == 0 {
		return nil, err
	}
	for _, id := range ids {
		described, err := f.Describe(id)
		if err != nil {
			return nil, err
		}
		list = append(list, described)
	}
	return list, durable.SyncDir(f.FS, f.Dir) // The last process may have ended just after it had renamed one.
}

func (f Folder) ids() (ids []string, _ error) {
	names, err := f.FS.List(f.Dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, name := range names {
		if id, ok := strings.CutSuffix(name, suffix); ok {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids, err
}

// mustHave keeps an operator's ID from naming any file but a checkpoint's.
func (f Folder) mustHave(id string) error {
	ids, err := f.ids()
	if err == nil && !slices.Contains(ids, id) {
		return ErrNotFound
	}
	return err
}

func (f Folder) removeUnfinished() error {
	if err := f.FS.Remove(f.FS.PathJoin(f.Dir, unfinishedName)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// Save durably writes a replica's stored rows, as they are after the changes in its log. It returns the description with
// the counts filled in. If the file would take more than room bytes, or the disk fills, it leaves nothing behind.
func (f Folder) Save(c cell.Checkpoint, stored iter.Seq2[eval.Change, error], logged []eval.Change, room uint64) (cell.Checkpoint, error) {
	unfinished := f.FS.PathJoin(f.Dir, unfinishedName)
	err := f.FS.MkdirAll(f.Dir, 0o700)
	if err == nil {
		err = f.write(unfinished, c, overlay(stored, logged), room)
	}
	if err == nil {
		err = f.FS.Rename(unfinished, f.path(c.ID))
	}
	if store.IsNoSpace(err) {
		err = ErrNoRoom
	}
	if err != nil {
		return c, errors.Join(err, f.removeUnfinished())
	}
	if err := errors.Join(durable.SyncDir(f.FS, f.Dir), durable.SyncDir(f.FS, f.FS.PathDir(f.Dir))); err != nil {
		return c, err
	}
	saved, err := f.Describe(c.ID)
	if err == nil && saved.Damaged {
		err = fmt.Errorf("%s cannot be read back", f.path(c.ID))
	}
	return saved, err
}

func (f Folder) write(path string, c cell.Checkpoint, rows iter.Seq2[eval.Change, error], room uint64) (err error) {
	file, err := f.FS.Create(path, store.CheckpointCategory)
	if err != nil {
		return err
	}
	// Syncing as it goes keeps a large last sync from holding up the log's.
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: 512 << 10})
	table := sstable.NewWriter(objstorageprovider.NewFileWritable(file), sstable.WriterOptions{TableFormat: tableFormat})
	defer func() { err = errors.Join(err, table.Close()) }() // That syncs the file.

	for row, err := range rows {
		if err == nil && kv.IsFeedKey(row.Position, row.Key) {
			continue
		}
		if err == nil {
			err = table.Set(rowKey(row), rowValue(row))
		}
		if err != nil {
			return err
		}
		if table.Raw().EstimatedSize() > room {
			return ErrNoRoom
		}
		c.Rows++
	}
	described, err := json.Marshal(c)
	if err != nil {
		return err
	}
	return table.Set([]byte{sectionDescription}, described)
}

// Forget deletes a checkpoint for good.
func (f Folder) Forget(id string) error {
	if err := f.mustHave(id); err != nil {
		return err
	}
	if err := f.FS.Remove(f.path(id)); err != nil {
		return err
	}
	return durable.SyncDir(f.FS, f.Dir)
}
