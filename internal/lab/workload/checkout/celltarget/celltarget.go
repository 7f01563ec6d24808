// Package celltarget lets package checkout drive a Cellstone fleet, through the
// same public client that an application would use.
//
//	target, err := celltarget.Dial(ctx, client.Config{Addrs: addrs}, "default")
//	defer target.Close()
//	result, err := checkout.Run(ctx, target, checkout.DefaultConfig())
package celltarget

import (
	"cmp"
	"context"
	"errors"
	"sync"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/lab/workload/checkout"
)

// A Target is one table of a fleet.
type Target struct {
	*poll
	cfg          client.Config
	table        string
	statusPoller *client.Client

	mu      sync.Mutex
	clients []*client.Client
}

var _ checkout.Redrawing = (*Target)(nil)

// Dial returns once it has learned the fleet's nodes and the table's ranges.
func Dial(ctx context.Context, cfg client.Config, table string) (*Target, error) {
	// The poll has a client of its own, so that the load's find their way unaided.
	statusPoller, err := client.Dial(ctx, cfg)
	if err != nil {
		return nil, err
	}
	poll, err := startPoll(ctx, cfg, statusPoller.Table(table))
	if err != nil {
		return nil, errors.Join(err, statusPoller.Close())
	}
	return &Target{poll: poll, cfg: cfg, table: table, statusPoller: statusPoller}, nil
}

// Close ends the requests that are still under way.
func (t *Target) Close() (err error) {
	t.poll.close()
	err = t.statusPoller.Close()
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, c := range t.clients {
		err = errors.Join(err, c.Close())
	}
	return err
}

// Client gives each number a client of its own, like one of a shop's servers.
func (t *Target) Client(n int) checkout.Client {
	t.mu.Lock()
	defer t.mu.Unlock()
	for len(t.clients) <= n {
		cfg := t.cfg
		cfg.Addrs = t.addrs() // The first ones may be gone by now.
		c, err := client.New(cfg)
		if err != nil {
			c = t.statusPoller // A node gave an address that is none.
		}
		t.clients = append(t.clients, c)
	}
	return sender{t.clients[n], t.clients[n].Table(t.table)}
}

type sender struct {
	client *client.Client
	table  *client.Table
}

func (s sender) NewID() string { return s.client.NewRequestID() }

func (s sender) Send(ctx context.Context, r *checkout.Request) {
	var op client.Op
	switch r.Op {
	case checkout.Read:
		op = client.Get(string(r.Key))
	case checkout.Insert:
		op = client.Put(string(r.Key), r.Value, client.IfAbsent())
	case checkout.Add:
		op = client.Add(string(r.Key), r.By, client.Min(0))
	}
	opts := [2]client.Option{client.RequestID(r.ID), standbyOption(r)}
	s.table.Start(ctx, []client.Op{op}, opts[:], func(res client.Result, err error) {
		r.Done(answerOf(r.Op, &res, err))
	})
}

// Call uses the methods that an application would call.
func (s sender) Call(ctx context.Context, r *checkout.Request) checkout.Answer {
	var res client.Result
	var err error
	key := string(r.Key)
	switch r.Op {
	case checkout.Read:
		res, err = s.table.Get(ctx, key, standbyOption(r))
	case checkout.Insert:
		res, err = s.table.Put(ctx, key, r.Value, client.IfAbsent(), client.RequestID(r.ID), standbyOption(r))
	case checkout.Add:
		res, err = s.table.Add(ctx, key, r.By, client.Min(0), client.RequestID(r.ID))
	}
	return answerOf(r.Op, &res, err)
}

// standbyOption returns the zero Option, which does nothing, for a request that involves no standby.
func standbyOption(r *checkout.Request) client.Option {
	switch {
	case r.Remote:
		return client.Remote()
	case r.WaitRemote:
		return client.WaitRemote()
	}
	return client.Option{}
}

func answerOf(op checkout.Op, res *client.Result, err error) checkout.Answer {
	answer := outcomeOf(op, res, err)
	answer.Lag = res.Lag
	if res.Lag == client.LagUnknown {
		answer.Lag = checkout.LagUnknown
	}
	if failure, ok := errors.AsType[*client.Error](answer.Err); ok {
		answer.Code = failure.Code
		if answer.Outcome == checkout.Refused {
			answer.By = cmp.Or(failure.ClientLimit, "fleet")
		}
	}
	return answer
}

func outcomeOf(op checkout.Op, res *client.Result, err error) checkout.Answer {
	switch {
	case err == nil && op == checkout.Read && !res.Found:
		return checkout.Answer{Outcome: checkout.Declined}
	case err == nil:
		return checkout.Answer{Outcome: checkout.OK, Value: res.Value, Version: int64(res.Version)}
	case errors.Is(err, client.ErrConditionFailed):
		return checkout.Answer{Outcome: checkout.Declined, Value: res.Value}
	case errors.Is(err, client.ErrRefused):
		return checkout.Answer{Outcome: checkout.Refused, Err: err}
	case errors.Is(err, client.ErrInvalid):
		return checkout.Answer{Outcome: checkout.Invalid, Err: err}
	}
	return checkout.Answer{Outcome: checkout.Unknown, Err: err}
}
