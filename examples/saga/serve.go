// Package saga is a small HTTP shop on plain keys. It shows how to change keys of several tags exactly once, wherever the
// program crashes. A real shop is better served by an inventory, as in examples/checkout.
package saga

import (
	"context"
	"net"
	"net/http"
	"time"

	"github.com/cellstone/cellstone/client"
)

// HealthPath answers 200 while the shop takes orders. It does not ask the store:
// a range that is slow for a moment is no reason to restart every shop at once.
const HealthPath = "/health"

// Serve takes orders until ctx ends, and then finishes those that it has begun.
func Serve(ctx context.Context, listener net.Listener, table *client.Table) error {
	mux := http.NewServeMux()
	mux.Handle("/orders/", shop{table}.routes())
	mux.HandleFunc("GET "+HealthPath, func(http.ResponseWriter, *http.Request) {})
	server := http.Server{Handler: mux, ReadTimeout: 30 * time.Second}
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(listener) }()
	select {
	case err := <-failed:
		return err
	case <-ctx.Done():
		return server.Shutdown(context.WithoutCancel(ctx))
	}
}
