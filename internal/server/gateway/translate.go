package gateway

import (
	"bytes"
	"fmt"
	"math"
	"time"
	"unicode/utf8"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "github.com/cellstone/cellstone/api/cellstone/v1"
	"github.com/cellstone/cellstone/client"
)

// A translator turns messages into the client's ops, and keeps the first
// mistake that it meets. What the client can find wrong is left to the client.
type translator struct{ err error }

func (t *translator) fail(format string, args ...any) {
	if t.err == nil {
		t.err = invalid(fmt.Sprintf(format, args...))
	}
}

func (t *translator) get(req *pb.GetRequest) client.Op {
	return client.Get(t.either("key", req.Key, req.KeyBytes))
}

func (t *translator) check(req *pb.Check) client.Op {
	if req.Condition == nil {
		t.fail("a check needs a condition")
	}
	return client.Check(t.either("key", req.Key, req.KeyBytes), t.condition(req.Condition))
}

func (t *translator) put(req *pb.PutRequest) client.Op {
	key, value := t.either("key", req.Key, req.KeyBytes), t.either("value", req.Value, req.ValueBytes)
	return client.Put(key, []byte(value), t.condition(req.Condition), t.ttl(req.Ttl))
}

func (t *translator) delete(req *pb.DeleteRequest) client.Op {
	return client.Delete(t.either("key", req.Key, req.KeyBytes), t.condition(req.Condition))
}

func (t *translator) add(req *pb.AddRequest) client.Op {
	opts := []client.Option{t.condition(req.Condition), t.ttl(req.Ttl)}
	if req.Min != nil {
		opts = append(opts, client.Min(*req.Min))
	}
	if req.Max != nil {
		opts = append(opts, client.Max(*req.Max))
	}
	return client.Add(t.either("key", req.Key, req.KeyBytes), req.By, opts...)
}

func (t *translator) scan(req *pb.ScanRequest) (prefix string, opts []client.Option) {
	opts = []client.Option{client.After(t.either("after", req.After, req.AfterBytes))}
	if req.Limit != 0 {
		opts = append(opts, client.Limit(int(req.Limit)))
	}
	if req.All {
		opts = append(opts, client.AcrossTags(client.Cursor(req.Cursor)))
	} else if req.Cursor != "" {
		t.fail("only a scan with all takes a cursor")
	}
	return t.either("prefix", req.Prefix, req.PrefixBytes), opts
}

func (t *translator) steps(ops []*pb.Op) (steps []client.Op) {
	if len(ops) > client.MaxOps {
		t.fail("a request takes 1 to %d operations, not %d", client.MaxOps, len(ops))
		return nil
	}
	for _, op := range ops {
		steps = append(steps, t.step(op))
	}
	return steps
}

func (t *translator) step(op *pb.Op) client.Op {
	switch kind := op.Kind.(type) {
	case *pb.Op_Get:
		t.mustInherit(kind.Get)
		return t.get(kind.Get)
	case *pb.Op_Check:
		return t.check(kind.Check)
	case *pb.Op_Put:
		t.mustInherit(kind.Put)
		return t.put(kind.Put)
	case *pb.Op_Delete:
		t.mustInherit(kind.Delete)
		return t.delete(kind.Delete)
	case *pb.Op_Add:
		t.mustInherit(kind.Add)
		return t.add(kind.Add)
	}
	t.fail("an op needs one of get, check, put, delete and add")
	return client.Op{}
}

// A request is any message that names a table. Those that can write, or can read
// from a standby, have more terms.
type request interface {
	GetTable() string
	GetCell() string
}

type writeRequest interface {
	GetRequestId() string
	GetWaitRemote() bool
}

type readRequest interface {
	GetRemote() bool
	GetMaxLag() *durationpb.Duration
	GetMinWatermark() int64
}

// terms returns the options that a message gives to a whole request.
func (t *translator) terms(req request) (opts []client.Option) {
	add := func(given bool, opt client.Option) {
		if given {
			opts = append(opts, opt)
		}
	}
	add(req.GetCell() != "", client.InCell(req.GetCell()))
	if write, ok := req.(writeRequest); ok {
		add(write.GetRequestId() != "", client.RequestID(write.GetRequestId()))
		add(write.GetWaitRemote(), client.WaitRemote())
	}
	if read, ok := req.(readRequest); ok {
		add(read.GetRemote(), client.Remote())
		add(read.GetMaxLag() != nil, client.MaxLag(t.duration("max_lag", read.GetMaxLag())))
		add(read.GetMinWatermark() != 0, client.MinWatermark(client.Version(read.GetMinWatermark())))
	}
	return opts
}

func (t *translator) mustInherit(op request) {
	if op.GetTable() != "" || len(t.terms(op)) > 0 {
		t.fail("table, request_id, cell, remote, max_lag, min_watermark and wait_remote belong to the transaction, not to its ops")
	}
}

func (t *translator) condition(c *pb.Condition) client.Option {
	switch test := c.GetTest().(type) {
	case *pb.Condition_Exists:
		if test.Exists {
			return client.IfPresent()
		}
		return client.IfAbsent()
	case *pb.Condition_Version:
		return client.IfVersion(client.Version(test.Version))
	case *pb.Condition_Value:
		return client.IfValue([]byte(test.Value))
	case *pb.Condition_ValueBytes:
		return client.IfValue(test.ValueBytes)
	}
	if c != nil {
		t.fail("a condition needs one of exists, version, value and value_bytes")
	}
	return client.Option{}
}

func (t *translator) ttl(ttl *durationpb.Duration) client.Option {
	if ttl == nil {
		return client.Option{}
	}
	return client.TTL(t.duration("ttl", ttl))
}

func (t *translator) duration(field string, d *durationpb.Duration) time.Duration {
	if d != nil && !d.IsValid() {
		t.fail("the %s is not a valid duration", field)
	}
	return d.AsDuration()
}

// either returns whichever of a text field and its _bytes twin is set.
func (t *translator) either(field, text string, binary []byte) string {
	if len(binary) == 0 {
		return text
	}
	if text != "" {
		t.fail("set %s or %s_bytes, not both", field, field)
	}
	return string(binary)
}

// standbyOf returns nil for a key that has none.
func standbyOf(res client.Result) *pb.Standby {
	if res.Lag == 0 && !res.Remote {
		return nil
	}
	standby := new(pb.Standby)
	if ms, known := res.LagMillis(); known && ms <= math.MaxUint32 {
		standby.LagMs = new(uint32(ms))
	}
	if res.Remote {
		standby.Watermark = new(int64(res.Watermark))
	}
	return standby
}

// standbyOfRead says nothing with a home read, lest that be taken for stale.
func standbyOfRead(res client.Result) *pb.Standby {
	if !res.Remote {
		return nil
	}
	return standbyOf(res)
}

// itemsOf is told, by its index, whether an item reports its key's value.
func itemsOf(res client.Result, hasValue func(int) bool) (items []*pb.Item) {
	for i, it := range res.Items {
		items = append(items, itemOf(it, hasValue(i)))
	}
	return items
}

// itemOf sets a value, even an empty one, only if the item reports one and its key was found.
func itemOf(it client.Item, hasValue bool) *pb.Item {
	item := &pb.Item{Found: it.Found, Version: int64(it.Version)}
	if it.Key != "" {
		item.Key, item.KeyBytes = textOrBytes([]byte(it.Key))
	}
	if hasValue && it.Found {
		item.Value, item.ValueBytes = textOrBytes(it.Value)
	}
	if !it.Expires.IsZero() {
		item.Expires = timestamppb.New(it.Expires)
	}
	return item
}

func textOrBytes(b []byte) (*string, []byte) {
	if utf8.Valid(b) {
		return new(string(b)), nil
	}
	return nil, bytes.Clone(b) // It is part of a frame, which a reply that is waiting must not keep.
}
