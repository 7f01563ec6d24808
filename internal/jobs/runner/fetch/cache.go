// Package fetch brings a task's files to its work folder, by way of a cache.
//
// The cache is a folder of files, each named for its source and its checksum. A
// task gets a copy, which is checked as it is made, so neither a task nor a power
// cut can spoil what the next one gets.
package fetch

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cellstone/cellstone/internal/model/job"
)

// A SourceError is the fault of a job or of where it keeps its files. Any other
// error is the node's.
type SourceError struct {
	Source string
	Err    error
}

func (e *SourceError) Error() string { return fmt.Sprintf("cannot fetch %s: %v", e.Source, e.Err) }
func (e *SourceError) Unwrap() error { return e.Err }

// A NoRoomError ends a fetch for which the node has no more room. It wraps what Config.Room returned.
type NoRoomError struct{ Shortage error }

func (e *NoRoomError) Error() string { return e.Shortage.Error() }
func (e *NoRoomError) Unwrap() error { return e.Shortage }

// Config is what a Cache is made from.
type Config struct {
	Dir  string
	Size int64 // The most that it keeps, and so the largest file.

	Open func(path string) (*os.File, error) // With the rights of a task.
	Room func() error                        // Says why nothing more should be written.
}

// A Cache is safe for concurrent use.
type Cache struct {
	config Config

	mu       sync.Mutex
	fetching map[[2]string]chan struct{} // By checksum and source, so that one job's bad source holds up no other.
}

// Open returns the cache in a folder, less what was left half done.
func Open(config Config) *Cache {
	halves, _ := filepath.Glob(filepath.Join(config.Dir, "*.part"))
	for _, half := range halves {
		os.Remove(half)
	}
	return &Cache{config: config, fetching: map[[2]string]chan struct{}{}}
}

// Place puts a file in a work folder. As it goes, it adds to written the bytes that it puts on the disk, in the cache
// and in the work folder.
func (c *Cache) Place(ctx context.Context, file job.File, work *os.Root, written *atomic.Int64) error {
	file.SHA256 = strings.ToLower(file.SHA256)
	err := c.place(ctx, file, work, written)
	if errors.Is(err, errChecksum) && !IsSources(err) {
		os.Remove(c.path(file))
		err = c.place(ctx, file, work, written)
	}
	return err
}

// IsSources reports whether err is a *SourceError.
func IsSources(err error) bool {
	_, is := errors.AsType[*SourceError](err)
	return is
}

func (c *Cache) place(ctx context.Context, file job.File, work *os.Root, written *atomic.Int64) error {
	cached, err := c.get(ctx, file, written)
	if err != nil {
		return err
	}
	defer cached.Close()
	if err := work.MkdirAll(path.Dir(file.Destination()), 0o755); err != nil {
		return err
	}
	placed, err := work.Create(file.Destination())
	if err != nil {
		return err
	}
	mode := fs.FileMode(file.Mode).Perm()
	if mode == 0 {
		mode = 0o644
	}
	return errors.Join(c.copy(ctx, placed, cached, file.SHA256, written), placed.Chmod(mode), placed.Close())
}

// path depends on the source too. A checksum is often public, or easy to guess, while the URL holds the credential. So
// the checksum alone must not get a job the file that another job has fetched.
func (c *Cache) path(file job.File) string {
	name := sha256.Sum256([]byte(file.SHA256 + " " + file.Source))
	return filepath.Join(c.config.Dir, hex.EncodeToString(name[:]))
}

// get opens the cached file, which may be evicted from then on without harm.
func (c *Cache) get(ctx context.Context, file job.File, written *atomic.Int64) (*os.File, error) {
	release, err := c.claim(ctx, [2]string{file.SHA256, file.Source})
	if err != nil {
		return nil, err
	}
	defer release()
	if cached, err := os.Open(c.path(file)); err == nil {
		os.Chtimes(cached.Name(), time.Time{}, time.Now())
		return cached, nil
	}
	if err := os.MkdirAll(c.config.Dir, 0o700); err != nil {
		return nil, err
	}
	part, err := os.CreateTemp(c.config.Dir, "*.part")
	if err != nil {
		return nil, err
	}
	if err = c.download(ctx, file, part, written); err == nil {
		err = os.Rename(part.Name(), c.path(file))
	}
	if err != nil {
		part.Close()
		os.Remove(part.Name())
		return nil, err
	}
	c.Shrink(c.config.Size)
	part.Seek(0, io.SeekStart)
	return part, nil
}

// claim waits until nobody else is fetching the same thing.
func (c *Cache) claim(ctx context.Context, key [2]string) (release func(), err error) {
	for mine := make(chan struct{}); ; {
		c.mu.Lock()
		theirs, taken := c.fetching[key]
		if !taken {
			c.fetching[key] = mine
		}
		c.mu.Unlock()
		if !taken {
			return func() {
				c.mu.Lock()
				defer c.mu.Unlock()
				delete(c.fetching, key)
				close(mine)
			}, nil
		}
		select {
		case <-theirs:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// Shrink keeps only so many bytes, of the files that were used last.
func (c *Cache) Shrink(size int64) {
	entries, _ := os.ReadDir(c.config.Dir)
	var files []fs.FileInfo
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && filepath.Ext(entry.Name()) != ".part" {
			files = append(files, info)
		}
	}
	slices.SortFunc(files, func(a, b fs.FileInfo) int { return b.ModTime().Compare(a.ModTime()) })
	var kept int64
	for _, file := range files {
		if kept += file.Size(); kept > size {
			os.Remove(filepath.Join(c.config.Dir, file.Name()))
		}
	}
}

var errChecksum = errors.New("wrong checksum")

// copy stops when the node has no more room, or the task no more need.
func (c *Cache) copy(ctx context.Context, to io.Writer, from io.Reader, want string, written *atomic.Int64) error {
	hash := sha256.New()
	for {
		if err := context.Cause(ctx); err != nil {
			return err
		}
		if shortage := c.config.Room(); shortage != nil {
			return &NoRoomError{Shortage: shortage}
		}
		n, err := io.CopyN(io.MultiWriter(to, hash), from, 1<<20)
		written.Add(n)
		if err == io.EOF {
			break
		}
		if errors.Is(err, syscall.ENOSPC) {
			return &NoRoomError{Shortage: errors.New("the node's disk is full")}
		}
		if err != nil {
			return err
		}
	}
	if got := hex.EncodeToString(hash.Sum(nil)); got != want {
		return fmt.Errorf("%w: its sha256 is %s, and the job says %s", errChecksum, got, want)
	}
	return nil
}
