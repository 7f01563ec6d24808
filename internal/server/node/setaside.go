package node

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cellstone/cellstone/internal/storage/durable"
	"github.com/cellstone/cellstone/internal/storage/raftlog"
)

const damagedDir = storeDir + ".damaged"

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
	if read == nil {
		err = p.saveUnreadable(unreadableStores{})
	} else {
		err = p.noteUnreadable(name, *read)
	}
	if err != nil {
		return err
	}
	p.cfg.Logger.Error("setting the corrupt store aside; peers will rebuild this node's replicas", "to", p.pathOf(name))
	return durable.Rename(p.fs, p.pathOf(storeDir), p.pathOf(name))
}

// noteUnreadable records the read for which the store is about to be moved to a folder. See takeback.go.
func (p *plane) noteUnreadable(folder string, read failedRead) error {
	logStart, err := raftlog.FirstFile(p.fs, p.pathOf(logDir))
	if err != nil {
		return err
	}
	read.Path = filepath.Join(p.pathOf(folder), strings.TrimPrefix(read.Path, p.pathOf(storeDir)))
	earlier := slices.DeleteFunc(p.loadUnreadable().Stores, func(s unreadableStore) bool { return s.folder() == folder })
	return p.saveUnreadable(unreadableStores{Stores: append(earlier, unreadableStore{read, logStart})})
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
