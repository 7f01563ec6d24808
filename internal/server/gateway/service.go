package gateway

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/cellstone/cellstone/api/cellstone/v1"
	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/model/stats"
	"github.com/cellstone/cellstone/internal/server/forwarded"
)

const defaultTable = "default"

type service struct {
	client  *client.Client
	traffic *stats.Meter
}

// run sends the ops that t has translated. A failed condition is no error.
func (s service) run(ctx context.Context, t *translator, req request, ops ...client.Op) (res client.Result, applied bool, err error) {
	return s.call(ctx, t, req, len(ops), func(table *client.Table, opts []client.Option) (client.Result, error) {
		return table.Txn(ctx, ops, opts...)
	})
}

// call is run for a request of so many ops that send makes.
func (s service) call(
	ctx context.Context, t *translator, req request, ops int, send func(*client.Table, []client.Option) (client.Result, error),
) (res client.Result, applied bool, err error) {
	opts := t.terms(req)
	if t.err != nil {
		return res, false, t.err
	}
	if ctx.Value(batchKey{}) != nil {
		opts = append(opts, client.Batch())
	}
	memory := memoryOf(ctx)
	memory.settle(proto.Size(req.(proto.Message)), ops)
	res, err = send(s.client.Table(cmp.Or(req.GetTable(), defaultTable)), opts)
	applied = err == nil
	if err != nil && !errors.Is(err, client.ErrConditionFailed) {
		forwarded.Note(s.traffic, writes(req), err, false)
		return res, false, err
	}
	if !memory.takeForReply(res.Items) {
		return client.Result{}, false, noRoomForReply(&res, applied && writes(req))
	}
	return res, applied, nil
}

func writes(req request) bool {
	if txn, ok := req.(*pb.TxnRequest); ok {
		return slices.ContainsFunc(txn.Ops, func(op *pb.Op) bool { return op.GetGet() == nil && op.GetCheck() == nil })
	}
	_, ok := req.(writeRequest)
	return ok
}

// noRoomForReply refuses a call whose reply does not fit, unless it has written something.
func noRoomForReply(res *client.Result, wrote bool) error {
	if !wrote {
		return errNoRoom
	}
	return replyDropped(res.RequestID())
}

// replyDropped is the error of a write that has taken effect, but whose reply does not fit.
func replyDropped(requestID string) error {
	failure := *errNoRoom
	failure.Outcome = client.ErrUnknown
	failure.Message = "this node has no room for the reply"
	failure.RequestID = requestID
	return &failure
}

func (s service) Get(ctx context.Context, req *pb.GetRequest) (*pb.GetResponse, error) {
	t := new(translator)
	res, _, err := s.run(ctx, t, req, t.get(req))
	if err != nil {
		return nil, err
	}
	item := itemOf(res.Item, true)
	return &pb.GetResponse{
		Found: item.Found, Value: item.Value, ValueBytes: item.ValueBytes, Version: item.Version, Expires: item.Expires,
		Cell: res.Cell, Epoch: res.Epoch, Standby: standbyOfRead(res),
	}, nil
}

func (s service) Put(ctx context.Context, req *pb.PutRequest) (*pb.PutResponse, error) {
	t := new(translator)
	res, applied, err := s.run(ctx, t, req, t.put(req))
	if err != nil {
		return nil, err
	}
	item := itemOf(res.Item, !applied)
	return &pb.PutResponse{
		Applied: applied, Version: item.Version, Value: item.Value, ValueBytes: item.ValueBytes,
		Duplicate: res.Duplicate, Cell: res.Cell, Epoch: res.Epoch, Standby: standbyOf(res),
	}, nil
}

func (s service) Delete(ctx context.Context, req *pb.DeleteRequest) (*pb.DeleteResponse, error) {
	t := new(translator)
	res, applied, err := s.run(ctx, t, req, t.delete(req))
	if err != nil {
		return nil, err
	}
	item := itemOf(res.Item, !applied)
	resp := &pb.DeleteResponse{
		Applied: applied, Found: item.Found, Value: item.Value, ValueBytes: item.ValueBytes,
		Duplicate: res.Duplicate, Cell: res.Cell, Epoch: res.Epoch, Standby: standbyOf(res),
	}
	if !applied {
		resp.Version = &item.Version
	}
	return resp, nil
}

func (s service) Add(ctx context.Context, req *pb.AddRequest) (*pb.AddResponse, error) {
	t := new(translator)
	res, applied, err := s.run(ctx, t, req, t.add(req))
	if err != nil {
		return nil, err
	}
	value, err := res.Int()
	if err != nil {
		value = 0 // The condition failed, on a key that holds no number.
	}
	return &pb.AddResponse{
		Applied: applied, Value: value, Version: int64(res.Version),
		Duplicate: res.Duplicate, Cell: res.Cell, Epoch: res.Epoch, Standby: standbyOf(res),
	}, nil
}

func (s service) Scan(ctx context.Context, req *pb.ScanRequest) (*pb.ScanResponse, error) {
	t := new(translator)
	prefix, page := t.scan(req)
	res, _, err := s.call(ctx, t, req, 1, func(table *client.Table, opts []client.Option) (client.Result, error) {
		return table.Scan(ctx, prefix, append(opts, page...)...)
	})
	if err != nil {
		return nil, err
	}
	items := itemsOf(res, func(int) bool { return true })
	resp := &pb.ScanResponse{Items: items, More: res.More, Cell: res.Cell, Epoch: res.Epoch, Standby: standbyOfRead(res)}
	if res.Cursor != "" {
		resp.Cursor = new(string(res.Cursor))
	}
	return resp, nil
}

func (s service) Txn(ctx context.Context, req *pb.TxnRequest) (*pb.TxnResponse, error) {
	t := new(translator)
	res, applied, err := s.run(ctx, t, req, t.steps(req.Ops)...)
	if err != nil {
		return nil, err
	}
	hasValue := func(i int) bool { return !applied || req.Ops[i].GetGet() != nil || req.Ops[i].GetAdd() != nil }
	resp := &pb.TxnResponse{
		Applied: applied, Items: itemsOf(res, hasValue),
		Duplicate: res.Duplicate, Cell: res.Cell, Epoch: res.Epoch, Standby: standbyOf(res),
	}
	if !applied {
		resp.FailedOp = new(int32(res.FailedOp))
	}
	return resp, nil
}
