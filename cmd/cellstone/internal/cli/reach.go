package cli

import (
	"cmp"
	"context"
	"errors"
	"net"
	"slices"
	"strings"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/lab/localfleet"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// localFleet returns the fleet that requests go to, or nil if --addr names one.
func (a *app) localFleet() (*localfleet.Fleet, error) {
	if len(a.addrs) > 0 {
		return nil, nil
	}
	return localfleet.Open(a.dir)
}

// finder returns the addresses and the token of the fleet that requests go to.
func (a *app) finder() (finder adminapi.Finder, err error) {
	fleet, err := a.localFleet()
	if err != nil {
		return finder, err
	}
	if fleet != nil {
		finder, err = fleet.Finder()
		if err == nil && !fleet.IsUp() {
			err = fail(exitRefused, "fleet_down", "the local fleet in %s is down", fleet.Dir()).advise("Start it with `cellstone dev up`.")
		}
	}
	for _, addr := range a.addrs {
		addr = strings.TrimSuffix(strings.TrimPrefix(strings.TrimPrefix(strings.TrimSpace(addr), "http://"), "https://"), "/")
		if _, _, err := net.SplitHostPort(addr); err != nil {
			return finder, badUsage("the address %q is not a host:port", addr)
		}
		finder.Addrs = append(finder.Addrs, addr)
	}
	finder.Token = strings.TrimSpace(cmp.Or(a.token, finder.Token)) // A shell leaves the carriage return of a file from Windows.
	return finder, err
}

// connect returns a client whose calls are bounded by --timeout.
func (a *app) connect() (*client.Client, error) {
	finder, err := a.finder()
	if err != nil {
		return nil, err
	}
	return client.New(client.Config{Addrs: finder.Addrs, Token: finder.Token, Timeout: cmp.Or(a.timeout, defaultTimeout)})
}

// A contact is a node that answers, and the status of its own cell.
type contact struct {
	adminapi.Client
	status adminapi.Status
}

func (c contact) cell() string { return c.status.Cells[0].Name }

// fleetStatus asks for more only if there is more.
func (c contact) fleetStatus(ctx context.Context) (adminapi.Status, error) {
	if c.status.Directory == nil {
		return c.status, nil
	}
	status, err := c.Status(ctx)
	return status, unanswered(exitRefused, err)
}

// inCell finds a node that answers in one cell of a fleet.
func (c contact) inCell(ctx context.Context, fleet adminapi.Status, name string) (contact, error) {
	if name == c.cell() {
		return c, nil
	}
	finder := adminapi.Finder{Token: c.Token, Scope: adminapi.OwnCell}
	for _, n := range fleet.AllNodes() {
		if n.Cell == name && n.State == adminapi.Live {
			finder.Addrs = append(finder.Addrs, n.Addr)
		}
	}
	if len(finder.Addrs) == 0 {
		return c, fail(exitRefused, adminapi.CodeCellUnreachable, "no node of %s answers", name)
	}
	node, status, err := finder.Find(ctx)
	if err == nil && status.Cells[0].Name != name { // Addresses get reused.
		return c, fail(exitRefused, adminapi.CodeCellUnreachable, "a node of %s answers at %s, where one of %s was", status.Cells[0].Name, node.Addr, name)
	}
	return contact{node, status}, unanswered(exitRefused, err)
}

// otherThan avoids one node of the contact's cell, if another answers. A node that is being
// removed leaves it to gossip to shut it out, and may be the last that should be trusted.
func (c contact) otherThan(ctx context.Context, name string) adminapi.Client {
	avoided, _ := findNode(c.status, name)
	if avoided.Addr != c.Addr {
		return c.Client
	}
	finder := adminapi.Finder{Token: c.Token, Scope: adminapi.OwnCell}
	for _, n := range c.status.AllNodes() {
		if n.Cell == avoided.Cell && n.Name != name && n.State == adminapi.Live {
			finder.Addrs = append(finder.Addrs, n.Addr)
		}
	}
	if other, _, err := finder.Find(ctx); err == nil {
		return other
	}
	return c.Client
}

// askCellOf is ask for a call that only one cell can take: the one that has
// matching nodes. If none has, any cell can say so, unless some cell is silent.
func (a *app) askCellOf(ctx context.Context, kind, name string, match func(adminapi.NodeStatus) bool, call func(context.Context, contact) error) error {
	return a.ask(ctx, func(ctx context.Context, node contact) error {
		fleet, err := node.fleetStatus(ctx)
		if err != nil {
			return err
		}
		cellName, err := cellWith(fleet, kind, name, match)
		if err != nil {
			return err
		}
		if cellName != "" {
			node, err = node.inCell(ctx, fleet, cellName)
		} else if silent := silentCells(fleet); len(silent) > 0 {
			err = fail(exitRefused, adminapi.CodeCellUnreachable, "no cell that answers has a %s named %q, and no answer came from %s",
				kind, name, strings.Join(silent, ", "))
		}
		if err != nil {
			return err
		}
		return call(ctx, node)
	})
}

// silentCells returns the cells that may have nodes which a status does not list: what it has of them is only their last
// answer, if any. It leaves out those that were failed over, which may never answer again.
func silentCells(status adminapi.Status) (names []string) {
	for _, c := range status.Cells {
		if c.Silent && c.Duty != string(fleet.Failed) {
			names = append(names, c.Name)
		}
	}
	return names
}

// askAbout is askCellOf for a call about one node, which is given as NODE or CELL/NODE.
func (a *app) askAbout(ctx context.Context, name string, call func(context.Context, contact) error) error {
	return a.askCellOf(ctx, "node", name, named(name), call)
}

// named matches the nodes that NODE or CELL/NODE may mean.
func named(name string) func(adminapi.NodeStatus) bool {
	return func(n adminapi.NodeStatus) bool { return n.Name == name || n.FullName() == name }
}

// ownName returns the name by which the contact's cell knows NODE or CELL/NODE.
func (c contact) ownName(name string) string {
	node, _ := findNode(c.status, name)
	return cmp.Or(node.Name, name)
}

// cellWith returns the cell that has matching nodes, or "". It fails if several have.
func cellWith(status adminapi.Status, kind, name string, match func(adminapi.NodeStatus) bool) (string, error) {
	var cells []string
	for _, n := range status.AllNodes() {
		if match(n) && !slices.Contains(cells, n.Cell) {
			cells = append(cells, n.Cell)
		}
	}
	if len(cells) > 1 {
		return "", adminapi.Errorf(adminapi.Invalid, "bad_usage", "several cells have a %s named %q: %s", kind, name, strings.Join(cells, ", ")).
			Advise("Say which is meant, as in %s/%s.", cells[0], name)
	}
	return cmp.Or(cells...), nil
}

// ask finds a node that answers and passes it to call, all within --timeout.
func (a *app) ask(ctx context.Context, call func(context.Context, contact) error) error {
	finder, err := a.finder()
	if err != nil {
		return err
	}
	ctx, cancel := a.within(ctx, defaultTimeout)
	defer cancel()
	finder.Scope = adminapi.CellAndDirectory
	node, status, err := finder.Find(ctx)
	if err != nil {
		return unanswered(exitRefused, err)
	}
	return unanswered(exitUnknown, call(ctx, contact{node, status}))
}

// neverSent reports whether an admin call failed before it had a connection.
func neverSent(err error) bool {
	op, ok := errors.AsType[*net.OpError](err)
	return ok && op.Op == "dial"
}

// unanswered classifies the error of an admin call. Without the node's own word,
// only the caller knows whether anything can have changed.
func unanswered(exit int, err error) error {
	if err == nil {
		return nil
	}
	transport, ok := errors.AsType[net.Error](err)
	if !ok {
		return err
	}
	code := "unreachable"
	if errors.Is(err, context.Canceled) {
		code = "canceled"
	}
	return fail(exit, code, "no answer came: %v", cmp.Or[error](errors.Unwrap(transport), transport))
}
