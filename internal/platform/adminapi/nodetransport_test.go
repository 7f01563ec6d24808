package adminapi

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cellstone/cellstone/internal/platform/wire"
)

func TestCallsThatAreSlowOrGivenUpOpenNoConnections(t *testing.T) {
	const calls = 20
	arrived := make(chan struct{})
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		r.Body.Close()
		arrived <- struct{}{}
		<-r.Context().Done()
	}))
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetHTTP1(true)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	defer server.Close()

	var dials atomic.Int64
	transport := NodeTransport(func(ctx context.Context, addr string) (net.Conn, error) {
		dials.Add(1)
		return wire.DialTCP(ctx, addr)
	})
	defer transport.CloseIdleConnections()
	node := Client{Addr: server.Listener.Addr().String(), HTTP: &http.Client{Transport: transport}}
	for range 3 {
		ctx, giveUp := context.WithCancel(t.Context())
		var callers sync.WaitGroup
		for range calls {
			callers.Go(func() { node.Status(ctx) })
		}
		for range calls {
			<-arrived
		}
		giveUp()
		callers.Wait()
	}
	if dials.Load() != 1 {
		t.Errorf("%d connections were opened", dials.Load())
	}
}
