// Package adminserver is the server through which any node answers for the whole
// fleet: its status, its tables and spans, and failovers, drains and salvage.
//
// It decides nothing. Changes are the directory's to make, and a status is put
// together from whoever answers in time, so that it comes when it is needed most.
// Whatever concerns one cell alone is passed on to that cell's own handler.
package adminserver

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/cellstone/cellstone/internal/auth/access"
	"github.com/cellstone/cellstone/internal/jobs/loan"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/multicell/mapsync"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

// A Cell is the node's own.
type Cell interface {
	Handler() http.Handler
	Status(context.Context) (adminapi.Status, error)
	Map() *cell.Map
	Refresh(context.Context) (*cell.Map, error)

	// These are for a cell that stands alone.
	DropTable(_ context.Context, _ adminapi.DropRequest, checkNotRestoring func() error) (adminapi.None, error)
	FenceDrops(context.Context) error
	OvertakeRuns(_ context.Context, least uint64) error
	SetFills(_ context.Context, run uint64, tables []string) error
}

// Config says where a Server is, and how it reaches the rest of the fleet.
type Config struct {
	Name string // Of the node's cell.
	Addr string // The node's own.
	Cell Cell

	// Directory has addresses of the directory's nodes, or none if the cell stands
	// alone. Map returns what the node knows of the fleet, which may be nil.
	Directory []string
	Map       func() *fleet.Map

	// Waits returns why the cell's homes are closed. It may be nil.
	Waits func(context.Context) []fleet.Wait

	// Do runs a command in any cell. It can find cells through Server.Resolve.
	Do func(ctx context.Context, cell string, cmd kv.Command) kv.Result

	// Transfer is Do for a command or an answer that may be large. It outlasts its timeout while bytes are moving.
	Transfer func(ctx context.Context, cell string, cmd kv.Command, timeout time.Duration) kv.Result

	// Ranges passes done as many of a local table's ranges as it can soon learn of.
	Ranges func(cell string, table keyspace.TableID, done func([]keyspace.Bounds))

	// PinImage returns the reference of a job's image, with its digest.
	PinImage func(context.Context, job.Spec) (string, error)

	// Revocations returns how often the tokens of a job's tasks have been revoked, as far as the node knows.
	Revocations func(job string) int

	// JobPolicy returns what admins have decided about jobs, likewise.
	JobPolicy func() job.Policy

	// Now returns the cell time. Nil for the machine's clock.
	Now func() time.Time

	// ShutOutCell ends the certificates of a cell's nodes. It may be nil.
	ShutOutCell func(ctx context.Context, cellID string)

	// BackupStorage has the scheme and host of each service to which the role backup may have this node upload.
	BackupStorage []string

	Dial  wire.DialFunc
	Token string

	Member adminapi.FleetMember // Keeps calls within the node's fleet. Nil for no such check.
}

// A Server is safe for concurrent use.
type Server struct {
	cfg  Config
	http *http.Client

	mu       sync.Mutex
	heard    mapsync.Version            // The directory's last word.
	lastSeen map[string]adminapi.Status // By cell.
	postings map[string]loan.Posting    // Of its own cell's nodes.

	highestClock kv.Timestamp // See knowsClock. It is guarded by mu too.

	readingClocks sync.Mutex // See vetMark.

	openShards sync.Map // By fleet.PlacedShard.Name: the loss epoch in which each was last found open.
}

// New returns a Server, which must be closed.
func New(cfg Config) *Server {
	if cfg.Now == nil {
		cfg.Now = time.Now
	}
	transport := &http.Transport{
		DialContext:     func(ctx context.Context, _, addr string) (net.Conn, error) { return cfg.Dial(ctx, addr) },
		IdleConnTimeout: 30 * time.Second,
	}
	client := adminapi.WithinFleet(&http.Client{Transport: transport}, cfg.Member)
	return &Server{cfg: cfg, http: client, lastSeen: map[string]adminapi.Status{}}
}

// Close drops the server's idle connections.
func (d *Server) Close() { d.http.CloseIdleConnections() }

// Self returns a client of the server's own node, with the node's authority.
func (d *Server) Self() adminapi.Client {
	return adminapi.Client{Addr: d.cfg.Addr, Token: d.cfg.Token, HTTP: d.http}
}

func (d *Server) alone() bool { return len(d.cfg.Directory) == 0 }

// Handler serves everything under adminapi.PathPrefix. The caller checks the token.
func (d *Server) Handler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle(adminapi.PathPrefix, d.cfg.Cell.Handler())
	for _, route := range d.fleetRoutes() {
		if d.alone() {
			route.Handler = http.HandlerFunc(d.refuseAlone)
		}
		adminapi.Handle(mux, route)
	}
	adminapi.Handle(mux, slices.Concat(d.jobRoutes(), d.loanRoutes(), d.backupRoutes(), d.upgradeRoutes())...)
	adminapi.Handle(mux, adminapi.MethodStatus.Serve(d.status), adminapi.MethodDropTable.Serve(d.dropTable), adminapi.MethodStandingWord.Serve(d.standingWord))
	if !d.alone() {
		adminapi.Handle(mux,
			adminapi.MethodTables.Serve(d.tables),
			adminapi.MethodCreateTable.Serve(d.createTable),
			adminapi.MethodAlterTable.Serve(d.alterTable),
			adminapi.MethodCreateInventory.Serve(d.createInventory),
			relay(d, adminapi.MethodCheckTables, directory.MethodCheckTables),
		)
	}
	return mux
}

// fleetRoutes are the methods that need a directory.
func (d *Server) fleetRoutes() []adminapi.Route {
	return []adminapi.Route{
		adminapi.MethodPingDirectory.Serve(d.ping),
		adminapi.MethodSpans.Serve(d.spans),
		adminapi.MethodFailover.Serve(d.failover),
		adminapi.MethodSalvage.Serve(d.salvage),
		adminapi.MethodReopen.Serve(d.reopen),
		adminapi.MethodPolicy.Serve(d.setPolicy),
		relay(d, adminapi.MethodShowPolicy, directory.MethodShowPolicy),
		adminapi.MethodDrainCell.Serve(d.drainCell),
		relay(d, adminapi.MethodFailback, directory.MethodFailback),
		relay(d, adminapi.MethodAdopt, directory.MethodAdopt),
		adminapi.MethodForget.Serve(d.forget),
		relay(d, adminapi.MethodVouch, directory.MethodVouch),
	}
}

func (d *Server) refuseAlone(w http.ResponseWriter, _ *http.Request) {
	adminapi.Respond(w, nil, adminapi.Errorf(adminapi.Invalid, adminapi.CodeStandsAlone, "cell %s stands alone, so it has no spans and no standbys", d.cfg.Name).
		Advise("A fleet of many cells needs a directory; see docs/concepts/cells.md."))
}

// knownMap returns the newest of all that the node and the server have heard.
func (d *Server) knownMap() *fleet.Map {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.heard.Map.Merge(d.cfg.Map())
}

// Cells returns the fleet's cells, as far as the node and the server have heard.
func (d *Server) Cells() []fleet.Cell {
	d.mu.Lock()
	defer d.mu.Unlock()
	var cells *fleet.Map
	for _, m := range []*fleet.Map{d.heard.Map, d.cfg.Map()} {
		cells = cells.Merge(&fleet.Map{Cells: cmp.Or(m, new(fleet.Map)).Cells})
	}
	return cells.Cells
}

// KnowsCells reports whether the node has heard which cells there are.
func (d *Server) KnowsCells() bool {
	if d.alone() || len(d.Cells()) > 0 {
		return true
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.heard.Map != nil || d.cfg.Map() != nil
}

// Resolve returns a cell's ID, if it is known, and the addresses of some of its nodes.
func (d *Server) Resolve(cellName string) (cellID string, addrs []string) {
	if cellName == fleet.DirectoryCell {
		return "", d.cfg.Directory
	} else if d.alone() {
		return "", []string{d.cfg.Addr}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	c, _ := d.heard.Map.Cell(cellName)
	if own, _ := d.cfg.Map().Cell(cellName); own.Revision > c.Revision {
		c = own
	}
	return c.CellID, c.Addrs
}

// call calls a method of a cell's span manager, or of the directory.
func call[Reply any](ctx context.Context, d *Server, timeout time.Duration, cellName, method string, body any) (reply Reply, err error) {
	return callAt[Reply](ctx, d, timeout, actor.CellLeader(cellName), method, body)
}

// callAt calls a method of any actor.
func callAt[Reply any](ctx context.Context, d *Server, timeout time.Duration, to actor.Address, method string, body any) (reply Reply, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	err = actor.ParseReply(to, d.cfg.Do(ctx, to.Cell, actor.CallCommand(to, method, body)), &reply)
	return reply, err
}

// askDirectory calls a method of the directory that changes nothing, and repeats it once if its answer was lost.
//
// A server calls the directory only for an operator, so it may still be connected to a leader that has since lost its
// power. The first call then ends as soon as another leader is found, and says nothing about the directory's health.
func askDirectory[Reply any](ctx context.Context, d *Server, timeout time.Duration, method string, body any) (Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	reply, err := call[Reply](ctx, d, timeout, fleet.DirectoryCell, method, body)
	failure, failed := errors.AsType[*adminapi.Error](err)
	if failed && failure.Kind == adminapi.Unknown && failure.Code == actor.CodeUnreachable && ctx.Err() == nil {
		return call[Reply](ctx, d, timeout, fleet.DirectoryCell, method, body)
	}
	return reply, err
}

// refresh asks the directory for its map.
func (d *Server) refresh(ctx context.Context, timeout time.Duration) error {
	base := d.lastHeard()
	reply, err := askDirectory[directory.MapReply](ctx, d, timeout, directory.MethodMap, directory.MapRequest{Have: base.Digest})
	if err == nil {
		_, err = d.hear(base, reply)
	}
	if err != nil {
		return adminapi.Errorf(adminapi.Refused, adminapi.CodeNoDirectory, "the directory does not answer").
			Advise("A span is served without it while its standby is up. " +
				"`cellstone status` says what the directory needs.")
	}
	return nil
}

func (d *Server) ping(ctx context.Context, _ adminapi.None) (adminapi.None, error) {
	return nil, d.refresh(ctx, actor.Timeout)
}

func (d *Server) lastHeard() mapsync.Version {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.heard
}

// hear takes in the directory's answer to a request that named base, and returns its map.
func (d *Server) hear(base mapsync.Version, reply directory.MapReply) (*fleet.Map, error) {
	heard, fits := mapsync.VersionOf(reply.Map), true
	if reply.Delta != nil {
		heard, fits = mapsync.Expand(reply.Delta, base)
	}
	if !fits {
		return nil, mapsync.ErrBadDelta
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.heard = heard
	return heard.Map, nil
}

// direct calls a method of the directory that changes something. It asks a
// harmless question first, so that a directory which is down makes for a plain
// refusal, and not an unknown outcome.
func direct[Reply any](ctx context.Context, d *Server, timeout time.Duration, method string, body any) (reply Reply, err error) {
	if err := d.refresh(ctx, actor.Timeout); err != nil {
		return reply, err
	}
	return call[Reply](ctx, d, timeout, fleet.DirectoryCell, method, body)
}

// relay serves an admin method by calling a method of the directory.
func relay[Request, Reply any](d *Server, from adminapi.Method[Request, Reply], method string) adminapi.Route {
	return from.Serve(func(ctx context.Context, req Request) (Reply, error) {
		return direct[Reply](ctx, d, actor.Timeout, method, req)
	})
}

// forget also shuts out a cell that it retires, whose disks may now be in anybody's hands.
func (d *Server) forget(ctx context.Context, req adminapi.ForgetRequest) (adminapi.Forgotten, error) {
	forgotten, err := direct[adminapi.Forgotten](ctx, d, directory.ForgetTimeout, directory.MethodForget, req)
	if err == nil && forgotten.Retired && forgotten.CellID != "" && d.cfg.ShutOutCell != nil {
		d.cfg.ShutOutCell(ctx, forgotten.CellID)
	}
	return forgotten, err
}

// failoverTimeout leaves room for standbys and new homes that are slow to answer.
const failoverTimeout = fleet.LeaseWait + 30*time.Second

func (d *Server) failover(ctx context.Context, req adminapi.FailoverRequest) (adminapi.Failover, error) {
	return direct[adminapi.Failover](ctx, d, failoverTimeout, directory.MethodFailover, req)
}

func (d *Server) setPolicy(ctx context.Context, req adminapi.PolicyRequest) (adminapi.Policy, error) {
	named := directory.PolicyRequest{PolicyRequest: req, By: access.From(ctx).Name}
	return direct[adminapi.Policy](ctx, d, actor.Timeout, directory.MethodPolicy, named)
}
