package membership

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"sync/atomic"

	"github.com/cellstone/cellstone/internal/model/release"
)

// stageFile holds the node's release.Stage. A folder has none while its fleet is at release.Oldest.
const stageFile = "upgrade.json"

// A stageKeeper orders the changes to the node's stage, and knows which connections each must close.
type stageKeeper struct {
	saving sync.Mutex

	mapped   atomic.Int64 // The release.Protocol that the fleet's map names.
	isMapped signal       // Asks for the node to be brought up to it.

	mu      sync.Mutex
	callers map[*caller]bool
}

// A caller is another node that has a connection to this one.
type caller struct {
	release.Protocols
	hangUp func()
}

// loadStage refuses a folder that is fenced against this build.
func (m *Member) loadStage() error {
	var stage release.Stage
	if err := m.folder.read(stageFile, &stage); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if stage.Fenced > release.Newest {
		return fmt.Errorf("%w: the upgrade of %s to protocol %d has been finalized, and this build knows only %d; nothing was changed, so run the newer program",
			ErrMisconfigured, m.cfg.Dir, stage.Fenced, release.Newest)
	}
	if release.Own().Advanced(stage) == release.Own() {
		return nil
	}
	release.Advance(stage)
	return m.folder.sync() // The last process may have died just after the rename.
}

// Advance brings this node up to a stage that another node of its fleet has reached.
func (m *Member) Advance(heard release.Stage) error {
	if release.Own().Advanced(heard) == release.Own() {
		return nil // Nearly always, and without waiting for the disk.
	}
	m.stage.saving.Lock()
	defer m.stage.saving.Unlock()
	next := release.Own().Advanced(heard)
	if next == release.Own() {
		return nil
	}
	if err := m.folder.write(stageFile, next.Stage); err != nil {
		return fmt.Errorf("cannot save the stage of the upgrade: %w", err)
	}
	m.stage.mu.Lock()
	defer m.stage.mu.Unlock()
	for c := range m.stage.callers {
		if !next.CanTalkTo(c.Protocols) {
			c.hangUp()
		}
	}
	release.Advance(next.Stage)
	m.log.Info("advanced in an upgrade", "fenced", next.Fenced, "active", next.Active)
	m.report.raise()
	return nil
}

// noteFleetProtocol takes the protocol that the fleet's map names as active. It never blocks.
func (m *Member) noteFleetProtocol(active release.Protocol) {
	if active > release.Own().Active {
		m.stage.mapped.Store(int64(active))
		m.stage.isMapped.raise()
	}
}

// followFleetProtocol advances this node to what noteFleetProtocol was given.
func (m *Member) followFleetProtocol(ctx context.Context) error {
	for m.stage.isMapped.wait(ctx) {
		if err := m.Advance(release.Stage{Active: release.Protocol(m.stage.mapped.Load())}); err != nil {
			m.log.Warn("this node still writes the old formats", "error", err)
			m.stage.isMapped.raise()
			sleep(ctx, m.cfg.Policy.ReportInterval)
		}
	}
	return nil
}

// OnceFencedOut calls hangUp if this node is fenced against a caller before stop is called. That must not block.
func (m *Member) OnceFencedOut(theirs release.Protocols, hangUp func()) (stop func()) {
	c := &caller{theirs, hangUp}
	m.stage.mu.Lock()
	defer m.stage.mu.Unlock()
	if !release.Own().CanTalkTo(theirs) {
		hangUp()
	}
	m.stage.callers[c] = true
	return func() {
		m.stage.mu.Lock()
		defer m.stage.mu.Unlock()
		delete(m.stage.callers, c)
	}
}
