package actor

import (
	"bytes"
	"encoding/json"
	"fmt"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// A World reaches the ranges of any cell, by the cell's name. Each method
// returns at once, and calls done exactly once, between Runs of the scheduler.
type World interface {
	// Exec runs a command on whichever node leads its range, and looks for a new
	// leader when it must. It repeats a command only after kv.Moved, so an unknown
	// outcome is its caller's to handle. Commands for one leader arrive in the order
	// given unless something fails, and a kv.Call never queues behind other kinds.
	Exec(cell string, cmd kv.Command, timeout time.Duration, done func(kv.Result))

	// Ranges lists a local table's ranges, in order. The list may be stale, have
	// gaps or be empty.
	Ranges(cell string, table keyspace.TableID, done func([]keyspace.Bounds))
}

// Timeout suits anything small, near or far.
const Timeout = 3 * time.Second

// Exec runs a command and waits for its result.
func (t *Task) Exec(cell string, cmd kv.Command, timeout time.Duration) kv.Result {
	return Await(t, func(done func(kv.Result)) { t.World().Exec(cell, cmd, timeout, done) })
}

// Pieces cuts bounds where a cell's ranges are known to start. A piece may still
// cover several ranges.
func (t *Task) Pieces(cell string, bounds keyspace.Bounds) (pieces []keyspace.Bounds) {
	for _, r := range Await(t, func(done func([]keyspace.Bounds)) { t.World().Ranges(cell, bounds.Table, done) }) {
		if bounds.CanSplitAt(r.First) {
			var left keyspace.Bounds
			left, bounds = bounds.SplitAt(r.First)
			pieces = append(pieces, left)
		}
	}
	return append(pieces, bounds)
}

// An Address is where an agent runs: on the node that leads a position. That is
// also where the agent keeps its state, so it fails over with that range.
type Address struct {
	Cell     string
	Table    keyspace.TableID
	Position keyspace.Position
}

// CellLeader returns the address of a cell's span manager, or of the directory in its cell.
func CellLeader(cellName string) Address { return Address{Cell: cellName, Table: cell.GroupTable} }

type request struct {
	Method string          `json:"method"`
	Body   json.RawMessage `json:"body"`
}

type response[Body any] struct {
	Body  Body            `json:"body"`
	Error *adminapi.Error `json:"error,omitempty"`
}

// Call calls a method of an actor. The error is an *adminapi.Error.
func Call[Reply any](t *Task, to Address, method string, body any, timeout time.Duration) (reply Reply, err error) {
	result := t.Exec(to.Cell, CallCommand(to, method, body), timeout)
	err = ParseReply(to, result, &reply)
	return reply, err
}

// CallCommand returns the command that calls a method.
func CallCommand(to Address, method string, body any) kv.Command {
	return kv.Internal(kv.Call, to.Table, to.Position, encode(request{Method: method, Body: encode(body)}))
}

// CodeUnreachable is the error of a call that its actor did not answer.
var CodeUnreachable = adminapi.Passing("unreachable")

// MethodOf returns the name of the method that a CallCommand calls, without reading its body.
func MethodOf(cmd *kv.Command) string {
	name, _, _ := bytes.Cut(bytes.TrimPrefix(cmd.Ops[0].Value, []byte(`{"method":"`)), []byte(`"`))
	return string(name)
}

// A BulkyReply has bytes that travel after its JSON, which would be slow to carry them. A Method must return it by pointer.
type BulkyReply interface{ Bulk() *[]byte }

const bulkSeparator = '\n' // It is in no JSON that encode makes.

// ParseReply decodes the result of a CallCommand.
func ParseReply(to Address, result kv.Result, reply any) error {
	if result.Code != kv.OK || len(result.Items) != 1 {
		kind := adminapi.Unknown
		if result.Code.Outcome() == kv.Refused {
			kind = adminapi.Refused
		}
		return adminapi.Errorf(kind, CodeUnreachable, "%s did not answer: %v", to.Cell, result.Code)
	}
	text := result.Items[0].Value
	if bulky, ok := reply.(BulkyReply); ok {
		text, *bulky.Bulk(), _ = bytes.Cut(text, []byte{bulkSeparator})
	}
	var r response[json.RawMessage]
	err := json.Unmarshal(text, &r)
	if err == nil && r.Error != nil {
		return r.Error
	}
	if err != nil || json.Unmarshal(r.Body, reply) != nil {
		return adminapi.Errorf(adminapi.Unknown, "bad_reply", "%s gave an answer that this version cannot read", to.Cell)
	}
	return nil
}

// Methods are what an agent serves, by name.
type Methods map[string]Method

// A Method serves one call, in a task of its own.
type Method func(t *Task, body json.RawMessage) (any, error)

// Typed makes a Method of a function.
func Typed[Request, Reply any](f func(*Task, Request) (Reply, error)) Method {
	return func(t *Task, body json.RawMessage) (any, error) {
		var req Request
		if err := json.Unmarshal(body, &req); err != nil {
			return nil, adminapi.Errorf(adminapi.Invalid, "bad_request", "%v", err)
		}
		return f(t, req)
	}
}

// Serve answers a kv.Call.
func (ms Methods) Serve(t *Task, cmd *kv.Command) kv.Result {
	var req request
	if json.Unmarshal(cmd.Ops[0].Value, &req) != nil || ms[req.Method] == nil {
		return kv.Failure(kv.BadRequest, "there is no method %q here", req.Method)
	}
	reply, err := ms[req.Method](t, req.Body)
	r := response[any]{Body: reply}
	if failure, ok := err.(*adminapi.Error); ok {
		r = response[any]{Error: failure}
	} else if err != nil {
		r = response[any]{Error: adminapi.Errorf(adminapi.Unknown, "interrupted", "%v", err)}
	}
	value := encode(r)
	if bulky, ok := r.Body.(BulkyReply); ok {
		value = append(append(value, bulkSeparator), *bulky.Bulk()...)
	}
	return kv.Result{Items: []kv.Item{{Value: value}}}
}

func encode(v any) []byte {
	b, err := json.Marshal(v)
	if err != nil {
		panic(fmt.Sprintf("agent: %T is not plain data: %v", v, err))
	}
	return b
}
