package membership_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cellstone/cellstone/internal/control/membership"
	"github.com/cellstone/cellstone/internal/control/placement"
	"github.com/cellstone/cellstone/internal/lab/bubble"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/cell/celltest"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// A fleet runs real Members, with their default timeouts, over a fake clock, a
// network of pipes, disks that lose what was not synced, and a model of the
// data plane.
type fleet struct {
	t     *testing.T
	nodes []*node // Named n1, n2, ...

	mu        sync.Mutex
	model     celltest.Cell
	listeners map[string]*process
	processes []*process
	cut       map[string]string // A node at the first address cannot dial the second.

	unanswered atomic.Pointer[string] // The next request that has this text gets no answer, though it arrives.
}

type node struct {
	membership.Config
	disk *vfs.MemFS
	*process

	wrapDisk    func(vfs.FS) vfs.FS // Nil for a sound disk.
	lostAddress bool                // Its address leads to it only when it dials that itself.
}

func story(t *testing.T, tell func(*testing.T, *fleet)) {
	bubble.Test(t, func(t *testing.T) {
		f := &fleet{t: t, listeners: map[string]*process{}}
		ctx, stop := context.WithCancel(context.Background())
		var clock sync.WaitGroup
		clock.Go(func() { f.advance(ctx) })
		defer func() {
			for _, p := range f.processes {
				p.stop()
			}
			stop()
			clock.Wait()
		}()
		tell(t, f)
	})
}

func (f *fleet) advance(ctx context.Context) {
	const tick = 50 * time.Millisecond
	for ctx.Err() == nil {
		time.Sleep(tick)
		f.mu.Lock()
		f.model.Advance(tick)
		f.mu.Unlock()
	}
}

// add starts nodes that go round three domains, and join through the first.
func (f *fleet) add(count int) {
	for range count {
		i := len(f.nodes) + 1
		n := &node{disk: vfs.NewCrashableMem(), Config: membership.Config{
			Name: fmt.Sprint("n", i), Addr: fmt.Sprint("host", i, ":1"), Domain: fmt.Sprint("rack", i%3),
			Cell: "east-1", Region: "east", Dir: "/", Policy: placement.Policy{RangesPerNode: 2},
		}}
		if i > 1 {
			n.Join = []string{"host1:1"}
		}
		f.nodes = append(f.nodes, n)
		f.start(n)
	}
}

func (f *fleet) up(count int) {
	f.add(count)
	f.must(f.admin(f.nodes[0]).Init(f.t.Context()))
	f.settle(f.nodes[0])
}

func (f *fleet) start(n *node) {
	f.t.Helper()
	f.must(f.tryStart(n))
}

func (f *fleet) tryStart(n *node) error {
	p := &process{fleet: f, addr: n.Addr, conns: make(chan net.Conn), closed: make(chan struct{}), ended: make(chan struct{})}
	cfg := n.Config
	cfg.FS, cfg.Dial = n.disk, p.dial
	// HTTP/2 would hold a lock while it waits for a pipe, and simulated time would then stand still.
	cfg.Transport = &http.Transport{
		DialContext:  func(ctx context.Context, _, addr string) (net.Conn, error) { return p.dial(ctx, addr) },
		MaxIdleConns: 16, MaxIdleConnsPerHost: 2, IdleConnTimeout: 30 * time.Second, DisableCompression: true,
	}
	if n.wrapDisk != nil {
		cfg.FS = n.wrapDisk(n.disk)
	}
	cfg.Logger = slog.New(slog.NewTextHandler(f.t.Output(), nil)).With("at", n.Name)
	member, err := membership.Open(cfg, p)
	if err != nil {
		return err
	}
	n.process, p.member = p, member
	f.mu.Lock()
	p.lostAddress = n.lostAddress
	if !p.lostAddress {
		f.listeners[n.Addr] = p
	}
	f.processes = append(f.processes, p)
	f.mu.Unlock()
	p.run()
	return nil
}

// cutPower stops nodes at once, and drops what they had not synced.
func (f *fleet) cutPower(nodes ...*node) {
	for _, n := range nodes {
		n.freeze(true)
	}
	for _, n := range nodes {
		n.disk = n.disk.CrashClone(vfs.CrashCloneCfg{RNG: rand.New(rand.NewPCG(1, 1))})
	}
	for _, n := range nodes {
		n.stop()
	}
}

func (f *fleet) wipe(n *node) {
	n.stop()
	n.disk = vfs.NewCrashableMem()
}

func (f *fleet) admin(n *node) adminapi.Client {
	dial := func(ctx context.Context, _, addr string) (net.Conn, error) { return f.dial(ctx, addr) }
	return adminapi.Client{Addr: n.Addr, HTTP: &http.Client{Transport: &http.Transport{DialContext: dial, DisableKeepAlives: true}}}
}

func (f *fleet) must(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *fleet) wantCode(err error, kind adminapi.ErrorKind, code string) {
	f.t.Helper()
	if failure := new(adminapi.Error); !errors.As(err, &failure) || failure.Kind != kind || failure.Code != code {
		f.t.Fatalf("got %v, want an error that is %s with code %s", err, kind, code)
	}
}

func (f *fleet) await(via *node, what string, done func(adminapi.Status) bool) adminapi.Status {
	f.t.Helper()
	for deadline := time.Now().Add(5 * time.Minute); ; time.Sleep(200 * time.Millisecond) {
		status, err := f.admin(via).Status(f.t.Context())
		if err == nil && done(status) {
			return status
		}
		if time.Now().After(deadline) {
			f.t.Fatalf("never saw %s: %v, %+v", what, err, status)
		}
	}
}

// settle waits until the cell is settled, with every running node live at its address.
func (f *fleet) settle(via *node) adminapi.Status {
	f.t.Helper()
	return f.await(via, "a settled cell", func(status adminapi.Status) bool {
		for _, n := range f.nodes {
			if got := nodeIn(status, n.Name); n.running() && (got.State != adminapi.Live || got.Addr != n.Addr) {
				return false
			}
		}
		return status.Settled
	})
}

func nodeIn(status adminapi.Status, name string) adminapi.NodeStatus {
	for _, n := range status.Nodes {
		if n.Name == name {
			return n
		}
	}
	return adminapi.NodeStatus{}
}

func (f *fleet) cellController() *node {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, n := range f.nodes {
		if n.id == f.model.Range(cell.GroupRange).Leader {
			return n
		}
	}
	f.t.Fatal("the metadata range has no leader")
	return nil
}

func (f *fleet) dial(ctx context.Context, addr string) (net.Conn, error) {
	f.mu.Lock()
	p := f.listeners[addr]
	f.mu.Unlock()
	return connectTo(ctx, p)
}

func connectTo(ctx context.Context, p *process) (net.Conn, error) {
	if p != nil {
		near, far := net.Pipe()
		select {
		case p.conns <- &freezable{Conn: far, process: p}:
			return near, nil
		case <-p.closed:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return nil, &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}
}

// A process is one run of a node: its listener, and its part of the model.
type process struct {
	fleet  *fleet
	addr   string
	member *membership.Member
	stop   func()
	conns  chan net.Conn
	closed chan struct{}
	ended  chan struct{}
	err    error // From Run, once it has ended.

	lostAddress bool // See node.
	withdrawn   bool // Before its plane started.
	saved       bool // It has made its final checkpoints.

	// Guarded by fleet.mu.
	id        cell.NodeID
	founder   bool
	vouched   bool
	frozen    bool
	slowness  time.Duration // Of a status report.
	known     *cell.Map
	confirmed *cell.Map
}

func (p *process) run() {
	ctx, cancel := context.WithCancel(context.Background())
	server := &http.Server{Handler: p.member.Handler()}
	go server.Serve(listener{p})
	go func() {
		p.err = p.member.Run(ctx)
		close(p.closed)
		server.Close()
		p.freeze(true)
		close(p.ended)
	}()
	p.stop = func() { cancel(); <-p.ended }
}

func (p *process) running() bool {
	select {
	case <-p.ended:
		return false
	default:
		return true
	}
}

// exit waits for the process to end by itself.
func (p *process) exit() error {
	select {
	case <-p.ended:
		return p.err
	case <-time.After(5 * time.Minute):
		return errors.New("it is still running")
	}
}

type listener struct{ *process }

func (p listener) Close() error   { return nil }
func (p listener) Addr() net.Addr { return &net.UnixAddr{Name: p.addr} }

func (p listener) Accept() (net.Conn, error) {
	select {
	case conn := <-p.conns:
		return conn, nil
	case <-p.closed:
		return nil, net.ErrClosed
	}
}

func (p *process) dial(ctx context.Context, addr string) (net.Conn, error) {
	p.fleet.mu.Lock()
	cut := p.fleet.cut[p.addr] == addr
	p.fleet.mu.Unlock()
	if cut {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	if p.lostAddress && addr == p.addr {
		return connectTo(ctx, p)
	}
	conn, err := p.fleet.dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	return &freezable{Conn: conn, process: p}, nil
}

// freeze makes a process silent, or ends that.
func (p *process) freeze(frozen bool) {
	p.fleet.mu.Lock()
	defer p.fleet.mu.Unlock()
	p.frozen = frozen
	p.fleet.connect()
}

// connect counts a node as up if a majority of the running ones know its
// address, since replicas that cannot find each other cannot agree.
func (f *fleet) connect() {
	for _, p := range f.processes {
		f.model.Node(p.id).Up = false
	}
	for _, p := range f.processes {
		informed, running := 0, 0
		for _, peer := range f.processes {
			if peer.id == 0 || peer.frozen {
				continue
			}
			if n, _ := peer.known.Node(p.id); n.Addr == p.addr || peer == p {
				informed++
			}
			running++
		}
		if p.id != 0 && !p.frozen && informed*2 > running {
			f.model.Node(p.id).Up = true
		}
	}
}

// A freezable connection loses what its process writes while frozen, and what it reads.
type freezable struct {
	net.Conn
	process *process
	deaf    atomic.Bool
}

func (c *freezable) frozen() bool {
	c.process.fleet.mu.Lock()
	defer c.process.fleet.mu.Unlock()
	return c.process.frozen
}

func (c *freezable) Write(b []byte) (int, error) {
	if c.frozen() {
		return len(b), nil
	}
	unanswered := &c.process.fleet.unanswered
	if text := unanswered.Load(); text != nil && bytes.Contains(b, []byte(*text)) && unanswered.CompareAndSwap(text, nil) {
		c.deaf.Store(true)
	}
	return c.Conn.Write(b)
}

func (c *freezable) Read(b []byte) (int, error) {
	for {
		if n, err := c.Conn.Read(b); err != nil || !c.frozen() && !c.deaf.Load() {
			return n, err
		}
	}
}

func (p *process) model(use func(*celltest.Cell)) {
	p.fleet.mu.Lock()
	defer p.fleet.mu.Unlock()
	use(&p.fleet.model)
}

func (p *process) Start(self cell.NodeID, m *cell.Map, founder bool) error {
	p.model(func(c *celltest.Cell) {
		if p.id, p.founder, p.known = self, founder, m; founder {
			c.Found(m)
		}
	})
	p.Learn(m)
	return nil
}

func (p *process) Learn(m *cell.Map) {
	p.model(func(c *celltest.Cell) {
		p.known = m
		p.fleet.connect()
	})
}

func (p *process) Confirm(m *cell.Map) {
	p.model(func(c *celltest.Cell) {
		p.confirmed = m
		c.Learn(p.id, m)
	})
}

func (p *process) Order(order cell.Order) { p.model(func(c *celltest.Cell) { c.Order(p.id, order) }) }

func (p *process) StatusReport(context.Context) (statusReport cell.StatusReport, _ error) {
	var delay time.Duration
	p.model(func(c *celltest.Cell) { statusReport, delay = c.StatusReport(p.id), p.slowness })
	select {
	case <-time.After(delay):
	case <-p.closed:
	}
	return statusReport, nil
}

func (p *process) Group() (leader cell.NodeID, term uint64) {
	p.model(func(c *celltest.Cell) {
		if group := c.Range(cell.GroupRange); group != nil && !p.frozen && (p.vouched || len(group.Voters()) > 1) {
			if _, here := group.ReplicaOn(p.id); here {
				leader, term = group.Leader, group.Term
			}
		}
	})
	return leader, term
}

func (p *process) Exec(_ context.Context, cmd kv.Command) (res kv.Result) {
	p.model(func(c *celltest.Cell) { res = c.Exec(p.id, cmd) })
	return res
}

func (p *process) Changed() <-chan struct{} { return nil }
func (p *process) ForgetCheckpoint(string)  {}
func (p *process) Withdraw()                { p.withdrawn = p.id == 0 }

func (p *process) SaveAndStop(context.Context) (err error) {
	p.model(func(c *celltest.Cell) {
		if c.Node(p.id).DiskFull {
			err = errors.New("its disk is full")
		}
	})
	p.saved = err == nil
	return err
}

func (p *process) VouchForDisk(context.Context) (bool, error) { return true, nil }

func (p *process) WordWitnesses(context.Context) ([]string, error) { return nil, nil }
func (p *process) HearWordWitnesses([]time.Time)                   {}

func (p *process) Trust([]cell.RangeID)                     {}
func (p *process) CellTime() (time.Time, bool)              { return time.Now(), true }
func (p *process) AcceptTime(context.Context) (bool, error) { return true, nil }

func (p *process) FollowCellTime(kv.Timestamp, time.Time) {}
func (p *process) Vouch()                                 { p.model(func(*celltest.Cell) { p.vouched = true }) }
