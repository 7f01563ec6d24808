package membership

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"sync"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
)

// processFiles hold the table on disk. Each save overwrites the older one in place, so it needs no free space, and a
// power cut can tear only a copy that nothing depends on.
var processFiles = [2]string{"processes-0.json", "processes-1.json"}

// A processTable holds the latest known process of each node, this node included. It is safe for concurrent use.
type processTable struct {
	mu      sync.Mutex
	latest  cell.Processes
	saved   cell.Processes // What would survive a power cut. It is replaced, and never changed.
	waiters map[cell.NodeID]saveWaiter

	unsaved signal
	awaited signal // A connection is waiting for the next save.

	// These belong to the one goroutine that saves.
	olderFile  int // The index in processFiles of the next to write.
	nameSynced [len(processFiles)]bool
}

// A saveWaiter is closed once the disk has its Boot, or a later one of the same node.
type saveWaiter struct {
	boot cell.Boot
	done chan struct{}
}

func (t *processTable) init() {
	t.latest = cell.Processes{}
	t.waiters = map[cell.NodeID]saveWaiter{}
	t.unsaved = newSignal()
	t.awaited = newSignal()
}

func (t *processTable) note(node cell.NodeID, p cell.Process) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.latest.Note(node, p) {
		t.unsaved.raise()
	}
}

func (t *processTable) noteMap(m *cell.Map) {
	for _, n := range m.Nodes {
		t.note(n.ID, n.Process())
	}
}

func (t *processTable) of(node cell.NodeID) cell.Process {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.latest[node]
}

func (t *processTable) all() cell.Processes {
	t.mu.Lock()
	defer t.mu.Unlock()
	return maps.Clone(t.latest)
}

func (t *processTable) isSaved() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return maps.Equal(t.latest, t.saved)
}

func (t *processTable) markSaved(saved cell.Processes) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.saved = saved
	for node, w := range t.waiters {
		if w.boot <= saved[node].Boot {
			close(w.done)
			delete(t.waiters, node)
		}
	}
}

// ProcessSaved returns a channel that is closed once this node would remember a process after a power cut. The process
// must have been given to NoteProcess. The channel of one that has been superseded may stay open.
func (m *Member) ProcessSaved(node cell.NodeID, boot cell.Boot) <-chan struct{} {
	t := &m.processes
	t.mu.Lock()
	defer t.mu.Unlock()
	if boot <= t.saved[node].Boot {
		done := make(chan struct{})
		close(done)
		return done
	}
	if t.waiters[node].boot < boot {
		t.waiters[node] = saveWaiter{boot: boot, done: make(chan struct{})}
	}
	t.awaited.raise()
	return t.waiters[node].done
}

// loadProcesses reads what earlier runs knew. Peers know it too, so a file that cannot be read is no error.
func (m *Member) loadProcesses() {
	var copies [len(processFiles)]cell.Processes
	for i, name := range processFiles {
		err := m.folder.read(name, &copies[i])
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			m.log.Warn("cannot read one copy of the list of processes", "file", name)
		}
		for node, p := range copies[i] {
			m.processes.latest.Note(node, p)
		}
	}
	if maps.Equal(copies[0], m.processes.latest) {
		m.processes.olderFile = 1
	}
}

func (m *Member) saveProcesses() error {
	t := &m.processes
	latest := t.all()
	grew, err := m.folder.overwrite(processFiles[t.olderFile], latest)
	if err != nil {
		return err
	}
	if !t.nameSynced[t.olderFile] {
		if err := m.folder.sync(); err != nil {
			return err
		}
		t.nameSynced[t.olderFile] = true
	}
	t.olderFile = 1 - t.olderFile
	t.markSaved(latest)
	if grew { // The other file needs as much space, and there may be none by the next change.
		return m.saveProcesses()
	}
	return nil
}

// keepProcessesSaved writes the table as soon as it changes. Unless a connection is waiting, it then pauses for 10 ms
// for each node, so that a large cell that restarts does not keep every disk busy.
func (m *Member) keepProcessesSaved(ctx context.Context) error {
	failing := false
	save := func() {
		if m.processes.isSaved() {
			return
		}
		err := m.saveProcesses()
		if err != nil && !failing {
			m.log.Warn("cannot save the list of processes, so peers that restart cannot rejoin through this node", "error", err)
		}
		failing = err != nil
	}
	defer save() // A process that ends for a later Boot leaves that Boot for the next start to outrank.
	for m.processes.unsaved.wait(ctx) {
		save()
		pause := time.Duration(len(m.Map().Nodes)) * 10 * time.Millisecond
		if failing { // The next change may be a long time coming.
			m.processes.unsaved.raise()
			pause = m.cfg.Policy.ReportInterval / 4
		}
		select {
		case <-time.After(pause):
		case <-m.processes.awaited:
		case <-ctx.Done():
		}
	}
	return nil
}
