package gateway_test

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"math"
	"net"
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	reflectionpb "google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/status"

	pb "github.com/cellstone/cellstone/api/cellstone/v1"
	"github.com/cellstone/cellstone/api/cellstone/v1/cellstonev1connect"
	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/model/stats"
	"github.com/cellstone/cellstone/internal/platform/fairshare"
	"github.com/cellstone/cellstone/internal/platform/wire"
	"github.com/cellstone/cellstone/internal/server/gateway"
)

// A listener is a gateway in front of a node that gives every command one answer.
type listener struct {
	url     string
	grpc    *grpc.ClientConn
	answer  kv.Result
	budget  *fairshare.Budget
	traffic stats.Meter

	mu       sync.Mutex
	commands []kv.Command
	first    []kv.Result // The node gives these, one to each command, before it gives answer.
}

func openListener(t *testing.T, answer kv.Result) *listener {
	d := &listener{answer: answer, budget: fairshare.NewBudget(gateway.MaxHeld)}
	c, err := client.New(client.Config{Addrs: []string{"node"}, Dial: d.dial})
	if err != nil {
		t.Fatal(err)
	}
	mux := http.NewServeMux()
	mux.Handle(gateway.StorePath, gateway.New(c, d.budget, &d.traffic))
	for path, handler := range gateway.Reflection() {
		mux.Handle(path, handler)
	}
	server := httptest.NewUnstartedServer(mux)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetHTTP1(true)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	d.url = server.URL
	if d.grpc, err = grpc.NewClient(server.Listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials())); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { d.grpc.Close(); c.Close(); server.Close() })
	return d
}

func (d *listener) dial(context.Context, string) (net.Conn, error) {
	ours, theirs := net.Pipe()
	go func() {
		wire.ReadHello(ours)
		wire.Welcome(ours)
		for kind, body, err := wire.ReadFrame(ours); err == nil; kind, body, err = wire.ReadFrame(ours) {
			ours.Write(d.reply(kind, body))
		}
	}()
	return theirs, nil
}

func (d *listener) reply(kind wire.Kind, body []byte) []byte {
	if kind == wire.KindLocate {
		var q wire.Locate
		json.Unmarshal(body, &q)
		routes := wire.Routes{Call: q.Call, Cell: "east-1"}
		routes.Ranges = []wire.Route{{Bounds: keyspace.Whole(1), Leader: "n", Replicas: []wire.Endpoint{{Name: "n", Addr: "node"}}}}
		routes.Cells = []wire.Cell{{Name: "east-1"}} // It plays the standby too.
		routes.Spans = []wire.Span{{Last: math.MaxUint64, Epoch: 1, Home: wire.Copy{Cell: "east-1", Table: 1}, Standby: wire.Copy{Cell: "east-1", Table: 1}}}
		d.mu.Lock()
		routes.Spans[0].Epoch = max(1, d.answer.Epoch) // A node answers a remote read only in the epoch that its map has.
		d.mu.Unlock()
		if q.Table != "default" {
			routes.Code = kv.UnknownTable
		}
		return wire.JSONFrame(wire.KindRoutes, routes)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	call, cmd := wire.ReadCall(codec.NewReader(body))
	d.commands = append(d.commands, cmd)
	answer := &d.answer
	if len(d.first) > 0 {
		answer, d.first = &d.first[0], d.first[1:]
	}
	return wire.Frame(wire.KindResults, wire.AppendAnswer(nil, call, answer))
}

func (d *listener) received() []kv.Command {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.commands
}

func (d *listener) post(t *testing.T, method, body string) (*http.Response, map[string]any) {
	t.Helper()
	resp, err := http.Post(d.url+"/cellstone.v1.StoreService/"+method, "application/json", strings.NewReader(body))
	if err != nil {
		t.Fatal(err)
	}
	defer resp.Body.Close()
	return resp, parseJSON(t, resp.Body)
}

func parseJSON(t *testing.T, r io.Reader) (object map[string]any) {
	t.Helper()
	if err := json.NewDecoder(r).Decode(&object); err != nil {
		t.Fatal(err)
	}
	return object
}

func TestJSONBecomesCommandsAndBack(t *testing.T) {
	const home = `"cell":"east-1","epoch":"1"`
	k := []byte("{t}k")
	for _, tc := range []struct {
		name, method, request string
		ops                   []kv.Op
		answer                kv.Result
		response              string
	}{{
		"get text", "Get", `{"key":"{t}k"}`, []kv.Op{{Kind: kv.Get, Key: k}},
		kv.Result{Items: []kv.Item{{Found: true, Value: []byte("hé"), Version: 5, Expires: 1e6}}},
		`{"found":true,"value":"hé","version":"5","expires":"1970-01-01T00:00:01Z",` + home + `}`,
	}, {
		"get binary", "Get", `{"key_bytes":"/w=="}`, []kv.Op{{Kind: kv.Get, Key: []byte{0xff}}},
		kv.Result{Items: []kv.Item{{Found: true, Value: []byte{0xff}, Version: 5}}},
		`{"found":true,"value_bytes":"/w==","version":"5",` + home + `}`,
	}, {
		"get nothing", "Get", `{"key":"{t}k"}`, []kv.Op{{Kind: kv.Get, Key: k}},
		kv.Result{Items: []kv.Item{{}}}, `{"found":false,"version":"0",` + home + `}`,
	}, {
		"put again", "Put", `{"key":"{t}k","value":"v","ttl":"90s","condition":{"exists":false},"request_id":"r"}`,
		[]kv.Op{{Kind: kv.Put, Key: k, Value: []byte("v"), TTL: 90 * time.Second, If: kv.Condition{Test: kv.IfAbsent}}},
		kv.Result{Items: []kv.Item{{Version: 6}}, Duplicate: true}, `{"applied":true,"version":"6","duplicate":true,` + home + `}`,
	}, {
		"delete", "Delete", `{"key":"{t}k","condition":{"version":6}}`,
		[]kv.Op{{Kind: kv.Delete, Key: k, If: kv.Condition{Test: kv.IfVersion, Version: 6}}},
		kv.Result{Items: []kv.Item{{Found: true}}}, `{"applied":true,"found":true,"duplicate":false,` + home + `}`,
	}, {
		"sold out", "Add", `{"key":"{t}k","by":-3,"min":0,"max":9}`,
		[]kv.Op{{Kind: kv.Add, Key: k, By: -3, Guard: kv.Guard{HasMin: true, HasMax: true, Max: 9}}},
		kv.Result{Code: kv.ConditionFailed, Items: []kv.Item{{Found: true, Value: []byte("2"), Version: 7}}},
		`{"applied":false,"value":"2","version":"7","duplicate":false,` + home + `}`,
	}, {
		"scan", "Scan", `{"prefix":"{t}","after":"{t}a","limit":1}`, []kv.Op{{Kind: kv.Scan, Key: []byte("{t}"), After: []byte("{t}a"), Limit: 1}},
		kv.Result{More: true, Items: []kv.Item{{Found: true, Key: k, Value: []byte("v"), Version: 6}}},
		`{"items":[{"found":true,"key":"{t}k","value":"v","version":"6"}],"more":true,` + home + `}`,
	}, {
		"failed transaction", "Txn", `{"ops":[{"check":{"key":"{t}k","condition":{"value":"v"}}},{"delete":{"key":"{t}k","condition":{"exists":true}}}]}`,
		[]kv.Op{
			{Kind: kv.Check, Key: k, If: kv.Condition{Test: kv.IfValue, Value: []byte("v")}},
			{Kind: kv.Delete, Key: k, If: kv.Condition{Test: kv.IfPresent}},
		},
		kv.Result{Code: kv.ConditionFailed, Items: []kv.Item{{}}},
		`{"applied":false,"failed_op":0,"items":[{"found":false,"version":"0"}],"duplicate":false,` + home + `}`,
	}} {
		t.Run(tc.name, func(t *testing.T) {
			d := openListener(t, tc.answer)
			if _, got := d.post(t, tc.method, tc.request); !reflect.DeepEqual(got, parseJSON(t, strings.NewReader(tc.response))) {
				t.Fatalf("got response %v, want %s", got, tc.response)
			}
			cmd := d.received()[0]
			if !reflect.DeepEqual(cmd.Ops, tc.ops) {
				t.Errorf("got ops %+v, want %+v", cmd.Ops, tc.ops)
			}
			if named := strings.Contains(tc.request, "request_id"); named != (cmd.ID == kv.ParseRequestID("r")) {
				t.Errorf("got request ID %v", cmd.ID)
			}
		})
	}
}

func TestStandbyTermsAndLag(t *testing.T) {
	const lag = 80*time.Millisecond + 1
	for _, tc := range []struct {
		method, request string
		head            kv.Command
		lag             time.Duration
		standby         string
	}{
		{"Put", `{"key":"k","value":"v","wait_remote":true,"cell":"east-1"}`, kv.Command{WaitRemote: true}, lag, `{"lag_ms":81}`},
		{"Add", `{"key":"k","by":1}`, kv.Command{}, kv.LagUnknown, `{}`},
		{"Delete", `{"key":"k"}`, kv.Command{}, 0, `null`},
		{"Get", `{"key":"k"}`, kv.Command{}, lag, `null`},
		{"Get", `{"key":"k","remote":true}`, kv.Command{Remote: true}, kv.LagUnknown, `{"watermark":"9"}`},
		{"Scan", `{"prefix":"{t}","max_lag":"2s"}`, kv.Command{Remote: true, MaxLag: 2 * time.Second}, lag, `{"lag_ms":81,"watermark":"9"}`},
	} {
		d := openListener(t, kv.Result{Items: []kv.Item{{}}, Epoch: 2, Clock: 9, Lag: tc.lag})
		_, got := d.post(t, tc.method, tc.request)
		if standby, _ := json.Marshal(got["standby"]); string(standby) != tc.standby || got["epoch"] != "2" {
			t.Fatalf("%s %s: got %v, want standby %s", tc.method, tc.request, got, tc.standby)
		}
		if c := d.received()[0]; c.WaitRemote != tc.head.WaitRemote || c.Remote != tc.head.Remote || c.MaxLag != tc.head.MaxLag {
			t.Errorf("%s %s: sent %+v", tc.method, tc.request, c)
		}
	}
}

func TestBadInputReachesNoNode(t *testing.T) {
	d := openListener(t, kv.Result{})
	for _, tc := range []struct{ method, request, says string }{
		{"Put", `{"key":"k","value":"v","conditon":{"exists":false}}`, "unknown field"},
		{"Put", `{"key":"k","value":"v","condition":null}`, "condition is null"},
		{"Add", `{"key":"k","by":-5,"min":null}`, "min is null"},
		{"Txn", `{"ops":[{"add":{"key":"k","by":5,"max":null}}]}`, "max is null"},
		{"Put", `{"key":"k","value":"v","condition":{}}`, "a condition needs"},
		{"Put", `{"key":"k","value":"v","value_bytes":"dg=="}`, "not both"},
		{"Put", `{"key":"k","value":"v","ttl":"-1s"}`, "ttl"},
		{"Put", `{"key":"k"}`, "the value is empty"},
		{"Put", `{"key":"k","value":"` + strings.Repeat("v", client.MaxValueSize+1) + `"}`, "the limit is"},
		{"Put", `{"key":"k","value":"` + strings.Repeat("v", 5<<20) + `"}`, "larger than"},
		{"Put", `{"key":`, "unexpected"},
		{"Get", `{}`, "the key is empty"},
		{"Get", `{"table":"nope","key":"k"}`, `there is no table "nope"`},
		{"Get", `{"key":"k","cell":"nope"}`, `no cell "nope"`},
		{"Get", `{"key":"k","max_lag":"-1s"}`, "out of range"},
		{"Txn", `{"ops":[{"add":{"key":"a","by":1}}],"remote":true}`, "takes no writes"},
		{"Txn", `{"ops":[{"get":{"key":"a","remote":true}}]}`, "belong to the transaction"},
		{"Scan", `{"prefix":"k"}`, "{tag}"},
		{"Txn", `{}`, "1 to 128"},
		{"Txn", `{"ops":[{}]}`, "an op needs"},
		{"Txn", `{"ops":[{"check":{"key":"k"}}]}`, "needs a condition"},
		{"Txn", `{"ops":[{"get":{"key":"a"}},{"get":{"key":"b"}}]}`, "different tags"},
		{"Txn", `{"ops":[{"add":{"key":"a","by":1,"request_id":"r"}}]}`, "belong to the transaction"},
	} {
		resp, got := d.post(t, tc.method, tc.request)
		if message, _ := got["message"].(string); resp.StatusCode/100 != 4 || !strings.Contains(message, tc.says) {
			t.Errorf("%s %.80s: got %s %v, want %q", tc.method, tc.request, resp.Status, got, tc.says)
		}
	}
	if got := d.received(); len(got) > 0 {
		t.Errorf("the node received %v", got)
	}
}

func TestOutcomesOverGRPC(t *testing.T) {
	for _, tc := range []struct {
		answer  kv.Code
		code    codes.Code
		outcome string
	}{
		{kv.NotANumber, codes.InvalidArgument, "invalid"},
		{kv.DiskFull, codes.Aborted, "refused"},
		{kv.NoQuorum, codes.Aborted, "refused"}, // Retried until just before the deadline.
		{kv.Interrupted, codes.Unknown, "unknown"},
	} {
		t.Run(tc.answer.String(), func(t *testing.T) {
			t.Parallel()
			d := openListener(t, kv.Result{Code: tc.answer})
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			defer cancel()
			var trailer metadata.MD
			err := d.grpc.Invoke(ctx, cellstonev1connect.StoreServiceAddProcedure, &pb.AddRequest{Key: "k", By: 1}, new(pb.AddResponse), grpc.Trailer(&trailer))
			value := func(key string) string { return strings.Join(trailer.Get(key), "") }
			if status.Code(err) != tc.code || value("cellstone-outcome") != tc.outcome || value("cellstone-code") != tc.answer.String() {
				t.Errorf("got %v with %v", err, trailer)
			}
			// An invalid call is no failure, and a range that is out of disk has counted its own refusal.
			if got, want := d.traffic.Failed(), map[kv.Code]uint64{kv.NoQuorum: 1, kv.Interrupted: 1}[tc.answer]; got != want {
				t.Errorf("%d calls were counted as failed, want %d", got, want)
			}
			if id := kv.ParseRequestID(value("cellstone-request-id")); (tc.outcome == "unknown") != (id == d.received()[0].ID) {
				t.Errorf("got request ID %v, and the node saw %v", id, d.received()[0].ID)
			}
		})
	}
}

func TestGRPCCarriesTheLargestValue(t *testing.T) {
	d := openListener(t, kv.Result{Items: []kv.Item{{Version: 9}}})
	req, resp := &pb.PutRequest{Key: "k", ValueBytes: bytes.Repeat([]byte{0xff}, client.MaxValueSize)}, new(pb.PutResponse)
	if err := d.grpc.Invoke(t.Context(), cellstonev1connect.StoreServicePutProcedure, req, resp); err != nil {
		t.Fatal(err)
	}
	if !resp.Applied || resp.Version != 9 || !bytes.Equal(d.received()[0].Ops[0].Value, req.ValueBytes) {
		t.Errorf("got %v", resp)
	}
}

func TestGRPCRejectsAFieldFromTheFuture(t *testing.T) {
	d := openListener(t, kv.Result{})
	put := &pb.PutRequest{Key: "k", Value: "v"}
	put.ProtoReflect().SetUnknown([]byte{12 << 3, 1})
	req := &pb.TxnRequest{Ops: []*pb.Op{{Kind: &pb.Op_Put{Put: put}}}}
	err := d.grpc.Invoke(t.Context(), cellstonev1connect.StoreServiceTxnProcedure, req, new(pb.TxnResponse))
	if status.Code(err) != codes.InvalidArgument || len(d.received()) > 0 {
		t.Errorf("got %v, and the node received %v", err, d.received())
	}
}

func TestReflectionDescribesTheService(t *testing.T) {
	stream, err := reflectionpb.NewServerReflectionClient(openListener(t, kv.Result{}).grpc).ServerReflectionInfo(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	stream.Send(&reflectionpb.ServerReflectionRequest{
		MessageRequest: &reflectionpb.ServerReflectionRequest_FileContainingSymbol{FileContainingSymbol: cellstonev1connect.StoreServiceName},
	})
	if resp, err := stream.Recv(); err != nil || len(resp.GetFileDescriptorResponse().GetFileDescriptorProto()) == 0 {
		t.Errorf("got %v, %v", resp, err)
	}
}
