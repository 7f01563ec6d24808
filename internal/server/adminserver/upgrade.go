package adminserver

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/cellstone/cellstone/internal/control/upgrade"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

func (d *Server) upgradeRoutes() []adminapi.Route {
	return []adminapi.Route{
		adminapi.MethodUpgradeStatus.Serve(func(ctx context.Context, _ adminapi.None) (adminapi.Upgrade, error) {
			u, _ := d.surveyBuilds(ctx)
			return u, nil
		}),
		adminapi.MethodFinalize.Serve(d.finalize),
	}
}

// surveyBuilds also returns the cells that take part in an upgrade.
func (d *Server) surveyBuilds(ctx context.Context) (_ adminapi.Upgrade, cells []string) {
	var nodes []adminapi.NodeStatus
	var silent []string
	add := func(name string, status adminapi.Status, answered bool) {
		if cells = append(cells, name); answered && status.HasQuorum() {
			nodes = append(nodes, status.Nodes...)
		} else {
			silent = append(silent, "cell "+name)
		}
	}
	if d.alone() {
		status, err := d.cfg.Cell.Status(ctx)
		add(d.cfg.Name, status, err == nil)
		return upgrade.Survey(nodes, silent), cells
	}
	view := d.fleetView(ctx)
	view.setNamesakesAside()
	add(fleet.DirectoryCell, view.cells[fleet.DirectoryCell].Status, view.directed && !view.cells[fleet.DirectoryCell].silent)
	for _, member := range view.members() {
		if answer := view.cells[member.Name]; !answer.silent || !view.givenUp(member) {
			add(member.Name, answer.Status, !answer.silent)
		}
	}
	return upgrade.Survey(nodes, silent), cells
}

// finalize gives the next stage to one node of each cell.
func (d *Server) finalize(ctx context.Context, _ adminapi.None) (adminapi.Upgrade, error) {
	u, cells := d.surveyBuilds(ctx)
	stage, err := upgrade.Next(u)
	if err != nil || u.State == adminapi.UpgradeDone {
		return u, err
	}
	var telling errgroup.Group
	for _, name := range cells {
		telling.Go(func() error {
			_, addrs := d.Resolve(name)
			node, _, err := adminapi.Finder{Addrs: addrs, Token: d.cfg.Token, HTTP: d.http, Scope: adminapi.OwnCell}.Find(ctx)
			if err == nil {
				err = adminapi.MethodAdvance.Do(ctx, node, stage)
			}
			if err != nil {
				return adminapi.Errorf(adminapi.Unknown, "interrupted", "cell %s could not be told: %v", name, err)
			}
			return nil
		})
	}
	return u, telling.Wait()
}
