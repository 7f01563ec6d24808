package membership

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/release"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

// enter returns once the plane has started: as the node that the folder names,
// as one that a cell has let in, or as a founder.
func (m *Member) enter(ctx context.Context) error {
	if m.givenUp != nil {
		return *m.givenUp
	}
	if cached, err := m.folder.cachedMap(); m.identity.Node != 0 && err == nil && cached.CellID == m.identity.CellID {
		if _, ok := cached.Node(m.identity.Node); !ok && !cached.WasRemoved(m.identity.Node) {
			return m.errJoinWasLost() // It takes such a map only from the controller.
		}
		return m.resume(ctx, cached)
	}
	began, logged := time.Now(), ""
	for {
		err := m.join(ctx, time.Since(began))
		if !errors.As(err, new(notYet)) {
			return err
		}
		if err.Error() != logged {
			logged = err.Error()
			m.log.Info("waiting to join a cell", "reason", logged)
		}
		if founded, err := m.awaitInit(ctx, min(50*time.Millisecond+time.Since(began)/20, m.cfg.Policy.ReportInterval/2)); founded || err != nil {
			return err
		}
	}
}

// A notYet says why a node has not joined, when waiting may cure it.
type notYet string

func (n notYet) Error() string { return string(n) }

// resume starts as the node that the folder names.
func (m *Member) resume(ctx context.Context, found *cell.Map) error {
	n, err := m.ownRow(found, m.identity.Node)
	if err != nil {
		return err
	}
	latest, err := m.awaitSuccession(ctx, found, n.ID)
	if err != nil {
		return err
	}
	if latest.Boot.Disk() > m.identity.Disk {
		m.log.Warn("this node has run on another data folder since it last ran on this one")
		if err := m.moveToNextDisk(latest); err != nil {
			return err
		}
		m.identity.Disk = m.Boot().Disk()
		if err := m.folder.saveIdentity(m.identity); err != nil {
			return err
		}
	}
	return m.start(n, found)
}

func (m *Member) ownRow(found *cell.Map, id cell.NodeID) (cell.Node, error) {
	n, ok := found.Node(id)
	switch {
	case found.WasRemoved(id):
		return n, fmt.Errorf("%w; to bring %s back as a new node, empty %s", ErrRemoved, m.cfg.Name, m.cfg.Dir)
	case !ok && m.Map() == nil:
		return n, notYet("the map that was found is older than this node")
	case n.Name != m.cfg.Name:
		return n, m.errJoinWasLost()
	}
	return n, nil
}

func (m *Member) errJoinWasLost() error {
	return fmt.Errorf("%w: the cell has gone back to before %s joined", errLostHistory, m.cfg.Name)
}

func (m *Member) start(n cell.Node, found *cell.Map) error {
	if n.Pool != m.cfg.Pool {
		m.log.Warn("the cell decides a member's pool, so --pool is ignored", "pool", n.Pool)
	}
	if err := m.adoptCellsFleet(fleetOf(found)); err != nil {
		return err
	}
	m.fixBoot(n.ID)
	m.self = n.ID
	if err := m.plane.Start(m.self, found, m.identity.Founding); err != nil {
		return err
	}
	m.current.Store(found)
	close(m.joined)
	m.log.Info("joined the cell", "cell", found.Name, "id", m.self)
	return nil
}

// join makes one attempt to get a map that has this node in it.
func (m *Member) join(ctx context.Context, waited time.Duration) error {
	var reason error = notYet("no join address is in cell " + m.cfg.Cell + "; if the cell is new, run `cellstone fleet up` or `cellstone cell init`")
	members, otherVersion := m.findMembers(ctx)
	if otherVersion {
		reason = notYet("a node at a join address runs another version. " + adminapi.UpgradeAdvice)
	}
	for _, g := range members {
		if err := g.Settings.check(m.cfg); err != nil {
			return err
		}
		if err := m.adoptCellsFleet(g.Fleet); err != nil {
			return err
		}
		request := joinRequest{Known: m.identity.Node != 0, Node: m.ownNode()}
		var d cell.Delta
		if err := m.peers.call(ctx, mapTimeout, g.Addr, inCell(g.CellID, "join"), request, &d); err != nil {
			reason = notYet(fmt.Sprintf("%s did not let this node in: %v", g.Name, err))
			continue
		}
		found := new(cell.Map).Apply(&d)
		forgetUnsharedTrust(found, g.TrustEpoch)
		if reason = m.accept(ctx, found, waited); !errors.As(reason, new(notYet)) {
			break
		}
	}
	return reason
}

func (m *Member) ownNode() cell.Node {
	return cell.Node{Name: m.cfg.Name, Addr: m.cfg.Addr, Domain: m.cfg.Domain, Pool: m.cfg.Pool, Machine: m.cfg.Machine, Boot: m.Boot()}
}

// findMembers returns the contacts that are in this node's cell, the best informed first. It also reports whether
// any contact runs another version.
func (m *Member) findMembers(ctx context.Context) (members []greeting, otherVersion bool) {
	var mismatch atomic.Bool
	greet := func(ctx context.Context, addr string) (greeting, error) {
		g, err := m.greet(ctx, addr)
		if failure, ok := errors.AsType[*adminapi.Error](err); ok && failure.Code == wire.RejectVersion {
			mismatch.Store(true)
		}
		return g, err
	}
	for g := range gather(ctx, m.peers.contacts(), greet) {
		if g.CellID != "" && g.Cell == m.cfg.Cell && g.CellID == cmp.Or(m.identity.CellID, g.CellID) {
			if members = append(members, g); g.Controller != 0 {
				break
			}
		}
	}
	slices.SortStableFunc(members, func(a, b greeting) int { return cmp.Compare(b.Version, a.Version) })
	return members, mismatch.Load()
}

// accept takes on the identity that a map gives this node's name.
func (m *Member) accept(ctx context.Context, found *cell.Map, waited time.Duration) error {
	if m.identity.Node != 0 { // Only the copy of the map was lost.
		if _, err := m.ownRow(found, m.identity.Node); errors.As(err, new(notYet)) {
			return err
		}
		if err := m.folder.saveMap(found); err != nil {
			return err
		}
		return m.resume(ctx, found)
	}
	n, ok := found.NodeNamed(m.cfg.Name)
	if !ok {
		return notYet("the metadata range does not answer, and only it can admit a new node")
	}
	if err := checkDomain(n.Domain, m.cfg); err != nil {
		return err
	}
	if n.Machine != m.cfg.Machine {
		return fmt.Errorf("%w: the cell knows %s as a node of machine %s; choose another --name, or remove that node", ErrMisconfigured, n.Name, n.MachineName())
	}
	if n.Boot == m.Boot() && n.Addr == m.cfg.Addr { // The row was made for this process.
		return m.become(n, found, false)
	}
	// A machine that is only paused or cut off is given the time to come back, since it cannot once it is replaced.
	latest := m.askAboutProcess(ctx, found, n.ID, false)
	err := m.checkVacant(ctx, found, latest.Addr)
	if errors.Is(err, ErrNameInUse) || err != nil && max(n.Silence, waited) < m.cfg.Policy.DeadAfter {
		return err
	}
	if err := m.moveToNextDisk(latest); err != nil {
		return err
	}
	return m.become(n, found, false)
}

// become saves the map before the identity, so an identity always has a map.
func (m *Member) become(n cell.Node, found *cell.Map, founder bool) error {
	m.identity = identity{
		CellID: found.CellID, Node: n.ID, Name: n.Name, Cell: found.Name, Domain: n.Domain,
		Disk: m.Boot().Disk(), cellSettings: settingsOf(found), Founding: founder,
	}
	if err := m.folder.saveMap(found); err != nil {
		return err
	}
	if err := m.folder.saveIdentity(m.identity); err != nil {
		return err
	}
	if founder && !found.InFleet { // A cell that stands alone is a new fleet. Any other takes its fleet's protocol.
		if err := m.Advance(release.Stage{Active: release.Newest}); err != nil {
			return err
		}
	}
	return m.start(n, found)
}

// checkVacant makes sure that no other process is this node at an address where
// one has been. The error is a notYet if that address is silent.
func (m *Member) checkVacant(ctx context.Context, found *cell.Map, addr string) error {
	if addr == m.cfg.Addr {
		return nil
	}
	g, err := m.greet(ctx, addr)
	switch {
	case os.IsTimeout(err) || ctx.Err() != nil || errors.Is(err, syscall.EHOSTUNREACH) || errors.Is(err, syscall.ENETUNREACH):
		return notYet(fmt.Sprintf("%s may still be running at %s; waiting until it is found dead", m.cfg.Name, addr))
	case err == nil && m.isNamesake(g, found):
		return m.errRunningAt(addr)
	}
	return nil
}

// isNamesake reports whether a greeting is from another process that is, or wants to be, this node.
func (m *Member) isNamesake(g greeting, found *cell.Map) bool {
	return g.Instance != m.instance && g.Name == m.cfg.Name && g.Cell == found.Name && cmp.Or(g.CellID, found.CellID) == found.CellID
}

func (m *Member) errRunningAt(addr string) error {
	return fmt.Errorf("%w: %s is running at %s; stop that process, or choose another --name", ErrNameInUse, m.cfg.Name, addr)
}

type joinRequest struct {
	Node  cell.Node `json:"node"`
	Known bool      `json:"known,omitempty"` // It has an ID, and wants only the map.
}

// answerJoin returns the whole map, after asking the controller to admit the node.
// Without a controller it returns the cached map, in which a node that has lost its
// disk finds its ID again. The metadata range may be waiting for that very node.
func (m *Member) answerJoin(ctx context.Context, req joinRequest) (*cell.Delta, error) {
	if !req.Known {
		var d *cell.Delta
		err := m.askController(ctx, briefly, "admit", admitRequest{Node: req.Node, Version: m.Map().Version}, &d)
		if kindOf(err) == adminapi.Invalid {
			return nil, err
		}
		m.learn(d)
	}
	if _, ok := m.Map().NodeNamed(req.Node.Name); !ok && !req.Known {
		return nil, errNoController
	}
	return m.Map().Since(0), nil
}
