package membership

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
)

// This file decides which process is the node. See cell.Processes for how peers hold to that.
//
// A process chooses its Boot once, before its replicas start, and never raises it. If it later learns of a higher Boot of
// its own node, it must end: its replicas rejoined before that other process made its promises, and know nothing of them.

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

// askAboutProcess asks other nodes for the latest process of node id, and returns the latest that anyone knows of.
//
// A node that restarts is in a hurry, so once a running member has answered, it waits only briefly for the others. If it
// misses a later process on a later disk, or with a higher Boot, peers refuse this one, and checkStanding ends it.
func (m *Member) askAboutProcess(ctx context.Context, found *cell.Map, id cell.NodeID, hurry bool) cell.Process {
	const stragglerWait = 50 * time.Millisecond // Many round trips within a cell.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	m.processes.noteMap(found)
	for answer := range m.askPeersAbout(ctx, found, id) {
		m.processes.note(id, answer.Latest)
		if hurry && answer.Running {
			hurry = false
			defer time.AfterFunc(stragglerWait, cancel).Stop()
		}
	}
	return m.processes.of(id)
}

func (m *Member) askPeersAbout(ctx context.Context, found *cell.Map, id cell.NodeID) iter.Seq[processAnswer] {
	question := processQuestion{CellID: found.CellID, Node: id}
	return gather(ctx, m.whomToAsk(found), func(ctx context.Context, addr string) (answer processAnswer, err error) {
		if addr != m.cfg.Addr {
			err = m.peers.call(ctx, greetTimeout, addr, "latest-process", question, &answer)
		}
		return answer, err
	})
}

type processQuestion struct {
	CellID string      `json:"cell_id"`
	Node   cell.NodeID `json:"node"`
}

type processAnswer struct {
	Latest  cell.Process `json:"latest,omitzero"`
	Running bool         `json:"running,omitempty"` // The answer is from another member, and not only from its disk.
	Trusted bool         `json:"trusted,omitempty"` // Its map shows a trust.
}

func (m *Member) answerAboutProcess(_ context.Context, q processQuestion) (processAnswer, error) {
	cellID, current := m.folderCellID, m.Map()
	if current != nil {
		cellID = current.CellID
	}
	if cellID != q.CellID {
		return processAnswer{}, nil
	}
	running := current != nil && m.self != q.Node
	return processAnswer{Latest: m.processes.of(q.Node), Running: running, Trusted: running && current.LatestTrustEpoch() > 0}, nil
}

// checkSuccession says whether a process on this disk may follow the latest one. The error is ErrNameInUse if it may
// not, and a notYet if that cannot be told, because the address of the latest is silent.
//
// An earlier disk may follow a later one only if that one's address now leads to this process. Then the machine is the
// same and has its disk back, as when a node was once started with that disk not mounted.
func (m *Member) checkSuccession(ctx context.Context, found *cell.Map, latest cell.Process) error {
	if latest.Boot.Disk() <= m.Boot().Disk() {
		return m.checkVacant(ctx, found, latest.Addr)
	}
	if latest.Addr == m.cfg.Addr {
		if err := m.checkOwnAddress(ctx, found); !errors.Is(err, ErrNameInUse) {
			return err
		}
	}
	return m.errReplacedAt(ctx, found, latest.Addr)
}

// probeTimeout allows for a new TLS connection to another region, where a directory's nodes are.
const probeTimeout = 2 * time.Second

// checkOwnAddress asks peers to call this node's address. It returns nil if one reaches this process, ErrNameInUse if
// one reaches another process of this node, and otherwise a notYet.
//
// The process cannot make that call itself. A machine usually resolves its own host name to itself, even after the name
// has been given to its replacement (journal 876).
func (m *Member) checkOwnAddress(ctx context.Context, found *cell.Map) error {
	ask := func(ctx context.Context, addr string) (answer probeAnswer, err error) {
		err = m.peers.call(ctx, probeTimeout+greetTimeout, addr, "probe", m.cfg.Addr, &answer)
		return answer, err
	}
	for answer := range gather(ctx, m.whomToAsk(found), ask) {
		switch {
		case answer.Prober == m.instance:
		case answer.Reached.Instance == m.instance:
			return nil
		case m.isNamesake(answer.Reached, found):
			return m.errRunningAt(m.cfg.Addr)
		}
	}
	return notYet(fmt.Sprintf("another data folder has been %s at %s, and no peer has reached this process there", m.cfg.Name, m.cfg.Addr))
}

type probeAnswer struct {
	Prober  uint64   `json:"prober"` // The instance that made the call.
	Reached greeting `json:"reached"`
}

// answerProbe says who answers at an address.
func (m *Member) answerProbe(ctx context.Context, addr string) (probeAnswer, error) {
	answer := probeAnswer{Prober: m.instance}
	err := m.peers.call(ctx, probeTimeout, addr, "greet", m.greeting(), &answer.Reached)
	return answer, err
}

// awaitSuccession returns the node's latest process, once this one may follow it. Silence at that one's address is no
// obstacle to a node that has the latest disk.
func (m *Member) awaitSuccession(ctx context.Context, found *cell.Map, id cell.NodeID) (cell.Process, error) {
	for attempt := 0; ; attempt++ {
		latest := m.askAboutProcess(ctx, found, id, true)
		err := m.checkSuccession(ctx, found, latest)
		if !errors.As(err, new(notYet)) {
			return latest, err
		}
		if latest.Boot.Disk() <= m.Boot().Disk() {
			return latest, nil
		}
		if attempt == 0 {
			m.log.Warn("waiting to start", "reason", err)
		}
		if !sleep(ctx, m.cfg.Policy.ReportInterval/2) {
			return latest, ctx.Err()
		}
	}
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
	for range processFiles { // Both files get their space while there is some.
		if err := m.saveProcesses(); err != nil {
			m.log.Warn("cannot save the list of processes", "error", err) // A node must start on a full disk.
			return
		}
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
	err := m.checkSuccession(ctx, current, latest)
	if err == nil && latest.Addr == m.cfg.Addr { // Otherwise two copies of a disk would restart each other for ever.
		err = m.checkOwnAddress(ctx, current)
	}
	if errors.Is(err, ErrMisconfigured) {
		return err
	}
	return fmt.Errorf("%w, at %s; if that one is gone for good, start this one again", ErrSuperseded, latest.Addr)
}
