package membership

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
)

// This file decides which process is the node. See cell.Processes for how peers hold to that.
//
// A process chooses its Boot once, before its replicas start, and never raises it. If it later learns of a higher Boot of
// its own node, it must end: its replicas rejoined before that other process made its promises, and know nothing of them.

// A processTable holds the latest known process of each node, this node included. It is safe for concurrent use.
type processTable struct {
	mu      sync.Mutex
	latest  cell.Processes
	unsaved signal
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

// Boot names this process. It is final once the plane has been started.
func (m *Member) Boot() cell.Boot { return cell.Boot(m.boot.Load()) }

// Processes returns the latest known process of each node.
func (m *Member) Processes() cell.Processes { return m.processes.all() }

// NoteProcess records a process that a connection has shown. It never blocks.
func (m *Member) NoteProcess(node cell.NodeID, p cell.Process) {
	m.processes.note(node, p)
	if node == m.self && p.Boot > m.Boot() {
		m.report.raise() // The check of this process's standing follows each report.
	}
}

// loadProcesses reads what earlier runs knew. Peers know it too, so a file that cannot be read is no error.
func (m *Member) loadProcesses() {
	var saved cell.Processes
	err := m.folder.read(processesFile, &saved)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		m.log.Warn("cannot read the saved list of processes, and will learn it from peers", "file", processesFile)
	}
	maps.Copy(m.processes.latest, saved)
}

// keepProcessesSaved writes the table as soon as it changes. It then pauses for 10 ms for each node, so that a large cell
// that restarts does not keep every disk busy.
func (m *Member) keepProcessesSaved(ctx context.Context) error {
	saved, failing := m.processes.all(), false
	save := func() {
		latest := m.processes.all()
		if maps.Equal(latest, saved) {
			return
		}
		err := m.folder.write(processesFile, latest)
		if err == nil {
			saved = latest
		} else if !failing {
			m.log.Warn("cannot save the list of processes", "error", err)
		}
		failing = err != nil
	}
	defer save() // A process that ends for a later Boot leaves that Boot for the next start to outrank.
	for m.processes.unsaved.wait(ctx) {
		save()
		if failing { // The next change may be a long time coming.
			m.processes.unsaved.raise()
			sleep(ctx, m.cfg.Policy.ReportInterval)
		}
		sleep(ctx, time.Duration(len(saved))*10*time.Millisecond)
	}
	return nil
}

// askAboutProcess asks other nodes for the latest process of node id, and returns the latest that anyone knows of.
//
// A node that restarts is in a hurry, so once a running member has answered, it waits only briefly for the others. If it
// misses a later process on a later disk, or with a higher Boot, peers refuse this one, and checkStanding ends it.
func (m *Member) askAboutProcess(ctx context.Context, found *cell.Map, id cell.NodeID, hurry bool) cell.Process {
	const stragglerWait = 50 * time.Millisecond // Many round trips within a cell.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	m.processes.noteMap(found)
	question := processQuestion{CellID: found.CellID, Node: id}
	ask := func(ctx context.Context, addr string) (answer processAnswer, err error) {
		if addr != m.cfg.Addr {
			err = m.peers.call(ctx, greetTimeout, addr, "latest-process", question, &answer)
		}
		return answer, err
	}
	for answer := range gather(ctx, m.whomToAsk(found), ask) {
		m.processes.note(id, answer.Latest)
		if hurry && answer.Running {
			hurry = false
			defer time.AfterFunc(stragglerWait, cancel).Stop()
		}
	}
	return m.processes.of(id)
}

type processQuestion struct {
	CellID string      `json:"cell_id"`
	Node   cell.NodeID `json:"node"`
}

type processAnswer struct {
	Latest  cell.Process `json:"latest,omitzero"`
	Running bool         `json:"running,omitempty"` // The answer is from another member, and not only from its disk.
}

func (m *Member) answerAboutProcess(_ context.Context, q processQuestion) (processAnswer, error) {
	cellID, current := m.folderCellID, m.Map()
	if current != nil {
		cellID = current.CellID
	}
	if cellID != q.CellID {
		return processAnswer{}, nil
	}
	return processAnswer{Latest: m.processes.of(q.Node), Running: current != nil && m.self != q.Node}, nil
}

// checkSuccession says whether a process on this disk may follow the latest one. The error is ErrNameInUse if it may
// not, and a notYet if the address of the latest is silent.
//
// An earlier disk may follow a later one only if that one's address now leads to this process. Then the machine is the
// same and has its disk back, as when a node was once started with that disk not mounted.
func (m *Member) checkSuccession(ctx context.Context, found *cell.Map, latest cell.Process) error {
	if latest.Boot.Disk() <= m.Boot().Disk() {
		return m.checkVacant(ctx, found, latest.Addr)
	}
	if latest.Addr == m.cfg.Addr {
		g, err := m.greet(ctx, latest.Addr)
		if err != nil {
			return fmt.Errorf("another data folder has been %s at %s, and that address does not answer: %w", m.cfg.Name, latest.Addr, err)
		}
		if g.Instance == m.instance {
			return nil
		}
	}
	return fmt.Errorf("%w, at %s; to make this machine %s again, stop that one and empty %s",
		ErrReplaced, latest.Addr, m.cfg.Name, m.cfg.Dir)
}

// moveToNextDisk gives this data folder a disk number above that of the node's latest process.
func (m *Member) moveToNextDisk(latest cell.Process) error {
	if latest.Boot.Disk() == cell.MaxDisk {
		return fmt.Errorf("%w: %s has had %d data folders; drain it, remove it, and start it as a new node",
			ErrMisconfigured, m.cfg.Name, cell.MaxDisk+1)
	}
	m.boot.Store(int64(cell.NewBoot(latest.Boot.Disk()+1, m.cfg.Now())))
	return nil
}

// fixBoot makes this process the latest of its node, and saves its Boot before any peer can have seen it.
func (m *Member) fixBoot(id cell.NodeID) {
	if latest := m.processes.of(id); m.returned && latest.Boot >= m.Boot() { // A clock is wrong, or was.
		m.boot.Store(int64(latest.Boot.Next(rand.Uint64())))
	}
	m.processes.note(id, cell.Process{Boot: m.Boot(), Addr: m.cfg.Addr})
	if err := m.folder.write(processesFile, m.processes.all()); err != nil {
		m.log.Warn("cannot save the list of processes", "error", err) // A node must start on a full disk.
	}
}

// checkStanding fails if the node was removed, or a later process has its name.
func (m *Member) checkStanding(ctx context.Context) error {
	current := m.Map()
	if _, err := m.ownRow(current, m.self); err != nil {
		return err
	}
	latest := m.processes.of(m.self)
	if latest.Boot <= m.Boot() {
		return nil
	}
	if err := m.checkSuccession(ctx, current, latest); errors.Is(err, ErrMisconfigured) {
		return err
	}
	return fmt.Errorf("%w, at %s; if that one is gone for good, start this one again", ErrSuperseded, latest.Addr)
}
