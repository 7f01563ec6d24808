package client

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

// layoutLifetime is how long a client in use may take to notice a new cell by itself. A cart's id that names one makes it ask at once.
const layoutLifetime = 30 * time.Second

// stalledLayoutLifetime takes its place while writes that wait for a standby fail.
const stalledLayoutLifetime = time.Second

// An inventoryState is what all of a client's calls to one inventory share. There is none until a node has described the
// inventory, so names that do not exist take no memory.
type inventoryState struct {
	name     string
	router   *router
	tables   map[inventory.Table]*Table
	protocol *inventory.Inventory

	described atomic.Pointer[wire.Inventory]
	askedAt   atomic.Int64 // When a node was last asked for that, as an inventoryDriver.Now.

	backgroundCalls chan struct{} // It has an element for each.
	cells           cellChooser
	silentCells     silentCells
	cellChecks      singleflight.Group // See isDead.
}

// begin returns the driver for one call. If the call names a cell that the client has not heard of, it confirms the layout first.
func (inv *Inventory) begin(ctx context.Context, cell string) (*inventoryDriver, error) {
	c := inv.client
	d := &inventoryDriver{ctx: ctx, deadline: time.Now().Add(c.router.timeout)}
	if deadline, ok := ctx.Deadline(); ok {
		d.deadline = deadline
	}
	state, known := c.inventories.Load(inv.name)
	if !known {
		described, err := c.router.describeInventory(ctx, inv.name)
		if err != nil {
			return nil, err
		}
		state, _ = c.inventories.LoadOrStore(inv.name, c.newInventoryState(inv.name, described))
	}
	s := state.(*inventoryState)
	d.state = s
	if cell != "" && !slices.Contains(s.described.Load().Cells, cell) {
		return d, d.confirmCell(cell)
	}
	s.refreshIfOlder(layoutLifetime)
	return d, nil
}

// confirmCell returns nil once the layout has a cell, or is right not to. A node that is cut off serves for a while with an old map.
func (d *inventoryDriver) confirmCell(cell string) error {
	if err := d.confirmLayout(); err != nil {
		return err
	}
	described := d.state.described.Load()
	if len(described.Regions) == 0 || slices.Contains(described.Cells, cell) {
		return nil
	}
	if err := d.state.protocol.CheckNoSuchCell(d, cell); err != nil {
		return d.explain(err)
	}
	return nil
}

// refreshIfOlder asks for the layout in the background. If that fails, the cells that are known go on serving.
func (s *inventoryState) refreshIfOlder(age time.Duration) {
	if now, last := int64(time.Since(s.router.created)), s.askedAt.Load(); now-last > int64(age) && s.askedAt.CompareAndSwap(last, now) {
		go s.refresh(context.Background())
	}
}

func (c *Client) newInventoryState(name string, described *wire.Inventory) *inventoryState {
	s := &inventoryState{name: name, router: c.router, tables: map[inventory.Table]*Table{}, backgroundCalls: make(chan struct{}, maxBackgroundCalls)}
	for _, table := range []inventory.Table{inventory.Items, inventory.Carts, inventory.Archive} {
		s.tables[table] = c.Table(table.Name(name))
	}
	s.protocol = inventory.New(s.layout)
	s.described.Store(described)
	s.askedAt.Store(int64(time.Since(c.router.created)))
	s.cells.init(s.rankCells(), s.probeCell)
	return s
}

func (s *inventoryState) layout() inventory.Layout { return layoutOf(s.described.Load()) }

// layoutOf gives any Keep, since a client archives nothing.
func layoutOf(described *wire.Inventory) inventory.Layout {
	return inventory.Layout{
		Cells: described.Cells, ShardsPerCell: described.Shards, Keep: inventory.DefaultKeep,
		NoStandby: described.NoStandby, Durable: described.Durable, Kept: described.Kept, Restored: described.Restored, Owners: described.Owners,
	}
}

func (s *inventoryState) refresh(ctx context.Context) error {
	described, err := s.router.describeInventory(ctx, s.name)
	if err == nil {
		s.described.Store(described)
	}
	return err
}

// backgroundDriver is for work that outlives its caller. Closing the client ends that work, since its commands are then rejected.
func (s *inventoryState) backgroundDriver(timeout time.Duration) *inventoryDriver {
	return &inventoryDriver{state: s, ctx: context.Background(), deadline: time.Now().Add(timeout)}
}

// describeInventory asks a node for an inventory's layout. It also finds out which cell the client was pointed at.
func (r *router) describeInventory(ctx context.Context, name string) (described *wire.Inventory, err error) {
	q := r.newInventoryQuery(inventory.Carts.Name(name))
	began := time.Now()
	err = r.poll(ctx, q.news, func(now time.Time) (done bool, err error) {
		identified := r.identifyFirstAddress(q.lookup, now.Sub(began), now)
		described = r.table(q.lookup.table).inventory
		switch answered := !q.firstAnswer.IsZero(); {
		case answered && described != nil:
			return identified, nil
		case answered || q.noTable:
			return false, reason{code: codeUnknownInventory, message: fmt.Sprintf("there is no inventory %q", name)}.as(ErrInvalid)
		case identified:
			q.askCell(r.nodes.seeds, now)
		}
		return false, nil
	})
	return described, err
}

// identifyFirstAddress asks the configured addresses in order, until it comes to one whose cell is known. It reports whether
// that is over, because every address before that one has failed or has had its time.
func (r *router) identifyFirstAddress(l lookup, waited time.Duration, now time.Time) (over bool) {
	for i, addr := range r.addrs {
		seed := r.nodes.seeds.byAddr[addr]
		if seed == nil || r.nodes.cellAt(addr) != nil {
			break
		}
		r.ask(seed, l, now)
		if seed.failingSince.IsZero() && waited < probeHeadStart+time.Duration(i)*minWidenInterval {
			return false
		}
	}
	return true
}

// cellAt returns the cell that has a node at an address, or nil if none is known to.
func (s *nodeSet) cellAt(addr string) *cellState {
	for _, c := range slices.Backward(s.cells[1:]) {
		if c.byAddr[addr] != nil {
			return c
		}
	}
	return nil
}

// learnInventory keeps a node's description, unless it makes no sense or is older. An inventory only ever gains cells.
func (t *tableState) learnInventory(described *wire.Inventory) {
	if described != nil && layoutOf(described).Validate() == nil && (t.inventory == nil || len(described.Cells) >= len(t.inventory.Cells)) {
		t.inventory = described
	}
}
