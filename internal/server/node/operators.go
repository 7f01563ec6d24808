package node

import (
	"context"
	"net/http"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/platform/rangeclient"
	"github.com/cellstone/cellstone/internal/server/adminserver"
)

// handleOperators serves the admin protocol and the metrics until ctx ends. They
// have connections of their own, so that a long salvage holds up no lease.
func (d *listeners) handleOperators(ctx context.Context, mux *http.ServeMux) {
	var carrier *rangeclient.Client
	listener := adminserver.New(adminserver.Config{
		Name: d.cfg.Cell, Addr: d.cfg.Advertise, Cell: d.member, Directory: d.directoryAddrs(), Transport: d.calls, Token: d.cfg.Access.NodeSecret,
		Map: d.plane.fleet.Map, Waits: d.plane.fleet.Waits, Now: d.plane.date, Member: d.member, PinImage: d.pinImage,
		ShutOutCell: d.credentialManager.ShutOutCell, Revocations: d.credentialManager.Revocations, JobPolicy: d.credentialManager.JobPolicy,
		BackupStorage: d.cfg.BackupStorage,

		Do: func(ctx context.Context, cell string, cmd kv.Command) kv.Result { return carrier.Do(ctx, cell, cmd) },
		Transfer: func(ctx context.Context, cell string, cmd kv.Command, timeout time.Duration) kv.Result {
			return carrier.Transfer(ctx, cell, cmd, timeout)
		},
		Ranges: func(cell string, table keyspace.TableID, done func([]keyspace.Bounds)) {
			carrier.Ranges(cell, table, done)
		},
	})
	// A cell that stands alone is in no map, and its addresses can pass to another cell of the same name.
	resolve := func(name string) (cellID string, addrs []string) {
		if cellID, addrs = listener.Resolve(name); cellID == "" && name == d.cfg.Cell {
			cellID, _ = d.plane.fleet.resolve(name)
		}
		return cellID, addrs
	}
	carrier = rangeclient.New(ctx, rangeclient.Config{
		Dial: d.dial, Token: d.cfg.Access.NodeSecret, Logger: d.cfg.Logger, Resolve: resolve, Relays: d.plane.fleet.relays,
		ThirdCells: d.plane.fleet.thirdCells, DialOver: d.credentialManager.DialOver,
		FleetID: d.member.FleetID,
	})
	context.AfterFunc(ctx, listener.Close)
	d.operator = listener
	d.plane.fleet.admin.Store(new(listener.Self()))

	mux.Handle(adminapi.PathPrefix, listener.Handler())
	adminapi.Handle(mux, adminapi.MethodOutput.Serve(d.taskOutput), methodNudge.Serve(d.plane.fleet.nudged))
	d.handleImages(mux)
	d.events.Handle(mux)
	d.credentialManager.Handle(mux)
	d.handleWatchers(ctx, mux, listener.Self())
}

// directoryAddrs needs no flag on one of the directory's own nodes.
func (d *listeners) directoryAddrs() []string {
	if d.cfg.Cell == fleet.DirectoryCell {
		return []string{d.cfg.Advertise}
	}
	return d.cfg.Directory
}

// headroomTimeout outlasts a status that waits for a slow cell.
const headroomTimeout = 15 * time.Second

// headroom is actorhost.Config.Headroom.
func (d *actorLoop) headroom(done func([]adminapi.Forecast)) {
	go func() {
		ctx, cancel := context.WithTimeout(d.plane.ctx, headroomTimeout)
		defer cancel()
		var status adminapi.Status
		if self := d.admin.Load(); self != nil {
			status, _ = self.Status(ctx) // Without forecasts, the standing order says that it does not know the room.
		}
		later(d, done)(status.Headroom)
	}()
}
