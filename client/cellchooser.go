package client

import (
	"context"
	"sync"
	"time"

	"github.com/cellstone/cellstone/internal/model/inventory"
)

// A cell that dies is given new carts for at most probeLifetime, and its callers wait for at most probePatience, or until
// another cell has answered. See journal/3600-carts-in-every-protocol.md.
const (
	probeInterval = 200 * time.Millisecond // While ids are being made. An idle client sends nothing.
	probeLifetime = 2 * probeInterval      // A success counts for this long, so a busy client never waits for a probe.

	probeHeadStart = 100 * time.Millisecond // After this much silence the next cell is probed too.
	probePatience  = 300 * time.Millisecond // After this much it is used. An election takes far less.

	probeTimeout    = 2 * time.Second
	failureLifetime = probeTimeout + time.Second // Nobody waits for a cell whose last probe failed this recently.
)

// A cellChooser finds the best cell that can take new carts. It is safe for concurrent use.
type cellChooser struct {
	rank  func() []string
	probe func(cell string) (usable []inventory.Shard, why *Error)

	mu     sync.Mutex
	ranked []string
	probes map[string]*cellProbe
	news   chan struct{} // Closed and replaced whenever a probe ends.
}

// A cellProbe is the result of a cell's last probe, and the start of the one that is running.
type cellProbe struct {
	runningSince time.Time // Zero if none is.
	endedAt      time.Time
	usable       []inventory.Shard
	failure      *Error
}

func (c *cellChooser) init(rank func() []string, probe func(string) ([]inventory.Shard, *Error)) {
	c.rank, c.probe = rank, probe
	c.ranked, c.probes, c.news = rank(), map[string]*cellProbe{}, make(chan struct{})
}

// choose returns the usable shards of one cell.
func (c *cellChooser) choose(ctx context.Context, deadline time.Time) ([]inventory.Shard, error) {
	for {
		now := time.Now()
		c.mu.Lock()
		usable, failure := c.best(now)
		news := c.news
		c.mu.Unlock()
		if usable != nil {
			return usable, nil
		}
		why := reason{code: string(inventory.Unavailable), message: "no cell can take a new cart", cause: ctx.Err()}
		if failure != nil {
			if isRejection(failure.Code) || failure.Code == codeClosed {
				return nil, failure
			}
			why.message += ": " + failure.Message
		}
		if why.cause != nil || !now.Before(deadline) {
			return nil, why.as(ErrRefused)
		}
		select {
		case <-news:
		case <-ctx.Done():
		case <-time.After(minWidenInterval):
		}
	}
}

// noteFailure treats a cell as if its probe had just failed.
func (c *cellChooser) noteFailure(cell string, failure *Error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	p := c.probeIfDue(cell, now)
	p.endedAt, p.usable, p.failure = now, nil, failure
}

// best goes through the cells in order, and starts the probes that are due. It returns no shards while a better cell deserves
// more time, and then gives the first failure that it passed, if any. It needs the lock.
func (c *cellChooser) best(now time.Time) (usable []inventory.Shard, failure *Error) {
	mustWait := false
	for _, cell := range c.ranked {
		p := c.probeIfDue(cell, now)
		switch age, silence := now.Sub(p.endedAt), now.Sub(p.runningSince); {
		case p.usable != nil && age < probeLifetime && mustWait:
			return nil, failure
		case p.usable != nil && age < probeLifetime:
			return p.usable, nil
		case p.failure != nil && age < failureLifetime:
			if failure == nil {
				failure = p.failure
			}
		case silence < probeHeadStart:
			return nil, failure
		case silence < probePatience:
			mustWait = true
		}
	}
	return nil, failure
}

func (c *cellChooser) probeIfDue(cell string, now time.Time) *cellProbe {
	p := c.probes[cell]
	if p == nil {
		p = new(cellProbe)
		c.probes[cell] = p
	}
	if p.runningSince.IsZero() && now.Sub(p.endedAt) >= probeInterval {
		p.runningSince = now
		go func() {
			usable, failure := c.probe(cell)
			ranked := c.rank() // The client may have learned of a cell, or which cell an address is in.
			c.mu.Lock()
			defer c.mu.Unlock()
			*p = cellProbe{endedAt: time.Now(), usable: usable, failure: failure}
			c.ranked = ranked
			close(c.news)
			c.news = make(chan struct{})
		}()
	}
	return p
}
