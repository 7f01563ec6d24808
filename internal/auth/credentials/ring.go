package credentials

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cellstone/cellstone/internal/auth/access"
	"github.com/cellstone/cellstone/internal/platform/atomicfile"
)

const ringFormat = 1

// A ring is the node's copy of the keyring, and those who wait for bad news from it.
type ring struct {
	path    string
	now     func() time.Time
	current atomic.Pointer[edition]

	timeAgreed func() bool // Nil for never.

	saving sync.Mutex // Apart from mu, so that a hung disk holds up no listener.
	saved  *edition
	closed bool

	mu       sync.Mutex
	watchers map[*watcher]struct{}
}

// An edition is a keyring with its digest. In a file, that is the checksum.
type edition struct {
	Format int    `json:"format"`
	Sum    string `json:"digest"`
	access.Keyring
}

type watcher struct {
	basis   access.Basis
	revoked func()
}

func editionOf(k access.Keyring) *edition { return &edition{ringFormat, k.Digest(), k} }

// openRing takes a damaged file for none: no token is then accepted until another node has answered.
func openRing(dir string, now func() time.Time) (*ring, error) {
	r := &ring{path: filepath.Join(dir, "keyring.json"), now: now, watchers: map[*watcher]struct{}{}, saved: new(edition)}
	text, err := os.ReadFile(r.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if err = json.Unmarshal(text, r.saved); r.saved.Format > ringFormat {
		return nil, fmt.Errorf("%w: %s has format %d, and this build reads %d", ErrMisconfigured, r.path, r.saved.Format, ringFormat)
	}
	if err != nil || r.saved.Sum != r.saved.Digest() {
		r.saved = editionOf(access.Keyring{})
	}
	r.current.Store(r.saved)
	return r, nil
}

func (r *ring) get() *edition { return r.current.Load() }

// learn returns what was news. That holds at once, even if it cannot be saved.
func (r *ring) learn(k access.Keyring) (news access.Keyring, err error) {
	return r.merge(k), r.settle()
}

// settle hangs up on those whom the keyring no longer upholds, and saves it.
func (r *ring) settle() error {
	r.sweep()
	return r.save()
}

// merge is the part of learn that never waits. Call settle after it.
func (r *ring) merge(k access.Keyring) (news access.Keyring) {
	r.mu.Lock()
	defer r.mu.Unlock()
	old := r.get()
	news = k.Since(old.Keyring)
	kept := old.Keyring
	if r.mayForget(len(old.Tokens) + len(news.Tokens)) {
		longAgo := r.now().Add(-keepExpired)
		news = news.WithoutExpired(longAgo)
		kept = kept.WithoutExpired(longAgo)
	}
	if !news.Empty() || len(kept.Tokens) < len(old.Tokens) {
		r.current.Store(editionOf(kept.Merge(news)))
	}
	return news
}

// keepExpired is how long the record of a token is kept after its expiry, at least.
const keepExpired = 30 * 24 * time.Hour

// mayForget reports whether a keyring of so many tokens should forget those that expired long ago. Forgetting goes
// by the clock and cannot be undone, so it waits until the time is agreed and the room is needed.
func (r *ring) mayForget(tokens int) bool {
	return tokens > maxTokens/2 && r.timeAgreed != nil && r.timeAgreed()
}

func (r *ring) save() error {
	r.saving.Lock()
	defer r.saving.Unlock()
	latest := r.get()
	if latest == r.saved || r.closed {
		return nil
	}
	text, _ := json.Marshal(latest) // Plain data.
	if err := atomicfile.Replace(r.path, text, 0o600); err != nil {
		return err
	}
	r.saved = latest
	return nil
}

// close saves for the last time. A call that is still being answered then writes to
// no folder that the node has let go of.
func (r *ring) close() {
	r.save()
	r.saving.Lock()
	defer r.saving.Unlock()
	r.closed = true
}

func (r *ring) upholds(b access.Basis) bool { return r.get().Upholds(b, r.now()) }

// watch is Gate.Watch.
func (r *ring) watch(basis access.Basis, revoked func()) (stop func()) {
	if basis == (access.Basis{}) {
		return func() {}
	}
	w := &watcher{basis, revoked}
	r.mu.Lock()
	r.watchers[w] = struct{}{}
	r.mu.Unlock()
	if !r.upholds(basis) { // It fell just after it was checked.
		r.sweep()
	}
	record, _ := r.get().Find(basis.Token)
	if record.Expires.IsZero() {
		return func() { r.forget(w) }
	}
	expiry := time.AfterFunc(record.Expires.Sub(r.now()), func() {
		if !r.upholds(basis) && r.forget(w) { // If the clock has stepped back, a sweep will see to it.
			revoked()
		}
	})
	return func() { expiry.Stop(); r.forget(w) }
}

// forget reports whether the watcher was still waiting.
func (r *ring) forget(w *watcher) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	_, waiting := r.watchers[w]
	delete(r.watchers, w)
	return waiting
}

// sweep tells the watchers whose basis has been revoked or has expired.
func (r *ring) sweep() {
	var fallen []*watcher
	r.mu.Lock()
	for w := range r.watchers {
		if !r.upholds(w.basis) {
			delete(r.watchers, w)
			fallen = append(fallen, w)
		}
	}
	r.mu.Unlock()
	for _, w := range fallen {
		w.revoked()
	}
}
