package gateway_test

import (
	"encoding/json"
	"maps"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "github.com/cellstone/cellstone/api/cellstone/v1"
	"github.com/cellstone/cellstone/api/cellstone/v1/cellstonev1connect"
	"github.com/cellstone/cellstone/internal/model/kv"
)

type object = map[string]any

// smallest has the smallest valid form of each message that a request can hold.
var smallest = map[protoreflect.Name]string{
	"GetRequest": `{"key":"{t}k"}`, "PutRequest": `{"key":"{t}k","value":"v"}`, "DeleteRequest": `{"key":"{t}k"}`,
	"AddRequest": `{"key":"{t}k","by":1}`, "ScanRequest": `{"prefix":"{t}"}`, "TxnRequest": `{"ops":[{"get":{"key":"{t}k"}}]}`,
	"Check": `{"key":"{t}k","condition":{"exists":true}}`, "Condition": `{"exists":true}`, "Op": `{}`,
}

// A place is one field of one message, somewhere in an otherwise valid request.
type place struct {
	method, path string
	field        protoreflect.FieldDescriptor
	message      object
	wrap         func(object) object // It makes the request that holds the message.
}

// everyPlace walks the service's descriptors, so that a new field is covered without a new test.
func everyPlace(t *testing.T) (places []place) {
	var walk func(method, path string, message protoreflect.MessageDescriptor, wrap func(object) object)
	walk = func(method, path string, message protoreflect.MessageDescriptor, wrap func(object) object) {
		valid := parseJSON(t, strings.NewReader(smallest[message.Name()]))
		for i := range message.Fields().Len() {
			field := message.Fields().Get(i)
			here := place{method, path + "." + string(field.Name()), field, valid, wrap}
			places = append(places, here)
			if inner := field.Message(); inner != nil && inner.ParentFile() == message.ParentFile() {
				walk(method, here.path, inner, func(value object) object {
					if field.IsList() {
						return here.with(string(field.Name()), []any{value})
					}
					return here.with(string(field.Name()), value)
				})
			}
		}
	}
	methods := pb.File_cellstone_v1_store_proto.Services().Get(0).Methods()
	for i := range methods.Len() {
		name := string(methods.Get(i).Name())
		walk(name, name, methods.Get(i).Input(), func(request object) object { return request })
	}
	return places
}

func (p place) with(name string, value any) object {
	message := maps.Clone(p.message)
	message[name] = value
	return p.wrap(message)
}

func (p place) accepts(t *testing.T, d *listener, request object) bool {
	body, _ := json.Marshal(request)
	before := len(d.received())
	resp, reply := d.post(t, p.method, string(body))
	sent := len(d.received()) > before
	if want := map[bool]int{true: http.StatusOK, false: http.StatusBadRequest}[sent]; resp.StatusCode != want {
		t.Fatalf("%s %s: got %s %v, and the node received it: %v", p.method, body, resp.Status, reply, sent)
	}
	return sent
}

func (p place) isOneOf(names ...string) bool { return slices.Contains(names, string(p.field.Name())) }

func TestANullIsRefusedUnlessItLosesNothing(t *testing.T) {
	d := openListener(t, kv.Result{Items: []kv.Item{{Found: true}}, Epoch: 1, Clock: 9, Lag: 1})
	for _, p := range everyPlace(t) {
		for _, name := range []string{string(p.field.Name()), p.field.JSONName()} {
			if got := p.accepts(t, d, p.with(name, nil)); got != p.isOneOf("after", "after_bytes", "limit", "remote") {
				t.Errorf("%s is null, and was accepted: %v", p.path, got)
			}
		}
	}
}

func TestNoFieldOfTheSmallestRequestMayBeAbsent(t *testing.T) {
	d := openListener(t, kv.Result{Items: []kv.Item{{Found: true}}, Epoch: 1, Clock: 9, Lag: 1})
	for _, p := range everyPlace(t) {
		without := maps.Clone(p.message)
		delete(without, string(p.field.Name()))
		if len(without) < len(p.message) && p.accepts(t, d, p.wrap(without)) {
			t.Errorf("%s is absent, and was accepted", p.path)
		}
	}
}

// A field that protobuf can tell from an absent one must not be read as absent when it is zero or empty.
func TestAZeroThatCanBeToldFromNoneIsNotTakenForNone(t *testing.T) {
	zeros := map[protoreflect.Kind]any{
		protoreflect.BoolKind: false, protoreflect.StringKind: "", protoreflect.BytesKind: "", protoreflect.MessageKind: object{},
		protoreflect.Int64Kind: 0, protoreflect.Sint64Kind: 0,
	}
	d := openListener(t, kv.Result{Items: []kv.Item{{Found: true}}, Epoch: 1, Clock: 9, Lag: 1})
	lastSent := func() kv.Command {
		last := d.received()[len(d.received())-1]
		return kv.Command{Ops: last.Ops, Remote: last.Remote, MaxLag: last.MaxLag, WaitRemote: last.WaitRemote}
	}
	for _, p := range everyPlace(t) {
		if !p.field.HasPresence() || !p.accepts(t, d, p.wrap(p.message)) {
			continue
		}
		without, zero := lastSent(), zeros[p.field.Kind()]
		if m := p.field.Message(); m != nil && m.Name() == "Duration" {
			zero = "0s"
		}
		if p.field.ContainingOneof() != nil && !p.field.HasOptionalKeyword() {
			p.message = object{}
		}
		if p.accepts(t, d, p.with(string(p.field.Name()), zero)) && reflect.DeepEqual(lastSent(), without) {
			t.Errorf("%s is %#v, and was taken for absent", p.path, zero)
		}
	}
}

func TestAnAmountOfZero(t *testing.T) {
	d := openListener(t, kv.Result{Items: []kv.Item{{Found: true}}, Epoch: 1, Clock: 9, Lag: 1})
	if resp, got := d.post(t, "Add", `{"key":"k","by":0,"min":3}`); resp.StatusCode != http.StatusOK {
		t.Errorf("JSON, which can tell 0 from none, gave %v", got)
	}
	for add, want := range map[*pb.AddRequest]codes.Code{
		{Key: "k"}: codes.OK, {Key: "k", Min: new(int64(0))}: codes.InvalidArgument, {Key: "k", Max: new(int64(5))}: codes.InvalidArgument,
		{Key: "k", Min: new(int64(0)), AllowZero: true}: codes.OK,
	} {
		alone := d.grpc.Invoke(t.Context(), cellstonev1connect.StoreServiceAddProcedure, add, new(pb.AddResponse))
		txn := &pb.TxnRequest{Ops: []*pb.Op{{Kind: &pb.Op_Add{Add: add}}}}
		within := d.grpc.Invoke(t.Context(), cellstonev1connect.StoreServiceTxnProcedure, txn, new(pb.TxnResponse))
		if status.Code(alone) != want || status.Code(within) != want {
			t.Errorf("%v: got %v and %v, want %v", add, alone, within, want)
		}
	}
}

func TestAReplyHasAValueJustWhenItReportsOne(t *testing.T) {
	const put = `{"key":"k","value":"v","condition":{"exists":false}}`
	for _, tc := range []struct {
		method, request string
		code            kv.Code
		value           string
		want            any
	}{
		{"Get", `{"key":"k"}`, kv.OK, "", ""},
		{"Put", put, kv.OK, "", nil},
		{"Put", put, kv.ConditionFailed, "hello", "hello"},
		{"Put", put, kv.ConditionFailed, "", ""},
		{"Delete", `{"key":"k","condition":{"version":1}}`, kv.ConditionFailed, "hello", "hello"},
		{"Txn", `{"ops":[{"put":` + put + `}]}`, kv.OK, "", nil},
		{"Txn", `{"ops":[{"put":` + put + `}]}`, kv.ConditionFailed, "hello", "hello"},
		{"Txn", `{"ops":[{"get":{"key":"k"}}]}`, kv.OK, "", ""},
	} {
		d := openListener(t, kv.Result{Code: tc.code, Items: []kv.Item{{Found: true, Value: []byte(tc.value), Version: 5}}})
		_, got := d.post(t, tc.method, tc.request)
		if items, isTxn := got["items"].([]any); isTxn {
			got = items[0].(object)
		}
		if got["value"] != tc.want || got["version"] != "5" {
			t.Errorf("%s %s, answered %v: got %v, want the value %#v", tc.method, tc.request, tc.code, got, tc.want)
		}
	}
}

func TestAMessageThatCannotBeDecodedHasAnOutcomeAndACode(t *testing.T) {
	d := openListener(t, kv.Result{})
	for _, body := range []string{`{"key":`, `{"key":"k","by":1,"mni":0}`, `{"key":"k","by":null}`, "{\"\xff\":1}", ``} {
		resp, got := d.post(t, "Add", body)
		if resp.StatusCode != http.StatusBadRequest || resp.Header.Get("Cellstone-Outcome") != "invalid" || resp.Header.Get("Cellstone-Code") != "bad_request" {
			t.Errorf("%q gave %s, %v and %v", body, resp.Status, resp.Header, got)
		}
	}
	var trailer metadata.MD
	add := &pb.AddRequest{Key: "k", Min: new(int64(0))}
	err := d.grpc.Invoke(t.Context(), cellstonev1connect.StoreServiceAddProcedure, add, new(pb.AddResponse), grpc.Trailer(&trailer))
	if !slices.Equal(trailer.Get("Cellstone-Outcome"), []string{"invalid"}) || len(d.received()) > 0 {
		t.Errorf("gRPC gave %v and %v, and the node received %v", err, trailer, d.received())
	}
}
