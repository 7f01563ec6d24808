package deploy

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// mostNamed is how many missing nodes a line of progress names.
const mostNamed = 5

// A Startup turns nodes that have been started into a fleet that serves.
type Startup struct {
	Cells     []Cell // The directory, if there is one, comes last.
	Token     string
	Progress  func(string)
	IsFounded func(cell string) bool
	OnFounded func(cell string) error
}

// Run founds the cells that never were. It returns once every node is live, placement has settled and every span has its standby.
//
// The default table is laid out by the cells' sizes, so the directory is founded only when all of them are whole.
func (s Startup) Run(ctx context.Context) (adminapi.Status, error) {
	cells := slices.DeleteFunc(slices.Clone(s.Cells), Cell.isDirectory)
	directory := s.Cells[len(cells):]
	isNew := len(directory) > 0 && !s.IsFounded(directory[0].Name)
	err := s.Form(ctx, cells...)
	if err == nil {
		err = s.Form(ctx, directory...)
	}
	finder := adminapi.Finder{Addrs: Addrs(s.Cells...), Token: s.Token}
	if err == nil && len(directory) > 0 && (isNew || s.lacksTables(ctx, finder)) {
		err = s.createDefaultTable(ctx, finder, len(Addrs(cells...)))
	}
	if err != nil {
		return adminapi.Status{}, err
	}
	return finder.Await(ctx, adminapi.Settled(len(Addrs(cells...))), s.Progress)
}

// Form founds those of some cells that never were, and waits until all their nodes are live. It needs no directory.
func (s Startup) Form(ctx context.Context, cells ...Cell) error {
	for _, step := range []func(context.Context, Cell, adminapi.Finder, func(string)) error{s.found, awaitNodes} {
		for _, c := range cells {
			finder := adminapi.Finder{Addrs: Addrs(c), Token: s.Token, Scope: adminapi.OwnCell}
			if err := step(ctx, c, finder, func(line string) { s.Progress(c.Name + ": " + line) }); err != nil {
				return fmt.Errorf("%s: %w", c.Name, err)
			}
		}
	}
	return nil
}

func (s Startup) found(ctx context.Context, c Cell, finder adminapi.Finder, progress func(string)) error {
	if s.IsFounded(c.Name) {
		return nil
	}
	if err := adminapi.Retry(ctx, progress, func(ctx context.Context) error { return FoundOnce(ctx, finder) }); err != nil {
		return err
	}
	return s.OnFounded(c.Name)
}

// FoundOnce founds a cell unless some node knows of one. It always asks the
// first node, since asking another after a lost reply could found two.
func FoundOnce(ctx context.Context, finder adminapi.Finder) error {
	if _, _, err := finder.Find(ctx); err == nil {
		return nil
	}
	return adminapi.Client{Addr: finder.Addrs[0], Token: finder.Token}.Init(ctx)
}

func awaitNodes(ctx context.Context, c Cell, finder adminapi.Finder, progress func(string)) error {
	_, err := finder.Await(ctx, c.allLive, progress)
	return err
}

// allLive is an adminapi.Goal that names the nodes for which it waits.
func (c Cell) allLive(status adminapi.Status) (waitsFor string) {
	var missing []string
	for _, node := range c.Nodes {
		if !slices.ContainsFunc(status.Nodes, func(n adminapi.NodeStatus) bool { return n.Name == node.Name && n.State == adminapi.Live }) {
			missing = append(missing, node.Name)
		}
	}
	if len(missing) == 0 || !status.HasQuorum() {
		return adminapi.AllLive(len(c.Nodes))(status)
	}
	return fmt.Sprintf("waiting for %d of %d nodes, such as %s", len(missing), len(c.Nodes), strings.Join(missing[:min(mostNamed, len(missing))], ", "))
}

// lacksTables reports whether an earlier run may have been interrupted before it made the default table.
func (s Startup) lacksTables(ctx context.Context, finder adminapi.Finder) bool {
	var tables []adminapi.TableSpec
	err := adminapi.Retry(ctx, s.Progress, func(ctx context.Context) (err error) {
		tables, err = adminapi.Client{Addr: finder.Addrs[0], Token: s.Token}.Tables(ctx)
		return err
	})
	return err == nil && len(tables) == 0
}

// createDefaultTable begins the fleet once every cell has registered. A directory that replaces another has by then heard of the old fleet.
func (s Startup) createDefaultTable(ctx context.Context, finder adminapi.Finder, nodes int) error {
	registered := func(status adminapi.Status) string {
		if i := slices.IndexFunc(status.Cells, func(c adminapi.CellStatus) bool { return c.Duty == "" }); i >= 0 {
			return "waiting for " + status.Cells[i].Name + " to register"
		}
		return adminapi.AllLive(nodes)(status)
	}
	if _, err := finder.Await(ctx, registered, s.Progress); err != nil {
		return err
	}
	s.Progress("making the default table")
	return adminapi.Retry(ctx, s.Progress, func(ctx context.Context) error {
		err := adminapi.Client{Addr: finder.Addrs[0], Token: s.Token}.CreateTable(ctx, adminapi.TableSpec{Name: cell.DefaultTable, Replicas: replicas})
		if refusal, ok := errors.AsType[*adminapi.Error](err); ok && refusal.Code == "table_exists" {
			return nil // The old fleet's has been altered.
		}
		return err
	})
}
