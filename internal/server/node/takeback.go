package node

import (
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/replication/multiraft"
	"github.com/cellstone/cellstone/internal/storage/durable"
	"github.com/cellstone/cellstone/internal/storage/raftlog"
	"github.com/cellstone/cellstone/internal/storage/store"
)

// A store that was set aside for a read fault is used again if the fault passes before peers have rebuilt the node. If its
// successor is still empty, the node takes the whole store back. Otherwise it copies the replicas that no leader can send.
// Either way those replicas are as they would be had the node been down, provided that the log still has all that the
// store had not flushed. See journal/bugs/5521.

const (
	// unreadableFile holds an unreadableStores.
	unreadableFile = "unreadable.json"

	// copyBackAfter is how long a missing replica must have had no leader before the node restarts to copy it.
	copyBackAfter = 5 * time.Second
)

var errReadableAgain = fmt.Errorf("%w, but the store that was set aside can be read again", ErrDisk)

type unreadableStores struct {
	Stores []unreadableStore `json:"stores"`           // Oldest first. Each is out of date beside the next, so only the last is used.
	Wanted []keyspace.Bounds `json:"wanted,omitempty"` // What the next process should copy.
}

type unreadableStore struct {
	failedRead
	LogStart string `json:"log_start"` // The log's first file when the store was set aside.
}

// folder returns the name under which the store was set aside. The file may be in a subfolder of that.
func (s unreadableStore) folder() string {
	for _, name := range slices.Backward(strings.Split(filepath.Dir(s.Path), "/")) {
		if strings.HasPrefix(name, damagedDir) {
			return name
		}
	}
	return ""
}

func (u unreadableStores) last() *unreadableStore { return &u.Stores[len(u.Stores)-1] }

func (u unreadableStores) withoutLast() unreadableStores {
	u.Stores = u.Stores[:len(u.Stores)-1]
	return u
}

// loadUnreadable returns no stores if the file is missing or damaged.
func (p *plane) loadUnreadable() (u unreadableStores) {
	file, err := p.fs.Open(p.pathOf(unreadableFile))
	if err != nil {
		return u
	}
	defer file.Close()
	if json.NewDecoder(file).Decode(&u) != nil {
		return unreadableStores{}
	}
	return u
}

func (p *plane) saveUnreadable(u unreadableStores) error {
	path := p.pathOf(unreadableFile)
	if len(u.Stores) == 0 {
		return durable.Remove(p.fs, path)
	}
	data, err := json.Marshal(u)
	if err != nil {
		return err
	}
	return durable.Replace(p.fs, path, data)
}

// canUseAgain reports whether the last of the stores can be read, and is still of use.
func (p *plane) canUseAgain(u unreadableStores) bool {
	if len(u.Stores) == 0 {
		return false
	}
	rebuilt, storeErr := p.store.Whole()
	logStart, logErr := raftlog.FirstFile(p.fs, p.pathOf(logDir))
	if storeErr != nil || logErr != nil {
		return false
	}
	if rebuilt || logStart != u.last().LogStart {
		p.saveUnreadable(unreadableStores{}) // If this fails, the next call tries again.
		return false
	}
	return u.last().Size >= 0 && u.last().folder() != "" && u.last().repeat(p.fs) == nil
}

func (p *plane) storeIsEmpty() bool {
	replicas, tombstones, err := p.store.Replicas()
	return err == nil && len(replicas)+len(tombstones) == 0
}

// watchUnreadable restarts the node once a store that was set aside can be read again, and is needed.
func (p *plane) watchUnreadable() {
	for ledAt := time.Now(); ; {
		now, err := await(p.ctx, p.loop, time.After(reclaimEvery))
		if err != nil {
			return
		}
		u := p.loadUnreadable()
		if u.Wanted, _ = ask(p.ctx, p.loop, (*multiraft.Host).MissingAndUnled); len(u.Wanted) == 0 {
			ledAt = now
		}
		if p.canUseAgain(u) && (p.storeIsEmpty() || now.Sub(ledAt) >= copyBackAfter && p.saveUnreadable(u) == nil) {
			p.fail(errReadableAgain)
		}
	}
}

// openLogAndStore also takes back what it can of the stores that were set aside.
func (p *plane) openLogAndStore(cfg Config) (err error) {
	if p.log, p.store, err = openDisk(p.reserve, cfg, p.fail); err != nil {
		return err
	}
	switch u := p.loadUnreadable(); {
	case !p.canUseAgain(u):
	case p.storeIsEmpty():
		if err := p.takeStoreBack(u); err != nil {
			return err
		}
		return p.openLogAndStore(cfg)
	case len(u.Wanted) > 0:
		return p.saveUnreadable(p.copyReplicasBack(cfg, u))
	}
	return nil
}

// takeStoreBack leaves the log and the store closed.
func (p *plane) takeStoreBack(u unreadableStores) error {
	dir := p.pathOf(u.last().folder())
	p.cfg.Logger.Warn("taking back the store that was set aside, because it can be read again", "from", dir)
	if err := errors.Join(p.log.Close(), p.store.Close(), p.fs.RemoveAll(p.pathOf(storeDir))); err != nil {
		return err
	}
	if err := durable.Rename(p.fs, dir, p.pathOf(storeDir)); err != nil {
		return err
	}
	return p.saveUnreadable(u.withoutLast())
}

// copyReplicasBack returns the stores that may still be of use. A failure must not stop the node, whose own store is sound.
func (p *plane) copyReplicasBack(cfg Config, u unreadableStores) unreadableStores {
	reads := newReadWatcher(p.fs)
	options := storeOptions(reads, cfg, func(error) {}) // The reads return the same errors.
	options.Dir, options.ReadOnly = p.pathOf(u.last().folder()), true
	p.cfg.Logger.Warn("copying replicas from the store that was set aside, because their ranges have no leader", "from", options.Dir)
	earlier, err := store.Open(options)
	if err == nil {
		err = errors.Join(p.store.CopyMissing(earlier, u.Wanted), earlier.Close())
	}
	u.Wanted = nil
	if err != nil {
		p.cfg.Logger.Error("cannot copy replicas from the store that was set aside", "error", err)
		if failed := reads.failuresWithin(options.Dir); len(failed) > 0 {
			u.last().failedRead = failed[len(failed)-1]
			return u
		}
	}
	return u.withoutLast()
}
