package node

import (
	"errors"
	"net/http"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/jobs/fence"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/model/stats"
	"github.com/cellstone/cellstone/internal/platform/fairshare"
	"github.com/cellstone/cellstone/internal/server/gateway"
)

const (
	// A forwarder is closed once it has been idle for forwarderIdle, or to
	// make room. A call is refused only if maxForwarders are all busy.
	maxForwarders = 320
	forwarderIdle = time.Minute

	reservedForwarders = 64 // Of those, for tokens that are no task's, and calls that cannot wait long on a feed.
)

// forwarders are the Go clients behind the listeners that speak other protocols. Each
// has its caller's own token, so every request for a key meets the same roles and
// the same fence, and a task without a permit holds up nobody else.
type forwarders struct {
	config  client.Config
	traffic *stats.Meter
	time    firstTime

	room, taskRoom *fairshare.Budget // Apart, so that tasks cannot keep the others out.

	mu      sync.Mutex
	byToken map[string]*forwarder
}

type forwarder struct {
	client  *client.Client
	handler http.Handler

	// The lock of the forwarders guards the rest.
	calls  int
	used   time.Time
	expiry *time.Timer
}

func newForwarders(config client.Config, memory int64, traffic *stats.Meter) *forwarders {
	// Through one node, remote reads never go backward and writes keep their order, whatever their tokens.
	config.Watermarks, config.Forwards = new(client.Watermarks), true
	return &forwarders{
		config: config, traffic: traffic, room: fairshare.NewBudget(memory), taskRoom: fairshare.NewBudget(memory), byToken: map[string]*forwarder{},
	}
}

// ServeHTTP serves gRPC and JSON.
func (g *forwarders) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if strings.HasPrefix(r.URL.Path, gateway.InventoryPath) && g.time.await(r.Context()) != nil {
		gateway.Refuse(w, r, connect.CodeAborted, errNoCellTime.Code, errNoCellTime.Message+"; nothing was changed")
		return
	}
	f, err := g.acquire(bearer(r), strings.HasPrefix(r.URL.Path, gateway.FeedPath))
	if err != nil {
		gateway.Refuse(w, r, connect.CodeAborted, kv.Overloaded.String(), err.Error())
		return
	}
	defer g.release(f)
	f.handler.ServeHTTP(w, r)
}

// clientFor returns the client for a token that has been checked.
func (g *forwarders) clientFor(token string) (c *client.Client, release func(), err error) {
	f, err := g.acquire(token, false)
	if err != nil {
		return nil, nil, err
	}
	return f.client, func() { g.release(f) }, nil
}

// closeClient ends the calls that are being made with a token.
func (g *forwarders) closeClient(token string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.byToken[token] != nil {
		g.drop(token)
	}
}

func (g *forwarders) acquire(token string, forFeed bool) (f *forwarder, err error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if f = g.byToken[token]; f == nil {
		if f, err = g.open(token, forFeed); err != nil {
			return nil, err
		}
	}
	f.calls++
	return f, nil
}

func (g *forwarders) release(f *forwarder) {
	g.mu.Lock()
	defer g.mu.Unlock()
	f.calls, f.used = f.calls-1, time.Now()
	if f.calls == 0 {
		f.expiry.Reset(forwarderIdle)
	}
}

func (g *forwarders) open(token string, forFeed bool) (*forwarder, error) {
	limit, room := maxForwarders, g.room
	if fence.IsToken(token) {
		limit, room = maxForwarders-reservedForwarders, g.taskRoom
	} else if forFeed {
		limit -= reservedForwarders
	}
	if len(g.byToken) >= limit && !g.dropStalest() {
		return nil, errors.New("this node is forwarding for too many tokens (overloaded); nothing was changed")
	}
	config := g.config
	config.Token = token
	c, err := client.New(config)
	if err != nil {
		return nil, err
	}
	f := &forwarder{client: c}
	f.handler = gateway.New(c, room, g.traffic)
	f.expiry = time.AfterFunc(forwarderIdle, func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		if g.byToken[token] == f && f.calls == 0 {
			g.drop(token)
		}
	})
	g.byToken[token] = f
	return f, nil
}

func (g *forwarders) dropStalest() (found bool) {
	var stalest string
	for token, f := range g.byToken {
		if f.calls == 0 && (!found || f.used.Before(g.byToken[stalest].used)) {
			stalest, found = token, true
		}
	}
	if found {
		g.drop(stalest)
	}
	return found
}

func (g *forwarders) drop(token string) {
	f := g.byToken[token]
	delete(g.byToken, token)
	f.expiry.Stop()
	f.client.Close()
}

func (g *forwarders) close() {
	g.mu.Lock()
	defer g.mu.Unlock()
	for token := range g.byToken {
		g.drop(token)
	}
}
