package checkout

import (
	"context"
	"fmt"
	"time"
)

// A Mode is a way of driving the store's client.
type Mode string

const (
	// Async starts requests without waiting for them, on several clients, and
	// the requests share one context. It shows the most that the servers can do.
	Async Mode = "async"

	// Blocking uses the client as an application server does. There is one client,
	// and each call has its own goroutine, deadline and request ID. A call that
	// fails is repeated with the same ID.
	Blocking Mode = "blocking"
)

// A BlockingClient is a Client that can be driven in Blocking mode.
type BlockingClient interface {
	Client

	// Call returns when the request has an answer, or soon after ctx ends.
	// It does not call r.Done.
	Call(ctx context.Context, r *Request) Answer
}

// blockingCaller makes a blocking call of each request that it is sent.
type blockingCaller struct {
	client   BlockingClient
	deadline time.Duration
}

func newBlockingCaller(target Target, cfg *Config) (*blockingCaller, error) {
	client, ok := target.Client(0).(BlockingClient)
	if !ok {
		return nil, fmt.Errorf("%w: this store can only be driven in %s mode", ErrBadConfig, Async)
	}
	return &blockingCaller{client: client, deadline: cfg.Deadline}, nil
}

// Send does not derive the call's context from the run's. An application server's
// calls have separate parents, and a shared parent's lock would be measured as
// the client's cost. So a call may outlast a canceled run by up to its deadline.
func (c *blockingCaller) Send(_ context.Context, r *Request) {
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), c.deadline)
		answer := c.client.Call(ctx, r)
		cancel()
		r.Done(answer)
	}()
}

func (c *blockingCaller) NewID() string { return c.client.NewID() }

// loadClient returns the client with which a lane, or a closed loop's nth client, offers load.
func (s *shop) loadClient(n int) Client {
	if s.caller != nil {
		return s.caller
	}
	if separate, ok := s.target.(Sharing); ok && s.cfg.closedLoop() {
		return separate.SeparateClient(n)
	}
	return s.target.Client(n)
}

// bulkClient returns the client for the nth worker that loads or audits the
// items. That work is not measured, so it is asynchronous in either mode.
func (s *shop) bulkClient(n int) Client {
	if s.caller != nil {
		return s.caller.client
	}
	return s.target.Client(n)
}
