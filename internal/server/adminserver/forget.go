package adminserver

import (
	"context"
	"fmt"

	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// forget has the directory forget a cell. If that retires the cell, it also shuts out the certificates on its disks,
// which may now be in anybody's hands.
func (d *Server) forget(ctx context.Context, req adminapi.ForgetRequest) (adminapi.Forgotten, error) {
	forgotten, err := direct[adminapi.Forgotten](ctx, d, actor.Timeout, directory.MethodForget, req)
	if err != nil || !req.All || d.cfg.ShutOutCell == nil {
		return forgotten, err
	}
	if d.refresh(ctx, actor.Timeout) != nil {
		return forgotten, adminapi.Errorf(adminapi.Unknown, adminapi.CodeNoDirectory, "%s is forgotten, but its certificates may still be good", req.Cell).
			Advise("Run the command again.")
	}
	if c, _ := d.knownMap().Cell(req.Cell); c.Retired {
		d.cfg.ShutOutCell(ctx, c.Name, fmt.Sprint(c.CellID, "/", c.Revision))
	}
	return forgotten, nil
}
