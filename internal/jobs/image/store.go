package image

import (
	"context"
	"crypto/rand"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cellstone/cellstone/internal/model/job"
)

// The cache is one folder. Each entry is a blob's file, or the folder of an unpacked image. Nothing is synced: a blob is
// checked whenever it is read, and a folder's name has the machine's boot ID, so it is unpacked again after a power cut.
const blobSuffix = ".blob"

// blockSize is the least room that a file or a folder is taken to need.
const blockSize = 4096

// failureLasts is how long a failure is repeated to whoever asks, as a peer does between two polls.
const failureLasts = time.Second

// Config is what a Store is made from.
type Config struct {
	Dir    string
	Size   int64 // The most that it keeps, beyond what running tasks use. No one image may be larger.
	BootID string

	Open  OpenFunc
	Room  func() error // Says why nothing more should be written.
	Peers Peers
}

// A Store is safe for concurrent use.
type Store struct {
	ctx  context.Context // A fetch outlives whoever asked first, since others may be waiting for it.
	cfg  Config
	http *http.Client

	patience time.Duration // With a source that sends nothing.

	mu      sync.Mutex
	entries map[string]*entry
	holds   map[string]int
}

type entry struct {
	from Blob          // What was asked for to make it.
	made chan struct{} // Closed once the fields below are set.
	err  error
	size int64
	used time.Time
}

// Open returns the cache in a folder, less what was left half done. It fetches until ctx ends.
func Open(ctx context.Context, cfg Config) *Store {
	s := &Store{ctx: ctx, cfg: cfg, http: cfg.Peers.client(), patience: stallPatience, entries: map[string]*entry{}, holds: map[string]int{}}
	context.AfterFunc(ctx, s.http.CloseIdleConnections)
	found, _ := os.ReadDir(cfg.Dir)
	for _, f := range found {
		name := f.Name()
		if !strings.HasSuffix(name, blobSuffix) && !strings.HasSuffix(name, s.treeSuffix()) {
			go os.RemoveAll(s.path(name))
			continue
		}
		e := &entry{made: make(chan struct{})}
		s.entries[name] = e
		go s.finish(name, e, nil) // Measuring an image must not hold up the node's start.
	}
	return s
}

func (s *Store) path(name string) string { return filepath.Join(s.cfg.Dir, name) }
func (s *Store) treeSuffix() string      { return ".tree-" + s.cfg.BootID }

func (s *Store) errTooLarge() error {
	return fmt.Errorf("it is larger than the node's --image-cache-size of %v", job.Bytes(s.cfg.Size))
}

// Hold keeps entries from being evicted until release is called.
func (s *Store) Hold(names ...string) (release func()) {
	add := func(n int) {
		s.mu.Lock()
		defer s.mu.Unlock()
		for _, name := range names {
			if s.holds[name] += n; s.holds[name] == 0 {
				delete(s.holds, name)
			}
			if e := s.entries[name]; e != nil && !e.used.IsZero() && e.err == nil {
				e.used = time.Now()
			}
		}
	}
	add(1)
	return func() { add(-1) }
}

// ensure returns once an entry exists. If nobody is making it, it has fill make it at another path.
//
// Jobs with different logins share entries. A failure to get one with another login says nothing about this one.
func (s *Store) ensure(ctx context.Context, name string, from Blob, fill func(part string) error) error {
	for {
		e := s.begin(name, from, fill)
		select {
		case <-e.made:
			if e.err == nil || e.from == from {
				return e.err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (s *Store) begin(name string, from Blob, fill func(part string) error) *entry {
	s.mu.Lock()
	defer s.mu.Unlock()
	e := s.entries[name]
	if e == nil || e.err != nil && (e.from != from || time.Since(e.used) > failureLasts) {
		e = &entry{from: from, made: make(chan struct{})}
		s.entries[name] = e
		go func() { s.finish(name, e, s.create(name, fill)) }()
	}
	return e
}

func (s *Store) create(name string, fill func(part string) error) error {
	if err := os.MkdirAll(s.cfg.Dir, 0o700); err != nil {
		return err
	}
	part := s.path(rand.Text() + ".part")
	defer os.RemoveAll(part)
	if err := fill(part); err != nil {
		return err
	}
	return os.Rename(part, s.path(name))
}

func (s *Store) finish(name string, e *entry, err error) {
	var size int64
	filepath.WalkDir(s.path(name), func(_ string, f fs.DirEntry, err error) error {
		if err == nil {
			if info, err := f.Info(); err == nil {
				size += (info.Size()/blockSize + 1) * blockSize
			}
		}
		return nil
	})
	s.mu.Lock()
	defer s.mu.Unlock()
	e.err, e.size, e.used = err, size, time.Now()
	close(e.made)
}

func (s *Store) sizeOf(names []string) (size int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, name := range names {
		if e := s.entries[name]; e != nil {
			size += e.size
		}
	}
	return size
}

// Shrink evicts the entries that were used longest ago, until the rest fit in a size or are all held.
func (s *Store) Shrink(size int64) {
	s.remove(func() (names []string) {
		var total int64
		for _, e := range s.entries {
			total += e.size
		}
		for _, name := range slices.SortedFunc(maps.Keys(s.entries), func(a, b string) int { return s.entries[a].used.Compare(s.entries[b].used) }) {
			e := s.entries[name]
			if !e.used.IsZero() && s.holds[name] == 0 && (total > size || e.err != nil && time.Since(e.used) > failureLasts) {
				names, total = append(names, name), total-e.size
			}
		}
		return names
	})
}

func (s *Store) discard(name string) {
	s.remove(func() []string {
		if e := s.entries[name]; e != nil && !e.used.IsZero() {
			return []string{name}
		}
		return nil
	})
}

// remove deletes the entries that choose names under the lock. Each is renamed first, so none is ever seen half deleted.
func (s *Store) remove(choose func() []string) {
	s.mu.Lock()
	var trash []string
	for _, name := range choose() {
		trash = append(trash, s.path(rand.Text()+".old"))
		os.Rename(s.path(name), trash[len(trash)-1])
		delete(s.entries, name)
	}
	s.mu.Unlock()
	for _, path := range trash {
		os.RemoveAll(path)
	}
}
