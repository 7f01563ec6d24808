package discovery

import (
	"context"
	"errors"
	"maps"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

const (
	// An answer is used again for freshFor. Until it is recentFor old, a question waits only newsPatience for a new one,
	// which takes 2 s while a cell is dead. After that it serves only if a lookup fails, until it is staleFor old.
	freshFor     = 500 * time.Millisecond
	newsPatience = 300 * time.Millisecond
	recentFor    = 3 * time.Second
	staleFor     = 30 * time.Second

	// DNS has no tokens, and each lookup asks every cell. So names that are not known to exist are limited.
	newNamesPerSecond = 50
)

var errTooManyNames = errors.New("too many unknown names have been asked for")

// A cache makes at most one lookup at a time for each service and port.
type cache struct {
	ctx      context.Context
	ask      func(context.Context, adminapi.LookupRequest) (adminapi.Lookup, error)
	newNames *rate.Limiter

	mu      sync.Mutex
	entries map[adminapi.LookupRequest]*entry
}

type entry struct {
	endpoints []adminapi.Endpoint
	err       error
	answered  time.Time     // When those two were learned.
	tried     time.Time     // When the last lookup ended.
	asking    chan struct{} // Closed when the present lookup ends. Nil if there is none.
}

func newCache(ctx context.Context, ask func(context.Context, adminapi.LookupRequest) (adminapi.Lookup, error)) *cache {
	return &cache{ctx: ctx, ask: ask, newNames: rate.NewLimiter(newNamesPerSecond, newNamesPerSecond), entries: map[adminapi.LookupRequest]*entry{}}
}

func (e *entry) isUsable() bool { return e.err == nil && time.Since(e.answered) < staleFor }

func (c *cache) lookup(ctx context.Context, req adminapi.LookupRequest) ([]adminapi.Endpoint, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	e := c.entries[req]
	if e == nil {
		e = new(entry)
	}
	if e.asking == nil && time.Since(e.tried) >= freshFor {
		if !e.isUsable() && !c.newNames.Allow() {
			return nil, errTooManyNames
		}
		maps.DeleteFunc(c.entries, func(_ adminapi.LookupRequest, e *entry) bool {
			return e.asking == nil && time.Since(e.tried) > staleFor
		})
		c.entries[req], e.asking = e, make(chan struct{})
		go c.refresh(req, e)
	}
	if e.asking != nil {
		if err := c.await(ctx, e); err != nil {
			return nil, err
		}
	}
	return e.endpoints, e.err
}

// await lets go of the lock until an entry is worth reading.
func (c *cache) await(ctx context.Context, e *entry) error {
	var enough <-chan time.Time
	lastLookupFailed := e.tried.After(e.answered)
	if e.isUsable() && (time.Since(e.answered) < recentFor || lastLookupFailed) {
		enough = time.After(newsPatience)
	}
	asking := e.asking
	c.mu.Unlock()
	defer c.mu.Lock()
	select {
	case <-asking:
	case <-enough:
	case <-ctx.Done():
		return ctx.Err()
	}
	return nil
}

func (c *cache) refresh(req adminapi.LookupRequest, e *entry) {
	found, err := c.ask(c.ctx, req)
	c.mu.Lock()
	defer c.mu.Unlock()
	e.tried = time.Now()
	if err == nil || isAbsence(err) || !e.isUsable() {
		e.endpoints, e.err, e.answered = found.Endpoints, err, e.tried
	}
	close(e.asking)
	e.asking = nil
}

// isAbsence reports whether an error says that there is no such job or port.
func isAbsence(err error) bool {
	failure, ok := errors.AsType[*adminapi.Error](err)
	return ok && (failure.Kind == adminapi.NotFound || failure.Kind == adminapi.Invalid)
}
