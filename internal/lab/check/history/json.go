package history

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"time"

	"github.com/cellstone/cellstone/internal/platform/wire"
)

// codeBadReply goes with Invalid for a reply that makes no sense, so that the record fails.
const codeBadReply = "bad_reply"

// A Listeners is a pair of callers for one node, one for its JSON listener and one for its Redis listener.
type Listeners struct {
	Callers []Caller
	json    *jsonStore
	redis   *redisStore
}

// ListenersAt returns the callers for a node, without connecting. ListenerNames gives their names.
func ListenersAt(node, addr, token string, dial wire.DialFunc) *Listeners {
	if pin := wire.PinIn(token); pin != "" {
		dial = wire.Secured(dial, pin.Config())
	}
	l := &Listeners{json: newJSONStore(addr, token, dial), redis: &redisStore{addr: addr, token: token, dial: dial}}
	names := ListenerNames(node)
	l.Callers = []Caller{{Name: names[0], Via: JSON, Store: l.json}, {Name: names[1], Via: Redis, Store: l.redis}}
	return l
}

// ListenerNames returns the names that a node's Listeners have in a record.
func ListenerNames(node string) []string { return []string{"json at " + node, "redis at " + node} }

// Close closes the idle connections. No call may be under way.
func (l *Listeners) Close() error {
	l.json.http.CloseIdleConnections()
	l.redis.close()
	return nil
}

// A jsonStore sends each call to one node's JSON listener, and reads the outcome as docs/applications/api.md tells a client to.
// It has message types of its own, so that it shares no mistake with the listener.
type jsonStore struct {
	url, token string
	http       *http.Client
}

// errNotConnected marks a failure before any of the request was sent.
var errNotConnected = errors.New("no connection")

func newJSONStore(addr, token string, dial wire.DialFunc) *jsonStore {
	transport := &http.Transport{
		MaxIdleConnsPerHost: maxCallsPerCaller,
		DialContext: func(ctx context.Context, _, addr string) (net.Conn, error) {
			// The transport lets a dial outlive its call, so it needs a limit of its own.
			ctx, cancel := context.WithTimeout(ctx, largeTimeout)
			defer cancel()
			conn, err := dial(ctx, addr)
			if err != nil {
				return nil, errors.Join(errNotConnected, err)
			}
			return conn, nil
		},
	}
	// The scheme is http even with TLS, because dial has then done the handshake.
	url := "http://" + addr + "/cellstone.v1.StoreService/"
	return &jsonStore{url: url, token: token, http: &http.Client{Transport: transport}}
}

func (s *jsonStore) NewID() string { return newDatedID() }

// Do returns no ID for a retry, because a lost reply would lose it. A write must come with its own.
func (s *jsonStore) Do(ctx context.Context, call *Call) (_ Answer, retryID string) {
	method, message := jsonMessage(call)
	response, body, err := s.post(ctx, method, message, call.MessageSize)
	unknown := Refused // A read is never unknown.
	if call.Writes() {
		unknown = Unknown
	}
	if errors.Is(err, errNotConnected) {
		return Answer{Outcome: Refused, Code: codeUnreachable}, ""
	}
	if err != nil {
		return Answer{Outcome: unknown, Code: codeConnectionLost}, ""
	}
	code := cmp.Or(response.Header.Get("Cellstone-Code"), fmt.Sprint("http_", response.StatusCode))
	switch response.StatusCode {
	case http.StatusOK:
		return jsonAnswer(method, body), ""
	case http.StatusBadRequest, http.StatusTooManyRequests: // The second is for a message over the limit.
		return Answer{Outcome: Invalid, Code: code}, ""
	case http.StatusConflict, http.StatusUnauthorized, http.StatusForbidden:
		return Answer{Outcome: Refused, Code: code}, ""
	}
	return Answer{Outcome: unknown, Code: code}, ""
}

func (s *jsonStore) post(ctx context.Context, method string, message object, size int) (*http.Response, []byte, error) {
	text, _ := json.Marshal(message) // It is plain data.
	text = append(text, bytes.Repeat([]byte(" "), max(size-len(text), 0))...)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, s.url+method, bytes.NewReader(text))
	if err != nil {
		return nil, nil, errors.Join(errNotConnected, err)
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("Authorization", "Bearer "+s.token)
	if deadline, ok := ctx.Deadline(); ok {
		request.Header.Set("Connect-Timeout-Ms", strconv.FormatInt(max(time.Until(deadline).Milliseconds(), 1), 10))
	}
	response, err := s.http.Do(request)
	if err != nil {
		return nil, nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return response, body, err
}

type object = map[string]any

var jsonMethods = map[Kind]string{Get: "Get", Put: "Put", Delete: "Delete", Add: "Add", Scan: "Scan"}

// jsonMessage uses an operation's own method where it can.
func jsonMessage(call *Call) (method string, message object) {
	first := call.Ops[0]
	method = jsonMethods[first.Kind]
	if len(call.Ops) == 1 && method != "" {
		message = first.forJSON()
	} else {
		var ops []object
		for _, op := range call.Ops {
			ops = append(ops, object{string(op.Kind): op.forJSON()})
		}
		method, message = "Txn", object{"ops": ops}
	}
	message["table"] = call.Table
	if call.ID != "" {
		message["request_id"] = call.ID
	}
	return method, message
}

func (op Op) forJSON() object {
	if op.Kind == Scan {
		return object{"prefix": op.Key, "after": op.After, "limit": op.Limit}
	}
	fields := object{"key": op.Key}
	switch op.Kind {
	case Put:
		fields["value"] = op.Value
	case Add:
		fields["by"] = op.By
	}
	if op.Guarded {
		fields["min"] = 0
	}
	if op.TTL != 0 {
		fields["ttl"] = fmt.Sprintf("%d.%09ds", op.TTL/time.Second, op.TTL%time.Second)
	}
	if condition := op.jsonCondition(); condition != nil {
		fields["condition"] = condition
	}
	return fields
}

func (op Op) jsonCondition() object {
	switch {
	case op.IfAbsent || op.IfPresent:
		return object{"exists": op.IfPresent}
	case op.IfVersion != 0:
		return object{"version": strconv.FormatInt(op.IfVersion, 10)}
	case op.IfValue != "":
		return object{"value": op.IfValue}
	}
	return nil
}

type jsonItem struct {
	Found   bool   `json:"found"`
	Key     string `json:"key"`
	Value   string `json:"value"`
	Version int64  `json:"version,string"`
}

// A jsonReply has the fields of every method's response.
type jsonReply struct {
	jsonItem
	Applied  bool       `json:"applied"`
	Items    []jsonItem `json:"items"`
	FailedOp int        `json:"failed_op"`
	More     bool       `json:"more"`
	Cell     string     `json:"cell"`
	Epoch    uint64     `json:"epoch,string"`
}

// jsonAnswer gives a response the form of the Go client's answer, so that a retry through either can be compared.
func jsonAnswer(method string, body []byte) Answer {
	var reply jsonReply
	if err := json.Unmarshal(body, &reply); err != nil {
		return Answer{Outcome: Invalid, Code: codeBadReply}
	}
	answer := Answer{Outcome: OK, FailedOp: reply.FailedOp, More: reply.More, Cell: reply.Cell, Epoch: reply.Epoch}
	if !reply.Applied && method != "Get" && method != "Scan" {
		answer.Outcome = Failed
	}
	switch method {
	case "Get", "Delete":
		reply.Items = []jsonItem{reply.jsonItem}
	case "Put", "Add":
		item := jsonItem{} // Both responses give a missing key the version 0.
		if reply.Version != 0 {
			item = jsonItem{Found: true, Value: reply.Value, Version: reply.Version}
		}
		reply.Items = []jsonItem{item}
	}
	for _, item := range reply.Items {
		answer.Items = append(answer.Items, Item(item))
	}
	return answer
}
