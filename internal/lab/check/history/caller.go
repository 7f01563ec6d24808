package history

import (
	"context"
	"errors"

	"github.com/cellstone/cellstone/client"
)

// codeTooOld answers a retry that came after the fleet may have forgotten the ID.
const codeTooOld = "request_id_too_old"

// A Caller is one client, in one place.
type Caller struct {
	Name  string
	Store Store
	Via   Protocol
	Cell  string // If set, it follows no redirect from this cell.
}

// A Store runs requests.
type Store interface {
	// NewID returns a request ID that was never used.
	NewID() string

	// Do makes one call. If that has no ID and the outcome is Unknown, it returns
	// the ID with which to retry.
	Do(context.Context, *Call) (_ Answer, retryID string)
}

// Through returns the Store that applications see.
func Through(c *client.Client) Store { return through{c} }

type through struct{ client *client.Client }

func (t through) NewID() string { return t.client.NewRequestID() }

func (t through) Do(ctx context.Context, call *Call) (_ Answer, retryID string) {
	var request []client.Op
	for _, op := range call.Ops {
		request = append(request, op.forClient())
	}
	result, err := t.client.Table(call.Table).Txn(ctx, request, call.options()...)
	a := Answer{Outcome: OutcomeOf(err), FailedOp: result.FailedOp, More: result.More, Cell: result.Cell, Epoch: result.Epoch}
	a.Standby, a.Lag, a.Watermark = result.Remote, result.Lag, int64(result.Watermark)
	for _, item := range result.Items {
		a.Items = append(a.Items, Item{item.Found, item.Key, string(item.Value), int64(item.Version)})
	}
	if failure, ok := errors.AsType[*client.Error](err); ok && !a.settled() {
		a.Code, retryID = failure.Code, failure.RequestID
	}
	return a, retryID
}

func (c *Call) options() []client.Option {
	options := []client.Option{client.RequestID(c.ID), client.InCell(c.InCell)}
	switch {
	case c.MaxLag > 0:
		return append(options, client.MaxLag(c.MaxLag))
	case c.Remote:
		return append(options, client.Remote())
	case c.WaitRemote:
		return append(options, client.WaitRemote())
	}
	return options
}

// OutcomeOf says how a call of the Go client ended.
func OutcomeOf(err error) Outcome {
	switch {
	case err == nil:
		return OK
	case errors.Is(err, client.ErrConditionFailed):
		return Failed
	case errors.Is(err, client.ErrRefused):
		return Refused
	case errors.Is(err, client.ErrUnknown):
		return Unknown
	}
	return Invalid
}

func (op Op) forClient() client.Op {
	var guard, ttl client.Option
	if op.TTL != 0 {
		ttl = client.TTL(op.TTL)
	}
	if op.Guarded {
		guard = client.Min(0)
	}
	switch op.Kind {
	case Test:
		return client.Check(op.Key, op.condition())
	case Put:
		return client.Put(op.Key, []byte(op.Value), op.condition(), ttl)
	case Delete:
		return client.Delete(op.Key, op.condition())
	case Add:
		return client.Add(op.Key, op.By, op.condition(), guard, ttl)
	case Expire:
		return client.Expire(op.Key, ttl)
	case Scan:
		return client.Scan(op.Key, client.After(op.After), client.Limit(op.Limit))
	}
	return client.Get(op.Key, op.condition())
}

func (op Op) condition() client.Option {
	switch {
	case op.IfAbsent:
		return client.IfAbsent()
	case op.IfPresent:
		return client.IfPresent()
	case op.IfVersion != 0:
		return client.IfVersion(client.Version(op.IfVersion))
	case op.IfValue != "":
		return client.IfValue([]byte(op.IfValue))
	}
	return client.Option{}
}
