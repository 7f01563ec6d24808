package membership

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cellstone/cellstone/internal/control/controller"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
)

// A fleetBinding ties a data folder to one fleet for life.
//
// Two fleets can share a secret or an authority, and then one wrong --directory would merge their maps and their tokens
// (journal 706). So nodes name their fleet on each connection, and refuse any other. A folder is bound to the first fleet
// that it takes anything from. That is usually its cell's, but a new node fetches tokens before it has joined a cell. If
// those came from another fleet, it must not join, because it would pass them on.
type fleetBinding struct {
	binding sync.Mutex             // Held while the ID is saved, which readers must not wait for.
	bound   atomic.Pointer[string] // Nil until the folder is bound.
	mapped  atomic.Pointer[string] // From the fleet's map. Nil until that has an ID.
}

func valueOf(p *atomic.Pointer[string]) string { return *cmp.Or(p.Load(), new(string)) }

// fleetOf returns the fleet that a cell's map names, or "". A cell that stands alone is a fleet of its own.
func fleetOf(m *cell.Map) string {
	switch {
	case m == nil:
		return ""
	case !m.InFleet:
		return "alone-" + m.CellID
	}
	return m.Ledger.Fleet
}

// FleetID returns the ID of this node's fleet, or "" if it has yet to learn it. It never blocks.
func (m *Member) FleetID() string { return cmp.Or(valueOf(&m.fleet.bound), m.fleetInMaps()) }

func (m *Member) fleetInMaps() string { return cmp.Or(fleetOf(m.Map()), valueOf(&m.fleet.mapped)) }

// NoteFleetMap takes the fleet's ID and protocol, and the cell's last trust, from a map that this node's cell has stored.
// It never blocks.
func (m *Member) NoteFleetMap(fleetMap *fleet.Map) {
	if fleetMap != nil && fleetMap.Fleet != "" {
		m.fleet.mapped.CompareAndSwap(nil, new(fleetMap.Fleet))
		m.noteFleetProtocol(fleetMap.Protocol)
	}
	if c, ok := fleetMap.Cell(m.cfg.Cell); ok && m.Map() != nil && c.CellID == m.Map().CellID {
		m.noteTrustEpoch(c.TrustEpoch)
	}
}

var errOtherFleet = errors.New("that node is in another fleet")

// AdoptFleet fails if this node is in another fleet than id. Otherwise it binds the folder to id, unless that is empty.
func (m *Member) AdoptFleet(id string) error {
	if id == "" || id == valueOf(&m.fleet.bound) {
		return nil
	}
	m.fleet.binding.Lock()
	defer m.fleet.binding.Unlock()
	if id != cmp.Or(m.FleetID(), id) {
		return errOtherFleet
	}
	if m.fleet.bound.CompareAndSwap(nil, &id) {
		if err := m.folder.write(fleetIDFile, id); err != nil {
			m.log.Warn("cannot save the fleet's ID", "error", err) // The cell's map has it too.
		}
	}
	return nil
}

// loadFleetID reads the folder's binding. A node that lacks it is bound again by its cell's map, as it starts.
func (m *Member) loadFleetID() {
	var id string
	switch err := m.folder.read(fleetIDFile, &id); {
	case err == nil:
		m.fleet.bound.Store(&id)
	case !errors.Is(err, fs.ErrNotExist):
		m.log.Warn("cannot read the fleet's ID, and will take it from the cell's map", "file", fleetIDFile)
	}
}

// adoptCellsFleet binds the folder to the fleet that this node's own cell is in.
func (m *Member) adoptCellsFleet(id string) error {
	if m.AdoptFleet(id) != nil {
		return fmt.Errorf("%w: %s has taken tokens from another fleet than that of cell %s; correct --directory and --join, and empty that folder",
			ErrMisconfigured, m.cfg.Dir, m.cfg.Cell)
	}
	return nil
}

// settleFleet waits until the cell's map names its fleet, and puts the name there if the cell controller runs here.
// The nodes that join later then know their fleet before they call any directory.
func (m *Member) settleFleet(ctx context.Context) error {
	for {
		recorded, id := fleetOf(m.Map()) != "", m.fleetInMaps()
		if err := m.adoptCellsFleet(id); err != nil || recorded {
			return err
		}
		if s := m.cellController.Load(); s != nil && id != "" {
			// If this fails, the next round tries again.
			_ = s.Request(ctx, func(c *controller.Core, _ time.Time) (*cell.Delta, error) { return c.JoinFleet(id), nil })
		}
		if !sleep(ctx, m.cfg.Policy.ReportInterval/4) {
			return nil
		}
	}
}

// checkDirectory fails if --directory leads to another fleet. Connections there are refused in any case, so this only
// tells the operator at once. It takes a majority of the addresses, because a few may have passed to other machines.
func (m *Member) checkDirectory(ctx context.Context) error {
	ours, addrs := m.FleetID(), slices.Compact(slices.Sorted(slices.Values(m.cfg.Directory)))
	if ours == "" || m.cfg.Cell == fleet.DirectoryCell {
		return nil
	}
	const timeout = 10 * time.Second // The directory may be regions away, and nothing waits for this.
	ask := func(ctx context.Context, addr string) (g greeting, err error) {
		err = m.peers.call(ctx, timeout, addr, "greet", m.greeting(), &g)
		return g, err
	}
	foreign := 0
	for g := range gather(ctx, addrs, ask) {
		if g.Fleet == ours {
			return nil
		}
		if g.Fleet != "" {
			foreign++
		}
	}
	if 2*foreign > len(addrs) {
		return fmt.Errorf("%w: --directory leads to another fleet than that of cell %s; correct it", ErrMisconfigured, m.cfg.Cell)
	}
	return nil
}
