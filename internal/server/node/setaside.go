package node

import (
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	damagedDir = storeDir + ".damaged"

	// unreadableFile holds the failedRead for which a store was set aside, until its successor has a replica.
	unreadableFile = "unreadable.json"
)

var errReadableAgain = fmt.Errorf("%w, but the store that was set aside can be read again", ErrDisk)

func (p *plane) pathOf(name string) string { return filepath.Join(p.cfg.DataDir, name) }

// setStoreAside never replaces an earlier damaged store, which may be the only one with any data. Read is nil for a corrupt store.
func (p *plane) setStoreAside(read *failedRead) error {
	names, err := p.fs.List(p.cfg.DataDir)
	if err != nil {
		return err
	}
	name := damagedDir
	for i := 2; slices.Contains(names, name); i++ {
		name = fmt.Sprint(damagedDir, ".", i)
	}
	switch {
	case read == nil:
		err = p.fs.RemoveAll(p.pathOf(unreadableFile))
	case !slices.Contains(names, unreadableFile): // Otherwise this store is empty, and the earlier one is to be taken back.
		err = p.noteUnreadable(failedRead{filepath.Join(p.pathOf(name), filepath.Base(read.Path)), read.Offset, read.Size})
	}
	if err != nil {
		return err
	}
	p.cfg.Logger.Error("setting the corrupt store aside; peers will rebuild this node's replicas", "to", p.pathOf(name))
	return p.fs.Rename(p.pathOf(storeDir), p.pathOf(name))
}

func (p *plane) noteUnreadable(read failedRead) error {
	file, err := p.fs.Create(p.pathOf(unreadableFile), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(json.NewEncoder(file).Encode(read), file.Sync(), file.Close())
}

// storeToTakeBack returns the folder of a store that was set aside for a fault that has passed, or "". The open store
// must have had no replica, so that to go back is the same as if the node had been down meanwhile.
func (p *plane) storeToTakeBack() string {
	file, err := p.fs.Open(p.pathOf(unreadableFile))
	if err != nil {
		return ""
	}
	defer file.Close()
	replicas, tombstones, err := p.store.Replicas()
	if len(replicas)+len(tombstones) > 0 {
		p.fs.Remove(p.pathOf(unreadableFile)) // If this fails, the next call tries again.
		return ""
	}
	var read failedRead
	if err != nil || json.NewDecoder(file).Decode(&read) != nil || read.Size < 0 || read.repeat(p.fs) != nil {
		return ""
	}
	return p.pathOf(filepath.Base(filepath.Dir(read.Path)))
}

// takeStoreBack leaves the log and the store closed.
func (p *plane) takeStoreBack(dir string) error {
	p.cfg.Logger.Warn("taking back the store that was set aside, because it can be read again", "from", dir)
	if err := errors.Join(p.log.Close(), p.store.Close(), p.fs.RemoveAll(p.pathOf(storeDir))); err != nil {
		return err
	}
	if err := p.fs.Rename(dir, p.pathOf(storeDir)); err != nil {
		return err
	}
	return p.fs.Remove(p.pathOf(unreadableFile))
}

func (p *plane) deleteDamaged() {
	names, _ := p.fs.List(p.cfg.DataDir)
	for _, name := range names {
		if !strings.HasPrefix(name, damagedDir) {
			continue
		}
		p.cfg.Logger.Warn("deleting a damaged store, because the disk is short of space and its ranges are served without it", "folder", name)
		if err := p.fs.RemoveAll(p.pathOf(name)); err != nil {
			p.cfg.Logger.Error("cannot delete the damaged store", "error", err)
		}
	}
}
