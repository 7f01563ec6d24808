package redis_test

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/auth/access"
	"github.com/cellstone/cellstone/internal/lab/localfleet/fleettest"
	"github.com/cellstone/cellstone/internal/lab/testcell"
	"github.com/cellstone/cellstone/internal/platform/fairshare"
	"github.com/cellstone/cellstone/internal/platform/wire"
	"github.com/cellstone/cellstone/internal/server/redis"
)

const patience = fleettest.Patience

var sharedCell *testcell.Cell

var startCell = sync.OnceValue(func() (err error) {
	sharedCell, err = testcell.Start()
	return err
})

func TestMain(m *testing.M) {
	fleettest.Main(m)
	if sharedCell != nil {
		sharedCell.Close()
	}
}

func cellAddrs(t testing.TB) []string {
	must(t, startCell())
	return sharedCell.Addrs
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

var names atomic.Int64

// unique returns a name that no other test, nor another run of this one, has used.
func unique() string { return fmt.Sprint("u", names.Add(1)) }

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("waited in vain until", what)
		}
	}
}

// A rig is a listener of the test's own before the shared cell. Its tokens are the names of roles.
type rig struct {
	*redis.Listener
	addr string

	deafness sync.RWMutex // While it is held, the listener hears nothing from the cell.
	revoked  context.Context
	revoke   func() // It revokes the token "admin".

	ownClients map[string]*client.Client // By token. The other tokens share one.
	lent       atomic.Int32              // The clients that logins hold.

	// wrongClock, unless it is zero, says that the listener has no cell time, and by how much its own clock is ahead.
	wrongClock atomic.Int64

	pause atomic.Pointer[func()] // It is called in the next read from a client, once the bytes have come.
}

// A pausingConn is a client's connection to a node that may be paused.
type pausingConn struct {
	*net.TCPConn
	pause *atomic.Pointer[func()]
}

func (c pausingConn) Read(b []byte) (int, error) {
	n, err := c.TCPConn.Read(b)
	if pause := c.pause.Swap(nil); pause != nil {
		(*pause)()
	}
	return n, err
}

func newRig(t testing.TB, timeout time.Duration) *rig {
	r := new(rig)
	r.listen(t, timeout, client.Config{Addrs: cellAddrs(t), Dial: r.dial})
	return r
}

func (r *rig) listen(t testing.TB, timeout time.Duration, cell client.Config) {
	r.revoked, r.revoke = context.WithCancel(context.Background())
	store, err := client.New(cell)
	must(t, err)
	r.Listener = redis.New(redis.Config{
		Gate: r, Timeout: timeout,
		CloseClient: func(token string) {
			if own := r.ownClients[token]; own != nil {
				own.Close()
			}
		},
		ClientFor: func(token string) (*client.Client, func(), error) {
			r.lent.Add(1)
			return cmp.Or(r.ownClients[token], store), func() { r.lent.Add(-1) }, nil
		},
		Now:         func() time.Time { return time.Now().Add(time.Duration(r.wrongClock.Load())) },
		HasCellTime: func() bool { return r.wrongClock.Load() == 0 },
	})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	r.addr = listener.Addr().String()
	var conns sync.WaitGroup
	conns.Go(func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			conns.Go(func() {
				defer conn.Close()
				arrivals := redis.NewArrivals(pausingConn{conn.(*net.TCPConn), &r.pause})
				r.Serve(conn, bufio.NewReader(arrivals), arrivals, fairshare.Unmetered{}, func(access.Grant) bool { return true })
			})
		}
	})
	t.Cleanup(func() {
		listener.Close()
		store.Close()
		if conns.Wait(); r.Held() != 0 || r.Waiting() != 0 || r.lent.Load() != 0 {
			t.Errorf("with no connections, the listener holds %d bytes, %d units and %d clients", r.Held(), r.Waiting(), r.lent.Load())
		}
	})
}

func (r *rig) Check(token string) (access.Grant, error) {
	role, ok := map[string]access.Role{
		"admin": access.RoleAdmin, "join": access.RoleJoin, "reader": access.Read("default"), "orders": access.Write("orders"),
		"writer": access.Write("default"),
	}[token]
	if !ok {
		return access.Grant{}, access.ErrToken
	}
	return access.Grant{Name: token, Roles: []access.Role{role}}, nil
}

func (r *rig) Watch(g access.Grant, revoked func()) func() {
	if g.Name != "admin" {
		return func() {}
	}
	stop := context.AfterFunc(r.revoked, revoked)
	return func() { stop() }
}

func (r *rig) dial(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := wire.DialTCP(ctx, addr)
	if err != nil {
		return nil, err
	}
	return deafConn{conn, &r.deafness}, nil
}

// deafen keeps the cell's answers from the listener, though its requests still get through.
func (r *rig) deafen(t testing.TB) (hear func()) {
	r.deafness.Lock()
	hear = sync.OnceFunc(r.deafness.Unlock)
	t.Cleanup(hear)
	return hear
}

type deafConn struct {
	net.Conn
	deafness *sync.RWMutex
}

func (c deafConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	c.deafness.RLock()
	defer c.deafness.RUnlock()
	return n, err
}

func (r *rig) connect(t testing.TB) *caller {
	c := connect(t, "tcp", r.addr)
	c.expect("AUTH admin", "+OK")
	return c
}

// A caller is a client that shares no code with the listener. It gives a reply as one line:
// +OK, -ERR text, :1, "text", nil, or [those parted by commas].
type caller struct {
	t testing.TB
	net.Conn
	in *bufio.Reader
}

func connect(t testing.TB, network, addr string) *caller {
	conn, err := net.Dial(network, addr)
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	return &caller{t, conn, bufio.NewReader(conn)}
}

// send writes commands, whose words are parted by spaces. A word of two quotes is empty.
func (c *caller) send(commands ...string) error {
	var out []byte
	for _, command := range commands {
		words := strings.Fields(command)
		out = fmt.Appendf(out, "*%d\r\n", len(words))
		for _, word := range words {
			word = strings.TrimPrefix(word, `""`)
			out = fmt.Appendf(out, "$%d\r\n%s\r\n", len(word), word)
		}
	}
	c.SetDeadline(time.Now().Add(2 * patience))
	_, err := c.Write(out)
	return err
}

func (c *caller) receive() (string, error) {
	line, err := c.in.ReadString('\n')
	if err != nil {
		return "", err
	}
	line = strings.TrimSuffix(line, "\r\n")
	switch n, _ := strconv.Atoi(line[1:]); {
	case line == "_" || line == "$-1":
		return "nil", nil
	case line == "*-1":
		return "nil array", nil
	case line[0] == '$':
		text := make([]byte, n+2)
		_, err := io.ReadFull(c.in, text)
		return `"` + string(text[:n]) + `"`, err
	case line[0] == '*':
		items, err := c.receiveAll(n)
		return "[" + strings.Join(items, ", ") + "]", err
	case line[0] == '%':
		items, err := c.receiveAll(2 * n)
		return "{" + strings.Join(items, ", ") + "}", err
	}
	return line, nil
}

func (c *caller) receiveAll(n int) (replies []string, err error) {
	replies = make([]string, n)
	for i := 0; i < n && err == nil; i++ {
		replies[i], err = c.receive()
	}
	return replies, err
}

func (c *caller) try(commands ...string) ([]string, error) {
	if err := c.send(commands...); err != nil {
		return nil, err
	}
	return c.receiveAll(len(commands))
}

// pipeline may be called on any goroutine.
func (c *caller) pipeline(commands ...string) []string {
	c.t.Helper()
	replies, err := c.try(commands...)
	if err != nil {
		c.t.Errorf("%.200q: %v", commands, err)
		return make([]string, len(commands))
	}
	return replies
}

func (c *caller) do(command string) string { c.t.Helper(); return c.pipeline(command)[0] }

// expect checks how a reply begins.
func (c *caller) expect(command, want string) {
	c.t.Helper()
	if got := c.do(command); !strings.HasPrefix(got, want) {
		c.t.Fatalf("%.200s: got %.200s, want %.200s", command, got, want)
	}
}

func (c *caller) expectHangUp() {
	c.t.Helper()
	c.SetDeadline(time.Now().Add(patience))
	if reply, err := c.receive(); err == nil || strings.Contains(err.Error(), "timeout") {
		c.t.Fatalf("got %s and %v, and no hang-up", reply, err)
	}
}

func numberIn(reply string) int {
	n, _ := strconv.Atoi(strings.Trim(reply, `:"`))
	return n
}
