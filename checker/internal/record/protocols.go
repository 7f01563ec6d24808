package record

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "github.com/cellstone/cellstone/api/cellstone/v1"
	"github.com/cellstone/cellstone/api/cellstone/v1/cellstonev1connect"
	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/checker/internal/history"
)

// post calls a method as plain JSON, as a program with no client library would.
func (g *gateway) post(method string, in map[string]any, out any, limit time.Duration) (history.Outcome, string) {
	ctx, cancel := context.WithTimeout(context.Background(), limit+patience)
	defer cancel()
	body, _ := json.Marshal(in)
	req, _ := http.NewRequestWithContext(ctx, "POST", g.url+"/cellstone.v1."+method, bytes.NewReader(body))
	req.Header = http.Header{"Authorization": {"Bearer " + g.token}, "Content-Type": {"application/json"}, "Accept-Encoding": {"identity"},
		"Connect-Timeout-Ms": {fmt.Sprint(max(1, limit.Milliseconds()))}}
	res, err := g.plain.Do(req)
	if err != nil {
		return history.Unknown, "transport"
	}
	defer res.Body.Close()
	var failure struct{ Code string }
	if body, err = io.ReadAll(res.Body); err != nil {
		return history.Unknown, "transport"
	} else if res.StatusCode == http.StatusOK {
		if err := json.Unmarshal(body, out); err != nil {
			return history.Invalid, err.Error()
		}
		return history.OK, ""
	}
	json.Unmarshal(body, &failure)
	code := cmp.Or(res.Header.Get("Cellstone-Code"), failure.Code)
	switch failure.Code {
	case "aborted":
		return history.Refused, code
	case "invalid_argument":
		return history.Invalid, code
	}
	return history.Unknown, code
}

const (
	redisTimeout = 2500 * time.Millisecond // The default of --redis-timeout.
	patience     = 4 * time.Second         // How much longer than its timeout a node is given to answer.
	noReply      = "no_reply"              // The code of a call that was not answered even then.
)

// An op is one step of a transaction, in a form that every protocol can send.
type op struct {
	kind     string // get, put, add, expire or delete.
	key      string
	value    []byte
	by       int64
	guarded  bool // An add may not go below 0.
	ttl      time.Duration
	ifAbsent bool
	ifValue  []byte
}

// A request is a transaction with its options.
type request struct {
	table        string // Empty for the record's own.
	ops          []op
	id           string
	wait, remote bool
	maxLag       time.Duration
	limit        time.Duration
}

// A reply is what came of a request.
type reply struct {
	client.Result
	outcome  history.Outcome
	code, id string
}

func viaGo(t *client.Table, q request) reply {
	var ops []client.Op
	for _, o := range q.ops {
		var opts []client.Option
		if o.ttl > 0 {
			opts = append(opts, client.TTL(o.ttl))
		}
		if o.guarded {
			opts = append(opts, client.Min(0))
		}
		if o.ifAbsent {
			opts = append(opts, client.IfAbsent())
		}
		if o.ifValue != nil {
			opts = append(opts, client.IfValue(o.ifValue))
		}
		switch o.kind {
		case "get":
			ops = append(ops, client.Get(o.key))
		case "put":
			ops = append(ops, client.Put(o.key, o.value, opts...))
		case "add":
			ops = append(ops, client.Add(o.key, o.by, opts...))
		case "expire":
			ops = append(ops, client.Expire(o.key, opts...))
		case "delete":
			ops = append(ops, client.Delete(o.key))
		case "scan":
			ops = append(ops, client.Scan(o.key, client.Limit(client.MaxScanLimit)))
		}
	}
	opts := []client.Option{client.RequestID(q.id)}
	if q.wait {
		opts = append(opts, client.WaitRemote())
	}
	if q.maxLag > 0 {
		opts = append(opts, client.MaxLag(q.maxLag))
	} else if q.remote {
		opts = append(opts, client.Remote())
	}
	ctx, cancel := context.WithTimeout(context.Background(), q.limit)
	defer cancel()
	res, err := t.Txn(ctx, ops, opts...)
	r := reply{Result: res, outcome: history.Unknown}
	switch {
	case err == nil:
		r.outcome = history.OK
	case errors.Is(err, client.ErrConditionFailed):
		r.outcome = history.Failed
		return r
	case errors.Is(err, client.ErrRefused):
		r.outcome = history.Refused
	case errors.Is(err, client.ErrInvalid):
		r.outcome = history.Invalid
	}
	if e, ok := errors.AsType[*client.Error](err); ok {
		r.code, r.id = e.Code, e.RequestID
	}
	return r
}

// A gateway is one node, as a caller without the Go client sees it.
type gateway struct {
	name, addr, table, token string
	cell, url                string
	plain                    *http.Client
	tls                      *tls.Config
	stores                   map[history.Protocol]cellstonev1connect.StoreServiceClient
	idle                     chan *redisConn
}

func newGateway(n history.Node, table, caFile string) (*gateway, error) {
	g := &gateway{name: n.Name, addr: n.Addr, table: table, token: os.Getenv("CELLSTONE_TOKEN"), idle: make(chan *redisConn, 16)}
	url := "http://" + n.Addr
	if caFile != "" {
		pem, err := os.ReadFile(caFile)
		if err != nil {
			return nil, err
		}
		host, _, _ := net.SplitHostPort(n.Addr)
		g.tls, url = &tls.Config{RootCAs: x509.NewCertPool(), ServerName: host}, "https://"+n.Addr
		g.tls.RootCAs.AppendCertsFromPEM(pem)
	}
	one, two := new(http.Protocols), new(http.Protocols)
	one.SetHTTP1(true)
	two.SetHTTP2(true)
	two.SetUnencryptedHTTP2(true)
	with := func(p *http.Protocols) *http.Client {
		return &http.Client{Transport: &http.Transport{Protocols: p, TLSClientConfig: g.tls.Clone(), MaxIdleConnsPerHost: 16}}
	}
	g.cell, g.url, g.plain = n.Cell, url, with(one)
	g.stores = map[history.Protocol]cellstonev1connect.StoreServiceClient{
		history.JSON: cellstonev1connect.NewStoreServiceClient(with(one), url, connect.WithProtoJSON(),
			connect.WithAcceptCompression("gzip", nil, nil)),
		history.GRPC: cellstonev1connect.NewStoreServiceClient(with(two), url, connect.WithGRPC(), connect.WithAcceptCompression("gzip", nil, nil)),
	}
	return g, nil
}

// txn sends a request as JSON or gRPC. The deadline is only told to the node, so that it shows whether the node keeps to it.
func (g *gateway) txn(protocol history.Protocol, q request) reply {
	msg := &pb.TxnRequest{Table: cmp.Or(q.table, g.table), RequestId: q.id, WaitRemote: q.wait, Remote: q.remote}
	if q.maxLag > 0 {
		msg.MaxLag = durationpb.New(q.maxLag)
	}
	for _, o := range q.ops {
		var ttl *durationpb.Duration
		if o.ttl > 0 {
			ttl = durationpb.New(o.ttl)
		}
		next := new(pb.Op)
		switch o.kind {
		case "get":
			next.Kind = &pb.Op_Get{Get: &pb.GetRequest{Key: o.key}}
		case "put":
			put := &pb.PutRequest{Key: o.key, ValueBytes: o.value, Ttl: ttl}
			if o.ifAbsent {
				put.Condition = &pb.Condition{Test: &pb.Condition_Exists{}}
			} else if o.ifValue != nil {
				put.Condition = &pb.Condition{Test: &pb.Condition_ValueBytes{ValueBytes: o.ifValue}}
			}
			next.Kind = &pb.Op_Put{Put: put}
		case "add":
			add := &pb.AddRequest{Key: o.key, By: o.by, Ttl: ttl}
			if o.guarded {
				add.Min = new(int64)
			}
			next.Kind = &pb.Op_Add{Add: add}
		case "delete":
			next.Kind = &pb.Op_Delete{Delete: &pb.DeleteRequest{Key: o.key}}
		}
		msg.Ops = append(msg.Ops, next)
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	defer time.AfterFunc(q.limit+patience, cancel).Stop()
	ctx, info := connect.NewClientContext(ctx)
	info.RequestHeader().Set("Authorization", "Bearer "+g.token)
	if ms := fmt.Sprint(max(1, q.limit.Milliseconds())); protocol == history.JSON {
		info.RequestHeader().Set("Connect-Timeout-Ms", ms)
	} else {
		info.RequestHeader().Set("Grpc-Timeout", ms+"m")
	}
	res, err := g.stores[protocol].Txn(ctx, msg)
	if err != nil {
		r := reply{outcome: history.Unknown, code: "transport"}
		if ctx.Err() != nil {
			r.code = noReply
		} else if e, ok := errors.AsType[*connect.Error](err); ok && connect.IsWireError(e) {
			r.code, r.id = cmp.Or(e.Meta().Get("Cellstone-Code"), e.Code().String()), e.Meta().Get("Cellstone-Request-Id")
			switch e.Code() {
			case connect.CodeAborted, connect.CodeUnauthenticated, connect.CodePermissionDenied:
				r.outcome = history.Refused
			case connect.CodeInvalidArgument:
				r.outcome = history.Invalid
			}
		}
		return r
	}
	r := reply{outcome: history.OK}
	if !res.Applied {
		r.outcome = history.Failed
	}
	r.Cell, r.Epoch, r.Duplicate = res.Cell, res.Epoch, res.Duplicate
	for _, it := range res.Items {
		item := client.Item{Found: it.Found, Value: append([]byte(it.GetValue()), it.ValueBytes...), Version: client.Version(it.Version)}
		if it.Expires != nil {
			item.Expires = it.Expires.AsTime()
		}
		r.Items = append(r.Items, item)
	}
	r.Item = r.Items[0]
	if s := res.Standby; s != nil {
		r.Remote, r.Watermark, r.Lag = s.Watermark != nil, client.Version(s.GetWatermark()), time.Duration(s.GetLagMs())*time.Millisecond
		if s.LagMs == nil {
			r.Lag = client.LagUnknown
		}
	}
	return r
}
