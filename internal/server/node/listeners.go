package node

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/auth/access"
	"github.com/cellstone/cellstone/internal/auth/auditlog"
	"github.com/cellstone/cellstone/internal/auth/credentials"
	"github.com/cellstone/cellstone/internal/control/membership"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/platform/fairshare"
	"github.com/cellstone/cellstone/internal/platform/pacing"
	"github.com/cellstone/cellstone/internal/platform/poller"
	"github.com/cellstone/cellstone/internal/platform/wire"
	"github.com/cellstone/cellstone/internal/server/adminserver"
	"github.com/cellstone/cellstone/internal/server/clientconn"
	"github.com/cellstone/cellstone/internal/server/discovery"
	"github.com/cellstone/cellstone/internal/server/gateway"
	"github.com/cellstone/cellstone/internal/server/redis"
)

// helloTimeout is how long a new connection has to say what it is, once it has begun to. It may be silent for
// redis.LoginTimeout before that, as one is that a pool has opened ahead of need.
const helloTimeout = 10 * time.Second

// maxHeaderSize bounds what an HTTP connection can make a node hold before its token is checked.
const maxHeaderSize = 32 << 10

// listeners are the ways into a node. They share one port.
type listeners struct {
	server atomic.Pointer[http.Server]

	cfg               Config
	began             time.Time
	plane             *plane
	member            *membership.Member
	credentialManager *credentials.Manager
	events            *auditlog.Log
	redis             *redis.Listener
	dns               *discovery.Sockets

	versionWarned atomic.Int64 // See warnOfVersion.

	bareDial   wire.DialFunc     // Without the node's certificate.
	calls      http.RoundTripper // For the node's admin calls to others.
	forwarders *forwarders
	operator   *adminserver.Server

	// These are for the HTTP requests that are not the gateway's: those that only an admin may make, and the others.
	operatorMemory, adminMemory *fairshare.Budget
}

// clientsAreReturning is true only in a node's first minute, since some clients connect for each call.
func (d *listeners) clientsAreReturning() bool {
	return time.Since(d.began) < time.Minute && d.credentialManager.CrowdIsArriving()
}

// serve accepts connections until ctx ends, and returns once all are closed.
func serve(ctx context.Context, listener net.Listener, d *listeners) error {
	d.forwarders = newForwarders(client.Config{Addrs: []string{d.cfg.Advertise}, Dial: d.newDetourDialer().dial, Now: d.plane.date}, int64(d.cfg.callMemory()), &d.plane.traffic)
	d.forwarders.time.known, d.forwarders.time.confirmed = d.plane.cellTime.Known, d.plane.cellTime.MayExpireKeys
	d.adminMemory = fairshare.NewBudget(int64(d.cfg.callMemory()))
	d.operatorMemory = fairshare.NewBudget(operatorMemory)
	defer d.forwarders.close()
	web := newHandoff(ctx, listener.Addr())
	server := d.httpServer(ctx)
	d.server.Store(server)

	var conns sync.WaitGroup
	conns.Go(func() { server.Serve(web) })
	conns.Go(func() { d.events.Run(ctx) })
	conns.Go(func() { d.serveDNS(ctx) })
	conns.Go(func() {
		if err := d.credentialManager.Run(ctx); err != nil {
			d.plane.fail(err)
		}
	})
	d.accept(ctx, listener, &conns, web)
	server.Close()
	conns.Wait()
	return nil
}

func (d *listeners) accept(ctx context.Context, listener net.Listener, conns *sync.WaitGroup, web *handoff) {
	context.AfterFunc(ctx, func() { listener.Close() })
	connLimiter := newConnLimiter(d.cfg)
	connLimiter.clients = &d.plane.clients
	for {
		connLimiter.ledger.slowDownAccepting()
		conn, err := listener.Accept()
		if err != nil {
			if ctx.Err() != nil {
				return
			}
			d.cfg.Logger.Warn("cannot accept a connection", "error", err)
			time.Sleep(100 * time.Millisecond) // Out of descriptors, most likely.
			continue
		}
		socket := poller.NewSocket(conn.(*net.TCPConn))
		v := connLimiter.enter(socket)
		conns.Go(func() {
			defer v.leave()
			d.admit(ctx, v, socket, web)
		})
	}
}

// admit serves a connection until it ends. It tells our protocol from HTTP and
// Redis's by the first bytes.
func (d *listeners) admit(ctx context.Context, v *trackedConn, socket *poller.Socket, web *handoff) {
	defer context.AfterFunc(ctx, func() { v.conn.Close() })()
	v.conn.SetReadDeadline(time.Now().Add(redis.LoginTimeout))
	arrivals := redis.NewArrivals(v.conn)
	shaking, endHandshake := context.WithCancel(ctx)
	disarm := context.AfterFunc(v.stay, endHandshake) // One that waits for its turn does not notice that it was closed.
	conn, reader, from, err := d.unwrap(shaking, v.conn, meteredInput{arrivals, v})
	disarm()
	endHandshake()
	if from.trackedConn = v; err != nil {
		return
	}
	first, err := reader.Peek(1)
	if err != nil {
		return
	}
	conn.SetReadDeadline(time.Now().Add(helloTimeout))
	if first[0] != wire.Magic[0] {
		switch isRedis := redis.Opens(reader); {
		case d.plane.poller.AdoptCaller(socket) != nil:
		case isRedis:
			d.serveRedis(conn, reader, arrivals, from)
		default:
			web.lend(conn, reader, from)
		}
		return
	}
	hello, err := wire.ReadHello(reader)
	if errors.Is(err, wire.ErrMalformed) {
		wire.Reject(conn, wire.RejectMalformed, err.Error())
	}
	if err != nil {
		return
	}
	conn.SetReadDeadline(time.Time{})
	grant, err := d.identify(from, hello.Token)
	if err == nil && !v.sit(grant, grant.Node && hello.Purpose != wire.ForClient) {
		return
	}
	if code, why := d.check(hello, grant, err); code != "" {
		wire.Reject(conn, code, why)
		return
	}
	if hello.Purpose.IsBetweenNodes() {
		stop, err := d.followDialer(hello, v.conn)
		defer stop()
		if err != nil {
			wire.Reject(conn, wire.RejectNotReady, err.Error())
			return
		}
	}
	defer d.credentialManager.Watch(grant, func() { conn.Close() })()
	switch {
	case hello.RelayTo != "":
		d.relay(ctx, conn, reader, hello)
	case hello.Purpose == wire.ForPeer:
		if d.plane.poller.AdoptPeer(socket) == nil {
			d.plane.mesh.Serve(conn, reader, hello, socket.Lend)
		}
	case hello.Purpose == wire.ForAgent: // Its answers may cross a link between regions.
		clientconn.Serve(ctx, pacing.Wrap(conn, v.conn), reader, hello.Purpose, d.listenerFor(grant))
	case d.plane.poller.AdoptClient(socket) == nil:
		ctx, cancel := context.WithCancel(clientconn.WithSocket(fairshare.WithMeter(ctx, v), socket))
		defer cancel()
		defer context.AfterFunc(v.stay, cancel)() // A session that is waiting for memory does not notice that it was closed.
		clientconn.Serve(ctx, conn, reader, hello.Purpose, d.listenerFor(grant))
	}
}

// check returns why a hello must be rejected, if it must.
func (d *listeners) check(hello wire.Hello, grant access.Grant, unproven error) (code, why string) {
	isPeer := hello.Purpose == wire.ForPeer
	switch {
	case !hello.IsCompatible():
		return wire.RejectVersion, d.refuseHello(hello, grant)
	case unproven != nil:
		return codeOf(unproven), unproven.Error()
	case !grant.May(adminapi.NeedKnown):
		return wire.RejectForbidden, tooWeak(adminapi.NeedKnown)
	case !isPeer && hello.Purpose != wire.ForClient && hello.Purpose != wire.ForAgent:
		return wire.RejectMalformed, fmt.Sprintf("unknown purpose %q", hello.Purpose)
	case !grant.Node && hello.Purpose != wire.ForClient:
		return wire.RejectForbidden, tooWeak(adminapi.NeedNode)
	case hello.RelayTo != "" && hello.Purpose != wire.ForAgent && (isPeer || !hello.Tunnel):
		return wire.RejectForbidden, "only the internal commands of another node can be relayed, and a client may ask for a tunnel"
	case d.isForeign(hello.Fleet):
		return wire.RejectWrongNode, inAnotherFleet
	case hello.RelayTo != "":
		return "", "" // The target checks the rest.
	case !d.plane.ready.Load() || d.member.Map() == nil:
		if isPeer {
			d.member.Suggest(hello.Addr)
		}
		return wire.RejectNotReady, "this node has not joined its cell yet"
	case (isPeer || hello.CellID != "") && hello.CellID != d.plane.cellID, hello.Cell != "" && hello.Cell != d.member.Map().Name:
		return wire.RejectWrongNode, "this node is in another cell"
	case isPeer && (hello.To != uint32(d.plane.self) || hello.From == hello.To):
		return wire.RejectWrongNode, "this is " + d.cfg.Name
	}
	return "", ""
}

const inAnotherFleet = "this node is in another fleet; check the caller's --directory"

// isForeign reports whether a caller's fleet is known to be another than this node's.
func (d *listeners) isForeign(fleetID string) bool {
	ours := d.member.FleetID()
	return fleetID != "" && ours != "" && fleetID != ours
}

func (d *listeners) httpServer(ctx context.Context) *http.Server {
	mux := http.NewServeMux()
	d.handleOperators(ctx, mux)
	for path, handler := range gateway.Reflection() {
		mux.Handle(path, handler)
	}
	handleProfiles(mux)
	return newHTTPServer(ctx, guard{d, mux})
}

func newHTTPServer(ctx context.Context, handler http.Handler) *http.Server {
	protocols := new(http.Protocols)
	protocols.SetHTTP1(true)
	protocols.SetUnencryptedHTTP2(true)
	return &http.Server{
		Handler: handler, Protocols: protocols, ReadHeaderTimeout: helloTimeout,
		IdleTimeout: -1, ConnState: noteState, // See idleTimeout.
		MaxHeaderBytes: maxHeaderSize, HTTP2: &http.HTTP2Config{MaxReadFrameSize: maxHeaderSize, WriteByteTimeout: 2 * transferTimeout},
		ConnContext: withOrigin,
		BaseContext: func(net.Listener) context.Context { return ctx },
	}
}
