package wire

import (
	"github.com/cellstone/cellstone/internal/codec"
	"github.com/cellstone/cellstone/internal/keyspace"
	"github.com/cellstone/cellstone/internal/kv"
)

// A CallID pairs a command with its result on one connection. Results come in
// any order.
type CallID uint64

// AppendCall appends one command to the body of a KindCommands frame.
func AppendCall(b []byte, id CallID, cmd *kv.Command) []byte {
	return kv.AppendCommand(codec.AppendUint(b, id), cmd)
}

// AppendEncodedCall is AppendCall for ops that kv.AppendOps has already encoded.
func AppendEncodedCall(b []byte, call CallID, table keyspace.TableID, id kv.RequestID, ops []byte) []byte {
	return append(kv.AppendCommandHead(codec.AppendUint(b, call), &kv.Command{Table: table, ID: id}), ops...)
}

// ReadCall decodes the next command of a KindCommands frame.
func ReadCall(r *codec.Reader) (CallID, kv.Command) { return CallID(r.Uint()), kv.ReadCommand(r) }

// AppendAnswer appends one result to the body of a KindResults frame.
func AppendAnswer(b []byte, id CallID, res *kv.Result) []byte {
	return kv.AppendResult(codec.AppendUint(b, id), res)
}

// ReadAnswer decodes the next result of a KindResults frame.
func ReadAnswer(r *codec.Reader) (CallID, kv.Result) { return CallID(r.Uint()), kv.ReadResult(r) }

// Locate asks a node where a table's ranges are. The node answers at once from
// what it knows, so it answers without a quorum too. The exception is a table
// that it has not heard of, about which it first asks the cell group.
type Locate struct {
	Call  CallID `json:"call"`
	Table string `json:"table"`

	// Local, if set, names one of the cell's own tables by its ID, in place of
	// Table. The node then answers only from what it knows.
	Local *keyspace.TableID `json:"local,omitempty"`

	// Position, if set, asks only for the range that holds it.
	Position *keyspace.Position `json:"position,omitempty"`
}

// Routes answers a Locate. Any of it may be stale: a stale route earns
// kv.Moved, never a wrong answer.
type Routes struct {
	Call   CallID  `json:"call"`
	Code   kv.Code `json:"code"` // OK, UnknownTable, or NoQuorum if that cannot be told.
	CellID string  `json:"cell_id"`
	Cell   string  `json:"cell"`
	Epoch  uint64  `json:"epoch"`
	Ranges []Route `json:"ranges"` // In order of position. There may be gaps just after a split.
}

// A Route says who holds one range. Of two routes that overlap, the one with
// the higher Generation is newer; for one range, the higher Term names the
// newer leader.
type Route struct {
	Range      uint64          `json:"range"`
	Bounds     keyspace.Bounds `json:"bounds"`
	Generation uint64          `json:"generation"`
	Replicas   []Endpoint      `json:"replicas"` // The voters.
	Leader     string          `json:"leader"`   // A replica's name, or empty if this node knows of none.
	Term       uint64          `json:"term"`
}

// An Endpoint is a node as a client sees it.
type Endpoint struct {
	Name string `json:"name"`
	Addr string `json:"addr"`
}
