package node

import (
	"errors"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/cellstone/cellstone/api/cellstone/v1/cellstonev1connect"
	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/gateway"
)

const (
	gatewayPath = "/" + cellstonev1connect.StoreServiceName + "/"

	// A task's forwarder is closed once it has been idle for forwarderIdle, or to
	// make room. A call is refused only if maxForwarders are all busy.
	maxForwarders = 256
	forwarderIdle = time.Minute
)

// A taskGateway serves gRPC and JSON to tasks. It forwards each task's calls with
// that task's own token, so that they meet the same fence as a Go client's, and a
// task without a permit holds up nobody else.
type taskGateway struct {
	config client.Config
	room   gateway.Room // Apart from the fleet token's, so that no task can fill that.

	mu         sync.Mutex
	forwarders map[string]*forwarder // By token.
}

type forwarder struct {
	client  *client.Client
	handler http.Handler

	// The gateway's lock guards the rest.
	calls  int
	used   time.Time
	expiry *time.Timer
}

func newTaskGateway(config client.Config) *taskGateway {
	return &taskGateway{config: config, forwarders: map[string]*forwarder{}}
}

func (g *taskGateway) serve(w http.ResponseWriter, r *http.Request, token string) {
	f, err := g.acquire(token)
	if err != nil {
		connect.NewErrorWriter().Write(w, r, connect.NewError(connect.CodeAborted, err))
		return
	}
	defer g.release(f)
	f.handler.ServeHTTP(w, r)
}

func (g *taskGateway) acquire(token string) (f *forwarder, err error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if f = g.forwarders[token]; f == nil {
		if f, err = g.open(token); err != nil {
			return nil, err
		}
	}
	f.calls++
	return f, nil
}

func (g *taskGateway) release(f *forwarder) {
	g.mu.Lock()
	defer g.mu.Unlock()
	f.calls, f.used = f.calls-1, time.Now()
	f.expiry.Reset(forwarderIdle)
}

func (g *taskGateway) open(token string) (*forwarder, error) {
	if len(g.forwarders) >= maxForwarders && !g.dropStalest() {
		return nil, errors.New("this node is forwarding for too many tasks (overloaded); nothing was changed")
	}
	config := g.config
	config.Token = token
	c, err := client.New(config)
	if err != nil {
		return nil, err
	}
	f := &forwarder{client: c}
	_, f.handler = gateway.New(c, &g.room)
	f.expiry = time.AfterFunc(forwarderIdle, func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		if g.forwarders[token] == f && f.calls == 0 {
			g.drop(token)
		}
	})
	g.forwarders[token] = f
	return f, nil
}

func (g *taskGateway) dropStalest() (found bool) {
	var stalest string
	for token, f := range g.forwarders {
		if f.calls == 0 && (!found || f.used.Before(g.forwarders[stalest].used)) {
			stalest, found = token, true
		}
	}
	if found {
		g.drop(stalest)
	}
	return found
}

func (g *taskGateway) drop(token string) {
	f := g.forwarders[token]
	delete(g.forwarders, token)
	f.expiry.Stop()
	f.client.Close()
}

func (g *taskGateway) close() {
	g.mu.Lock()
	defer g.mu.Unlock()
	for token := range g.forwarders {
		g.drop(token)
	}
}
