package controller

import (
	"fmt"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/control/placement"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/model/percell"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// The methods in this file return a delta to write, nil if the map is as asked
// already, or an *adminapi.Error.

// Admit gives a new node an ID. A node whose name is known has one already.
func (c *Core) Admit(n cell.Node) (*cell.Delta, error) {
	if n.Name == "" || n.Addr == "" || n.Domain == "" || n.Pool == "" {
		return nil, adminapi.Errorf(adminapi.Invalid, "bad_request", "a node needs a name, an address, a domain and a pool")
	}
	if _, known := c.m.NodeNamed(n.Name); known {
		return nil, nil
	}
	if i := slices.IndexFunc(c.m.Nodes, func(other cell.Node) bool { return other.MachineName() == n.MachineName() }); i >= 0 && c.m.Nodes[i].Domain != n.Domain {
		return nil, adminapi.Errorf(adminapi.Invalid, "bad_request", "%s shares a machine with %s, which is in domain %s and not %s",
			n.Name, c.m.Nodes[i].Name, c.m.Nodes[i].Domain, n.Domain)
	}
	d := c.m.Next()
	d.Rows.Ledger.LastNode = c.lastNodeID() + 1
	d.PutNode(cell.Node{ID: d.Rows.Ledger.LastNode, Name: n.Name, Addr: n.Addr, Domain: n.Domain, Pool: n.Pool, Machine: n.Machine, Boot: n.Boot})
	return d, nil
}

// JoinFleet records the ID of the cell's fleet, unless the map has one.
func (c *Core) JoinFleet(id string) *cell.Delta {
	if c.m.Ledger.Fleet != "" {
		return nil
	}
	d := c.m.Next()
	d.Rows.Ledger.Fleet = id
	return d
}

// SetClockSecret records the secret with which the cell signs its clocks, unless the map has one.
func (c *Core) SetClockSecret(secret string) *cell.Delta {
	if c.m.Ledger.ClockSecret != "" {
		return nil
	}
	d := c.m.Next()
	d.Rows.Ledger.ClockSecret = secret
	return d
}

// CreateTable lays a new table out over the live nodes.
func (c *Core) CreateTable(now time.Time, spec adminapi.TableSpec) (*cell.Delta, error) {
	if err := spec.Check(); err != nil {
		return nil, err
	}
	if slices.ContainsFunc(c.m.TablesNamed(spec.Name), func(name string) bool { return (name != spec.Name) != spec.PerCell }) {
		return nil, spec.ErrOtherKind()
	}
	if spec.PerCell {
		spec.Name, spec.RestoredCells = percell.Part(spec.Name, c.m.Name), ""
	}
	return c.EnsureTable(now, spec)
}

// EnsureTable is CreateTable for a spec that has been checked, which may be one of an inventory's.
func (c *Core) EnsureTable(now time.Time, spec adminapi.TableSpec) (*cell.Delta, error) {
	existing, exists := c.m.Table(spec.Name)
	switch {
	case c.policy.InFleet:
		return nil, adminapi.Errorf(adminapi.Invalid, "in_fleet", "cell %s is part of a fleet, whose directory makes its tables", c.m.Name)
	case spec.RestoreRun != 0 && spec.RestoreRun < c.m.Ledger.LeastRestoreRun:
		return nil, adminapi.ErrRunOvertaken
	case c.dropping(spec.Name) >= 0:
		return nil, adminapi.ErrBeingDropped(spec.Name)
	case exists && existing.Feed.Retention != spec.Feed.Duration():
		return nil, adminapi.Errorf(adminapi.Refused, "table_exists", "table %s exists already, with another feed; see `cellstone table alter`", spec.Name)
	case exists && existing.Replicas == spec.Replicas:
		return nil, nil
	case exists:
		return nil, adminapi.Errorf(adminapi.Refused, "table_exists", "table %s exists already, with %d replicas", spec.Name, existing.Replicas)
	case spec.Name == cell.DefaultTable && spec.Replicas != 3:
		return nil, adminapi.Errorf(adminapi.Refused, "table_exists", "table %s always has 3 replicas", spec.Name)
	}
	return c.layOut(now, spec)
}

func (c *Core) layOut(now time.Time, spec adminapi.TableSpec) (*cell.Delta, error) {
	table := cell.Table{
		ID: c.newTableID(now, spec.Name), Name: spec.Name, Replicas: spec.Replicas,
		Shards: spec.Shards, Keep: spec.Keep.Duration(), Owners: spec.Owners, RestoredCells: spec.RestoredCells,
		Feed: spec.FirstFeed(kv.TimestampOf(now)),
	}
	ranges, err := placement.Layout(c.view(now), c.policy, table, c.lastRangeID()+1)
	return c.addTable(now, table, ranges, err)
}

func (c *Core) addTable(now time.Time, table cell.Table, ranges []cell.Range, err error) (*cell.Delta, error) {
	if err != nil {
		return nil, adminapi.Errorf(adminapi.Refused, "too_few_domains", "%d replicas need %[1]d checkout nodes in at least 3 domains, with no majority in one, and most of them live; add nodes and try again", table.Replicas)
	}
	// Until then, one lost disk could take with it the only record of the table.
	if len(c.m.Group().With(cell.Voter)) < 3 || !c.health.informed(now) || !c.knowsOwnTerm() {
		return nil, errNotReady
	}
	if slices.ContainsFunc(ranges, func(r cell.Range) bool { return c.needsUnrecordedProcess(now, r) }) {
		return nil, errNotReady
	}
	d := c.m.Next()
	table.FirstRange = c.lastRangeID() + 1
	d.PutTable(table)
	for _, r := range ranges {
		d.PutRange(cell.Placement{Range: r, Leader: r.Replicas[0].ID.Node()})
	}
	d.Rows.Ledger.LastRange = c.lastRangeID() + cell.RangeID(len(ranges))
	return d, nil
}

// needsUnrecordedProcess reports whether a new range lacks a node, and has another whose restart the map has yet to
// show. That one could not tell that it is the range's first holder, and would wait for the missing node.
func (c *Core) needsUnrecordedProcess(now time.Time, r cell.Range) bool {
	isAway := func(id cell.NodeID) bool { return !c.health.of(now, id).Live() }
	isUnrecorded := func(id cell.NodeID) bool {
		n, _ := c.m.Node(id)
		return c.reports[id] != nil && c.reports[id].Boot > n.Boot
	}
	voters := nodesOf(r.Voters())
	return slices.ContainsFunc(voters, isAway) && slices.ContainsFunc(voters, isUnrecorded)
}

var errNotReady = adminapi.Errorf(adminapi.Refused, adminapi.CodeNotReady, "the metadata range is still forming; try again in a moment")

// firstTable creates the default table once nodes have stopped joining, so that
// a cell that starts all at once has nothing to move.
func (c *Core) firstTable(now time.Time) *cell.Delta {
	if _, exists := c.m.Table(cell.DefaultTable); exists || c.policy.InFleet || now.Sub(c.lastJoin) < c.policy.ReportInterval {
		return nil
	}
	d, _ := c.layOut(now, adminapi.TableSpec{Name: cell.DefaultTable, Replicas: 3}) // Status says what it waits for.
	return d
}

func (c *Core) nodeNamed(name string) (cell.Node, error) {
	n, ok := c.m.NodeNamed(name)
	if !ok {
		return n, adminapi.Errorf(adminapi.NotFound, "unknown_node", "cell %s has no node named %q", c.m.Name, name)
	}
	return n, nil
}

// Drain marks a node to be emptied, or takes the mark off.
func (c *Core) Drain(req adminapi.DrainRequest) (*cell.Delta, error) {
	n, err := c.nodeNamed(req.Node)
	if err != nil || n.Draining == !req.Cancel {
		return nil, err
	}
	if other, found := c.lastNodeBehind(n, func(other cell.Node) bool { return !other.Draining }); found && !req.Cancel {
		return nil, adminapi.Errorf(adminapi.Refused, codeSharedMachine, "%s runs on the same machine, and would stop with %s; run `cellstone node drain %[1]s` first", other, n.Name)
	}
	n.Draining = !req.Cancel
	d := c.m.Next()
	d.PutNode(n)
	return d, nil
}

const codeSharedMachine = "shared_machine"

// lastNodeBehind returns the last that matches of the other nodes that a machine's first one runs.
func (c *Core) lastNodeBehind(first cell.Node, match func(cell.Node) bool) (name string, found bool) {
	for _, other := range slices.Backward(c.m.Nodes) {
		if other.Machine == first.Name && match(other) {
			return other.Name, true
		}
	}
	return "", false
}

// Remove forgets a node that holds nothing. Its name is free again; its ID is not.
func (c *Core) Remove(now time.Time, req adminapi.RemoveRequest) (*cell.Delta, error) {
	n, err := c.nodeNamed(req.Node)
	if err != nil {
		return nil, err
	}
	if other, found := c.lastNodeBehind(n, func(cell.Node) bool { return true }); found && c.health.of(now, n.ID).Live() {
		return nil, adminapi.Errorf(adminapi.Refused, codeSharedMachine, "%s runs on the same machine, and would stop with %s; drain and remove it first", other, n.Name)
	}
	held := 0
	for _, w := range c.ranges.byID {
		if _, holds := w.newest.ReplicaOn(n.ID); holds {
			held++
		}
	}
	if held > 0 || c.planner.Receiving(n.ID) {
		return nil, adminapi.Errorf(adminapi.Refused, "node_has_replicas", "%s holds %s; run `cellstone node drain %[1]s` first", n.Name, counted(max(held, 1), "replica"))
	}
	if err := c.checkNothingIsKept(now, n, req.AcceptLoss); err != nil {
		return nil, err
	}
	d := c.m.Next()
	d.RemoveNode(n)
	sharesDomain := func(other cell.Node) bool { return other.ID != n.ID && other.Domain == n.Domain }
	if c.m.Ledger.Maintenance.Domain == n.Domain && !slices.ContainsFunc(c.m.Nodes, sharesDomain) {
		d.Rows.Ledger.Maintenance = cell.Maintenance{} // It would excuse nobody, and block every other.
	}
	return d, nil
}

// Maintain starts, extends or ends the maintenance of a domain.
func (c *Core) Maintain(now time.Time, req adminapi.MaintenanceRequest) (*cell.Delta, error) {
	present := c.m.Ledger.Maintenance
	date := c.date(now)
	other := present.Active(date) && present.Domain != req.Domain
	switch {
	case req.For < 0:
		return nil, adminapi.Errorf(adminapi.Invalid, "bad_request", "maintenance cannot last %v", req.For)
	case !slices.ContainsFunc(c.m.Nodes, func(n cell.Node) bool { return n.Domain == req.Domain }):
		return nil, adminapi.Errorf(adminapi.NotFound, "unknown_domain", "cell %s has no node in domain %q", c.m.Name, req.Domain)
	case req.For == 0 && (other || !present.Active(date)):
		return nil, nil
	case other:
		return nil, adminapi.Errorf(adminapi.Refused, "maintenance_in_progress", "domain %s is under maintenance for another %v, and ranges cannot spare two domains; end that first",
			present.Domain, present.Until.Sub(date).Round(time.Second))
	}
	d := c.m.Next()
	d.Rows.Ledger.Maintenance = cell.Maintenance{}
	if req.For > 0 {
		d.Rows.Ledger.Maintenance = cell.Maintenance{Domain: req.Domain, Until: date.Add(req.For).UTC()}
	}
	return d, nil
}

// Serves reports whether every range of a table has started.
func (c *Core) Serves(name string) bool {
	table, ok := c.m.Table(name)
	return ok && !slices.ContainsFunc(c.m.Ranges, func(p cell.Placement) bool { return p.Bounds.Table == table.ID && !p.Started })
}

func counted(n int, noun string) string {
	if n == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", n, noun)
}
