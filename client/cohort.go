package client

import (
	"context"
	"time"
)

// A cohort is the requests that share a context and a deadline, and so share
// one timer. At a high rate, that is thousands of requests for each timer.
type cohort struct {
	key      <-chan struct{} // The context's Done.
	closesAt time.Time       // Later requests need a later deadline; zero if the context has its own.
	deadline time.Time
	hasty    bool
	members  []*request
	release  func()
}

// cohorts ends requests when their contexts or the default timeout do.
type cohorts struct {
	timeout time.Duration
	expire  func(*cohort, error) // Called on a goroutine of its own.
	open    map[<-chan struct{}]*cohort
}

// A request's default timeout runs over by at most this part of itself.
const timeoutSlack = 64

func (cs *cohorts) join(ctx context.Context, req *request, now time.Time) {
	c := cs.open[ctx.Done()]
	if c == nil || !c.closesAt.IsZero() && now.After(c.closesAt) {
		c = cs.found(ctx, now)
	}
	req.cohort, req.seat = c, len(c.members)
	c.members = append(c.members, req)
}

func (cs *cohorts) found(ctx context.Context, now time.Time) *cohort {
	c := &cohort{key: ctx.Done()}
	cancel := func() {}
	if _, ok := ctx.Deadline(); !ok {
		c.closesAt = now.Add(cs.timeout / timeoutSlack)
		ctx, cancel = context.WithDeadline(ctx, c.closesAt.Add(cs.timeout))
	}
	c.deadline, _ = ctx.Deadline()
	c.hasty = c.deadline.Sub(now) <= haste+haste/timeoutSlack
	stop := context.AfterFunc(ctx, func() { cs.expire(c, ctx.Err()) })
	c.release = func() { stop(); cancel() }
	cs.open[c.key] = c
	return c
}

func (cs *cohorts) leave(req *request) {
	c := req.cohort
	last := len(c.members) - 1
	c.members[req.seat] = c.members[last]
	c.members[req.seat].seat = req.seat
	c.members[last], c.members = nil, c.members[:last]
	if last > 0 {
		return
	}
	c.release()
	if cs.open[c.key] == c {
		delete(cs.open, c.key)
	}
}
