package clientconn

import (
	"context"
	"sync"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

const (
	// refusalDelay holds a client that retries at once to fifty attempts a second.
	refusalDelay = 20 * time.Millisecond

	// readDelay follows a frame that was partly refused, once no other is waiting, so
	// that the next read finds several.
	readDelay = 4 * time.Millisecond
)

// A Socket is what lies beneath a connection and its TLS. Only it can tell that no frame is waiting.
type Socket interface {
	PauseWhenEmpty(time.Duration)
}

type socketKey struct{}

// WithSocket tells Serve the socket of its connection.
func WithSocket(ctx context.Context, socket Socket) context.Context {
	return context.WithValue(ctx, socketKey{}, socket)
}

func pauseWhenEmpty(ctx context.Context) {
	if socket, ok := ctx.Value(socketKey{}).(Socket); ok {
		socket.PauseWhenEmpty(readDelay)
	}
}

// refusals gathers the answers to requests that were turned away at the shedder.
type refusals struct {
	send func(frame []byte)

	mu    sync.Mutex
	frame []byte
}

func (r *refusals) add(calls []wire.CallID, retryAfter time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.frame == nil {
		r.frame = wire.StartFrame(make([]byte, 0, 4<<10), wire.KindResults)
		time.AfterFunc(refusalDelay, r.flush)
	}
	result := kv.Result{Code: kv.Overloaded, RetryAfter: retryAfter}
	for _, call := range calls {
		r.frame = wire.AppendAnswer(r.frame, call, &result)
	}
	if len(r.frame) >= fullFrame {
		r.send(wire.SealFrame(r.frame))
		r.frame = nil
	}
}

func (r *refusals) flush() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.frame != nil {
		r.send(wire.SealFrame(r.frame))
		r.frame = nil
	}
}
