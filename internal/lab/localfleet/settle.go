package localfleet

import (
	"context"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/deploy"
	"github.com/cellstone/cellstone/internal/model/fleet"
)

// settle waits for the nodes to become a fleet that serves. It holds no lock, so
// the fleet can be taken down meanwhile.
func (f *Fleet) settle(ctx context.Context, nodes []Node, progress func(string)) error {
	if err := awaitListening(nodes); err != nil {
		return err
	}
	ctx, stop := untilDeath(ctx, nodes)
	defer stop()
	startup, err := f.startup(nodes, progress)
	if err == nil {
		_, err = startup.Run(ctx)
	}
	return err
}

// startup returns what founds the cells of some nodes, each only once in the fleet's life.
func (f *Fleet) startup(nodes []Node, progress func(string)) (deploy.Startup, error) {
	s, err := f.load()
	startup := deploy.Startup{
		Token: f.token, Progress: progress, OnFounded: f.noteFounded,
		IsFounded: func(cell string) bool { return !slices.Contains(s.Unfounded, cell) },
	}
	for _, name := range append(Cells(nodes), fleet.DirectoryCell) {
		cell := deploy.Cell{Name: name}
		for _, node := range inCell(nodes, name) {
			cell.Nodes = append(cell.Nodes, deploy.Node{Name: node.Name, Addr: node.Addr})
		}
		if len(cell.Nodes) > 0 {
			startup.Cells = append(startup.Cells, cell)
		}
	}
	return startup, err
}

func (f *Fleet) noteFounded(cell string) error {
	return f.update(func(s *state) error {
		s.Unfounded = slices.DeleteFunc(s.Unfounded, func(name string) bool { return name == cell })
		return nil
	})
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
