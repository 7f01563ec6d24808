package localfleet

import (
	"context"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// settle waits for the nodes to become a fleet that serves. It holds no lock, so
// the fleet can be taken down meanwhile.
func (f *Fleet) settle(ctx context.Context, nodes []Node, progress func(string)) error {
	if err := awaitListening(nodes); err != nil {
		return err
	}
	ctx, stop := untilDeath(ctx, nodes)
	defer stop()
	if err := f.foundAll(ctx, progress); err != nil {
		return err
	}
	// The fleet's status cannot tell that some of the directory's nodes have yet to join.
	if directory := inCell(nodes, fleet.DirectoryCell); len(directory) > 0 {
		if err := f.awaitCell(ctx, directory, progress); err != nil {
			return err
		}
	}
	members := slices.DeleteFunc(slices.Clone(nodes), Node.InDirectory)
	finder := adminapi.Finder{Addrs: addrsOf(nodes), Token: f.token}
	_, err := finder.Await(ctx, adminapi.Settled(len(members)), progress)
	return err
}

// foundAll founds the cells that never were.
func (f *Fleet) foundAll(ctx context.Context, progress func(string)) error {
	s, err := f.load()
	if err != nil {
		return err
	}
	for _, name := range s.Unfounded {
		if nodes := inCell(s.Nodes, name); len(nodes) > 0 {
			if err := f.found(ctx, nodes[0], progress); err != nil {
				return err
			}
		}
	}
	if slices.Contains(s.Unfounded, fleet.DirectoryCell) {
		return f.hurryTable(ctx, s.Nodes, progress)
	}
	return nil
}

func (f *Fleet) found(ctx context.Context, first Node, progress func(string)) error {
	if err := adminapi.Retry(ctx, progress, adminapi.Client{Addr: first.Addr, Token: f.token}.Init); err != nil {
		return err
	}
	return f.update(func(s *state) error {
		s.Unfounded = slices.DeleteFunc(s.Unfounded, func(name string) bool { return name == first.Cell })
		return nil
	})
}

// hurryTable asks for the default table as soon as every cell has registered. The
// directory would make it anyway, but cannot know that no more cells are coming.
func (f *Fleet) hurryTable(ctx context.Context, nodes []Node, progress func(string)) error {
	members := slices.DeleteFunc(slices.Clone(nodes), Node.InDirectory)
	registered := func(s adminapi.Status) string {
		if i := slices.IndexFunc(s.Cells, func(c adminapi.CellStatus) bool { return c.Duty == "" }); i >= 0 {
			return "waiting for " + s.Cells[i].Name + " to register"
		}
		return adminapi.AllLive(len(members))(s)
	}
	if _, err := (adminapi.Finder{Addrs: addrsOf(nodes), Token: f.token}).Await(ctx, registered, progress); err != nil {
		return err
	}
	progress("making the default table")
	return adminapi.Retry(ctx, progress, func(ctx context.Context) error {
		return adminapi.Client{Addr: nodes[0].Addr, Token: f.token}.CreateTable(ctx, adminapi.TableSpec{Name: cell.DefaultTable, Replicas: replicas})
	})
}

// awaitCell waits until all the nodes of one cell are live. It needs no directory.
func (f *Fleet) awaitCell(ctx context.Context, nodes []Node, progress func(string)) error {
	finder := adminapi.Finder{Addrs: addrsOf(nodes), Token: f.token, Scope: adminapi.OwnCell}
	_, err := finder.Await(ctx, adminapi.AllLive(len(nodes)), progress)
	return err
}

// untilDeath returns a context that ends, and says why, if any node exits.
func untilDeath(ctx context.Context, nodes []Node) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		for ctx.Err() == nil {
			if err := firstDeath(nodes); err != nil {
				cancel(err)
			}
			time.Sleep(200 * time.Millisecond)
		}
	}()
	return ctx, func() { cancel(nil) }
}
